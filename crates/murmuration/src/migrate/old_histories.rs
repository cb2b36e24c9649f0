//! The owner's recoveries that a log of format 6 has heard of, and what they leave standing.

use std::collections::BTreeMap;

use murmuration_chain::change::Recovery;
use murmuration_chain::types::{Hash, HistoryId, PeerId, Position};

/// The byte that comes before a recovery in a parcel.
const CHANGE: u8 = 6;

pub(super) struct OldHistories {
    world: Hash,
    owner: PeerId,
    heard: BTreeMap<HistoryId, Recovery>,
}

impl OldHistories {
    pub fn new(world: Hash, owner: PeerId) -> Self {
        Self { world, owner, heard: BTreeMap::new() }
    }

    /// Notes the recoveries in some bytes of the log, and returns the history that the last of them begins.
    /// They may lie behind fields that this release cannot read, so they are found by the owner's signature.
    pub fn hear(&mut self, bytes: &[u8]) -> Option<HistoryId> {
        let mut last = None;
        for start in (1..bytes.len()).filter(|&it| bytes[it - 1] == CHANGE) {
            if let Ok((recovery, _)) = postcard::take_from_bytes::<Recovery>(&bytes[start..])
                && recovery.is_authentic(&self.world, self.owner)
            {
                last = Some(recovery.history);
                self.heard.insert(recovery.history, recovery);
            }
        }
        last
    }

    /// The first position after which any of them went on.
    pub fn first_branch(&self) -> Option<Position> {
        self.heard.values().map(|it| it.position).min()
    }

    /// The last position that a history is known to share with the one that stands.
    pub fn stands_through(&self, history: HistoryId) -> Position {
        let mut sides = [history, self.heard.keys().next_back().copied().unwrap_or_default()];
        let mut shared = Position(u64::MAX);
        while sides[0] != sides[1] {
            sides.sort_unstable();
            let Some(later) = self.heard.get(&sides[1]) else { return Position(0) };
            (sides[1], shared) = (later.previous, shared.min(later.position));
        }
        shared
    }
}
