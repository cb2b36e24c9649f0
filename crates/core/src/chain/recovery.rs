//! The owner's way out for a world whose council has lost its quorum for good.
//!
//! A [`Recovery`] names one peer, that peer's history, and the members that stay. It has no effect until that
//! peer *countersigns* it, so a recovery that was signed and then abandoned can harm nobody. The
//! countersigned parcel takes the place of the next round's vote, and is logged, chained and replayed like
//! any other parcel. It seats that peer with its present vote key, even if the peer had been evicted, and
//! dismisses every member that is not named.
//!
//! The rounds until the dismissals take effect are declared empty. They include every round in which a vote
//! can have been cast before the recovery, and all later votes name a hash chain that contains the recovery.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::chain::{
    Application, Change, Header, Item, Parcel, ParcelId, ParcelSet, Recovery, Slot, dismissed_from,
};
use crate::types::{Branch, Contact, Hash, Identity, PeerId, Revocation, Round, text_form};

/// The slot in the header of the parcel that carries the owner's recovery. No member ever has this
/// slot.
pub(crate) const OWNER: Slot = Slot(u32::MAX);

/// Something that the owner has signed, for a peer to put into effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerCommand {
    /// The owner bars a player from the world.
    Revoke(Revocation),
    /// The world goes on without its missing members.
    Recovery(Recovery),
}

text_form!(OwnerCommand, "command");

/// Why a peer rejected an owner's command, which then changed nothing. Each variant's doc comment
/// is also its error message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, displaydoc::Display, thiserror::Error)]
pub enum Rejected {
    /// this is not signed by this world's owner; check the owner's key and the world file
    Forged,
    /// this world does not use permits, so none can be revoked
    NoPermits,
    /// this peer is not live; use another, or try again when it is
    NotLive,
    /// this peer is not holding where the roll call found it; nothing was changed
    NotHolding,
    /// the peer that recovers a world must vote; start it again without follow-only
    FollowsOnly,
    /// this peer has no history; use the data directory of one that has been a member
    NoHistory,
}

/// The owner's recovery, together with an application to join from the peer that is to carry it
/// out, in one parcel that this peer has signed.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct Countersigned {
    pub parcel: Arc<Parcel>,
    pub terms: Box<Recovery>,
    pub application: Box<Application>,
}

impl Countersigned {
    pub fn new(world: &Hash, identity: &Identity, terms: Recovery, own: Application) -> Self {
        let name = ParcelId { slot: OWNER, index: 0 };
        let header = Header { round: terms.after + 1, name, sequence: 0, fraction: 0 };
        let (terms, application, mut items) = (Box::new(terms), Box::new(own), Vec::new());
        Item::Change(Change::Recovery(terms.clone())).write(&mut items);
        Item::Change(Change::Join(application.clone())).write(&mut items);
        Self { parcel: Arc::new(Parcel::sign(world, identity, header, &items)), terms, application }
    }

    /// Returns the recovery that is the only parcel of a set, if there is one. Its signatures are not
    /// checked.
    pub fn of(set: &ParcelSet) -> Option<Self> {
        let [parcel] = set.parcels() else { return None };
        (parcel.header.name.slot == OWNER).then(|| parcel.bytes.clone())?.try_into().ok()
    }

    pub fn is_authentic(&self, world: &Hash, owner: PeerId) -> bool {
        self.application.contact.id == self.terms.peer
            && self.application.vote_key.is_some()
            && self.terms.is_authentic(world, owner)
            && self.parcel.is_authentic(world)
    }

    /// The last round and position that the recovery keeps from the old history.
    pub fn branch(&self) -> Branch {
        Branch { round: self.terms.after, position: self.terms.position }
    }

    /// The last of the rounds that the recovery declares empty.
    pub fn through(&self) -> Round {
        dismissed_from(self.terms.after + 1) - 1
    }
}

/// A recovery, as the ledger keeps it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Enacted {
    pub recovery: Countersigned,
    /// Some of the peers that the recovery left out. They may still be running on the other side of
    /// a partition, and must be told.
    pub dismissed: Vec<Contact>,
}

/// Parses a recovery's parcel. The signatures are not checked.
impl TryFrom<Bytes> for Countersigned {
    type Error = &'static str;
    fn try_from(bytes: Bytes) -> Result<Self, Self::Error> {
        let unnamed = Parcel::parse(PeerId([0; 32]), bytes).map_err(|_| "not a parcel")?;
        match <[Item; 2]>::try_from(Vec::from_iter(unnamed.items())) {
            Ok(
                [Item::Change(Change::Recovery(terms)), Item::Change(Change::Join(application))],
            ) if unnamed.header.name.slot == OWNER => {
                let parcel = Arc::new(Parcel { author: terms.peer, ..unnamed.clone() });
                Ok(Self { parcel, terms, application })
            }
            _ => Err("not a recovery"),
        }
    }
}

impl From<Countersigned> for Bytes {
    fn from(recovery: Countersigned) -> Self {
        recovery.parcel.bytes.clone()
    }
}
