//! Finds whom a fault strikes, where that depends on how the run goes.
//!
//! A schedule is fixed before its run, since calls, contacts and health all follow from who is running.
//! So the run is rehearsed up to the fault, and the peers found there are written into the scenario.
//! The real run then takes the same course up to that moment, because the simulator is deterministic.

use std::cmp::Reverse;

use anyhow::ensure;

use crate::cheat::Gang;
use crate::history::What;
use crate::scenario::{Scenario, Target};
use crate::schedule::{Micros, SECOND, Schedule, micros};
use crate::sim::{Options, Simulation};

/// Upload is measured over this much time before the fault.
const UPLOAD_SPAN: Micros = 3 * SECOND;

/// The scenario, with every fault on roles or on top uploaders aimed at the peers that it finds.
pub fn rehearse(mut scenario: Scenario, options: &Options) -> anyhow::Result<Scenario> {
    anyhow::ensure!(!scenario.has_recoveries(), "only `fuzz --scenario` can judge recoveries");
    loop {
        let unaimed = scenario.faults.iter().filter(|fault| fault.on.needs_rehearsal());
        let Some(at_s) = unaimed.map(|fault| fault.at_s).reduce(f64::min) else {
            return Ok(scenario);
        };
        let schedule = Schedule::new(&scenario);
        let gang = Gang::new(&schedule, options);
        let mut simulation = Simulation::new(&schedule, options, &gang);
        let uploads = advance_to(&mut simulation, schedule.load.start + micros(at_s));
        for fault in scenario.faults.iter_mut().filter(|fault| fault.at_s == at_s) {
            let mut peers: Vec<_> = simulation.statuses().map(|(peer, _)| peer).collect();
            match &fault.on {
                Target::TopUploaders(amount) => {
                    peers.sort_by_key(|&peer| Reverse(uploads[peer as usize]));
                    peers.truncate(amount.of(peers.len()));
                }
                Target::Roles(roles) => {
                    let holds = |core| roles.iter().any(|role| role.is_held_by(core));
                    peers.retain(|&peer| simulation.peer(peer).is_some_and(holds));
                }
                _ => continue,
            }
            ensure!(!peers.is_empty(), "the fault `{}` finds no peer to strike", fault.name);
            fault.on = Target::Peers(peers);
        }
    }
}

/// Simulates every window that ends before `end`. Returns the bytes that each peer sent lately.
fn advance_to(simulation: &mut Simulation, end: Micros) -> Vec<u64> {
    let mut uploads = vec![0; simulation.schedule().peers.len()];
    while simulation.now() == 0 || simulation.now() + simulation.window() <= end {
        for observation in simulation.advance() {
            if let What::Uploaded(sent) = observation.what
                && observation.at + UPLOAD_SPAN >= end
            {
                uploads[observation.peer as usize] += sent.bytes;
            }
        }
    }
    uploads
}
