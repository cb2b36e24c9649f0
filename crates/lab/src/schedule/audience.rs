//! A scenario's clients: whose each call is, its topic, and who reads what through which member.
//!
//! All of it follows from the seed and a number, so neither the simulator nor the checker keeps a list of clients.

use std::collections::{BTreeMap, BTreeSet};

use murmuration_core::params::{ALL_COLLECT, hubs};
use murmuration_core::wire::Line;
use murmuration_core::{Identity, Topic};

use super::{PeerIx, Reach, Schedule, mix};
use crate::scenario::{Clients, Scenario};

/// The share of the events that a client of the sample follows.
const SAMPLES_SHARE: f64 = 0.01;
/// The largest council. Its hubs are on the strongest lines.
const MOST_SEATS: usize = 2048;

/// The draws for a scenario with clients.
pub struct Audience {
    /// As the scenario has them.
    pub settings: Clients,
    seed: u64,
    /// How many clients there are at a time.
    count: f64,
    /// The share of them that are replaced from one call to the next.
    churn: f64,
    /// Running sums of the topics' shares.
    sums: Vec<f64>,
    /// The topics of each client of the sample.
    pub sample: Vec<Vec<u32>>,
    /// The same by topic.
    followers: BTreeMap<u32, Vec<u32>>,
}

/// What a draw is for.
#[derive(Clone, Copy)]
enum Lot {
    IsClient,
    Client,
    Arrival,
    Topic,
    Guests,
    Follows,
    Sample,
}

/// A number from 0 up to 1.
fn draw(seed: u64, lot: Lot, number: u64) -> f64 {
    (mix(mix(mix(seed) ^ lot as u64) ^ number) >> 11) as f64 / (1u64 << 53) as f64
}

/// Whether a client makes the call with this number.
pub fn is_clients(scenario: &Scenario, call: u32) -> bool {
    scenario.clients.is_some_and(|it| draw(scenario.seed, Lot::IsClient, call.into()) < it.calls)
}

impl Audience {
    /// That of a scenario, if it has clients.
    pub fn of(scenario: &Scenario) -> Option<Self> {
        let settings = scenario.clients?;
        let weights = (1..=settings.topics).map(|rank| f64::from(rank).powf(-settings.zipf));
        let total: f64 = weights.clone().sum();
        let sums = weights.scan(0.0, |sum, weight| {
            *sum += weight / total;
            Some(*sum)
        });
        let mut audience = Self {
            settings,
            seed: scenario.seed,
            count: settings.per_member * f64::from(scenario.peers),
            churn: scenario.churn.per_minute / 60.0 / scenario.load.rate.max(1.0),
            sums: sums.collect(),
            sample: Vec::new(),
            followers: BTreeMap::new(),
        };
        for client in 0..settings.sample {
            let topics = audience.followed_by_sample(client);
            topics.iter().for_each(|&it| audience.followers.entry(it).or_default().push(client));
            audience.sample.push(topics);
        }
        Some(audience)
    }

    /// The name of the topic with this number.
    pub fn name(topic: u32) -> Topic {
        format!("island {topic}").parse().expect("it is short")
    }

    fn topic(&self, lot: Lot, number: u64) -> u32 {
        let drawn = draw(self.seed, lot, number);
        self.sums.partition_point(|&sum| sum < drawn).min(self.sums.len() - 1) as u32
    }

    /// The topic of a call.
    pub fn topic_of(&self, call: u32) -> u32 {
        self.topic(Lot::Topic, call.into())
    }

    /// The key of a client of the sample.
    pub fn sampled(&self, client: u32) -> Identity {
        let name = [self.seed, client.into()].map(u64::to_le_bytes);
        Identity::from_secret(blake3::derive_key("sampled client", name.as_flattened()))
    }

