//! What the peers sent, against the payload that was accepted while they ran.

use std::ops::Range;

use super::measure::View;
use crate::history::Stream;
use crate::report::Upload;
use crate::schedule::{Life, SECOND};

/// A peer that ran for less than this, and for less than half the window, has no ratio of its own.
/// Its bytes still count toward the mean.
const LEAST_RUN_S: f64 = 5.0;

/// One peer's totals over some seconds.
#[derive(Clone, Copy, Default)]
struct Usage {
    sent: f64,
    payload: f64,
    running_s: f64,
}

impl View<'_> {
    pub fn upload(&self) -> Upload {
        let (seconds, payload) = (self.seconds(), self.payload_by_second());
        let usage = |(_, stream, life): &(_, &Stream, &Life)| {
            Usage::of(stream, life, seconds.clone(), &payload)
        };
        let mut peers: Vec<_> = self.peers.iter().map(usage).collect();
        let all = peers.iter().fold(Usage::default(), Usage::plus);
        peers.retain(|peer| peer.running_s >= LEAST_RUN_S.min(seconds.len() as f64 / 2.0));
        let p99_kbit_s = p99(peers.iter().map(Usage::kbit_s));
        Upload {
            mean_ratio: all.ratio(),
            p99_ratio: p99(peers.iter().map(Usage::ratio)),
            p99_over_mean: divide(p99_kbit_s, all.kbit_s()),
            mean_kbit_s: all.kbit_s(),
            p99_kbit_s,
        }
    }

    /// For each second: its middle, and the mean and the 99th-percentile peer's kbit/s.
    pub fn upload_plot(&self) -> Vec<[f64; 3]> {
        let point = |second: usize| {
            let usage = |(_, stream, life): &(_, &Stream, &Life)| {
                Usage::of(stream, life, second..second + 1, &[])
            };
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

impl Usage {
    fn of(stream: &Stream, life: &Life, seconds: Range<usize>, payload: &[f64]) -> Self {
        let second = |second: usize| {
            let (start, end) = (second as u64 * SECOND, (second as u64 + 1) * SECOND);
            let overlap = |run: &Range<u64>| run.end.min(end).saturating_sub(run.start.max(start));
            let running_s = life.running.iter().map(overlap).sum::<u64>() as f64 / SECOND as f64;
            Self {
                sent: stream.uploads.get(second).map_or(0.0, |&bytes| bytes as f64),
                payload: payload.get(second).map_or(0.0, |bytes| bytes * running_s),
                running_s,
            }
        };
        seconds.map(second).fold(Self::default(), |all, second| all.plus(&second))
    }

    fn plus(self, other: &Self) -> Self {
        Self {
            sent: self.sent + other.sent,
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
