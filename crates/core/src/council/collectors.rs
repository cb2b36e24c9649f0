//! Choosing the collectors to send votes to: near ones, with uplink to spare, that answer.
//!
//! The roster does not say where members are, so a seat pings collectors until it has found two that
//! are good enough. It begins when its council is drawn, terms before it sits. Each try costs both
//! sides a handshake, and two thousand seats trying at random would swamp a collector on a slow line.
//! So every answer refers the seat to other collectors with fast lines, and it tries those first.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::chain::council::Council;
use crate::chain::ledger::Ledger;
use crate::net::Net;
use crate::net::uplink::unpack_rate;
use crate::params::ALL_COLLECT;
use crate::timeouts;
use crate::types::codec::prefix;
use crate::types::stats::quantile;
use crate::types::{PeerId, Time};
use crate::wire::{Message, Pong};

/// A ping is given up after twice the known round trip and this, or after a handshake's time.
const PING_SLACK: Duration = Duration::from_millis(60);
const FIRST_PING_TIME: Duration = Duration::from_millis(1000);
/// Collectors in use are pinged this often, which also keeps their connections open.
const REFRESH: Duration = Duration::from_secs(5);
/// So many pings in a row without an answer, and a collector is taken for dead.
const MISSED_PINGS: u8 = 2;
/// What a collector costs, on top of its round trip, if its work would take all of its uplink.
const FULL_LOAD_COST: Duration = Duration::from_millis(300);
/// A collector without clients is sent no sums if they would take this share of its uplink to answer.
const WEAK_LOAD: f64 = 0.25;
/// A collector is shunned after this many rounds that were sealed with no certificate from it.
const UNSERVED_ROUNDS: u16 = 8;
/// About how many sums a collector sends to each other one for a step, and their size on the wire.
const SUMS_PER_STEP: f64 = 2.0;
pub(super) const PACKET_BYTES: usize = 190;

#[derive(Default)]
pub(super) struct Collectors {
    known: BTreeMap<PeerId, Collector>,
    /// This peer's own figures, as it would answer a ping.
    own: Pong,
}

#[derive(Default)]
struct Collector {
    /// The least that a ping has taken.
    round_trip: Option<Duration>,
    pong: Option<Pong>,
    /// The last ping, and its nonce while it is unanswered.
    pinged: Time,
    awaited: Option<u16>,
    missed: u8,
    heard: Time,
    in_use: bool,
    /// A random addition to its cost, so that seats spread over collectors that are alike.
    dislike: Duration,
    /// How many rounds were sealed since its last certificate, while this seat used it.
    unserved: u16,
}

/// The share of its uplink that a collector's work takes.
fn load(net: &Net, council: &Council, pong: Pong) -> f64 {
    let certificate = (PACKET_BYTES + council.len() / 8) as f64;
    let step = SUMS_PER_STEP * (PACKET_BYTES * council.collectors().len()) as f64
        + certificate * f64::from(pong.clients);
    2.0 * step / net.round.as_secs_f64() / unpack_rate(pong.uplink).max(1.0)
}

impl Collectors {
    /// What a collector costs in time, if it is known to answer.
    fn cost(&self, net: &Net, council: &Council, me: PeerId, id: PeerId) -> Option<Duration> {
        let known = self.known.get(&id);
        let (round_trip, pong) = if id == me {
            // In a large council, collecting for itself alone costs as many sums as for dozens.
            (if council.len() <= ALL_COLLECT { Duration::ZERO } else { net.nearby }, self.own)
        } else {
            known.filter(|it| it.missed < MISSED_PINGS).and_then(|it| it.round_trip.zip(it.pong))?
        };
        let cost = round_trip + FULL_LOAD_COST.mul_f64(load(net, council, pong).min(10.0).powi(2));
        Some(match known {
            Some(known) if known.unserved >= UNSERVED_ROUNDS => cost + FIRST_PING_TIME,
            // A change of collector may lose a certificate, so a new one must be clearly better.
            Some(known) if known.in_use => (cost + known.dislike) * 3 / 4,
            Some(known) => cost + known.dislike,
            None => cost,
        })
    }

