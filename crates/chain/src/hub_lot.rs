//! The lot that orders a council's seats as hubs and crews. Each draw renews an eighth of it.
//!
//! A new hub shakes hands with every other, and every peer that has lost its hubs searches for new ones. If all
//! hubs change at once, that burst makes rounds late.
//!
//! A fresh seed for each few hubs would not do: liars can grind a seed until it picks only liars, and would
//! have every hub after eight draws. So one seed ranks all members, as it does for a whole set of hubs, and
//! they go over to it in eight batches. Each keeps a rank for eight draws, whatever it does.

use serde::{Deserialize, Serialize};

use crate::types::{Hash, PeerId};

/// In how many draws all members get new ranks (journal 1281).
const BATCHES: u8 = 8;

/// It is empty in version 0, where a council's own seed orders it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HubLot(Option<Seeds>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Seeds {
    old: Hash,
    new: Hash,
    /// How many batches the new seed ranks.
    moved: u8,
}

impl HubLot {
    /// Starts from the order of a council with this seed, unless it has started.
    pub(crate) fn begin(&mut self, seed: Hash) {
        self.0.get_or_insert(Seeds { old: seed, new: seed, moved: BATCHES });
    }

    /// Whether the world is past version 0.
    pub(crate) fn has_begun(&self) -> bool {
        self.0.is_some()
    }

    /// Moves one more batch. `chain` is that of the round which draws.
    pub(crate) fn turn(&mut self, chain: &Hash) {
        self.0 = self.0.map(|it| match it.moved {
            BATCHES.. => Seeds { old: it.new, new: *chain, moved: 1 },
            moved => Seeds { moved: moved + 1, ..it },
        });
    }

    /// The seed that ranks a member. Its key decides its batch, so joining again changes nothing.
    pub(crate) fn seed_for(&self, member: PeerId) -> Option<&Hash> {
        let batch = member.0[0] % BATCHES;
        self.0.as_ref().map(|it| if batch < it.moved { &it.new } else { &it.old })
    }
}
