//! A peer's directory: `identity`, `vote-key`, `certificate`, `world-id`, `address`,
//! `ports`, `stamp`, `stream`, `log-edge`, `spare-checkpoint`, `has-game`, `has-cursor`, `no-module`, `log/`, `modules/` and `snapshots/`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use murmuration_core::{Certificate, Identity, PeerId, Position, Record, VoteSecret, World};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::disk::claim::Claim;
use crate::disk::doubts::Doubts;
use crate::disk::folder_lock::FolderLock;
use crate::disk::secret_file::{
    create_private_dir, if_present, is_present, read_key, sync_dir, write_key, write_whole,
};
use crate::disk::snapshot_store::SnapshotStore;
use crate::disk::stamp::{Evidence, Provenance, Stamp, Stamps, Usage};
use crate::disk::timed::Timed;
use crate::log::{self, EventMark, Files, Log, Past, Writer};
use crate::seam::Disk;
use crate::{FileError, LogError, LogSummary, Options, StartError, random};

/// The file with the secret that signs votes. It lasts from a peer's joining to its leaving.
pub(crate) const VOTE_KEY: &str = "vote-key";
pub(crate) const CERTIFICATE: &str = "certificate";
const DOUBTS: &str = "stream";
const EDGE: &str = "log-edge";
/// A session leaves this file. The log then keeps all that no snapshot covers, since the game would be lost without.
/// It is empty until a module has run the game.
#[doc(hidden)]
pub const HAS_GAME: &str = "has-game";
/// A session that exports its news leaves this file. It must go on from a snapshot of its own, so the world's covers nothing.
#[doc(hidden)]
pub const HAS_CURSOR: &str = "has-cursor";
const DOUBTED_MODULE: &[u8] = b"repaired\n";
const IDENTITY: &str = "identity";
const SPARE: &str = "spare-checkpoint";

/// Whether a game has been played in this folder, and not yet by a module.
pub(crate) fn has_native_game(folder: &Path) -> bool {
    fs::metadata(folder.join(HAS_GAME)).is_ok_and(|it| it.len() == 0)
}

/// Whether a module has run the game in this folder.
pub(crate) fn has_module_game(folder: &Path) -> Result<bool, FileError> {
    let path = folder.join(HAS_GAME);
    let mark = if_present(fs::read(&path)).map_err(FileError::at(&path))?;
    Ok(mark.is_some_and(|it| !it.is_empty() && it != DOUBTED_MODULE))
}

/// A recovery may have given up the world's first module, so only the log and the snapshots can now tell.
pub(crate) fn doubt_module_game(folder: &Path) -> Result<(), FileError> {
    match has_module_game(folder)? {
        true => write_whole(&folder.join(HAS_GAME), DOUBTED_MODULE, true),
        false => Ok(()),
    }
}

/// The positions of snapshots that only the running peer knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Snapshots {
    /// The world's newest.
    pub sealed: Option<Position>,
    /// One that is being fetched, or has just come.
    pub awaited: Option<Position>,
}

/// A data directory that this process has to itself, until this is dropped or the process dies.
pub(crate) struct DataDir {
    path: PathBuf,
    stamps: Option<Stamps>,
    pub snapshots: Snapshots,
    claim: Option<Arc<Claim>>,
    _lock: FolderLock,
}

impl DataDir {
    /// Locks the directory, creating it if need be.
    pub fn open(path: &Path) -> Result<Self, StartError> {
        create_private_dir(&path.join("log"))?;
        Self::lock(path, true)?.claimed()
    }

    /// Locks the directory of a peer that has run.
    pub fn existing(path: &Path) -> Result<Self, StartError> {
        let log_dir = path.join("log");
        fs::read_dir(&log_dir).map_err(FileError::at(&log_dir))?;
        Self::lock(path, false)
    }

