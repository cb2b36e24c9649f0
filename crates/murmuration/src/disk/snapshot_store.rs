//! The snapshots on a peer's disk. Everything here blocks.
//!
//! Each is one file in `snapshots/`, named by its position: [`MAGIC`], the length of the manifest in
//! four bytes, the manifest in postcard, and the game's bytes. Other peers can replace any of them,
//! so one that is damaged is set aside and the peer goes on. One that cannot be read is not damaged.
//!
//! A file counts only if the log lists its hash, or the world has sealed it. A log has one history, so a snapshot of another
//! history is never used, whichever files were deleted, restored or copied in.
//!
//! No file is deleted or replaced until a synced list lacks it. So a second snapshot at one position has a part of its
//! hash in its name until then.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::{Range, RangeBounds};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use murmuration_core::delta::Part;
use murmuration_core::{MAX_SNAPSHOT_BYTES, MAX_SNAPSHOTS, Manifest, Offer, Position, Snapshot};

use crate::disk::secret_file::{ASIDE, create_private_dir, if_present, set_aside, sync_dir};
use crate::{FileError, lock};

/// The last byte is the format's version.
const MAGIC: &[u8; 8] = b"murmsnp\x02";
/// How the name of a file starts until all of it is written.
const DRAFT: &str = ".tmp";
/// Twice that of the largest snapshot.
const MAX_MANIFEST_BYTES: u32 = 256 << 10;
/// A sync of the log can have to wait for all that is dirty, so little is left dirty at a time.
const SYNC_BYTES: usize = 2 << 20;
/// A snapshot is taken to be in a download for this long after a part was read: 64 KiB at 20 kbit/s, or a short cut.
const IN_USE_FOR: Duration = Duration::from_secs(30);
/// Bounds the room that downloads can make it keep. The last that it has fetched itself is one of these.
const MAX_COPIES: usize = 4;

pub(crate) struct SnapshotStore {
    dir: PathBuf,
    /// By position. It is never locked across I/O.
    entries: Mutex<Vec<Entry>>,
    /// The other files. They stay until the next snapshot is confirmed, since the log may still list them, or the
    /// player may put back one that does.
    strays: Mutex<Vec<Entry>>,
    /// The sealed snapshot that was last downloaded, and any that were being served when they were replaced. They
    /// are not the game's, so their files have no names and are not listed.
    copies: Mutex<Vec<Copy>>,
    /// Whether the directory is still this run's. It is locked while a name is given or deleted.
    is_open: Mutex<bool>,
}

struct Copy {
    manifest: Manifest,
    file: Arc<Mutex<File>>,
    /// Where the game's bytes start in the file.
    start: u64,
    served: Option<Instant>,
    is_last_download: bool,
}

fn is_in_use(served: Option<Instant>) -> bool {
    served.is_some_and(|it| it.elapsed() < IN_USE_FOR)
}

#[derive(Clone)]
struct Entry {
    manifest: Manifest,
    path: PathBuf,
    /// Where the game's bytes start in the file.
    start: u64,
    served: Option<Instant>,
}

impl Entry {
    fn position(&self) -> Position {
        self.manifest.offer().position
    }

    fn read(&self, range: Range<usize>) -> io::Result<Bytes> {
        read_at(&File::open(&self.path)?, self.start, range)
    }
}

impl SnapshotStore {
    /// Takes the snapshots that the log has `listed`. The caller holds the lock on the data directory.
    pub fn open(dir: PathBuf, listed: &[Offer]) -> Result<Self, FileError> {
        create_private_dir(&dir)?;
        let paths = fs::read_dir(&dir).and_then(|all| all.map(|it| Ok(it?.path())).collect());
        let paths: Vec<PathBuf> = paths.map_err(FileError::at(&dir))?;
        let (entries, strays, copies) = Default::default();
        let store = Self { dir, entries, strays, copies, is_open: Mutex::new(true) };
        for path in paths.iter().filter(|it| it.extension().is_none_or(|it| it != ASIDE)) {
            store.take(path, listed).map_err(FileError::at(path))?;
        }
        Ok(store)
    }

