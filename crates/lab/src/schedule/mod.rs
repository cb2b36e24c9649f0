//! What a scenario and its seed expand to: every peer, every action and every call.
//!
//! A schedule depends on nothing else, so the simulator, the swarm and each machine of a swarm all
//! work from the same one.

mod audience;
mod calls;
mod conditions;
mod expand;
mod health;
mod homes;
mod lasting;
mod payload;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use murmuration_core::wire::Line;
use serde::{Deserialize, Serialize};

pub use audience::{Audience, is_clients};
pub use calls::{Answer, Call};
pub use conditions::{Condition, Effect, InForce};
pub use health::Life;
pub use payload::call_of;

use crate::council::Council;
use crate::link;
pub use crate::scenario::Reach;
use crate::scenario::{Jump, Scenario};
pub use crate::units::{GRACE, MIN_PAYLOAD_BYTES, Micros, PeerIx, SECOND};

/// Everything that the harness will do.
#[derive(Clone, Debug, PartialEq)]
pub struct Schedule {
    /// What it was expanded from.
    pub scenario: Scenario,
    /// Every peer that ever exists.
    pub peers: Vec<PeerPlan>,
    /// The peers below this number have formed the world by time zero.
    pub initial: u32,
    /// What happens to the peers, in order of time.
    pub steps: Vec<Step>,
    /// When calls are made.
    pub load: Range<Micros>,
    /// When the run is over.
    pub end: Micros,
    /// When each fault strikes.
    pub marks: Vec<Mark>,
    /// The peers of each fault, region and class of link, and the newcomers, by name.
    pub groups: BTreeMap<String, Vec<PeerIx>>,
    /// Calls on top of the steady load.
    surges: Vec<Surge>,
}

/// What is fixed about a peer.
#[derive(Clone, Debug, PartialEq)]
pub struct PeerPlan {
    /// The secret of its identity, which outlives even an empty disk.
    pub secret: [u8; 32],
    /// An index into the network's regions.
    pub region: usize,
    /// An index into the network's classes of link.
    pub link: usize,
    /// Whether it can be dialled.
    pub reach: Reach,
    /// What its access link adds, each way.
    pub access_us: u64,
    /// How fast its timer runs; 1 is exact.
    pub timer_speed: f64,
    /// How far its wall clock is ahead.
    pub wall_offset_s: f64,
    /// Its rank among the publishers; 1 is the busiest.
    pub rank: u32,
    /// Whether it is hostile.
    pub cheater: bool,
    /// A hostile peer behaves until this time.
    pub cheats_from: Micros,
}

/// An action and its time.
#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// When.
    pub at: Micros,
    /// What.
    pub action: Action,
}

/// Something that the harness does to peers.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Starts a peer. If it is still leaving, it is killed first.
    Start {
        /// Which.
        peer: PeerIx,
        /// What it finds on its disk.
        disk: Disk,
        /// Whether it moves to a new address.
        new_address: bool,
        /// Running peers that it may join through.
        contacts: Vec<PeerIx>,
    },
    /// Stops a peer, unless it has stopped already.
    Stop {
        /// Which.
        peer: PeerIx,
        /// How.
        how: Exit,
    },
    /// Moves a peer's logical clock.
    JumpClock {
        /// Which.
        peer: PeerIx,
        /// Where to.
        jump: Jump,
    },
    /// Moves a peer's wall clock.
    JumpWallClock {
        /// Which.
        peer: PeerIx,
        /// How far ahead.
        by_s: f64,
    },
    /// A condition comes into force. Conditions may overlap, and outlast restarts.
    Begin(Arc<Condition>),
    /// It ends, at the latest with the load.
    End(Arc<Condition>),
}

/// What a starting peer finds on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// What it left.
    Same,
    /// What was there some time before it stopped.
    RolledBack {
        /// How long before.
        by: Micros,
    },
    /// Nothing but its key. Newcomers start so too.
    Empty,
}

/// How a peer stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Exit {
    /// Gracefully.
    Leave,
    /// At once. What it wrote stays, synced or not.
    Crash,
    /// At once. What it had not synced is lost.
    PowerLoss {
        /// Whether a part of the unsynced writes survives.
        torn: bool,
    },
}

/// One strike of a fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    /// The fault's name.
    pub name: String,
    /// How long it lasted; empty for an instant.
    pub span: Range<Micros>,
}

