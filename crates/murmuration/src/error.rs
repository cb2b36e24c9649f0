//! What can go wrong, and what to do about it.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use murmuration_core::{Barred, Contact, PeerId, Position, RecoverError, Refused, Rejected};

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
    #[error("cannot use {path}: {error}; check the path and its permissions")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The refusal.
        error: io::Error,
    },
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
    #[error("cannot read or write the log: {0}; check the disk, then start the peer again")]
    Io(io::Error),
    /// Bytes that had been synced have changed since. The peer must keep its keys, because a small
    /// world may have no quorum without its seat.
    #[error(
        "the log is damaged in segment {segment} at byte {offset} ({problem}); \
         move the `log` folder out of the data directory, keep the rest, and start the peer with a contact to join through"
    )]
    Damaged {
        /// The segment's number, which is also its file name.
        segment: u64,
        /// Where in it.
        offset: u64,
        /// What is wrong there.
        problem: &'static str,
    },
    /// Another version of the program wrote the log.
    #[error(
        "the log has format {0}, which this program does not read; \
         run the version that wrote it, or move the `log` folder away and join again"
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
    #[error("{0} belongs to another world; give each world a data directory of its own")]
    OtherWorld(PathBuf),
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
    /// The settings of the world to host name voters, and the host is none of them. No world was made.
    #[error("a world begins with its host's vote alone, so name the host among the voters")]
    HostMustVote,
    /// The data directory or the key in it is unusable.
    #[error(transparent)]
    File(#[from] FileError),
    /// The log is unusable.
    #[error(transparent)]
    Log(#[from] LogError),
    /// The log's records make no sense to the protocol.
    #[error(transparent)]
    Recover(RecoverError),
    /// The socket could not be opened.
    #[error("cannot listen on {0}: {1}; use an address that this machine has")]
    Network(SocketAddr, io::Error),
    /// The operating system would not start a thread.
    #[error("cannot start the peer's threads: {0}; check the limits on processes and open files")]
    Thread(io::Error),
}

/// The owner has recovered the world from another history, so a stream cannot go on from its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the owner's recovery gave up the events after position {stands}, and what was read of them does \
     not count; {}go back to a state from no later than that position, and read on from there",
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
    /// It was stopped or dropped.
    #[error("this peer was shut down; start it again to resume")]
    Shutdown,
    /// Every contact turned down its invite. This is one of them.
    #[error(
        "{0} is in another world, runs another version, or has a new key; \
         get the world file and a fresh contact from the same world"
    )]
    WrongWorld(Contact),
    /// The world no longer honours its permit.
    #[error(transparent)]
    Barred(Barred),
    /// It could not record what it delivers, so it stopped delivering.
    #[error(transparent)]
    Log(Arc<LogError>),
    /// Only a stream ends like this. The peer is still running.
    #[error(transparent)]
    GivenUp(#[from] GivenUp),
    /// The world has been updated. Only a stream or a wait to be live ends like this, and the peer still
    /// tells its state.
    #[error(
        "the world has moved to a newer version of the protocol; update the program, and start it again with the same data directory"
    )]
    TooOld,
    /// It hit a bug.
    #[error("this peer stopped on an internal error; please report it, and start the peer again")]
    Panicked,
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
    /// An earlier event of the same batch was refused. This one will never be delivered.
    #[error("an earlier event of this batch was refused; send the rest again, in order")]
    Skipped,
}

/// Why an owner's command is not known to be in effect, or a roll call has no result.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum CommandError {
    /// The peer turned it down. Nothing changed.
    #[error(transparent)]
    Rejected(#[from] Rejected),
    /// The peer took it, and then stopped or ran out of time.
    #[error("the command has not taken effect yet; look at the peer's status, then try again")]
    Unknown,
}
