//! What the peers sent, against the payload that was accepted while they ran.

use std::collections::HashMap;
use std::ops::Range;

use super::measure::View;
use crate::history::Stream;
use crate::report::Upload;
use crate::schedule::{Life, PeerIx, SECOND};

/// A peer that ran for less than this, and for less than half the window, has no ratio of its own.
/// Its bytes still count toward the mean.
const LEAST_RUN_S: f64 = 5.0;
/// A peer whose uplink is slower than this is a leaf.
const LEAF_MBIT_S: f64 = 5.0;
/// The share of its uplink that a peer gives is averaged over this many seconds.
const FAIRNESS_S: usize = 60;

/// One peer's totals over some seconds.
#[derive(Clone, Copy, Default)]
struct Usage {
    sent: f64,
    packets: f64,
    /// The payload of its own accepted calls.
    own: f64,
    payload: f64,
    running_s: f64,
}

impl View<'_> {
    pub fn upload(&self) -> Upload {
        let (seconds, payload) = (self.seconds(), self.payload_by_second());
        let own = self.own_payload();
        let (mut peers, mut leaves, mut max_line_share) = (Vec::new(), Usage::default(), 0.0);
        for &(peer, stream, life) in &self.peers {
            let usage = |second| Usage {
                own: own.get(&(peer, second)).copied().unwrap_or(0.0),
                payload: payload[second] * running_s(life, second),
                ..Usage::of(stream, life, second)
            };
            let by_second: Vec<_> = seconds.clone().map(usage).collect();
            let (total, up_mbit_s) =
                (by_second.iter().fold(Usage::default(), Usage::plus), self.up_mbit_s(peer));
            if up_mbit_s < LEAF_MBIT_S {
                leaves = leaves.plus(&total);
            }
            max_line_share = line_share(&by_second, up_mbit_s).max(max_line_share);
            peers.push(total);
        }
        let all = peers.iter().fold(Usage::default(), Usage::plus);
        peers.retain(|peer| peer.running_s >= LEAST_RUN_S.min(seconds.len() as f64 / 2.0));
        Upload {
            mean_ratio: all.ratio(),
            p99_ratio: p99(peers.iter().map(Usage::ratio)),
            mean_kbit_s: all.kbit_s(),
            p99_kbit_s: p99(peers.iter().map(Usage::kbit_s)),
            packets_s: divide(all.packets, all.running_s),
            given_kbit_s: all.given_kbit_s(),
            leaf_kbit_s: leaves.given_kbit_s(),
            max_line_share,
        }
    }

    /// The rate of a peer's uplink, by its class of link. A stale contact that never runs has none.
    fn up_mbit_s(&self, peer: PeerIx) -> f64 {
        let mut classes = self.case.history.scenario.network.links.iter();
        let class = classes.find(|class| self.case.is_in(&class.name, peer));
        class.map_or(f64::INFINITY, |class| class.up_mbit_s)
    }

    /// The payload that was accepted from each peer in each second.
    fn own_payload(&self) -> HashMap<(PeerIx, usize), f64> {
        let mut own = HashMap::new();
        for call in self.case.history.calls.values().filter(|call| call.accepted.is_some()) {
            *own.entry((call.peer, call.made as usize / 1000)).or_default() +=
                f64::from(call.bytes);
        }
        own
    }

    /// For each second: its middle, and the mean and the 99th-percentile peer's kbit/s.
    pub fn upload_plot(&self) -> Vec<[f64; 3]> {
        let point = |second: usize| {
            let usage = |(_, stream, life): &(_, &Stream, &Life)| Usage::of(stream, life, second);
            let peers = || self.peers.iter().map(usage).filter(|peer| peer.running_s > 0.5);
            let mean = peers().fold(Usage::default(), |all, peer| all.plus(&peer)).kbit_s();
            let middle = self.second_of_load(second as u32 * 1000 + 500);
            [middle, mean, p99(peers().map(|peer| peer.kbit_s()))]
        };
        self.seconds().map(point).collect()
    }

    /// The whole seconds of the clock that lie in the window.
    pub fn seconds(&self) -> Range<usize> {
        self.window.start.div_ceil(1000) as usize..self.window.end as usize / 1000
    }

    fn payload_by_second(&self) -> Vec<f64> {
        let mut payload = vec![0.0; self.seconds().end];
        for call in self.case.history.calls.values().filter(|call| call.accepted.is_some()) {
            if let Some(bytes) = payload.get_mut(call.scheduled as usize / 1000) {
                *bytes += f64::from(call.bytes);
            }
        }
        payload
    }
}

/// How much of one second of the clock a peer ran for.
fn running_s(life: &Life, second: usize) -> f64 {
    let (start, end) = (second as u64 * SECOND, (second as u64 + 1) * SECOND);
    let overlap = |run: &Range<u64>| run.end.min(end).saturating_sub(run.start.max(start));
    life.running.iter().map(overlap).sum::<u64>() as f64 / SECOND as f64
}

/// The largest share of its uplink that a peer gave over any minute, or over all these seconds if
/// they are fewer.
fn line_share(by_second: &[Usage], up_mbit_s: f64) -> f64 {
    let seconds = by_second.len().clamp(1, FAIRNESS_S);
    let given = by_second.windows(seconds).map(|span| span.iter().map(Usage::given).sum());
    divide(given.fold(0.0, f64::max), up_mbit_s * 125e3 * seconds as f64)
}

impl Usage {
    /// What a peer sent in one second.
    fn of(stream: &Stream, life: &Life, second: usize) -> Self {
        let sent = stream.uploads.get(second).copied().unwrap_or_default();
        let (sent, packets) = (sent.bytes as f64, sent.packets as f64);
        Self { sent, packets, running_s: running_s(life, second), ..Self::default() }
    }

    /// What it sent, less its own events. The checker cannot see how many copies of those the protocol
    /// sends, so it allows for one, and every other copy counts against the peer.
    fn given(&self) -> f64 {
        self.sent - self.own
    }

    fn given_kbit_s(&self) -> f64 {
        divide(self.given() / 125.0, self.running_s)
    }

    fn plus(self, other: &Self) -> Self {
        Self {
            sent: self.sent + other.sent,
            packets: self.packets + other.packets,
            own: self.own + other.own,
            payload: self.payload + other.payload,
            running_s: self.running_s + other.running_s,
        }
    }

    fn ratio(&self) -> f64 {
        divide(self.sent, self.payload)
    }

    fn kbit_s(&self) -> f64 {
        divide(self.sent / 125.0, self.running_s)
    }
}

/// To three decimals; zero where there is nothing to divide by.
pub fn divide(over: f64, under: f64) -> f64 {
    if under > 0.0 { (over / under * 1e3).round() / 1e3 } else { 0.0 }
}

fn p99(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable_by(f64::total_cmp);
    values.get((values.len() * 99).div_ceil(100).saturating_sub(1)).copied().unwrap_or(0.0)
}
