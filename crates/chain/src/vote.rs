//! The rules by which a council agrees on one round: when a seat may vote, and what a quorum is.
//!
//! Everything that safety rests on is in this file and in `vote/quorums.rs`. They have no time, no network and no signatures,
//! so a model checker can run them as they ship.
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
//! A round can also be sealed by its first prevotes. Those count toward a certificate all the same, so the two ways race.
//!
//! 5. A seat may *back* the set that it prevotes in attempt 0. While it is in that attempt it may also
//!    *hold* that set, once it has it on disk.
//! 6. The prevotes of nearly all seats are a *fast proof*, if all back the set and a quorum hold it.
//! 7. A seat that holds a set and has no lock prevotes no other, until it sees a certificate of prevotes for
//!    another, or a *release*: so many seats' word that they do not back it that it can have no fast proof.
//!
//! `docs/proof.md` has the proof, and lists each departure from those papers.

mod quorums;

use serde::{Deserialize, Serialize};

pub use self::quorums::{Memory, Thresholds, Turnout};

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

    /// Whether these votes are a certificate of this step.
    pub fn is_certified(self, council: Thresholds, votes: Turnout) -> bool {
        match self {
            Self::Prevote | Self::Precommit | Self::Timeout => council.is_quorum(votes),
            Self::Fast => council.is_fast(votes),
            Self::Release => false,
        }
    }

    /// Whether a vote of this step for `digest` shows that its seat will never back `backed`.
    pub fn dissents(self, attempt: Attempt, digest: Digest, backed: Digest) -> bool {
        digest != backed && (self == Self::Release || (self, attempt) == (Self::Prevote, 0))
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

    /// What a seat of this `memory` signs with one of those votes, or with its release. Only one of its runs is sure in a
    /// round, and no other backs a set. So a log that names that set is right about it, however old it is.
    pub fn claim(&self, vote: (Attempt, Step, Digest), memory: Memory) -> Memory {
        let is_for = |digest| memory == Memory::Sure && vote == (0, Step::Prevote, digest);
        match self.promise {
            Promise::Holds(digest) if is_for(digest) => Memory::Holding,
            Promise::Backs(digest) if is_for(digest) => Memory::Backing,
            // This counts as sure, and tells a collector that the seat needs a release itself.
            Promise::Holds(digest) if (vote.1, vote.2) == (Step::Release, digest) => {
                Memory::Holding
            }
            Promise::Backs(digest) if (vote.1, vote.2) == (Step::Release, digest) => Memory::Sure,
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::codec::pack;

    #[test]
    fn stored_votes_and_signed_memories_keep_their_bytes() {
        let (digest, mut voter) = (Digest([7; 32]), Voter::default());
        voter.prevote(digest, None);
        assert_eq!(pack(&voter), pack(&(0u32, Some(digest), None::<Certified>)));
        let lock = Certified { attempt: 2, digest };
        voter.on_prevotes(lock);
        assert_eq!(pack(&voter), pack(&(2u32, None::<Digest>, Some(lock))));
        assert_eq!(Memory::ALL.map(|it| pack(&it)[0]), [4, 5, 0, 1, 2, 3]);
        assert!(Memory::ALL.is_sorted());
    }
}
