//! Owed pairs: how many there are, how many were missed, and how long they took.
//!
//! Every pair is visited, one peer at a time, and none is stored.

use std::ops::Range;

use rayon::prelude::*;

use super::healthy;
use super::measure::View;
use crate::history::{CallRecord, Millis, Stream};
use crate::report::{Latency, NEVER};
use crate::schedule::{Life, PeerIx};

/// Plots are drawn from this many peers at most. The figures use them all.
const PLOTTED_PEERS: usize = 256;
/// The most points in the plot of latency over time.
const PLOTTED_TIMES: usize = 300;

/// Counts by the millisecond.
#[derive(Clone, Default)]
pub(super) struct Histogram(Vec<u64>);

/// The owed pairs of some peers.
#[derive(Default)]
pub(super) struct Owed {
    pub pairs: u64,
    pub in_time: u64,
    /// Of the pairs that were delivered at all.
    pub latencies: Histogram,
    worst_peer_p99: Millis,
    /// The pairs whose caller and receiver no fault strikes, and the latencies of those that came.
    unstruck: (u64, Histogram),
    /// The same, for the pairs whose call found its peer live.
    live: (u64, Histogram),
}

/// When an accepted event was called for, and when it is overdue.
#[derive(Clone, Copy)]
struct Debt {
    called: Millis,
    deadline: Millis,
    /// Whether a fault ever strikes the peer that was called.
    struck: bool,
    /// Whether the first try found that peer live.
    live: bool,
}

/// Stands for an event that is not accepted, or not in the window: nobody is healthy that long.
const NOT_OWED: Debt = Debt { called: 0, deadline: Millis::MAX, struck: false, live: false };

impl View<'_> {
    pub fn owed(&self) -> Owed {
        let by_event = self.debts_by_event();
        // Taken from the calls, so that an event that nobody delivered is still owed.
        let all: Vec<_> = self.case.history.calls.values().map(|call| self.debt(call)).collect();
        let of_peer = |&(peer, stream, life): &(PeerIx, &Stream, &Life)| {
            let mut owed = Owed::default();
            let is_unstruck = |debt: &Debt| !(debt.struck || self.case.struck[peer as usize]);
            for span in healthy(life) {
                for debt in all.iter().filter(|debt| debt.within(&span)) {
                    owed.pairs += 1;
                    owed.unstruck.0 += u64::from(is_unstruck(debt));
                    owed.live.0 += u64::from(debt.live);
                }
            }
            each_paid(stream, life, &by_event, |at, debt| {
                let latency = at.saturating_sub(debt.called);
                owed.in_time += u64::from(at <= debt.deadline + self.case.clock_error);
                owed.latencies.add(latency);
                if is_unstruck(&debt) {
                    owed.unstruck.1.add(latency);
                }
                if debt.live {
                    owed.live.1.add(latency);
                }
            });
            owed.worst_peer_p99 = owed.quantile(0.99);
            owed
        };
        self.peers.par_iter().map(of_peer).reduce(Owed::default, Owed::plus)
    }

    /// The tail as `[ms, share that took longer]`, and `[second, p50, p99, max]` over time.
    pub fn latency_plots(&self) -> (Vec<[f64; 2]>, Vec<[f64; 4]>) {
        let by_event = self.debts_by_event();
        let step = self.window.len().div_ceil(PLOTTED_TIMES).next_multiple_of(500).max(500) as u32;
        let mut slices = vec![Histogram::default(); self.window.len().div_ceil(step as usize)];
        let stride = self.peers.len().div_ceil(PLOTTED_PEERS).max(1);
        for (_, stream, life) in self.peers.iter().step_by(stride) {
            each_paid(stream, life, &by_event, |at, debt| {
                let slice = (debt.called - self.window.start) / step;
                slices[slice as usize].add(at.saturating_sub(debt.called));
            });
        }
        let point = |(index, slice): (u32, &Histogram)| {
            let [p50, p99, max] =
                [0.5, 0.99, 1.0].map(|share| slice.quantile(share, slice.total()).into());
            [self.second_of_load(self.window.start + index * step + step / 2), p50, p99, max]
        };
        let over_time = (0..).zip(&slices).filter(|(_, slice)| slice.total() > 0).map(point);
        let over_time = over_time.collect();
        (slices.into_iter().fold(Histogram::default(), Histogram::plus).tail(), over_time)
    }

    fn debt(&self, call: &CallRecord) -> Debt {
        let counts = self.window.contains(&call.scheduled) && !self.case.life(call.peer).cheater;
        let debt = |(at, _)| Debt {
            called: call.scheduled,
            deadline: at + self.case.deadline,
            struck: self.case.struck[call.peer as usize],
            live: !call.found_not_live,
        };
        call.accepted.filter(|_| counts).map_or(NOT_OWED, debt)
    }

    /// If one call became several events, only the first pays its debt.
    fn debts_by_event(&self) -> Vec<Debt> {
        let mut seen = std::collections::HashSet::new();
        let events = self.case.history.events.iter().zip(&self.case.calls);
        let calls = events.map(|(event, call)| call.filter(|_| seen.insert(event.payload)));
        calls.map(|call| call.map_or(NOT_OWED, |call| self.debt(call))).collect()
    }
}

