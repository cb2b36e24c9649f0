//! What the harness and its own child processes tell each other, as lines of JSON on their pipes.

use std::net::SocketAddr;

use murmuration_core::{PeerId, Phase, Position};
use serde::{Deserialize, Serialize};

use crate::link::{Line, Network, Site};
use crate::scenario::Jump;
use crate::schedule::Micros;
use crate::schedule::PeerIx;

/// The first line that a peer reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    /// Which of `everyone` it is.
    pub peer: PeerIx,
    /// The secret of its identity.
    pub secret: [u8; 32],
    /// Every peer that will ever exist.
    pub everyone: Vec<(PeerId, Site)>,
    /// The network between them.
    pub network: Network,
    /// Decides its packets' delays and losses.
    pub seed: u64,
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

/// The sum of the lasting faults that act on one peer at present.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Surroundings {
    /// Its connection.
    pub line: Line,
    /// The peers that its packets do not reach, sorted.
    pub unreachable: Vec<PeerIx>,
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
    /// It is to answer with a [`Sample`] for this time.
    Sample(Micros),
}

/// What a peer writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// It has recovered its log up to this position, and its API is there.
    Ready(Position, SocketAddr),
    /// It has become live for the first time in this process.
    Live,
    /// The answer to [`Order::Sample`], or without a time its last words.
    Sample(Option<Micros>, Sample),
}

/// What a peer has used since its last sample.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// What it is doing now.
    pub phase: Phase,
    /// What its socket sent, with all headers.
    pub socket_bytes: u64,
    /// What left its uplink and was lost, and so never came to the socket.
    pub lost_bytes: u64,
    /// Its processor time.
    pub cpu_us: u64,
    /// How long it was ready to run and had no core.
    pub waiting_us: u64,
    /// How often the real disk was synced.
    pub syncs: u64,
    /// How long that took in all.
    pub sync_us: u64,
    /// The real disk's slowest sync.
    pub slowest_sync_us: u64,
    /// The memory that it holds now.
    pub memory_bytes: u64,
}

/// A message as a line of JSON.
pub fn line(message: &impl Serialize) -> String {
    serde_json::to_string(message).expect("plain data always encodes") + "\n"
}
