//! Whether the world has room for one more event of this publisher's.
//!
//! Every peer sees the whole stream, so each can tell how full the world is without asking. As it
//! fills, the rate that one publisher may use falls steeply, and the busiest are cut first. That is
//! max-min fairness, with no state to unwind once a burst is over.

use std::time::Duration;

use crate::chain::ledger::{Limits, USAGE_ROUNDS, Usage};
use crate::chain::parcel::ITEM_ROOM;
use crate::gossip::push::{Stream, least_copies};
use crate::net::Net;
use crate::net::uplink::unpack_rate;
use crate::types::stats::quantile;
use crate::types::{Refused, Round, World};

/// The mean uplink must carry this many times the stream: its own share of the relaying, with
/// headers, heartbeats and duplicates, and the share of the peers that are too weak.
const STREAMS_PER_UPLINK: f64 = 3.5;
/// A busy machine can look like a narrow uplink. That alone must not shut a world.
const LEAST_CAPACITY_BYTES_PER_S: f64 = 50e3;
/// The loads at which the fair rate starts to fall, and at which it is one small event.
const CROWDED: f64 = 0.7;
const FULL: f64 = 1.0;
const SMALL_EVENT_BYTES: f64 = 200.0;
/// Up to about one small event a round, a publisher does not give way to heavy ones, who may be
/// cheaters that will never give way themselves.
pub(crate) const LIGHT_USAGE: f64 = 4000.0;

pub(crate) struct Admission {
    limits: Limits,
    world_bytes_per_s: f64,
    /// The stream over what the world can carry.
    load: f64,
    /// The same if nobody sent more than a parcel a round.
    light_load: f64,
    /// The usage that this peer's own uplink can bear.
    own_limit: f64,
    usage: Usage,
}

/// The usage up to which any publisher may publish in a world under this load.
pub(crate) fn fair_usage(limits: Limits, load: f64) -> f64 {
    let most = f64::from(limits.bytes_per_round) * USAGE_ROUNDS as f64;
    let crowding = ((load - CROWDED) / (FULL - CROWDED)).max(0.0);
    most * (SMALL_EVENT_BYTES / most).min(1.0).powf(crowding)
}

impl Admission {
    pub fn new(world: &World) -> Self {
        let (limits, world_bytes_per_s) = (Limits::of(world), world.capacity_bytes_per_s.into());
        Self {
            limits,
            world_bytes_per_s,
            load: 0.0,
            light_load: 0.0,
            own_limit: f64::MAX,
            usage: Usage::default(),
        }
    }

    pub fn review(&mut self, net: &Net, bytes_per_s: Stream) {
        // Those that do not vote yet may not have measured their uplinks.
        let serving = net.links().filter(|(_, link)| link.alive && link.heartbeat.flags.serving);
        let neighbours = serving.filter(|(_, link)| link.is_neighbour);
        // Strong peers relay for weak ones, so the mean counts. A few boasters must not raise it.
        let uplinks = neighbours.map(|(_, link)| unpack_rate(link.heartbeat.uplink));
        let usual = quantile(uplinks.clone(), 0.75).map(|most| {
            uplinks.clone().map(|rate| rate.min(most)).sum::<f64>() / uplinks.count() as f64
        });
        let carried =
            (usual.unwrap_or(f64::MAX) / STREAMS_PER_UPLINK).max(LEAST_CAPACITY_BYTES_PER_S);
        // Processors can be what is full.
        let pressure = net.cpu_lag.pressure();
        let least = if pressure > 0.0 { CROWDED + (FULL - CROWDED) * pressure } else { 0.0 };
        [self.load, self.light_load] = [bytes_per_s.all, bytes_per_s.firsts]
            .map(|stream| (stream / carried.min(self.world_bytes_per_s)).max(least));
        let span = (net.round * USAGE_ROUNDS as u32).as_secs_f64();
        let copies = least_copies(net);
        self.own_limit = net.uplink.bytes_per_s() * span / (3 * copies) as f64;
    }

    fn allowed_usage(&self, bytes: usize) -> f64 {
        let light = fair_usage(self.limits, self.light_load).min(LIGHT_USAGE);
        let light = if bytes <= ITEM_ROOM { light } else { 0.0 };
        fair_usage(self.limits, self.load).max(light).min(self.own_limit)
    }

    /// Counts an event that will take `bytes`, unless this publisher is over its share.
    pub fn admit(&mut self, net: &mut Net, round: Round, bytes: usize) -> Result<(), Refused> {
        let (used, allowed) = (self.usage.at(round) as f64, self.allowed_usage(bytes));
        // In a crowded world a large event needs room for itself, too.
        let needed = used + if self.load > CROWDED { bytes as f64 / 2.0 } else { 0.0 };
        if needed > allowed {
            let rounds = (USAGE_ROUNDS as f64 * (needed / allowed.max(1.0)).ln()).clamp(1.0, 50.0);
            let retry_after: Duration = net.round.mul_f64(rounds * (1.0 + net.rng.f64() / 2.0));
            return Err(Refused::Busy { retry_after });
        }
        self.usage.add(round, bytes);
        Ok(())
    }
}