    /// The collectors that answer, the best first.
    fn ranked(&self, net: &Net, council: &Council, me: PeerId) -> Vec<(Duration, PeerId)> {
        let ids = council.collector_ids();
        let mut ranked =
            Vec::from_iter(ids.filter_map(|id| Some((self.cost(net, council, me, id)?, id))));
        ranked.sort_unstable();
        ranked
    }

    /// The collector for a seat's votes, and the one that also gets those that it sends again.
    pub fn choose(&self, net: &Net, council: &Council, seat: u16) -> [PeerId; 2] {
        let (me, all) = (council.id(seat), council.collectors());
        let ranked = self.ranked(net, council, me);
        if ranked.first().is_some_and(|&(_, best)| best == me) {
            return [me; 2];
        }
        [0, 1].map(|place| {
            let untried = || council.id(all[(usize::from(seat) + place) % all.len()]);
            ranked.get(place).map_or_else(untried, |&(_, id)| id)
        })
    }

    /// Whether this peer's line could not bear a collector's work, and no seat has chosen it. It then
    /// keeps no connections to the other collectors.
    pub fn is_resting(&self, net: &Net, council: &Council) -> bool {
        council.len() > ALL_COLLECT && self.own.clients == 0 && load(net, council, self.own) >= 1.0
    }

    /// Whether a collector is too weak to be chosen, so that sums would be wasted on it.
    pub fn is_idle(&self, net: &Net, council: &Council, id: PeerId) -> bool {
        let pong = self.known.get(&id).and_then(|known| known.pong);
        pong.is_some_and(|pong| pong.clients == 0 && load(net, council, pong) > WEAK_LOAD)
    }

    /// Some collectors whose uplinks are about as fast as most. They differ with the ping's `nonce`.
    pub fn referrals<const N: usize>(&self, nonce: u16) -> [[u8; 2]; N] {
        let answering = self.known.iter().filter(|(_, known)| known.missed < MISSED_PINGS);
        let uplinks = answering.filter_map(|(id, known)| Some((id, known.pong?.uplink)));
        let usual = quantile(uplinks.clone().map(|(_, uplink)| uplink), 0.5).unwrap_or(0);
        // Rates are logarithms, and this is a factor of two.
        let fast = Vec::from_iter(uplinks.filter(|&(_, uplink)| uplink >= usual.saturating_sub(8)));
        let mut turns = fast.iter().cycle().skip(usize::from(nonce) % fast.len().max(1));
        [(); N].map(|()| turns.next().map_or([0; 2], |(id, _)| prefix(&id.0)))
    }

    pub fn on_pong(&mut self, now: Time, from: PeerId, pong: Pong) {
        if let Some(known) = self.known.get_mut(&from)
            && known.awaited.take_if(|nonce| *nonce == pong.nonce).is_some()
        {
            let took = now.since(known.pinged);
            // The first ping waited for a handshake, so a second follows at once.
            known.pinged = if known.round_trip.is_none() { Time(0) } else { known.pinged };
            known.round_trip = Some(known.round_trip.map_or(took, |least| least.min(took)));
            (known.pong, known.heard, known.missed) = (Some(pong), now, 0);
        }
    }

    pub fn on_sum(&mut self, from: PeerId) {
        if let Some(pong) = self.known.get_mut(&from).and_then(|known| known.pong.as_mut()) {
            pong.clients = pong.clients.max(1);
        }
    }

    pub fn on_certificate(&mut self, now: Time, from: PeerId) {
        if let Some(known) = self.known.get_mut(&from) {
            (known.heard, known.unserved) = (now, 0);
        }
    }

    /// A round was sealed in which this seat had sent a vote to that collector.
    pub fn on_sealed(&mut self, collector: PeerId) {
        self.known
            .entry(collector)
            .and_modify(|known| known.unserved = known.unserved.saturating_add(1));
    }

