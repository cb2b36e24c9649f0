//! The costly pure functions, whose results simulated peers share.
//!
//! In a player's build each method here only calls the function. With the `lab` feature it first
//! looks in a memo, which changes how fast a peer runs and never what it does.

#[cfg(feature = "lab")]
mod tables;

use std::sync::Arc;

use bytes::Bytes;

use crate::block::Block;
use crate::client_event::ClientEvent;
use crate::ledger::{Authentic, Ledger};
use crate::parcel::{Parcel, ParcelSet, Scope};
use crate::proof::Sealed;
use crate::types::{Hash, PeerId, Scheme};

/// How a peer computes pure results. A real peer has the default, which remembers nothing.
#[derive(Clone, Default)]
pub struct Shared {
    #[cfg(feature = "lab")]
    tables: Option<tables::Tables>,
    #[doc(hidden)]
    pub scheme: Scheme,
}

#[cfg(feature = "lab")]
impl Shared {
    /// Remembers nothing, and signs votes in this way.
    pub fn unshared(scheme: Scheme) -> Self {
        Self { tables: None, scheme }
    }

    /// An empty memo for the peers of one simulated world, whose votes are signed in this way.
    pub fn new(scheme: Scheme) -> Self {
        Self { tables: Some(tables::Tables::default()), scheme }
    }

    /// A handle to the same memo, for the peers of another worker thread.
    pub fn for_thread(&self) -> Self {
        Self { tables: self.tables.as_ref().map(tables::Tables::for_thread), ..*self }
    }

    /// Whether most parcels will have been checked by another peer.
    #[doc(hidden)]
    pub fn remembers(&self) -> bool {
        self.tables.is_some()
    }
}

impl Shared {
    /// The parcel in `bytes`, if it is well formed and `author` signed it.
    #[doc(hidden)]
    pub fn verify(&self, scope: &Scope, author: PeerId, bytes: &[u8]) -> Option<Arc<Parcel>> {
        let check = || {
            let parcel = Parcel::parse(author, Bytes::copy_from_slice(bytes)).ok()?;
            scope.covers(&parcel).then(|| Arc::new(parcel))
        };
        #[cfg(feature = "lab")]
        if let Some(tables) = &self.tables {
            return tables.verify((&scope.history, author, bytes), check);
        }
        check()
    }

    /// Whether every parcel of a set is signed by its author.
    #[doc(hidden)]
    pub fn verify_set(&self, scope: &Scope, set: &ParcelSet) -> bool {
        #[cfg(feature = "lab")]
        if let Some(tables) = &self.tables {
            let verify = |it: &Arc<Parcel>| self.verify(scope, it.author, &it.bytes).is_some();
            return tables.verify_set(&scope.history, set, || set.parcels().iter().all(verify));
        }
        scope.covers_all(set.parcels())
    }

    /// Applies the next round's sealed set to `ledger`.
    #[doc(hidden)]
    pub fn apply(&self, ledger: &mut Arc<Ledger>, sealed: Sealed) -> Arc<Block> {
        self.apply_knowing(ledger, sealed, &Authentic::default())
    }

    /// Checks clients' events ahead of their round. A memo checks each round once for all peers, so it needs none of that.
    #[doc(hidden)]
    pub fn authenticate(&self, known: &mut Authentic, ledger: &Ledger, events: Vec<ClientEvent>) {
        #[cfg(feature = "lab")]
        if self.remembers() {
            return;
        }
        known.check(ledger, events);
    }

    /// Applies a set of which some events have been checked so.
    #[doc(hidden)]
    pub fn apply_knowing(
        &self,
        ledger: &mut Arc<Ledger>,
        Sealed { set, proof }: Sealed,
        known: &Authentic,
    ) -> Arc<Block> {
        #[cfg(feature = "lab")]
        if let Some(tables) = &self.tables {
            return tables.apply(ledger, (set, proof), self.scheme);
        }
        let mut block = Arc::make_mut(ledger).apply_knowing(set, self.scheme, known);
        block.proof = proof;
        Arc::new(block)
    }

    /// The ledger of a checkpoint, for the log. A peer that has caught up has a copy of its own.
    #[doc(hidden)]
    pub fn checkpoint(&self, ledger: Arc<Ledger>) -> Arc<Ledger> {
        #[cfg(feature = "lab")]
        if let Some(tables) = &self.tables {
            return tables.checkpoint(ledger);
        }
        ledger
    }

    /// An object as it is served. `name` is a hash of all that `pack` depends on.
    #[cfg_attr(not(feature = "lab"), expect(unused_variables, reason = "only a memo needs names"))]
    #[doc(hidden)]
    pub fn packed(&self, name: Hash, pack: impl FnOnce() -> Vec<u8>) -> Bytes {
        #[cfg(feature = "lab")]
        if let Some(tables) = &self.tables {
            return tables.packed(name, pack);
        }
        pack().into()
    }
}
