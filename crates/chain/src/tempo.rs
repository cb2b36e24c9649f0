//! Rounds that end early, so that a small world can seal several in one period.
//!
//! World time is counted in *periods* of the world's `round_ms`, and a round normally lasts to the end of its own.
//! A publisher may sign an earlier [`End`] into its parcel. If every parcel of the sealed set has one, the round
//! *ends early* at the first of them, and the next round takes the rest of the period. A vote still covers one
//! round, so this changes when rounds end and what world time they take, and never how they are sealed.
//!
//! Each round costs every member two votes. So each says in the order how many early ends it can afford in a
//! period, and the least of those is the world's *tempo*.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::change::{Change, End, Slot};
use crate::params::{FULL_MESH, WINDOW};
use crate::parcel::{Header, Item, Parcel};
use crate::roster::Roster;
use crate::types::{Extent, Round};

/// The most early ends in a period. Heartbeats come once a period, so a neighbour's head may seem this many rounds
/// older than it is, which must stay well within the half window that counts as level.
pub const FASTEST: u8 = 7;

/// What a ledger knows of early ends. A peer runs a copy ahead over its open rounds, to tell when those end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tempo {
    /// How many early ends each period allows.
    pub allowed: u8,
    /// How many are left. Those that a period has not used last for one more, so that the rounds which are open
    /// when the tempo falls still end as their publishers planned.
    credit: u8,
    /// How much of the period under way the rounds so far have taken, in 256ths.
    pub fraction: u8,
    /// How many rounds have ever ended early, and the last of them.
    pub early: u64,
    pub last_early: Round,
    /// How many had at the end of the last term.
    early_by_term: u64,
    /// How many had when the trustees were last asked to sign.
    pub(crate) early_by_proposal: u64,
}

impl Tempo {
    /// The period of the last round that it has passed, or of a later one if none before that ends early.
    pub fn period_of(&self, round: Round) -> Round {
        round - self.early + u64::from(self.early > 0 && round <= self.last_early)
    }

    /// Takes the end of a term. Returns the last whole window of periods that has passed in it, if one has.
    /// What must last for hours or days counts those, and not terms.
    pub(crate) fn end_term(&mut self, round: Round) -> Option<Round> {
        let before = round - WINDOW - std::mem::replace(&mut self.early_by_term, self.early);
        Some(Round((round - self.early).0 / WINDOW * WINDOW)).filter(|&it| it > before)
    }

    /// How many rounds of the term under way have ended early.
    pub(crate) fn early_in_term(&self) -> u64 {
        self.early.saturating_sub(self.early_by_term)
    }

    /// How many more rounds may end early in the period under way.
    pub fn credit(&self) -> u8 {
        self.credit
    }

    /// Takes the next round, whose parcels have this [`end_of`]. Returns the part of its period that it takes.
    pub fn pass(&mut self, round: Round, end: Option<End>) -> Extent {
        let (start, period) = (self.fraction, self.period_of(round));
        // An end in an earlier period counts too. World time is then ahead, and waits for the clocks.
        match end.map(|it| it.since_start_of(period)).filter(|&it| it < 256 && self.credit > 0) {
            Some(end) => {
                self.fraction = end.max(start.into()) as u8;
                (self.credit, self.early, self.last_early) =
                    (self.credit - 1, self.early + 1, round);
                Extent::part(start, self.fraction)
            }
            None => {
                let kept = self.credit.saturating_sub(1).min(FASTEST);
                (self.credit, self.fraction) = (kept.saturating_add(self.allowed), 0);
                Extent::rest(start)
            }
        }
    }
}

/// The end that a parcel names for its round.
pub fn end_in(parcel: &Parcel) -> Option<End> {
    match parcel.placed_items().next()? {
        Item::Change(Change::End(end)) if parcel.header.name.is_ordinary() => Some(end),
        _ => None,
    }
}

/// The `items` of a parcel with this header, behind the end that it names. There is room for that in all but
/// the oldest worlds, since a header is shorter than is allowed for.
pub fn with_end(header: Header, end: Option<End>, items: &[u8]) -> Vec<u8> {
    let mut all = Vec::new();
    end.into_iter().for_each(|end| Item::Change(Change::End(end)).write(&mut all));
    if all.len() + items.len() > header.room() {
        all.clear();
    }
    all.extend_from_slice(items);
    all
}

/// The first of the ends that some parcels of a round in this `period` name, unless one of them names none.
pub fn end_of(period: Round, ends: impl Iterator<Item = Option<End>>) -> Option<End> {
    ends.min_by_key(|end| end.map(|it| it.since_start_of(period)))?
}

/// The tempo that each member has last said that it can afford.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wishes(Arc<BTreeMap<Slot, u8>>);

impl Wishes {
    /// A member that has said nothing can afford no early end.
    pub fn of(&self, slot: Slot) -> u8 {
        self.0.get(&slot).copied().unwrap_or(0)
    }

    pub(crate) fn note(&mut self, slot: Slot, tempo: u8) {
        match tempo.min(FASTEST) {
            same if same == self.of(slot) => {}
            0 => _ = Arc::make_mut(&mut self.0).remove(&slot),
            tempo => _ = Arc::make_mut(&mut self.0).insert(slot, tempo),
        }
    }

    /// What all who stay can afford. That is nothing beyond a full mesh, or while a suspect has its time to answer.
    pub(crate) fn least(&self, roster: &Roster) -> u8 {
        if self.0.is_empty() || roster.listed() > FULL_MESH {
            return 0;
        }
        let staying = roster.members().filter(|(_, it)| it.until.is_none());
        let wishes =
            staying.map(|(slot, it)| if it.suspected.is_some() { 0 } else { self.of(slot) });
        wishes.min().unwrap_or(0)
    }
}