    fn take(&self, path: &Path, listed: &[Offer]) -> io::Result<()> {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if name.starts_with(DRAFT) {
            // A crash left it, and nobody was told that it was stored.
            return if_present(fs::remove_file(path)).map(drop);
        }
        if position_of(path).is_none() {
            return Ok(());
        }
        match read_header(path) {
            Err(error) if !is_damage(&error) => return Err(error),
            Ok(entry) if self.names(entry.manifest.offer()).contains(&entry.path) => {
                match listed.contains(&entry.manifest.offer()) {
                    true => self.insert(entry, &[], None),
                    false => lock(&self.strays).push(entry),
                }
            }
            _ => condemn(path)?,
        }
        Ok(())
    }

    pub fn path(&self, position: Position) -> PathBuf {
        self.dir.join(name_of(position))
    }

    /// The usual name of a snapshot's file, and the one that it gets if another has that.
    fn names(&self, Offer { position, hash, .. }: Offer) -> [PathBuf; 2] {
        let second = format!("{:020}-{}", position.0, hex::encode(&hash[..8]));
        [self.path(position), self.dir.join(second)]
    }

    /// Keeps the directory this run's for as long as the guard lasts.
    fn while_open(&self) -> io::Result<MutexGuard<'_, bool>> {
        Some(lock(&self.is_open)).filter(|it| **it).ok_or(io::Error::other("the peer has stopped"))
    }

    /// Ends the writes that are under way. Call this before the directory is freed.
    pub fn close(&self) {
        *lock(&self.is_open) = false;
        lock(&self.copies).clear();
    }

    /// Those of the game's snapshots, and of the copies.
    pub fn servable(&self) -> Vec<Manifest> {
        let mut all = self.manifests();
        all.extend(lock(&self.copies).iter().map(|it| it.manifest.clone()));
        all.sort_by_key(Manifest::offer);
        all
    }

    pub fn manifests(&self) -> Vec<Manifest> {
        lock(&self.entries).iter().map(|entry| entry.manifest.clone()).collect()
    }

    /// Stores a snapshot durably, in place of any other at its position. Those that are `needed` stay.
    /// Once the log lists it, [`sweep`](Self::sweep).
    pub fn put(&self, manifest: Manifest, bytes: &[u8], needed: &[Offer]) -> io::Result<()> {
        self.replace(None, manifest, bytes, needed)
    }

    /// The same, also in place of all `after` a position. One write may run at a time.
    pub fn replace(
        &self,
        after: Option<Position>,
        manifest: Manifest,
        bytes: &[u8],
        needed: &[Offer],
    ) -> io::Result<()> {
        let encoded = postcard::to_stdvec(&manifest).expect("hashes and numbers always encode");
        let header = [&MAGIC[..], &(encoded.len() as u32).to_le_bytes(), &encoded].concat();
        drop(self.while_open()?);
        let mut file = tempfile::NamedTempFile::with_prefix_in(DRAFT, &self.dir)?;
        file.write_all(&header)?;
        self.write(file.as_file(), bytes)?;
        file.as_file().sync_all()?;
        let _open = self.while_open()?;
        let path = self.name_for(&manifest);
        file.persist(&path)?;
        sync_dir(&self.dir)?;
        let entry = Entry { manifest, path, start: header.len() as u64, served: None };
        self.insert(entry, needed, after);
        Ok(())
    }

    fn write(&self, mut file: &File, bytes: &[u8]) -> io::Result<()> {
        bytes.chunks(SYNC_BYTES).try_for_each(|part| {
            drop(self.while_open()?);
            file.write_all(part)?;
            file.sync_data()
        })
    }

    /// The name that this very snapshot has, or else one that no other has.
    fn name_for(&self, manifest: &Manifest) -> PathBuf {
        let (entries, strays) = (lock(&self.entries), lock(&self.strays));
        let mut all = entries.iter().chain(strays.iter());
        let [usual, second] = self.names(manifest.offer());
        match all.clone().find(|it| it.manifest == *manifest) {
            Some(same) => same.path.clone(),
            None if all.any(|it| it.path == usual) => second,
            None => usual,
        }
    }

    /// Deletes the files that do not count, and gives the others their usual names. Call this once the log has synced the present list.
    pub fn sweep(&self) {
        let Ok(_open) = self.while_open() else { return };
        let strays = std::mem::take(&mut *lock(&self.strays));
        // A leftover is found again at the next start.
        strays.into_iter().for_each(|stray| _ = fs::remove_file(stray.path));
        let entries = lock(&self.entries).clone();
        for entry in entries {
            let usual = self.path(entry.position());
            if entry.path != usual && fs::rename(&entry.path, &usual).is_ok() {
                let mut entries = lock(&self.entries);
                entries
                    .iter_mut()
                    .filter(|it| it.path == entry.path)
                    .for_each(|it| it.path.clone_from(&usual));
            }
        }
    }

    /// Keeps a download for whoever asks next, in place of the last.
    pub fn keep_copy(&self, manifest: Manifest, bytes: &[u8]) -> io::Result<()> {
        let file = tempfile::tempfile_in(&self.dir)?;
        self.write(&file, bytes)?;
        let file = Arc::new(Mutex::new(file));
        self.add_copies([Copy { manifest, file, start: 0, served: None, is_last_download: true }]);
        Ok(())
    }

    /// Also drops those that nobody needs any more.
    fn add_copies(&self, new: impl IntoIterator<Item = Copy>) {
        let (held, mut copies) = (self.manifests(), lock(&self.copies));
        for copy in new {
            copies.iter_mut().for_each(|it| it.is_last_download &= !copy.is_last_download);
            copies.push(copy);
        }
        copies.retain(|it| {
            (it.is_last_download || is_in_use(it.served)) && !held.contains(&it.manifest)
        });
        copies.sort_by_key(|it| std::cmp::Reverse((it.is_last_download, it.served)));
        copies.truncate(MAX_COPIES);
    }

    /// Takes back the files that the log does not list and that the world has `sealed`, unless the game has
    /// another at their position.
    pub fn adopt(&self, sealed: &[Offer], needed: &[Offer]) {
        let taken = Vec::from_iter(lock(&self.entries).iter().map(Entry::position));
        let fits = |it: &mut Entry| {
            sealed.contains(&it.manifest.offer()) && !taken.contains(&it.position())
        };
        let adopted = Vec::from_iter(lock(&self.strays).extract_if(.., fits));
        adopted.into_iter().for_each(|entry| self.insert(entry, needed, None));
    }

    /// Makes room by dropping the older snapshot that has gone unserved for longest. One that is being served stays
    /// as a copy, so that no slow download is overtaken by a game that snapshots often.
    fn insert(&self, entry: Entry, needed: &[Offer], in_place_of_all_after: Option<Position>) {
        let (mut entries, mut strays) = (lock(&self.entries), lock(&self.strays));
        strays.extend(entries.extract_if(.., |other| {
            other.position() == entry.position()
                || in_place_of_all_after.is_some_and(|it| other.position() > it)
        }));
        strays.retain(|stray| stray.path != entry.path);
        entries.push(entry);
        entries.sort_by_key(Entry::position);
        let older = entries.iter().take(entries.len() - 1).enumerate();
        let worth = |entry: &Entry| (needed.contains(&entry.manifest.offer()), entry.served);
        let unused = older.min_by_key(|(_, entry)| worth(entry)).map(|(index, _)| index);
        let dropped = unused.filter(|_| entries.len() > MAX_SNAPSHOTS).map(|it| entries.remove(it));
        strays.extend(dropped.clone());
        drop((entries, strays));
        self.add_copies(dropped.filter(|it| is_in_use(it.served)).and_then(|it| {
            let Entry { manifest, start, served, .. } = it;
            let file = Arc::new(Mutex::new(File::open(it.path).ok()?));
            Some(Copy { manifest, file, start, served, is_last_download: false })
        }));
    }

    /// The newest sound snapshot at any of some positions.
    pub fn newest(
        &self,
        wanted: impl RangeBounds<Position>,
    ) -> Result<Option<Snapshot>, FileError> {
        loop {
            let newest =
                lock(&self.entries).iter().rfind(|it| wanted.contains(&it.position())).cloned();
            let Some(entry) = newest else { return Ok(None) };
            let Offer { position, bytes, .. } = entry.manifest.offer();
            match entry.read(0..bytes as usize).map(|bytes| Snapshot { position, bytes }) {
                Ok(it) if Manifest::of(&it).as_ref() == Some(&entry.manifest) => {
                    return Ok(Some(it));
                }
                Err(error) if !is_damage(&error) => {
                    return Err(FileError::at(&entry.path)(error));
                }
                _ => crate::logging::warn!(%position, "passed over a damaged snapshot"),
            }
            lock(&self.entries).retain(|other| other.manifest != entry.manifest);
        }
    }

    /// A part of a snapshot for another peer, which checks it. Nothing if it is gone.
    pub fn answer(&self, offer: Offer, part: Part) -> Bytes {
        let read = part.range(offer.bytes as usize).map(|range| self.serve(offer, range));
        read.filter(|it| !it.is_empty()).map(|it| part.answer(it)).unwrap_or_default()
    }

    fn serve(&self, offer: Offer, range: Range<usize>) -> Bytes {
        let entry = lock(&self.entries)
            .iter_mut()
            .find(|entry| entry.manifest.offer() == offer)
            .map(|entry| {
                entry.served = Some(Instant::now());
                entry.clone()
            });
        let mut copies = lock(&self.copies);
        let copy = copies.iter_mut().filter(|it| it.manifest.offer() == offer);
        copy.for_each(|it| it.served = Some(Instant::now()));
        drop(copies);
        let read = entry
            .map_or_else(|| self.read_copy(offer, range.clone()), |it| it.read(range.clone()).ok());
        read.unwrap_or_default()
    }

    fn read_copy(&self, offer: Offer, range: Range<usize>) -> Option<Bytes> {
        let copies = lock(&self.copies);
        let copy = copies.iter().find(|it| it.manifest.offer() == offer)?;
        let (file, start) = (copy.file.clone(), copy.start);
        drop(copies);
        read_at(&lock(&file), start, range).ok()
    }

    /// The newest sound one of these that it holds or has a copy of. This changes nothing.
    pub fn peek(&self, is_wanted: impl Fn(&Offer) -> bool) -> Option<Snapshot> {
        let all = self.servable().into_iter().rev();
        all.filter(|it| is_wanted(&it.offer())).find_map(|manifest| {
            let offer @ Offer { position, bytes, .. } = manifest.offer();
            let entry = lock(&self.entries).iter().find(|it| it.manifest == manifest).cloned();
            let copy = self.read_copy(offer, 0..bytes as usize);
            let bytes = copy.or_else(|| entry?.read(0..bytes as usize).ok())?;
            Some(Snapshot { position, bytes }).filter(|it| Manifest::of(it) == Some(manifest))
        })
    }
}

