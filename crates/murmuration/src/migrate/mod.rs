//! Carrying a data directory of log format 3, 5 or 6 into a world of today.
//!
//! Today's peers can neither apply those ledgers nor check their proofs. So the old events become the start of a
//! new log, and a new world begins after them, with this peer as its founder.

mod blocks;
mod old_log;
mod old_world;

use std::fs::{self, File, TryLockError};
use std::path::Path;

use murmuration_core::{Ending, Gap, Identity, Manifest, Offer, Record, Snapshot};
use serde::Serialize;

use self::old_log::OldLog;
use crate::disk::data_dir::DataDir;
use crate::disk::secret_file::{if_present, read_key, write_key};
use crate::disk::stamp::{Stamp, Stamps, Usage};
use crate::{FileError, OwnerKey, Position, StartError, WORLD_FILE, WorldFile, random};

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
pub fn migrate(old: &Path, old_world_file: &Path, new: &Path) -> Result<Migrated, StartError> {
    let _lock = lock(old)?;
    let mut source = OldLog::open(&old.join("log"))?;
    let mut file =
        old_world::read(old_world_file, source.format, read_key(&old.join("world-id"))?)?;
    let (dir, secret) = (DataDir::open(new)?, read_key(&old.join("identity"))?);
    write_key(&new.join("identity"), &secret)?;
    let (mut log, _) = dir.open_log(Box::new(dir.files()), u64::MAX)?;
    dir.claim(&file.world, true)?;

    let (mut ending, mut events) = (Ending::default(), 0);
    while let Some(records) = source.next_segment()? {
        events += records.iter().map(|it| follow(&mut ending, it)).sum::<u64>();
        log.commit(&records)?;
    }
    (ending.round, ending.time) = source.end.ok_or_else(|| invalid(old, "its log has no round"))?;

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

    let me = Identity::from_secret(secret).id();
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
    let (format, through, is_certified) = (source.format, ending.position, file.world.certified);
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

/// Moves `ending` past a record, and returns how many events that has.
fn follow(ending: &mut Ending, record: &Record) -> u64 {
    match record {
        Record::Block(block) => {
            for (player, has_joined) in block.presence() {
                ending.present.remove(player);
                ending.present.extend(has_joined.then_some(player));
            }
            ending.position = block.through();
            return block.events().len() as u64;
        }
        Record::Gap(Gap::Lost { through, .. }) => ending.position = *through,
        _ => {}
    }
    0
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
