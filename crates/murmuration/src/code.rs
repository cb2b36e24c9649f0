//! A code for each error, which is the same in every language and in the HTTP API.

use std::fmt;
use std::io::ErrorKind;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Phase, Refused, Void};

/// When to come back to a peer that is not live. A state seldom changes faster.
pub(crate) const NOT_LIVE_RETRY: Duration = Duration::from_secs(1);

/// What went wrong, for programs. New codes are added at the end.
#[repr(i32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The call may yet take effect. Repeat a publish with the same key.
    Unknown,
    /// Murmuration has a bug. Please report it.
    Bug,
    /// An argument cannot be used.
    BadRequest,
    /// A file or a directory is missing.
    NotFound,
    /// A file or a directory may not be used.
    PermissionDenied,
    /// The file is there already, and was left as it is.
    Exists,
    /// A file's contents are wrong.
    InvalidFile,
    /// There is no room to write.
    DiskFull,
    /// The disk failed in another way.
    Disk,
    /// The log has changed since it was synced.
    LogDamaged,
    /// Another version of the program wrote the log.
    LogVersion,
    /// Another peer holds the data directory.
    DirectoryInUse,
    /// Another program holds the port.
    AddressInUse,
    /// The socket could not be opened at that address.
    AddressUnavailable,
    /// The operating system would not start a thread.
    NoThreads,
    /// The data directory belongs to another world.
    OtherWorld,
    /// The world names other rules than the game does.
    OtherRules,
    /// A new peer was given no way in.
    NowhereToStart,
    /// The world has a founder already.
    AlreadyFounded,
    /// The peer has left the world.
    Left,
    /// The peer was stopped.
    ShutDown,
    /// The contacts are in another world, or run another version.
    WrongWorld,
    /// This peer is banned, or the world does not honour its certificate.
    Barred,
    /// The owner's recovery gave up events that the game has read.
    GivenUp,
    /// The peer is not live yet.
    Joining,
    /// The peer is replaying what it missed.
    CatchingUp,
    /// The peer has no quorum in reach.
    Holding,
    /// The peer's history is not the world's.
    Diverged,
    /// The peer is no longer running.
    Stopped,
    /// The peer is leaving the world.
    Leaving,
    /// The publisher is over its share. Try again after the given delay.
    Busy,
    /// The payload, snapshot or value is over its limit.
    TooLarge,
    /// The idempotency key was used for another payload.
    KeyReused,
    /// An earlier event of the same batch was refused.
    Skipped,
    /// A snapshot's position is past what the peer has delivered.
    NotDelivered,
    /// The game's state differs from the world's.
    Desync,
    /// A stream or a showdown lacks events. Load a snapshot.
    Lost,
    /// An owner's command needs a live peer.
    NotLive,
    /// The peer is not holding where the roll call found it.
    NotHolding,
    /// This needs a peer that votes.
    FollowsOnly,
    /// This needs a peer that has been a member.
    NoHistory,
    /// A place in the stream is in a history of which the peer's world has not heard.
    UnknownHistory,
    /// A position can mean more than one event, after a recovery or a trusted start. Give its whole place.
    ChecksumNeeded,
    /// The world has moved to a later version. Update the program.
    TooOld,
    /// This world takes no events from clients.
    ReadOnly,
    /// A client's event was not delivered in the rounds that it was signed for. Publish it again.
    Expired,
    /// The world has a module of rules, so its peers make their own snapshots.
    HasModule,
}

/// Its name in JSON, such as `disk_full`.
impl fmt::Display for ErrorCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// An error that has a code.
pub trait Coded: std::error::Error {
    /// What went wrong.
    fn code(&self) -> ErrorCode;

    /// When the same call has a fair chance, if waiting can help.
    fn retry_after(&self) -> Option<Duration> {
        None
    }
}

impl Coded for std::io::Error {
    fn code(&self) -> ErrorCode {
        match self.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => ErrorCode::NotFound,
            ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => {
                ErrorCode::PermissionDenied
            }
            ErrorKind::AlreadyExists => ErrorCode::Exists,
            ErrorKind::IsADirectory => ErrorCode::InvalidFile,
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => ErrorCode::DiskFull,
            _ => ErrorCode::Disk,
        }
    }
}

impl Coded for Refused {
    fn code(&self) -> ErrorCode {
        match self {
            Self::TooLarge => ErrorCode::TooLarge,
            Self::NotLive(Phase::Joining) => ErrorCode::Joining,
            Self::NotLive(Phase::CatchingUp) => ErrorCode::CatchingUp,
            Self::NotLive(Phase::Holding) => ErrorCode::Holding,
            Self::NotLive(Phase::Diverged) => ErrorCode::Diverged,
            Self::NotLive(Phase::Stopped) => ErrorCode::Stopped,
            Self::NotLive(Phase::Live) => ErrorCode::NotLive,
            Self::Leaving => ErrorCode::Leaving,
            Self::Busy { .. } => ErrorCode::Busy,
            Self::KeyReused => ErrorCode::KeyReused,
            Self::Client(Void::Unsupported | Void::ReadOnly) => ErrorCode::ReadOnly,
            Self::Client(Void::Forged | Void::Member | Void::Reserved) => ErrorCode::BadRequest,
            Self::Client(Void::Barred(_)) => ErrorCode::Barred,
            Self::Client(Void::Expired) => ErrorCode::Expired,
            Self::Client(Void::Forgotten) => ErrorCode::Unknown,
            Self::Client(Void::OutOfTurn) => ErrorCode::Skipped,
            Self::Client(Void::OverLimit) => ErrorCode::Busy,
        }
    }

    fn retry_after(&self) -> Option<Duration> {
        match *self {
            Self::Busy { retry_after } => Some(retry_after),
            Self::NotLive(_) | Self::Leaving | Self::Client(Void::OverLimit) => {
                Some(NOT_LIVE_RETRY)
            }
            Self::TooLarge | Self::KeyReused | Self::Client(_) => None,
        }
    }
}
