//! A peer's *homes*: the relays through which it can be reached when it is behind NAT.
//!
//! Relays are learnt from the contacts that the core sends to, which come from the roster. A relay
//! names itself in its own contact, and its clients name it in theirs.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::address_hints::Sighting;
use crate::random;

/// One to name in our contact, and one ready for when that dies.
const HOMES: usize = 2;
const KNOWN_RELAYS: usize = 64;
/// Far more often than any router forgets a mapping, so that a dead home is noticed soon.
pub const ASK_EVERY: Duration = Duration::from_secs(1);
/// Long enough for a silent link to be dialled again, as after our own address has changed.
const PATIENCE: Duration = Duration::from_millis(4500);

/// How long a first answer is waited for, in case the first relay tried is dead.
const FIRST_ANSWER: Duration = Duration::from_secs(2);

struct Known {
    relay: SocketAddr,
    failed: Option<Instant>,
}

struct Home {
    relay: SocketAddr,
    heard: Instant,
    sees_us_at: Option<SocketAddr>,
}

pub struct Homes {
    /// The address that we have on our own network, or were told to give out.
    pub own: SocketAddr,
    /// Whether the owner, or a relay, says that `own` can be dialled.
    reachable: bool,
    known: Vec<Known>,
    homes: Vec<Home>,
    /// The last home that answered and where it saw us, kept through an outage.
    pub last: Option<Sighting>,
    /// When a relay was first asked.
    first_asked: Option<Instant>,
}

impl Homes {
    /// `last` is the home from before a restart.
    pub fn new(now: Instant, own: SocketAddr, reachable: bool, last: Option<Sighting>) -> Self {
        let last = last.filter(|_| !reachable);
        let homes =
            last.map(|last| Home { relay: last.relay, heard: now, sees_us_at: Some(last.addr) });
        Self {
            own,
            reachable,
            known: Vec::new(),
            homes: Vec::from_iter(homes),
            last,
            first_asked: None,
        }
    }

    /// Whether a relay is about to tell us if our contact is any good.
    pub fn is_unsure(&self, now: Instant) -> bool {
        let waiting = self.first_asked.is_some_and(|asked| now - asked < FIRST_ANSWER);
        waiting && !self.reachable && self.last.is_none()
    }

    /// The address and the relay for our contact.
    pub fn contact(&self) -> (SocketAddr, Option<SocketAddr>) {
        self.last.map_or((self.own, None), |last| (last.addr, Some(last.relay)))
    }

    pub fn relays(&self) -> impl Iterator<Item = SocketAddr> {
        self.homes.iter().map(|home| home.relay)
    }

    /// Notes the address that we now have on our own network.
    pub fn move_to(&mut self, own: SocketAddr) {
        self.reachable &= own == self.own;
        self.own = own;
    }

    /// Notes a relay, and says whether it may make a home that we lack.
    pub fn learn(&mut self, relay: SocketAddr) -> bool {
        if self.known.iter().any(|known| known.relay == relay) {
            return false;
        } else if self.known.len() == KNOWN_RELAYS {
            self.known.swap_remove(usize::from(random::<1>()[0]) % KNOWN_RELAYS);
        }
        self.known.push(Known { relay, failed: None });
        !self.reachable && self.homes.len() < HOMES
    }

    /// Replaces the homes that have stopped answering, at random among those that never failed.
    pub fn renew(&mut self, now: Instant) {
        for dead in self.homes.extract_if(.., |home| now - home.heard >= PATIENCE) {
            let known = self.known.iter_mut().find(|known| known.relay == dead.relay);
            if let Some(known) = known {
                known.failed = Some(now);
            }
        }
        while !self.reachable && self.homes.len() < HOMES {
            let unused = self.known.iter().filter(|k| self.relays().all(|home| home != k.relay));
            let Some(next) = unused.min_by_key(|known| (known.failed, random::<4>())) else {
                break;
            };
            self.homes.push(Home { relay: next.relay, heard: now, sees_us_at: None });
            self.first_asked.get_or_insert(now);
        }
    }

    pub fn answered(&mut self, now: Instant, relay: SocketAddr, sees_us_at: SocketAddr) {
        let Some(home) = self.homes.iter_mut().find(|home| home.relay == relay) else { return };
        (home.heard, home.sees_us_at) = (now, Some(sees_us_at));
        // A relay on our own network sees no NAT, so every home has to agree that there is none.
        if self.homes.iter().all(|home| home.sees_us_at == Some(self.own)) {
            (self.reachable, self.last) = (true, None);
            return self.homes.clear();
        }
        let outside = |home: &Home| {
            let addr = home.sees_us_at.filter(|&addr| addr != self.own)?;
            Some(Sighting { relay: home.relay, addr })
        };
        // The first that qualifies stays first, so our contact changes only when it has to.
        if let Some(at) = self.homes.iter().position(|home| outside(home).is_some()) {
            self.homes.swap(0, at);
            self.last = outside(&self.homes[0]);
        }
    }
}
