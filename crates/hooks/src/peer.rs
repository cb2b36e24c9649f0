//! Shows a peer's state, and makes a peer do what only a modified client would.

use std::sync::Arc;

use murmuration_core::internals::{
    Choice, Ledger, ParcelSet, Replica, attempt_of, sign_suggestion,
};
use murmuration_core::vote::{Memory, Step};
use murmuration_core::wire::{Change, ParcelId, Signer, Statement, Sum};
use murmuration_core::{Contact, Parcel, Peer, PeerId, Round, Time};

/// A fault that moves a peer's logical clock by this many microseconds, or as far as the clock goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockJump(pub i64);

/// A read-only view of a peer's state.
pub struct Inspection<'a> {
    /// The peer's own ID.
    pub me: PeerId,
    /// The ledger at the peer's head.
    pub ledger: &'a Ledger,
    /// Whether the peer has been live since it started.
    pub has_been_live: bool,
    /// Whether its player has quit.
    pub is_leaving: bool,
    /// Whether it has the next round's proof, and still lacks the set that the proof seals.
    pub lacks_a_sealed_set: bool,
}

/// The methods that the lab adds to [`Peer`].
pub trait Hooks {
    /// Tells a peer that has just started from [`genesis`](crate::genesis) that it has never run before.
    fn assume_first_run(&mut self);

    /// Shows the peer's state, once the peer has a ledger.
    fn inspect(&self) -> Option<Inspection<'_>>;

    /// The round that is under way by the peer's logical clock.
    fn round_at(&self, now: Time) -> Option<Round>;

    /// The processor time that the peer's signatures on votes would have taken on a busy machine.
    fn signature_us(&self) -> u64;

    /// The member at which the owner made the latest recovery that this peer has heard of.
    fn recovered_at(&self) -> Option<Contact>;

    /// Describes this peer's part in the vote on the next round, for someone who is debugging it.
    fn describe_vote(&self) -> Option<String>;

    /// Whether the flood guard would refuse to spread a parcel of this name and size.
    fn bars(&self, round: Round, name: ParcelId, bytes: usize) -> bool;

    /// Throws the logical clock off.
    fn jump_clock(&mut self, now: Time, jump: ClockJump);

    /// Publishes a change to the roster, whether or not the peer has cause.
    fn publish_change(&mut self, now: Time, change: Change);

    /// Signs any statement about an open round with this peer's seat, whatever the seat has promised.
    fn sign_vote(&self, statement: Statement, memory: Memory) -> Option<Sum>;

    /// Signs a second version of this peer's suggestion `name`, with only the parcels that `keep` picks.
    fn suggest(
        &self,
        round: Round,
        name: ParcelId,
        keep: impl Fn(&Parcel) -> bool,
    ) -> Option<Vec<Arc<Parcel>>>;

    /// Seals the next round as empty on this peer's signature alone, as if that were a proof.
    fn forge_round(&mut self, now: Time);
}

impl Hooks for Peer {
    fn assume_first_run(&mut self) {
        self.voting.fence.lift();
    }

    fn inspect(&self) -> Option<Inspection<'_>> {
        let Replica { ledger, window, .. } = self.replica.as_ref()?;
        let lacks_a_sealed_set = window.next().proof.is_some() && window.next().outcome().is_none();
        let (has_been_live, is_leaving) = (self.membership.has_been_live, self.membership.leaving);
        Some(Inspection { me: self.net.me, ledger, has_been_live, is_leaving, lacks_a_sealed_set })
    }

    fn round_at(&self, now: Time) -> Option<Round> {
        Some(self.replica.as_ref()?.clock.read(self.net.timer.corrected(now)).0)
    }

    fn signature_us(&self) -> u64 {
        self.voting.notary.spent_us
    }

    fn recovered_at(&self) -> Option<Contact> {
        Some(self.histories().get(self.histories().latest())?.application.contact)
    }

    fn describe_vote(&self) -> Option<String> {
        let open = self.replica.as_ref()?.window.next();
        let votes = open.seat.as_ref().map(|seat| Vec::from_iter(seat.voter().votes()));
        let (memory, attempt) = (self.voting.fence.memory(open.round), open.attempt());
        let proof = open.proof.as_ref().map(|proof| proof.statement.digest);
        Some(format!("memory {memory:?}, attempt {attempt}, votes {votes:x?}, proof {proof:x?}"))
    }

    fn bars(&self, round: Round, name: ParcelId, bytes: usize) -> bool {
        let guard = &self.spread.flood_guard;
        self.ledger().is_some_and(|ledger| guard.bars(ledger, round, name, bytes))
    }

    fn jump_clock(&mut self, now: Time, jump: ClockJump) {
        self.wake(now);
        if let Some(Replica { clock, .. }) = &mut self.replica {
            let zero = -(self.net.now.0 as i64);
            clock.offset = clock.offset.saturating_add(jump.0).clamp(zero, i64::MAX / 2);
        }
    }

    fn publish_change(&mut self, now: Time, change: Change) {
        self.wake(now);
        if let Some(replica) = &self.replica {
            self.publisher.change(replica.clock.read(self.net.now), change);
        }
    }

    fn sign_vote(&self, statement: Statement, memory: Memory) -> Option<Sum> {
        let replica = self.replica.as_ref()?;
        let seat =
            replica.council(replica.window.open(statement.round)?.round).seat_of(self.net.me)?;
        let secret = self.membership.identity.vote_secret()?;
        Some(self.voting.notary.clone().sign(secret, statement, Signer { memory, times: 1, seat }))
    }

    fn suggest(
        &self,
        round: Round,
        name: ParcelId,
        keep: impl Fn(&Parcel) -> bool,
    ) -> Option<Vec<Arc<Parcel>>> {
        let Replica { ledger, window, .. } = self.replica.as_ref()?;
        let mut parcels = window.open(round)?.pool.snapshot().parcels().to_vec();
        parcels.retain(|parcel| keep(parcel));
        let choice = Choice::Set(Arc::new(ParcelSet::from(parcels)));
        let place = (round, attempt_of(name)?, name.slot);
        Some(sign_suggestion(ledger, &self.membership.identity, place, &choice))
    }

    fn forge_round(&mut self, now: Time) {
        self.wake(now);
        let Some(Replica { ledger, .. }) = &self.replica else { return };
        let (round, step, digest) = (ledger.head + 1, Step::Precommit, ParcelSet::EMPTY);
        let anchor = ledger.term(round).anchor;
        let statement = Statement { round, whole_batch: false, attempt: 0, step, digest, anchor };
        self.deliver(Arc::default(), self.sign_vote(statement, Memory::Sure).map(Arc::new));
    }
}
