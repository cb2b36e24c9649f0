//! What a session tells its game's screen.

use bytes::Bytes;
use murmuration_chain::types::{EventId, Position};
use serde::Serialize;

pub(crate) const GOING_BACK: &str = "the world has given up some moves, so this game is going back";

/// Names one of the player's own moves, within one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct MoveId(pub u64);

/// What became of a move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The rules took it.
    Taken,
    /// It changed nothing, for this reason.
    Illegal(String),
    /// It may have had its turn, and the world no longer knows, so it is not sent again. That takes an old copy of
    /// the outbox, such as a restored backup, or one that stayed closed for many sessions of its key.
    Forgotten,
}

/// Why a session is not up to date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// Its peer is joining, or replaying what it missed.
    Joining,
    /// Its peer has no quorum in reach.
    Holding,
    /// The stream lacks events, so it is fetching a snapshot.
    Gap,
    /// Its state differs from the world's, so it is fetching that.
    Desync,
    /// The owner's recovery has given up moves that it applied, so it is going back.
    Recovery,
}

/// One thing that has happened. Until the next is taken, the state is as it was just afterwards.
///
/// After [`Loaded`](Self::Loaded), whatever followed that snapshot is told again.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum News {
    /// Any player's move has had its turn.
    Move {
        /// Its position.
        position: Position,
        /// Its event.
        event: EventId,
        /// Who made it.
        account: String,
        /// The move. It may be no JSON at all, unless it was taken.
        json: Bytes,
        /// Whether the rules took it.
        outcome: Outcome,
    },
    /// Another player's move has arrived, and is in the predicted state. Either a [`Move`](Self::Move) with this
    /// event confirms it, or it is withdrawn. Only a game that [asks](crate::Session::show_tentative) gets these.
    Tentative {
        /// Its event.
        event: EventId,
        /// Who made it.
        account: String,
        /// The move, which may be illegal or no JSON at all.
        json: Bytes,
    },
    /// A tentative move is no longer predicted. It may still come later.
    Withdrawn(EventId),
    /// One of this player's moves has left the outbox. That may be a move from before a crash.
    Settled {
        /// What [`play`](crate::Session::play) returned.
        id: MoveId,
        /// The move, or `null` for an activation.
        json: Bytes,
        /// Whether the rules took it.
        outcome: Outcome,
    },
    /// A player has joined or left, in a world with presence.
    Presence {
        /// Its account.
        account: String,
        /// False for a leave.
        joined: bool,
    },
    /// A rule has called [`tell`](crate::Context::tell) with this JSON.
    Told(Bytes),
    /// The state has been migrated to this version of the rules.
    Patched(u32),
    /// The state has been replaced by that at this position: a snapshot, or the world's beginning.
    Loaded(Position),
    /// A snapshot could not be written, for this reason. The game goes on, and its log grows until one can.
    Unsaved(String),
    /// The state is not up to date, for this reason and in these words. Moves wait in the outbox.
    Waiting(Wait, String),
    /// The state has caught up with the world, and moves are being sent.
    Ready,
}
