//! Blocks that no ledger has made.

use std::sync::Arc;

use super::Block;
use crate::types::{Event, Position, Round};

impl Block {
    /// The same block with all its parcels void, for testing logs.
    pub fn voided(self) -> Self {
        Self::assemble(
            self.round,
            self.after,
            self.presence,
            self.set,
            vec![false; self.counted.len()],
        )
    }

    /// A block of any events at all, for other protocols and for planted bugs. It has no parcels
    /// behind it, so its events do not survive encoding.
    pub fn new(round: Round, after: Position, events: Vec<Event>) -> Self {
        Self {
            events: events.into(),
            ..Self::assemble(round, after, Vec::new(), Arc::default(), Vec::new())
        }
    }
}
