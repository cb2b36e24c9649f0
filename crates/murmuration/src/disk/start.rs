//! What a peer does with its data directory before it runs. Everything here blocks.

use std::path::Path;

use murmuration_core::{Config, Identity, LogIndex, Output, Peer, Record, Time};

use crate::date::today;
use crate::disk::anchors;
use crate::disk::data_dir::DataDir;
use crate::disk::module_store::ModuleStore;
use crate::disk::secret_file::{if_present, is_present};
use crate::disk::snapshot_store::SnapshotStore;
use crate::disk::stamp::Usage;
use crate::log::{self, Log};
use crate::seam::{Disk, Wrapper};
use crate::{FileError, Options, StartError, World, random};

/// The folder whose presence makes a peer an archive.
#[doc(hidden)]
pub const ARCHIVE: &str = "archive";
/// An archive's retention, which no disk reaches.
const ARCHIVE_BYTES: u64 = (u32::MAX as u64) << 20;

fn is_archive(data_dir: &Path) -> Result<bool, FileError> {
    let path = data_dir.join(ARCHIVE);
    let found = if_present(std::fs::metadata(&path)).map_err(FileError::at(&path))?;
    Ok(found.is_some_and(|it| it.is_dir()))
}

/// A locked and checked directory.
pub(crate) struct Opened {
    pub dir: DataDir,
    pub log: Log,
    /// The log from its last checkpoint on.
    pub recovered: Vec<Record>,
    /// That of the log's last position.
    pub checksum: Option<u32>,
    pub snapshot_store: SnapshotStore,
    pub module_store: ModuleStore,
    /// Whether the key is known never to have written to a log.
    pub never_ran: bool,
    /// Whether it is known to have done so in this world.
    pub has_run_here: bool,
}

/// Locks the directory and reads the log, which can take seconds.
pub(crate) fn open(
    options: &mut Options,
    wrapper: Option<Wrapper<dyn Disk>>,
) -> Result<Opened, StartError> {
    let mut dir = DataDir::open(&options.data_dir)?;
    crate::disk::repair::finish(&dir)?;
    // Whichever program opens an archive's directory, it drops no history.
    if is_archive(&options.data_dir)? {
        options.retention_bytes = options.retention_bytes.max(ARCHIVE_BYTES);
    }
    let files: Box<dyn Disk> = Box::new(dir.files());
    let disk = if let Some(wrap) = wrapper { wrap(files) } else { files };
    let (mut log, mut recovered) = dir.open_log(disk, options.retention_bytes)?;
    let module_store = crate::modules::open_store(options, &dir, recovered.is_empty())?;
    let file = &options.world;
    let (me, founding) =
        (Identity::from_secret(dir.secret()?).id(), recovered.first().and_then(Record::founding));
    if founding.zip(file.founding).is_some_and(|(logged, named)| logged != named) {
        return Err(StartError::OtherWorld(options.data_dir.clone()));
    }
    let has_been_here = dir.has_been_in(&file.world)?;
    dir.claim(&file.world, recovered.is_empty())?;
    // A crash came between the two steps of founding.
    if let ([only], Some(founding), None) = (&recovered[..], founding, file.founding)
        && only.is_founding_by(me)
    {
        match file.record_founding(me, founding) {
            Err(StartError::AlreadyFounded(founder)) if founder == me => {}
            outcome => outcome?,
        }
    }
    let snapshot_store = dir.snapshot_store(&recovered)?;
    anchors::restore(dir.path(), &mut log, &snapshot_store)?;
    // This needs no room on the disk, and all that follows does.
    dir.trim(&mut log, snapshot_store.manifests().last().map(|newest| newest.offer().position))?;
    let usage = dir.vet(options, &mut log, &mut recovered)?;
    dir.keep_spare(&mut log, &recovered);
    let head = log.head();
    let checksum = log.look(|log| log.checksum_at(head))??;
    let has_run_here = has_been_here && usage == Usage::Surely;
    let never_ran = usage == Usage::Never && super::data_dir::has_drawn(&dir.secret()?);
    Ok(Opened {
        dir,
        log,
        recovered,
        checksum,
        snapshot_store,
        module_store,
        never_ran,
        has_run_here,
    })
}

/// Makes those checks of a start that only read, in the directory of a peer that has run. Given its world, that includes
/// whether the peer is welcome there, as far as its own log shows.
pub fn check_start(data_dir: &Path, world: Option<&World>) -> Result<(), StartError> {
    check_folder(data_dir, world, false)
}

/// The same. A peer that `certifies_itself` as it starts is always welcome.
#[doc(hidden)]
pub fn check_folder(
    data_dir: &Path,
    world: Option<&World>,
    certifies_itself: bool,
) -> Result<(), StartError> {
    let dir = DataDir::existing(data_dir)?;
    dir.check_files()?;
    let recovered = log::recoverable(&mut dir.files())?;
    let has_history = matches!(recovered.first(), Some(Record::Checkpoint(_)));
    has_history.then(|| dir.secret()).transpose()?;
    let Some(world) = world.filter(|_| has_history) else { return Ok(()) };
    if certifies_itself {
        let is_other = is_present(&data_dir.join("world-id"))? && !dir.has_been_in(world)?;
        return if is_other { Err(StartError::OtherWorld(data_dir.into())) } else { Ok(()) };
    }
    let identity = Identity::from_secret(dir.secret()?).with_certificate(dir.certificate()?);
    let config = Config {
        world: world.clone(),
        identity: identity.clone(),
        addr: ([0; 4], 0).into(),
        relay: None,
        roots: Default::default(),
        found: false,
        never_ran: false,
    };
    let mut peer = Peer::new(config, recovered, random(), Time(0)).map_err(StartError::Recover)?;
    peer.set_date(today());
    let standing = peer.gate().admits(identity.id(), identity.certificate());
    standing.map_err(|why| StartError::Recover(why.into()))
}

/// Syncs the first checkpoint of a peer that has just founded the world, and then marks the world's
/// file. Returns how many of the peer's records are synced.
pub(crate) fn found(
    options: &Options,
    peer: &mut Peer,
    dir: &mut DataDir,
    log: &mut Log,
    has_run_here: bool,
) -> Result<LogIndex, StartError> {
    let me = Identity::from_secret(dir.secret()?).id();
    options.world.check_unfounded()?;
    // The file may be a copy from before the founding, but the directory knows too.
    if has_run_here {
        return Err(StartError::AlreadyFounded(me));
    }
    let (Some(Output::Append(first)), Some(founding)) = (peer.poll_output(), peer.founding())
    else {
        unreachable!("a founder begins with its first checkpoint");
    };
    let first = [first];
    log.commit(&first)?;
    dir.note_progress(log)?;
    dir.keep_spare(log, &first);
    options.world.record_founding(me, founding)?;
    Ok(LogIndex(1))
}