    /// The same directory, whose log this process is to write.
    pub fn claimed(mut self) -> Result<Self, StartError> {
        self.claim = Some(Arc::new(Claim::take(&self.path)?));
        Ok(self)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// What [`store`](Self::store) wrote under a name, if anything.
    pub fn load<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, FileError> {
        let path = self.path.join(name);
        let Some(bytes) = if_present(fs::read(&path)).map_err(FileError::at(&path))? else {
            return Ok(None);
        };
        let problem = |_| FileError::Invalid { path, problem: "it is damaged".into() };
        postcard::from_bytes(&bytes).map(Some).map_err(problem)
    }

    /// Replaces a small file, durably and all at once.
    pub fn store(&self, name: &str, value: &impl Serialize) -> Result<(), FileError> {
        let bytes = postcard::to_stdvec(value).expect("plain data always encodes");
        write_whole(&self.path.join(name), &bytes, true)
    }

    /// Removes a file, durably.
    pub fn remove(&self, name: &str) -> Result<(), FileError> {
        let path = self.path.join(name);
        fs::remove_file(&path).and_then(|()| sync_dir(&self.path)).map_err(FileError::at(&path))
    }

    pub fn doubts(&self) -> Result<Doubts, FileError> {
        Ok(self.load(DOUBTS)?.unwrap_or_default())
    }

    pub fn set_doubts(&self, doubts: &Doubts) -> Result<(), FileError> {
        self.store(DOUBTS, doubts)
    }

    fn lock(path: &Path, runs_peer: bool) -> Result<Self, StartError> {
        let lock = FolderLock::take(path, runs_peer)?;
        let (stamps, snapshots, claim) = Default::default();
        Ok(Self { path: path.to_owned(), stamps, snapshots, claim, _lock: lock })
    }

    /// Opens the log on `disk`, which is [`Self::files`] or wraps it.
    pub fn open_log(
        &self,
        mut disk: Box<dyn Disk>,
        retention_bytes: u64,
    ) -> Result<(Log, Vec<Record>), StartError> {
        if let Some((segment, sound)) = log::find_damage(&mut *disk, &self.spare()) {
            disk.rewrite(segment, 0, sound).map_err(LogError::from)?;
            crate::logging::warn!(
                segment,
                "the log's checkpoint was damaged, and is mended from its spare; check the disk"
            );
        }
        let (mut log, recovered) = Log::open(disk, self.writer()?, retention_bytes)?;
        log.edge = self.load(EDGE).unwrap_or_default();
        Ok((log, recovered))
    }

    /// Keeps a second copy of the last checkpoint among these `committed` records, in a world so small that no other
    /// disk may have it. That is not worth a sync, nor stopping for: the copy has checksums, and each start renews it.
    pub fn keep_spare(&self, log: &mut Log, committed: &[Record]) {
        let is_due = |it: &Record| matches!(it, Record::Checkpoint(it) if it.ledger().roster.has_few_voters());
        if let Some(spare) = committed.iter().any(is_due).then(|| log.spare()).flatten() {
            let _ = fs::write(self.path.join(SPARE), spare);
        }
    }

    fn spare(&self) -> Vec<u8> {
        fs::read(self.path.join(SPARE)).unwrap_or_default()
    }

    /// [Trims](Log::trim) the log, and keeps its edge. That is not worth a sync, nor stopping for: without it, a
    /// reader at one position may be asked to load a snapshot.
    pub fn trim(&self, log: &mut Log, snapshot: Option<Position>) -> Result<(), LogError> {
        let may_have = |name| self.path.join(name).try_exists().unwrap_or(true);
        let sealed =
            self.snapshots.sealed.filter(|it| Some(*it) > snapshot && !may_have(HAS_CURSOR));
        let for_game = may_have(HAS_GAME).then(|| sealed.or(snapshot).unwrap_or_default());
        // A game that has loaded it needs less with each snapshot of its own.
        let for_download = self.snapshots.awaited.map(|it| it.max(snapshot.unwrap_or_default()));
        log.kept_after = for_game.into_iter().chain(for_download).min();
        let before = log.edge;
        log.trim(snapshot)?;
        if let Some(edge) = log.edge.filter(|_| log.edge != before) {
            let bytes = postcard::to_stdvec(&edge).expect("plain data always encodes");
            let _ = fs::write(self.path.join(EDGE), bytes);
        }
        Ok(())
    }

    pub fn writer(&self) -> Result<Writer, FileError> {
        self.secret().map(|secret| Writer::of(&secret))
    }

    /// Whether a peer of this world has been started here before.
    pub fn has_been_in(&self, world: &World) -> Result<bool, FileError> {
        let name = self.path.join("world-id");
        Ok(is_present(&name)? && read_key(&name)? == world.id())
    }

    /// Ties the directory to `world`. An empty log ties it to nothing, so that a first run with the
    /// wrong world file leaves no trace.
    pub fn claim(&self, world: &World, log_is_empty: bool) -> Result<(), StartError> {
        let name = self.path.join("world-id");
        if is_present(&name)? {
            if read_key(&name)? == world.id() {
                return Ok(());
            } else if !log_is_empty {
                return Err(StartError::OtherWorld(self.path.clone()));
            }
            self.set_doubts(&Doubts::default())?;
            fs::remove_file(&name).map_err(FileError::at(&name))?;
        }
        Ok(write_key(&name, &world.id())?)
    }

    /// Judges whether the directory is a copy, and has the log say so before the evidence is gone.
    pub fn vet(
        &mut self,
        options: &Options,
        log: &mut Log,
        recovered: &mut Vec<Record>,
    ) -> Result<Usage, StartError> {
        let (writer, counter) = (self.writer()?, options.counter_file.as_deref());
        let mut evidence = Evidence::read(&self.path, writer)?;
        if let Some(counter) = counter {
            evidence = match evidence.with_counter(counter, writer) {
                Err(FileError::Invalid { .. }) if options.trust_folder => Evidence::default(),
                outcome => outcome?,
            };
        }
        let has_log = !recovered.is_empty();
        let progress = has_log.then(|| log.progress());
        let (mut provenance, usage) = (evidence.judge(progress), evidence.usage(progress));
        if let Some((end, synced)) = progress.zip(evidence.own.map(|it| it.progress))
            && end != synced
            && synced.includes(end)
        {
            crate::logging::warn!(
                "the log ends in segment {} at byte {}, and more had been synced, so it is damaged or is an old copy",
                end.segment,
                end.bytes
            );
        }
        // Runs that went on from one backup unnoticed have one lineage.
        let mut last_event = EventMark::default();
        for stamp in evidence.all().filter(|_| !options.trust_folder) {
            if provenance == Provenance::Original && log.lacks(stamp.last_event)? {
                provenance = Provenance::Copy;
            }
            last_event = stamp.last_event;
        }
        if let Some(segment) = log.unlinked
            && !options.trust_folder
            && self.doubts()?.trusted_at.is_none()
        {
            return Err(LogError::Unlinked { segment }.into());
        }
        // An earlier version kept no such note.
        if log.is_of_earlier_format() {
            Timed::of(&self.path).note()?;
        }
        // All that follows may write what an earlier version would misread.
        log.upgrade(provenance == Provenance::Copy)?;
        let last_event = if provenance == Provenance::Original { last_event } else { EventMark(0) };
        let mut doubts = self.doubts()?;
        let trusted_at =
            doubts.trusted_at.into_iter().chain(options.trust_folder.then(|| log.head()));
        // The next log may be of another founding.
        let trusted_at = trusted_at.min().filter(|_| has_log);
        if std::mem::replace(&mut doubts.trusted_at, trusted_at) != trusted_at {
            self.set_doubts(&doubts)?;
        }
        if has_log && (provenance == Provenance::Copy || options.trust_folder) {
            // A trusted log may have gone back together with its stamp.
            log.branch()?;
            let what = match options.trust_folder {
                true => "is trusted to be the latest; trust it for this start only",
                false => "is a copy or a restored backup, so its votes count for less at first",
            };
            crate::logging::warn!("{} {what}", self.path.display());
            let note = [Record::copied(!options.trust_folder)];
            log.commit(&note)?;
            recovered.extend(note);
        }
        let stamp = Stamp { usage, progress: log.progress(), last_event, ..Stamp::unused(writer) };
        self.stamps = Some(Stamps::renew(&self.path, counter, stamp)?);
        Ok(usage)
    }

    /// Takes the news that the log has been synced.
    pub fn note_progress(&mut self, log: &Log) -> Result<(), LogError> {
        let Some(stamps) = &mut self.stamps else { return Ok(()) };
        stamps.note_event(log.last_event());
        stamps.advance(log.progress()).map_err(LogError::Stamp)
    }

    /// The seed of the peer's key.
    pub fn secret(&self) -> Result<[u8; 32], FileError> {
        secret(&self.path)
    }

    /// The secret that signs its votes. It does not follow from the peer's key, so it can be erased.
    pub fn vote_secret(&self) -> Result<VoteSecret, FileError> {
        key(&self.path.join(VOTE_KEY)).map(VoteSecret)
    }

    /// The game's snapshots, of which those count that the `recovered` log lists.
    pub fn snapshot_store(&self, recovered: &[Record]) -> Result<SnapshotStore, FileError> {
        let listed = recovered.iter().rev().find_map(Record::snapshots).unwrap_or_default();
        SnapshotStore::open(self.path.join("snapshots"), listed)
    }

    /// Reads the small files that a start needs, as far as they are there.
    pub fn check_files(&self) -> Result<(), FileError> {
        for path in [IDENTITY, VOTE_KEY, "world-id"].map(|name| self.path.join(name)) {
            is_present(&path)?.then(|| read_key(&path)).transpose()?;
        }
        self.doubts().and(self.certificate()).map(drop)
    }

    /// The certificate that was put here, if any.
    pub fn certificate(&self) -> Result<Option<Certificate>, FileError> {
        read_certificate(&self.path)
    }

    /// What has been fetched of the rounds that the log has skipped.
    pub fn past(&self, log: &Log) -> Result<Past, LogError> {
        Past::open(self.past_files(), log)
    }

    fn past_files(&self) -> Files {
        Files::new(self.path.join("log").join("past")).under(self.claim.clone())
    }

    /// The log's files.
    pub fn files(&self) -> Files {
        Files::new(self.path.join("log")).under(self.claim.clone())
    }
}

pub(crate) fn read_certificate(dir: &Path) -> Result<Option<Certificate>, FileError> {
    let path = dir.join(CERTIFICATE);
    let Some(bytes) = if_present(fs::read(&path)).map_err(FileError::at(&path))? else {
        return Ok(None);
    };
    let certificate = String::from_utf8_lossy(&bytes).parse::<Certificate>();
    certificate.map(Some).map_err(|error| FileError::Invalid { path, problem: error.to_string() })
}

fn secret(data_dir: &Path) -> Result<[u8; 32], FileError> {
    let path = data_dir.join(IDENTITY);
    if !is_present(&path)? {
        let log_dir = data_dir.join("log");
        let segments = if_present(Files::new(log_dir.clone()).segments());
        let segments = segments.map_err(FileError::at(&log_dir))?.unwrap_or_default();
        if segments.iter().any(|&(_, bytes)| bytes > log::HEADER_BYTES as u64) {
            let problem = "it is missing, and the log is of no use to another key; restore it from a \
                           backup or, if a running peer has this history, move the `log` folder out of the \
                           data directory and join again";
            return Err(FileError::Invalid { path, problem: problem.into() });
        }
        plant_secret(data_dir, &random())?;
    }
    read_key(&path)
}

/// The keys that this process has drawn. Any other may have been copied, and have run elsewhere.
static DRAWN: Mutex<Vec<Writer>> = Mutex::new(Vec::new());

pub(crate) fn has_drawn(secret: &[u8; 32]) -> bool {
    crate::lock(&DRAWN).contains(&Writer::of(secret))
}

/// Gives a directory a key that has never been used.
pub(crate) fn plant_secret(data_dir: &Path, secret: &[u8; 32]) -> Result<(), FileError> {
    Stamps::renew(data_dir, None, Stamp::unused(Writer::of(secret)))?;
    crate::lock(&DRAWN).push(Writer::of(secret));
    write_key(&data_dir.join(IDENTITY), secret)
}

/// The key in a file, which is drawn at random if there is none.
fn key(path: &Path) -> Result<[u8; 32], FileError> {
    if !is_present(path)? {
        write_key(path, &random())?;
    }
    read_key(path)
}

/// The public key of the peer in `data_dir`. The directory and the key are created if missing.
pub fn peer_id(data_dir: &Path) -> Result<PeerId, FileError> {
    create_private_dir(data_dir)?;
    Ok(Identity::from_secret(secret(data_dir)?).id())
}

/// Checks a stopped peer's log: every checksum, that rounds, positions and keys rise, and that it has
/// all that its stamp knows to have been synced. The log is not changed.
pub fn verify_log(data_dir: &Path) -> Result<LogSummary, StartError> {
    let dir = DataDir::existing(data_dir)?;
    if let Some((segment, _)) = log::find_damage(&mut dir.files(), &dir.spare()) {
        return Err(LogError::CheckpointDamaged { segment }.into());
    }
    let has_key = is_present(&data_dir.join(IDENTITY))?;
    let writer = has_key.then(|| dir.writer()).transpose()?;
    let evidence = writer.map(|writer| Evidence::read(data_dir, writer)).transpose()?;
    let synced = evidence.and_then(|it| it.own).map(|stamp| stamp.progress);
    let is_being_cut = is_unfinished(&dir)?;
    let summary = log::verify(&mut dir.files(), writer, synced.filter(|_| !is_being_cut))?;
    log::verify_past(&dir.past_files())?;
    Ok(summary)
}

pub(crate) const PLAN: &str = "repair";

/// Whether a repair was interrupted. The log may then be half cut, until the next start.
pub(crate) fn is_unfinished(dir: &DataDir) -> Result<bool, FileError> {
    is_present(&dir.path().join(PLAN))
}
