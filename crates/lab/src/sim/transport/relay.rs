//! What relays say and carry, after `relay.rs` in the library's transport, which gives the reasons
//! for these numbers. Its token buckets are modelled as fixed periods (journal 7600).

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::schedule::{Micros, PeerIx, SECOND};
use crate::sim::mail::Kind;

const BUDGET_PERIOD_US: Micros = 250_000;
/// No client may use more of a budget than one part in this many.
const SHARES: u64 = 4;

/// One datagram between a relay and a client.
#[derive(Serialize, Deserialize)]
pub enum Message<'a> {
    KeepAlive,
    /// A packet for a peer, or on the way out from that peer.
    Envelope(PeerIx, #[serde(borrow)] Enclosed<'a>),
}

/// What a relay carries without looking at it.
#[derive(Serialize, Deserialize)]
pub struct Enclosed<'a> {
    pub kind: Kind,
    pub from_run: u16,
    pub to_run: u16,
    pub datagram: &'a [u8],
}

/// Keeps relaying within what the relay's owner offered.
#[derive(Default)]
pub struct Budget {
    bytes_per_period: u64,
    room_per_period: u64,
    period_start: Micros,
    spent: u64,
    spent_by: FxHashMap<PeerIx, u64>,
}

impl Message<'_> {
    /// Its bytes, padded to the size that it would really have.
    pub fn encode(&self, size: usize) -> Bytes {
        let mut bytes = postcard::to_stdvec(self).expect("messages always encode");
        bytes.resize(bytes.len().max(size), 0);
        bytes.into()
    }
}

impl Budget {
    pub fn new(mbit_s: f64) -> Self {
        let bytes_per_period = (mbit_s * BUDGET_PERIOD_US as f64 / 8.0) as u64;
        Self { bytes_per_period, room_per_period: u64::MAX, ..Self::default() }
    }

    /// Keeps within what the line has room for, too.
    pub fn fit(&mut self, bytes_per_s: u64) {
        self.room_per_period = bytes_per_s / (SECOND / BUDGET_PERIOD_US);
    }

    /// Whether a client's packet may be carried.
    pub fn spend(&mut self, now: Micros, client: PeerIx, bytes: u64) -> bool {
        if now >= self.period_start + BUDGET_PERIOD_US {
            (self.period_start, self.spent) = (now, 0);
            self.spent_by.clear();
        }
        let own = self.spent_by.entry(client).or_default();
        let fits = self.spent + bytes <= self.bytes_per_period.min(self.room_per_period)
            && *own + bytes <= self.bytes_per_period / SHARES;
        if fits {
            self.spent += bytes;
            *own += bytes;
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_client_gets_a_quarter_of_a_budget_and_each_period_starts_afresh() {
        let mut budget = Budget::new(3.2);
        let mut packets = |now, client| (0..99).filter(|_| budget.spend(now, client, 1000)).count();
        assert_eq!([0, 1, 2, 3, 4].map(|client| packets(0, client)), [25, 25, 25, 25, 0]);
        assert_eq!(packets(BUDGET_PERIOD_US, 4), 25);
    }
}
