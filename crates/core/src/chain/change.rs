//! What members and the owner can do to the roster, as it is written in a parcel.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::params::WINDOW;
use crate::types::codec::pack;
use crate::types::{
    Certificate, ChainHash, Contact, Date, Hash, Identity, Revocation, Round, Signature,
};

/// How long a signed application can be used.
pub(crate) const APPLICATION_ROUNDS: u64 = 4 * WINDOW;

/// A member's short name. It is given to another once no open round knows the member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u32);

/// What a member can do to the roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Let this newcomer in.
    Join(Box<Application>),
    /// Take me off.
    Leave,
    /// This juror of mine has gone silent.
    Accuse(Slot),
    /// I have a new address and relay.
    Move(SocketAddr, Option<SocketAddr>),
    /// I have a newer certificate.
    Renew(Box<Certificate>),
    /// The owner has revoked this player's certificate.
    Revoke(Box<Revocation>),
    /// The owner recovers the world. From a member this does nothing.
    Recovery(Box<Resumption>),
    /// This juror of mine floods the world.
    Complain(Slot),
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
    signature: Signature,
}

impl Application {
    pub(crate) fn new(world: &Hash, identity: &Identity, contact: Contact, from: Round) -> Self {
        let signature = identity.sign(&Self::statement(world, contact, from));
        Self { contact, from, certificate: identity.certificate().copied(), signature }
    }

    pub(crate) fn is_valid(&self, world: &Hash, round: Round) -> bool {
        let statement = Self::statement(world, self.contact, self.from);
        (self.from..self.from + APPLICATION_ROUNDS).contains(&round)
            && self.contact.id.signed(&statement, &self.signature)
    }

    fn statement(world: &Hash, contact: Contact, from: Round) -> Vec<u8> {
        pack(&("join", world, contact, from))
    }
}

/// What a recovery says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumption {
    /// Of two recoveries the later stands, so one that came to nothing cannot be used afterwards.
    pub(crate) issued: Date,
    /// The chain of the round before.
    pub(crate) chain: ChainHash,
    /// A bit for each slot that stays.
    pub(super) survivors: Vec<u8>,
}
