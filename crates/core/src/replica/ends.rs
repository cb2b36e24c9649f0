//! When the open rounds end, in a world with a [tempo](crate::chain::tempo).
//!
//! The ledger decides that by each sealed set. Until then a peer applies the same rule to the parcels that it has.

use super::Replica;
use crate::chain::parcel::Parcel;
use crate::chain::tempo::{end_in, end_of};
use crate::context::Context;
use crate::council::round::OpenRound;
use crate::council::window::batch_of;
use crate::types::{Round, Time};

/// The sealed set of a round, or else the parcels that it would have if it were sealed now.
fn parcels(open: &OpenRound) -> Vec<&Parcel> {
    match open.outcome() {
        Some(set) => set.parcels().iter().map(|it| &**it).collect(),
        None => {
            open.pool.kept().map(|it| &**it).filter(|it| !it.header.name.is_suggestion()).collect()
        }
    }
}

impl Replica {
    /// Works out the ends again. Call this when the head has moved, or parcels have come.
    pub fn plan_ends(&mut self, cx: &Context) {
        let (ledger, mut cuts) = (&self.ledger, Vec::new());
        let mut tempo = ledger.tempo;
        let (is_brisk, has_credit) = (ledger.pace() > 0, tempo.credit() > 0);
        if tempo == Default::default() {
            return;
        }
        let last = self.window.last();
        // A slow line stamps up to three rounds ahead.
        let soon = self.clock.read(cx.net.now).0 + 4;
        let end = self.window.touched().next_back().map_or(soon, |it| soon.max(it.round + 1));
        for open in self.window.rounds_before_mut(end) {
            let parcels = if is_brisk || has_credit { parcels(open) } else { Vec::new() };
            let end = end_of(tempo.period_of(open.round), parcels.iter().map(|it| end_in(it)));
            let is_unhurried = end.is_none() && !parcels.is_empty();
            // The clock waits at the end of the last open round's period.
            let end = end.filter(|_| (ledger.hurry_to..last).contains(&open.round));
            open.credit = tempo.credit();
            if !tempo.pass(open.round, end).ends_period() {
                cuts.push((open.round, tempo.fraction));
            }
            open.is_unhurried = is_unhurried;
            open.brisk_age = (is_brisk && !is_unhurried).then(|| cx.timing.brisk_age());
        }
        self.clock.plan(ledger.tempo.early, cuts);
        // A parcel that names no end has put that of its round off.
        let current = self.clock.read(cx.net.now).0;
        let is_untouched = |it: &OpenRound| it.seat.iter().all(|seat| !seat.has_begun());
        for open in self.window.touched_mut().filter(|it| it.round >= current && is_untouched(it)) {
            open.ended = None;
        }
        self.plan_lone_votes(cx);
    }

    /// When the last round with parcels before this one ends or ended.
    pub fn last_busy_end(&self, round: Round) -> Time {
        let last = self.window.touched().rfind(|it| it.round < round && it.has_substance());
        last.map_or(self.last_busy_end, |it| self.clock.end_of(it.round))
    }

    /// Has a tick come as soon as this peer's seat may next vote.
    pub fn await_stability(&self, cx: &mut Context) {
        let is_awaited = |it: &&OpenRound| {
            it.seat.as_ref().is_some_and(|seat| !seat.has_begun())
                && (it.has_substance() || it.round == *batch_of(it.round).end())
        };
        let stable = |it: &OpenRound| {
            let age = it.brisk_age?;
            Some(it.ended.unwrap_or_else(|| self.clock.end_of(it.round)) + age)
        };
        let times = self.window.touched().filter(is_awaited).filter_map(stable);
        times.filter(|&it| it > cx.net.now).min().into_iter().for_each(|it| cx.ticks.by(it));
    }
}
