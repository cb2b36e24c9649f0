//! The owner's signed bans, which sessions pass on to their games. Before version 4 the ledger keeps only their dates.

use murmuration_chain::block::Block;
use murmuration_chain::change::Change;
use murmuration_chain::parcel::Item;
use murmuration_chain::types::Revocation;

use crate::node::State;
use crate::{Node, lock};

impl State {
    pub(crate) fn note_bans(&self, block: &Block) {
        let world = &self.world_file.world;
        let parcels = block.set.parcels().iter().zip(block.counted.iter());
        for item in parcels.filter(|it| *it.1).flat_map(|it| it.0.items()) {
            if let Item::Change(Change::Revoke(ban)) = item
                && lock(&self.bans).get(&ban.player).is_none_or(|it| it.issued < ban.issued)
                && ban.is_authentic(&world.id(), world.owner)
            {
                lock(&self.bans).insert(ban.player, *ban);
            }
        }
    }
}

impl Node {
    /// The latest ban of each key, among the ledger's and those in the rounds that this run has delivered.
    #[doc(hidden)]
    pub fn bans(&self) -> Vec<Revocation> {
        let gate = lock(&self.state.peer).gate();
        let mut bans = lock(&self.state.bans).clone();
        bans.extend(gate.signed_bans().map(|it| (it.player, *it)));
        // A ban that was sealed may have been void.
        bans.into_values().filter(|it| gate.has_revoked(it)).collect()
    }
}
