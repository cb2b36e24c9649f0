//! Limits how much of this peer's uplink and processor any one other peer can have it spend.
//!
//! Each limit is a leaky bucket for each peer. A request is charged whether it is granted or not, so a
//! peer that keeps asking for too much gets nothing at all.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::{PeerId, Time};

/// No peer's rate limit in bytes exceeds this share of the uplink, even if a flood raises the
/// world's rate of events, by which the limits are sized.
const MOST_SHARE: f64 = 0.2;
/// No limit in bytes is less than this, since a burst may be about to start in a quiet world.
const LEAST_BYTES_PER_S: f64 = 100e3;
/// A peer may use this much time's worth of a rate limit in advance.
const BURST: Duration = Duration::from_secs(1);
/// A peer that has exceeded a rate limit never has to pause for longer than this.
const MOST_DEBT: Duration = Duration::from_secs(3);

/// The kinds of work for which another peer is rate limited. `Requests`, `History`, `Urgent` and
/// `Pushes` are counted in bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Limit {
    /// Answers about the open and recent rounds. The limit is generous, because a peer may have to
    /// request all the world's parcels from one link.
    Requests,
    /// Answers with history, and the other answers that a peer needs to catch up or to join. They
    /// have their own limit, since a peer that is behind uses up `Requests`.
    History,
    /// Requested parcels that are sent even while the uplink is busy.
    Urgent,
    /// The copies of parcels that a peer asks the world to push.
    Pushes,
    /// Small frames that must be answered or checked at once, in units of 250 µs.
    Replies,
    /// Heartbeats whose measured delays are used for congestion control. Each costs half a round,
    /// in microseconds, so that a link gains no weight by sending more.
    Heartbeats,
    /// Parcels with false signatures.
    Forgeries,
}

/// The amount that one small message is charged against [`Limit::Replies`]. A packet of a bandwidth
/// probe is charged 1.
pub(crate) const REPLY_COST: usize = 40;

#[derive(Default)]
pub(crate) struct RateLimits {
    /// For each limit and peer, the time at which the peer's debt will be paid off.
    paid_at: [BTreeMap<PeerId, Time>; 7],
    /// The rate at which the whole world publishes, and the rate of this peer's uplink, in bytes a
    /// second.
    stream: f64,
    uplink: f64,
}

impl RateLimits {
    /// Charges a peer for `amount`, and says whether that is within its limit.
    pub fn covers(&mut self, now: Time, limit: Limit, peer: PeerId, amount: usize) -> bool {
        let streams =
            |count: f64| (count * self.stream).min(MOST_SHARE * self.uplink).max(LEAST_BYTES_PER_S);
        let per_s = match limit {
            Limit::Requests | Limit::History => streams(1.5),
            Limit::Urgent => streams(0.5),
            Limit::Pushes => streams(3.0),
            Limit::Replies => 4000.0,
            Limit::Heartbeats => 1e6,
            Limit::Forgeries => 10.0,
        };
        let paid_at = self.paid_at[limit as usize].entry(peer).or_insert(now);
        let (debt, cost) = (paid_at.since(now), Duration::from_secs_f64(amount as f64 / per_s));
        *paid_at = now + (debt + cost).min(MOST_DEBT);
        debt <= BURST && cost <= MOST_DEBT
    }

    /// Whether a peer has used up a limit.
    pub fn is_over(&self, now: Time, limit: Limit, peer: PeerId) -> bool {
        self.paid_at[limit as usize].get(&peer).is_some_and(|paid_at| paid_at.since(now) > BURST)
    }

    /// Sizes the limits by the rate at which the world publishes (`stream`) and the rate of the
    /// `uplink`, in bytes a second, and forgets the debts that are paid. Call this once a round.
    pub fn review(&mut self, now: Time, stream: f64, uplink: f64) {
        (self.stream, self.uplink) = (stream, uplink);
        self.paid_at.iter_mut().for_each(|debts| debts.retain(|_, paid_at| *paid_at > now));
    }
}
