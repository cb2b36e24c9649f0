//! The figures of a window of time and a group of peers.

use std::ops::Range;

use murmuration_core::Gap;

use super::{Case, healthy};
use crate::history::{CallRecord, Entry, Millis, Stream, millis};
use crate::report::{Figures, Plots};
use crate::scenario::Scope;
use crate::schedule::{Life, Mark, PeerIx, micros};

/// An event's place is compared with that of this many neighbours on each side.
const NEIGHBOURS: usize = 10;
/// Neighbours say when an event's place was only if they were all called within this time.
const NEIGHBOURHOOD: Millis = 1000;

/// A history, as far as one scope takes it in.
pub(super) struct View<'a> {
    pub case: &'a Case<'a>,
    /// Within the load. Calls count by when they were due.
    pub window: Range<Millis>,
    /// The honest peers of the group, in order.
    pub peers: Vec<(PeerIx, &'a Stream, &'a Life)>,
}

impl<'a> View<'a> {
    pub fn new(case: &'a Case<'a>, scope: &Scope) -> Self {
        let in_group = |peer: &PeerIx| {
            let Some(group) = &scope.group else { return true };
            let name = group.strip_prefix("not ").unwrap_or(group);
            case.is_in(name, *peer) == (name == group)
        };
        let peers = case.peers().filter(|(peer, ..)| in_group(peer)).collect();
        Self { case, window: window(case, scope), peers }
    }

    pub fn figures(&self, violations: u64, worlds: u64) -> Figures {
        let calls = || self.case.history.calls.values().filter(|call| self.takes_in(call));
        let at_healthy = || calls().filter(|call| self.case.made_at_healthy_peer(call));
        let accepted = at_healthy().filter(|call| call.accepted.is_some()).count() as u64;
        let healthy_calls = at_healthy().count() as u64;
        let unrefused = at_healthy().filter(|call| call.accepted.is_some() && call.refusals == 0);
        let refusals = || at_healthy().filter(|it| it.refusals > 0).map(|it| it.refused_after);
        let round = self.case.history.scenario.world.round_ms();
        let slowly_refused = refusals().filter(|&after| after > round).count();
        let owed = self.owed();
        Figures {
            calls: calls().count() as u64,
            accepted_calls: calls().filter(|call| call.accepted.is_some()).count() as u64,
            refused_calls: calls().filter(|call| call.refused()).count() as u64,
            calls_at_healthy_peers: healthy_calls,
            accepted_share: accepted as f64 / healthy_calls.max(1) as f64,
            unrefused_share: unrefused.count() as f64 / healthy_calls.max(1) as f64,
            accepted_per_s: accepted * 1000 / self.window.len().max(1) as u64,
            slowly_refused_share: slowly_refused as f64 / refusals().count().max(1) as f64,
            slowest_refusal_ms: refusals().max().unwrap_or(0).into(),
            hung_calls: calls().filter(|call| self.case.hung(call)).count() as u64,
            owed_pairs: owed.pairs,
            violations,
            misses: owed.pairs - owed.in_time,
            never_delivered: owed.pairs - owed.latencies.total(),
            worlds,
            longest_stall_ms: self.longest_stall().into(),
            world_stopped_ms: self.longest_stop().into(),
            slowest_join_ms: self.join_time(100).into(),
            join_p99_ms: self.join_time(99).into(),
            sort_skew_ms: self.sort_skew().into(),
            lost_gaps: self.count_while_healthy(|entry| match entry {
                Entry::Gap(at, Gap::Lost { after, .. }) if after.0 > 0 => Some(*at),
                _ => None,
            }),
            evictions: self.count_while_healthy(|entry| match entry {
                Entry::Evicted(at) => Some(*at),
                _ => None,
            }),
            latency_ms: owed.latency(),
            clients: self.clients(owed.latency().p99),
            recovery: self.recovery(),
            upload: self.upload(),
            relays: self.relays(),
            other_traffic: self.other_traffic(),
        }
    }

    pub fn plots(&self) -> Plots {
        let second = |at| (at - self.case.history.plan.load.start) as f64 / 1e6;
        let mark =
            |Mark { name, span }: &Mark| (name.clone(), second(span.start), second(span.end));
        let (latency_tail, latency) = self.latency_plots();
        let faults = self.case.history.plan.marks.iter().map(mark).collect();
        Plots { faults, latency_tail, latency, upload: self.upload_plot(), calls: self.call_plot() }
    }

    /// The second of the load in which a time falls.
    pub fn second_of_load(&self, at: Millis) -> f64 {
        (f64::from(at) - f64::from(millis(self.case.history.plan.load.start))) / 1e3
    }

    fn takes_in(&self, call: &CallRecord) -> bool {
        self.window.contains(&call.scheduled)
            && self.peers.binary_search_by_key(&call.peer, |(peer, ..)| *peer).is_ok()
    }

    /// For each second: its middle, the calls made, and those accepted.
    fn call_plot(&self) -> Vec<[f64; 3]> {
        let seconds = self.window.clone().step_by(1000);
        let mut plot: Vec<_> =
            seconds.map(|at| [self.second_of_load(at + 500), 0.0, 0.0]).collect();
        for call in self.case.history.calls.values().filter(|call| self.takes_in(call)) {
            let point = &mut plot[(call.scheduled - self.window.start) as usize / 1000];
            point[1] += 1.0;
            point[2] += f64::from(call.accepted.is_some());
        }
        plot.truncate(self.window.len() / 1000);
        plot
    }