/// The usual name of a snapshot's file.
pub(crate) fn name_of(position: Position) -> String {
    format!("{:020}", position.0)
}

/// Which snapshot a file says that it holds.
pub(crate) fn offer_in(path: &Path) -> Option<Offer> {
    Some(read_header(path).ok()?.manifest.offer())
}

/// The position that a file's name gives.
pub(crate) fn position_of(path: &Path) -> Option<Position> {
    let name = path.file_name()?.to_str()?;
    let is_hash = |it: &str| it.len() == 16 && hex::decode(it).is_ok();
    let number = name.split_once('-').filter(|it| is_hash(it.1)).map_or(name, |it| it.0);
    number.parse().ok().map(Position)
}

pub(super) fn read_at(mut file: &File, start: u64, range: Range<usize>) -> io::Result<Bytes> {
    file.seek(SeekFrom::Start(start + range.start as u64))?;
    let mut bytes = vec![0; range.len()];
    file.read_exact(&mut bytes)?;
    Ok(bytes.into())
}

fn condemn(path: &Path) -> io::Result<()> {
    crate::logging::warn!(path = %path.display(), "set aside a damaged snapshot");
    if_present(set_aside(path)).map(drop)
}

/// Whether an error is about what the file holds. Any other may pass.
fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

/// The game's bytes in a file of `snapshots/`, unless it is no such file or is damaged. The peer may be running.
pub fn stored_snapshot(path: &Path) -> Option<Bytes> {
    let entry = read_header(path).ok()?;
    let Offer { position, bytes, .. } = entry.manifest.offer();
    let snapshot = Snapshot { position, bytes: entry.read(0..bytes as usize).ok()? };
    (Manifest::of(&snapshot)?.offer() == entry.manifest.offer()).then_some(snapshot.bytes)
}

