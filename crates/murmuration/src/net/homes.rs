//! What a peer gives out as its contact, and its *homes*: the relays that reach it behind NAT.
//!
//! Whether a peer is behind NAT, and at what address, is for its witnesses to say. A relay has no
//! more say in that than any other member. Relays are learnt from the contacts that the core sends
//! to, as *offers*. An offer only ever fills a vacancy at a peer that is known to be behind NAT,
//! and is named in the peer's contact only after the relay has answered.
//!
//! The simulator uses this too, so it has no clock and takes a seed.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use murmuration_core::PeerId;

use super::address_hints::Sighting;
use super::scope::Scope;
use super::witnesses::{Witness, agreed_address};

/// The relay in the contact of a peer that cannot be dialled directly and has no relay either.
pub const NO_RELAY: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);
/// One to name in our contact, and one ready for when that dies.
const HOMES: usize = 2;
const OFFERS: usize = 64;
/// Far more often than any router forgets a mapping, so that a dead home is noticed soon.
pub const ASK_EVERY: Duration = Duration::from_secs(1);
/// Long enough for a silent link to be dialled again, as after our own address has changed.
const PATIENCE: Duration = Duration::from_millis(4500);
/// How long a first answer is waited for, in case the first relay tried is dead.
const FIRST_ANSWER: Duration = Duration::from_secs(2);
/// A relay is forgotten when it has been silent, and no member has named it, for this long.
const FORGET: Duration = Duration::from_secs(30);
/// A router that restarts loses its mappings and tells nobody, so proof of one lasts only this long.
const PROOF_LIFE: Duration = Duration::from_secs(600);

struct Offer {
    relay: SocketAddr,
    /// The member whose contact named it. Each member has one offer at most.
    by: PeerId,
    named: Instant,
    failed: Option<Instant>,
}

struct Home {
    relay: SocketAddr,
    /// When it last answered, or else when it was first asked.
    heard: Instant,
    has_answered: bool,
}

/// One peer's view of where it is.
pub struct Homes {
    /// The address that we have on our own network, or were told to give out.
    pub own: SocketAddr,
    /// Whether the player says that `own` can be dialled.
    is_fixed: bool,
    /// The addresses and relays in the contacts that the player gave.
    pub given: Vec<SocketAddr>,
    /// Those of the world's lasting contacts. They are dialled like the player's, but have no more say
    /// than any member about where this peer is.
    pub listed: Vec<SocketAddr>,
    /// Where the witnesses last agreed that we are.
    seen_at: Option<SocketAddr>,
    /// Whether `own` is public, and any witness has seen us there.
    is_own_seen: bool,
    /// The outside address that our router says it forwards to us.
    mapped: Option<SocketAddr>,
    /// When a member last got in unasked, which shows that the mapping works.
    pub reached: Option<Instant>,
    /// The kinds of network from which members have reached us.
    met_on: Vec<Scope>,
    offers: Vec<Offer>,
    homes: Vec<Home>,
    /// The home that our contact names, and when it last answered. It outlasts a short outage.
    named: Option<(SocketAddr, Instant)>,
    /// The same for the home that it named before, which invitations may still name.
    former: Option<(SocketAddr, Instant)>,
    first_asked: Option<Instant>,
    random: blake3::OutputReader,
}

impl Homes {
    /// `last` is where the peer was before a restart.
    pub fn new(
        now: Instant,
        (own, is_fixed): (SocketAddr, bool),
        given: Vec<SocketAddr>,
        last: Option<Sighting>,
        seed: [u8; 32],
    ) -> Self {
        let last = last.filter(|_| !is_fixed);
        let relay = last.map(|last| last.relay).filter(|&relay| relay != NO_RELAY);
        Self {
            own,
            is_fixed,
            given,
            listed: Vec::new(),
            seen_at: last.map(|last| last.addr),
            is_own_seen: false,
            mapped: None,
            reached: None,
            met_on: Vec::new(),
            offers: Vec::new(),
            homes: Vec::from_iter(relay.map(|relay| Home {
                relay,
                heard: now,
                has_answered: true,
            })),
            named: relay.map(|relay| (relay, now)),
            former: None,
            first_asked: None,
            random: blake3::Hasher::new_keyed(&seed).finalize_xof(),
        }
    }

