//! What the checker found: as JSON, as a summary for the terminal, and as a page with plots.
//!
//! `docs/lab.md` defines the main keys. These are the rest:
//!
//! - `peers`, `rate`, `seconds`, `seed`, `runner`, `scope`: what was run, and what the figures cover.
//! - `calls`, `accepted_calls`, `refused_calls`: calls at honest peers, not counting retries.
//! - `accepted_per_s`: the accepted calls at healthy peers, for each second of the scope.
//! - `slowly_refused_share`, `slowest_refusal_ms`: the share of the calls refused at healthy peers that waited over
//!   a round for their first refusal; the longest such wait.
//! - `latency_ms.live_p99`, `latency_ms.max_live`: the p99 and the slowest of the owed pairs whose call, on its
//!   first try, was not refused because its peer was not live.
//! - `recovery.live_ms`, `.publishing_ms`: from the start of the scope to the last call that found its peer not
//!   live; to the last that was refused for any reason, or took over 20 rounds. Use them with `scope = { after =
//!   "cut" }`. They judge the `.peers` that ran throughout, healthy or not.
//! - `recovery.delivering_ms`, `.relapses`: the same, to when the last peer stopped lagging an event's first
//!   delivery by over 10 rounds; how often a call found its peer not live after one that had found it live.
//! - `upload.mean_kbit_s`, `.p99_kbit_s`, `.packets_s`: the upload as rates; the mean peer's packets a second.
//! - `upload.given_kbit_s`, `.leaf_kbit_s`: the mean upload less a peer's own events; the same for the peers whose
//!   uplinks are under 5 Mbit/s. Own events are taken off once, at the size of their payloads, so their headers and
//!   further copies count as given.
//! - `contention.rounds`, `.contested_rounds`, `.fast_rounds`, `.restamped_events`: rounds sealed from the start of
//!   the load to the end of the run; those that took several attempts; those that one vote sealed; events that were
//!   stamped again. `sim` only, and not a figure that a condition can name.
//! - `stages.waits`, `.slowest_peers`, `.by_second`: rounds by what held them up the most: `nothing`, a `contest`,
//!   the `draft`, the `prevotes`, the `precommits`, the `proof`, the `set`, the peer's `processor` or `disk`, or a
//!   `replay`. A round is slow if it is synced one and a half rounds later than the peer's round trips explain. No
//!   condition can name these.
//! - `stages.states`, `.prevotes`: how often an open round entered each state, and where the sets that seats
//!   prevoted came from.
//! - `other_traffic.mbit_s`, `.carried_share`, `.worst_carried_share`: what one home's line carried of it; the
//!   share of its packets that found room in the queue; the same in the worst home.
//! - `other_traffic.queue_ms`, `.worst_queue_ms`: its mean wait in the queue; the same in the worst second of any
//!   home. With `scope = { during = "call", wait_s = 2 }`, a limit on these says that the peer yields within 2 s.
//! - `clients.count`, `.owed_pairs`, `.misses`: the modelled clients; pairs of an accepted event and such a client
//!   of its topic; and those, the sample's too, that took over 40 rounds from acceptance.
//! - `clients.p50_ms`, `.p99_ms`, `.max_ms`, `.p99_over_members_ms`: from a call to its proved delivery at those
//!   clients, and how far the 99th percentile is over the members'.
//! - `clients.sample_pairs`, `.sample_p50_ms`, `.sample_p99_ms`, `.sample_p99_over_members_ms`: the same for the
//!   sample that runs the shipped code.
//! - `clients.sample_kbit_s`, `.sample_join_ms`: the most that one of the sample was sent over the second half of
//!   the load, with headers; and the longest from its link to its first proof.
//! - `relays.mbit_s`, `.busiest_mbit_s`, `.share_of_bytes`, `.refused_share`: what all relays carried, and the
//!   busiest; that over all the peers' upload, which includes it; and the share of what they were given that was
//!   over budget.
//! - `lost_gaps`: `lost` gaps at healthy peers, other than the one that opens a newcomer's stream.
//! - `sort_skew_ms`: the furthest that an accepted event's call is from the median call of its 20 neighbours in the
//!   order.
//! - `clock_error_ms`: by how much the machines' clocks may differ. Deadlines and `causality` allow for it;
//!   latencies are not corrected.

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

/// The verdict on a run.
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
