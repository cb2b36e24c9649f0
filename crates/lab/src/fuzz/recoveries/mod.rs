//! The trial of a scenario in which the owner recovers the world.
//!
//! In the calm every peer is started again, and the owner recovers the latest history once more if that
//! holds. All must then come to be live in one history, with nothing that was given up. There is no excuse.

mod draw;
mod record;

use std::collections::BTreeSet;
use std::sync::Arc;

pub use draw::redraw;
use murmuration_core::{HistoryId, Phase, Status};
use record::Record;

use super::Outcome;
use crate::check::{Breach, judge};
use crate::history::{Answer, What};
use crate::scenario::{Scenario, Scope};
use crate::schedule::{Action, Call, Condition, Disk, Effect, Micros, PeerIx, SECOND, Schedule};
use crate::sim::{self, Digest, Options, Shipped, Simulation, Trace, census};

/// The calm has this many periods, in each of which the owner looks once and every peer is asked to publish.
const PERIODS: u32 = 40;
const PERIOD_US: Micros = 4 * SECOND;
/// The owner recovers a history in which nobody has been live for this many periods.
const PATIENCE: u32 = 4;
/// The numbers of the calls made in the calm start here, above any in a schedule.
const FIRST_PROBE: u32 = 1 << 31;

struct Trial<'a> {
    simulation: Simulation<'a>,
    trace: &'a Trace,
    record: Record,
    /// The peers that have had a call accepted in the calm, and the history of that.
    published: BTreeSet<(PeerIx, HistoryId)>,
    next_probe: u32,
}

pub fn trial(
    scenario: &Scenario,
    options: &Options,
    trace: &Trace,
    digest: &mut Digest,
) -> Outcome {
    let schedule = Schedule::new(scenario);
    let mut trial = Trial {
        simulation: Simulation::new(&schedule, options, &Shipped),
        trace,
        record: Record::default(),
        published: BTreeSet::new(),
        next_probe: FIRST_PROBE,
    };
    trial.run_for(schedule.end + 1);
    let is_one_world = trial.calm();
    digest.add(&trial.simulation.digest());
    let standing = trial.latest().map(|(_, status)| status.history).unwrap_or_default();
    let mut recorder = sim::recorder(&schedule);
    match trial.record.of_one_world(standing, trial.simulation.statuses()) {
        Ok(observations) => observations.into_iter().for_each(|it| recorder.record(it)),
        Err(why) => return Outcome::Failed(vec![Breach::Split], why),
    }
    let mut breaches = judge(&recorder.finish(), &Scope::default()).breaches.examples;
    breaches.remove(&Breach::NoProgress);
    match breaches.first_key_value() {
        Some((_, examples)) => {
            Outcome::Failed(breaches.keys().copied().collect(), examples[0].clone())
        }
        None if is_one_world => Outcome::Recovered,
        None => Outcome::Stuck(census(&trial.simulation).join("; ")),
    }
}

impl Trial<'_> {
    fn run_for(&mut self, span: Micros) {
        let until = self.simulation.now() + span;
        while self.simulation.now() < until {
            for observation in self.trace.advance(&mut self.simulation) {
                let (peer, at) = (observation.peer, observation.at as f64 / 1e6);
                match observation.what {
                    What::Answered { call: FIRST_PROBE.., answer: Answer::Accepted(_) } => {
                        let status = self.simulation.status(peer);
                        self.published.extend(status.map(|status| (peer, status.history)));
                    }
                    What::Recovered { history, previous, position } if self.trace.trace => {
                        eprintln!(
                            "{at:8.3} peer {peer} begins history {history} after {position} of {previous}"
                        )
                    }
                    What::Repaired { stands, .. } if self.trace.trace => {
                        eprintln!("{at:8.3} peer {peer} is repaired back to {stands}")
                    }
                    _ => {}
                }
                self.record.add(observation);
            }
        }
    }

    /// The peer that has got furthest in the latest history.
    fn latest(&self) -> Option<(PeerIx, Status)> {
        self.simulation.statuses().max_by_key(|(_, status)| (status.history, status.round))
    }

    /// Returns whether all came to be live in one history, to have published there, and to be level.
    fn calm(&mut self) -> bool {
        let (peers, mut idle) = (0..self.simulation.schedule().peers.len() as PeerIx, 0);
        for period in 0..PERIODS {
            let latest = self.latest();
            for peer in peers.clone() {
                // A newcomer's only contacts may be other newcomers, so it is given a better one, once.
                let is_stranded = |status: Status| status.members == 0 && period == 1;
                if self.simulation.status(peer).is_none_or(is_stranded) {
                    let contacts = latest.iter().map(|(host, _)| *host).collect();
                    let (disk, new_address) = (Disk::Same, false);
                    self.simulation.act(&Action::Start { peer, disk, new_address, contacts });
                }
            }
            let Some((host, Status { history, position, checkpoint, .. })) = latest else {
                self.run_for(PERIOD_US);
                continue;
            };
            let is_live = |it: &Status| it.phase == Phase::Live && it.history == history;
            let is_done = |peer| {
                let status = self.simulation.status(peer).filter(is_live);
                status.is_some_and(|it| it.position == position)
                    && self.published.contains(&(peer, history))
            };
            if peers.clone().all(is_done) {
                return true;
            }
            // A recovery can give up the logs of most lasting contacts. Their owner does as `docs/owner.md` says.
            for &peer in self.simulation.schedule().lasting_contacts() {
                let asks = |it: Status| {
                    it.reason.contains("give it a checkpoint") || it.reason.contains("a fresh one")
                };
                if let Some(checkpoint) = checkpoint
                    && self.simulation.status(peer).is_some_and(asks)
                {
                    self.simulation.give_checkpoint(peer, checkpoint);
                }
            }
            idle =
                if self.simulation.statuses().any(|(_, it)| is_live(&it)) { 0 } else { idle + 1 };
            if idle == PATIENCE {
                idle = 0;
                self.visit(host, u32::MAX - period);
            }
            for peer in peers.clone().filter(|&peer| !self.published.contains(&(peer, history))) {
                let (number, at) = (self.next_probe, self.simulation.now());
                self.simulation.call(Call { number, at, peer, bytes: 32, ..Call::default() });
                self.next_probe += 1;
            }
            self.run_for(PERIOD_US);
        }
        false
    }

    /// Has the owner sit at a machine for long enough to call the roll and recover.
    fn visit(&mut self, host: PeerIx, id: u32) {
        let visit = Arc::new(Condition { id, peers: vec![host], effect: Effect::Owner });
        self.simulation.act(&Action::Begin(visit.clone()));
        self.run_for(2 * PERIOD_US);
        self.simulation.act(&Action::End(visit));
    }
}
