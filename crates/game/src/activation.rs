//! The owner's signed word that the world plays by a module.
//!
//! Each has a serial number, and counts only if that is above those of all before it in the stream, whatever came of
//! them. So none can be replayed, and two that swap places leave the later one standing.
//! A recovery frees the numbers that it gives up, so one of a module of ABI 2 also counts only in the history that it names.

use bytes::Bytes;
use murmuration_chain::types::{HistoryId, Identity, World};
use murmuration_module::ModuleId;

use crate::envelope::{Body, Turn, pack, unwrap, wrap};
use crate::terms::{Signed, Terms};

/// No game with native rules has this version.
const NO_NATIVE_VERSION: u32 = u32::MAX - 1;

impl Terms {
    pub fn module(&self) -> ModuleId {
        ModuleId(self.module)
    }

    fn statement(&self, world: &World, history: Option<HistoryId>) -> Vec<u8> {
        match history {
            Some(it) => pack(&("murmuration activate module in", world.id(), self, it)),
            None => pack(&("murmuration activate module", world.id(), self)),
        }
    }

    /// Its event, which counts in any history.
    pub fn sign(self, world: &World, owner: &Identity) -> Bytes {
        self.sign_in(None, world, owner)
    }

    /// The same for one history, if that is given.
    pub fn sign_in(self, history: Option<HistoryId>, world: &World, owner: &Identity) -> Bytes {
        let version = NO_NATIVE_VERSION.to_le_bytes();
        let stop =
            owner.sign(&[&b"murmuration activate rules"[..], &world.id(), &version].concat());
        let signature = owner.sign(&self.statement(world, history));
        let activation = Signed { terms: self, signature, history };
        wrap(Turn::ANY, &Body::Activation(NO_NATIVE_VERSION, stop, Some(activation.into())))
    }

    /// Those in an event of this history, if the owner has signed them for that and their serial number is past `last`.
    pub fn in_event(
        world: &World,
        (payload, history): (&Bytes, Option<HistoryId>),
        last: u64,
    ) -> Option<Self> {
        let counts = |it: &Signed| {
            it.terms.serial > last && it.history.is_none_or(|it| it == history.unwrap_or_default())
        };
        Signed::read(payload).filter(|it| counts(it) && it.is_authentic(world)).map(|it| it.terms)
    }
}

impl Signed {
    /// The activation in a payload, whoever has signed it.
    pub fn read(payload: &Bytes) -> Option<Self> {
        let (_, Body::Activation(.., it)) = unwrap(payload)? else { return None };
        it.map(|it| *it)
    }

    pub fn is_authentic(&self, world: &World) -> bool {
        world.owner.signed(&self.terms.statement(world, self.history), &self.signature)
    }
}

/// The module that an event activates in some history, if the world's owner has signed it.
pub fn activated_module(world: &World, payload: &Bytes) -> Option<ModuleId> {
    Signed::read(payload).filter(|it| it.is_authentic(world)).map(|it| it.terms.module())
}
