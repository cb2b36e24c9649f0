//! What relays say and carry, after `relay.rs` in the library's transport, which gives the reasons
//! for these numbers.

use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::Time;
use murmuration_chain::types::bucket::{Bucket, Buckets};
use serde::{Deserialize, Serialize};

use crate::schedule::{Micros, PeerIx};
use crate::sim::mail::Kind;

const BURST: Duration = Duration::from_millis(250);
/// No client may use more of a budget.
const CLIENT_SHARE: f64 = 0.25;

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
pub struct Budget {
    offered: Bucket,
    line: Bucket,
    clients: Buckets<PeerIx>,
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
        let per_s = mbit_s * 1e6 / 8.0;
        let full = Bucket::new(per_s, BURST);
        Self { offered: full, line: full, clients: Buckets::new(CLIENT_SHARE * per_s, BURST) }
    }

    /// Keeps within what the line has room for, too.
    pub fn fit(&mut self, bytes_per_s: u64) {
        self.line.per_s = bytes_per_s as f64;
    }

    /// Whether a client's packet may be carried.
    pub fn spend(&mut self, now: Micros, client: PeerIx, bytes: u64) -> bool {
        let buckets = [&mut self.offered, &mut self.line, self.clients.of(Time(now), client)];
        Bucket::all_cover(buckets, Time(now), bytes as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_client_gets_a_quarter_of_a_budget_which_comes_back_in_the_time_of_a_burst() {
        let mut budget = Budget::new(3.2);
        let mut packets = |now, client| (0..99).filter(|_| budget.spend(now, client, 1000)).count();
        assert_eq!([0, 1, 2, 3, 4].map(|client| packets(0, client)), [25, 25, 25, 25, 0]);
        assert_eq!(packets(BURST.as_micros() as Micros, 4), 25);
    }
}
