//! What members and the owner can do to the roster, as it is written in a parcel.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::params::WINDOW;
use crate::types::codec::{pack, prefix};
use crate::types::{
    Amendment, Certificate, ChainHash, Contact, Date, Hash, HistoryId, Identity, LedgerVersion,
    Naming, Offer, PeerId, Position, Revocation, Roll, Round, Scheme, Signature, VoteKey,
    VoteSignature, World,
};

/// How long a signed application can be used. A peer asks to leave only once its application will have expired
/// before it is off the roster again, and has erased its vote key. After a join, that takes no wait.
pub const APPLICATION_ROUNDS: u64 = 2 * WINDOW;
/// A recovery has a bit for each of this many slots, which fills its parcel. Survivors in higher slots
/// join again by themselves.
const RECOVERED_SLOTS: u32 = 3200;
/// Each of a publisher's budgets for a round, in changes that take a walk of the rings, and what checking a
/// signature counts for. An honest peer accuses at most 48 at once.
const WORK_PER_ROUND: u32 = 128;
const SIGNED_CHANGE_WORK: u32 = 8;

/// A member's short name. It is given to another once no open round knows the member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u32);

/// What a member's connection can do for others. It decides the member's role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Line {
    /// Under 5 Mbit/s, or not yet measured. Its peer is a *leaf*, which does nothing for others.
    Weak,
    /// Its peer gossips.
    Ordinary,
    /// About 25 Mbit/s or more, and it can be dialled. Hubs are drawn from these.
    Strong,
}

impl Line {
    /// The class of a line with this measured rate, which is about nine tenths of the true one.
    pub fn of(bytes_per_s: f64) -> Self {
        match bytes_per_s * 8.0 {
            20e6.. => Self::Strong,
            3e6.. => Self::Ordinary,
            _ => Self::Weak,
        }
    }
}

/// What a member can do to the roster. Logs hold these, so a new kind goes last, and no old one changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Let this newcomer in.
    Join(Box<Application>),
    /// Take me off.
    Leave,
    /// This neighbour of mine has gone silent.
    Accuse(Slot),
    /// I have a new address and relay.
    Move(SocketAddr, Option<SocketAddr>),

    /// I have a newer certificate.
    Renew(Box<Certificate>),
    /// The owner has revoked this player's certificate.
    Revoke(Box<Revocation>),
    /// The owner recovers the world. From a member this does nothing.
    Recovery(Box<Recovery>),
    /// I am running, and this is the nonce of this run. It goes in a parcel of its own.
    Hello(u64),
    /// My game has this snapshot, or it lacks events and is waiting for one.
    Snapshot(Option<Offer>),
    /// I can vote: I am live, and my fence is on my disk. Councils may be drawn with me from now on.
    Ready,
    /// My line is now of this class.
    Line(Line),
    /// The publisher leaves, and asks that clocks jump past its last rounds.
    LeaveSoon,
    /// I sat in a small council, which has ended.
    Abdicate(Box<Abdication>),
    /// My player vouched for a log, which may have been a backup. It goes with a hello.
    Trusted,
    /// My program knows every version of the ledger up to this one.
    Speaks(LedgerVersion),
    /// The owner has changed the settings.
    Amend(Box<Amendment>),
    /// I am a trustee, and sign what this round has proposed.
    Endorse(Box<(Round, VoteSignature)>),
    /// I am leaving, so the trustees of this name and the next need not wait for me.
    Resign(Box<(Hash, VoteSignature)>),
    /// I have clients of topics, so let the trustees [sign heads](crate::topics) for a while.
    SignHeads,
    /// I have a seat, and my wall clock reads this.
    Today(Date),
    /// I can afford this many [early ends](crate::tempo) in a period.
    Tempo(u8),
    /// This parcel's round may end then. It counts only as a parcel's first item.
    End(End),
    /// The owner has named other voters.
    Name(Box<Naming>),
    /// As a join, but a peer that is off the roster may publish from the very next round.
    Return(Box<Application>),
    /// The [moment](crate::ledger::Ledger::moment) at which this parcel's recovery branches. Only games read it.
    Branches(u64),
}

/// A time on the logical clock: the low bits of a period, and 256ths of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct End(u8, u8);

impl End {
    /// So many 256ths after the start of a period.
    pub fn at(period: Round, fraction: u16) -> Self {
        Self((period.0 as u8).wrapping_add((fraction >> 8) as u8), fraction as u8)
    }

    /// How many 256ths it is after the start of a period that is near it.
    pub fn since_start_of(self, period: Round) -> i32 {
        i32::from(self.0.wrapping_sub(period.0 as u8).cast_signed()) << 8 | i32::from(self.1)
    }
}

