//! What a game sees: events in order, and gaps.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::types::{PeerId, Position, Timestamp};

/// The largest payload of one event.
pub const MAX_PAYLOAD_BYTES: usize = 16 * 1024;

/// An event's name, which is also its sort key. It is written as `TIMESTAMP-BROADCASTER-SEQUENCE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventId {
    /// The event's logical time.
    pub timestamp: Timestamp,
    /// The peer that published the event.
    pub broadcaster: PeerId,
    /// This number orders one broadcaster's events that share a timestamp.
    pub sequence: u64,
}

/// A delivered event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The event's place in the stream.
    pub position: Position,
    /// The event's name and sort key.
    pub id: EventId,
    /// The game's own bytes.
    pub payload: Bytes,
}

/// One item of the tentative stream. Each event that is shown early is later either confirmed or
/// withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tentative {
    /// This event will most likely be delivered. Guesses come in no order, but events sort by their IDs.
    Likely {
        /// The ID that the event will have if it is delivered.
        id: EventId,
        /// The game's own bytes.
        payload: Bytes,
    },
    /// The event that was shown early has been sealed, and is now in the real stream.
    Confirmed {
        /// The ID of the event that was guessed.
        id: EventId,
        /// The event's position in the real stream.
        position: Position,
    },
    /// The event that was shown early was not sealed, so forget it. If the event missed its round,
    /// its publisher sends it again under a new ID.
    Withdrawn {
        /// The ID of the event that was guessed.
        id: EventId,
    },
}

/// A report that a stream does not contain some events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Gap {
    /// Some events arrived after their round had been sealed without them, and were dropped.
    Late {
        /// The last position before this report.
        after: Position,
        /// How many events the report sums up.
        count: u64,
    },
    /// This stream lacks events that other peers delivered.
    Lost {
        /// The last position before the gap.
        after: Position,
        /// The last missing position. The stream goes on with the next one.
        through: Position,
    },
}

impl fmt::Display for EventId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.timestamp, self.broadcaster, self.sequence)
    }
}
