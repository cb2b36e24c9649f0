//! What the checker found: as JSON, as a summary for the terminal, and as a page with plots.

mod html;
mod stages;
mod summary;
mod violations;

use std::collections::BTreeMap;

use serde::Serialize;

pub use stages::{Spread, StageTable};
pub(crate) use summary::shown;
pub use violations::{Breach, Violations};

pub use crate::figures::{Figures, Latency, NEVER, OtherTraffic, Recovery, Relays, Upload};
use crate::history::{History, Usage};
use crate::scenario::Scope;

/// The verdict on a run. `docs/scenarios.md` defines every key.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub scenario: String,
    /// `sim` or `swarm`.
    pub runner: String,
    /// How many peers the world had.
    pub peers: u32,
    /// The steady rate of calls.
    pub rate: f64,
    /// How long the load lasted.
    pub seconds: f64,
    /// The seed.
    pub seed: u64,
    /// The part of the run that the figures cover.
    pub scope: String,
    /// By how much two machines' clocks may have differed. Deadlines allow for it.
    pub clock_error_ms: f64,
    /// Whether there was no violation and every pass condition held.
    pub passed: bool,
    /// Why not.
    pub failures: Vec<String>,
    /// The measurements.
    #[serde(flatten)]
    pub figures: Figures,
    /// The violations, in detail.
    #[serde(flatten)]
    pub breaches: Violations,
    /// The scenario's pass conditions.
    pub conditions: Vec<Verdict>,
    /// The figures of each region and each class of link, if there are several.
    pub groups: Vec<Group>,
    /// How many rounds were contested and events stamped again, where the runner knows it.
    pub contention: Option<Contention>,
    /// How long each stage of a round took, and why rounds were slow, over the whole load.
    pub stages: StageTable,
    /// Sums of what the peers and their transports counted, where the runner knows them.
    pub counters: BTreeMap<String, u64>,
    /// A hash of every output of a simulation's peers. A change that only moves code leaves it as it was.
    pub digest: Option<String>,
    /// What else a reader should know.
    pub notes: Vec<String>,
    /// What a swarm cost each of its machines.
    pub machines: Vec<Usage>,
    /// The data behind the page's plots.
    pub plots: Plots,
}

/// How often the fast path failed, from the start of the load to the end of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Contention {
    /// The rounds that were sealed.
    pub rounds: u64,
    /// The periods of world time that they took.
    #[serde(default)]
    pub periods: u64,
    /// The rounds that took more than one attempt, as the median honest peer counted them.
    pub contested_rounds: u64,
    /// Those that one vote sealed, counted in the same way.
    #[serde(default)]
    pub fast_rounds: u64,
    /// How often an honest peer stamped an event again because it had missed its round.
    pub restamped_events: u64,
}

/// How some of the peers fared.
#[derive(Clone, Debug, Serialize)]
pub struct Group {
    /// A region or a class of link.
    pub name: String,
    /// The owed pairs that they missed.
    pub misses: u64,
    /// How long events took to reach them.
    pub latency_ms: Latency,
    /// What they sent.
    pub upload: Upload,
}

/// One limit of a pass condition.
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    /// The figure.
    pub key: String,
    /// The part of the run.
    pub scope: String,
    /// What was measured. If there was nothing to measure, the condition fails.
    pub value: Option<f64>,
    /// The limit, in words.
    pub limit: String,
    /// Whether it held.
    pub passed: bool,
}

/// Series for plots. Times are seconds of the load.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Plots {
    /// Each fault's name, start and end.
    pub faults: Vec<(String, f64, f64)>,
    /// Milliseconds, and the share of deliveries that took as long or longer.
    pub latency_tail: Vec<[f64; 2]>,
    /// The time of the call, then the median, the 99th percentile and the slowest.
    pub latency: Vec<[f64; 4]>,
    /// The time, then the mean and the 99th-percentile peer's kbit/s.
    pub upload: Vec<[f64; 3]>,
    /// The time, then the calls made and accepted in that second.
    pub calls: Vec<[f64; 3]>,
}

impl Report {
    pub(crate) fn new(
        history: &History,
        scope: &Scope,
        figures: Figures,
        breaches: Violations,
        conditions: Vec<Verdict>,
        notes: Vec<String>,
        plots: Plots,
    ) -> Self {
        let broken = breaches.counts.iter().map(|(breach, count)| {
            format!("{count} violations of kind {breach:?}: {}", breaches.examples[breach][0])
        });
        let unmet = conditions.iter().filter(|verdict| !verdict.passed).map(Verdict::to_string);
        let failures: Vec<_> = broken.chain(unmet).collect();
        let scenario = &history.scenario;
        Self {
            scenario: scenario.name.clone(),
            runner: history.runner.name.clone(),
            peers: scenario.peers,
            rate: scenario.load.rate,
            seconds: scenario.seconds,
            seed: scenario.seed,
            scope: scope.to_string(),
            clock_error_ms: history.runner.clock_error as f64 / 1e3,
            passed: failures.is_empty(),
            failures,
            figures,
            breaches,
            conditions,
            groups: Vec::new(),
            contention: None,
            stages: StageTable::of(&history.runner.timings),
            counters: BTreeMap::new(),
            digest: None,
            notes,
            machines: history.runner.usage.clone(),
            plots,
        }
    }

    /// Adds a condition that only the runner can judge.
    pub(crate) fn demand(&mut self, verdict: Verdict) {
        self.failures.extend((!verdict.passed).then(|| verdict.to_string()));
        self.passed &= verdict.passed;
        self.conditions.push(verdict);
    }
}
