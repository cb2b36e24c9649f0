//! What all the machines of a simulation share.

use std::ops::Range;

use iroh_gossip::proto;
use murmuration_lab::link::Network;
use murmuration_lab::schedule::{Call, Life, Micros, PeerIx, SECOND, Schedule};
use n0_future::time::Instant;

/// A machine acts once a millisecond, and what it writes in one tick shares packets.
pub const TICK_US: Micros = 1000;

/// The schedule's time zero. By then the first peers have joined, and each has shuffled once.
pub const ORIGIN: Micros = 100 * SECOND;

/// Peers are named by number, which makes membership messages smaller than they really are.
pub type Message = proto::Message<PeerIx>;

/// Messages that become readable together.
pub struct Letter {
    pub at: Micros,
    pub from: PeerIx,
    pub to: PeerIx,
    /// The run of the receiver that they are meant for.
    pub run: Option<usize>,
    /// `None` closes the connection.
    pub messages: Vec<Option<Message>>,
}

/// What never changes during a simulation.
pub struct Stage {
    pub schedule: Schedule,
    pub network: Network,
    pub lives: Vec<Life>,
    pub calls: Vec<Call>,
    pub config: proto::Config,
    pub epoch: Instant,
}

impl Stage {
    pub fn new(schedule: Schedule, config: proto::Config) -> Self {
        let (network, lives) = (schedule.network(), schedule.lives());
        let calls = schedule.calls().collect();
        Self { schedule, network, lives, calls, config, epoch: Instant::now() }
    }

    pub fn round_trip_us(&self, from: PeerIx, to: PeerIx) -> Micros {
        2 * self.network.delay_us(self.schedule.site(from), self.schedule.site(to))
    }

    /// Which of a peer's runs is under way, if any is.
    pub fn run(&self, peer: PeerIx, now: Micros) -> Option<usize> {
        let now = now.saturating_sub(ORIGIN);
        self.lives[peer as usize].running.iter().position(|run| run.contains(&now))
    }

    pub fn run_end(&self, peer: PeerIx, run: usize) -> Micros {
        ORIGIN + self.lives[peer as usize].running[run].end
    }

    /// The whole seconds of the load, in which upload is counted.
    pub fn metered(&self) -> Range<Micros> {
        let load = &self.schedule.load;
        load.start.next_multiple_of(SECOND)..load.end / SECOND * SECOND
    }
}
