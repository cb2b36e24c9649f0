//! What the owner signs to [activate](crate::activation) a module.

use murmuration_chain::types::{HistoryId, Position, Signature};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub serial: u64,
    pub module: [u8; 32],
    /// With one it takes effect there, and not at its own position.
    pub base: Option<Base>,
}

/// An earlier point, past which the games could not get.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Base {
    pub position: Position,
    pub time_ms: u64,
    /// The hash of the snapshot that native rules left there.
    pub native: Option<[u8; 32]>,
    /// Whether the owner has asked that later moves be played again on the new rules.
    pub replays: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Signed {
    pub terms: Terms,
    pub signature: Signature,
    /// The only history in which it counts. It follows the rest, and one of a module of ABI 1 has none.
    #[serde(skip)]
    pub history: Option<HistoryId>,
}
