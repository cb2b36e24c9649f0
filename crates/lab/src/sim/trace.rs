//! A running commentary on a simulation, for whoever is debugging the protocol.

use std::collections::BTreeMap;

use murmuration_core::Status;
use murmuration_hooks::Hooks;

use super::Simulation;
use crate::history::Observation;
use crate::schedule::{Action, Micros, PeerIx, Step, micros};

/// What to print to standard error as a simulation runs. Times are the schedule's.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Debugging")]
pub struct Trace {
    /// Print each fault, and how many peers are in each phase and why.
    #[arg(long)]
    pub trace: bool,
    /// Print the status of these peers.
    #[arg(long, value_name = "PEER", value_delimiter = ',')]
    pub watch: Vec<PeerIx>,
    /// How often to print.
    #[arg(long, value_name = "S", default_value_t = 1.0)]
    pub every_s: f64,
}

impl Default for Trace {
    fn default() -> Self {
        Self { trace: false, watch: Vec::new(), every_s: 1.0 }
    }
}

impl Trace {
    /// Does [`Simulation::advance`], and prints what is due.
    pub fn advance(&self, simulation: &mut Simulation) -> Vec<Observation> {
        let before = simulation.now();
        let observations = simulation.advance();
        if self.trace || !self.watch.is_empty() {
            self.print(before, simulation);
        }
        observations
    }

    fn print(&self, before: Micros, simulation: &Simulation) {
        let (now, schedule) = (simulation.now(), simulation.schedule());
        let due = schedule.steps.iter().filter(|step| (before..now).contains(&step.at));
        for Step { at, action } in due.filter(|step| self.concerns(&step.action)) {
            eprintln!("{:8.3} {}", seconds(*at), describe(action));
        }
        let every = micros(self.every_s).max(1);
        if before / every == now / every {
            return;
        }
        if self.trace {
            census(simulation).iter().for_each(|line| eprintln!("{:8.3} {line}", seconds(now)));
        }
        for &peer in &self.watch {
            let line = simulation.status(peer).map_or("is not running".into(), |it| status(&it));
            eprintln!("{:8.3} peer {peer} {line}", seconds(now));
            if let Some(vote) = simulation.peer(peer).and_then(|it| it.describe_vote()) {
                eprintln!("{:8.3} peer {peer} next round: {vote}", seconds(now));
            }
        }
    }

    fn concerns(&self, action: &Action) -> bool {
        match action {
            Action::Start { peer, .. }
            | Action::Stop { peer, .. }
            | Action::JumpClock { peer, .. }
            | Action::JumpWallClock { peer, .. } => self.trace || self.watch.contains(peer),
            Action::Begin(_) | Action::End(_) => true,
        }
    }
}

/// How many peers are in each phase, with one of each as an example.
pub fn census(simulation: &Simulation) -> Vec<String> {
    let mut phases = BTreeMap::<_, Vec<_>>::new();
    for (peer, status) in simulation.statuses() {
        phases.entry(status.phase.to_string()).or_default().push((peer, status));
    }
    let lines = phases.into_iter().map(|(phase, mut peers)| {
        peers.sort_by_key(|(_, status)| status.round);
        let ((peer, last), (_, first)) = (&peers[0], &peers[peers.len() - 1]);
        format!(
            "{} {phase} at rounds {}..={}, position {} of {} members (peer {peer}: {})",
            peers.len(),
            last.round,
            first.round,
            first.position,
            first.members,
            last.reason,
        )
    });
    lines.collect()
}

fn status(status: &Status) -> String {
    let Status { phase, round, position, rounds_behind, members, clock_error_us, counters, .. } =
        status;
    format!(
        "{:?} {phase} round {round} (behind {rounds_behind}) position {position} members {members} \
         links {}/{} clock {clock_error_us:+} us uplink {} B/s sent {} B duplicates {} B \
         restamped {} contested {}: {}",
        status.contact.id,
        status.links.iter().filter(|link| link.alive).count(),
        status.links.len(),
        status.uplink_bytes_per_s,
        counters.bytes_sent,
        counters.duplicate_bytes,
        counters.restamped_events,
        counters.contested_rounds,
        status.reason,
    )
}

fn describe(action: &Action) -> String {
    let (verb, condition) = match action {
        Action::Begin(condition) => ("Begin", condition),
        Action::End(condition) => ("End", condition),
        _ => return format!("{action:?}"),
    };
    let (count, first) = (condition.peers.len(), &condition.peers[..condition.peers.len().min(12)]);
    format!("{verb} {:?} on {count} peers {first:?}", condition.effect)
}

fn seconds(time: Micros) -> f64 {
    time as f64 / 1e6
}
