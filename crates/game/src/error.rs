//! Why a game cannot go on, or a call did nothing.

#[cfg(feature = "member")]
use murmuration::{Coded, ErrorCode, StartError, Stopped};
use murmuration_client::Ended;

use crate::envelope::MAX_MOVE_BYTES;

/// Why a session has ended, or a call did nothing. Moves that are in the outbox stay there.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum GameError {
    /// The peer has stopped.
    #[error(transparent)]
    #[cfg(feature = "member")]
    Stopped(#[from] Stopped),
    /// The client has stopped.
    #[error(transparent)]
    Client(Ended),
    /// The session was opened after a cursor, and cannot give exactly the news that follows.
    #[error("{0}; open the session without `after`, to go on from the present state")]
    NewsLost(&'static str),
    /// The world plays by later rules, whose state a screen in Rust cannot read as its type.
    #[error(
        "this world plays by version {needs} of the rules, and this game can show only version {has}; update the game"
    )]
    NeedsUpdate {
        /// The world's version.
        needs: u32,
        /// The game's newest.
        has: u32,
    },
    /// The game could not start, or load or migrate its state.
    #[error("{0}")]
    Broken(String),
    /// An argument cannot be used.
    #[error("{0}")]
    BadRequest(String),
    /// The move is over the limit, and was not made.
    #[error("a move holds at most {MAX_MOVE_BYTES} bytes of JSON")]
    TooLarge,
    /// The move was not made.
    #[error("{MAX_WAITING} moves are waiting already; wait for their outcomes")]
    OutboxFull,
    /// Another session is running on this peer.
    #[error("this peer has a session already; close that first")]
    InUse,
    /// The outbox could not be read or written.
    #[error("cannot use the outbox: {0}")]
    Disk(String),
    /// The peer could not be repaired and started again after the owner's recovery.
    #[error(transparent)]
    #[cfg(feature = "member")]
    Restart(std::sync::Arc<StartError>),
}

impl GameError {
    pub(crate) fn bad_request(error: impl ToString) -> Self {
        Self::BadRequest(error.to_string())
    }
}

#[cfg(feature = "member")]
impl Coded for GameError {
    fn code(&self) -> ErrorCode {
        match self {
            Self::Stopped(stopped) => stopped.code(),
            Self::NeedsUpdate { .. } => ErrorCode::OtherRules,
            Self::NewsLost(_) => ErrorCode::UnknownHistory,
            Self::Broken(_) | Self::BadRequest(_) => ErrorCode::BadRequest,
            Self::Client(_) => ErrorCode::Stopped,
            Self::TooLarge => ErrorCode::TooLarge,
            Self::OutboxFull => ErrorCode::Busy,
            Self::InUse => ErrorCode::DirectoryInUse,
            Self::Disk(_) => ErrorCode::Disk,
            Self::Restart(error) => error.code(),
        }
    }
}

pub(crate) const MAX_WAITING: usize = 65_536;
