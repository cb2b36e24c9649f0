//! Hooks for the lab's faults and simulations. Players' programs never call them.

use std::sync::Arc;

use super::Peer;
use crate::chain::change::{Change, Line, Slot};
use crate::chain::council::Council;
use crate::chain::ledger::Ledger;
use crate::chain::memo::Shared;
use crate::chain::parcel::{Item, Parcel, ParcelId, ParcelSet};
use crate::chain::proof::{Proof, Sealed};
use crate::chain::sum::{Signer, Span, Statement, Sum};
use crate::council::suggestion;
use crate::council::suggestion::{Choice, attempt_of};
use crate::net::clock::ClockJump;
use crate::peer::config::{Config, RecoverError};
use crate::store::record::{Checkpoint, Record};
use crate::types::codec::{prefix, unpack};
use crate::types::{
    CheckpointId, Contact, LedgerVersion, PeerId, Position, Round, Time, VoteKey, World,
};
use crate::vote::{Digest, Memory, Step, Thresholds};

/// One of the members that a test's world is founded with, and the line that the roster lists for it.
pub type Founder = (Contact, VoteKey, Line);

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
    /// How many members the world has.
    pub members: usize,
}

impl Peer {
    /// Names no mark between the founding's and `next`, like a peer whose ledger has run out of room for them.
    pub fn forget_marks(&mut self, next: Round) {
        self.replica.iter_mut().for_each(|it| it.forget_marks(next));
    }

    /// As [`Peer::new`], with a simulation's memo and its way to sign votes.
    pub fn simulated(
        config: Config,
        shared: Shared,
        recovered: Vec<Record>,
        seed: [u8; 32],
        now: Time,
    ) -> Result<Self, RecoverError> {
        Self::start(config, (shared, LedgerVersion::NEWEST), recovered, seed, now)
    }

    /// The same, as a release that knows no later version than this, and so keeps its world there.
    pub fn knowing(
        newest: LedgerVersion,
        config: Config,
        shared: Shared,
        recovered: Vec<Record>,
        seed: [u8; 32],
        now: Time,
    ) -> Result<Self, RecoverError> {
        Self::start(config, (shared, newest), recovered, seed, now)
    }

    /// The same, as a later release that knows [`LedgerVersion::NEXT`] too.
    pub fn updated(
        config: Config,
        shared: Shared,
        recovered: Vec<Record>,
        seed: [u8; 32],
        now: Time,
    ) -> Result<Self, RecoverError> {
        Self::start(config, (shared, LedgerVersion::NEXT), recovered, seed, now)
    }

    /// The same, as the release that knows [`LedgerVersion::V1`] at most, and so keeps its world there.
    pub fn outdated(
        config: Config,
        shared: Shared,
        recovered: Vec<Record>,
        seed: [u8; 32],
        now: Time,
    ) -> Result<Self, RecoverError> {
        Self::start(config, (shared, LedgerVersion::V1), recovered, seed, now)
    }

    /// Has it ask for rounds to end early, or not, whatever the default is.
    pub fn end_rounds_early(&mut self, is_on: bool) {
        self.cx.ends_early = is_on;
    }

    /// Has it go on as before when it sees votes of its key that it has not cast.
    pub fn be_liar(&mut self) {
        self.restart.be_liar();
    }

    /// Where it stands, once it is on the roster.
    pub fn bearings(&self, now: Time) -> Option<Bearings> {
        let replica = self.replica.as_ref()?;
        let (ledger, clock) = (replica.ledger(), replica.clock());
        Some(Bearings {
            round: clock.read(self.neighbourhood.timer().corrected(now)).0,
            head: ledger.head,
            position: ledger.position,
            members: ledger.members(),
            sequence: ledger.account(self.slot_of(self.cx.me)?).sequence,
        })
    }

    /// A member's short name.
    pub fn slot_of(&self, member: PeerId) -> Option<Slot> {
        Some(self.ledger()?.roster.find(member)?.0)
    }

    /// Signs a suggestion in place of this peer's own of that name, of the parcels that `keep` picks.
    pub fn suggest(
        &self,
        round: Round,
        name: ParcelId,
        keep: impl Fn(&Parcel) -> bool,
    ) -> Vec<Arc<Parcel>> {
        let sign = || {
            let replica = self.replica.as_ref()?;
            let (ledger, window) = (replica.ledger(), replica.window());
            let mut parcels = window.open(round)?.pool.snapshot().parcels().to_vec();
            parcels.retain(|parcel| keep(parcel));
            let choice = Choice::Set(Arc::new(ParcelSet::from(parcels)));
            let place = (round, attempt_of(name)?, name.slot);
            Some(suggestion::sign(ledger, &self.cx.identity, place, &choice))
        };
        sign().unwrap_or_default()
    }

    /// Whether its accusation of a member would count, or `None` unless it is a member that stays.
    pub fn may_accuse(&self, accused: Slot) -> Option<bool> {
        let ledger = self.ledger()?;
        let (roster, round) = (&ledger.roster, ledger.head + 1);
        let (slot, me) = roster.find(self.cx.me)?;
        let neighbours = roster.watchers(accused, round);
        (me.is_active(round) && me.until.is_none()).then(|| neighbours.contains(&slot))
    }

