//! What to expect of a world that runs on the numbers of [`params`]: its misses, latency and upload.
//!
//! No peer runs this. `docs/math.md` derives it, and says which parts are bounds and which are fits.

#![forbid(unsafe_code)]

mod council;

use std::time::Duration;

pub use self::council::{Draw, PLANNED_OUTAGE, SURVIVAL, check_council};
use murmuration_chain::params;
use murmuration_chain::params::PACKET_OVERHEAD_BYTES;
use murmuration_chain::params::{FOLLOW_ROUNDS, FULL_MESH, NEIGHBOURS};
use murmuration_chain::parcel::{ITEM_ROOM, PARCEL_OVERHEAD_BYTES};
use murmuration_chain::types::CouncilSettings;

/// The share of the members that have yet to deliver a round when its wave is said to be over.
pub const STRAGGLERS: f64 = 0.1;
/// The share of peers that depart in a minute.
const CHURN_PER_MINUTE: f64 = 0.05;

/// The regions of the reference workload: each one's share of the peers, and its round trips to
/// all five, as shares of the longest.
const GLOBE: [(f64, [f64; 5]); 5] = [
    (0.25, [0.15, 0.31, 0.38, 0.64, 0.51]),
    (0.15, [0.31, 0.15, 0.57, 0.48, 0.67]),
    (0.35, [0.38, 0.57, 0.15, 0.87, 0.74]),
    (0.18, [0.64, 0.48, 0.87, 0.21, 1.0]),
    (0.07, [0.51, 0.67, 0.74, 1.0, 0.18]),
];

