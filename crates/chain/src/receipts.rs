//! The checksums of the positions that have keyed events, so that a retry's receipt has the first one's place.
//!
//! All positions of a round have one checksum. So this grows with the rounds, however many keys those have.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::block::Block;
use crate::types::Position;
use crate::types::codec::prefix;

/// Rounds are forgotten so many at a time, and applying a round copies at most so many.
const BATCH_ROUNDS: usize = 128;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Batch {
    /// For each round: its last position, how many it has, and the start of its chain.
    rounds: Vec<(Position, u64, [u8; 4])>,
    /// World time after the last.
    time: u64,
}

/// Oldest first. The newest batch stays for good, as a quiet publisher's last keys do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReceiptChecksums(VecDeque<Arc<Batch>>);

impl ReceiptChecksums {
    /// The start of the chain after the round that has this position, if that is remembered.
    pub fn at(&self, position: Position) -> Option<[u8; 4]> {
        let first_from = |it: &Arc<Batch>| {
            it.rounds.get(it.rounds.partition_point(|it| it.0 < position)).copied()
        };
        let (last, count, chain) = self.0.iter().find_map(first_from)?;
        (last.0.checked_sub(position.0)? < count).then_some(chain)
    }

    pub(crate) fn add(&mut self, block: &Block) {
        let time = block.time().end;
        if self.0.back().is_none_or(|it| it.rounds.len() >= BATCH_ROUNDS) {
            self.0.push_back(Batch { rounds: Vec::new(), time }.into());
        }
        let newest = Arc::make_mut(self.0.back_mut().expect("there is one by now"));
        let count = block.through().0 - block.after().0;
        newest.rounds.push((block.through(), count, prefix(&block.chain)));
        newest.time = time;
    }

    /// Forgets some of the rounds that ended before this world time.
    pub(crate) fn forget_before(&mut self, time: u64) {
        while self.0.len() > 1 && self.0.pop_front_if(|it| it.time < time).is_some() {}
    }
}
