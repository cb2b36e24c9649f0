//! The rules by which a council agrees on one round: when a seat may vote, and what a quorum is.
//!
//! Everything that safety rests on is in this file. It has no time, no network and no signatures,
//! so a model checker can run it as it ships.
//!
//! The protocol is Tendermint's (Buchman, Kwon and Milosevic, arXiv:1807.04938). A round is decided
//! in *attempts* of two steps. A quorum's votes for one thing are a *certificate*.
//!
//! 1. In each attempt a seat *prevotes* at most one set of parcels.
//! 2. On a certificate of prevotes, a seat that is not past its attempt *locks* on that set, and
//!    *precommits* it.
//! 3. A locked seat prevotes another set only if that one has a certificate of prevotes from a
//!    later attempt than the lock.
//! 4. A certificate of precommits is a *proof*: it seals the round.
//!
//! Attempts end as in HotStuff-2 (Malkhi and Nayak, ePrint 2023/397): a seat that has waited long
//! enough signs a *timeout*, and a certificate of timeouts opens the next attempt. A seat may also leave
//! the first attempt without one, which only progress depends on.
//! `docs/proof.md` has the proof, and lists each departure from those papers.

use serde::{Deserialize, Serialize};

/// The BLAKE3 hash of a set of parcels. This is what seats vote on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

/// Counts the tries at one round, from zero. The papers say "round" or "view".
pub type Attempt = u32;

/// The kind of a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Step {
    /// This set would do.
    Prevote,
    /// I am locked on this set.
    Precommit,
    /// This attempt has taken too long. It binds the seat to nothing.
    Timeout,
}

/// How well a seat remembers what it has voted in a round. Each vote signs this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Memory {
    /// No earlier run of the seat can have voted in the round.
    Sure,
    /// An earlier run may have, and the log says how. That has been checked, or else the council bears
    /// the risk that it is an old copy.
    Restarted,
    /// An earlier run may have. The log says how unless it is an old copy, which nothing rules out.
    Doubtful,
    /// An earlier run may have, and the log is known not to say how.
    Blank,
}

impl Memory {
    /// From the best to the worst.
    pub const ALL: [Self; 4] = [Self::Sure, Self::Restarted, Self::Doubtful, Self::Blank];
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

    /// Whether votes of these memories, one from each of some seats, are a certificate.
    pub fn is_quorum(self, votes: impl Iterator<Item = Memory>) -> bool {
        let (mut sure, mut undoubted, mut logged, mut all) = (0, 0, 0, 0);
        for memory in votes {
            sure += usize::from(memory == Memory::Sure);
            undoubted += usize::from(memory <= Memory::Restarted);
            logged += usize::from(memory != Memory::Blank);
            all += 1;
        }
        // Blank seats stand in for others only when there is nobody left to wait for.
        sure >= self.quorum()
            || (undoubted >= self.quorum() && logged >= self.grown_quorum())
            || logged >= self.wary_quorum()
            || (all == self.seats && logged >= self.blocking())
    }
}

/// A set with a certificate of prevotes, and the attempt of that certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Certified {
    /// The certificate's attempt.
    pub attempt: Attempt,
    /// The set.
    pub digest: Digest,
}

/// What one seat has promised about one round. It must be on disk before [`Voter::votes`] are sent.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Voter {
    attempt: Attempt,
    /// Its prevote in `attempt`.
    prevote: Option<Digest>,
    /// Its latest precommit.
    lock: Option<Certified>,
}

impl Voter {
    /// The attempt that it is in. It casts no new vote in an earlier one.
    pub fn attempt(&self) -> Attempt {
        self.attempt
    }

    /// Whether it has precommitted in this attempt.
    pub fn has_precommitted(&self) -> bool {
        self.lock.is_some_and(|lock| lock.attempt == self.attempt)
    }

    /// Whether it has yet to vote in this attempt.
    pub fn is_undecided(&self) -> bool {
        self.prevote.is_none() && !self.has_precommitted()
    }

    /// Rule 3: whether its lock lets it prevote a set, which was `certified` in that attempt if any.
    pub fn accepts(&self, digest: Digest, certified: Option<Attempt>) -> bool {
        self.lock.is_none_or(|lock| {
            let is_later = |attempt| lock.attempt < attempt && attempt < self.attempt;
            lock.digest == digest || certified.is_some_and(is_later)
        })
    }

    /// Rule 1: prevotes a set, unless it has voted in this attempt or its lock forbids that.
    pub fn prevote(&mut self, digest: Digest, certified: Option<Attempt>) {
        if self.is_undecided() && self.accepts(digest, certified) {
            self.prevote = Some(digest);
        }
    }

    /// Rule 2: takes a certificate of prevotes.
    pub fn on_prevotes(&mut self, certified: Certified) {
        self.enter(certified.attempt);
        if certified.attempt == self.attempt && !self.has_precommitted() {
            self.lock = Some(certified);
        }
    }

    /// Whether it has cast such a vote, or has gone too far since to tell. Timeouts leave no trace.
    pub fn may_have_cast(&self, attempt: Attempt, step: Step) -> bool {
        match step {
            Step::Prevote => (self.attempt, self.prevote.is_some()) >= (attempt, true),
            Step::Precommit => self.lock.is_some_and(|lock| lock.attempt >= attempt),
            Step::Timeout => true,
        }
    }

    /// Takes a certificate of timeouts.
    pub fn on_timeouts(&mut self, attempt: Attempt) {
        self.enter(attempt.saturating_add(1));
    }

    /// Goes on to attempt 1 with no certificate.
    pub fn leave_first_attempt(&mut self) {
        self.enter(1);
    }

    fn enter(&mut self, attempt: Attempt) {
        if attempt > self.attempt {
            (self.attempt, self.prevote) = (attempt, None);
        }
    }

    /// The votes that it stands by: its prevote in this attempt, and its latest precommit.
    pub fn votes(&self) -> impl Iterator<Item = (Attempt, Step, Digest)> + use<> {
        let prevote = self.prevote.map(|digest| (self.attempt, Step::Prevote, digest));
        let precommit = self.lock.map(|lock| (lock.attempt, Step::Precommit, lock.digest));
        prevote.into_iter().chain(precommit)
    }
}
