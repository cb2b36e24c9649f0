//! What makes a peer keep a blob that it has not asked for.

use serde::{Deserialize, Serialize};

use crate::types::codec::{Hash, pack};
use crate::types::identity::Identity;
use crate::types::key::Signature;
use crate::types::world::World;

/// The owner's word that every peer should keep a blob. It never expires, since a repeat can only make a peer keep that.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlobOffer {
    /// The blob's.
    pub hash: Hash,
    signature: Signature,
}

impl BlobOffer {
    /// Signs one with the owner's key.
    pub fn sign(world: &World, owner: &Identity, hash: Hash) -> Self {
        Self { hash, signature: owner.sign(&Self::statement(world, hash)) }
    }

    /// Whether this world's owner has signed it.
    pub fn is_authentic(&self, world: &World) -> bool {
        world.owner.signed(&Self::statement(world, self.hash), &self.signature)
    }

    fn statement(world: &World, hash: Hash) -> Vec<u8> {
        pack(&("blob", world.id(), hash))
    }
}
