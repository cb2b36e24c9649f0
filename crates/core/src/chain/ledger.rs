//! What every peer knows alike after a round, and the one rule that takes it to the next.
//!
//! [`Ledger::apply`] is a pure function of the ledger and a sealed set. It settles everything that
//! a set leaves open: first-in-first-out order, two versions of one parcel, rate limits and changes
//! to the roster. Sealed rounds form a hash chain, so equal chains mean equal histories.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::chain::block::Block;
use crate::chain::change::{Change, Slot};
use crate::chain::gate::Gate;
use crate::chain::mutes::Mutes;
use crate::chain::parcel::{Item, MAX_PARCEL_BYTES, Parcel, ParcelSet, SUGGESTION_INDEX};
use crate::chain::recovery::{OWNER, Recovery};
use crate::chain::roster::Roster;
use crate::params::WINDOW;
use crate::types::codec::{pack, prefix};
use crate::types::{
    Certificate, ChainHash, Contact, Hash, MAX_PAYLOAD_BYTES, Malformed, PeerId, Position, Round,
    World,
};

/// The chain of every round that is a multiple of this is remembered, for peers that catch up.
pub(crate) const MILESTONE_ROUNDS: u64 = 64;
/// 29 hours of 100 ms rounds, in 256 KiB.
pub(crate) const MAX_MILESTONES: usize = 1 << 14;
/// A publisher's usage is its bytes of about this many recent rounds.
pub(crate) const USAGE_ROUNDS: u64 = 32;
/// Parcels enough for the largest event, wherever in a parcel it starts.
const MIN_PARCELS_PER_ROUND: u64 = (MAX_PAYLOAD_BYTES / 1000 + 2) as u64;
/// A checkpoint is due after this many rounds, or this many bytes for each member. A member takes
/// about 60 bytes of a checkpoint, so they add at most a quarter to the log.
const CHECKPOINT_ROUNDS: u64 = 4096;
const CHECKPOINT_BYTES_PER_MEMBER: u64 = 256;
const MIN_CHECKPOINT_BYTES: u64 = 1 << 20;

/// The limits that a world puts on each publisher.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Limits {
    pub bytes_per_round: u32,
    pub parcels_per_round: u8,
}

impl Limits {
    pub fn of(world: &World) -> Self {
        let bytes = u64::from(world.publisher_bytes_per_s) * u64::from(world.round_ms) / 1000;
        let parcels = (2 * bytes / MAX_PARCEL_BYTES as u64)
            .clamp(MIN_PARCELS_PER_ROUND, SUGGESTION_INDEX.into());
        Self { bytes_per_round: bytes.min(1 << 20) as u32, parcels_per_round: parcels as u8 }
    }

    /// The usage above which a publisher's parcels are void. It leaves room for one full round.
    pub fn usage(&self) -> u64 {
        u64::from(self.bytes_per_round) * USAGE_ROUNDS
            + u64::from(self.parcels_per_round) * MAX_PARCEL_BYTES as u64
    }
}

/// Bytes published, fading by a 32nd each round.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    bytes: u32,
    /// The low bits of the round in which `bytes` was right.
    round: u32,
}

impl Usage {
    /// In whole numbers, so that every machine gets the same answer.
    pub fn at(self, round: Round) -> u64 {
        let mut rounds = (round.0 as u32).wrapping_sub(self.round);
        let (mut bytes, mut factor) = (u64::from(self.bytes), (1 << 32) - (1 << 32) / USAGE_ROUNDS);
        while rounds > 0 && bytes > 0 {
            if rounds & 1 == 1 {
                bytes = (bytes * factor) >> 32;
            }
            (rounds, factor) = (rounds >> 1, (factor * factor) >> 32);
        }
        bytes
    }

