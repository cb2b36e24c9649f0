//! The tree of histories that the owner's recoveries make, and which of them stands.
//!
//! A world begins with one history. Each recovery begins another, which shares the rounds up to a
//! *branch* with the history that it names, and is itself named after the recovery's date. The council
//! keeps each history from forking, so a [`HistoryId`] and a round fix every round before, and no
//! hashes need to be compared. The history of the latest recovery stands. All else is given up.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::recovery::Countersigned;
use crate::types::{Branch, HistoryId, Position, Round};

/// How a history relates to the latest that a peer has heard of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lineage {
    /// It is the latest, so all of it stands.
    Latest,
    /// It stands up to this branch. Whatever it has after that was given up.
    Until(Branch),
    /// The peer cannot tell until it has the recovery that began this history.
    Unknown(HistoryId),
}

/// Where and when the history that stands has had a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovered {
    /// The history that it began.
    pub history: HistoryId,
    /// The last position that it kept.
    pub position: Position,
    /// The world's time then, unless an earlier release made it.
    pub time_ms: Option<u64>,
}

/// Every recovery that a peer has heard of, whether or not its own history has them. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Histories(Arc<BTreeMap<HistoryId, Countersigned>>);

impl Histories {
    /// The history that stands, as far as is known.
    pub fn latest(&self) -> HistoryId {
        self.0.keys().next_back().copied().unwrap_or_default()
    }

    /// Walks back from `history` and from the latest until the two meet.
    pub fn lineage(&self, history: HistoryId) -> Lineage {
        // Each side has where it has got to, and the branch by which it got there.
        let mut sides = [(history, None), (self.latest(), None)];
        while sides[0].0 != sides[1].0 {
            let later = &mut sides[usize::from(sides[1].0 > sides[0].0)];
            let Some(recovery) = self.get(later.0) else { return Lineage::Unknown(later.0) };
            *later = (recovery.terms.previous, Some(recovery.branch()));
        }
        let first = sides.into_iter().filter_map(|(_, branch)| branch).min();
        first.map_or(Lineage::Latest, Lineage::Until)
    }

    /// The earliest history that has the event which now stands at `position`.
    pub fn history_at(&self, position: Position) -> HistoryId {
        let before = self.standing().find(|it| it.terms.position < position);
        before.map_or(HistoryId::default(), |it| it.terms.history)
    }

    /// The earliest position after which any of them goes on. Each later one may mean several events.
    pub fn first_branch(&self) -> Option<Position> {
        self.all().map(|it| it.terms.position).min()
    }

    /// The recoveries of the history that stands, the latest first, as far back as they are known.
    fn standing(&self) -> impl Iterator<Item = &Countersigned> {
        std::iter::successors(self.get(self.latest()), |it| self.get(it.terms.previous))
    }

    /// The same, the oldest first, for a world whose rounds have this length.
    pub fn recovered(&self, round_ms: u32) -> Vec<Recovered> {
        let time_ms = |moment| ((u128::from(moment) * u128::from(round_ms)) >> 8) as u64;
        let mut all = Vec::from_iter(self.standing().map(|it| Recovered {
            history: it.terms.history,
            position: it.terms.position,
            time_ms: it.moment.map(time_ms),
        }));
        all.reverse();
        all
    }

    /// The recovery that the standing history has after this round of `history`, if any.
    #[doc(hidden)]
    pub fn due(&self, history: HistoryId, head: Round) -> Option<&Countersigned> {
        let next = self.standing().take_while(|it| it.terms.history > history).last()?;
        ((next.terms.previous, next.terms.after) == (history, head)).then_some(next)
    }

    #[doc(hidden)]
    pub fn get(&self, history: HistoryId) -> Option<&Countersigned> {
        self.0.get(&history)
    }

    #[doc(hidden)]
    pub fn all(&self) -> impl Iterator<Item = &Countersigned> {
        self.0.values()
    }

    /// Adds a recovery that is known to be authentic.
    #[doc(hidden)]
    pub fn insert(&mut self, recovery: &Countersigned) {
        if self.get(recovery.terms.history).is_none() {
            Arc::make_mut(&mut self.0).insert(recovery.terms.history, recovery.clone());
        }
    }
}

/// Two that were cloned from one peer's are equal until it hears of another recovery.
impl PartialEq for Histories {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

#[cfg(test)]
mod tests;
