//! The versions of the ledger, and how a running world moves from one to the next.
//!
//! A version is a set of rules and a layout of bytes. Once released, neither changes, and every later release
//! replays that version's rounds by them. Members say in the order that they know a newer version. When enough
//! have, the end of a term fixes it for the term after next, so every open round's version is known.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::change::Slot;
use crate::council::Council;
use crate::params::WINDOW;
use crate::roster::Roster;
use crate::types::{LedgerVersion, Round};

/// A world may leave one in this many behind. With a tenth of liars who only claim to be updated, it thus loses
/// 30% of its voters at most, and a council outlives 35%.
const LEFT_BEHIND_ONE_IN: usize = 5;
/// How long updated voters wait for the followers, of whom any number may lie: a week of default rounds.
pub const FOLLOWERS_GRACE_ROUNDS: u64 = 7 * 24 * 36_000;

/// A world's version, and its way to the next. Every release must read this alike, so its layout is final.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    current: LedgerVersion,
    /// The first round of the next version, once that is fixed.
    next_from: Option<Round>,
    /// The members that know the next version.
    updated: Arc<BTreeSet<Slot>>,
    /// Since which period only followers have been waited for.
    waits_since: Option<Round>,
}

impl Versions {
    pub(crate) fn new(current: LedgerVersion) -> Self {
        Self { current, ..Self::default() }
    }

    pub(crate) fn current(&self) -> LedgerVersion {
        self.current
    }

    /// The version of an open round.
    pub fn of(&self, round: Round) -> LedgerVersion {
        let is_next = self.next_from.is_some_and(|from| from <= round);
        LedgerVersion(self.current.0.saturating_add(is_next.into()))
    }

    /// The version that a peer must know to take part in every open round.
    pub fn needed(&self) -> LedgerVersion {
        self.of(Round(u64::MAX))
    }

    /// Whether a member whose `newest` version is this has yet to say so.
    pub fn is_news(&self, slot: Slot, newest: LedgerVersion) -> bool {
        self.next_from.is_none() && self.updated.contains(&slot) != (newest > self.current)
    }

    /// Takes a member's word for its `newest` version.
    pub(crate) fn note(&mut self, slot: Slot, newest: LedgerVersion) {
        if self.is_news(slot, newest) && !Arc::make_mut(&mut self.updated).remove(&slot) {
            Arc::make_mut(&mut self.updated).insert(slot);
        }
    }

    /// Call this before a round is applied.
    pub(crate) fn begin(&mut self, round: Round) {
        if self.of(round) > self.current {
            *self = Self::new(self.of(round));
        }
    }

    /// Fixes the next version if the world can go on without the rest. `round` has just fixed these `councils`.
    pub(crate) fn end_term<'a>(
        &mut self,
        (round, period): (Round, Round),
        roster: &Roster,
        mut councils: impl Iterator<Item = &'a Arc<Council>>,
    ) {
        let has_voters = !self.updated.is_empty()
            && self.has_most(roster.candidates().map(|(slot, _)| slot))
            && councils.all(|it| self.has_most(it.slots().iter().copied()));
        self.waits_since = self.waits_since.or(Some(period)).filter(|_| has_voters);
        let staying = roster.members().filter(|(_, it)| it.until.is_none()).map(|(slot, _)| slot);
        if let Some(since) = self.waits_since
            && (period.since(since) >= FOLLOWERS_GRACE_ROUNDS || self.has_most(staying))
        {
            self.next_from.get_or_insert(round + WINDOW + 1);
        }
    }

    fn has_most(&self, slots: impl Iterator<Item = Slot>) -> bool {
        let count = |(all, old), slot| (all + 1, old + usize::from(!self.updated.contains(&slot)));
        let (all, old): (usize, usize) = slots.fold((0, 0), count);
        old <= all / LEFT_BEHIND_ONE_IN
    }
}
