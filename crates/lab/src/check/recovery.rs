//! How long peers take to be usable again, counted from the start of a window.
//!
//! This goes by calls and deliveries alone, so it is only as fine as the peers' calls are frequent.

use std::collections::BTreeMap;

use super::measure::View;
use crate::history::{CallRecord, Millis, Stream, millis};
use crate::report::Recovery;
use crate::schedule::{Life, PeerIx};

/// A usable peer delivers an event within this many rounds of the first peer that does...
const LAG_ROUNDS: u32 = 10;
/// ...and has a call accepted within this many.
const ANSWER_ROUNDS: u32 = 20;

impl View<'_> {
    pub fn recovery(&self) -> Recovery {
        let stays = |(.., life): &&(PeerIx, &Stream, &Life)| {
            let first = life.running.first();
            first.is_some_and(|run| run.start == 0 && millis(run.end) >= self.window.end)
        };
        let peers = || self.peers.iter().filter(stays);
        let mut calls = BTreeMap::from_iter(peers().map(|(peer, ..)| (*peer, Vec::new())));
        for call in self.case.history.calls.values().filter(|it| self.window.contains(&it.made)) {
            calls.entry(call.peer).and_modify(|own| own.push(call));
        }
        calls.values_mut().for_each(|own| own.sort_by_key(|call| call.made));
        let round_ms = self.case.history.scenario.world.round_ms();
        let is_served = |call: &CallRecord| {
            let in_time = |(at, _)| at <= call.made + ANSWER_ROUNDS * round_ms;
            call.refusals == 0 && call.accepted.is_some_and(in_time)
        };
        let unserved = calls.values().flatten().filter(|call| !is_served(call));
        let turned_away = calls.values().flatten().filter(|call| call.found_not_live);
        let relapses = calls.values().flat_map(|own| own.windows(2));
        let relapses = relapses.filter(|pair| !pair[0].found_not_live && pair[1].found_not_live);
        let lagged = peers().filter_map(|(_, stream, _)| self.last_lag(stream, round_ms));
        let since_start = |at: Option<Millis>| at.map_or(0, |at| (at - self.window.start).into());
        Recovery {
            peers: calls.len() as u64,
            live_ms: since_start(turned_away.map(|call| call.made).max()),
            delivering_ms: since_start(lagged.max()),
            publishing_ms: since_start(unserved.map(|call| call.made).max()),
            relapses: relapses.count() as u64,
        }
    }

    /// The last time within the window at which a peer lacked an event that was overdue.
    fn last_lag(&self, stream: &Stream, round_ms: u32) -> Option<Millis> {
        let due = |index: u32| {
            let first = self.case.first_delivered.get(index as usize).copied().flatten();
            first.map_or(Millis::MAX, |first| first + LAG_ROUNDS * round_ms)
        };
        let next = stream.runs().last().map_or(0, |run| run.events().end);
        let arrivals = stream.deliveries().map(|(at, events)| (at, events.start));
        let arrivals = arrivals.chain([(Millis::MAX, next)]);
        let arrivals = arrivals.map(|(at, index)| (at.min(self.window.end), index));
        let late = arrivals.filter(|&(at, index)| at > due(index) && at >= self.window.start);
        late.map(|(at, _)| at).max()
    }
}
