//! The snapshots on a peer's disk. Everything here blocks.
//!
//! Each is one file in `snapshots/`, named by its position: [`MAGIC`], the length of the manifest in
//! four bytes, the manifest in postcard, and the game's bytes. Other peers can replace any of them,
//! so one that is damaged is set aside and the peer goes on. One that cannot be read is not damaged.
//!
//! A file counts only if the log lists its hash, or the world has sealed it. A log has one history, so a snapshot of another
//! history is never used, whichever files were deleted, restored or copied in.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::{Range, RangeBounds};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Instant;

use bytes::Bytes;
use murmuration_core::{MAX_SNAPSHOT_BYTES, MAX_SNAPSHOTS, Manifest, Offer, Position, Snapshot};

use crate::disk::data_dir::create_private_dir;
use crate::disk::secret_file::{ASIDE, if_present, set_aside, sync_dir};
use crate::{FileError, lock};

/// The last byte is the format's version.
const MAGIC: &[u8; 8] = b"murmsnp\x02";
/// How the name of a file starts until all of it is written.
const DRAFT: &str = ".tmp";
/// Twice that of the largest snapshot.
const MAX_MANIFEST_BYTES: u32 = 256 << 10;
/// A sync of the log can have to wait for all that is dirty, so little is left dirty at a time.
const SYNC_BYTES: usize = 2 << 20;

pub(crate) struct SnapshotStore {
    dir: PathBuf,
    /// By position. It is never locked across I/O.
    entries: Mutex<Vec<Entry>>,
    /// The files that the log does not list. They stay until the next snapshot is stored, in case the
    /// player puts their log back.
    strays: Mutex<Vec<Entry>>,
}

#[derive(Clone)]
struct Entry {
    manifest: Manifest,
    /// Where the game's bytes start in the file.
    start: u64,
    served: Option<Instant>,
}

impl Entry {
    fn position(&self) -> Position {
        self.manifest.offer().position
    }
}

impl SnapshotStore {
    /// Takes the snapshots that the log has `listed`. The caller holds the lock on the data directory.
    pub fn open(dir: PathBuf, listed: &[Offer]) -> Result<Self, FileError> {
        create_private_dir(&dir)?;
        let paths = fs::read_dir(&dir).and_then(|all| all.map(|it| Ok(it?.path())).collect());
        let paths: Vec<PathBuf> = paths.map_err(FileError::at(&dir))?;
        let store = Self { dir, entries: Mutex::default(), strays: Mutex::default() };
        for path in paths.iter().filter(|it| it.extension().is_none_or(|it| it != ASIDE)) {
            store.take(path, listed).map_err(FileError::at(path))?;
        }
        Ok(store)
    }

    fn take(&self, path: &Path, listed: &[Offer]) -> io::Result<()> {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if name.starts_with(DRAFT) {
            // A crash left it, and nobody was told that it was stored.
            return fs::remove_file(path);
        }
        let Ok(position) = name.parse().map(Position) else { return Ok(()) };
        match read_header(path) {
            Err(error) if !is_damage(&error) => return Err(error),
            Ok(entry) if entry.position() == position && path == self.path(position) => {
                match listed.contains(&entry.manifest.offer()) {
                    true => self.insert(entry, &[]),
                    false => lock(&self.strays).push(entry),
                }
            }
            _ => condemn(path)?,
        }
        Ok(())
    }

    pub fn path(&self, position: Position) -> PathBuf {
        self.dir.join(format!("{:020}", position.0))
    }

    pub fn manifests(&self) -> Vec<Manifest> {
        lock(&self.entries).iter().map(|entry| entry.manifest.clone()).collect()
    }

    /// Stores a snapshot durably, in place of any other at its position. Those that are `needed` stay.
    pub fn put(&self, manifest: Manifest, bytes: &[u8], needed: &[Offer]) -> io::Result<()> {
        let encoded = postcard::to_stdvec(&manifest).expect("hashes and numbers always encode");
        let header = [&MAGIC[..], &(encoded.len() as u32).to_le_bytes(), &encoded].concat();
        let mut file = tempfile::NamedTempFile::with_prefix_in(DRAFT, &self.dir)?;
        file.write_all(&header)?;
        for part in bytes.chunks(SYNC_BYTES) {
            file.write_all(part)?;
            file.as_file().sync_data()?;
        }
        file.as_file().sync_all()?;
        let position = manifest.offer().position;
        file.persist(self.path(position))?;
        lock(&self.strays).retain(|stray| stray.position() != position);
        // Nothing else is deleted until the new name is durable.
        if let Err(error) = sync_dir(&self.dir) {
            lock(&self.entries).retain(|it| it.position() != position || it.manifest == manifest);
            return Err(error);
        }
        self.insert(Entry { manifest, start: header.len() as u64, served: None }, needed);
        for stray in std::mem::take(&mut *lock(&self.strays)) {
            let _ = fs::remove_file(self.path(stray.position()));
        }
        Ok(())
    }

