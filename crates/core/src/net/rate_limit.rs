//! How much of this peer's uplink and attention any one other peer can have it spend.
//!
//! What a peer asks for is charged whether it is sent or not. One that keeps asking for more than
//! its rate limit therefore gets nothing at all, and a few of them cannot take a rate limit each.

use std::time::Duration;

use crate::net::links::Net;
use crate::params::GIVEN_SHARE;
use crate::types::bucket::Buckets;
use crate::types::{PeerId, Time};

/// No rate limit is more than this share of the uplink, however a flood swells the stream.
const MOST_SHARE: f64 = 0.2;
/// None is less in a quiet world, where a burst may be about to start.
const LEAST_BYTES_PER_S: f64 = 100e3;
/// How much of its rate limit a peer may use in advance, and how long the greediest has to pause.
const BURST: Duration = Duration::from_secs(1);
const MOST_DEBT: Duration = Duration::from_secs(3);

pub(crate) struct RateLimits {
    /// For the parcels that it asks for. A listener may need the whole stream from one source.
    pub requests: RateLimit,
    /// For the proofs, certificates and lists with which it follows the rounds.
    pub proofs: RateLimit,
    /// For the rare, small requests by which it finds the world, joins it and is counted. No bulk can use this up.
    pub errands: RateLimit,
    /// For history, which must reach a peer that is so far behind that its other requests are refused.
    pub history: RateLimit,
    /// For the parcels that it gets even when the uplink is busy. Few listeners need more.
    pub urgent: RateLimit,
    /// For the pushes that it asks of the world. A busy publisher's links hand on the most.
    pub pushes: RateLimit,
    /// For small frames that must be answered or checked at once, however busy the uplink is.
    pub replies: Debts,
    /// For the heartbeats that count as measurements, so that no link has more say than another.
    pub heartbeats: Debts,
    /// For false signatures on parcels.
    pub forgeries: Debts,
    /// For late parcels that must be looked up in the log.
    pub stragglers: Debts,
}

pub(crate) struct RateLimit {
    /// Its size, in multiples of the world's stream.
    streams: f64,
    bytes_per_s: f64,
    debts: Debts,
}

/// How much of its time each peer has left, in microseconds. A rate can thus change with no change to what is owed.
pub(crate) struct Debts(Buckets<PeerId>);

impl Default for Debts {
    fn default() -> Self {
        Self(Buckets::new(1e6, BURST))
    }
}

impl Debts {
    /// Charges a peer for something that it may have once in each `cost`, and says whether it may now.
    pub fn covers(&mut self, now: Time, peer: PeerId, cost: Duration) -> bool {
        let bucket = self.0.of(now, peer);
        let is_within = bucket.tokens(now) >= 0.0 && cost <= MOST_DEBT;
        bucket.spend(cost.min(MOST_DEBT).as_micros() as usize);
        bucket.cap_debt(MOST_DEBT - BURST);
        is_within
    }

    /// Whether a peer has used up its rate limit.
    pub fn is_over(&self, now: Time, peer: PeerId) -> bool {
        self.0.tokens(now, &peer) < 0.0
    }
}

impl RateLimits {
    pub fn new() -> Self {
        let rate_limit = |streams| RateLimit { streams, bytes_per_s: 0.0, debts: Debts::default() };
        let (requests, urgent, pushes) = (rate_limit(1.5), rate_limit(0.5), rate_limit(3.0));
        let (replies, heartbeats, forgeries, stragglers) = Default::default();
        let (history, proofs, errands) = (rate_limit(1.5), rate_limit(0.5), rate_limit(0.0));
        Self {
            requests,
            proofs,
            errands,
            history,
            urgent,
            pushes,
            replies,
            heartbeats,
            forgeries,
            stragglers,
        }
    }

    pub fn review(&mut self, net: &Net, stream_bytes_per_s: f64) {
        for rate_limit in [
            &mut self.requests,
            &mut self.proofs,
            &mut self.errands,
            &mut self.history,
            &mut self.urgent,
            &mut self.pushes,
        ] {
            rate_limit.bytes_per_s = (rate_limit.streams * stream_bytes_per_s)
                .min(MOST_SHARE * net.uplink.bytes_per_s());
            rate_limit.debts.0.sweep(net.now);
        }
        for debts in
            [&mut self.replies, &mut self.heartbeats, &mut self.forgeries, &mut self.stragglers]
        {
            debts.0.sweep(net.now);
        }
    }

    /// Allows more until the next review, since the world has held and now publishes what waited. The stream then
    /// outruns its measure, and a listener that is cut off for asking too much would split the vote (journal 1420).
    pub fn allow_for_backlog(&mut self, net: &Net) {
        for rate_limit in [&mut self.requests, &mut self.proofs, &mut self.pushes] {
            rate_limit.bytes_per_s = GIVEN_SHARE * net.uplink.bytes_per_s();
        }
    }
}

impl RateLimit {
    /// Charges a peer for `bytes`, and says whether they are within its rate limit.
    pub fn covers(&mut self, now: Time, peer: PeerId, bytes: usize) -> bool {
        self.debts.covers(now, peer, self.cost(bytes))
    }

    /// Takes `bytes` off what a peer owes. It earns no credit by that.
    pub fn refund(&mut self, now: Time, peer: PeerId, bytes: usize) {
        let micros = self.cost(bytes).as_nanos().div_ceil(1000);
        self.debts.0.of(now, peer).refund(micros as usize);
    }

    fn cost(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_s.max(LEAST_BYTES_PER_S))
    }

    /// The same, and counts a refusal.
    pub fn grant(&mut self, net: &mut Net, peer: PeerId, bytes: usize) -> bool {
        let granted = self.covers(net.now, peer, bytes);
        net.counters.dropped_over_limit += u64::from(!granted);
        granted
    }
}
