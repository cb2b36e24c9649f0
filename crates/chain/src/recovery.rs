//! The owner's way out for a world whose council has lost its quorum for good.
//!
//! A [`Recovery`] names one peer, its history and the members that stay. It is worth nothing until
//! that peer *countersigns* it, so one that was signed and then abandoned can harm nobody. The
//! countersigned parcel takes the place of the next round's vote, and is logged, chained and replayed
//! like any other. It seats that peer with the vote key that it now has, whatever had become of its
//! place, and dismisses all who are not named.
//!
//! The rounds until that takes effect are declared empty. They include every round in which a vote
//! can have been cast before the recovery, and later votes name a chain that holds it.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::change::{Application, Change, Recovery, Slot};
use crate::parcel::{Header, Item, Parcel, ParcelId, ParcelSet};
use crate::roster::dismissed_from;
use crate::types::codec::text_form;
use crate::types::{
    Amendment, Branch, Contact, Date, Hash, Identity, Naming, PeerId, Revocation, Round,
};

/// The slot of a recovery's parcel. No member ever has it.
pub(crate) const OWNER: Slot = Slot(u32::MAX);

/// Something that the owner has signed, for a peer to put into effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerCommand {
    /// A player is thrown out.
    Revoke(Revocation),
    /// The world goes on without its missing members.
    Recovery(Recovery),
    /// The settings change.
    Amend(Amendment),
    /// Other peers are to vote.
    Name(Naming),
}

text_form!(OwnerCommand, "command");

/// Why a peer did not take an owner command. Nothing changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    /// The signature is wrong.
    #[error("this is not signed by this world's owner; check the owner's key and the world file")]
    Forged,
    /// The world cannot have these settings next.
    #[error("{0}")]
    BadSettings(&'static str),
    /// The peer cannot publish.
    #[error("this peer is not live; use another, or try again when it is")]
    NotLive,
    /// The world needs no recovery, or the roll call is out of date or another peer's.
    #[error("this peer is not holding where the roll call found it; nothing was changed")]
    NotHolding,
    /// A recovery would give up rounds that this other peer says it has.
    #[error(
        "{0} answers and has a longer history, which a recovery here would give up; nothing was changed. \
         Try again once this peer has fetched it, or recover at that peer, or leave it out with --ignore"
    )]
    PeerAhead(PeerId),
    /// A recovery would dismiss this member, which was missing from its roll and is now heard.
    #[error(
        "{0} was missing from the roll call, and is heard now; nothing was changed. \
         Call the roll again, or leave it out with --ignore"
    )]
    PeerBack(PeerId),
    /// This other peer runs, and the roll call could not ask it how far its history goes.
    #[error(
        "{0} runs, but makes no link with this peer, so it may have a longer history; nothing was changed. \
         See this peer's status for the reason, or leave that one out with --ignore"
    )]
    PeerRefuses(PeerId),
    /// The peer has no vote key.
    #[error("the peer that recovers a world must vote; start it again without follow-only")]
    FollowsOnly,
    /// The world would give the peer no seat.
    #[error("this peer cannot recover the world, and nothing was changed: {0}")]
    Barred(crate::types::Barred),
    /// The peer has no history to go on from.
    #[error("this peer has no history; use the data directory of one that has been a member")]
    NoHistory,
    /// It would move the world's date far ahead, and expire certificates before their time.
    #[error(
        "this, or this peer's certificate, is dated over a day ahead of its clock; \
         check that clock and the owner's, and sign again"
    )]
    DatedAhead,
    /// A ban would not void a certificate of this date.
    #[error(
        "the player has, or may have, a certificate that is dated after this ban, or the ban was refused before or is older than a recovery; \
         ban it with `murmuration world ban --data`, or sign again with --through-ms {}", .0.0
    )]
    CertifiedLater(Date),
    /// The roster keeps its last voter.
    #[error(
        "that is the world's only voter, which no ban removes; ban it again once another has a seat"
    )]
    LastVoter,
}

/// A recovery and an application, in a parcel that the peer which both name has signed.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct Countersigned {
    pub parcel: Arc<Parcel>,
    pub terms: Box<Recovery>,
    pub application: Box<Application>,
    /// World time at the branch, in 256ths of a period. Earlier releases neither write nor read it.
    pub moment: Option<u64>,
}

impl Countersigned {
    pub fn new(
        world: &Hash,
        identity: &Identity,
        (terms, moment): (Recovery, Option<u64>),
        own: Application,
    ) -> Self {
        let name = ParcelId { slot: OWNER, index: 0 };
        let header = Header { round: terms.after + 1, name, sequence: 0, fraction: 0 };
        let (terms, application, mut items) = (Box::new(terms), Box::new(own), Vec::new());
        Item::Change(Change::Recovery(terms.clone())).write(&mut items);
        Item::Change(Change::Join(application.clone())).write(&mut items);
        let mut time = Vec::new();
        moment.into_iter().for_each(|it| Item::Change(Change::Branches(it)).write(&mut time));
        let moment = moment.filter(|_| items.len() + time.len() <= header.room());
        items.extend(moment.map(|_| time).unwrap_or_default());
        let parcel = Arc::new(Parcel::sign(world, identity, header, &items));
        Self { parcel, terms, application, moment }
    }

    /// The recovery that a set consists of, if any. Its signatures are not checked.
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

    /// Where it leaves the history that it goes on from.
    pub fn branch(&self) -> Branch {
        Branch { round: self.terms.after, position: self.terms.position }
    }

    /// The last of the rounds that it declares empty.
    pub fn through(&self) -> Round {
        dismissed_from(self.terms.after + 1) - 1
    }
}

/// A recovery, as the ledger keeps it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enacted {
    pub recovery: Countersigned,
    /// Some of those whom it left out. They may be running on behind a cut, and must be told.
    pub dismissed: Vec<Contact>,
}

/// Checks its form, but not its signatures.
impl TryFrom<Bytes> for Countersigned {
    type Error = &'static str;
    fn try_from(bytes: Bytes) -> Result<Self, Self::Error> {
        let unnamed = Parcel::parse(PeerId([0; 32]), bytes).map_err(|_| "not a parcel")?;
        let moment = unnamed.items().find_map(|it| match it {
            Item::Change(Change::Branches(moment)) => Some(moment),
            _ => None,
        });
        match <[Item; 2]>::try_from(Vec::from_iter(unnamed.placed_items())) {
            Ok(
                [Item::Change(Change::Recovery(terms)), Item::Change(Change::Join(application))],
            ) if unnamed.header.name.slot == OWNER => {
                let parcel = Arc::new(Parcel { author: terms.peer, ..unnamed.clone() });
                Ok(Self { parcel, terms, application, moment })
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
