//! One scenario, and the calm after it.

use std::collections::{BTreeMap, BTreeSet};

use murmuration_core::{Cause, Phase};
use murmuration_hooks::Hooks;

use super::cover::{Cover, breaches};
use super::terms::{Excuse, Terms};
use crate::cheat::Gang;
use crate::check::Breach;
use crate::history::{Answer, Recorder, What};
use crate::scenario::Scenario;
use crate::schedule::{Call, Micros, PeerIx, SECOND, Schedule};
use crate::sim::{self, Options, Simulation, Trace, census};

/// How long a world has to recover once the faults are over.
const CALM_US: Micros = 60 * SECOND;
/// How often a peer is asked to publish until it has.
const PROBE_EVERY_US: Micros = 2 * SECOND;
/// How long a peer lacks a root before it is given one. Its witnesses may be finding their own.
const PLAYERS_PATIENCE_US: Micros = 10 * SECOND;
/// The numbers of the calls made in the calm start here, above any in a schedule.
const FIRST_PROBE: u32 = 1 << 31;

/// How a trial ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// No promise was broken, and afterwards every running peer published and delivered.
    Recovered,
    /// Something went wrong, but the faults had gone beyond the terms of the promises.
    Excused(Excuse),
    /// The world did not recover although it could have.
    Stuck(String),
    /// These promises were broken, for example so.
    Failed(Vec<Breach>, String),
}

struct Trial<'a> {
    simulation: Simulation<'a>,
    recorder: Recorder,
    trace: &'a Trace,
    terms: Terms,
    cover: Cover,
    /// The peers that have had a call accepted in the calm.
    published: BTreeSet<PeerIx>,
    /// When each peer was last seen not to lack a root, and whether any has been given one.
    rootless: BTreeMap<PeerIx, Micros>,
    gave_tickets: bool,
    next_probe: u32,
}

/// Runs a scenario's faults, and then waits for its world to work again.
pub fn trial(scenario: &Scenario, trace: &Trace) -> Outcome {
    let schedule = Schedule::new(scenario);
    // A third of the worlds forget so quickly that peers come back from beyond retention.
    let retained_blocks = if scenario.seed.is_multiple_of(3) { 20 } else { usize::MAX };
    let warm_up_s = 0.075 * f64::from(scenario.world.round_ms().max(50));
    let real_signatures = super::draw::has_real_signatures(scenario);
    let options =
        Options { threads: 1, warm_up_s, retained_blocks, real_signatures, ..Options::default() };
    if scenario.has_recoveries() {
        return super::recoveries::trial(scenario, &options, trace);
    }
    let gang = Gang::new(&schedule, &options);
    let mut trial = Trial {
        simulation: Simulation::new(&schedule, &options, &gang),
        recorder: sim::recorder(&schedule),
        trace,
        terms: Terms::new(&schedule),
        cover: Cover::default(),
        published: BTreeSet::new(),
        rootless: BTreeMap::new(),
        gave_tickets: false,
        next_probe: FIRST_PROBE,
    };
    trial.run_for(schedule.end + 1);
    let recovered = trial.recover();
    let has_lost_a_set = has_lost_a_set(&trial.simulation);
    let breaches = breaches(&trial.recorder.finish());
    if let Some(example) = trial.cover.unexplained(&breaches) {
        return Outcome::Failed(breaches.keys().copied().collect(), example.clone());
    }
    match (breaches.first_key_value(), recovered, trial.cover.excuse()) {
        (None, Some(0), _) if trial.gave_tickets => Outcome::Excused(Excuse::NoRoot),
        (None, Some(0), _) => Outcome::Recovered,
        (None, Some(_), _) => Outcome::Excused(Excuse::Stranded),
        (None, None, _) if !trial.terms.enough_remain(&trial.simulation) => {
            Outcome::Excused(Excuse::NoQuorum)
        }
        // Disks beyond the bound can take with them every copy of a set that has been sealed.
        (None, None, Some(excuse @ (Excuse::Rollbacks | Excuse::Amnesia))) if has_lost_a_set => {
            Outcome::Excused(excuse)
        }
        (Some(_), _, Some(excuse)) => Outcome::Excused(excuse),
        _ => {
            let census = census(&trial.simulation).join("; ");
            let (seats, published) =
                (trial.terms.describe_seats(&trial.simulation), trial.published.len());
            Outcome::Stuck(format!(
                "no recovery with seats {seats}, {published} published: {census}"
            ))
        }
    }
}

