//! How much of this peer's uplink any one other peer can have it spend.
//!
//! What a peer asks for is charged whether it is sent or not. One that keeps asking for more than
//! its rate limit therefore gets nothing at all, and a few of them cannot take a rate limit each.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::net::links::Net;
use crate::types::{PeerId, Time};

/// No rate limit is more than this share of the uplink, however a flood swells the stream.
const MOST_SHARE: f64 = 0.2;
/// None is less in a quiet world, where a burst may be about to start.
const LEAST_BYTES_PER_S: f64 = 100e3;
/// How much of its rate limit a peer may use in advance, and how long the greediest has to pause.
const BURST: Duration = Duration::from_secs(1);
const MOST_DEBT: Duration = Duration::from_secs(3);

pub(crate) struct RateLimits {
    /// For all that it asks for. A listener may need the whole stream from one source.
    pub requests: RateLimit,
    /// For the parcels that it gets even when the uplink is busy. Few listeners need more.
    pub urgent: RateLimit,
    /// For the pushes that it asks of the world. A busy publisher's links hand on the most.
    pub pushes: RateLimit,
}

pub(crate) struct RateLimit {
    /// Its size, in multiples of the world's stream.
    streams: f64,
    bytes_per_s: f64,
    /// When each peer's rate limit will have covered what it asked for.
    paid_at: BTreeMap<PeerId, Time>,
}

impl RateLimits {
    pub fn new() -> Self {
        let rate_limit =
            |streams| RateLimit { streams, bytes_per_s: 0.0, paid_at: BTreeMap::new() };
        Self { requests: rate_limit(1.5), urgent: rate_limit(0.5), pushes: rate_limit(3.0) }
    }

    pub fn review(&mut self, net: &Net, stream_bytes_per_s: f64) {
        for rate_limit in [&mut self.requests, &mut self.urgent, &mut self.pushes] {
            rate_limit.bytes_per_s = (rate_limit.streams * stream_bytes_per_s)
                .min(MOST_SHARE * net.uplink.bytes_per_s());
            rate_limit.paid_at.retain(|_, &mut paid_at| paid_at > net.now);
        }
    }
}

impl RateLimit {
    /// Charges a peer for `bytes`, and says whether they are within its rate limit.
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
