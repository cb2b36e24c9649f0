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
//!
//! A round can also be sealed by its first prevotes, as in Fast Byzantine Paxos (Martin and Alvisi, 2006).
//! Those count toward a certificate all the same, so the two ways race.
//!
//! 5. A seat may *back* the set that it prevotes in attempt 0. While it is in that attempt it may also
//!    *hold* that set, once it has it on disk.
//! 6. The prevotes of nearly all seats are a *fast proof*, if all back the set and a quorum hold it.
//! 7. A seat that holds a set and has no lock prevotes no other, until it sees a certificate of prevotes for
//!    another, or a *release*: so many seats' word that they do not back it that it can have no fast proof.
//!
//! `docs/proof.md` has the proof, and lists each departure from those papers.

use serde::{Deserialize, Serialize};

/// The BLAKE3 hash of a set of parcels. This is what seats vote on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// The hash of no set.
    pub const NONE: Self = Self([0xff; 32]);
}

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
    /// I back no set but this one, and never will.
    Release,
    /// Nobody signs this. It marks a sum of prevotes as a fast proof.
    Fast,
}

impl Step {
    /// The step that the signers of a sum with this one have signed.
    pub fn signed(self) -> Self {
        if self == Self::Fast { Self::Prevote } else { self }
    }

    /// Whether a vote of this step for `digest` shows that its seat will never back `backed`.
    pub fn dissents(self, attempt: Attempt, digest: Digest, backed: Digest) -> bool {
        digest != backed && (self == Self::Release || (self, attempt) == (Self::Prevote, 0))
    }
}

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
    pub fn fast_quorum(self) -> usize {
        let shared = self.seats + self.liars + 1;
        let for_undoubted = (shared + self.rollbacks).saturating_sub(self.quorum().div_ceil(2));
        let for_doubtful = self.quorum() + self.wary_quorum() / 2;
        let for_blank = shared.saturating_sub(self.blocking().div_ceil(2));
        for_undoubted.max(for_doubtful).max(for_blank)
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

    /// Rule 7: whether the seats that [dissent](Step::dissents) from a set are a release of it. They then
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

    /// Whether these votes are a certificate of this step.
    pub fn certify(self, step: Step, votes: Turnout) -> bool {
        match step {
            Step::Prevote | Step::Precommit | Step::Timeout => self.is_quorum(votes),
            Step::Fast => self.is_fast(votes),
            Step::Release => false,
        }
    }

    fn by_memory(votes: Turnout) -> [usize; 4] {
        [Memory::Sure, Memory::Restarted, Memory::Doubtful, Memory::Blank]
            .map(|it| votes.at_least(it))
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

/// What limits a seat's later votes. Older logs have an `Option<Certified>` here, so the first two keep their places.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
enum Promise {
    #[default]
    Free,
    /// Its latest precommit.
    Locked(Certified),
    Backs(Digest),
    Holds(Digest),
}

/// What one seat has promised about one round. It must be on disk before [`Voter::votes`] are sent.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Voter {
    attempt: Attempt,
    /// Its prevote in `attempt`.
    prevote: Option<Digest>,
    promise: Promise,
}

impl Voter {
    /// The attempt that it is in. It casts no new vote in an earlier one.
    pub fn attempt(&self) -> Attempt {
        self.attempt
    }

    fn lock(&self) -> Option<Certified> {
        if let Promise::Locked(lock) = self.promise { Some(lock) } else { None }
    }

    /// The set that it backs, unless it is locked or has been released.
    pub fn backed(&self) -> Option<Digest> {
        match self.promise {
            Promise::Backs(digest) | Promise::Holds(digest) => Some(digest),
            Promise::Free | Promise::Locked(_) => None,
        }
    }

    /// That set, if it also holds it.
    pub fn held(&self) -> Option<Digest> {
        if let Promise::Holds(digest) = self.promise { Some(digest) } else { None }
    }

    /// Whether it has precommitted in this attempt.
    pub fn has_precommitted(&self) -> bool {
        self.lock().is_some_and(|lock| lock.attempt == self.attempt)
    }

    /// Whether it has yet to vote in this attempt.
    pub fn is_undecided(&self) -> bool {
        self.prevote.is_none() && !self.has_precommitted()
    }

    /// Rules 3 and 7: whether it is free to prevote a set, which was `certified` in that attempt if any.
    pub fn accepts(&self, digest: Digest, certified: Option<Attempt>) -> bool {
        match self.promise {
            Promise::Free | Promise::Backs(_) => true,
            Promise::Holds(held) => held == digest,
            Promise::Locked(lock) => {
                let is_later = |attempt| lock.attempt < attempt && attempt < self.attempt;
                lock.digest == digest || certified.is_some_and(is_later)
            }
        }
    }

    /// Rule 1: prevotes a set, unless it has voted in this attempt or is not free to.
    pub fn prevote(&mut self, digest: Digest, certified: Option<Attempt>) {
        if self.is_undecided() && self.accepts(digest, certified) {
            self.prevote = Some(digest);
        }
    }

    /// Rule 5: prevotes a set and backs it, if that is its first step in the round.
    pub fn back(&mut self, digest: Digest) {
        if *self == Self::default() {
            (self.prevote, self.promise) = (Some(digest), Promise::Backs(digest));
        }
    }

    /// Rule 5: holds a set if it backs that, and is still in attempt 0.
    pub fn hold(&mut self, digest: Digest) {
        if self.attempt == 0 && self.promise == Promise::Backs(digest) {
            self.promise = Promise::Holds(digest);
        }
    }

    /// Rule 7: takes a release of a set.
    pub fn on_release(&mut self, digest: Digest) {
        if self.backed() == Some(digest) {
            self.promise = Promise::Free;
        }
    }

    /// Rules 2 and 7: takes a certificate of prevotes.
    pub fn on_prevotes(&mut self, certified: Certified) {
        self.enter(certified.attempt);
        if certified.attempt == self.attempt && !self.has_precommitted() {
            self.promise = Promise::Locked(certified);
        } else if self.backed().is_some_and(|backed| backed != certified.digest) {
            self.promise = Promise::Free;
        }
    }

    /// Whether it has cast such a vote, or has gone too far since to tell. Timeouts and releases leave no trace.
    pub fn may_have_cast(&self, attempt: Attempt, step: Step) -> bool {
        match step {
            Step::Prevote | Step::Fast => (self.attempt, self.prevote.is_some()) >= (attempt, true),
            Step::Precommit => self.lock().is_some_and(|lock| lock.attempt >= attempt),
            Step::Timeout | Step::Release => true,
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
        let precommit = self.lock().map(|lock| (lock.attempt, Step::Precommit, lock.digest));
        prevote.into_iter().chain(precommit)
    }

    /// What a seat of this `memory` signs with one of those votes.
    pub fn claim(&self, vote: (Attempt, Step, Digest), memory: Memory) -> Memory {
        let is_for = |digest| memory == Memory::Sure && vote == (0, Step::Prevote, digest);
        match self.promise {
            Promise::Holds(digest) if is_for(digest) => Memory::Holding,
            Promise::Backs(digest) if is_for(digest) => Memory::Backing,
            _ => memory,
        }
    }

    /// The vote with which it releases all sets but its own, once it can back no other. A locked seat needs
    /// none, since it has a certificate to show.
    pub fn release(&self) -> Option<(Attempt, Step, Digest)> {
        let vote = (self.attempt, Step::Release, self.backed().unwrap_or(Digest::NONE));
        (*self != Self::default() && self.lock().is_none()).then_some(vote)
    }
}
