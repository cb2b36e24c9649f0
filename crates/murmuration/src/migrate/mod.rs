//! Carrying a data directory of log format 3, 5 or 6 into a world of today.
//!
//! Today's peers can neither apply those ledgers nor check their proofs. So the old events become the start of a
//! new log, and a new world begins after them, with this peer as its founder.

mod blocks;
mod old_checkpoint;
mod old_histories;
mod old_log;
mod old_world;

use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use murmuration_core::{Identity, Manifest, Offer, Record, Snapshot};
use serde::Serialize;

use self::old_histories::OldHistories;
use self::old_log::OldLog;
use crate::disk::data_dir::DataDir;
use crate::disk::doubts::Doubts;
use crate::disk::secret_file::{if_present, read_key, write_key};
use crate::disk::stamp::{Stamp, Stamps, Usage};
use crate::{
    Bookmark, FileError, HistoryId, OwnerKey, Position, StartError, WORLD_FILE, WorldFile, random,
};

/// What a migration has carried over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Migrated {
    /// The old log's format.
    pub format: u32,
    /// How many events that had.
    pub events: u64,
    /// Its last position. The new world goes on from the next.
    pub through: Position,
    /// The positions of the snapshots.
    pub snapshots: Vec<Position>,
    /// Whether the world needs certificates. The old ones are void in the new world.
    pub is_certified: bool,
}

/// Carries the stopped peer in the directory `old`, of the world in `old_world_file`, into the empty directory `new`.
/// That gets the new world's file as [`WORLD_FILE`], last of all. Nothing old is written to.
///
/// The readers' `places` become places of the new world, which refuses those that do not stand. The migration fails
/// soon after `is_cancelled` is set.
pub fn migrate(
    old: &Path,
    old_world_file: &Path,
    new: &Path,
    places: &mut [Bookmark],
    is_cancelled: &AtomicBool,
) -> Result<Migrated, StartError> {
    let _lock = lock(old)?;
    let format = OldLog::format(&old.join("log"))?;
    let world_id = read_key(&old.join("world-id"))?;
    let mut file = old_world::read(old_world_file, format, world_id)?;
    let histories = OldHistories::new(world_id, file.world.owner);
    let mut source = OldLog::open(&old.join("log"), format, synced(old)?, histories)?;
    let secret = read_key(&old.join("identity"))?;
    let me = Identity::from_secret(secret).id();
    if !file.world.voters.is_empty() && !file.world.voters.contains(&me) {
        let problem = "its peer may not vote in this world; migrate the directory of a voter";
        return Err(invalid(old, problem).into());
    }
    let dir = DataDir::open(new)?;
    write_key(&new.join("identity"), &secret)?;
    let (mut log, _) = dir.open_log(Box::new(dir.files()), u64::MAX)?;
    dir.claim(&file.world, true)?;

    let mut events = 0;
    while let Some(records) = source.next_segment()? {
        if is_cancelled.load(Ordering::Relaxed) {
            return Err(invalid(old, "its migration was interrupted").into());
        }
        for record in &records {
            if let Record::Block(block) = record {
                events += block.events().len() as u64;
            }
        }
        log.commit(&records)?;
    }
    let ending = source.ending()?;
    dir.set_doubts(&judge(places, &source.histories, ending.position, doubts(old)?))?;

    let store = dir.snapshot_store(&[])?;
    let folder = old.join("snapshots");
    for entry in
        if_present(fs::read_dir(&folder)).map_err(FileError::at(&folder))?.into_iter().flatten()
    {
        let path = entry.map_err(FileError::at(&folder))?.path();
        let stands = |it: &Offer| it.position <= ending.position && source.lists(it);
        if let Some((manifest, snapshot)) = read_snapshot(&path, stands)? {
            store.put(manifest, &snapshot.bytes, &[]).map_err(FileError::at(new))?;
        }
    }
    let offers = Vec::from_iter(store.manifests().iter().map(Manifest::offer));
    let snapshots = offers.iter().map(|it| it.position).collect();

    let first = Record::sequel(&file.world, (me, &dir.vote_secret()?), (&ending, offers), random());
    (file.founder, file.founding) = (Some(me), first.founding());
    log.commit(&[first])?;
    let stamp =
        Stamp { usage: Usage::Surely, progress: log.progress(), ..Stamp::unused(dir.writer()?) };
    Stamps::renew(new, None, stamp)?;

    // A host keeps the owner's key in its directory.
    let owner_key = |dir: &Path| WorldFile::owner_key_path(&dir.join(WORLD_FILE));
    if owner_key(old).exists() {
        OwnerKey::load(&owner_key(old))?.save(&owner_key(new))?;
    }
    file.save(&new.join(WORLD_FILE))?;
    let (through, is_certified) = (ending.position, file.world.certified);
    Ok(Migrated { format, events, through, snapshots, is_certified })
}

