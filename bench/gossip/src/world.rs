//! The machines, and the clock that they share.
//!
//! As in the lab's simulator, time advances in windows no longer than the network's least delay,
//! so that each machine can live through a window alone.

use murmuration_lab::schedule::{Action, Micros, PeerIx, SECOND, Schedule};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use crate::host::{Host, Input};
use crate::stage::{ORIGIN, Stage, TICK_US};

/// The first peers join one by one in this time, each through a random earlier one.
const JOINING_US: Micros = 30 * SECOND;
/// Plumtree floods until traffic has pruned it, so this many unmeasured events go first.
const WARM_UP_EVENTS: u64 = 20;

impl Stage {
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
