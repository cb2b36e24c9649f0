//! The owner's signed word that the world plays by a module.
//!
//! Each has a serial number, and counts only if that is above those of all before it in the stream, whatever came of
//! them. So none can be replayed, and two that swap places leave the later one standing.

use bytes::Bytes;
use murmuration_chain::types::{Identity, World};
use murmuration_module::ModuleId;

use crate::envelope::{Body, Turn, pack, unwrap, wrap};
use crate::terms::{Signed, Terms};

/// No game with native rules has this version.
const NO_NATIVE_VERSION: u32 = u32::MAX - 1;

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
