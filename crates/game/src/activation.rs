//! The owner's signed word that the world plays by a module.
//!
//! Each has a serial number, and counts only if that is above those of all before it in the stream, whatever came of
//! them. So none can be replayed, and two that swap places leave the later one standing.

use bytes::Bytes;
use murmuration_chain::types::{Identity, Position, Signature, World};
use murmuration_module::ModuleId;
use serde::{Deserialize, Serialize};

use crate::envelope::{Body, Turn, unwrap, wrap};
use crate::record::pack;

/// No game with native rules has this version.
const NO_NATIVE_VERSION: u32 = u32::MAX - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub serial: u64,
    pub module: [u8; 32],
    /// With one it takes effect there, and not at its own position.
    pub base: Option<Base>,
}

/// An earlier point, past which the games could not get.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Base {
    pub position: Position,
    pub time_ms: u64,
    /// The hash of the snapshot that native rules left there.
    pub native: Option<[u8; 32]>,
    /// Whether the owner has asked that later moves be played again on the new rules.
    pub replays: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Signed {
    terms: Terms,
    signature: Signature,
}

impl Terms {
    pub fn module(&self) -> ModuleId {
        ModuleId(self.module)
    }

    fn statement(&self, world: &World) -> Vec<u8> {
        pack(&("murmuration activate module", world.id(), self))
    }

    /// Its event.
    pub fn sign(self, world: &World, owner: &Identity) -> Bytes {
        let version = NO_NATIVE_VERSION.to_le_bytes();
        let stop =
            owner.sign(&[&b"murmuration activate rules"[..], &world.id(), &version].concat());
        let activation = Signed { terms: self, signature: owner.sign(&self.statement(world)) };
        wrap(Turn::ANY, &Body::Activation(NO_NATIVE_VERSION, stop, Some(activation.into())))
    }

    /// Those in an event, if the owner has signed them and their serial number is past `last`.
    pub fn in_event(world: &World, payload: &Bytes, last: u64) -> Option<Self> {
        let (_, Body::Activation(.., Some(it))) = unwrap(payload)? else { return None };
        let is_signed = || world.owner.signed(&it.terms.statement(world), &it.signature);
        (it.terms.serial > last && is_signed()).then_some(it.terms)
    }
}

/// The module that an event activates, if the world's owner has signed it.
pub fn activated_module(world: &World, payload: &Bytes) -> Option<ModuleId> {
    Terms::in_event(world, payload, 0).map(|it| it.module())
}
