//! One scenario, and the calm after it.

use std::collections::{BTreeMap, BTreeSet};

use murmuration_core::{Cause, Peer, Phase};

use super::cover::{Cover, breaches};
use super::outcome::Outcome;
use super::terms::{Excuse, Terms};
use crate::cheat::Gang;
use crate::check::judge;
use crate::history::{Answer, Recorder, What};
use crate::scenario::{Scenario, Scope};
use crate::schedule::{Action, Call, Disk, Micros, PeerIx, SECOND, Schedule};
use crate::sim::{self, Digest, Options, Simulation, Trace, census};

/// How long a world has to recover once the faults are over.
const CALM_US: Micros = 60 * SECOND;
/// How often the world is looked at in the calm.
const LOOK_EVERY_US: Micros = 2 * SECOND;
/// A peer is asked to publish so often between two looks, until it has had as many calls accepted in a row.
const PROBES: u32 = 5;
/// The numbers of the calls made in the calm start here, above any in a schedule.
const FIRST_PROBE: u32 = 1 << 31;

/// What healthy peers did not get within 40 rounds, while the faults lasted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lateness {
    /// Deliveries of accepted events.
    pub misses: u64,
    /// Answers to calls.
    pub hung_calls: u64,
}

/// What a calm does about newcomers that have too few contacts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Newcomers {
    PassOver,
    Restart,
}

struct Trial<'a> {
    simulation: Simulation<'a>,
    recorder: Recorder,
    trace: &'a Trace,
    terms: Terms,
    cover: Cover,
    /// How many calls each peer has had accepted in the calm since one was not.
    streaks: BTreeMap<PeerIx, u32>,
    /// The peers for which that has come to [`PROBES`].
    published: BTreeSet<PeerIx>,
    /// The newcomers that were restarted without their stale contacts.
    advised: BTreeSet<PeerIx>,
    next_probe: u32,
}

/// Runs a scenario's faults, and then waits for its world to work again.
pub fn trial(scenario: &Scenario, trace: &Trace) -> Outcome {
    timed_trial(scenario, trace).0
}

/// The same, and what was late in a world that recovered. An owner's recoveries are not timed.
pub fn timed_trial(scenario: &Scenario, trace: &Trace) -> (Outcome, Lateness) {
    digested_trial(scenario, trace, &mut Digest::default())
}

/// The same, with all the peers' outputs added to a digest.
pub(super) fn digested_trial(
    scenario: &Scenario,
    trace: &Trace,
    digest: &mut Digest,
) -> (Outcome, Lateness) {
    let unaided = run(scenario, trace, Newcomers::PassOver, digest);
    if !matches!(unaided.0, Outcome::LeftOut { .. }) {
        return unaided;
    }
    // The same faults again, so that passing a newcomer over earns the world no time and no excuse.
    match run(scenario, trace, Newcomers::Restart, digest) {
        (Outcome::Recovered, late) => (Outcome::LeftOut { and_stranded: false }, late),
        (Outcome::Excused(Excuse::Stranded), late) => {
            (Outcome::LeftOut { and_stranded: true }, late)
        }
        other => other,
    }
}

fn run(
    scenario: &Scenario,
    trace: &Trace,
    newcomers: Newcomers,
    digest: &mut Digest,
) -> (Outcome, Lateness) {
    let schedule = Schedule::new(scenario);
    // A third of the worlds forget so quickly that peers come back from beyond retention.
    let retained_blocks = if scenario.seed.is_multiple_of(3) { 20 } else { usize::MAX };
    let warm_up_s = 0.075 * f64::from(scenario.world.round_ms().max(50));
    let real_signatures = super::draw::has_real_signatures(scenario);
    let options =
        Options { threads: 1, warm_up_s, retained_blocks, real_signatures, ..Options::default() };
    if scenario.has_recoveries() {
        return (super::recoveries::trial(scenario, &options, trace, digest), Lateness::default());
    }
    let gang = Gang::new(&schedule, &options);
    let mut trial = Trial {
        simulation: Simulation::new(&schedule, &options, &gang),
        recorder: sim::recorder(&schedule),
        trace,
        terms: Terms::new(&schedule),
        cover: Cover::default(),
        streaks: BTreeMap::new(),
        published: BTreeSet::new(),
        advised: BTreeSet::new(),
        next_probe: FIRST_PROBE,
    };
    trial.run_for(schedule.end + 1);
    let recovered = trial.recover(newcomers);
    digest.add(&trial.simulation.digest());
    let has_lost_a_set = has_lost_a_set(&trial.simulation);
    let history = trial.recorder.finish();
    let breaches = breaches(&history);
    if let Some(example) = trial.cover.unexplained(&breaches) {
        let outcome = Outcome::Failed(breaches.keys().copied().collect(), example.clone());
        return (outcome, Lateness::default());
    }
    let outcome = match (breaches.first_key_value(), recovered, trial.cover.excuse()) {
        (None, Some(outcome), _) => outcome,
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
    };
    let figures =
        (outcome == Outcome::Recovered).then(|| judge(&history, &Scope::default()).figures);
    let lateness = figures.map(|it| Lateness { misses: it.misses, hung_calls: it.hung_calls });
    (outcome, lateness.unwrap_or_default())
}