    /// Whether a parcel of this name and size would be spread, and would not have its publisher suspended.
    pub fn would_get_away_with(&self, round: Round, name: ParcelId, bytes: usize) -> bool {
        self.ledger().is_some_and(|ledger| {
            round <= ledger.head + crate::params::WINDOW
                && ledger.shares.may_publish(name.slot, round)
                && !self.spread.flood_guard().bars(ledger, round, name, bytes)
        })
    }

    /// Publishes a change to the roster, whether or not it has cause.
    pub fn publish_change(&mut self, now: Time, change: Change) {
        self.wake(now);
        if let Some(replica) = &self.replica {
            self.publishing.change(&self.cx, replica, [change]);
        }
    }

    /// What a client that is level with this peer would sign for: the scope, the history and the head.
    pub fn clients_view(&self) -> Option<([u8; 32], crate::types::HistoryId, Round)> {
        self.ledger().map(|it| (it.client_scope(), it.history(), it.head))
    }

    /// The ledger in a checkpoint.
    pub fn ledger_of(checkpoint: &Checkpoint) -> &Ledger {
        &checkpoint.ledger
    }

    /// Seals empty rounds on its own signature, as if that were a proof.
    pub fn forge_rounds(&mut self, now: Time, rounds: u64) {
        (0..rounds).for_each(|_| self.forge_round(now, Vec::new()));
    }

    /// The same for one round of any parcels.
    pub fn forge_round(&mut self, now: Time, parcels: Vec<Arc<Parcel>>) {
        self.wake(now);
        let Some(replica) = &self.replica else { return };
        let ledger = replica.ledger();
        let set = Arc::new(ParcelSet::from(parcels));
        let (round, step, digest) = (ledger.head + 1, Step::Precommit, set.digest());
        let anchor = ledger.term(round).anchor;
        let statement = Statement { round, span: Span::ONE, attempt: 0, step, digest, anchor };
        let proof = self.sign_vote(statement, Memory::Sure).and_then(|it| Proof::of(&Arc::new(it)));
        self.deliver(Sealed { set, proof });
    }

    /// Where the vote on the next round stands here, for whoever is debugging it.
    pub fn describe_vote(&self) -> String {
        let Some(replica) = &self.replica else { return String::new() };
        let (ledger, window) = (replica.ledger(), replica.window());
        let (open, short) = (window.next(), |digest: Digest| prefix::<2>(&digest.0));
        let votes = open.seat.iter().flat_map(|seat| seat.voter().votes());
        format!(
            "{:?}, seated {}, {:?}, attempt {}, votes {:x?}, {} parcels, proof {:x?}, has its set {}",
            ledger.term(open.round).council.thresholds(),
            open.seat.is_some(),
            self.memory(),
            open.attempt(),
            Vec::from_iter(votes.map(|(attempt, step, digest)| (attempt, step, short(digest)))),
            open.pool.count(),
            open.sealed().map(short),
            open.outcome().is_some(),
        )
    }

    /// Whether it has been live in this run.
    pub fn has_been_live(&self) -> bool {
        self.membership.has_been_live()
    }

    /// Whether it has been live in this run, and is now being taken off the roster against its will.
    pub fn is_evicted(&self) -> bool {
        let me = self.replica.as_ref().and_then(|replica| replica.ledger().roster.find(self.cx.me));
        self.membership.has_been_live()
            && !self.membership.is_leaving()
            && me.is_none_or(|(_, me)| me.until.is_some())
    }

    /// Moves the logical clock.
    pub fn jump_clock(&mut self, now: Time, jump: ClockJump) {
        self.wake(now);
        if let Some(replica) = &mut self.replica {
            replica.jump_clock(self.cx.net.now, jump);
        }
    }

    /// The peer at which the owner made the latest recovery that this one has heard of.
    pub fn recovered_at(&self) -> Option<Contact> {
        Some(
            self.recoveries
                .histories()
                .get(self.recoveries.histories().latest())?
                .application
                .contact,
        )
    }

    /// The peers that this one has links to.
    pub fn view(&self) -> Vec<PeerId> {
        self.cx.net.links().map(|(_, link)| link.peer).collect()
    }

    /// The councils that it knows of, from the next round's on, each with its members by seat.
    pub fn councils(&self) -> Vec<(Thresholds, Vec<PeerId>)> {
        let councils = self.replica.iter().flat_map(|replica| replica.ledger().councils());
        councils
            .map(|it| (it.thresholds(), (0..it.len() as u16).map(|seat| it.id(seat)).collect()))
            .collect()
    }

    /// How many members it knows of.
    pub fn members(&self) -> usize {
        self.replica.as_ref().map_or(0, |replica| replica.ledger().members())
    }