fn read_header(path: &Path) -> io::Result<Entry> {
    let mut file = File::open(path)?;
    let (mut magic, mut length) = ([0; 8], [0; 4]);
    file.read_exact(&mut magic)?;
    file.read_exact(&mut length)?;
    let mut encoded = vec![0; u32::from_le_bytes(length).min(MAX_MANIFEST_BYTES) as usize];
    file.read_exact(&mut encoded)?;
    let manifest = postcard::from_bytes::<Manifest>(&encoded).ok();
    let sound = |manifest: &Manifest| {
        magic == *MAGIC && manifest.offer().bytes as usize <= MAX_SNAPSHOT_BYTES
    };
    let manifest = manifest.filter(sound).ok_or(io::ErrorKind::InvalidData)?;
    Ok(Entry { manifest, path: path.into(), start: file.stream_position()?, served: None })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(store: &SnapshotStore, position: u64) -> Offer {
        let snapshot =
            Snapshot { position: Position(position), bytes: vec![position as u8; 100].into() };
        let manifest = Manifest::of(&snapshot).unwrap();
        store.put(manifest.clone(), &snapshot.bytes, &[]).unwrap();
        store.sweep();
        manifest.offer()
    }

    fn positions(store: &SnapshotStore) -> Vec<u64> {
        store.manifests().iter().map(|manifest| manifest.offer().position.0).collect()
    }

    #[test]
    fn a_snapshot_that_is_being_served_outlasts_newer_ones() {
        let dir = tempfile::tempdir().unwrap();
        let store = SnapshotStore::open(dir.path().into(), &[]).unwrap();
        let (first, second) = (put(&store, 1), put(&store, 2));
        assert_eq!(store.serve(second, 10..13), [2; 3][..]);
        (3..=8).for_each(|position| _ = put(&store, position));
        assert_eq!(positions(&store), [2, 6, 7, 8]);
        assert!(store.serve(first, 0..1).is_empty());
        assert_eq!(fs::read_dir(&dir).unwrap().count(), MAX_SNAPSHOTS);
    }

    #[test]
    fn a_snapshot_or_a_copy_that_is_being_served_can_be_read_after_it_is_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let store = SnapshotStore::open(dir.path().into(), &[]).unwrap();
        let copy = |position: u8| {
            let snapshot =
                Snapshot { position: Position(position.into()), bytes: vec![position; 9].into() };
            let manifest = Manifest::of(&snapshot).unwrap();
            store.keep_copy(manifest.clone(), &snapshot.bytes).unwrap();
            manifest.offer()
        };
        let served = [copy(1), put(&store, 2), put(&store, 3), put(&store, 4), put(&store, 5)];
        served.iter().for_each(|&offer| _ = store.serve(offer, 0..1));
        let (unserved, last) = (copy(6), copy(7));
        (8..12).for_each(|position| _ = put(&store, position));
        for offer in served.into_iter().chain([last]) {
            assert_eq!(store.serve(offer, 1..3), [offer.position.0 as u8; 2][..]);
        }
        assert!(store.serve(unserved, 0..1).is_empty());
        assert_eq!(fs::read_dir(&dir).unwrap().count(), MAX_SNAPSHOTS);
    }

    #[test]
    fn the_snapshots_that_the_peer_needs_outlast_those_that_are_being_served() {
        let dir = tempfile::tempdir().unwrap();
        let store = SnapshotStore::open(dir.path().into(), &[]).unwrap();
        let held = [1, 2, 3, 4].map(|position| put(&store, position));
        held[2..].iter().for_each(|&offer| _ = store.serve(offer, 0..1));
        let snapshot = Snapshot { position: Position(5), bytes: Bytes::new() };
        store.put(Manifest::of(&snapshot).unwrap(), &[], &held[..2]).unwrap();
        assert_eq!(positions(&store), [1, 2, 4, 5]);
    }

    #[test]
    fn a_file_that_the_log_does_not_list_stays_until_another_snapshot_is_stored() {
        let dir = tempfile::tempdir().unwrap();
        put(&SnapshotStore::open(dir.path().into(), &[]).unwrap(), 1);
        let store = SnapshotStore::open(dir.path().into(), &[]).unwrap();
        fs::create_dir(store.path(Position(2))).unwrap();
        let blocked = Snapshot { position: Position(2), bytes: Bytes::new() };
        store.put(Manifest::of(&blocked).unwrap(), &[], &[]).unwrap_err();
        assert!(store.path(Position(1)).is_file());
        put(&store, 3);
        assert!(!store.path(Position(1)).is_file());
    }

    #[test]
    fn every_listed_snapshot_outlasts_writes_that_the_log_never_came_to_list() {
        for (position, after) in [(5, None), (4, None), (2, Some(Position(2)))] {
            let dir = tempfile::tempdir().unwrap();
            let store = SnapshotStore::open(dir.path().into(), &[]).unwrap();
            let listed = [1, 2, 3, 4].map(|position| put(&store, position));
            let other = Snapshot { position: Position(position), bytes: "other".into() };
            store.replace(after, Manifest::of(&other).unwrap(), &other.bytes, &[]).unwrap();
            let relisted = Vec::from_iter(store.manifests().iter().map(Manifest::offer));
            for (list, newest) in [(&listed[..], &[4; 100][..]), (&relisted, b"other")] {
                let store = SnapshotStore::open(dir.path().into(), list).unwrap();
                assert_eq!(positions(&store).len(), list.len());
                assert_eq!(store.newest(..).unwrap().unwrap().bytes, newest);
            }
            store.sweep();
            assert_eq!(store.newest(..).unwrap().unwrap().bytes, "other");
            assert!(store.path(other.position).exists());
            assert_eq!(fs::read_dir(&dir).unwrap().count(), relisted.len());
        }
    }

    #[test]
    fn a_store_that_is_closed_leaves_the_directory_to_the_next_run() {
        let dir = tempfile::tempdir().unwrap();
        put(&SnapshotStore::open(dir.path().into(), &[]).unwrap(), 1);
        let store = SnapshotStore::open(dir.path().into(), &[]).unwrap();
        store.close();
        let late = Snapshot { position: Position(2), bytes: "late".into() };
        store.put(Manifest::of(&late).unwrap(), &late.bytes, &[]).unwrap_err();
        store.sweep();
        assert!(store.path(Position(1)).exists() && !store.path(Position(2)).exists());
    }

    #[test]
    fn no_damage_to_a_file_yields_a_wrong_snapshot() {
        let dir = tempfile::tempdir().unwrap();
        let store = SnapshotStore::open(dir.path().into(), &[]).unwrap();
        let listed = [1, 2].map(|position| put(&store, position));
        let path = store.path(Position(2));
        let sound = fs::read(&path).unwrap();
        for index in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[index] ^= 0x81;
            for damaged in [&flipped[..], &sound[..index]] {
                fs::write(&path, damaged).unwrap();
                let store = SnapshotStore::open(dir.path().into(), &listed).unwrap();
                let found = store.newest(..).unwrap().unwrap();
                assert_eq!(found.bytes, [found.position.0 as u8; 100][..]);
            }
        }
    }
}
