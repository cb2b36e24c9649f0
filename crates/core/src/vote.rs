//! The rules by which a council agrees on one round: when a seat may vote, and what a quorum is.
//!
//! Every voting rule that safety rests on is in this file. It has no time, no network and no
//! signatures, so a model checker can run it as it ships. Safety also needs the draw of the council
//! (`chain/draw.rs`), the fence (`council/fence.rs`) and votes that are synced (`io/durable.rs`).
//!
//! The protocol is Tendermint's (Buchman, Kwon and Milosevic, arXiv:1807.04938). A round is decided
//! in *attempts* of two steps. A quorum's votes for one thing are a *certificate*.
//!
//! 1. In each attempt a seat *prevotes* at most one set of parcels.
//! 2. On a certificate of prevotes, a seat that is not past its attempt *locks* on that set, and
//!    *precommits* it.
//! 3. A locked seat prevotes another set only if that one has a certificate of prevotes from the
//!    lock's attempt or a later one. Only a council with more liars than it tolerates certifies two
//!    sets in one attempt.
//! 4. A certificate of precommits is a *proof*: it seals the round.
//!
//! Attempts end as in HotStuff-2 (Malkhi and Nayak, ePrint 2023/397): a seat that has waited long
//! enough signs a *timeout*, and a certificate of timeouts opens the next attempt.
//! `docs/guarantees.md` has the proof, and lists each departure from those papers.

use serde::{Deserialize, Serialize};

/// The BLAKE3 hash of a set of parcels. This is what seats vote on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

/// The number of an attempt to seal one round, counted from zero. The papers call an attempt a
/// "round" or a "view".
pub type Attempt = u32;

/// The kind of a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Step {
    /// The seat finds this set acceptable.
    Prevote,
    /// The seat has seen a quorum prevote this set, and is locked on it.
    Precommit,
    /// The seat has waited too long in this attempt. A timeout binds the seat to nothing.
    Timeout,
}

/// How well a seat remembers its own votes in a round, given that it may have restarted. Each
/// vote's signature covers this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Memory {
    /// The seat cannot have voted in this round before its last restart.
    Sure,
    /// The seat may have voted in this round before it restarted. Its log records those votes,
    /// unless the log was restored from an old copy.
    Restarted,
    /// The seat may have voted in this round before it restarted, and knows that its log does not
    /// record those votes.
    Blank,
}

/// The numbers from which a council's quorums follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Thresholds {
    /// How many seats there are: n.
    pub seats: usize,
    /// How many seats may be Byzantine: f.
    pub liars: usize,
    /// How many seats may have restarted from an old copy of their logs without knowing it: r.
    pub rollbacks: usize,
}

impl Thresholds {
    /// The quorum q: the fewest seats such that any two groups of that size have an honest seat in
    /// common.
    pub fn quorum(self) -> usize {
        (self.seats + self.liars) / 2 + 1
    }

    /// The fewest seats that have an honest seat in common with every quorum.
    fn blocking(self) -> usize {
        (self.seats + self.liars + 1).saturating_sub(self.quorum())
    }

    /// The larger quorum that is needed when restarted seats are counted. It overlaps every other
    /// quorum in an honest seat whose log was not rolled back, or else it is the whole council.
    pub fn grown_quorum(self) -> usize {
        (self.blocking() + self.rollbacks).clamp(self.quorum().min(self.seats), self.seats)
    }

    /// Whether some votes are enough for a certificate. Each item is the `Memory` of a different
    /// seat.
    pub fn is_quorum(self, votes: impl Iterator<Item = Memory>) -> bool {
        let (mut sure, mut logged, mut all) = (0, 0, 0);
        for memory in votes {
            sure += usize::from(memory == Memory::Sure);
            logged += usize::from(memory != Memory::Blank);
            all += 1;
        }
        // Seats that have lost the log of their earlier votes count only when every seat has voted,
        // so that nobody is left to wait for.
        sure >= self.quorum()
            || logged >= self.grown_quorum()
            || (all == self.seats && logged >= self.blocking())
    }
}

/// A set with a certificate of prevotes, and the attempt of that certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Certified {
    /// The certificate's attempt.
    pub attempt: Attempt,
    /// The digest of the set.
    pub digest: Digest,
}

/// What one seat has promised about one round. It must be on disk before [`Voter::votes`] are sent.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Voter {
    attempt: Attempt,
    /// The seat's prevote in `attempt`.
    prevote: Option<Digest>,
    /// The seat's latest precommit, which is also its lock.
    lock: Option<Certified>,
}

impl Voter {
    /// The seat's current attempt. The seat casts no new vote in an earlier attempt.
    pub fn attempt(&self) -> Attempt {
        self.attempt
    }

    /// Whether the seat has precommitted in its current attempt.
    pub fn has_precommitted(&self) -> bool {
        self.lock.is_some_and(|lock| lock.attempt == self.attempt)
    }

    /// Whether the seat has yet to vote in its current attempt.
    pub fn is_undecided(&self) -> bool {
        self.prevote.is_none() && !self.has_precommitted()
    }

    /// Rule 3 of this module: whether the seat's lock lets it prevote a set. `certified` is the
    /// attempt in which the set got a certificate of prevotes, if it has one.
    pub fn accepts(&self, digest: Digest, certified: Option<Attempt>) -> bool {
        self.lock.is_none_or(|lock| {
            let is_as_late = |attempt| lock.attempt <= attempt && attempt < self.attempt;
            lock.digest == digest || certified.is_some_and(is_as_late)
        })
    }

    /// Rule 1 of this module: prevotes a set, unless the seat has already voted in this attempt or
    /// its lock forbids the set.
    pub fn prevote(&mut self, digest: Digest, certified: Option<Attempt>) {
        if self.is_undecided() && self.accepts(digest, certified) {
            self.prevote = Some(digest);
        }
    }

    /// Rule 2 of this module: on a certificate of prevotes, locks on its set and precommits it,
    /// unless the seat is past that attempt or has already precommitted in it.
    pub fn on_prevotes(&mut self, certified: Certified) {
        self.enter(certified.attempt);
        if certified.attempt == self.attempt && !self.has_precommitted() {
            self.lock = Some(certified);
        }
    }

    /// On a certificate of timeouts for `attempt`, moves on to the next attempt, unless the seat is
    /// already further.
    pub fn on_timeouts(&mut self, attempt: Attempt) {
        self.enter(attempt.saturating_add(1));
    }

    fn enter(&mut self, attempt: Attempt) {
        if attempt > self.attempt {
            (self.attempt, self.prevote) = (attempt, None);
        }
    }

    /// The votes that the seat may send: its prevote in the current attempt, and its latest
    /// precommit.
    pub fn votes(&self) -> impl Iterator<Item = (Attempt, Step, Digest)> + use<> {
        let prevote = self.prevote.map(|digest| (self.attempt, Step::Prevote, digest));
        let precommit = self.lock.map(|lock| (lock.attempt, Step::Precommit, lock.digest));
        prevote.into_iter().chain(precommit)
    }
}
