//! The owner's way out for a world whose council has lost its quorum for good.
//!
//! A [`Recovery`] names the end of the survivors' longest history, and the survivors. It takes the
//! place of the next round's vote, as that round's only parcel, and dismisses everyone else. The
//! rounds until that takes effect are declared empty. They include every round in which a vote can
//! have been cast before the recovery, and later votes name a chain that holds it.
//!
//! Being a parcel, it is logged, chained and replayed like any other.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::chain::change::{Change, Resumption, Slot};
use crate::chain::parcel::{Header, Item, Parcel, ParcelId};
use crate::chain::roster::dismissed_from;
use crate::types::codec::text_form;
use crate::types::{ChainHash, Date, Hash, Identity, PeerId, Position, Revocation, Round, World};

/// The slot under which the owner signs. No member ever has it.
pub(crate) const OWNER: Slot = Slot(u32::MAX);
/// One bit for each slot must fit a parcel. Survivors in higher slots join again by themselves.
const MAX_SLOTS: u32 = 8000;

/// Something that the owner has signed, for any peer to put into effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerCommand {
    /// A player is thrown out.
    Revoke(Revocation),
    /// The world goes on without its missing members.
    Recovery(Recovery),
}

text_form!(OwnerCommand, "decree");

/// Why a peer did not take an owner command. Nothing changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    /// The signature is wrong.
    #[error("this is not signed by this world's owner; check the owner's key and the world file")]
    Forged,
    /// There is nothing to revoke.
    #[error("this world does not use certificates, so none can be revoked")]
    NoCertificates,
    /// The peer cannot publish.
    #[error("this peer is not live; use another, or try again when it is")]
    NotLive,
    /// The world needs no recovery, as far as this peer can tell.
    #[error("this peer is not holding, or has moved on since the roll call; nothing was restarted")]
    NotHolding,
}

/// The owner's signed order to go on from one history with some of the members.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Parcel", into = "Parcel")]
pub struct Recovery {
    pub(crate) parcel: Arc<Parcel>,
    pub(crate) terms: Resumption,
}

/// A member, and how far it says that its history goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Survivor {
    /// Its key.
    pub id: PeerId,
    /// Its place on the roster.
    pub slot: u32,
    /// The last round that it sealed.
    pub head: Round,
    /// The last position in that round.
    pub position: Position,
    /// The start of the hash of its whole history.
    pub chain: ChainHash,
}

impl Recovery {
    /// Recovers the world from the history of `longest`, with `survivors` as its members.
    pub fn sign(
        world: &World,
        owner: &Identity,
        longest: &Survivor,
        survivors: &[Survivor],
        now: Date,
    ) -> Self {
        let mut bits = Vec::new();
        for slot in survivors.iter().map(|survivor| survivor.slot).filter(|&slot| slot < MAX_SLOTS)
        {
            bits.resize(bits.len().max(slot as usize / 8 + 1), 0);
            bits[slot as usize / 8] |= 1 << (slot % 8);
        }
        let terms = Resumption { issued: now, chain: longest.chain, survivors: bits };
        let mut items = Vec::new();
        Item::Change(Change::Recovery(Box::new(terms.clone()))).write(&mut items);
        let name = ParcelId { slot: OWNER, index: 0 };
        let header = Header { round: longest.head + 1, name, sequence: 0, fraction: 0 };
        Self { parcel: Arc::new(Parcel::sign(&world.id(), owner, header, &items)), terms }
    }

    /// The recovery in `bytes`, if that is what they are. Its signature is not checked.
    pub(crate) fn parse(owner: PeerId, bytes: Bytes) -> Option<Self> {
        Self::of(&Arc::new(Parcel::parse(owner, bytes).ok()?))
    }

    pub(crate) fn of(parcel: &Arc<Parcel>) -> Option<Self> {
        match (parcel.header.name.slot == OWNER).then(|| parcel.items().next())?? {
            Item::Change(Change::Recovery(terms)) => {
                Some(Self { parcel: parcel.clone(), terms: *terms })
            }
            _ => None,
        }
    }

    pub(crate) fn is_authentic(&self, world: &Hash, owner: PeerId) -> bool {
        self.parcel.author == owner && self.parcel.is_authentic(world)
    }

    /// The last round of the history that it goes on from.
    pub(crate) fn after(&self) -> Round {
        self.parcel.header.round - 1
    }

    /// The last of the rounds that it declares empty.
    pub(crate) fn through(&self) -> Round {
        dismissed_from(self.parcel.header.round) - 1
    }

    pub(crate) fn keeps(&self, Slot(slot): Slot) -> bool {
        self.terms.survivors.get(slot as usize / 8).is_some_and(|bits| bits >> (slot % 8) & 1 == 1)
    }
}

impl TryFrom<Parcel> for Recovery {
    type Error = &'static str;
    fn try_from(parcel: Parcel) -> Result<Self, Self::Error> {
        Self::of(&Arc::new(parcel)).ok_or("not a restart")
    }
}

impl From<Recovery> for Parcel {
    fn from(recovery: Recovery) -> Self {
        Arc::unwrap_or_clone(recovery.parcel)
    }
}
