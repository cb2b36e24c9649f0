//! How many votes, of which memories, make a certificate, a fast proof and a release.

use serde::{Deserialize, Serialize};

/// How well a seat remembers what it has voted in a round. Each vote signs this.
///
/// The numbers rank them from the best to the worst. Signatures cover a variant's place in this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Memory {
    /// No earlier run of the seat can have voted in the round.
    Sure = 2,
    /// An earlier run may have, and the log says how. That has been checked, or else the council bears
    /// the risk that it is an old copy.
    Restarted = 3,
    /// An earlier run may have. The log says how unless it is an old copy, which nothing rules out.
    Doubtful = 4,
    /// An earlier run may have, and the log is known not to say how.
    Blank = 5,
    /// It is sure, and it backs and holds the set of this prevote.
    Holding = 0,
    /// It is sure, and it backs the set of this prevote.
    Backing = 1,
}

impl Memory {
    /// From the best to the worst.
    pub const ALL: [Self; 6] =
        [Self::Holding, Self::Backing, Self::Sure, Self::Restarted, Self::Doubtful, Self::Blank];
}

/// How many seats have voted with each memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Turnout(pub [usize; Memory::ALL.len()]);

impl Turnout {
    /// How many have this memory or a better one.
    pub fn at_least(&self, memory: Memory) -> usize {
        self.0[..=memory as usize].iter().sum()
    }
}

impl FromIterator<Memory> for Turnout {
    fn from_iter<T: IntoIterator<Item = Memory>>(votes: T) -> Self {
        let mut turnout = Self::default();
        votes.into_iter().for_each(|memory| turnout.0[memory as usize] += 1);
        turnout
    }
}

/// The numbers from which a council's quorums follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Thresholds {
    /// How many seats there are: n.
    pub seats: usize,
    /// How many of them may be Byzantine: f.
    pub liars: usize,
    /// How many may have restarted from an old copy of their logs without knowing it: r.
    pub rollbacks: usize,
}

impl Thresholds {
    /// The fewest seats such that any two sets of them share an honest one: q.
    pub fn quorum(self) -> usize {
        (self.seats + self.liars) / 2 + 1
    }

    /// The fewest seats that share an honest one with every quorum.
    fn blocking(self) -> usize {
        (self.seats + self.liars + 1).saturating_sub(self.quorum())
    }

    /// The quorum when restarted seats are among it. It shares with every other quorum an honest
    /// seat that was not rolled back, or else it is the whole council.
    pub fn grown_quorum(self) -> usize {
        (self.blocking() + self.rollbacks).clamp(self.quorum().min(self.seats), self.seats)
    }

    /// The quorum when it needs doubtful seats. Each seat that it does without is one old disk fewer that
    /// the council bears, so up to nine seats it is all of them. A larger council seldom has them all, and
    /// does without one in three of those beyond seven, or without its liars if they are more.
    /// `journal/470` has what stricter rules cost.
    pub fn wary_quorum(self) -> usize {
        let spared = if self.seats < 10 { 0 } else { ((self.seats - 7) / 3).max(self.liars) };
        self.seats.saturating_sub(spared).max(self.grown_quorum())
    }

    /// How many seats must back a set for a fast proof, which may be more than there are: p. It is the least
    /// with which any quorum, whatever its memories and however it is divided, can release all sets but one.
    /// Seats are sure of the sets that they back, so the worst case is two halves of a quorum that back one each.
    pub fn fast_quorum(self) -> usize {
        let halves = self.quorum().min(self.blocking() + self.rollbacks).div_ceil(2);
        (self.seats + self.liars + self.rollbacks + 1).saturating_sub(halves)
    }

    /// Whether these votes, one from each of some seats, are a certificate.
    pub fn is_quorum(self, votes: Turnout) -> bool {
        let [sure, undoubted, logged, all] = Self::by_memory(votes);
        // Blank seats stand in for others only when there is nobody left to wait for.
        sure >= self.quorum()
            || (undoubted >= self.quorum() && logged >= self.grown_quorum())
            || logged >= self.wary_quorum()
            || (all == self.seats && logged >= self.blocking())
    }

    /// Rule 6: whether these prevotes of attempt 0 are a fast proof.
    pub fn is_fast(self, votes: Turnout) -> bool {
        votes.at_least(Memory::Backing) >= self.fast_quorum()
            && votes.at_least(Memory::Holding) >= self.quorum()
    }

    /// Rule 7: whether the seats that [dissent](super::Step::dissents) from a set are a release of it. They then
    /// share with any fast proof as many seats as two certificates of such memories share.
    pub fn is_release(self, dissent: Turnout) -> bool {
        let outside = self.seats.saturating_sub(self.fast_quorum());
        let [_, undoubted, logged, all] =
            Self::by_memory(dissent).map(|seats| seats.saturating_sub(outside));
        let faulty = self.liars + self.rollbacks;
        undoubted > faulty
            || (logged > faulty && logged + self.seats >= self.quorum() + self.wary_quorum())
            || (logged > self.liars && all >= self.quorum())
    }

    fn by_memory(votes: Turnout) -> [usize; 4] {
        [Memory::Sure, Memory::Restarted, Memory::Doubtful, Memory::Blank]
            .map(|it| votes.at_least(it))
    }
}
