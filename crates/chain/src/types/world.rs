//! The settings that all peers of one world share.

use std::time::Duration;

use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};

use crate::types::key::PeerId;

/// A busy peer ticks this many times a round, but not more than once a millisecond.
const TICKS_PER_ROUND: u32 = 16;

/// In the name of a world's rules, this stands before the hash of its module.
const MODULE_MARK: &str = "#wasm:";

/// The public settings with which a world is founded. They name it, and every signature is bound to them.
/// The owner can later change [some](crate::types::Settings).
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
    /// Whether each player needs a [`Certificate`](crate::types::Certificate) as well as the invite.
    #[serde(default)]
    pub certified: bool,
    /// Names the game and the version of its rules, and ends with its [module](Self::module) if it has one.
    #[serde(default)]
    pub rules: String,
    /// Whether joins and leaves take positions in the stream, as events do.
    #[serde(default)]
    pub presence: bool,
    /// The only peers that may vote, so that no other's vote is waited for. They then decide alone what
    /// each round holds. If it is empty, any member may. The owner can [name](crate::types::Naming) others later.
    #[serde(default)]
    pub voters: Vec<PeerId>,
    /// How its council is drawn.
    #[serde(default)]
    pub council: CouncilSettings,
}

/// Names a world's founding: the start of its first checkpoint's hash. Two foundings with the same settings are two worlds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding(pub [u8; 16]);

/// What a world's council is to bear. `murmuration plan` prints what each choice costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CouncilSettings {
    /// The most members that sit at once, up to 2,048. In a smaller world everyone sits.
    pub seats: u16,
    /// The share of the members that may lie, from 0 to 25.
    pub liars_percent: u8,
    /// How many seats may come back from an outage with an old copy of their logs, unawares. If this is
    /// not set, a council of up to [`FEW_SEATS`](Self::FEW_SEATS) bears any number short of a quorum, and a larger
    /// one a fifth of its seats, less the liars. Once most have been rebooted, the small council waits for
    /// every seat, and the larger for over two thirds.
    pub rollbacks: Option<u8>,
    /// About how many rounds a council sits for.
    pub epoch_rounds: u32,
}

impl Default for CouncilSettings {
    fn default() -> Self {
        Self::bearing(10)
    }
}

impl CouncilSettings {
    /// The largest council. Its proofs still fit one datagram.
    pub const MAX_SEATS: u16 = 2048;
    /// The largest council that waits for every seat by default. A larger one seldom has them all.
    pub const FEW_SEATS: usize = 9;

    /// How many seats a grown quorum has to spare for old copies.
    pub fn rollbacks_borne(&self) -> u8 {
        self.rollbacks.unwrap_or(1)
    }

    /// Whether the council doubts a log that is not shown to be current.
    pub fn doubts_logs(&self) -> bool {
        self.rollbacks.is_none()
    }

    /// The default settings for a share of liars. `docs/math.md` derives the number of seats.
    pub fn bearing(liars_percent: u8) -> Self {
        let seats = if liars_percent == 0 { Self::MAX_SEATS / 2 } else { Self::MAX_SEATS };
        Self { seats, liars_percent, rollbacks: None, epoch_rounds: 640 }
    }

    /// Says what is out of range, if anything is.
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
            certified: false,
            rules: String::new(),
            presence: false,
            voters: Vec::new(),
            council: CouncilSettings::default(),
        }
    }

    /// The hash of the module of rules with which it was founded, if any.
    pub fn module(&self) -> Option<[u8; 32]> {
        self.split_rules().1
    }

    /// Has a world that is yet to be founded name a module. That changes its identity.
    pub fn set_module(&mut self, hash: [u8; 32]) {
        self.rules = [self.rules_name(), MODULE_MARK, &BASE64URL_NOPAD.encode(&hash)].concat();
    }

    /// The name of its [rules](Self::rules), without the module's hash.
    pub fn rules_name(&self) -> &str {
        self.split_rules().0
    }

    fn split_rules(&self) -> (&str, Option<[u8; 32]>) {
        let split = self.rules.rsplit_once(MODULE_MARK).and_then(|(name, hash)| {
            Some((name, Some(BASE64URL_NOPAD.decode(hash.as_bytes()).ok()?.try_into().ok()?)))
        });
        split.unwrap_or((&self.rules, None))
    }

    /// The length of a round.
    pub fn round(&self) -> Duration {
        Duration::from_millis(self.round_ms.into())
    }

    /// How often a busy peer asks to be woken. It sends next to nothing in between.
    pub fn tick(&self) -> Duration {
        Self::tick_of(self.round())
    }

    #[doc(hidden)]
    pub fn tick_of(round: Duration) -> Duration {
        (round / TICKS_PER_ROUND).max(Duration::from_millis(1))
    }

    /// A hash of all the settings.
    pub fn id(&self) -> [u8; 32] {
        let settings = postcard::to_stdvec(self).expect("plain numbers always encode");
        blake3::derive_key("murmuration world", &settings)
    }
}
