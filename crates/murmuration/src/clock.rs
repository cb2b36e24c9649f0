//! World time: the length of the rounds so far, in whole milliseconds.
//!
//! An event's time follows from its timestamp, and so is the same at every peer and never falls along the
//! stream. A sealed round shows that no event from before its end can still come, even if it is empty.

use std::time::Duration;

use crate::{Node, Position, Round, Timestamp};

/// A timestamp counts 256ths of a round.
const FRACTION_BITS: u32 = 8;

/// How far a peer has delivered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    pub round_ms: u32,
    pub round: Round,
    /// Whatever follows this position is from a later round.
    pub position: Position,
}

pub(crate) fn start_of(round: Round) -> Timestamp {
    Timestamp(round.0 << FRACTION_BITS)
}

impl Clock {
    pub fn time_of(&self, timestamp: Timestamp) -> Duration {
        let ms = (u128::from(timestamp.0) * u128::from(self.round_ms)) >> FRACTION_BITS;
        Duration::from_millis(ms as u64)
    }

    /// The end of the last round that was delivered.
    pub fn time(&self) -> Duration {
        self.time_of(start_of(self.round + 1))
    }
}

impl Node {
    /// The world's time, as far as this peer has got. That may be ahead of the game's stream, so show
    /// this, and let the game's rules go by [`Subscription::time`](crate::Subscription::time) alone.
    pub fn time(&self) -> Duration {
        self.state.clock.borrow().time()
    }
}
