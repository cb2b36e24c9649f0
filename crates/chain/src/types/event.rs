//! What a game sees: events in order, and gaps.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::types::codec::ParseError;
use crate::types::key::PeerId;
use crate::types::post::{Topic, fingerprint};
use crate::types::units::{Position, Timestamp};

/// The largest payload of one event.
pub const MAX_PAYLOAD_BYTES: usize = 16 * 1024;
/// From ledger version 3, a client's event whose payload starts with this is void. The first byte occurs in no UTF-8 text.
pub const MEMBERS_PREFIX: &[u8] = b"\xffmembers";

/// An event's name and its sort key at once. Written `TIMESTAMP-BROADCASTER-SEQUENCE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventId {
    /// Its logical time.
    pub timestamp: Timestamp,
    /// The member or client that published it.
    pub broadcaster: PeerId,
    /// Orders one broadcaster's events that share a timestamp.
    pub sequence: u64,
}

/// A delivered event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Its place in the stream.
    pub position: Position,
    /// Its name and sort key.
    pub id: EventId,
    /// The topic that its publisher named.
    pub topic: Option<Topic>,
    /// The game's own bytes.
    pub payload: Bytes,
}

impl Event {
    pub(crate) fn fingerprint(&self) -> [u8; 4] {
        fingerprint(self.topic.as_ref(), &self.payload)
    }
}

/// Something that a stream does not contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Gap {
    /// Events came after their place had passed, and were dropped.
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

impl FromStr for EventId {
    type Err = ParseError;
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse = || {
            let (timestamp, rest) = text.split_once('-')?;
            let (broadcaster, sequence) = rest.split_once('-')?;
            Some(Self {
                timestamp: Timestamp(timestamp.parse().ok()?),
                broadcaster: broadcaster.parse().ok()?,
                sequence: sequence.parse().ok()?,
            })
        };
        parse().ok_or(ParseError("an event ID like TIMESTAMP-BROADCASTER-SEQUENCE"))
    }
}