    /// The public address and the home, if this peer is known to be behind NAT.
    pub fn sighting(&self) -> Option<Sighting> {
        let addr = self.seen_at.filter(|&seen| seen != self.own)?;
        Some(Sighting { addr, relay: self.named.map_or(NO_RELAY, |(relay, _)| relay) })
    }

    /// The address and the relay for our contact. There is no relay only if the peer can be dialled
    /// directly, as far as it can tell.
    pub fn contact(&self) -> (SocketAddr, Option<SocketAddr>) {
        match (self.sighting(), self.mapped) {
            (None, _) => (self.own, None),
            // Either side may lie. If the majority does then the address works, and otherwise the relay does.
            (Some(seen), _) if self.is_own_seen => (self.own, Some(seen.relay)),
            // A router behind a second one grants an address that the witnesses do not see.
            (Some(seen), Some(mapped)) if mapped.ip() == seen.addr.ip() => {
                (mapped, self.reached.is_none().then_some(seen.relay))
            }
            (Some(seen), _) => (seen.addr, Some(seen.relay)),
        }
    }

    /// Our own and our public address, if a router stands between a private IPv4 network and the
    /// internet. Only then is it asked for a port, so a world on one machine or LAN never asks.
    pub fn router_between(&self) -> Option<(SocketAddr, SocketAddr)> {
        let ends = (self.own, SocketAddr::new(self.seen_at?.ip(), self.own.port()));
        let scopes = (Scope::of(ends.0), Scope::of(ends.1));
        (self.own.is_ipv4() && scopes == (Some(Scope::Private), Some(Scope::Public)))
            .then_some(ends)
    }

    /// Notes the outside address that the router forwards, if any. A firewall may still block it,
    /// so the contact goes on naming a relay until a member has been seen to get in.
    pub fn set_mapping(&mut self, mapped: Option<SocketAddr>) {
        if std::mem::replace(&mut self.mapped, mapped) != mapped {
            self.reached = None;
        }
    }

    /// Whether the player or the witnesses have said where this peer is.
    pub fn knows_its_address(&self) -> bool {
        self.is_fixed || self.seen_at.is_some()
    }

    /// Whether a relay is about to tell us if our contact is any good.
    pub fn is_unsure(&self, now: Instant) -> bool {
        let waiting = self.first_asked.is_some_and(|asked| now - asked < FIRST_ANSWER);
        waiting && !self.homes.is_empty() && self.named.is_none()
    }

    /// The addresses that the player or the owner has named.
    pub fn named_by_people(&self) -> impl Iterator<Item = SocketAddr> {
        self.given.iter().chain(&self.listed).copied()
    }

    /// Whether a member that names `addr` can mean a machine that this peer would reach there.
    ///
    /// An address that is not public is meant only on a kind of network that the player has named,
    /// that a member has reached us from, or that the whole world seems to be on.
    pub fn may_dial(&self, addr: SocketAddr) -> bool {
        let Some(scope) = Scope::of(addr) else { return false };
        let is_given = |scope| self.named_by_people().any(|given| Scope::of(given) == Some(scope));
        let is_world_local = || {
            let own = Scope::of(self.contact().0);
            !is_given(Scope::Public) && (own == Some(scope) || own == Some(Scope::Loopback))
        };
        scope == Scope::Public
            || self.met_on.contains(&scope)
            || is_given(scope)
            || is_world_local()
    }

    /// The relays to stay connected to: the homes, answered or not, and the former home.
    pub fn relays(&self) -> impl Iterator<Item = SocketAddr> {
        let former = self.former.map(|it| it.0).filter(|&relay| !self.is_home(relay));
        self.homes.iter().map(|home| home.relay).chain(former)
    }

    fn is_home(&self, relay: SocketAddr) -> bool {
        self.homes.iter().any(|home| home.relay == relay)
    }

    /// Notes the address that we now have on our own network.
    pub fn move_to(&mut self, own: SocketAddr) {
        if own != self.own {
            self.seen_at.take_if(|seen| *seen == self.own);
            self.met_on.clear();
            (self.own, self.is_own_seen) = (own, false);
        }
    }

    /// Gives out this address from now on, whatever the witnesses say.
    pub fn fix(&mut self, own: SocketAddr) {
        (self.own, self.is_fixed, self.seen_at, self.named) = (own, true, None, None);
        self.homes.clear();
    }

