//! Getting the set that a certificate or a proof names.

use std::sync::Arc;

use super::OpenRound;
use crate::chain::parcel::ParcelSet;
use crate::net::Net;
use crate::net::link::LinkId;
use crate::params;
use crate::types::PeerId;
use crate::vote::Digest;

/// How many of the links that sent a proof are remembered as having its set.
const MAX_HOLDERS: usize = 8;
/// A publisher guesses at up to so many of its parcels that a round has left out.
const MAX_LEFT_OUT: usize = 32;

impl OpenRound {
    /// Works toward having a set, and returns it once it is here. `holders` may have it.
    pub(super) fn fetch(
        &mut self,
        net: &mut Net,
        digest: Digest,
        holders: &[LinkId],
    ) -> Option<Arc<ParcelSet>> {
        self.drafted_set(digest);
        self.repair.obtain(net, &mut self.pool, digest, holders);
        self.repair.get(digest).cloned()
    }

    /// A set that this peer has kept, or that is its hub's draft and has all come.
    pub(super) fn drafted_set(&mut self, digest: Digest) -> Option<Arc<ParcelSet>> {
        if self.repair.get(digest).is_none()
            && self.draft.digest() == Some(digest)
            && let Some(set) = self.draft.gather(&self.pool)
        {
            self.repair.keep(Arc::new(set));
        }
        self.repair.get(digest).cloned()
    }

    pub fn add_holder(&mut self, link: LinkId) {
        if self.holders.len() < MAX_HOLDERS && !self.holders.contains(&link) {
            self.holders.push(link);
        }
    }

    /// Whether a link has said that it has the sealed set.
    pub fn is_held_by(&self, net: &Net, id: LinkId) -> bool {
        self.holders.contains(&id) || net[id].heartbeat.head >= self.round
    }

    /// Works toward having the sealed set, among this many `members`.
    pub fn obtain(&mut self, net: &mut Net, members: usize) {
        let Some(digest) = self.sealed().filter(|_| self.outcome().is_none()) else { return };
        let holds =
            |&id: &LinkId| net.get(id).is_some_and(|it| it.alive) && self.is_held_by(net, id);
        let mut holders = Vec::from_iter(net.places().filter(holds));
        // If over a third are penalised, the fault is more likely this peer's own.
        if 3 * holders.iter().filter(|&&id| net[id].score.is_penalised()).count() <= holders.len() {
            holders.retain(|&id| !net[id].score.is_penalised());
        }
        let here = self.fetch(net, digest, &holders).is_some();
        // A peer that waits for many parcels is overloaded rather than unlucky.
        // One that has stood still only seems swamped, and a lost request would hold it up until it had to replay.
        let is_swamped = net.is_swamped() && !(net.has_hubs && net.budget.follows_a_pause());
        if !here && self.pool.awaited() <= params::HEDGED_PARCELS && !is_swamped {
            self.repair.hedge(net, digest, &holders, members);
        }
    }

    /// Sees whether the sealed set is all that has come but the last few parcels of this peer's own. Those of a starved
    /// peer are often late, and to ask for the list would take it two turns.
    pub fn try_without_own(&mut self, me: PeerId) {
        let Some(digest) = self.sealed().filter(|_| self.outcome().is_none()) else { return };
        if self.pool.kept().all(|it| it.author != me) {
            return;
        }
        let mut parcels = self.pool.snapshot().parcels().to_vec();
        let mut hashes = Vec::from_iter(parcels.iter().map(|it| it.hash));
        for _ in 0..MAX_LEFT_OUT {
            let Some(last) = parcels.iter().rposition(|it| it.author == me) else { return };
            _ = (parcels.remove(last), hashes.remove(last));
            if ParcelSet::digest_of(&hashes) == digest {
                self.repair.keep(Arc::new(parcels.into()));
                return;
            }
        }
    }

    /// Sees whether the sealed set has come by itself, and asks nobody for it.
    pub fn await_set(&mut self, net: &mut Net) {
        if let Some(digest) = self.sealed() {
            self.fetch(net, digest, &[]);
        }
    }
}
