//! The items of a stream, with their times and places. Members and clients derive them alike, with this code.

pub mod bookmark;
mod saved;

use std::time::Duration;

use murmuration_chain::block::Block;
use murmuration_chain::types::{Event, Gap, PeerId, Position, Timestamp};

/// One item of a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// The next event in the world's order.
    Event(Event),
    /// A player joined or left. This takes a position, and comes only in a world with
    /// [`presence`](murmuration_chain::types::World::presence).
    Presence(Presence),
    /// The world's time has reached this. It takes no position, and a member gives it only to a reader that asked.
    Time(Duration),
    /// Something that the stream does not contain.
    Gap(Gap),
}

/// A join or a leave at its place in the order.
///
/// A player's events all lie between its join and its leave, and the two alternate. A player that
/// restarts before the world has evicted it has neither.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Presence {
    /// Its place in the stream.
    pub position: Position,
    /// Its logical time: the start of a round.
    pub timestamp: Timestamp,
    /// The player.
    pub peer: PeerId,
    /// True for a join. False if the player left, was evicted for silence, or was thrown out.
    pub joined: bool,
}

impl Presence {
    /// Those of a block.
    #[doc(hidden)]
    pub fn of(block: &Block) -> impl Iterator<Item = Self> {
        let timestamp = Timestamp(block.round().0 << FRACTION_BITS);
        let numbered = block.presence().iter().zip(1..);
        numbered.map(move |(&(peer, joined), count)| Self {
            position: block.after() + count,
            timestamp,
            peer,
            joined,
        })
    }
}

/// A timestamp counts 256ths of a round.
const FRACTION_BITS: u32 = 8;

/// World time, in 256ths of a round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Moment(u64);

impl Moment {
    /// So many 256ths of a round after the world began.
    pub fn at(moment: u64) -> Self {
        Self(moment)
    }

    /// The time of something in a block.
    pub fn of(block: &Block, timestamp: Timestamp) -> Self {
        Self::within(block.moments(), timestamp)
    }

    /// The same for a block with these [moments](Block::moments).
    pub fn within(moments: std::ops::Range<u64>, timestamp: Timestamp) -> Self {
        let period = moments.start >> FRACTION_BITS << FRACTION_BITS;
        Self((period | (timestamp.0 % (1 << FRACTION_BITS))).max(moments.start).min(moments.end))
    }

    /// In whole periods.
    pub(crate) fn periods(self) -> u64 {
        self.0 >> FRACTION_BITS
    }

    /// In whole milliseconds, for rounds of this length.
    pub fn time(self, round_ms: u32) -> Duration {
        let ms = (u128::from(self.0) * u128::from(round_ms)) >> FRACTION_BITS;
        Duration::from_millis(ms as u64)
    }
}