/// Keeps the old program out of its directory, by the file that it locks.
fn lock(old: &Path) -> Result<Option<File>, StartError> {
    let path = old.join("lock");
    let file = if_present(File::open(&path)).map_err(FileError::at(&path))?;
    match file.as_ref().map(File::try_lock_shared) {
        Some(Err(TryLockError::WouldBlock)) => Err(StartError::DirectoryInUse(old.to_owned())),
        Some(Err(TryLockError::Error(error))) => Err(FileError::at(&path)(error).into()),
        Some(Ok(())) | None => Ok(file),
    }
}

fn read_if_present(path: &Path) -> Result<Option<Vec<u8>>, FileError> {
    if_present(fs::read(path)).map_err(FileError::at(path))
}

/// The segment and the length that the old log had at its last sync. Format 5 began to keep that.
fn synced(old: &Path) -> Result<Option<(u64, u64)>, FileError> {
    let stamp = read_if_present(&old.join("stamp"))?.unwrap_or_default();
    let numbers = stamp.as_chunks().0.first_chunk::<2>();
    Ok(numbers.map(|it| it.map(u64::from_le_bytes).into()))
}

/// The positions that repairs have dropped from the old log.
fn doubts(old: &Path) -> Result<Doubts, FileError> {
    let (path, mut doubts) = (old.join("stream"), Doubts::default());
    if let Some(bytes) = read_if_present(&path)? {
        let (_, dropped): (Option<HistoryId>, Option<(Position, Position)>) =
            postcard::from_bytes(&bytes).map_err(|_| invalid(&path, "it is damaged"))?;
        dropped.into_iter().for_each(|(branch, last)| doubts.note_fork(branch, last));
    }
    Ok(doubts)
}

/// Gives each place that stands the new world's history. The others become bare positions that it doubts.
fn judge(
    places: &mut [Bookmark],
    histories: &OldHistories,
    end: Position,
    mut doubts: Doubts,
) -> Doubts {
    let branch = histories.first_branch();
    branch.into_iter().for_each(|it| doubts.note_fork(it, Position(0)));
    for place in places {
        let stands = place.history.map(|it| histories.stands_through(it)).or(branch);
        let stands = stands.map_or(end, |it| it.min(end));
        if place.position <= stands {
            *place = Bookmark::new(place.position, HistoryId(0));
        } else {
            doubts.note_fork(stands, place.position);
            *place = place.position.into();
        }
    }
    doubts
}

/// The snapshot in a file, if that is one which `stands`.
fn read_snapshot(
    path: &Path,
    stands: impl Fn(&Offer) -> bool,
) -> Result<Option<(Manifest, Snapshot)>, FileError> {
    if path.file_name().is_none_or(|it| it.to_string_lossy().parse::<u64>().is_err()) {
        return Ok(None);
    }
    let file = crate::Bytes::from(fs::read(path).map_err(FileError::at(path))?);
    let read = || {
        let (&[version, length @ ..], rest) =
            file.strip_prefix(b"murmsnp")?.split_first_chunk::<5>()?;
        let (header, state) = rest.split_at_checked(u32::from_le_bytes(length) as usize)?;
        let old: Offer = postcard::from_bytes(header).ok()?;
        let snapshot = Snapshot { position: old.position, bytes: file.slice_ref(state) };
        let manifest = Manifest::of(&snapshot)?;
        let hash = if version == 1 { first_hash(state) } else { manifest.offer().hash };
        (hash == old.hash).then_some((old, manifest, snapshot))
    };
    let (old, manifest, snapshot) = read().ok_or_else(|| {
        invalid(path, "this snapshot is damaged; migrate a copy of the directory without it")
    })?;
    Ok(stands(&old).then_some((manifest, snapshot)))
}

/// The hash of a snapshot, as the first version of its file has it.
fn first_hash(state: &[u8]) -> [u8; 32] {
    let hash = |bytes: &[u8]| blake3::derive_key("murmuration snapshot", bytes);
    hash(Vec::from_iter(state.chunks(256 << 10).map(hash)).as_flattened())
}

fn invalid(path: &Path, problem: impl Into<String>) -> FileError {
    FileError::Invalid { path: path.to_owned(), problem: problem.into() }
}
