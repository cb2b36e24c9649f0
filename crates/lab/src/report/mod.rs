//! What the checker found: as JSON, as a summary for the terminal, and as a page with plots.

mod html;
mod summary;

use std::collections::BTreeMap;

use serde::Serialize;

pub(crate) use summary::shown;

use crate::check::Violations;
use crate::history::{History, Millis, Usage};
use crate::scenario::Scope;

/// The latency of a pair that was never delivered. JSON has no infinity, and this fails any limit.
pub const NEVER: Millis = Millis::MAX;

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

/// The measurements of one scope.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Figures {
    /// Calls made, not counting retries.
    pub calls: u64,
    /// Those accepted.
    pub accepted_calls: u64,
    /// Those refused on every try.
    pub refused_calls: u64,
    /// Those made at a peer that stayed healthy for the next 40 rounds.
    pub calls_at_healthy_peers: u64,
    /// The share of the last that were accepted.
    pub accepted_share: f64,
    /// The share of them that were accepted and never refused.
    pub unrefused_share: f64,
    /// Calls at healthy peers that were neither accepted nor refused within 40 rounds of a try.
    pub hung_calls: u64,
    /// Pairs of an accepted event and a peer that was healthy from the call to the deadline.
    pub owed_pairs: u64,
    /// Broken promises, at any honest peer and any time, whatever the scope.
    pub violations: u64,
    /// Owed pairs not delivered within 40 rounds of acceptance.
    pub misses: u64,
    /// The misses that were not delivered later either.
    pub never_delivered: u64,
    /// How many mutually inconsistent histories were delivered, whatever the scope.
    pub worlds: u64,
    /// The longest that a healthy peer went without a delivery, under load.
    pub longest_stall_ms: u64,
    /// The longest time under load in which no peer delivered anything new, whoever was healthy.
    pub world_stopped_ms: u64,
    /// The longest that a newcomer took to deliver its first event.
    pub slowest_join_ms: u64,
    /// The furthest that an accepted event sorts from others that were called at the same time.
    pub sort_skew_ms: u64,
    /// `lost` gaps at healthy peers, other than those that open a stream.
    pub lost_gaps: u64,
    /// Healthy peers that were evicted, where the runner can tell.
    pub evictions: u64,
    /// From when a call's first try was due to its delivery, over all owed pairs.
    pub latency_ms: Latency,
    /// How long the peers took to be usable, from the start of the scope.
    pub recovery: Recovery,
    /// What the peers sent.
    pub upload: Upload,
    /// How the rest of their households' traffic fared.
    pub other_traffic: OtherTraffic,
    /// What they carried for peers behind NAT.
    pub relays: Relays,
}

/// How often the fast path failed, from the start of the load to the end of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Contention {
    /// The rounds that were sealed.
    pub rounds: u64,
    /// Those that took more than one attempt, as the median honest peer counted them.
    pub contested_rounds: u64,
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

/// Quantiles of latency.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Latency {
    /// The median.
    pub p50: Millis,
    /// The 99th percentile.
    pub p99: Millis,
    /// The 99.9th.
    pub p999: Millis,
    /// The slowest.
    pub max: Millis,
    /// The greatest of the peers' own 99th percentiles.
    pub worst_peer_p99: Millis,
    /// The 99th percentile of calls made at peers that no fault ever strikes, as delivered at such
    /// peers. Zero if there are none.
    pub unstruck_p99: Millis,
    /// The slowest delivery of a call whose first try found its peer live.
    pub max_live: Millis,
}

/// How peers came back into use, healthy or not. Times are from the start of the scope.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Recovery {
    /// How many were judged: those that ran from the start of the run to the end of the scope.
    pub peers: u64,
    /// Until the last call that found its peer not live.
    pub live_ms: u64,
    /// Until the last of them stopped lagging the first delivery of an event by over 10 rounds.
    pub delivering_ms: u64,
    /// Until the last call that was refused, or took over 20 rounds to be accepted.
    pub publishing_ms: u64,
    /// How often a call found its peer not live, although the one before had found it live.
    pub relapses: u64,
}

/// Bytes sent, with every header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Upload {
    /// Over the payload that was accepted while the peer ran, for all peers together.
    pub mean_ratio: f64,
    /// The same for the 99th-percentile peer.
    pub p99_ratio: f64,
    /// The mean as a rate.
    pub mean_kbit_s: f64,
    /// The 99th-percentile peer's rate.
    pub p99_kbit_s: f64,
    /// The mean peer's packets a second.
    pub packets_s: f64,
    /// The mean rate, less one copy of the payload of each peer's own accepted calls.
    pub given_kbit_s: f64,
    /// The same for the leaves, whose uplinks are under 5 Mbit/s.
    pub leaf_kbit_s: f64,
    /// The largest share of its own uplink that any peer gave over any minute, less its own events.
    pub max_line_share: f64,
}

/// The traffic that shared the peers' uplinks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct OtherTraffic {
    /// The packets that it sent.
    pub packets: u64,
    /// What one home's line carried of it while it ran, on average.
    pub mbit_s: f64,
    /// The share of its packets that found room in the queue.
    pub carried_share: f64,
    /// The same in the worst home.
    pub worst_carried_share: f64,
    /// How long they waited in the queue, on average.
    pub queue_ms: f64,
    /// The same in the worst second of any home.
    pub worst_queue_ms: f64,
}

/// What relays carried, with every header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Relays {
    /// All of them together.
    pub mbit_s: f64,
    /// The one that carried most.
    pub busiest_mbit_s: f64,
    /// Its share of all that the peers sent, which includes it.
    pub share_of_bytes: f64,
    /// The share of what they were given that was over their budgets.
    pub refused_share: f64,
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

impl Figures {
    /// Whether there is a figure with this key, such as `latency_ms.p99`.
    pub fn has(key: &str) -> bool {
        Self::default().number(key).is_some()
    }

    /// The figure with this key, unless there was nothing to measure it on.
    pub fn get(&self, key: &str) -> Option<f64> {
        let measured = match key.split('.').next() {
            Some("other_traffic") => self.other_traffic.packets > 0,
            Some("recovery") => self.recovery.peers > 0,
            Some("latency_ms") if self.number(key)? == f64::from(NEVER) => {
                return Some(f64::INFINITY);
            }
            Some("misses" | "never_delivered") => self.owed_pairs > 0,
            Some("accepted_share" | "unrefused_share") => self.calls_at_healthy_peers > 0,
            Some("latency_ms") if key.ends_with("unstruck_p99") => self.number(key)? > 0.0,
            Some("latency_ms") => self.owed_pairs > 0,
            Some("upload") => self.number(key)? > 0.0,
            _ => true,
        };
        self.number(key).filter(|_| measured)
    }

    fn number(&self, key: &str) -> Option<f64> {
        let figures = serde_json::to_value(self).expect("plain numbers always encode");
        key.split('.').try_fold(&figures, |value, part| value.get(part))?.as_f64()
    }
}