    pub fn add(&mut self, round: Round, bytes: usize) {
        let bytes = u32::try_from(self.at(round) + bytes as u64).unwrap_or(u32::MAX);
        *self = Self { bytes, round: round.0 as u32 };
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Account {
    /// The sequence number that the publisher's next parcel must have.
    pub sequence: u16,
    pub usage: Usage,
}

/// What is fixed about a round a window before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// The chain as it then stood. It salts digests and tosses the vote's coin.
    pub salt: Hash,
    pub voters: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub world: Hash,
    pub limits: Limits,
    /// The last round applied.
    pub head: Round,
    pub position: Position,
    /// The bytes of all parcels ever sealed.
    pub bytes: u64,
    /// `head`, `position` and `bytes` at the last checkpoint.
    pub checkpoint: (Round, Position, u64),
    pub roster: Arc<Roster>,
    pub gate: Gate,
    pub mutes: Arc<Mutes>,
    /// The owner's last recovery.
    pub recovery: Option<Recovery>,
    accounts: Vec<Account>,
    /// For each round that can be open. The last salt is the chain at `head`.
    terms: VecDeque<Terms>,
    milestones: Arc<VecDeque<ChainHash>>,
    /// What the next round's chain builds on: the chain, or at a checkpoint a hash of this whole
    /// ledger. Any later mark thus vouches for a checkpoint that a stranger supplied.
    #[serde(skip)]
    pub base: Hash,
}

impl Ledger {
    pub fn founded(world: &World, founders: &[Contact], seed: &Hash) -> Self {
        let terms = Terms { salt: *seed, voters: founders.len() };
        let mut ledger = Self {
            world: world.id(),
            limits: Limits::of(world),
            head: Round(0),
            position: Position(0),
            bytes: 0,
            checkpoint: Default::default(),
            roster: Arc::new(Roster::founded(founders, seed)),
            gate: Gate::new(world),
            mutes: Arc::default(),
            recovery: None,
            accounts: vec![Account::default(); founders.len()],
            terms: vec![terms; WINDOW as usize].into(),
            milestones: Arc::default(),
            base: Hash::default(),
        };
        ledger.base = ledger.fingerprint();
        ledger
    }

    /// A new world whose one founder has this certificate, which gives the world its first date.
    pub fn certified(mut self, founder: Option<&Certificate>) -> Self {
        if let Some(certificate) = founder {
            Arc::make_mut(&mut self.roster).certify(&mut self.gate, Slot(0), certificate);
            self.base = self.fingerprint();
        }
        self
    }

    /// Checks a decoded ledger far enough that using it cannot panic, and indexes it.
    pub fn validated(mut self) -> Result<Self, Malformed> {
        Arc::make_mut(&mut self.roster).index()?;
        let sound = self.terms.len() == WINDOW as usize
            && self.terms.iter().all(|terms| (1..1 << 32).contains(&terms.voters))
            && self.head.0.max(self.position.0 >> 16).max(self.bytes >> 20) < 1 << 40
            && self.milestones.len() <= MAX_MILESTONES
            && self.is_checkpoint();
        self.base = self.fingerprint();
        sound.then_some(self).ok_or(Malformed)
    }

    pub fn chain(&self) -> &Hash {
        &self.terms.back().expect("the window is never empty").salt
    }

    /// Whether every peer writes a checkpoint now.
    pub fn is_checkpoint(&self) -> bool {
        self.checkpoint.0 == self.head
    }

    /// The chain after a recent round or a milestone.
    pub fn chain_hash(&self, round: Round) -> Option<ChainHash> {
        let ago = self.head.0.checked_sub(round.0)?;
        if let Some(terms) = self.terms.iter().nth_back(ago as usize) {
            return Some(prefix(&terms.salt));
        }
        let back = (ago / MILESTONE_ROUNDS) as usize;
        self.milestones.iter().nth_back(back).copied().filter(|_| is_milestone(round))
    }

    /// The terms of a round in `head + 1 ..= head + WINDOW`.
    pub fn terms(&self, round: Round) -> Option<&Terms> {
        self.terms.get(round.0.checked_sub(self.head.0 + 1)? as usize)
    }

    /// How many voters the next round has.
    pub fn voters(&self) -> usize {
        self.terms[0].voters
    }

    pub fn account(&self, slot: Slot) -> Account {
        self.accounts.get(slot.0 as usize).copied().unwrap_or_default()
    }

    /// The key that signs for `slot` in the next round.
    pub fn signer(&self, slot: Slot) -> Option<PeerId> {
        let member = || Some(self.roster.active(slot, self.head + 1)?.contact.id);
        if slot == OWNER { Some(self.gate.owner) } else { member() }
    }

    fn account_mut(&mut self, slot: Slot) -> &mut Account {
        let index = slot.0 as usize;
        self.accounts.resize(self.accounts.len().max(index + 1), Account::default());
        &mut self.accounts[index]
    }

