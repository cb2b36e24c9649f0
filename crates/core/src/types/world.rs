//! The settings that all peers of one world share.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::key::PeerId;

/// A busy peer ticks this many times a round, but not more than once a millisecond.
const TICKS_PER_ROUND: u32 = 16;

/// A world's public settings. They never change, and every signature is bound to them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct World {
    /// The public half of the owner's offline key. It is new for each world.
    pub owner: PeerId,
    /// The length of a round.
    pub round_ms: u32,
    /// The most that one peer may publish, counting signatures and headers.
    pub publisher_bytes_per_s: u32,
    /// The most that all peers together may publish, counted the same way. Peers admit less when
    /// their uplinks cannot carry this much.
    pub capacity_bytes_per_s: u32,
    /// Whether each player needs a [`Certificate`](crate::Certificate) as well as the invite.
    #[serde(default)]
    pub certified: bool,
}

impl World {
    /// A world with the default settings, which suit home connections around the globe.
    pub fn new(owner: PeerId) -> Self {
        Self {
            owner,
            round_ms: 100,
            publisher_bytes_per_s: 512 * 1024,
            capacity_bytes_per_s: 1024 * 1024,
            certified: false,
        }
    }

    /// The length of a round.
    pub fn round(&self) -> Duration {
        Duration::from_millis(self.round_ms.into())
    }

    /// How often a busy peer asks to be woken. It sends next to nothing in between.
    pub fn tick(&self) -> Duration {
        Self::tick_of(self.round())
    }

    pub(crate) fn tick_of(round: Duration) -> Duration {
        (round / TICKS_PER_ROUND).max(Duration::from_millis(1))
    }

    /// A hash of all the settings.
    pub fn id(&self) -> [u8; 32] {
        let settings = postcard::to_stdvec(self).expect("plain numbers always encode");
        blake3::derive_key("murmuration world", &settings)
    }
}
