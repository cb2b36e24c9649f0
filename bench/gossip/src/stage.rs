//! What all the machines of a simulation share.

use std::ops::Range;

use iroh_gossip::proto;
use murmuration_lab::link::Network;
use murmuration_lab::schedule::{Action, Call, Life, Micros, PeerIx, SECOND, Schedule};
use n0_future::time::Instant;
use rand::rngs::StdRng;

use crate::host::{Host, Input};
use crate::world::{JOINING_US, WARM_UP_EVENTS};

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

    /// Runs the schedule to its end.
    pub fn simulate(&self) -> Vec<Host> {
        let mut hosts = self.hosts();
        let backbone_us = self.network.round_trips_us.iter().flatten().min().unwrap_or(&0) / 2;
        let access_us = self.schedule.peers.iter().map(|plan| plan.access_us).min().unwrap_or(0);
        let window_us = (backbone_us + 2 * access_us) / TICK_US * TICK_US;
        assert!(window_us > 0, "the network's least delay must be at least a tick");
        for start in (0..ORIGIN + self.schedule.end).step_by(window_us as usize) {
            let live = |host: &mut Host| host.live(start..start + window_us, self);
            let mail: Vec<_> = hosts.par_iter_mut().with_min_len(16).map(live).collect();
            for letter in mail.into_iter().flatten() {
                assert!(letter.at >= start + window_us, "no packet is faster than a window");
                hosts[letter.to as usize].plan(letter.at, Input::Letter(letter));
            }
        }
        hosts
    }

    /// Every machine, with all that the schedule will do to it.
    fn hosts(&self) -> Vec<Host> {
        let Schedule { initial, peers, steps, scenario, .. } = &self.schedule;
        let mut rng = StdRng::seed_from_u64(scenario.seed);
        let mut hosts: Vec<_> =
            (0..peers.len() as PeerIx).map(|me| Host::new(me, rng.random(), self)).collect();
        for peer in 0..*initial {
            let contacts = Vec::from_iter((peer > 0).then(|| rng.random_range(0..peer)));
            let at = JOINING_US * u64::from(peer) / u64::from(*initial);
            hosts[peer as usize].plan(at, Input::Start(contacts));
        }
        for left in 1..=WARM_UP_EVENTS {
            let host = &mut hosts[rng.random_range(0..*initial) as usize];
            host.plan(ORIGIN - left * SECOND, Input::WarmUp);
        }
        for step in steps {
            let (peer, input) = match &step.action {
                Action::Start { peer, contacts, .. } => (peer, Input::Start(contacts.clone())),
                Action::Stop { peer, how } => (peer, Input::Stop(*how)),
                other => unreachable!("a scenario without faults has no {other:?}"),
            };
            hosts[*peer as usize].plan(ORIGIN + step.at, input);
        }
        for call in &self.calls {
            hosts[call.peer as usize].plan(ORIGIN + call.at, Input::Call(*call));
        }
        hosts
    }
}
