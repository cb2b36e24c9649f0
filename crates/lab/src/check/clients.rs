//! The streams of the clients that are modelled, worked out from when their gateways sent signed heads.
//!
//! A client has an event of its topics once a head at or past its position has arrived. It stays with a gateway until
//! that has sent it nothing for 2 s, and then has what another in its region has.

use rayon::prelude::*;

use super::latency::Histogram;
use super::measure::View;
use crate::figures::ClientFigures;
use crate::history::{Millis, Payload, Served, millis};
use crate::schedule::{Audience, PeerIx, Schedule, mix};

const MOVE_MS: Millis = 2000;
/// A lost packet is sent again after a probe's timeout, which is about two round trips.
const TRIPS_PER_LOSS: Millis = 2;

/// An accepted event that clients of its topic are owed.
#[derive(Clone, Copy)]
struct Due {
    position: u32,
    /// When its publisher made the call. A client does so one trip before its gateway has it.
    called: Millis,
    deadline: Millis,
}

#[derive(Default)]
struct Tally {
    pairs: u64,
    in_time: u64,
    latencies: Histogram,
}

impl Tally {
    fn add(&mut self, due: &Due, at: Option<Millis>) {
        self.pairs += 1;
        self.in_time += u64::from(at.is_some_and(|it| it <= due.deadline));
        at.into_iter().for_each(|it| self.latencies.add(it.saturating_sub(due.called)));
    }

    fn plus(self, other: Self) -> Self {
        let (pairs, in_time) = (self.pairs + other.pairs, self.in_time + other.in_time);
        Self { pairs, in_time, latencies: self.latencies.plus(other.latencies) }
    }
}

impl View<'_> {
    /// The figures of the clients, if the members' 99th percentile is this.
    pub fn clients(&self, members_p99: Millis) -> ClientFigures {
        let Some(audience) = &self.case.audience else { return ClientFigures::default() };
        let history = self.case.history;
        let schedule = Schedule::new(&history.scenario);
        let (guests, network) = (audience.guests(&schedule), schedule.network());
        let trip = |peer| millis(network.delay_us(schedule.site(peer), schedule.site(peer)));
        let dues = self.dues(audience, trip);
        let mut regions = vec![Vec::new(); network.round_trips_us.len()];
        for (stream, plan) in history.streams.iter().zip(&schedule.peers) {
            regions[plan.region].extend((!stream.served.is_empty()).then_some(&stream.served[..]));
        }
        let everywhere = regions.concat();
        let of_gateway = |&(peer, ..): &(PeerIx, _, _)| {
            let near = &regions[schedule.peers[peer as usize].region];
            let others = if near.len() > 2 { near } else { &everywhere };
            let mut tally = Tally::default();
            for guest in 0..guests[peer as usize] {
                let topics = audience.followed_by(peer, guest).into_iter();
                let mut dues = Vec::from_iter(topics.flat_map(|it| &dues[it as usize]));
                dues.sort_by_key(|it| it.position);
                let served = &history.streams[peer as usize].served[..];
                // A newcomer's clients come once it serves.
                let since = served.first().map_or(Millis::MAX, |it| it.at);
                dues.retain(|it| peer < schedule.initial || since <= it.called);
                let lot =
                    mix(history.scenario.seed) ^ mix(u64::from(peer) << 32 | u64::from(guest));
                let loss = (history.scenario.network.loss, TRIPS_PER_LOSS * 2 * trip(peer));
                let mut client = Model { served, others, lot, loss, has: Served::default() };
                dues.into_iter()
                    .for_each(|due| tally.add(due, client.arrival(due, millis(history.plan.end))));
            }
            tally
        };
        let crowd = self.peers.par_iter().map(of_gateway).reduce(Tally::default, Tally::plus);
        let [p50_ms, p99_ms, max_ms] =
            [0.5, 0.99, 1.0].map(|it| crowd.latencies.quantile(it, crowd.pairs));
        let (mut sample, streams) =
            (Tally::default(), history.streams.iter().flat_map(|it| &it.clients));
        for (&number, stream) in streams.clone() {
            let own = audience.sample[number as usize].iter().flat_map(|&it| &dues[it as usize]);
            // Its first events wait for the rest of its way in.
            let since = stream.events.first().map_or(0, |it| it.0);
            for due in own.filter(|it| {
                it.called >= since && stream.joined.is_some_and(|at| at.0 < it.position.into())
            }) {
                let read = stream.events.binary_search_by_key(&due.position.into(), |it| it.1);
                sample.add(due, read.ok().map(|it| stream.events[it].0));
            }
        }
        let sample_p99_ms = sample.latencies.quantile(0.99, sample.pairs);
        let most_bytes = streams.clone().map(|it| it.1.bytes).max().unwrap_or(0);
        ClientFigures {
            sample_pairs: sample.pairs,
            sample_p50_ms: sample.latencies.quantile(0.5, sample.pairs),
            sample_p99_ms,
            sample_p99_over_members_ms: sample_p99_ms.saturating_sub(members_p99),
            sample_kbit_s: most_bytes * 16_000 / (history.plan.load.end - history.plan.load.start),
            sample_join_ms: streams.filter_map(|it| Some(it.1.joined?.1)).max().unwrap_or(0),
            count: self.peers.iter().map(|it| u64::from(guests[it.0 as usize])).sum(),
            owed_pairs: crowd.pairs,
            misses: crowd.pairs - crowd.in_time + sample.pairs - sample.in_time,
            p50_ms,
            p99_ms,
            max_ms,
            p99_over_members_ms: p99_ms.saturating_sub(members_p99),
        }
    }

    /// The accepted events of the window, by topic.
    fn dues(&self, audience: &Audience, trip: impl Fn(PeerIx) -> Millis) -> Vec<Vec<Due>> {
        let mut dues = vec![Vec::new(); audience.settings.topics as usize];
        for ((position, event), call) in (1..).zip(&self.case.history.events).zip(&self.case.calls)
        {
            if let (Payload::Call(number), Some(call)) = (event.payload, call)
                && let Some((accepted, _)) =
                    call.accepted.filter(|_| self.window.contains(&call.scheduled))
            {
                let is_own = self.case.history.streams[call.peer as usize]
                    .ids
                    .contains(&event.id.broadcaster);
                let called =
                    call.scheduled.saturating_sub(if is_own { 0 } else { trip(call.peer) });
                let due = Due { position, called, deadline: accepted + self.case.deadline };
                dues[audience.topic_of(number) as usize].push(due);
            }
        }
        dues
    }
}

