//! What can go wrong, and what to do about it.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use murmuration_chain::types::pieces::MAX_BLOB_BYTES;
use murmuration_core::{
    Barred, Contact, HistoryId, PeerId, Position, RecoverError, Refused, Rejected,
};

use crate::code::NOT_LIVE_RETRY;
use crate::{Coded, ErrorCode};

/// Trouble with a world file or a key file.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// The file is there already, and was left as it is.
    #[error("{0} exists and will not be overwritten; choose another name, or remove it")]
    Exists(PathBuf),
    /// The file's contents are wrong.
    #[error("cannot use {path}: {problem}")]
    Invalid {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        problem: String,
    },
    /// The operating system refused.
    #[error("cannot use {path}: {error}; {}", advice(.error))]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The refusal.
        error: io::Error,
    },
}

fn advice(error: &io::Error) -> &'static str {
    match error.code() {
        ErrorCode::DiskFull => "free some space or lower the retention, then try again",
        ErrorCode::Disk => "check the disk, then try again",
        _ => "check the path and its permissions",
    }
}

impl FileError {
    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Io { path: path.to_owned(), error }
    }
}

/// Trouble with the log. Whatever was delivered before it is still on the disk.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum LogError {
    /// There is no room to write.
    #[error("the disk is full; free some space or lower the retention, then start the peer again")]
    Full,
    /// The disk failed in another way.
    #[error("cannot read or write the log: {0}; check the disk, then try again")]
    Io(io::Error),
    /// Bytes that had been synced have changed since. The peer must keep its keys, because a small
    /// world may have no quorum without its seat.
    #[error(
        "the log is damaged in segment {segment} at byte {offset} ({problem}); \
         first copy the data directory, which may hold the world's only history; if a running peer has that history, \
         move the `log` folder out of the data directory, keep the rest, and start the peer with a contact to join through; \
         if no other peer has the history, move away only this segment and the later ones, which loses what they hold, and trust the folder for one start; \
         if that leaves no checkpoint, as with the first segment, keep a copy of this one and cut the file off at that byte instead"
    )]
    Damaged {
        /// The segment's number, which is also its file name.
        segment: u64,
        /// Where in it.
        offset: u64,
        /// What is wrong there.
        problem: &'static str,
    },
    /// Only a check reports this. The peer sets such damage aside, and goes on.
    #[error(
        "the log's old history is damaged, up to segment {through}; start the peer, which sets that aside \
         and gives its readers a gap if it held events"
    )]
    OldHistoryDamaged {
        /// The last segment that will be set aside.
        through: u64,
    },
    /// The same in the history that the peer has fetched.
    #[error(
        "fetched history is damaged, up to {}; start the peer, which sets that aside and fetches it again",
        path.display()
    )]
    FetchedHistoryDamaged {
        /// The last file that is damaged.
        path: PathBuf,
    },
    /// Only a check reports this. The peer mends it, and goes on.
    #[error(
        "the checkpoint in segment {segment} of the log is damaged; start the peer, which mends it from its spare copy"
    )]
    CheckpointDamaged {
        /// The segment's number, which is also its file name.
        segment: u64,
    },
    /// Segments of log format 7 do not name their forerunners, and their records show nothing across a hole.
    #[error(
        "nothing shows that segment {segment} of the log, which has format 7, is of the same run as the earlier ones; \
         if no files of another backup were ever copied into this folder, trust it for one start; \
         otherwise copy the data directory, and then move the earlier segments away"
    )]
    Unlinked {
        /// The segment's number, which is also its file name.
        segment: u64,
    },
    /// The log ends before the point to which its stamp says that it was synced.
    #[error(
        "the log is damaged or is an old copy: it ends in segment {segment} at byte {offset}, and more had been synced; \
         start the peer, which then counts as a copy and fetches the rest from others"
    )]
    Shortened {
        /// The number of its last segment.
        segment: u64,
        /// Where that has its last sound record.
        offset: u64,
    },
    /// The log was written with another key, and holds that peer's votes and idempotency keys.
    #[error(
        "segment {segment} is of another peer's log; put back the `identity` that it was written with, \
         or, if a running peer has this history, move the `log` folder out of the data directory and start the peer with a contact to join through"
    )]
    OtherPeer {
        /// The segment's number, which is also its file name.
        segment: u64,
    },
    /// The stamp or the counter file could not follow the log, so a backup would go unnoticed.
    #[error(transparent)]
    Stamp(FileError),
    /// Another version of the program wrote the log.
    #[error(
        "the log has format {0}, which this program does not read; {advice}",
        advice = match .0 {
            3 | 5 | 6 => "`murmuration migrate` carries its events and snapshots into a world of today",
            _ => "run the version that wrote it",
        }
    )]
    Version(u32),
    /// The protocol tried to record deliveries out of order. They were not written.
    #[error("refused to record deliveries out of order; this is a bug, please report it")]
    OutOfOrder,
}

