//! Moving a certified world's date by over a day, from version 1 on.
//!
//! From the order alone, a wrong clock looks like a world that has stood still. So such a *leap* takes two
//! words: the owner must have signed a date that far off, and most seats must say that their clocks agree.
//! Neither a wrong clock at the owner's nor all the seats together can expire a certificate, or revive one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::{Date, PeerId};

/// A smaller difference between two dates is not worth a report.
const GRAIN: Duration = Duration::from_secs(3600);
/// The furthest that a leap goes back. Revocations are kept this much longer than certificates last.
pub(super) const MOST_UNDONE: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Calendar {
    /// The latest date that the owner has signed, if the world's is short of that.
    ahead: Date,
    /// The earlier date on which the owner has just changed the settings, and until when that counts.
    behind: Option<(Date, Date)>,
    /// What seats have said that their clocks read.
    clocks: Arc<BTreeMap<PeerId, Date>>,
}

fn differ(one: Date, other: Date) -> bool {
    one.min(other) + GRAIN < one.max(other)
}

impl Calendar {
    pub fn allow_up_to(&mut self, signed: Date) {
        self.ahead = self.ahead.max(signed);
    }

    /// Any old certificate has an earlier date, so this takes a signature that can be used only once.
    pub fn allow_back_to(&mut self, signed: Date, date: Date) {
        if signed + MOST_UNDONE >= date {
            (self.behind, self.clocks) = (Some((signed, date + GRAIN)), Arc::default());
        }
    }

    /// As near to `clock` as the owner lets the world's `date` go.
    fn nearest(&self, date: Date, clock: Date) -> Date {
        clock.clamp(self.behind.map_or(date, |it| it.0.min(date)), self.ahead.max(date))
    }

    /// Whether a seat with this `clock` should report it: to bring a leap about, or to take back a wrong word.
    pub fn wants(&self, date: Date, seat: PeerId, clock: Date) -> bool {
        let said = self.clocks.get(&seat);
        said.map_or(differ(date, self.nearest(date, clock)), |&said| differ(said, clock))
    }

    pub fn report(&mut self, seat: PeerId, clock: Date) {
        Arc::make_mut(&mut self.clocks).insert(seat, clock);
    }

    /// The date to leap to, if there is one. The clocks of more than `too_few` seats are at least that far off.
    pub fn leap(
        &mut self,
        date: Date,
        sits: impl Fn(PeerId) -> bool,
        too_few: usize,
    ) -> Option<Date> {
        self.behind.take_if(|it| it.1 <= date);
        let is_open = self.behind.is_some() || self.ahead > date;
        Arc::make_mut(&mut self.clocks).retain(|&it, _| is_open && sits(it));
        let mut dates = Vec::from_iter(self.clocks.values().map(|&it| self.nearest(date, it)));
        dates.sort_unstable();
        let (&back, &on) = dates.get(too_few).zip(dates.iter().nth_back(too_few))?;
        let next =
            Some(if on > date { on } else { back.min(date) }).filter(|&it| differ(it, date))?;
        (self.behind, self.clocks) = Default::default();
        // Clocks that were behind can undo their leap once they are right.
        self.ahead = self.ahead.max(date);
        Some(next)
    }
}
