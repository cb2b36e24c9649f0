//! The measurements of a run, which a scenario's conditions name and a report gives.

use serde::Serialize;

use crate::units::Millis;

/// The latency of a pair that was never delivered. JSON has no infinity, and this fails any limit.
pub const NEVER: Millis = Millis::MAX;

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
    /// The calls accepted, for each second of the scope.
    pub accepted_per_s: u64,
    /// The share of the refused calls that waited over a round to be told so.
    pub slowly_refused_share: f64,
    /// The longest that a call waited to be refused.
    pub slowest_refusal_ms: u64,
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
    /// The same, for all but the slowest hundredth of the newcomers.
    pub join_p99_ms: u64,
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
    /// How their clients fared.
    pub clients: ClientFigures,
}

/// The streams of clients, in the topics that each follows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ClientFigures {
    /// How many were modelled.
    pub count: u64,
    /// Pairs of an accepted event and such a client of its topic.
    pub owed_pairs: u64,
    /// Those not delivered within 40 rounds of acceptance, and the same of the sample.
    pub misses: u64,
    /// The median time from a call to its proved delivery.
    pub p50_ms: Millis,
    /// The 99th percentile.
    pub p99_ms: Millis,
    /// The slowest.
    pub max_ms: Millis,
    /// By how much that percentile is over the members'.
    pub p99_over_members_ms: Millis,
    /// The owed pairs of the sample, which runs the shipped code.
    pub sample_pairs: u64,
    /// The median time from a call to its delivery at those.
    pub sample_p50_ms: Millis,
    /// Their 99th percentile.
    pub sample_p99_ms: Millis,
    /// By how much that is over the members'.
    pub sample_p99_over_members_ms: Millis,
    /// The most that one of the sample was sent, over the second half of the load.
    pub sample_kbit_s: u64,
    /// The longest that one took from its link to its first proof.
    pub sample_join_ms: Millis,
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
    /// The p99 of the pairs whose call found its peer live.
    pub live_p99: Millis,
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

impl Figures {
    /// Whether there is a figure with this key, such as `latency_ms.p99`.
    pub fn has(key: &str) -> bool {
        Self::default().number(key).is_some()
    }

    /// The figure with this key, unless there was nothing to measure it on.
    pub fn get(&self, key: &str) -> Option<f64> {
        let measured = match key.split('.').next() {
            Some("other_traffic") => self.other_traffic.packets > 0,
            Some("clients") => self.clients.owed_pairs + self.clients.sample_pairs > 0,
            Some("recovery") => self.recovery.peers > 0,
            Some("latency_ms") if self.number(key)? == f64::from(NEVER) => {
                return Some(f64::INFINITY);
            }
            Some("misses" | "never_delivered") => self.owed_pairs > 0,
            Some("accepted_share" | "unrefused_share") => self.calls_at_healthy_peers > 0,
            Some("latency_ms") if key.ends_with("unstruck_p99") || key.ends_with("live_p99") => {
                self.number(key)? > 0.0
            }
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