impl From<io::Error> for LogError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Io(error),
        }
    }
}

/// Why a peer did not start. Nothing that it had delivered is lost.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StartError {
    /// Another peer holds the data directory.
    #[error("another peer is using {0}; stop it, or give this one a data directory of its own")]
    DirectoryInUse(PathBuf),
    /// Another program holds the port.
    #[error("{0} is in use; stop the program that has it, or listen on another port")]
    AddressInUse(SocketAddr),
    /// The data directory was made for another world.
    #[error("{0} belongs to another world; pass its world file, or use a new data directory")]
    OtherWorld(PathBuf),
    /// A host asked for settings that its world does not have. The text names them.
    #[error(
        "this directory's world was made with other settings: {0}; leave those out, and change \
         them in the running world, or host a new world in another directory"
    )]
    OtherSettings(String),
    /// The world plays by other rules than [the game's](crate::Options::rules).
    #[error(
        "this world plays by the rules {world:?}, and this game by {game:?}; run the world's version of the game"
    )]
    OtherRules {
        /// The rules that the world names.
        world: String,
        /// The game's.
        game: String,
    },
    /// Its [game](crate::Options::game) is unusable, or is not the world's.
    #[error(transparent)]
    Module(#[from] crate::ModuleError),
    /// There is no log, no contact, and no order to found the world.
    #[error(
        "a new peer needs a way in; give it a ticket or a contact to join through, or have it found the world"
    )]
    NowhereToStart,
    /// The peer was to found a world that has a founder.
    #[error(
        "this world was already founded, by {0}, and founding it again would start a second history; \
         join it instead, or make another world"
    )]
    AlreadyFounded(PeerId),
    /// The peer was to found a world in which this lasting contact is running.
    #[error(
        "this world was already founded: its lasting contact {0} is running in it, and this file is a \
         copy from before; join it instead, or make another world"
    )]
    AlreadyRunning(PeerId),
    /// The peer was to found a world, and could not record that in the world's file.
    #[error(
        "cannot record the founding in the world's file ({0}), so a later start could begin a second history; \
         found the world once with a file that can be written, and use that file from then on"
    )]
    FoundingNotRecorded(io::Error),
    /// The data directory or the key in it is unusable.
    #[error(transparent)]
    File(#[from] FileError),
    /// The log is unusable.
    #[error(transparent)]
    Log(#[from] LogError),
    /// The log's records make no sense to the protocol.
    #[error(transparent)]
    Recover(RecoverError),
    /// The public name is nothing that a ticket can carry.
    #[error(
        "the public name {0:?} is no host name; give one with no port, or advertise an address instead"
    )]
    BadPublicName(String),
    /// The socket could not be opened.
    #[error("cannot listen on {0}: {1}; use an address that this machine has")]
    Network(SocketAddr, io::Error),
    /// The operating system would not start a thread.
    #[error("cannot start the peer's threads: {0}; check the limits on processes and open files")]
    Thread(io::Error),
}

