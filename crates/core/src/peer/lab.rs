//! Hooks for the lab's faults and simulations. Players' programs never call them.

use std::sync::Arc;

use super::{Peer, Replica};
use crate::chain::change::{Change, Slot};
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{Parcel, ParcelId, ParcelSet, attempt_of};
use crate::net::clock::ClockJump;
use crate::order::tiebreak::Tiebreak;
use crate::store::record::{Checkpoint, Record};
use crate::types::{Contact, PeerId, Position, Round, Time, World};

/// Where a peer stands. Whoever modifies a peer knows this much.
#[derive(Clone, Copy, Debug)]
pub struct Bearings {
    /// The round under way.
    pub round: Round,
    /// The last round applied.
    pub head: Round,
    /// The last position in it.
    pub position: Position,
    /// The sequence number that its next sealed parcel must have.
    pub sequence: u16,
    /// How many voters the world has.
    pub voters: usize,
}

impl Peer {
    /// Where it stands, once it is on the roster.
    pub fn bearings(&self, now: Time) -> Option<Bearings> {
        let Replica { ledger, clock, .. } = self.replica.as_ref()?;
        Some(Bearings {
            round: clock.read(self.timer.corrected(now)).0,
            head: ledger.head,
            position: ledger.position,
            voters: ledger.voters(),
            sequence: ledger.account(self.slot_of(self.me)?).sequence,
        })
    }

    /// A member's short name.
    pub fn slot_of(&self, member: PeerId) -> Option<Slot> {
        Some(self.replica.as_ref()?.ledger.roster.find(member)?.0)
    }

    /// Signs a suggestion in place of this peer's own of that name, of the parcels that `keep` picks.
    pub fn suggest(
        &self,
        round: Round,
        name: ParcelId,
        keep: impl Fn(&Parcel) -> bool,
    ) -> Vec<Arc<Parcel>> {
        let sign = || {
            let Replica { ledger, window, .. } = self.replica.as_ref()?;
            let mut parcels = window.open(round)?.pool.snapshot().parcels().to_vec();
            parcels.retain(|parcel| keep(parcel));
            let set = ParcelSet::from(parcels);
            let named = (set.digest(&ledger.terms(round)?.salt), &set);
            let tiebreak = Tiebreak::new(ledger, round, attempt_of(name)?);
            Some(tiebreak.sign(ledger, &self.identity, (round, name.slot), named))
        };
        sign().unwrap_or_default()
    }

    /// Whether its accusation of a member would count, or `None` unless it is a voter that stays.
    pub fn may_accuse(&self, accused: Slot) -> Option<bool> {
        let ledger = &self.replica.as_ref()?.ledger;
        let (roster, round) = (&ledger.roster, ledger.head + 1);
        let (slot, me) = roster.find(self.me)?;
        let jurors = roster.neighbours(Some(accused), round, ledger.voters());
        (me.is_active(round) && me.until.is_none()).then(|| jurors.contains(&slot))
    }

    /// Publishes a change to the roster, whether or not it has cause.
    pub fn publish_change(&mut self, now: Time, change: Change) {
        self.wake(now);
        if let Some(replica) = &self.replica {
            self.publisher.change(replica.clock.read(self.net.now), change);
        }
    }

    /// Seals empty rounds on nobody's vote.
    pub fn forge_rounds(&mut self, now: Time, rounds: u64) {
        self.wake(now);
        (0..rounds).for_each(|_| self.deliver(Arc::new(Vec::new().into())));
    }

    /// Whether it has been live in this run, and is now being taken off the roster against its will.
    pub fn is_evicted(&self) -> bool {
        let me = self.replica.as_ref().and_then(|replica| replica.ledger.roster.find(self.me));
        self.has_been_live
            && !self.membership.leaving
            && me.is_none_or(|(_, me)| me.until.is_some())
    }

    /// Moves the logical clock.
    pub fn jump_clock(&mut self, now: Time, jump: ClockJump) {
        self.wake(now);
        if let Some(replica) = &mut self.replica {
            replica.clock.jump(self.net.now, jump);
        }
    }

    /// The peers that this one has links to.
    pub fn view(&self) -> Vec<PeerId> {
        self.net.links().map(|(_, link)| link.peer).collect()
    }

    /// The voters of a round, or none unless the round is open here.
    pub fn voters(&self, round: Round) -> Vec<PeerId> {
        let ledger = self.replica.as_ref().map(|replica| &replica.ledger);
        let open = ledger.filter(|ledger| ledger.terms(round).is_some());
        open.map_or(Vec::new(), |ledger| ledger.roster.voters(round).collect())
    }

    /// Whether it has taken its disk's word for how it voted, because the world needed it.
    pub fn trusts_its_disk(&self) -> bool {
        self.fence.is_trusting()
    }

    /// One log for each member of a world that was founded with them all. They start as if after a
    /// power cut, and are live some 70 rounds later.
    pub fn genesis(world: &World, members: &[Contact], seed: [u8; 32]) -> Vec<Vec<Record>> {
        let ledger = Arc::new(Ledger::founded(world, members, &seed));
        vec![vec![Record::Checkpoint(Arc::new(Checkpoint::bare(ledger)))]; members.len()]
    }
}
