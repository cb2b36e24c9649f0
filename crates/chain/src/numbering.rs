//! What takes a position in the order, and whether a restore may have given one to two events.

use serde::{Deserialize, Serialize};

use crate::types::PeerId;

/// What the world's positions stand for. The first two cases are encoded as the flag alone is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Numbering {
    Events,
    /// [`World::presence`](crate::types::World::presence).
    EventsAndPresence,
    /// Either, and any of them may also have been given to events that a restore has lost.
    Reused {
        presence: bool,
    },
    /// Either, and these seats say so. They are no more than may lie.
    Doubted {
        presence: bool,
        by: Vec<PeerId>,
    },
}

impl Numbering {
    pub fn has_presence(&self) -> bool {
        match *self {
            Self::Events => false,
            Self::EventsAndPresence => true,
            Self::Reused { presence } | Self::Doubted { presence, .. } => presence,
        }
    }
}