/// Whether the round after the furthest is sealed, and a peer that knows so lacks its set.
fn has_lost_a_set(simulation: &Simulation) -> bool {
    let head = simulation.furthest().map(|(_, head)| head);
    let foremost = simulation.statuses().filter(|(_, status)| Some(status.round) == head);
    foremost
        .filter_map(|(peer, _)| simulation.peer(peer)?.inspect())
        .any(|it| it.lacks_a_sealed_set)
}

impl Trial<'_> {
    fn run_for(&mut self, span: Micros) {
        let until = self.simulation.now() + span;
        while self.simulation.now() < until {
            for observation in self.trace.advance(&mut self.simulation) {
                if let What::Answered { call: FIRST_PROBE.., answer: Answer::Accepted(_) } =
                    observation.what
                {
                    self.published.insert(observation.peer);
                }
                self.recorder.record(observation);
            }
            let seen = |excess| self.cover.watch(excess, &self.simulation, &self.recorder);
            self.terms.watch(&self.simulation, seen);
        }
    }

    /// Gives a checkpoint to each peer that has lacked a root for a while, as its player would with a
    /// fresh ticket, and another if that one is dropped too soon.
    fn give_tickets(&mut self) {
        let furthest = self.simulation.furthest().and_then(|it| self.simulation.status(it.0));
        let Some(checkpoint) = furthest.and_then(|status| status.checkpoint) else { return };
        let now = self.simulation.now();
        for (peer, status) in Vec::from_iter(self.simulation.statuses()) {
            if !self.terms.lacks_a_root(peer, &self.simulation) {
                self.rootless.remove(&peer);
            }
            let since = *self.rootless.entry(peer).or_insert(now);
            if now >= since + PLAYERS_PATIENCE_US || status.cause == Cause::GivenCheckpointGone {
                self.simulation.give_checkpoint(peer, checkpoint);
                self.gave_tickets |= !self.simulation.schedule().peers[peer as usize].cheater;
            }
        }
    }

    /// Waits for every honest running peer to be live, to have published, and to be level. If they
    /// come to be, returns how many were left out as stranded. Those get the whole calm to be found.
    fn recover(&mut self) -> Option<usize> {
        let mut stranded = None;
        for _ in 0..CALM_US / PROBE_EVERY_US {
            self.give_tickets();
            let mut statuses: Vec<_> = self.simulation.statuses().collect();
            statuses.retain(|(peer, _)| !self.simulation.schedule().peers[*peer as usize].cheater);
            let honest = statuses.len();
            statuses.retain(|(peer, _)| !self.terms.is_stranded(*peer, &self.simulation));
            let head = statuses.iter().map(|(_, status)| status.position).max();
            if !statuses.is_empty()
                && statuses.iter().all(|(peer, status)| {
                    self.published.contains(peer)
                        && status.phase == Phase::Live
                        && Some(status.position) == head
                })
            {
                stranded = Some(honest - statuses.len());
            }
            if stranded == Some(0) {
                break;
            }
            for &(peer, _) in statuses.iter().filter(|(peer, _)| !self.published.contains(peer)) {
                let (number, at) = (self.next_probe, self.simulation.now());
                let call = Call { number, at, peer, bytes: 32, ..Call::default() };
                self.simulation.call(call);
                self.next_probe += 1;
            }
            self.run_for(PROBE_EVERY_US);
        }
        stranded
    }
}
