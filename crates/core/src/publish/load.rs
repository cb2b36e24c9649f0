//! How full the world is, and so what share of it one publisher may have.
//!
//! Every peer sees the whole stream, so each can tell without asking. As the world fills, the share
//! falls steeply and the busiest are cut first, which is max-min fairness (journal 15).

use crate::chain::ledger::{Limits, USAGE_ROUNDS};
use crate::gossip::push::Stream;

/// The loads at which the share starts to fall, and at which it is one small event (journal 15).
const CROWDED: f64 = 0.7;
const FULL: f64 = 1.0;
const SMALL_EVENT_BYTES: f64 = 200.0;
/// The load is its mean over `USAGE_ROUNDS`, or this part of its latest value if that is more.
/// Going by the latest alone, publishers stop and start together every eight rounds (journal 86).
const LATEST_WEIGHT: f64 = 0.8;
/// No round adds more than this to the mean, so that it falls soon after a flood. A guess.
const OVERFULL: f64 = 1.25;
/// Up to about one small event a round, a publisher does not give way to heavy ones, who may be
/// cheaters that will never give way themselves (journal 18).
pub(crate) const LIGHT_USAGE: f64 = 4000.0;
/// A publisher is greedy at this many times its share (journal 18), and a few small events at least.
const GREED: f64 = 8.0;
const LEAST_GREEDY_USAGE: f64 = 5.0 * SMALL_EVENT_BYTES;

/// The stream over what the world can carry, and the same if nobody sent over a parcel a round.
#[derive(Default)]
pub(crate) struct Load {
    mean: [f64; 2],
    value: [f64; 2],
}

impl Load {
    /// Call this once a round. Processors can be what is full: a `pressure` of 1 is a full world, to
    /// heavy publishers and to light ones.
    pub fn review(&mut self, stream: Stream, capacity: f64, pressure: [f64; 2]) {
        let least = pressure.map(|it| if it > 0.0 { CROWDED + (FULL - CROWDED) * it } else { 0.0 });
        for (index, latest) in
            [stream.all / capacity, stream.firsts / capacity].into_iter().enumerate()
        {
            self.mean[index] += (latest.min(OVERFULL) - self.mean[index]) / USAGE_ROUNDS as f64;
            self.value[index] = self.mean[index].max(LATEST_WEIGHT * latest).max(least[index]);
        }
    }

    pub fn is_crowded(&self) -> bool {
        self.value[0] > CROWDED
    }

    /// The usage up to which any publisher may go on with `small` events, or with large ones.
    pub fn fair_usage(&self, limits: Limits, small: bool) -> f64 {
        let [heavy, light] = self.shares(limits);
        if small { heavy.max(light.min(LIGHT_USAGE)) } else { heavy }
    }

    /// The usage at which a publisher that goes on is held to be cheating.
    pub fn greedy_usage(&self, limits: Limits) -> f64 {
        let [heavy, light] = self.shares(limits).map(|share| GREED * share);
        heavy.max(light.clamp(LEAST_GREEDY_USAGE, LIGHT_USAGE + LEAST_GREEDY_USAGE))
    }

    fn shares(&self, limits: Limits) -> [f64; 2] {
        let most = f64::from(limits.bytes_per_round) * USAGE_ROUNDS as f64;
        let crowding = self.value.map(|load| ((load - CROWDED) / (FULL - CROWDED)).max(0.0));
        crowding.map(|crowding| most * (SMALL_EVENT_BYTES / most).min(1.0).powf(crowding))
    }
}