    /// Takes the word of all the direct connections that work now.
    pub fn observe(&mut self, witnesses: Vec<Witness>) {
        for scope in witnesses.iter().filter_map(|it| Scope::of(it.at)) {
            if !self.met_on.contains(&scope) {
                self.met_on.push(scope);
            }
        }
        if !self.is_fixed {
            let is_outside = |it: &&Witness| Scope::of(it.at) == Some(Scope::Public);
            self.is_own_seen |= Scope::of(self.own) == Some(Scope::Public)
                && witnesses.iter().filter(is_outside).any(|it| it.sees_us_at == Some(self.own));
            let agreed = agreed_address(self.own, self.seen_at, &self.given, witnesses);
            self.seen_at = agreed.or(self.seen_at);
        }
    }

    /// Notes that a member's contact names a relay, and says whether that can fill a vacancy.
    pub fn learn(&mut self, now: Instant, by: PeerId, relay: SocketAddr) -> bool {
        if let Some(offer) = self.offers.iter_mut().find(|offer| offer.relay == relay) {
            offer.named = now;
            return false;
        }
        // An offer keeps its failure when its member changes it, or it would always look the best.
        let earlier = self.offers.iter().position(|offer| offer.by == by);
        let failed = earlier.and_then(|at| self.offers.swap_remove(at).failed);
        if self.offers.len() == OFFERS {
            let at = self.draw() as usize % OFFERS;
            self.offers.swap_remove(at);
        }
        self.offers.push(Offer { relay, by, named: now, failed });
        self.homes.len() < HOMES && self.wants(relay)
    }

    /// Until a peer knows that it is behind NAT, it asks only the relays that its player gave.
    fn wants(&self, relay: SocketAddr) -> bool {
        match self.seen_at {
            _ if self.is_fixed => false,
            Some(_) => self.contact().1.is_some(),
            None => self.given.contains(&relay),
        }
    }

    fn draw(&mut self) -> u32 {
        let mut bytes = [0; 4];
        self.random.fill(&mut bytes);
        u32::from_le_bytes(bytes)
    }

    /// Drops the homes that are silent or not needed, and fills the vacancies. Among the offers
    /// that never failed, the player's come first and the rest are drawn at random.
    pub fn renew(&mut self, now: Instant) {
        self.reached.take_if(|reached| now - *reached >= PROOF_LIFE);
        for dead in self.homes.extract_if(.., |home| now - home.heard >= PATIENCE) {
            let offers = self.offers.iter_mut().filter(|offer| offer.relay == dead.relay);
            offers.for_each(|offer| offer.failed = Some(now));
        }
        let keeps = |relay, heard| now - heard < FORGET || self.given.contains(&relay);
        self.offers.retain(|offer| keeps(offer.relay, offer.named));
        self.named.take_if(|&mut (relay, heard)| !keeps(relay, heard));
        self.former.take_if(|&mut (_, heard)| now - heard >= FORGET);
        if self.seen_at.is_some() && self.contact().1.is_none() {
            (self.named, self.former) = (None, None);
            self.homes.clear();
        }
        while self.homes.len() < HOMES {
            let rank = |offer: &Offer| (offer.failed, !self.given.contains(&offer.relay));
            let open =
                self.offers.iter().filter(|it| self.wants(it.relay) && !self.is_home(it.relay));
            let Some(best) = open.clone().map(rank).min() else { break };
            let best = Vec::from_iter(open.filter(|it| rank(it) == best).map(|it| it.relay));
            let relay = best[self.draw() as usize % best.len()];
            self.homes.push(Home { relay, heard: now, has_answered: false });
            self.first_asked.get_or_insert(now);
        }
    }

    /// Notes that a relay has answered. Our contact goes on naming its home until that one fails.
    pub fn answered(&mut self, now: Instant, relay: SocketAddr) {
        self.former.iter_mut().filter(|it| it.0 == relay).for_each(|it| it.1 = now);
        let Some(home) = self.homes.iter_mut().find(|home| home.relay == relay) else { return };
        (home.heard, home.has_answered) = (now, true);
        let answering = || self.homes.iter().filter(|home| home.has_answered);
        let named = answering().find(|home| self.named.is_some_and(|it| it.0 == home.relay));
        let named = named.or_else(|| answering().next()).map(|home| (home.relay, home.heard));
        let before = std::mem::replace(&mut self.named, named);
        self.former = before.filter(|it| !self.is_home(it.0)).or(self.former);
    }
}
