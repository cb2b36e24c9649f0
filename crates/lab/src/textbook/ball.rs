//! The paper's ball.

use std::collections::BTreeMap;

use bytes::Bytes;
use murmuration_core::{EventId, Signature};

/// A signed event, and how far it has aged.
pub struct Aged {
    pub ttl: u8,
    pub signature: Signature,
    pub payload: Bytes,
}

/// The events that a peer relays in one round.
pub type Ball = BTreeMap<EventId, Aged>;
