//! The costly pure functions, behind a trait through which simulated peers share their results.
//!
//! A player's peer computes everything itself. The simulator gives all its peers one memo, which changes
//! how fast they run and never what they do.

use std::sync::Arc;

use bytes::Bytes;

use crate::chain::{Block, Ledger, Parcel, ParcelSet, Sum};
use crate::types::{Bls, Hash, PeerId, Scheme};

/// A sealed set, and its proof unless the owner's recovery decided the round.
pub type Sealed = (Arc<ParcelSet>, Option<Arc<Sum>>);

/// The protocol's costly pure functions. A player's peer runs the default methods, and the
/// simulator overrides them to cache their results.
pub trait Compute: Send + Sync {
    /// How votes are signed.
    fn scheme(&self) -> Scheme;

    /// Whether [`Self::verify`] is cached, so that checking parcels in a batch would only cost time.
    fn has_memo(&self) -> bool {
        false
    }

    /// Parses the parcel in `bytes`. Returns `None` unless it is well formed and `author` signed it.
    fn verify(&self, world: &Hash, author: PeerId, bytes: &[u8]) -> Option<Arc<Parcel>> {
        let parcel = Parcel::parse(author, Bytes::copy_from_slice(bytes)).ok()?;
        parcel.is_authentic(world).then(|| Arc::new(parcel))
    }

    /// Applies the next round to `ledger`, and returns that round's block.
    fn apply(&self, ledger: &mut Arc<Ledger>, (set, proof): Sealed) -> Arc<Block> {
        let mut block = Arc::make_mut(ledger).apply(set, self.scheme());
        block.proof = proof;
        Arc::new(block)
    }

    /// Returns the ledger to log at a checkpoint. The simulator saves memory by returning an equal
    /// ledger that another peer's log already holds.
    fn intern(&self, ledger: Arc<Ledger>) -> Arc<Ledger> {
        ledger
    }

    /// Encodes an object that other peers will download, by calling `pack`. The simulator caches
    /// the result by name, so the name must be a hash of everything that `pack` depends on.
    fn packed(&self, _name: Hash, pack: &dyn Fn() -> Vec<u8>) -> Bytes {
        pack().into()
    }
}

/// A signature scheme serves as the `Compute` that caches nothing.
impl Compute for Scheme {
    fn scheme(&self) -> Scheme {
        *self
    }
}

/// The signature scheme and the cache of results that the peers of one simulation share. A player's
/// peer has the default, which caches nothing.
#[cfg_attr(feature = "lab", qualifier_attr::field_qualifiers(_0(pub)))]
#[derive(Clone)]
pub struct Shared(pub(crate) Arc<dyn Compute>);

impl Default for Shared {
    fn default() -> Self {
        Self(Arc::new(&Bls as Scheme))
    }
}
