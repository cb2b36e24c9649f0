//! What the harness tells the lab's own peer, as lines of JSON on its standard input.

use serde::{Deserialize, Serialize};

use crate::scenario::Jump;

/// The first line that a peer reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    /// What happened to its disk while it was down.
    pub damage: Damage,
    /// How things stand at its start.
    pub surroundings: Surroundings,
}

/// What a stopped peer's disk has lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Damage {
    /// Nothing.
    #[default]
    None,
    /// Whatever was not synced.
    PowerCut {
        /// Whether a mangled part of it stays.
        torn: bool,
    },
    /// Whatever was synced after this time on the wall clock.
    RolledBack {
        /// When the backup was made.
        to_unix_us: u64,
    },
}

/// The sum of the lasting faults that act on one peer at present, other than on its network.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Surroundings {
    /// How many seconds its timer counts each second.
    pub timer_speed: f64,
    /// The least time that a sync takes.
    pub sync_us: u64,
    /// Whether writes fail.
    pub disk_full: bool,
    /// Whether its process is stopped. The harness sees to that.
    pub paused: bool,
    /// Whether its game has stopped reading the stream. The harness sees to that.
    pub unread: bool,
}

/// Every later line that a peer reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Its surroundings have changed.
    Surround(Surroundings),
    /// Its logical clock jumps.
    JumpClock(Jump),
}

/// A message as a line of JSON.
pub fn line(message: &impl Serialize) -> String {
    serde_json::to_string(message).expect("plain data always encodes") + "\n"
}