/// A change to the steady load.
#[derive(Clone, Debug, PartialEq)]
enum Surge {
    /// The rate is multiplied.
    Rate { span: Range<Micros>, times: f64 },
    /// One peer makes further calls.
    Flood { span: Range<Micros>, peer: PeerIx, rate: f64 },
    /// One peer makes a call whose acceptance stops it.
    Fatal { at: Micros, peer: PeerIx, how: Exit },
}

impl Schedule {
    /// The line that a first peer is listed with. It would have measured and declared that long ago.
    pub fn declared_line(&self, peer: PeerIx) -> Line {
        let class = &self.scenario.network.links[self.peers[peer as usize].link];
        Line::of(0.9 * class.up_mbit_s * 1e6 / 8.0)
    }

    /// Expands a valid scenario.
    pub fn new(scenario: &Scenario) -> Self {
        let mut schedule = expand::expand(scenario);
        homes::add_homes(&mut schedule);
        lasting::choose(&mut schedule);
        schedule
    }

    /// Every call, in order of time. They are drawn as they are asked for.
    pub fn calls(&self) -> impl Iterator<Item = Call> + Send + '_ {
        calls::Calls::new(self)
    }

    /// The bytes that a call publishes. They look random, and say which call they belong to.
    pub fn payload(&self, call: &Call) -> Bytes {
        payload::payload(self.scenario.seed, call.number, call.bytes as usize)
    }

    /// When each peer runs, and when it is healthy.
    pub fn lives(&self) -> Vec<Life> {
        self.lives_under(&[])
    }

    /// The same, given which councils sat from when on.
    pub fn lives_under(&self, sittings: &[(Micros, Vec<Council>)]) -> Vec<Life> {
        health::lives(self, sittings)
    }

    /// The backbone, for the model of links.
    pub fn network(&self) -> link::Network {
        let network = &self.scenario.network;
        let row = |row: &Vec<f64>| row.iter().map(|ms| micros(ms / 1e3)).collect();
        link::Network {
            round_trips_us: network.round_trips_ms.iter().map(row).collect(),
            jitter_us: micros(network.jitter_ms / 1e3),
            reorder: network.reordering,
            reorder_us: micros(network.reorder_ms / 1e3),
            duplicate: network.duplicates,
        }
    }

    /// Where a peer is, for the model of links.
    pub fn site(&self, peer: PeerIx) -> link::Site {
        let PeerPlan { region, access_us, .. } = self.peers[peer as usize];
        link::Site { region, access_us }
    }

    /// A peer's connection under the conditions in force, for the model of links.
    pub fn line(&self, peer: PeerIx, in_force: &InForce) -> link::Line {
        let network = &self.scenario.network;
        let class = &network.links[self.peers[peer as usize].link];
        let (mut up, mut down) = (Some(class.up_mbit_s), class.down_mbit_s);
        let mut loss = network.loss + (1.0 - network.loss) * class.loss;
        let (mut delay_us, mut other_traffic) = (0, None);
        for effect in in_force.effects(peer) {
            if let Effect::OtherTraffic(kind) = effect {
                other_traffic = Some(kind);
            }
            if let Effect::Link(fault) = effect {
                up = up.into_iter().chain(fault.up_mbit_s).reduce(f64::min);
                down = down.into_iter().chain(fault.down_mbit_s).reduce(f64::min);
                loss += (1.0 - loss) * fault.loss;
                delay_us += micros(fault.delay_ms / 1e3);
            }
        }
        let bursts = network.loss_bursts;
        link::Line {
            up_bits_per_s: up.map(|mbit_s| (mbit_s * 1e6) as u64),
            down_bits_per_s: down.map(|mbit_s| (mbit_s * 1e6) as u64),
            queue_us: micros(class.queue_ms / 1e3),
            loss,
            down_loss: class.loss,
            other_traffic,
            delay_us,
            burst_loss: bursts.map_or(0.0, |bursts| bursts.loss),
            burst_share: bursts.map_or(0.0, |b| b.for_ms / (b.for_ms + b.every_s * 1e3)),
            burst_us: bursts.map_or(0, |bursts| micros(bursts.for_ms / 1e3)),
        }
    }
}

/// Seconds as a span of the harness's clock.
pub fn micros(seconds: f64) -> Micros {
    (seconds * 1e6).round() as Micros
}

/// SplitMix64's finaliser: a cheap, well-mixed function of one word.
pub(crate) fn mix(word: u64) -> u64 {
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}
