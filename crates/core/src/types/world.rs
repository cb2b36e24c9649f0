//! The settings that all peers of one world share.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::{PeerId, pack};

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
    /// The most that all peers together may publish, counting signatures and headers. Peers admit less when
    /// their uplinks cannot carry this much.
    pub capacity_bytes_per_s: u32,
    /// Whether each player needs a [`Permit`](crate::Permit) as well as the invite.
    #[serde(default)]
    pub needs_permit: bool,
    /// A name for the game and the version of its rules. The protocol never interprets it.
    #[serde(default)]
    pub rules: String,
    /// Whether joins and leaves take positions in the stream, as events do.
    #[serde(default)]
    pub presence: bool,
    /// The only peers that may vote, so that no other peer can hold the world up. These peers then decide
    /// alone what each round holds. If the list is empty, any member may vote.
    #[serde(default)]
    pub voters: Vec<PeerId>,
    /// How the world's council is drawn.
    #[serde(default)]
    pub council: CouncilSettings,
}

/// The faults that a world's council must tolerate. `murmuration plan` prints what each choice costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CouncilSettings {
    /// The most members that sit at once, up to 2,048. In a smaller world everyone sits.
    pub seats: u16,
    /// The percentage of the members that may lie, from 0 to 25.
    pub liars_percent: u8,
    /// How many seats may come back from an outage with an old copy of their logs, without knowing that it is
    /// old.
    pub rollbacks: u8,
    /// About how many rounds a council sits for.
    pub epoch_rounds: u32,
}

impl Default for CouncilSettings {
    fn default() -> Self {
        Self::bearing(10)
    }
}

impl CouncilSettings {
    /// The most seats that a council can have. A proof of that many still fits one datagram.
    pub const MAX_SEATS: u16 = 2048;

    /// The default settings for a world that must tolerate this percentage of liars. `docs/math.md`
    /// derives the number of seats.
    pub fn bearing(liars_percent: u8) -> Self {
        let seats = if liars_percent == 0 { Self::MAX_SEATS / 2 } else { Self::MAX_SEATS };
        Self { seats, liars_percent, rollbacks: 1, epoch_rounds: 640 }
    }

    /// Checks that the settings are in range, and says which is not.
    pub fn check(&self) -> Result<(), &'static str> {
        if !(1..=Self::MAX_SEATS).contains(&self.seats) {
            return Err("a council has from 1 to 2,048 seats");
        }
        (self.liars_percent <= 25).then_some(()).ok_or("a world bears at most 25% of liars")
    }
}

impl World {
    /// A world with the default settings, which suit home connections around the globe.
    pub fn new(owner: PeerId) -> Self {
        Self {
            owner,
            round_ms: 100,
            publisher_bytes_per_s: 512 * 1024,
            capacity_bytes_per_s: 1280 * 1024,
            needs_permit: false,
            rules: String::new(),
            presence: false,
            voters: Vec::new(),
            council: CouncilSettings::default(),
        }
    }

    /// The length of a round.
    pub fn round(&self) -> Duration {
        Duration::from_millis(self.round_ms.into())
    }

    /// How often a busy peer asks to be woken. It sends almost nothing between two ticks.
    pub fn tick(&self) -> Duration {
        Self::tick_of(self.round())
    }

    pub(crate) fn tick_of(round: Duration) -> Duration {
        (round / TICKS_PER_ROUND).max(Duration::from_millis(1))
    }

    /// The world's ID, which is a hash of all its settings.
    pub fn id(&self) -> [u8; 32] {
        blake3::derive_key("murmuration world", &pack(self))
    }
}