/// Whether the round after the furthest is sealed, and a peer that knows so lacks its set.
fn has_lost_a_set(simulation: &Simulation) -> bool {
    let head = simulation.furthest().map(|(_, head)| head);
    let foremost = simulation.statuses().filter(|(_, status)| Some(status.round) == head);
    foremost.filter_map(|(peer, _)| simulation.peer(peer)).any(Peer::lacks_a_sealed_set)
}

impl Trial<'_> {
    fn run_for(&mut self, span: Micros) {
        let until = self.simulation.now() + span;
        while self.simulation.now() < until {
            for observation in self.trace.advance(&mut self.simulation) {
                if let What::Answered { call: FIRST_PROBE.., answer } = &observation.what {
                    let streak = self.streaks.entry(observation.peer).or_default();
                    *streak = if matches!(answer, Answer::Accepted(_)) { *streak + 1 } else { 0 };
                    self.published.extend((*streak >= PROBES).then_some(observation.peer));
                }
                self.recorder.record(observation);
            }
            let seen = |excess| self.cover.watch(excess, &self.simulation, &self.recorder);
            self.terms.watch(&self.simulation, seen);
        }
    }

    /// Restarts a newcomer with only those of its contacts that run, if its status tells its player to
    /// and the faults bear that out. Each gets this once, so it waits for contacts that are leaving to be gone.
    fn drop_stale_contacts(&mut self) {
        for (peer, status) in Vec::from_iter(self.simulation.statuses()) {
            let contacts = self.terms.running_contacts(peer, &self.simulation);
            if status.reason.contains("give it only contacts that are running")
                && self.terms.are_too_few(peer, &contacts, &self.simulation)
                && !contacts.iter().any(|it| self.terms.leaving.contains(it))
                && self.advised.insert(peer)
            {
                let (disk, new_address) = (Disk::Same, false);
                self.simulation.act(&Action::Start { peer, disk, new_address, contacts });
            }
        }
    }

    /// Whether too few of a newcomer's contacts run and have joined.
    fn has_too_few_contacts(&self, peer: PeerIx) -> bool {
        let mut contacts = self.terms.running_contacts(peer, &self.simulation);
        contacts.retain(|&it| self.simulation.peer(it).is_some_and(|it| it.members() > 0));
        self.terms.are_too_few(peer, &contacts, &self.simulation)
    }

    /// Waits for every honest running peer to be live, to have published, and to be level. If they
    /// come to be, says whether any that cannot get in were passed over. Those get the whole calm to try.
    fn recover(&mut self, newcomers: Newcomers) -> Option<Outcome> {
        let mut outcome = None;
        for _ in 0..CALM_US / LOOK_EVERY_US {
            if newcomers == Newcomers::Restart {
                self.drop_stale_contacts();
            }
            let mut statuses: Vec<_> = self.simulation.statuses().collect();
            statuses.retain(|(peer, _)| !self.simulation.schedule().peers[*peer as usize].cheater);
            let honest = statuses.len();
            statuses.retain(|(peer, _)| !self.terms.is_stranded(*peer, &self.simulation));
            let found = statuses.len();
            statuses.retain(|(peer, status)| {
                newcomers == Newcomers::Restart
                    || status.cause != Cause::ContactsSilent
                    || !self.has_too_few_contacts(*peer)
            });
            let head = statuses.iter().map(|(_, status)| status.position).max();
            if !statuses.is_empty()
                && statuses.iter().all(|(peer, status)| {
                    self.published.contains(peer)
                        && status.phase == Phase::Live
                        && Some(status.position) == head
                })
            {
                outcome = Some(match statuses.len() {
                    all if all == honest => Outcome::Recovered,
                    all if all == found => Outcome::Excused(Excuse::Stranded),
                    _ => Outcome::LeftOut { and_stranded: found < honest },
                });
            }
            if outcome == Some(Outcome::Recovered) {
                break;
            }
            for _ in 0..PROBES {
                statuses.retain(|(peer, _)| !self.published.contains(peer));
                for &(peer, _) in &statuses {
                    let (number, at) = (self.next_probe, self.simulation.now());
                    self.simulation.call(Call { number, at, peer, bytes: 32, ..Call::default() });
                    self.next_probe += 1;
                }
                self.run_for(LOOK_EVERY_US / 2 / Micros::from(PROBES));
            }
            self.run_for(LOOK_EVERY_US / 2);
        }
        outcome
    }
}