    /// Takes back the files that the log does not list and that the world has `sealed`.
    pub fn adopt(&self, sealed: &[Offer], needed: &[Offer]) {
        let is_sealed = |entry: &mut Entry| sealed.contains(&entry.manifest.offer());
        let adopted = Vec::from_iter(lock(&self.strays).extract_if(.., is_sealed));
        adopted.into_iter().for_each(|entry| self.insert(entry, needed));
    }

    /// Drops the snapshots after a position.
    pub fn drop_after(&self, position: Position) {
        let is_later = |entry: &mut Entry| entry.position() > position;
        for entry in Vec::from_iter(lock(&self.entries).extract_if(.., is_later)) {
            let _ = fs::remove_file(self.path(entry.position()));
        }
    }

    /// Makes room by dropping the older snapshot that has gone unserved for longest, so that a slow
    /// download is not overtaken by a game that snapshots often.
    fn insert(&self, entry: Entry, needed: &[Offer]) {
        let mut entries = lock(&self.entries);
        entries.retain(|other| other.position() != entry.position());
        entries.push(entry);
        entries.sort_by_key(Entry::position);
        let older = entries.iter().take(entries.len() - 1).enumerate();
        let worth = |entry: &Entry| (needed.contains(&entry.manifest.offer()), entry.served);
        let unused = older.min_by_key(|(_, entry)| worth(entry)).map(|(index, _)| index);
        if let Some(index) = unused.filter(|_| entries.len() > MAX_SNAPSHOTS) {
            let position = entries.remove(index).position();
            drop(entries);
            // A leftover is dropped at the next start.
            let _ = fs::remove_file(self.path(position));
        }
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
            match self.read(&entry, 0..bytes as usize).map(|bytes| Snapshot { position, bytes }) {
                Ok(it) if Manifest::of(&it).as_ref() == Some(&entry.manifest) => {
                    return Ok(Some(it));
                }
                Err(error) if !is_damage(&error) => {
                    return Err(FileError::at(&self.path(position))(error));
                }
                _ => tracing::warn!(%position, "passed over a damaged snapshot"),
            }
            lock(&self.entries).retain(|other| other.manifest != entry.manifest);
        }
    }

    /// A part of a snapshot for another peer, which checks it. Nothing if it is gone.
    pub fn serve(&self, offer: Offer, range: Range<usize>) -> Bytes {
        let entry = lock(&self.entries)
            .iter_mut()
            .find(|entry| entry.manifest.offer() == offer)
            .map(|entry| {
                entry.served = Some(Instant::now());
                entry.clone()
            });
        entry.and_then(|entry| self.read(&entry, range).ok()).unwrap_or_default()
    }

    fn read(&self, entry: &Entry, range: Range<usize>) -> io::Result<Bytes> {
        let mut file = File::open(self.path(entry.position()))?;
        file.seek(SeekFrom::Start(entry.start + range.start as u64))?;
        let mut bytes = vec![0; range.len()];
        file.read_exact(&mut bytes)?;
        Ok(bytes.into())
    }
}

fn condemn(path: &Path) -> io::Result<()> {
    tracing::warn!(path = %path.display(), "set aside a damaged snapshot");
    if_present(set_aside(path)).map(drop)
}

/// Whether an error is about what the file holds. Any other may pass.
fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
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
    Ok(Entry { manifest, start: file.stream_position()?, served: None })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(store: &SnapshotStore, position: u64) -> Offer {
        let snapshot =
            Snapshot { position: Position(position), bytes: vec![position as u8; 100].into() };
        let manifest = Manifest::of(&snapshot).unwrap();
        store.put(manifest.clone(), &snapshot.bytes, &[]).unwrap();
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
