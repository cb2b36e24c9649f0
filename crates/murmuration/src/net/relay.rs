//! What a relay and its clients say, and how much a relay carries.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Tag;

/// The budget is handed out this often, which is also the longest burst that it allows.
const PERIOD: Duration = Duration::from_millis(250);
/// No client may use more than one part in this many.
const SHARES: u64 = 4;

/// One datagram on the link between a relay and a client.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message<'a> {
    /// From a client, to keep its router open. The relay sends it back.
    KeepAlive,
    /// A knock or a QUIC packet. On the way in it names the client that it is for, and on the way out the
    /// client that it is from.
    Envelope([u8; 8], &'a [u8]),
}

impl<'a> Message<'a> {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("messages always encode").into()
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

/// Keeps relaying within the uplink that its owner offered.
pub struct Budget {
    bytes_per_period: u64,
    period_start: Instant,
    spent: u64,
    spent_by: HashMap<Tag, u64>,
    answered: HashSet<Tag>,
}

impl Budget {
    pub fn new(now: Instant, bytes_per_s: u64) -> Self {
        let bytes_per_period = (bytes_per_s as f64 * PERIOD.as_secs_f64()) as u64;
        let (spent_by, answered) = Default::default();
        Self { bytes_per_period, period_start: now, spent: 0, spent_by, answered }
    }

    fn renew(&mut self, now: Instant) {
        if now - self.period_start >= PERIOD {
            self.period_start = now;
            self.spent = self.spent.saturating_sub(self.bytes_per_period);
            self.spent_by.clear();
            self.answered.clear();
        }
    }

    /// Whether a client's keep-alive may be answered. One in each period may borrow from the next
    /// period, so that a full relay does not seem dead.
    pub fn answer(&mut self, now: Instant, client: Tag, bytes: u64) -> bool {
        self.renew(now);
        let fits = self.spent + bytes <= 2 * self.bytes_per_period && self.answered.insert(client);
        self.spent += if fits { bytes } else { 0 };
        fits
    }

    /// Whether a client's packet may be carried.
    pub fn spend(&mut self, now: Instant, client: Tag, bytes: u64) -> bool {
        self.renew(now);
        let own = self.spent_by.entry(client).or_default();
        let fits = self.spent + bytes <= self.bytes_per_period
            && *own + bytes <= self.bytes_per_period / SHARES;
        if fits {
            self.spent += bytes;
            *own += bytes;
        }
        fits
    }
}
