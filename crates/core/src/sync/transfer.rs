//! Downloads one object from one provider, in chunks that each fit a datagram.
//!
//! The receiver drives the transfer. It asks for up to 128 chunks at a time, and asks again for the
//! missing ones when chunks stop coming. The provider keeps no timers and retransmits nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::net::Net;
use crate::types::{Contact, PeerId, Time};
use crate::wire::{CHUNK_BYTES, Chunk, Message, Object};

/// The largest object that a provider can make a receiver hold. It is several times the fullest round.
const MAX_OBJECT_BYTES: u32 = 32 << 20;
/// The receiver waits at least `SHORTEST_WAIT`, and at most `LONGEST_WAIT`, before it asks again
/// for missing chunks.
const SHORTEST_WAIT: Duration = Duration::from_millis(30);
const LONGEST_WAIT: Duration = Duration::from_millis(400);

pub(super) struct Transfer {
    pub provider: Contact,
    pub object: Object,
    pub started: Time,
    /// When the last new chunk came, or else when the transfer started.
    pub heard_at: Time,
    /// How the transfer ended, once it has.
    pub outcome: Option<Outcome>,
    /// The size of the object, as the first chunk stated it.
    length: Option<u32>,
    chunks: BTreeMap<u32, Bytes>,
    /// How long the first chunk took to come. This stands in for the round trip.
    delay: Duration,
    ask_at: Time,
}

pub(super) enum Outcome {
    /// All the chunks have come. Nothing has checked their content yet.
    Done(Bytes),
    /// The provider says that it does not have the object.
    Missing,
    /// The provider's chunks do not belong to one object of a possible size.
    Inconsistent,
}

impl Transfer {
    pub fn start(net: &mut Net, provider: Contact, object: Object) -> Self {
        let mut transfer = Self {
            provider,
            object,
            started: net.now,
            heard_at: net.now,
            outcome: None,
            length: None,
            chunks: BTreeMap::new(),
            delay: LONGEST_WAIT,
            ask_at: net.now,
        };
        transfer.ask(net);
        transfer
    }

    /// How many chunks the object has, or may have while its length is unknown.
    fn count(&self) -> u32 {
        self.length.unwrap_or(MAX_OBJECT_BYTES).div_ceil(CHUNK_BYTES as u32)
    }

    /// Asks for the missing chunks, if that is due. The wait doubles while the provider is silent.
    pub fn ask(&mut self, net: &mut Net) {
        let missing = (0..self.count()).filter(|index| !self.chunks.contains_key(index));
        if net.now >= self.ask_at
            && self.outcome.is_none()
            && let Some(first) = missing.clone().next()
        {
            let bits = missing.map(|index| index - first).take_while(|&bit| bit < u128::BITS);
            let mask = bits.fold(0, |mask, bit| mask | 1 << bit);
            net.ask(self.provider, Message::Fetch(self.object, first, mask));
            let wait = (self.delay + SHORTEST_WAIT).max(net.now.since(self.heard_at));
            self.ask_at = net.now + wait.min(LONGEST_WAIT);
        }
    }

    /// Takes a message from any peer, and ignores it unless it belongs to this transfer.
    pub fn on_message(&mut self, now: Time, from: PeerId, message: &Message) {
        match message {
            _ if from != self.provider.id || self.outcome.is_some() => {}
            Message::Missing(it) if *it == self.object => self.outcome = Some(Outcome::Missing),
            Message::Chunk(chunk) if chunk.object == self.object => self.take(now, chunk),
            _ => {}
        }
    }

    fn take(&mut self, now: Time, chunk: &Chunk) {
        let length = *self.length.get_or_insert(chunk.length.min(MAX_OBJECT_BYTES));
        if chunk.length != length || chunk.index >= self.count() {
            self.outcome = Some(Outcome::Inconsistent);
        } else if self.chunks.insert(chunk.index, chunk.bytes.clone()).is_none() {
            let (elapsed, received) = (now.since(self.started), self.chunks.len() as u32);
            // The chunks that are still missing count as lost after four times the mean gap between
            // chunks.
            self.ask_at = now + (SHORTEST_WAIT + elapsed * 4 / received).min(LONGEST_WAIT);
            (self.heard_at, self.delay) = (now, self.delay.min(elapsed));
            let whole = || Vec::from_iter(self.chunks.values().cloned()).concat().into();
            self.outcome = (received == self.count()).then(|| Outcome::Done(whole()));
        }
    }
}
