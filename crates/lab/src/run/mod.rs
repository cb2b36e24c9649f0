//! A whole simulation, from its warm-up to its report.

mod command;
mod rehearsal;
mod screens;

pub use command::SimArgs;
pub use rehearsal::rehearse;

use crate::cheat::{Gang, demand_deeds};
use crate::check::judge;
use crate::history::{History, Observation};
use crate::report::{Contention, Report};
use crate::scenario::{Scenario, Scope};
use crate::schedule::Schedule;
use crate::sim::{Options, Simulation, Totals, recorder};

/// What a finished simulation leaves.
#[derive(Debug, PartialEq)]
pub struct Run {
    /// What the games saw.
    pub history: History,
    /// What the peers counted.
    pub totals: Totals,
    /// The digest of all their outputs.
    pub digest: String,
    contention: Contention,
}

/// Simulates a scenario on the shipped protocol, with its cheaters.
pub fn simulate(scenario: &Scenario, options: &Options) -> anyhow::Result<Run> {
    let schedule = Schedule::new(&rehearse(scenario.clone(), options)?);
    let gang = Gang::new(&schedule, options);
    Ok(Run::of(&mut Simulation::new(&schedule, options, &gang), Simulation::advance))
}

impl Run {
    /// Takes a simulation to its end. `advance` simulates one window.
    pub fn of<'a>(
        simulation: &mut Simulation<'a>,
        mut advance: impl FnMut(&mut Simulation<'a>) -> Vec<Observation>,
    ) -> Self {
        let schedule = simulation.schedule();
        let (mut recorder, mut before) = (recorder(schedule), None);
        while !simulation.finished() {
            if before.is_none() && simulation.now() >= schedule.load.start.max(1) {
                before = Some(contention(simulation));
            }
            advance(simulation).into_iter().for_each(|observation| recorder.record(observation));
        }
        let after = contention(simulation);
        let before = before.unwrap_or(after);
        let contention = Contention {
            periods: after.periods.saturating_sub(before.periods),
            rounds: after.rounds.saturating_sub(before.rounds),
            contested_rounds: after.contested_rounds.saturating_sub(before.contested_rounds),
            fast_rounds: after.fast_rounds.saturating_sub(before.fast_rounds),
            restamped_events: after.restamped_events.saturating_sub(before.restamped_events),
        };
        let (totals, digest) = (simulation.totals(), simulation.digest().to_string());
        Self { history: recorder.finish(), totals, digest, contention }
    }

    /// Judges it, with figures for this scope.
    pub fn report(&self, scope: &Scope) -> Report {
        let mut report = judge(&self.history, scope);
        (report.counters, report.contention) = (self.totals.0.clone(), Some(self.contention));
        report.digest = Some(self.digest.clone());
        demand_deeds(&self.history.scenario, &mut report);
        report
    }
}

/// What the honest peers have counted since the simulation began.
fn contention(simulation: &Simulation) -> Contention {
    let schedule = simulation.schedule();
    let (mut contested, mut fast, mut restamped_events) = (Vec::new(), Vec::new(), 0);
    for (peer, _) in (0..).zip(&schedule.peers).filter(|(_, plan)| !plan.cheater) {
        let totals = simulation.totals_of(peer).0;
        let count = |name| totals.get(name).copied().unwrap_or(0);
        restamped_events += count("restamped_events");
        // Each peer counts the rounds that it applies, so newcomers and the dead have too few.
        if peer < schedule.initial && simulation.status(peer).is_some() {
            contested.push(count("contested_rounds"));
            fast.push(count("fast_rounds"));
        }
    }
    let median = |mut counts: Vec<u64>| {
        counts.sort_unstable();
        counts.get(counts.len() / 2).copied().unwrap_or(0)
    };
    let furthest = simulation.furthest();
    Contention {
        rounds: furthest.map_or(0, |(_, round)| round.0),
        periods: furthest.and_then(|it| simulation.peer(it.0)).map_or(0, |it| it.world_time()),
        contested_rounds: median(contested),
        fast_rounds: median(fast),
        restamped_events,
    }
}