    fn council(&self, round: Round) -> Option<&Council> {
        let replica = self.replica.as_ref()?;
        let (ledger, window) = (replica.ledger(), replica.window());
        window.open(round).map(|_| &*ledger.term(round).council)
    }

    /// The collectors of a round that is open here.
    pub fn hubs(&self, round: Round) -> Vec<PeerId> {
        let ids = |council: &Council| council.hub_ids().collect();
        self.council(round).map_or(Vec::new(), ids)
    }

    /// Whether its log vouches for none of its votes.
    pub fn has_a_blank_log(&self) -> bool {
        self.restart.fence().is_blank()
    }

    /// Whether the next round is sealed, with a set that this peer lacks.
    pub fn lacks_a_sealed_set(&self) -> bool {
        let next = self.replica.as_ref().map(|replica| replica.window().next());
        next.is_some_and(|open| open.proof.is_some() && open.outcome().is_none())
    }

    /// Its seat's signature on anything about an open round, whatever it has promised.
    pub fn sign_vote(&self, statement: Statement, memory: Memory) -> Option<Sum> {
        let signer =
            Signer { memory, times: 1, seat: self.council(statement.round)?.seat_of(self.cx.me)? };
        Some(self.cx.notary.clone().sign(self.cx.identity.vote_secret()?, statement, signer))
    }

    /// Whether a round is open, and one vote can seal it.
    pub fn has_fast_proofs(&self, round: Round) -> bool {
        let replica = self.replica.as_ref().filter(|it| it.window().open(round).is_some());
        replica.is_some_and(|it| it.ledger().term(round).has_fast_proofs())
    }

    /// The certificate in a parcel, if that is a suggestion of a certified set.
    pub fn certificate_in(parcel: &[u8]) -> Option<Arc<Sum>> {
        let parcel = Parcel::parse(PeerId([0; 32]), parcel.to_vec().into()).ok()?;
        let Item::Piece([1, content @ ..]) = parcel.items().next()? else { return None };
        // A suggestion's content is an enum, whose first variant is the certificate.
        unpack(content.strip_prefix(&[0])?).ok()
    }

    /// The name by which peers ask for a checkpoint.
    pub fn name_of(checkpoint: &Checkpoint) -> Option<CheckpointId> {
        checkpoint.ledger.own_id()
    }

    /// Whether it is one of the next round's collectors.
    pub fn collects(&self) -> bool {
        let council = self.replica.as_ref().and_then(|replica| replica.ledger().councils().next());
        council.is_some_and(|it| it.shifts().any(|it| it.is_hub(self.cx.me)))
    }

    /// Whether it is a hub of the second shift.
    pub fn is_in_second_shift(&self) -> bool {
        let council = self.replica.as_ref().and_then(|replica| replica.ledger().councils().next());
        council.is_some_and(|it| it.is_off_duty(self.cx.me))
    }

    /// Whether hubs draft the next round.
    pub fn has_drafts(&self) -> bool {
        self.ledger().is_some_and(|it| it.term(it.head + 1).council.has_ingress())
    }

    /// Whether it is a feeder of a council that it knows of.
    pub fn feeds(&self) -> bool {
        self.replica.as_ref().is_some_and(|it| it.ledger().is_feeder(self.cx.me))
    }

    /// Whether it stands by for the next round's hubs.
    pub fn stands_by(&self) -> bool {
        let council = self.replica.as_ref().and_then(|replica| replica.ledger().councils().next());
        council.is_some_and(|it| {
            it.crews().nth(1).unwrap_or_default().iter().any(|&seat| it.id(seat) == self.cx.me)
        })
    }

    /// How well it remembers its votes in the next round.
    pub fn memory(&self) -> Memory {
        self.replica.as_ref().map_or(Memory::Blank, |it| self.memory_in(it.ledger().head + 1))
    }

    /// The processor time that its votes' signatures would have taken on a busy machine.
    pub fn signature_us(&self) -> u64 {
        self.cx.notary.spent_us
    }

    /// Tells a peer that has just started from [`Peer::genesis`] that it has never run before.
    pub fn assume_first_run(&mut self) {
        self.restart.lift_fence();
    }

    /// One log for each member of a world that was founded with them all. They start as if after a
    /// power cut, and are live some 60 rounds later.
    pub fn genesis(world: &World, members: &[Founder], seed: [u8; 32]) -> Vec<Vec<Record>> {
        Self::genesis_in(LedgerVersion::NEWEST, world, members, seed)
    }

    /// The same, in any version.
    pub fn genesis_in(
        version: LedgerVersion,
        world: &World,
        members: &[Founder],
        seed: [u8; 32],
    ) -> Vec<Vec<Record>> {
        let keys = Vec::from_iter(members.iter().map(|(contact, key, _)| (*contact, key.clone())));
        let lines = members.iter().map(|&(.., line)| line);
        let ledger = Arc::new(Ledger::founded_in(version, world, &keys, &seed).with_lines(lines));
        vec![vec![Record::Checkpoint(Arc::new(Checkpoint::bare(ledger)))]; members.len()]
    }
}
