//! The paper's dissemination component (Algorithm 1) and logical clock (Algorithm 4).

use bytes::Bytes;

use super::ball::{Aged, Ball};
use super::wire::{BODY_BYTES, Message, Relayed};
use murmuration_core::{Config, Counters, EventId, MAX_PAYLOAD_BYTES, Timestamp};

/// The paper has no bound. This one is about four balls of 2,000 events/s among 10,000 peers.
const MAX_BALL_BYTES: usize = 8 << 20;
/// The most that an event takes on the wire besides its payload.
const HEADER_BYTES: usize = 120;

/// Gathers the next ball.
pub struct Dissemination {
    pub clock: Timestamp,
    sequence: u64,
    next_ball: Ball,
    next_ball_bytes: usize,
}

impl Dissemination {
    pub fn new(clock: Timestamp, sequence: u64) -> Self {
        Self { clock, sequence, next_ball: Ball::new(), next_ball_bytes: 0 }
    }

    pub fn is_full(&self) -> bool {
        self.next_ball_bytes >= MAX_BALL_BYTES
    }

    /// Stamps and signs a new event.
    pub fn broadcast(&mut self, config: &Config, payload: Bytes) -> EventId {
        self.clock = self.clock + 1;
        self.sequence += 1;
        let broadcaster = config.identity.id();
        let id = EventId { timestamp: self.clock, broadcaster, sequence: self.sequence };
        let signature = config.identity.sign(&payload);
        self.insert(id, Aged { ttl: 0, signature, payload });
        id
    }

    /// Takes in one event of another peer's ball.
    pub fn receive(&mut self, event: Relayed, limit: u8, counters: &mut Counters) {
        let Relayed { ttl, id, signature, payload } = event;
        if let Some(known) = self.next_ball.get_mut(&id) {
            counters.duplicate_bytes += payload.len() as u64;
            if ttl < limit {
                known.ttl = known.ttl.max(ttl);
            }
        } else if self.is_full() || payload.len() > MAX_PAYLOAD_BYTES {
            counters.dropped_over_limit += 1;
        } else {
            self.clock = self.clock.max(id.timestamp);
            if ttl < limit {
                self.insert(id, Aged { ttl, signature, payload: Bytes::copy_from_slice(payload) });
            }
        }
    }

    /// Ends a round: ages the ball, and starts an empty one.
    pub fn take_ball(&mut self) -> Ball {
        self.next_ball_bytes = 0;
        self.next_ball.values_mut().for_each(|event| event.ttl += 1);
        std::mem::take(&mut self.next_ball)
    }

    fn insert(&mut self, id: EventId, event: Aged) {
        self.next_ball_bytes += HEADER_BYTES + event.payload.len();
        self.next_ball.insert(id, event);
    }
}

/// Packs a ball into datagrams, newest first: a full uplink drops the tail, and others have that.
pub fn datagrams(ball: &Ball) -> Vec<Bytes> {
    let (mut datagrams, mut part, mut part_bytes) = (Vec::new(), Vec::new(), 0);
    for (&id, Aged { ttl, signature, payload }) in ball.iter().rev() {
        let bytes = HEADER_BYTES + payload.len();
        if part_bytes + bytes > BODY_BYTES && !part.is_empty() {
            datagrams.extend(Message::Ball(std::mem::take(&mut part)).datagrams());
            part_bytes = 0;
        }
        part.push(Relayed { ttl: *ttl, id, signature: *signature, payload });
        part_bytes += bytes;
    }
    if !part.is_empty() {
        datagrams.extend(Message::Ball(part).datagrams());
    }
    datagrams
}