/// One client, as it goes through the run.
struct Model<'a> {
    /// What its gateway has yet to send it.
    served: &'a [Served],
    others: &'a [&'a [Served]],
    lot: u64,
    /// The share of packets that are lost, and what each costs.
    loss: (f64, Millis),
    /// The last head that it got.
    has: Served,
}

impl<'a> Model<'a> {
    /// The heads of another gateway, from its latest on. It may have been silent for longer than a shipped client bears.
    fn standby(&self, now: Millis) -> &'a [Served] {
        let (before, after) = self.others.split_at(self.lot as usize % self.others.len().max(1));
        let recent = |all: &&'a [Served]| &all[all.partition_point(|it| it.at + MOVE_MS <= now)..];
        let mut others = after.iter().chain(before).map(recent);
        others.find(|it| it.first().is_some_and(|it| it.at <= now)).unwrap_or_default()
    }

    /// When it has its next event, unless the run has its `end` first.
    fn arrival(&mut self, due: &Due, end: Millis) -> Option<Millis> {
        while self.has.position < due.position {
            self.lot = mix(self.lot.wrapping_add(1));
            let moves_at = self.has.at.max(due.called) + MOVE_MS;
            match self.served.split_off_first().filter(|it| it.at <= moves_at) {
                Some(&Served { at, position }) => {
                    let is_lost = (self.lot as f64) < self.loss.0 * u64::MAX as f64;
                    let at = self.has.at.max(at + Millis::from(is_lost) * self.loss.1);
                    self.has = Served { at, position: position.max(self.has.position) };
                }
                None if moves_at > end => return None,
                None => (self.served, self.has.at) = (self.standby(moves_at), moves_at),
            }
        }
        Some(self.has.at)
    }
}
