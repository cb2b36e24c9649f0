//! Relays and their clients, after `homes.rs` and `relay.rs` in the library's transport, which
//! give the reasons for these numbers.

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::schedule::{Micros, PeerIx};
use crate::sim::mail::{Endpoint, Kind};

const HOMES: usize = 2;
const KNOWN_RELAYS: usize = 64;
const PATIENCE_US: Micros = 4_500_000;
const FIRST_ANSWER_US: Micros = 2_000_000;
const JOINING_US: Micros = 4_000_000;
const BUDGET_PERIOD_US: Micros = 250_000;
/// No client may use more of a budget than one part in this many.
const SHARES: u64 = 4;

/// One datagram between a relay and a client.
#[derive(Serialize, Deserialize)]
pub enum Message<'a> {
    WhereAmI,
    /// The port that the question came from.
    YouAreAt(u16),
    /// A packet for a peer, or on the way out from that peer.
    Envelope(PeerIx, #[serde(borrow)] Enclosed<'a>),
}

/// What a relay carries without looking at it.
#[derive(Serialize, Deserialize)]
pub struct Enclosed<'a> {
    pub kind: Kind,
    pub from_run: u16,
    pub to_run: u16,
    pub datagram: &'a [u8],
}

/// A relay that has answered, and the port at which it saw its client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Sighting {
    pub relay: Endpoint,
    pub port: u16,
}

/// The relays through which a peer behind NAT can be reached.
pub struct Homes {
    /// What its contact says. It is kept on disk.
    pub last: Option<Sighting>,
    /// Each relay that it has heard of, and when that last failed.
    known: Vec<(Endpoint, Option<Micros>)>,
    homes: Vec<Home>,
    first_asked: Option<Micros>,
    /// When the first datagram came from any member.
    pub first_heard: Option<Micros>,
    rng: Xoshiro256PlusPlus,
}

struct Home {
    relay: Endpoint,
    heard: Micros,
    sees_port: Option<u16>,
}

/// Keeps relaying within what the relay's owner offered.
#[derive(Default)]
pub struct Budget {
    bytes_per_period: u64,
    period_start: Micros,
    spent: u64,
    spent_by: FxHashMap<PeerIx, u64>,
}

impl Message<'_> {
    /// Its bytes, padded to the size that it would really have.
    pub fn encode(&self, size: usize) -> Bytes {
        let mut bytes = postcard::to_stdvec(self).expect("messages always encode");
        bytes.resize(bytes.len().max(size), 0);
        bytes.into()
    }
}

impl Homes {
    pub fn new(last: Option<Sighting>, seed: [u8; 32]) -> Self {
        let (known, homes, first_asked, first_heard) = Default::default();
        let rng = Xoshiro256PlusPlus::from_seed(seed);
        Self { last, known, homes, first_asked, first_heard, rng }
    }

    /// Begins again with nothing but what is on disk.
    pub fn restart(&mut self, now: Micros) {
        *self = Self::new(self.last, self.rng.random());
        let home = |Sighting { relay, port }| Home { relay, heard: now, sees_port: Some(port) };
        self.homes.extend(self.last.map(home));
    }

    /// Whether a newcomer keeps quiet, because a relay is about to tell it its address.
    pub fn keeps_quiet(&self, now: Micros) -> bool {
        self.last.is_none()
            && self.first_asked.is_some_and(|asked| now < asked + FIRST_ANSWER_US)
            && self.first_heard.is_none_or(|heard| now < heard + JOINING_US)
    }

    pub fn relays(&self) -> impl Iterator<Item = Endpoint> {
        self.homes.iter().map(|home| home.relay)
    }

    /// Notes a relay, and says whether it may make a home that is lacking.
    pub fn learn(&mut self, relay: Endpoint) -> bool {
        if self.known.iter().any(|(known, _)| *known == relay) {
            return false;
        } else if self.known.len() == KNOWN_RELAYS {
            self.known.swap_remove(self.rng.random_range(0..KNOWN_RELAYS));
        }
        self.known.push((relay, None));
        self.homes.len() < HOMES
    }

    /// Replaces the homes that have stopped answering, at random among those that never failed.
    pub fn renew(&mut self, now: Micros) {
        for dead in self.homes.extract_if(.., |home| now >= home.heard + PATIENCE_US) {
            let known = self.known.iter_mut().filter(|(relay, _)| *relay == dead.relay);
            known.for_each(|(_, failed)| *failed = Some(now));
        }
        while self.homes.len() < HOMES {
            let is_home = |relay| self.homes.iter().any(|home| home.relay == relay);
            let unused = self.known.iter().filter(|(relay, _)| !is_home(*relay));
            let next = unused.min_by_key(|(_, failed)| (*failed, self.rng.random::<u32>()));
            let Some(&(relay, _)) = next else { break };
            self.homes.push(Home { relay, heard: now, sees_port: None });
            self.first_asked.get_or_insert(now);
        }
    }

    /// Takes a relay's answer, and says whether the peer's contact has changed.
    pub fn answered(&mut self, now: Micros, Sighting { relay, port }: Sighting) -> bool {
        let Some(home) = self.homes.iter_mut().find(|home| home.relay == relay) else {
            return false;
        };
        (home.heard, home.sees_port) = (now, Some(port));
        let first = self.homes.iter().position(|home| home.sees_port.is_some());
        self.homes.swap(0, first.expect("one has just answered"));
        let Home { relay, sees_port, .. } = self.homes[0];
        let last = sees_port.map(|port| Sighting { relay, port });
        std::mem::replace(&mut self.last, last) != last
    }
}

impl Budget {
    pub fn new(mbit_s: f64) -> Self {
        Self {
            bytes_per_period: (mbit_s * BUDGET_PERIOD_US as f64 / 8.0) as u64,
            ..Self::default()
        }
    }

    /// Whether a client's packet may be carried.
    pub fn spend(&mut self, now: Micros, client: PeerIx, bytes: u64) -> bool {
        if now >= self.period_start + BUDGET_PERIOD_US {
            (self.period_start, self.spent) = (now, 0);
            self.spent_by.clear();
        }
        let own = self.spent_by.entry(client).or_default();
        let fits = self.spent + bytes <= self.bytes_per_period
            && *own + bytes <= self.bytes_per_period / SHARES;
        if fits {
            self.spent += bytes;
            *own += bytes;
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schedule::SECOND;

    #[test]
    fn a_silent_home_is_replaced_and_the_contact_then_names_the_other() {
        let [dead, second, spare] = [1, 2, 3].map(|peer| Endpoint { peer, port: 1, run: 0 });
        let mut homes = Homes::new(Some(Sighting { relay: dead, port: 7 }), [0; 32]);
        homes.restart(0);
        assert!(homes.learn(second));
        let changed = [0, 1, 2, 3, 4, 5, 6].map(|at_s| {
            homes.renew(at_s * SECOND);
            homes.learn(spare);
            homes.answered(at_s * SECOND, Sighting { relay: second, port: 8 })
        });
        assert_eq!(changed, [false, false, false, false, false, true, false]);
        assert!(homes.relays().eq([second, spare]));
    }

    #[test]
    fn one_client_gets_a_quarter_of_a_budget_and_each_period_starts_afresh() {
        let mut budget = Budget::new(3.2);
        let mut packets = |now, client| (0..99).filter(|_| budget.spend(now, client, 1000)).count();
        assert_eq!([0, 1, 2, 3, 4].map(|client| packets(0, client)), [25, 25, 25, 25, 0]);
        assert_eq!(packets(BUDGET_PERIOD_US, 4), 25);
    }
}
