//! World time: the length of the rounds so far, less those that were jumped over for a leaver's sake.
//!
//! An event's time follows from its block and its timestamp, and so is the same at every peer and never falls
//! along the stream. A sealed round shows that no event from before its end can still come, even if it is empty.

use std::time::Duration;

use murmuration_core::Block;

use crate::{Node, Position, Round, Timestamp};

/// A timestamp counts 256ths of a round.
const FRACTION_BITS: u32 = 8;

/// World time, in 256ths of a round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Moment(u64);

impl Moment {
    pub fn after_rounds(rounds: u64) -> Self {
        Self(rounds << FRACTION_BITS)
    }

    /// The time of something in a block.
    pub fn of(block: &Block, timestamp: Timestamp) -> Self {
        let fraction = if block.time().is_empty() { 0 } else { timestamp.0 % (1 << FRACTION_BITS) };
        Self(Self::after_rounds(block.time().start).0 + fraction)
    }
}

/// How far a peer has delivered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    pub round_ms: u32,
    /// The end of the last round that was delivered.
    pub moment: Moment,
    /// Whatever follows this position is no earlier than that.
    pub position: Position,
}

pub(crate) fn start_of(round: Round) -> Timestamp {
    Timestamp(round.0 << FRACTION_BITS)
}

impl Clock {
    /// In whole milliseconds.
    pub fn time_of(&self, moment: Moment) -> Duration {
        let ms = (u128::from(moment.0) * u128::from(self.round_ms)) >> FRACTION_BITS;
        Duration::from_millis(ms as u64)
    }

    pub fn time(&self) -> Duration {
        self.time_of(self.moment)
    }
}

impl Node {
    /// The world's time, as far as this peer has got. That may be ahead of the game's stream, so show
    /// this, and let the game's rules go by [`Subscription::time`](crate::Subscription::time) alone.
    pub fn time(&self) -> Duration {
        self.state.clock.borrow().time()
    }
}