/// Visits each event that was owed to a peer and that it delivered, with the time of delivery.
fn each_paid(stream: &Stream, life: &Life, debts: &[Debt], mut visit: impl FnMut(Millis, Debt)) {
    for span in healthy(life) {
        let mut next = 0;
        for (at, events) in stream.deliveries() {
            let fresh = events.start.max(next) as usize..events.end.max(next) as usize;
            next = events.end.max(next);
            for debt in debts[fresh].iter().filter(|debt| debt.within(&span)) {
                visit(at, *debt);
            }
        }
    }
}

impl Debt {
    fn within(&self, span: &Range<Millis>) -> bool {
        (span.start <= self.called) & (self.deadline <= span.end)
    }
}

impl Owed {
    pub fn latency(&self) -> Latency {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|q| self.quantile(q));
        let unstruck_p99 = self.unstruck.1.quantile(0.99, self.unstruck.0);
        let [live_p99, max_live] = [0.99, 1.0].map(|q| self.live.1.quantile(q, self.live.0));
        let worst_peer_p99 = self.worst_peer_p99;
        Latency { p50, p99, p999, max, worst_peer_p99, unstruck_p99, live_p99, max_live }
    }

    /// Of all the pairs. One that was never delivered is later than any that was.
    fn quantile(&self, share: f64) -> Millis {
        self.latencies.quantile(share, self.pairs)
    }

    fn plus(self, other: Self) -> Self {
        Self {
            pairs: self.pairs + other.pairs,
            in_time: self.in_time + other.in_time,
            latencies: self.latencies.plus(other.latencies),
            worst_peer_p99: self.worst_peer_p99.max(other.worst_peer_p99),
            unstruck: (self.unstruck.0 + other.unstruck.0, self.unstruck.1.plus(other.unstruck.1)),
            live: (self.live.0 + other.live.0, self.live.1.plus(other.live.1)),
        }
    }
}

impl Histogram {
    pub fn total(&self) -> u64 {
        self.0.iter().sum()
    }

    pub fn add(&mut self, value: Millis) {
        if self.0.len() <= value as usize {
            self.0.resize(value as usize + 1, 0);
        }
        self.0[value as usize] += 1;
    }

    pub fn plus(mut self, other: Self) -> Self {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| *ours += theirs);
        self
    }

    /// The least value that this share of `all` are at or below, if that many were counted.
    pub fn quantile(&self, share: f64, all: u64) -> Millis {
        let (rank, mut below) = ((all as f64 * share).ceil() as u64, 0);
        let reached = self.0.iter().position(|count| {
            below += count;
            below >= rank
        });
        reached.map_or(if all == 0 { 0 } else { NEVER }, |value| value as Millis)
    }

    /// Some hundreds of values, each with the share of all that are at or above it.
    fn tail(&self) -> Vec<[f64; 2]> {
        let (total, step) = (self.total(), self.0.len().div_ceil(PLOTTED_TIMES).max(1));
        let mut left = total;
        let point = |(index, counts): (usize, &[u64])| {
            let share = left as f64 / total as f64;
            left -= counts.iter().sum::<u64>();
            [(index * step) as f64, share]
        };
        self.0.chunks(step).enumerate().map(point).collect()
    }
}