    /// The client of the sample that makes a call. They make one in a hundred of clients' calls in their topics, or all
    /// of those if no clients are modelled.
    pub fn sampled_of(&self, call: u32) -> Option<u32> {
        let share = self.settings.calls / if self.count > 0.0 { 100.0 } else { 1.0 };
        let topic =
            (draw(self.seed, Lot::IsClient, call.into()) < share).then(|| self.topic_of(call))?;
        let followers = self.followers.get(&topic)?;
        let place = draw(self.seed, Lot::Client, call.into()) * followers.len() as f64;
        Some(followers[place as usize])
    }

    /// The client that makes a call, unless a member does. Each that departs is replaced by a stranger.
    pub fn client_of(&self, call: u32) -> Option<Identity> {
        if let Some(client) = self.sampled_of(call) {
            return Some(self.sampled(client));
        }
        let place = (draw(self.seed, Lot::Client, call.into()) * self.count) as u64;
        let turn = (draw(self.seed, Lot::Arrival, place) + self.churn * f64::from(call)) as u64;
        let name = [self.seed, place, turn].map(u64::to_le_bytes);
        (self.count > 0.0 && draw(self.seed, Lot::IsClient, call.into()) < self.settings.calls)
            .then(|| Identity::from_secret(blake3::derive_key("client", name.as_flattened())))
    }

    /// How many clients each peer serves, in proportion to its uplink. Leaves, cheaters and peers behind NAT serve none.
    pub fn guests(&self, schedule: &Schedule) -> Vec<u32> {
        let uplink = |peer: PeerIx| {
            let plan = &schedule.peers[peer as usize];
            let serves = schedule.declared_line(peer) > Line::Weak
                && matches!(plan.reach, Reach::Open | Reach::Relay)
                && !plan.cheater;
            f64::from(serves) * schedule.scenario.network.links[plan.link].up_mbit_s
        };
        let mut uplinks = Vec::from_iter((0..schedule.scenario.peers).map(uplink));
        uplinks.sort_by(f64::total_cmp);
        // Hubs' clients move away, so the others must have all of the count between them.
        let (seats, serving) =
            (uplinks.len().min(MOST_SEATS), uplinks.iter().filter(|&&it| it > 0.0));
        let hubs = if seats > ALL_COLLECT { hubs(seats) } else { 0 };
        let total: f64 = serving.clone().rev().skip(hubs.min(serving.count() / 2)).sum();
        let guests =
            |peer| self.count * uplink(peer) / total + draw(self.seed, Lot::Guests, peer.into());
        (0..schedule.peers.len() as PeerIx).map(|peer| guests(peer) as u32).collect()
    }

    /// The topics of one of a peer's clients, each once.
    pub fn followed_by(&self, gateway: PeerIx, guest: u32) -> Vec<u32> {
        let client = mix(u64::from(gateway) << 32 | u64::from(guest));
        let draws =
            (0..self.settings.follows).map(|it| self.topic(Lot::Follows, client ^ u64::from(it)));
        BTreeSet::from_iter(draws).into_iter().collect()
    }

    /// The same for a client of the sample: as many topics as others have, with a hundredth of the events in all.
    fn followed_by_sample(&self, client: u32) -> Vec<u32> {
        let share = |it: usize| self.sums[it] - it.checked_sub(1).map_or(0.0, |it| self.sums[it]);
        let (mut topics, mut left) = (Vec::new(), SAMPLES_SHARE);
        for later in (0..self.settings.follows).rev() {
            let spread =
                draw(self.seed, Lot::Sample, u64::from(client) << 32 | u64::from(later)) + 0.5;
            let wanted = if later == 0 { left } else { spread * left / f64::from(later + 1) };
            let free = (0..self.sums.len()).filter(|&it| !topics.contains(&(it as u32)));
            let nearest = free.min_by_key(|&it| ((share(it) - wanted).abs() * 1e12) as u64);
            left -= nearest.map_or(0.0, share);
            topics.extend(nearest.map(|it| it as u32));
        }
        topics
    }
}