/// The world has other events than a reader has had, as after the owner's recovery or a restored backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{}, and what was read of them does not count; {}go back to a state from no later than that \
     position, and read on from there",
    match (.stands, .needs_repair) {
        (Position(0), false) => "after a recovery or a restored backup, this peer cannot vouch for the \
                                 reader's events after position 0".into(),
        (stands, false) => format!("a restored backup or the owner's recovery gave up the events after position {stands} \
                                    (or may have, if the reader gave a bare position)"),
        (stands, true) => format!("the owner's recovery gave up the events after position {stands}"),
    },
    if *.needs_repair { "stop the peer, repair its data directory, start it again, " } else { "" }
)]
pub struct GivenUp {
    /// The last position that is known to stand. The game must undo whatever it made of later ones.
    pub stands: Position,
    /// The peer's own log goes past that, so it delivers nothing until it has had a [`repair`](crate::repair).
    pub needs_repair: bool,
}

/// Why a peer, or one of its streams, is no longer running.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Stopped {
    /// It left the world gracefully.
    #[error("this peer has left the world; start it again to rejoin")]
    Left,
    /// It gave up on leaving before it had handed over its seat, and has kept its vote key.
    #[error(
        "this peer stopped before it could hand over its seat; \
         the world may need it back, so start it again when the others are running"
    )]
    StillNeeded {
        /// Whether its leave was sealed. If not, it was in reach of no quorum, and has changed nothing.
        is_half_done: bool,
    },
    /// It left while another peer was still fetching a snapshot, a module or history from it.
    #[error(
        "this peer has left while another was still fetching the game's state or history from it; \
         it may have the only copy, so start it again until the others have caught up"
    )]
    StillSending,
    /// It left, and none of the members that stay has the game's agreed state.
    #[error(
        "this peer has left, and no member that stays has the game's state; \
         others may be unable to load the game until it is started again"
    )]
    OnlyHolder,
    /// It was stopped or dropped.
    #[error("this peer was shut down; start it again to resume")]
    Shutdown,
    /// Every contact turned down its invite. This is one of them.
    #[error(
        "{0} is in another world, runs another version, or has a new key; \
         get the world file and a fresh contact from the same world"
    )]
    WrongWorld(Contact),
    /// It is banned, or the world does not honour its certificate.
    #[error(transparent)]
    Barred(Barred),
    /// It could not record what it delivers, so it stopped delivering.
    #[error(transparent)]
    Log(Arc<LogError>),
    /// Only a stream ends like this. The peer is still running.
    #[error(transparent)]
    GivenUp(#[from] GivenUp),
    /// A place is in a history of which this peer's world has not heard. The peer is still running.
    #[error(
        "this peer's world has not heard of history {0}; read at a peer that is in it, or if there is \
         none, go back to a snapshot and read on from there"
    )]
    UnknownHistory(HistoryId),
    /// A position can mean more than one event, since the owner has recovered the world or a peer was started on a
    /// trusted folder, and the place has no checksum that this peer can compare. The peer is still running.
    #[error(
        "position {0} needs a checksum that this peer can compare, since it may have had other events, as after a \
         recovery or a restored backup; give the whole place that came with that item or snapshot; if you did, or \
         have none, what you have read may not stand, so start from a snapshot or from 0"
    )]
    ChecksumNeeded(Position),
    /// The reader has had a lost gap through this position, and has not [allowed](crate::Subscription::allow_gaps) those.
    /// The peer is still running.
    #[error(
        "this reader lacks events up to position {0}, so it cannot read on; load a snapshot from that position on and \
         resume after its place, or allow gaps if it can do without them"
    )]
    Lost(Position),
    /// It has seen two proofs that conflict, so it will not be live again.
    #[error(
        "this peer's history is not the world's; repair it if its status says so, or else keep its data directory, \
         and join with an empty one"
    )]
    Diverged,
    /// Only a stream or a call ends like this: a file could not be read. The peer is still running, and
    /// the same may work later.
    #[error("{0}")]
    Unreadable(Arc<str>),
    /// The world has moved to a version that this release does not know.
    #[error("{}", murmuration_core::Cause::TooOld)]
    TooOld,
    /// It hit a bug.
    #[error("this peer stopped on an internal error; please report it, and start the peer again")]
    Panicked,
}

impl Stopped {
    pub(crate) fn unreadable(error: impl std::error::Error) -> Self {
        Self::Unreadable(error.to_string().into())
    }
}