    /// When the calls that pass a test were due, in order.
    fn call_times(&self, test: impl Fn(&CallRecord) -> bool) -> Vec<Millis> {
        let calls = self.case.history.calls.values().filter(|call| test(call));
        let mut times: Vec<_> = calls.map(|call| call.scheduled).collect();
        times.sort_unstable();
        times
    }

    fn longest_stall(&self) -> Millis {
        let calls = self.call_times(|call| self.case.made_at_healthy_peer(call));
        let of_peer = |(_, stream, life): &(PeerIx, &Stream, &Life)| {
            let of_span = |span: Range<Millis>| {
                let span = span.start.max(self.window.start)..span.end.min(self.window.end);
                longest_wait(span, &calls, stream.arrivals.iter().map(|arrival| arrival.at))
            };
            healthy(life).map(of_span).max()
        };
        self.peers.iter().filter_map(of_peer).max().unwrap_or(0)
    }

    /// Only an event's first delivery counts. Peers that replay history, as every newcomer does,
    /// would otherwise keep a dead world looking alive.
    fn longest_stop(&self) -> Millis {
        let calls = self.call_times(|call| !self.case.life(call.peer).cheater);
        let mut news: Vec<_> = self.case.first_delivered.iter().flatten().copied().collect();
        news.sort_unstable();
        longest_wait(self.window.clone(), &calls, news.into_iter())
    }

    /// A percentile of the time from a newcomer's start to its first event, among those that went on to become healthy.
    fn join_time(&self, percentile: usize) -> Millis {
        let join = |(_, stream, life): &(PeerIx, &Stream, &Life)| {
            let run = life.running.first().filter(|run| run.start > 0)?;
            let start = Some(millis(run.start)).filter(|start| self.window.contains(start))?;
            life.healthy.first().filter(|healthy| healthy.start < run.end)?;
            let first = stream.arrivals.first().map_or(self.window.end, |arrival| arrival.at);
            Some(first.saturating_sub(start))
        };
        let mut times = Vec::from_iter(self.peers.iter().filter_map(join));
        times.sort_unstable();
        times[..(times.len() * percentile).div_ceil(100)].last().copied().unwrap_or(0)
    }

    /// The furthest that an accepted event sorts from those called at the same time: its call's
    /// distance from the median call of its neighbours in the order.
    fn sort_skew(&self) -> Millis {
        let calls: Vec<_> = self.case.calls.iter().flatten().filter(|it| it.tries == 1).collect();
        let skew = |around: &[&&CallRecord]| {
            let call = around[NEIGHBOURS];
            call.accepted.filter(|_| self.takes_in(call))?;
            let mut times: Vec<_> = around.iter().map(|call| call.made).collect();
            times.sort_unstable();
            let spread = times[NEIGHBOURS * 3 / 2] - times[NEIGHBOURS / 2];
            (spread <= NEIGHBOURHOOD).then(|| call.made.abs_diff(times[NEIGHBOURS]))
        };
        calls.windows(2 * NEIGHBOURS + 1).filter_map(skew).max().unwrap_or(0)
    }

    fn count_while_healthy(&self, time_of: impl Fn(&Entry) -> Option<Millis>) -> u64 {
        let load_end = millis(self.case.history.plan.load.end);
        let count = |(_, stream, life): &(PeerIx, &Stream, &Life)| {
            let times = stream.entries.iter().filter_map(&time_of);
            let times = times.filter(|at| self.window.contains(at.min(&load_end)));
            times.filter(|at| healthy(life).any(|span| span.contains(at))).count() as u64
        };
        self.peers.iter().map(count).sum()
    }
}

/// The longest time within `span` with no delivery. It counts from the first call since the last
/// delivery, accepted or not, so that a quiet world is not a stalled one.
fn longest_wait(
    span: Range<Millis>,
    calls: &[Millis],
    deliveries: impl Iterator<Item = Millis>,
) -> Millis {
    let (mut last, mut longest) = (span.start, 0);
    for at in deliveries.filter(|at| span.contains(at)).chain([span.end]) {
        if at > last + longest {
            let call = calls.get(calls.partition_point(|&call| call < last));
            longest = longest.max(call.map_or(0, |&call| at.saturating_sub(call)));
        }
        last = at;
    }
    longest
}

fn window(case: &Case, scope: &Scope) -> Range<Millis> {
    let plan = &case.history.plan;
    let strikes = |name: &Option<String>| {
        let marks = || plan.marks.iter().filter(|mark| Some(&mark.name) == name.as_ref());
        Some(marks().map(|mark| mark.span.start).min()?..marks().map(|mark| mark.span.end).max()?)
    };
    let starts = [
        scope.from_s.map(|from_s| plan.load.start + micros(from_s)),
        strikes(&scope.during).map(|span| span.start),
        strikes(&scope.after).map(|span| span.end),
    ];
    let ends = [
        scope.to_s.map(|to_s| plan.load.start + micros(to_s)),
        strikes(&scope.during).map(|span| span.end),
        strikes(&scope.before)
            .map(|span| span.start.saturating_sub(u64::from(case.deadline) * 1000)),
    ];
    let start = starts.into_iter().flatten().fold(plan.load.start, u64::max);
    let start = millis(start + micros(scope.wait_s.unwrap_or(0.0)));
    // A call in the load's last half millisecond is rounded to its very end.
    let end = ends.into_iter().flatten().map(millis).fold(millis(plan.load.end) + 1, Millis::min);
    let end = scope.for_s.map_or(end, |for_s| end.min(start + millis(micros(for_s))));
    start..end.max(start)
}
