//! What to expect of a world that runs on the numbers of [`params`]: its misses, latency and upload.
//!
//! No peer runs this. `docs/math.md` derives it, and says which parts are bounds and which are fits.

mod council;

use std::time::Duration;

pub use self::council::{Draw, PLANNED_OUTAGE, SURVIVAL, check_council};
use crate::chain::parcel::{ITEM_ROOM, PARCEL_OVERHEAD_BYTES};
use crate::net::pacer::PACKET_OVERHEAD_BYTES;
use crate::params;
use crate::params::{FOLLOW_ROUNDS, FULL_MESH, NEIGHBOURS};

/// The share of the voters that have yet to deliver a round when its wave is said to be over.
pub const STRAGGLERS: f64 = 0.1;
/// With more of the voters out of reach than this, the vote itself may not finish.
pub const MOST_DEAD: f64 = 0.25;
/// The share of peers that depart in a minute.
const CHURN_PER_MINUTE: f64 = 0.05;

/// A world and its network.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// How many peers vote. At least one.
    pub peers: usize,
    /// The share of packets lost, each independently.
    pub loss: f64,
    /// The share of any peer's links that are dead.
    pub dead: f64,
    /// The length of a round.
    pub round: Duration,
    /// The longest round trip between two healthy peers.
    pub round_trip: Duration,
    /// The round trip within a region.
    pub near_round_trip: Duration,
    /// Events a second, from all peers together.
    pub rate: f64,
    /// The size of an event.
    pub payload_bytes: f64,
}

impl Conditions {
    /// The longest round trip, in rounds.
    pub fn trip_rounds(&self) -> f64 {
        self.round_trip.div_duration_f64(self.round)
    }

    /// How many others a peer listens to in the vote, unless too many are silent.
    pub fn jurors(&self) -> usize {
        if self.peers <= FULL_MESH { self.peers - 1 } else { NEIGHBOURS }
    }

    /// The one-way delay that four jurors in five are within, on a globe like the reference one.
    fn far(&self) -> Duration {
        (self.round_trip * 2 / 5).max(self.near_round_trip / 2)
    }

    /// The age at which peers close a round.
    pub fn stable_age(&self) -> Duration {
        params::stable_age(self.peers, self.round, self.far(), self.near_round_trip / 2)
    }

    /// How many holders a peer hedges each round for an overdue set.
    pub fn hedge_width(&self) -> usize {
        params::hedge_width(self.peers, self.loss, self.trip_rounds()).min(self.jurors())
    }

    /// At most the chance that any healthy peer has not delivered an event `rounds` after it was
    /// accepted.
    pub fn miss_chance(&self, rounds: f64) -> f64 {
        if self.dead > MOST_DEAD {
            return 1.0;
        }
        let after_wave = rounds - params::wave_rounds(self.trip_rounds());
        ((self.peers - 1) as f64 * self.straggle_chance(after_wave)).min(1.0)
    }

    /// At most the chance that one peer has not delivered a round `rounds` after all but
    /// [`STRAGGLERS`] did. It takes the peer to have heard nothing by then, and to lack parcels.
    pub fn straggle_chance(&self, rounds: f64) -> f64 {
        let hop = self.trip_rounds() / 2.0;
        let lacking =
            (self.rate * self.round.as_secs_f64()).ceil().min(params::HEDGED_PARCELS as f64);
        let one_hedge = params::hedge_failure(self.loss).powi(self.hedge_width() as i32);
        let unfetched = |left| {
            (lacking.max(1.0) * one_hedge.powf(params::hedges(left, self.trip_rounds()))).min(1.0)
        };
        // It learns of the seal at one heartbeat or another, and fetches in the time that is left.
        let (mut chance, mut before) = (0.0, 1.0);
        for (heartbeat, unsealed) in
            self.unsealed((rounds - hop).max(0.0) as usize).into_iter().enumerate()
        {
            chance += (before - unsealed) * unfetched(rounds - hop - (heartbeat + 1) as f64);
            before = unsealed;
        }
        ((chance + before) * FOLLOW_ROUNDS as f64).min(1.0)
    }

    /// The chance that a peer cannot yet follow its jury's seal, after each of so many heartbeats.
    /// A juror that was behind says so in time, as it follows its own jury.
    fn unsealed(&self, heartbeats: usize) -> Vec<f64> {
        let hop = (self.trip_rounds() / 2.0).ceil() as usize + 1;
        let stragglers = (STRAGGLERS * self.peers as f64).floor() / self.peers as f64;
        let (mut chances, mut unheard) = (Vec::<f64>::new(), 1.0);
        for heartbeat in 0..heartbeats {
            let behind =
                heartbeat.checked_sub(hop).map_or(1.0, |then| chances[then]).min(stragglers);
            unheard = self.loss * unheard + (1.0 - self.loss) * behind;
            chances.push(self.jury_failure(unheard).min(chances.last().copied().unwrap_or(1.0)));
        }
        chances
    }

    /// The chance that no neighbour has told a peer of a seal, if each live one has yet to with the
    /// chance `unheard`.
    pub fn jury_failure(&self, unheard: f64) -> f64 {
        binomial(self.jurors(), 0, (1.0 - self.dead) * (1.0 - unheard))
    }

