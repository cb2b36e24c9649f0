//! How much of this peer's uplink any one other peer can have it spend.
//!
//! What a peer asks for is charged whether it is sent or not. One that keeps asking for more than
//! its ration therefore gets nothing at all, and a few of them cannot take a ration each.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::net::links::Net;
use crate::types::{PeerId, Time};

/// No ration is more than this share of the uplink, however a flood swells the stream.
const MOST_SHARE: f64 = 0.2;
/// None is less in a quiet world, where a burst may be about to start.
const LEAST_BYTES_PER_S: f64 = 100e3;
/// How much of its ration a peer may use in advance, and how long the greediest has to pause.
const BURST: Duration = Duration::from_secs(1);
const MOST_DEBT: Duration = Duration::from_secs(3);

pub(crate) struct Rations {
    /// For all that it asks for. A listener may need the whole stream from one source.
    pub requests: Ration,
    /// For the parcels that it gets even when the uplink is busy. Few listeners need more.
    pub urgent: Ration,
    /// For the pushes that it asks of the world. A busy publisher's links hand on the most.
    pub pushes: Ration,
}

pub(crate) struct Ration {
    /// Its size, in multiples of the world's stream.
    streams: f64,
    bytes_per_s: f64,
    /// When each peer's ration will have covered what it asked for.
    paid_at: BTreeMap<PeerId, Time>,
}

impl Rations {
    pub fn new() -> Self {
        let ration = |streams| Ration { streams, bytes_per_s: 0.0, paid_at: BTreeMap::new() };
        Self { requests: ration(1.5), urgent: ration(0.5), pushes: ration(3.0) }
    }

    pub fn review(&mut self, net: &Net, stream_bytes_per_s: f64) {
        for ration in [&mut self.requests, &mut self.urgent, &mut self.pushes] {
            ration.bytes_per_s =
                (ration.streams * stream_bytes_per_s).min(MOST_SHARE * net.uplink.bytes_per_s());
            ration.paid_at.retain(|_, &mut paid_at| paid_at > net.now);
        }
    }
}

impl Ration {
    /// Charges a peer for `bytes`, and says whether they are within its ration.
    pub fn covers(&mut self, now: Time, peer: PeerId, bytes: usize) -> bool {
        let paid_at = self.paid_at.entry(peer).or_insert(now);
        let debt = paid_at.since(now);
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s.max(LEAST_BYTES_PER_S));
        *paid_at = now + (debt + cost).min(MOST_DEBT);
        debt <= BURST && cost <= MOST_DEBT
    }

    /// The same, and counts a refusal.
    pub fn grant(&mut self, net: &mut Net, peer: PeerId, bytes: usize) -> bool {
        let granted = self.covers(net.now, peer, bytes);
        net.counters.dropped_over_limit += u64::from(!granted);
        granted
    }
}