/// A world and its network.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// How many members. At least one.
    pub peers: usize,
    /// How its council is drawn.
    pub council: CouncilSettings,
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

    /// How many members a peer keeps links to.
    pub fn neighbours(&self) -> usize {
        if self.peers <= FULL_MESH { self.peers - 1 } else { NEIGHBOURS }
    }

    /// The draw of its councils.
    pub fn draw(&self) -> Draw {
        Draw { members: self.peers, evicted: 0, settings: self.council }
    }

    /// The one-way delay that four neighbours in five are within, on a globe like the reference one.
    fn far(&self) -> Duration {
        (self.round_trip * 2 / 5).max(self.near_round_trip / 2)
    }

    /// The age at which peers close a round.
    pub fn stable_age(&self) -> Duration {
        params::stable_age(self.peers, self.round, self.far(), self.near_round_trip / 2)
    }

    /// How many holders a peer asks each round for an overdue proof or set.
    pub fn hedge_width(&self) -> usize {
        params::hedge_width(self.peers, self.loss, self.trip_rounds()).min(self.holders().0)
    }

    /// How many neighbours may hold a round when its wave is over, and the chance that each does.
    /// In a full mesh that is no sample, and the publisher is always among them.
    fn holders(&self) -> (usize, f64) {
        if self.peers > FULL_MESH {
            return (NEIGHBOURS, (1.0 - self.dead) * (1.0 - STRAGGLERS));
        }
        let of_all = |share: f64| (share * self.peers as f64) as usize;
        (self.neighbours().saturating_sub(of_all(self.dead) + of_all(STRAGGLERS)).max(1), 1.0)
    }

    /// At most the chance that any healthy peer has not delivered an event `rounds` after it was
    /// accepted.
    pub fn miss_chance(&self, rounds: f64) -> f64 {
        let after_wave = rounds - params::wave_rounds(self.trip_rounds());
        ((self.peers - 1) as f64 * self.straggle_chance(after_wave)).min(1.0)
    }

    /// At most the chance that one peer has not delivered a round `rounds` after all but
    /// [`STRAGGLERS`] did.
    pub fn straggle_chance(&self, rounds: f64) -> f64 {
        let parcels = (self.rate * self.round.as_secs_f64()).ceil();
        let one_round = self.repair_failure(rounds, parcels.min(params::HEDGED_PARCELS as f64));
        (one_round * FOLLOW_ROUNDS as f64).min(1.0)
    }

    /// The chance that `rounds` are too few for a peer that no push reached to hear from enough
    /// holders, pull the proof, and fetch so many `parcels`. Each stage may need further rounds.
    pub fn repair_failure(&self, rounds: f64, parcels: f64) -> f64 {
        let (trip, width) = (self.trip_rounds(), self.hedge_width());
        let (neighbours, holds) = self.holders();
        let period = params::heartbeat_rounds(self.peers, self.loss, trip) as i32;
        let unheard = |tries: i32| {
            let heartbeats = (tries + period - 1) / period;
            let heard = holds * (1.0 - self.loss.powi(heartbeats));
            (0..width).map(|count| binomial(neighbours, count, heard)).sum()
        };
        let unproved = |pulls| params::pull_failure(self.loss).powi(width as i32 * pulls);
        let unfetched = |hedges| {
            (parcels * params::hedge_failure(self.loss).powi(width as i32 * hedges)).min(1.0)
        };
        let spare =
            params::hedges(rounds - params::proof_rounds(self.peers, self.loss, trip), trip) as i32;
        outlasts(spare, unheard, |spare| outlasts(spare, unproved, unfetched))
    }

    /// The one-way delays of both steps of the vote, until the last region has a proof. Each step
    /// waits for the nearest seats that make a quorum.
    fn vote_delay(&self) -> Duration {
        let council = self.draw().fresh();
        let needed = council.quorum() as f64 / council.seats as f64 / (1.0 - self.dead - self.loss);
        let step = |voted: [f64; 5]| {
            GLOBE.map(|(_, trips)| {
                let mut votes =
                    [0, 1, 2, 3, 4].map(|it| (voted[it] + trips[it] / 2.0, GLOBE[it].0));
                votes.sort_by(|a, b| a.0.total_cmp(&b.0));
                let mut share = 0.0;
                let completes = |&&(_, its): &&(f64, f64)| {
                    share += its;
                    share >= needed
                };
                votes.iter().find(completes).unwrap_or(&votes[4]).0
            })
        };
        let last = step(step([0.0; 5])).into_iter().fold(0.0, f64::max);
        self.round_trip.mul_f64(last).max(self.near_round_trip)
    }

    /// An estimate of the 99th percentile of the time from a call to a delivery: the rest of the
    /// round, the wait for a draft or the stable age, the vote, and fitted allowances for hubs, followers and repairs.
    pub fn latency(&self) -> Duration {
        let seats = self.draw().fresh().seats;
        let near_trips = 2 * u32::from(seats > params::ALL_COLLECT) + u32::from(seats < self.peers);
        let slack = self.near_round_trip * near_trips + self.round * 4 / 5;
        let repairs = self.round_trip.mul_f64(5.0 * self.loss + 5.0 * self.dead);
        // A draft is ready one crossing of the world after the cutoff, and a seat's hub is near it.
        let drafted = 2 * params::cutoff(self.round) + self.round_trip / 2;
        let first_vote = if seats > params::ALL_COLLECT { drafted } else { self.stable_age() };
        self.round + first_vote + self.vote_delay() + slack + repairs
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
        let (seats, parcels) = (self.draw().fresh().seats as f64, self.parcels_per_s());
        let pushed = params::balls(self.peers) as f64 / self.peers as f64;
        let (copies, sources) = if seats > params::ALL_COLLECT as f64 {
            // A tree brings one copy. Feeders and hubs get more, and so do those that gossip reaches.
            let spare = (params::LEAST_FEEDERS + params::INGRESS_HUBS) as f64 / self.peers as f64;
            (1.05 + spare + 1.0 / params::GOSSIPED_ONE_IN as f64, params::FEW_SOURCES)
        } else {
            // Every ball is a copy, and so is the answer to each bin that they leave empty.
            (pushed + (-pushed).exp(), params::SOURCES)
        };
        let (copies, names) = (copies / (1.0 - self.loss), parcels * 2.0 * (sources + 1) as f64);
        let (vote, collectors) = (packet + 110.0, params::hubs(seats as usize) as f64);
        let certificate = vote + seats / 8.0;
        // In each of two steps a seat's vote brings a certificate, and collectors swap two sums each.
        // Where every seat collects, each sends its one vote to the others.
        let swap = collectors * collectors * vote;
        let step =
            if collectors < seats { seats * (vote + certificate) + 2.0 * swap } else { swap };
        let period = params::heartbeat_rounds(self.peers, self.loss, self.trip_rounds());
        let heartbeats = (self.neighbours() as f64 / f64::from(period) + 2.0 * sources as f64)
            .min(self.neighbours() as f64);
        let each_round = heartbeats * (packet + 20.0)
            + 2.0 * step / self.peers as f64
            + (sources / 2 + params::PROOF_PUSHES) as f64 * certificate;
        let bodies = self.stream_bytes_per_s() * copies + parcels * 2.0 * packet;
        if self.peers == 1 { 0.0 } else { bodies + names + each_round / self.round.as_secs_f64() }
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

/// The chance that one stage and those after it do not finish, if the first try of each leaves
/// room for `tries` in the last. `pending` gives the chance that the stage outlasts so many tries.
fn outlasts(tries: i32, pending: impl Fn(i32) -> f64, rest: impl Fn(i32) -> f64) -> f64 {
    let ends_at = |last| (pending(last - 1) - pending(last)) * rest(tries + 1 - last);
    pending(tries) + (1..=tries).map(ends_at).sum::<f64>()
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
        let council = CouncilSettings::default();
        Conditions {
            peers,
            council,
            loss,
            dead,
            round,
            round_trip,
            near_round_trip,
            rate,
            payload_bytes,
        }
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
    fn the_target_is_met_at_any_loss_up_to_an_eighth() {
        for percent in 0..=12 {
            let chance = world(10_000, f64::from(percent) / 100.0, 0.1).miss_chance(40.0);
            assert!(chance <= params::MISS_TARGET, "{percent}%: {chance:e}");
        }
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
        for hopeless in [world(10_000, 0.5, 0.0), world(10_000, 0.0, 0.7), slow] {
            assert!(hopeless.miss_chance(40.0) > 0.5);
        }
    }

    #[test]
    #[should_panic(expected = "the bound is not met")]
    fn known_issue_the_chance_of_a_miss_is_not_bounded_with_many_dead_links_or_long_round_trips() {
        let meets = |dead, round_trip_ms| {
            let round_trip = Duration::from_millis(round_trip_ms);
            let world = Conditions { round_trip, ..world(10_000, 0.01, dead) };
            world.miss_chance(40.0) <= params::MISS_TARGET
        };
        assert!(meets(0.1, 300));
        assert!(meets(0.25, 300) || meets(0.1, 600), "the bound is not met");
    }
}