    /// An estimate of the 99th percentile of the time from a call to a delivery: the rest of the
    /// round, the stable age, two steps of the vote, and a fitted allowance for repairs.
    pub fn latency(&self) -> Duration {
        let step = self.far() + self.round * 2 / 5;
        let repairs = self.round_trip.mul_f64(5.0 * self.loss + 5.0 * self.dead);
        self.round + self.stable_age() + step * 2 + repairs
    }

    /// The world's payload, in bytes a second.
    pub fn payload_bytes_per_s(&self) -> f64 {
        self.rate * self.payload_bytes
    }

    /// How many parcels are signed each second, if publishers follow Zipf's law. Each packs its
    /// events of one round together.
    pub fn parcels_per_s(&self) -> f64 {
        const RANKS: usize = 1_000_000;
        let (ranks, round) = (1..=self.peers.min(RANKS), self.round.as_secs_f64());
        let busiest = self.rate * round / ranks.clone().map(|rank| 1.0 / rank as f64).sum::<f64>();
        let room = ITEM_ROOM as f64;
        let parcels = |events: f64| (1.0 - (-events).exp()).max(events * self.payload_bytes / room);
        ranks.map(|rank| parcels(busiest / rank as f64)).sum::<f64>() / round
    }

    /// The parcels' bytes a second, with signatures and headers: one copy of everything.
    pub fn stream_bytes_per_s(&self) -> f64 {
        self.payload_bytes_per_s()
            + 2.0 * self.rate
            + self.parcels_per_s() * PARCEL_OVERHEAD_BYTES as f64
    }

    /// An estimate of the mean peer's upload, in bytes a second. The counts of packets are fitted.
    pub fn upload_bytes_per_s(&self) -> f64 {
        let packet = PACKET_OVERHEAD_BYTES as f64;
        let pushed = params::balls(self.peers) as f64 / self.peers as f64;
        // Every ball is a copy, and so is the answer to each bin that they leave empty.
        let copies = (pushed + (-pushed).exp()) / (1.0 - self.loss);
        let parcels = self.parcels_per_s();
        let names = parcels * 2.0 * (params::SOURCES + 1) as f64;
        let heartbeats = self.jurors() as f64 * 2.5 * (packet + 30.0) / self.round.as_secs_f64();
        let bodies = self.stream_bytes_per_s() * copies + parcels * 2.0 * packet;
        if self.peers == 1 { 0.0 } else { bodies + names + heartbeats }
    }

    /// The fanout K of EpTO's Lemma 7, or everyone else where that is fewer. The dead count as loss.
    pub fn textbook_fanout(&self) -> usize {
        // The formula has its minimum near 15 peers, and means nothing below that.
        let ln_n = (self.peers.max(15) as f64).ln();
        let staying = 1.0 - CHURN_PER_MINUTE * self.round.as_secs_f64() / 60.0;
        let arriving = staying * (1.0 - self.loss) * (1.0 - self.dead);
        let k = 2.0 * std::f64::consts::E * ln_n / ln_n.ln() / arriving;
        (k.ceil() as usize).min(self.peers - 1)
    }

    /// EpTO's time to live with logical clocks, 2⌈(c+1)·log₂ n⌉ + 1, at the kindest c > 1.
    pub fn textbook_ttl(&self) -> u32 {
        2 * (2.001 * (self.peers.max(2) as f64).log2()).ceil() as u32 + 1
    }
}

/// The chance of exactly `hits` in `tries`.
fn binomial(tries: usize, hits: usize, chance: f64) -> f64 {
    let ways: f64 = (0..hits).map(|k| (tries - k) as f64 / (k + 1) as f64).product();
    ways * chance.powi(hits as i32) * (1.0 - chance).powi((tries - hits) as i32)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn world(peers: usize, loss: f64, dead: f64) -> Conditions {
        let [round, round_trip, near_round_trip] = [100, 300, 50].map(Duration::from_millis);
        let (rate, payload_bytes) = (2000.0, 100.0);
        Conditions { peers, loss, dead, round, round_trip, near_round_trip, rate, payload_bytes }
    }

    #[test]
    fn the_planned_hedge_meets_the_target_at_every_size() {
        for peers in [2, 10, 48, 49, 200, 1000, 10_000, 50_000, 1_000_000] {
            let chance = world(peers, 0.01, 0.0).miss_chance(40.0);
            assert!(chance <= params::MISS_TARGET, "{peers} peers: {chance:e}");
        }
        assert!(world(10_000, 0.05, 0.1).miss_chance(40.0) <= params::MISS_TARGET);
    }

    #[test]
    fn the_hedge_widens_with_loss_and_with_size() {
        let width = |peers, loss| world(peers, loss, 0.0).hedge_width();
        assert!(width(10_000, 0.01) < width(10_000, 0.1));
        assert!(width(10, 0.04) < width(1_000_000, 0.04));
        assert_eq!(params::hedge_width(10_000, 1.0, 30.0), params::WIDEST_HEDGE);
    }

    #[test]
    fn no_promise_is_made_of_a_hopeless_network() {
        let slow = Conditions { round_trip: Duration::from_secs(1), ..world(10_000, 0.01, 0.0) };
        for hopeless in [world(10_000, 0.5, 0.0), world(10_000, 0.0, 0.3), slow] {
            assert!(hopeless.miss_chance(40.0) > 0.5);
        }
    }
}