    /// Pings those that are due. Call this once a round. A `busy` seat expects certificates.
    pub fn review(&mut self, net: &mut Net, ledger: &Ledger, me: PeerId, own: Pong, busy: bool) {
        self.own = own;
        let mut councils = Vec::from_iter(ledger.councils());
        councils.retain(|council| council.seat_of(me).is_some());
        councils.dedup_by_key(|council| council.seed);
        let collectors = Vec::from_iter(councils.iter().flat_map(|it| it.collector_ids()));
        self.known.retain(|id, _| collectors.contains(id));
        for known in self.known.values_mut() {
            let wait = known.round_trip.map_or(FIRST_PING_TIME, |it| it * 2 + PING_SLACK);
            if known.awaited.take_if(|_| net.now.since(known.pinged) > wait).is_some() {
                known.missed = known.missed.saturating_add(1);
            }
        }
        let (mut used, mut due) = (Vec::new(), Vec::new());
        for (place, council) in councils.into_iter().enumerate() {
            let ranked = self.ranked(net, council, me);
            used.extend(ranked.first().map(|&(_, id)| id));
            due.extend(self.due(net, council, me, &ranked, busy && place == 0));
        }
        self.known.iter_mut().for_each(|(id, known)| known.in_use = used.contains(id));
        for id in due {
            let dislike = net.round.mul_f64(net.rng.f64() / 10.0);
            let known =
                self.known.entry(id).or_insert(Collector { dislike, ..Collector::default() });
            if let Some((_, member)) = ledger.roster.find(id).filter(|_| known.awaited.is_none()) {
                known.pinged = net.now;
                let nonce = *known.awaited.insert(net.rng.u16(..));
                net.ask(member.contact, Message::Ping(nonce));
            }
        }
    }

    /// Which of a council's collectors to ping now.
    fn due(
        &self,
        net: &mut Net,
        council: &Council,
        me: PeerId,
        ranked: &[(Duration, PeerId)],
        busy: bool,
    ) -> Vec<PeerId> {
        let others = council.collector_ids().filter(|&id| id != me);
        // Collectors keep their connections to each other open, where links do not.
        let is_collector = council.len() > ALL_COLLECT
            && others.clone().count() < council.collectors().len()
            && !self.is_resting(net, council);
        let is_good = |&(cost, _): &(Duration, PeerId)| cost <= net.nearby * 5 / 4 + net.round / 5;
        let needed = if ranked.first().is_some_and(|&(_, best)| best == me) { 1 } else { 2 };
        let searches = !ranked.get(needed - 1).is_some_and(is_good);
        let (mut due, mut untried) = (Vec::new(), Vec::new());
        for id in others {
            let Some(known) = self.known.get(&id) else {
                untried.push(id);
                continue;
            };
            let place = ranked.iter().position(|&(_, other)| other == id);
            let is_silent = busy
                && place == Some(0)
                && net.now.since(known.heard) > net.duration(timeouts::COLLECTOR_SILENCE);
            let is_kept = is_collector || place.is_some_and(|place| place < needed);
            // The dead are tried again while there are too few others, ever more rarely.
            let is_stale =
                net.now.since(known.pinged) > REFRESH * u32::from(known.missed.clamp(1, 8));
            let is_unsure = known.pinged == Time(0) || (1..MISSED_PINGS).contains(&known.missed);
            if is_silent || is_unsure || (is_stale && (is_kept || (searches && place.is_none()))) {
                due.push(id);
            }
        }
        if is_collector {
            due.extend(net.rng.choice(untried));
        } else if searches {
            let pongs = self.known.values().filter_map(|known| known.pong);
            let referrals = Vec::from_iter(pongs.flat_map(|pong| pong.referrals));
            let referred = untried.iter().filter(|id| referrals.contains(&prefix(&id.0)));
            let is_waiting = self.known.values().any(|it| it.awaited.is_some() && it.missed == 0);
            let blind = net.rng.choice(&untried).filter(|_| !is_waiting);
            due.extend(net.rng.choice(Vec::from_iter(referred)).or(blind));
        }
        due
    }
}