/// Why a call to publish did not end in a receipt.
#[derive(Clone, Debug, thiserror::Error)]
pub enum PublishError {
    /// The peer turned the event down. It will never be delivered.
    #[error(transparent)]
    Refused(#[from] Refused),
    /// The peer stopped before it took the event. It will never be delivered.
    #[error(transparent)]
    Stopped(#[from] Stopped),
    /// The event was sent, and may or may not be delivered.
    #[error("it is not known yet whether the event was accepted; retry with the same key")]
    Unknown,
    /// An earlier event of the same batch was refused or is unknown. This one will never be delivered.
    #[error("an earlier event of this batch was not accepted; send all again from that one on")]
    Skipped,
}

/// Why an owner's command is not known to be in effect, or a roll call has no result.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CommandError {
    /// The peer turned it down. Nothing changed.
    #[error(transparent)]
    Rejected(#[from] Rejected),
    /// The peer had stopped before. Nothing changed.
    #[error(transparent)]
    Stopped(#[from] Stopped),
    /// The peer took it, and then stopped or ran out of time.
    #[error("the command has not taken effect yet; look at the peer's status, then try again")]
    Unknown,
}

/// Why a module was not taken. Nothing has changed.
#[derive(Debug, thiserror::Error)]
pub enum ModuleError {
    /// It is some other kind of file.
    #[error("the game is no WebAssembly module; give the file that `murmuration game build` makes")]
    NotWebAssembly,
    /// It is over the limit.
    #[error("a module has at most {} MiB; build it for release, or move data out of it", MAX_BLOB_BYTES >> 20)]
    TooLarge,
    /// The peer was started with a module that is not its world's.
    #[error(
        "this data directory has never held this module; start the peer without `game`, and it fetches \
         the world's rules. For new rules, have the owner run `murmuration game activate`, or host a new \
         world in another directory"
    )]
    NotTheWorlds,
    /// The peer was to found a world whose module it lacks, so that nobody could ever play.
    #[error("this world names a module that its founder must have; give that file as `game`")]
    NeededToFound,
    /// It was to be spread with another key than the owner's.
    #[error("that key is not the owner's of this world")]
    NotTheOwner,
    /// Its file cannot be read or written.
    #[error(transparent)]
    File(#[from] FileError),
    /// The peer has stopped.
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

impl Coded for FileError {
    fn code(&self) -> ErrorCode {
        match self {
            Self::Exists(_) => ErrorCode::Exists,
            Self::Invalid { .. } => ErrorCode::InvalidFile,
            Self::Io { error, .. } => error.code(),
        }
    }
}

impl Coded for LogError {
    fn code(&self) -> ErrorCode {
        match self {
            Self::Full => ErrorCode::DiskFull,
            Self::Io(error) => error.code(),
            Self::Damaged { .. }
            | Self::OldHistoryDamaged { .. }
            | Self::FetchedHistoryDamaged { .. }
            | Self::CheckpointDamaged { .. }
            | Self::Unlinked { .. }
            | Self::Shortened { .. }
            | Self::OtherPeer { .. } => ErrorCode::LogDamaged,
            Self::Stamp(error) => error.code(),
            Self::Version(_) => ErrorCode::LogVersion,
            Self::OutOfOrder => ErrorCode::Bug,
        }
    }
}

impl Coded for StartError {
    fn code(&self) -> ErrorCode {
        match self {
            Self::DirectoryInUse(_) => ErrorCode::DirectoryInUse,
            Self::AddressInUse(_) => ErrorCode::AddressInUse,
            Self::OtherWorld(_)
            | Self::OtherSettings(_)
            | Self::Recover(RecoverError::WrongWorld) => ErrorCode::OtherWorld,
            Self::OtherRules { .. } => ErrorCode::OtherRules,
            Self::Module(error) => error.code(),
            Self::NowhereToStart | Self::Recover(RecoverError::NoWayIn) => {
                ErrorCode::NowhereToStart
            }
            Self::AlreadyFounded(_) | Self::AlreadyRunning(_) => ErrorCode::AlreadyFounded,
            Self::FoundingNotRecorded(error) => error.code(),
            Self::File(error) => error.code(),
            Self::Log(error) => error.code(),
            Self::Recover(RecoverError::FounderMustSit) => ErrorCode::FollowsOnly,
            Self::Recover(RecoverError::BadSettings(_)) => ErrorCode::InvalidFile,
            Self::Recover(RecoverError::Damaged(_)) => ErrorCode::LogDamaged,
            Self::Recover(RecoverError::ReplaysDifferently(_)) => ErrorCode::LogVersion,
            Self::Recover(RecoverError::Barred(_)) => ErrorCode::Barred,
            Self::Recover(RecoverError::TooOld) => ErrorCode::TooOld,
            Self::BadPublicName(_) => ErrorCode::BadRequest,
            Self::Network(..) => ErrorCode::AddressUnavailable,
            Self::Thread(_) => ErrorCode::NoThreads,
        }
    }
}

impl Coded for ModuleError {
    fn code(&self) -> ErrorCode {
        match self {
            Self::NotTheOwner => ErrorCode::BadRequest,
            Self::NotWebAssembly => ErrorCode::InvalidFile,
            Self::TooLarge => ErrorCode::TooLarge,
            Self::NotTheWorlds | Self::NeededToFound => ErrorCode::OtherRules,
            Self::File(error) => error.code(),
            Self::Stopped(stopped) => stopped.code(),
        }
    }
}

/// The code says why the peer stopped.
impl Coded for Stopped {
    fn code(&self) -> ErrorCode {
        match self {
            Self::Left => ErrorCode::Left,
            Self::StillNeeded { .. } | Self::StillSending | Self::OnlyHolder => ErrorCode::Holding,
            Self::Shutdown => ErrorCode::ShutDown,
            Self::WrongWorld(_) => ErrorCode::WrongWorld,
            Self::Barred(_) => ErrorCode::Barred,
            Self::Log(error) => error.code(),
            Self::GivenUp(_) => ErrorCode::GivenUp,
            Self::UnknownHistory(_) => ErrorCode::UnknownHistory,
            Self::ChecksumNeeded(_) => ErrorCode::ChecksumNeeded,
            Self::Lost(_) => ErrorCode::Lost,
            Self::Diverged => ErrorCode::Diverged,
            Self::Unreadable(_) => ErrorCode::Disk,
            Self::TooOld => ErrorCode::TooOld,
            Self::Panicked => ErrorCode::Bug,
        }
    }
}

impl Coded for PublishError {
    fn code(&self) -> ErrorCode {
        match self {
            Self::Refused(refused) => refused.code(),
            Self::Stopped(_) => ErrorCode::Stopped,
            Self::Unknown => ErrorCode::Unknown,
            Self::Skipped => ErrorCode::Skipped,
        }
    }

    fn retry_after(&self) -> Option<Duration> {
        if let Self::Refused(refused) = self { refused.retry_after() } else { None }
    }
}

impl Coded for CommandError {
    fn code(&self) -> ErrorCode {
        match self {
            Self::Rejected(
                Rejected::Forged
                | Rejected::BadSettings(_)
                | Rejected::DatedAhead
                | Rejected::CertifiedLater(_)
                | Rejected::Barred(_)
                | Rejected::LastVoter,
            ) => ErrorCode::BadRequest,
            Self::Rejected(Rejected::NotLive) => ErrorCode::NotLive,
            Self::Rejected(
                Rejected::NotHolding
                | Rejected::PeerAhead(_)
                | Rejected::PeerBack(_)
                | Rejected::PeerRefuses(_),
            ) => ErrorCode::NotHolding,
            Self::Rejected(Rejected::FollowsOnly) => ErrorCode::FollowsOnly,
            Self::Rejected(Rejected::NoHistory) => ErrorCode::NoHistory,
            Self::Stopped(_) => ErrorCode::Stopped,
            Self::Unknown => ErrorCode::Unknown,
        }
    }

    fn retry_after(&self) -> Option<Duration> {
        matches!(self, Self::Rejected(Rejected::NotLive)).then_some(NOT_LIVE_RETRY)
    }
}
