//! Why a game cannot go on, or a call did nothing.

#[cfg(feature = "member")]
use murmuration::{Coded, ErrorCode, SnapshotError, StartError, Stopped};
use murmuration_chain::types::Position;
use murmuration_client::Ended;

use crate::envelope::MAX_MOVE_BYTES;
use crate::outbox::MAX_WAITING;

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
    /// The world plays by a later version of the rules than this game has.
    #[error(
        "this world plays by version {needs} of the rules, and this game has only version {has}; update the game"
    )]
    NeedsUpdate {
        /// The world's version.
        needs: u32,
        /// The game's newest.
        has: u32,
    },
    /// The world, as far as this peer can get it, plays by a version that this game has dropped.
    #[error(
        "this world still needs version {0} of the rules, which this game lacks; keep that version in the game"
    )]
    NeedsOlderRules(u32),
    /// The game could not start, save, load or migrate its state.
    #[error("the game {0}")]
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
    /// The state is too large for a snapshot.
    #[error(transparent)]
    #[cfg(feature = "member")]
    Snapshot(std::sync::Arc<SnapshotError>),
    /// The peer could not be repaired and started again after the owner's recovery.
    #[error(transparent)]
    #[cfg(feature = "member")]
    Restart(std::sync::Arc<StartError>),
    /// The check for determinism has found a fault.
    #[error("the rules are not deterministic: at step {step} (position {position}), {fault}")]
    Nondeterministic {
        /// The step of the script, from 1. The start is step 0.
        step: usize,
        /// The last position by then.
        position: Position,
        /// What differed, and the usual causes.
        fault: &'static str,
    },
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
            Self::NeedsUpdate { .. } | Self::NeedsOlderRules(_) => ErrorCode::OtherRules,
            Self::Broken(_) | Self::BadRequest(_) => ErrorCode::BadRequest,
            Self::Client(_) => ErrorCode::Stopped,
            Self::TooLarge => ErrorCode::TooLarge,
            Self::OutboxFull => ErrorCode::Busy,
            Self::InUse => ErrorCode::DirectoryInUse,
            Self::Disk(_) => ErrorCode::Disk,
            Self::Snapshot(error) => error.code(),
            Self::Restart(error) => error.code(),
            Self::Nondeterministic { .. } => ErrorCode::Desync,
        }
    }
}