impl Change {
    /// The first version in which it does anything.
    pub fn since(&self) -> LedgerVersion {
        use Change::*;
        match self {
            Join(_) | Leave | Accuse(_) | Move(..) | Renew(_) | Revoke(_) | Recovery(_)
            | Hello(_) | Snapshot(_) | Ready | Line(_) | LeaveSoon | Abdicate(_) | Trusted
            | Speaks(_) => LedgerVersion::V0,
            Amend(_) | Endorse(_) | Resign(_) | SignHeads | Today(_) => LedgerVersion::V1,
            Tempo(_) | End(_) | Name(_) => LedgerVersion::V3,
            Return(_) | Branches(_) => LedgerVersion::V4,
        }
    }

    /// The application of a join or a return.
    pub fn application(&self) -> Option<&Application> {
        match self {
            Self::Join(it) | Self::Return(it) => Some(it),
            _ => None,
        }
    }
}

/// Names a council by the hash of the history that fixed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CouncilName(pub(crate) [u8; 16]);

/// A seat's signed word that a round has fixed another council in place of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abdication {
    #[doc(hidden)]
    pub council: CouncilName,
    #[doc(hidden)]
    pub round: Round,
    signature: Signature,
}

impl Abdication {
    fn statement(world: &Hash, council: CouncilName, round: Round) -> Vec<u8> {
        pack(&("abdication", world, council, round))
    }

    #[doc(hidden)]
    pub fn sign(world: &Hash, seat: &Identity, council: CouncilName, round: Round) -> Self {
        Self { council, round, signature: seat.sign(&Self::statement(world, council, round)) }
    }

    #[doc(hidden)]
    pub fn is_by(&self, world: &Hash, peer: PeerId) -> bool {
        peer.signed(&Self::statement(world, self.council, self.round), &self.signature)
    }
}

/// What one publisher's changes have cost every peer in a round. Those beyond its budget do nothing, and
/// honest ones are asked for again. Others choose how many joins it sponsors, so those have a budget of their own.
#[derive(Default)]
pub(crate) struct Work {
    publisher: Option<Slot>,
    joins: u32,
    others: u32,
    /// The bytes of the round's parcels that hold only a trustee's signature, of all publishers.
    pub trustees_bytes: u64,
}

impl Work {
    /// Charges for a change, and says whether it is within the budget. Publishers come one after another.
    pub fn allows(&mut self, publisher: Slot, change: &Change) -> bool {
        if self.publisher != Some(publisher) {
            (self.publisher, self.joins, self.others) = (Some(publisher), 0, 0);
        }
        let (spent, cost) = match change {
            Change::Join(_) | Change::Return(_) => (&mut self.joins, SIGNED_CHANGE_WORK),
            Change::Renew(_) | Change::Revoke(_) | Change::Amend(_) | Change::Name(_) => {
                (&mut self.others, SIGNED_CHANGE_WORK)
            }
            _ => (&mut self.others, 1),
        };
        *spent += cost;
        *spent <= WORK_PER_ROUND
    }
}

/// A newcomer's signed wish to join, which any member can publish for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    /// Who it is.
    pub contact: Contact,
    /// The first round that may seal it.
    pub from: Round,
    /// Its certificate, if it has one.
    pub certificate: Option<Certificate>,
    /// Its vote key and the proof that it has the secret, unless it is never to sit.
    pub vote_key: Option<(VoteKey, VoteSignature)>,
    /// As in [`Change::Hello`].
    pub nonce: u64,
    signature: Signature,
}

impl Application {
    /// Signs an application for this run of a peer.
    pub fn new(
        (world, scheme): (&Hash, Scheme),
        identity: &Identity,
        contact: Contact,
        from: Round,
        nonce: u64,
    ) -> Self {
        let vote_key =
            identity.vote_secret().map(|it| (scheme.key(it), scheme.prove_possession(it)));
        let (certificate, signature) = (identity.certificate().copied(), Signature([[0; 32]; 2]));
        let unsigned = Self { contact, from, certificate, vote_key, nonce, signature };
        Self { signature: identity.sign(&unsigned.statement(world)), ..unsigned }
    }

    /// Whether its peer signed it, and `round` may seal it.
    #[doc(hidden)]
    pub fn is_valid(&self, world: &Hash, round: Round) -> bool {
        (self.from..self.from + APPLICATION_ROUNDS).contains(&round)
            && self.contact.id.signed(&self.statement(world), &self.signature)
    }

