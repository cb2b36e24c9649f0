//! The owner's revocations that this peer has been given, and publishes until the ledger has them.

use crate::chain::{Change, Gate};
use crate::net::Net;
use crate::types::{Revocation, Time};

/// How many revocations may wait at one peer.
const MAX_WAITING: usize = 64;

#[derive(Default)]
pub(crate) struct Revocations {
    waiting: Vec<Revocation>,
    publish_at: Time,
}

impl Revocations {
    /// Queues a revocation. Returns false if too many are waiting.
    pub fn add(&mut self, revocation: Revocation) -> bool {
        let has_room = self.waiting.len() < MAX_WAITING;
        self.waiting.extend(has_room.then_some(revocation));
        self.publish_at = Time(0);
        has_room
    }

    /// The revocations to publish now, as changes to the roster. Each is repeated until the ledger
    /// has it, with a pause long enough for it to be sealed.
    pub fn due(&mut self, net: &Net, gate: &Gate) -> Vec<Change> {
        self.waiting.retain(|revocation| !gate.has_revoked(revocation));
        if net.now < self.publish_at {
            return Vec::new();
        }
        self.publish_at = net.now + net.time_to_seal();
        self.waiting.iter().map(|&it| Change::Revoke(Box::new(it))).collect()
    }
}
