//! How many liars there may be among the members that have vote keys.
//!
//! Whoever can knock peers out can have them evicted, and the liars then are a larger share of the
//! rest. So the world's share of liars is taken of the members *and* of those who were evicted in the
//! last two hours and have not been replaced. Under ordinary churn newcomers replace them at once.
//!
//! A newcomer replaces a member that left politely before it replaces one that was evicted. Liars
//! therefore gain nothing by leaving and joining again. `docs/math.md` has the figures.

use serde::{Deserialize, Serialize};

use crate::params::{self, WINDOW};
use crate::types::{Round, World};

/// Evictions are counted by the quarter of an hour.
const PERIOD_MS: u64 = 15 * 60 * 1000;
/// The current period and two hours before it. Two losses within an hour are thus both remembered for
/// an hour after the second.
const PERIODS: usize = 9;
/// How many polite departures are remembered besides those that liars could account for. It covers
/// the honest players who come and go meanwhile in a small world.
const SPARE_DEPARTURES: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Census {
    pub liars_percent: u8,
    period_terms: u64,
    /// How many members had vote keys at the end of the last term.
    members: u32,
    /// The members that left politely and have not been replaced.
    departed: u32,
    /// The members that were evicted and have not been replaced, by period, the latest first.
    evicted: [u32; PERIODS],
}

impl Census {
    pub fn new(world: &World, members: usize) -> Self {
        let term_ms = WINDOW * u64::from(world.round_ms.max(1));
        Self {
            liars_percent: world.council.liars_percent,
            period_terms: PERIOD_MS.div_ceil(term_ms),
            members: members as u32,
            departed: 0,
            evicted: [0; PERIODS],
        }
    }

    /// Forgets everyone who has gone. The owner's recovery vouches for the members that it keeps.
    pub fn reset(&mut self, members: usize) {
        (self.members, self.departed, self.evicted) = (members as u32, 0, [0; PERIODS]);
    }

    /// Counts a term whose `evicted` leave so many `members`, and in which a `window` of periods may have ended.
    /// Returns whether the
    /// roster can hold more liars for its size than before for any reason but polite departures.
    pub fn end_term(&mut self, window: Option<Round>, members: usize, evicted: usize) -> bool {
        let (before, after) = (self.members, (members + evicted) as u32);
        let mut newcomers = after.saturating_sub(before);
        for vacancies in [&mut self.departed].into_iter().chain(&mut self.evicted) {
            let filled = newcomers.min(*vacancies);
            (*vacancies, newcomers) = (*vacancies - filled, newcomers - filled);
        }
        if window.is_some_and(|end| (end.0 / WINDOW).is_multiple_of(self.period_terms)) {
            self.evicted.rotate_right(1);
            self.evicted[0] = 0;
        }
        self.evicted[0] = self.evicted[0].saturating_add(evicted as u32);
        self.members = members as u32;
        // Only a few of those who left can be liars who will return. If all were remembered, newcomers
        // would replace them for hours, and meanwhile every ordinary crash would raise the count.
        let departed = self.departed.saturating_add(before.saturating_sub(after));
        let liars = self.share_of(members as u64 + u64::from(departed));
        self.departed = departed.min((2 * liars + SPARE_DEPARTURES as u64) as u32);
        evicted > 0 || after > before
    }

    /// The most liars that there may be among so many `members`.
    pub fn liars(&self, members: usize) -> usize {
        self.share_of(members as u64).min(params::most_liars(members) as u64) as usize
    }

    fn share_of(&self, members: u64) -> u64 {
        let evicted: u64 = self.evicted.iter().copied().map(u64::from).sum();
        (members + evicted) * u64::from(self.liars_percent) / 100
    }
}

#[cfg(test)]
mod tests;