    /// Whether it has the secret of its vote key. This takes as long as checking a proof.
    #[doc(hidden)]
    pub fn possesses_its_key(&self, scheme: Scheme) -> bool {
        self.vote_key.as_ref().is_none_or(|(key, proof)| scheme.is_possessed(key, proof))
    }

    fn statement(&self, world: &Hash) -> Vec<u8> {
        pack(&("join", world, self.contact, self.from, &self.vote_key, self.nonce))
    }
}

/// A hash picks one of these for a recovery. Names stay under 2⁵³, which JSON carries exactly, until 2109.
const NAMES_PER_MS: u64 = 2048;

impl HistoryId {
    /// When the owner signed the recovery that began it, or later if the owner's clock had gone back.
    #[doc(hidden)]
    pub fn signed(self) -> Date {
        Date(self.0 / NAMES_PER_MS)
    }
}

/// The owner's signed order to one peer to go on from its history, with some of the members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The history that it begins, and the one that it goes on from.
    #[doc(hidden)]
    pub history: HistoryId,
    #[doc(hidden)]
    pub previous: HistoryId,
    /// The only peer that can put it into effect.
    #[doc(hidden)]
    pub peer: PeerId,
    /// The last round that it keeps, and the position and the chain there.
    #[doc(hidden)]
    pub after: Round,
    #[doc(hidden)]
    pub position: Position,
    #[doc(hidden)]
    pub chain: ChainHash,
    /// A bit for each slot that stays.
    survivors: Vec<u8>,
    signature: Signature,
}

impl Recovery {
    /// Recovers the world at the peer that called the `roll`, with that and its survivors as members.
    pub fn sign(world: &World, owner: &Identity, roll: &Roll, now: Date) -> Self {
        // It stands over every recovery that the peer knows of, even if the owner's clock has gone back.
        // Two that are signed after the same one still get two names, the later one the greater.
        let latest = roll.latest_history.signed().0;
        let date = if now.0 > latest { now.0 } else { latest + 1 + now.0 / 1000 };
        let hash = blake3::hash(&pack(&(now, roll.caller, roll.head, roll.chain)));
        let lot = u64::from_le_bytes(prefix(hash.as_bytes())) % NAMES_PER_MS;
        Self::named(world, owner, roll, HistoryId(date.saturating_mul(NAMES_PER_MS) | lot))
    }

    #[doc(hidden)]
    pub fn named(world: &World, owner: &Identity, roll: &Roll, history: HistoryId) -> Self {
        let mut survivors = Vec::new();
        let slots = roll.survivors.iter().filter_map(|survivor| survivor.slot);
        for slot in slots.filter(|&slot| slot < RECOVERED_SLOTS) {
            survivors.resize(survivors.len().max(slot as usize / 8 + 1), 0);
            survivors[slot as usize / 8] |= 1 << (slot % 8);
        }
        let &Roll { caller: peer, history: previous, head: after, position, chain, .. } = roll;
        let signature = Signature([[0; 32]; 2]);
        let unsigned =
            Self { history, previous, peer, after, position, chain, survivors, signature };
        Self { signature: owner.sign(&unsigned.statement(&world.id())), ..unsigned }
    }

    /// The history that it begins.
    pub fn history(&self) -> HistoryId {
        self.history
    }

    #[doc(hidden)]
    pub fn is_authentic(&self, world: &Hash, owner: PeerId) -> bool {
        self.survivors.len() <= RECOVERED_SLOTS as usize / 8
            && self.previous < self.history
            && owner.signed(&self.statement(world), &self.signature)
    }

    /// Whether it is another of the same name, and is the one of the two that stands.
    #[doc(hidden)]
    pub fn displaces(&self, other: &Self) -> bool {
        let terms = |it: &Self| it.statement(&Hash::default());
        self.history == other.history && terms(self) > terms(other)
    }

    /// Whether it dismisses a survivor that could have kept its place.
    #[doc(hidden)]
    pub fn leaves_out(&self, survivor: &crate::types::Survivor) -> bool {
        survivor.slot.is_some_and(|slot| slot < RECOVERED_SLOTS && !self.keeps(Slot(slot)))
    }

    pub(crate) fn keeps(&self, Slot(slot): Slot) -> bool {
        self.survivors.get(slot as usize / 8).is_some_and(|bits| bits >> (slot % 8) & 1 == 1)
    }

    fn statement(&self, world: &Hash) -> Vec<u8> {
        let Self { history, previous, peer, after, position, chain, survivors, .. } = self;
        pack(&("recover", world, history, previous, peer, after, position, chain, survivors))
    }
}