    /// Delivers the next round, which was sealed with `set`.
    pub fn apply(&mut self, set: Arc<ParcelSet>) -> Block {
        let (round, after) = (self.head + 1, self.position);
        self.gate.pass_round();
        self.obey_recovery(&set);
        let salt: Hash = blake3::keyed_hash(&self.base, set.hash()).into();
        let counted = set.parcels().iter().map(|parcel| self.count(round, &salt, parcel)).collect();
        let mut block = Block::assemble(round, after, set.clone(), counted);
        self.head = round;
        self.position = after + block.events().len() as u64;
        self.bytes += set.parcels().iter().map(|parcel| parcel.bytes.len() as u64).sum::<u64>();

        if is_milestone(round) && self.gate.is_certified() {
            self.gate.pass_milestone();
            Arc::make_mut(&mut self.roster).dismiss_barred(&self.gate, round);
        }
        if self.roster.is_untidy(round) {
            Arc::make_mut(&mut self.roster).tidy(round, &salt);
        }
        self.terms.pop_front();
        self.terms.push_back(Terms { salt, voters: self.roster.staying() });
        if is_milestone(round) {
            self.pass_milestone();
        }
        self.base = if self.is_checkpoint() { self.fingerprint() } else { salt };
        block.chain = salt;
        block
    }

    /// Dismisses the missing, if the set is the owner's recovery of exactly this history.
    fn obey_recovery(&mut self, set: &ParcelSet) {
        if let [parcel] = set.parcels()
            && let Some(recovery) = Recovery::of(parcel)
            && (recovery.after(), recovery.terms.chain) == (self.head, prefix(self.chain()))
            && recovery.is_authentic(&self.world, self.gate.owner)
        {
            Arc::make_mut(&mut self.roster)
                .dismiss_all(self.head + 1, |slot, _| !recovery.keeps(slot));
            self.recovery = Some(recovery);
        }
    }

    /// Whether a sealed parcel counts. One that follows a missing parcel, repeats a sequence number
    /// or passes the rate limit is void; an honest publisher then stamps its events again.
    fn count(&mut self, round: Round, chain: &Hash, parcel: &Parcel) -> bool {
        let slot = parcel.header.name.slot;
        if parcel.header.round != round
            || parcel.header.name.index >= SUGGESTION_INDEX
            || self.roster.active(slot, round).is_none()
            || self.mutes.covers(slot, round)
        {
            return false;
        }
        let limit = self.limits.usage();
        let account = self.account_mut(slot);
        account.usage.add(round, parcel.bytes.len());
        if parcel.header.sequence != account.sequence || account.usage.at(round) > limit {
            return false;
        }
        account.sequence = account.sequence.wrapping_add(1);
        for item in parcel.items() {
            let Item::Change(change) = item else { continue };
            if let Change::Complain(flooder) = change {
                let when = (round, self.voters());
                Arc::make_mut(&mut self.mutes).complain(&self.roster, when, slot, flooder);
                continue;
            }
            let when = (round, self.voters(), chain);
            let roster = Arc::make_mut(&mut self.roster);
            if let Some(new) = roster.apply((&self.world, &mut self.gate), when, slot, &change) {
                *self.account_mut(new) = Account::default();
                Arc::make_mut(&mut self.mutes).forget(new);
            }
        }
        true
    }

    fn pass_milestone(&mut self) {
        if !self.mutes.is_empty() {
            Arc::make_mut(&mut self.mutes).expire(self.head);
        }
        let chain_hash = prefix(self.chain());
        let milestones = Arc::make_mut(&mut self.milestones);
        if milestones.len() == MAX_MILESTONES {
            milestones.pop_front();
        }
        milestones.push_back(chain_hash);
        let due = CHECKPOINT_BYTES_PER_MEMBER * self.roster.staying() as u64;
        if self.head.since(self.checkpoint.0) >= CHECKPOINT_ROUNDS
            || self.bytes.saturating_sub(self.checkpoint.2) >= due.max(MIN_CHECKPOINT_BYTES)
        {
            self.checkpoint = (self.head, self.position, self.bytes);
        }
    }

    fn fingerprint(&self) -> Hash {
        blake3::hash(&pack(self)).into()
    }
}

fn is_milestone(round: Round) -> bool {
    round.0.is_multiple_of(MILESTONE_ROUNDS)
}
