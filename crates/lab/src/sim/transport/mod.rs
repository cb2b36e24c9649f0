//! A model of the library's transport: which way a datagram goes, and what is dialled for it.
//!
//! It follows `net/router.rs` there, and uses the library's own back-off and choice of homes.
//! A peer is dialled at its address and through its relay at
//! once. A link that opens on the relay keeps trying for a direct way, and since both ends do, their
//! packets open both routers if those keep ports. Nothing here knows what kind of router the other
//! end has: that shows only in which packets get through.

mod links;
mod nat;
mod relay;
#[cfg(test)]
mod tests;
mod wire;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use bytes::Bytes;
use murmuration::lab::{Homes, Sighting};
use murmuration_core::{Contact, PeerId};
use rustc_hash::FxHashMap;

use self::links::{Far, Links};
use self::nat::{Nat, PRIVATE_PORT};
use self::relay::{Budget, Enclosed, Message};
pub use self::wire::LEAST_MTU;
use self::wire::{DATAGRAM_FRAME_BYTES, PACKET_BYTES, Way, Wire};
use super::mail::{Endpoint, Kind, Lane, Packet};
use super::stage::{Outside, Stage, entropy};
use crate::history::Meter;
use crate::link::Link;
use crate::schedule::{Micros, PeerIx, Reach, SECOND, micros};

/// For this long after its first answer a peer may still be joining.
const JOINING_US: Micros = 4 * SECOND;
/// The address that every machine behind NAT has on its own network.
const INSIDE: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::new(192, 168, 0, 2)), PRIVATE_PORT);

/// One machine's links, relays and relaying.
pub struct Transport {
    links: Links,
    /// The relay that each link uses while it has no direct connection.
    detours: FxHashMap<PeerId, Endpoint>,
    /// Present behind NAT. The other peers know that they can be dialled.
    homes: Option<Box<Homes>>,
    /// What the core was last told of its address and relay.
    reported: Option<Sighting>,
    /// When the first datagram came from any member.
    first_heard: Option<Micros>,
    /// Present if it relays for others.
    budget: Option<Budget>,
    meter: Meter,
}

/// What a packet brings for the core.
pub enum Incoming<'a> {
    Datagram(PeerIx, &'a [u8]),
    /// The peer has a new contact.
    Moved(Contact),
}

/// The contact of one of the first peers. Those behind NAT have a home already, as after a restart.
pub fn first_contact(stage: &Stage, peer: PeerIx) -> Contact {
    contact(stage, peer, 1, first_sighting(stage, peer))
}

/// Whether a contact is behind NAT and names no relay, so that nobody can reach it.
pub fn is_hidden(contact: Contact) -> bool {
    contact.addr.port() == PRIVATE_PORT || contact.relay.is_some_and(|it| it.port() == 0)
}

fn first_sighting(stage: &Stage, peer: PeerIx) -> Option<Sighting> {
    let port = match stage.schedule.peers[peer as usize].reach {
        Reach::PortKeeping => 1,
        Reach::RandomPort => Contact::RANDOM_PORTS,
        Reach::Open | Reach::Relay => return None,
    };
    let relays = &stage.schedule.groups[Reach::Relay.name()];
    let relays = &relays[..relays.partition_point(|&relay| relay < stage.schedule.initial)];
    let relay = address(relays[peer as usize % relays.len()], 1);
    (peer < stage.schedule.initial).then_some(Sighting { relay, addr: address(peer, port) })
}

fn contact(stage: &Stage, peer: PeerIx, port: u16, seen: Option<Sighting>) -> Contact {
    let (addr, relay) = match (stage.schedule.peers[peer as usize].reach, seen) {
        (Reach::Open, _) => (address(peer, port), None),
        (Reach::Relay, _) => (address(peer, port), Some(address(peer, port))),
        (_, Some(Sighting { relay, addr })) => (addr, Some(relay)),
        (_, None) => (address(peer, PRIVATE_PORT), None),
    };
    Contact { id: stage.ids[peer as usize], addr, relay }
}

fn address(peer: PeerIx, port: u16) -> SocketAddr {
    (Ipv4Addr::from_bits(10 << 24 | peer), port).into()
}

/// Virtual time as the library counts it. Only differences matter, so any origin gives the same run.
fn instant(now: Micros) -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    *ORIGIN + Duration::from_micros(now)
}

/// The machine and port behind an address, if there is one.
pub fn locate(addr: SocketAddr, stage: &Stage) -> Option<Endpoint> {
    let SocketAddr::V4(addr) = addr else { return None };
    let peer = addr.ip().to_bits() ^ (10 << 24);
    ((peer as usize) < stage.ids.len()).then_some(Endpoint { peer, port: addr.port(), run: 0 })
}

fn far_relay(relay: Endpoint, stage: &Stage) -> Far {
    Far(stage.ids[relay.peer as usize], Way::Relay(relay.port))
}

impl Transport {
    pub fn new(stage: &Stage, peer: PeerIx, link: Link) -> Self {
        let reach = stage.schedule.peers[peer as usize].reach;
        let routers = stage.schedule.scenario.network.nat;
        let nat = routers.filter(|_| matches!(reach, Reach::PortKeeping | Reach::RandomPort));
        let nat = nat.map(|it| Nat::new(reach == Reach::RandomPort, micros(it.mapping_s)));
        let reported = first_sighting(stage, peer);
        let homes = || Box::new(Homes::new(instant(0), (INSIDE, false), vec![], reported, [0; 32]));
        Self {
            homes: nat.is_some().then(homes),
            reported,
            first_heard: None,
            links: Links::new(Wire::new(Endpoint { peer, port: 1, run: 0 }, link, nat)),
            detours: FxHashMap::default(),
            budget: routers
                .filter(|_| reach == Reach::Relay)
                .map(|it| Budget::new(it.relay_mbit_s)),
            meter: Meter::default(),
        }
    }

    pub fn wire(&self) -> &Wire {
        &self.links.wire
    }

    pub fn wire_mut(&mut self) -> &mut Wire {
        &mut self.links.wire
    }

    /// What the peer tells others, once it listens on `port`.
    pub fn contact(&self, stage: &Stage, port: u16) -> Contact {
        contact(stage, self.wire().me.peer, port, self.reported)
    }

    /// What its line has done for others since this was last asked.
    pub fn take_meter(&mut self, now: Micros) -> Meter {
        let other = self.links.wire.link.take_other_tally(now);
        Meter { other, ..std::mem::take(&mut self.meter) }
    }

    /// Notes where the world's lasting contacts are.
    pub fn list(&mut self, lasting_contacts: &[Contact], stage: &Stage) {
        self.links.listed =
            lasting_contacts.iter().filter_map(|it| locate(it.addr, stage)).collect();
    }

    /// Listens on `port`, and goes back to its last relay and contacts if its disk still names them.
    pub fn start(
        &mut self,
        now: Micros,
        (port, empty_disk): (u16, bool),
        contacts: &[Contact],
        outside: &mut Outside,
    ) {
        let stage = outside.stage;
        if empty_disk || !contacts.is_empty() {
            let given = contacts.iter().flat_map(|it| [Some(it.addr), it.relay]);
            self.links.given = given.filter_map(|addr| locate(addr?, stage)).collect();
        }
        let given = self.links.given.iter().map(|at| address(at.peer, at.port)).collect();
        let wire = &mut self.links.wire;
        if std::mem::replace(&mut wire.me.port, port) != port {
            wire.nat.iter_mut().for_each(|nat| nat.expire(Micros::MAX));
        }
        if let Some(homes) = &mut self.homes {
            self.reported = homes.sighting().filter(|_| !empty_disk);
            let draw = u64::from(wire.me.run) << 32 | u64::from(wire.me.peer);
            let seed = entropy(stage.schedule, "homes", draw);
            **homes = Homes::new(instant(now), (INSIDE, false), given, self.reported, seed);
        }
        self.first_heard = None;
        self.ask_homes(now, outside);
    }

    /// Forgets every connection. Only a graceful end tells the other sides.
    pub fn shut(&mut self, now: Micros, graceful: bool, outside: &mut Outside) {
        self.links.shut(now, graceful, outside);
        self.detours.clear();
    }

    pub fn send(
        &mut self,
        now: Micros,
        to: PeerId,
        route: Option<Contact>,
        datagram: Bytes,
        outside: &mut Outside,
    ) {
        let stage = outside.stage;
        let relay = route.and_then(|route| locate(route.relay?, stage));
        if let (Some(homes), Some(relay)) = (&mut self.homes, relay)
            && homes.learn(instant(now), to, address(relay.peer, relay.port))
        {
            self.ask_homes(now, outside);
        }
        if self.homes.as_ref().is_some_and(|homes| homes.is_unsure(instant(now)))
            && self.first_heard.is_none_or(|heard| now < heard + JOINING_US)
        {
            self.links.wire.traffic.datagrams_unconnected += 1;
            return;
        }
        let (direct, way) = (Far(to, Way::Direct), self.best_way(now, to));
        let works = self.links.send(now, Far(to, way), &datagram, outside);
        if works && way == Way::Direct {
            return;
        }
        // Only the key that was dialled can answer.
        let at = route.and_then(|route| locate(route.addr, stage));
        let at = at.filter(|at| stage.ids[at.peer as usize] == to);
        if !works {
            if let Some(at) = at
                && self.links.dial(now, direct, at, outside)
                && relay != Some(at)
            {
                self.dial_through_relays(now, at.peer, relay, outside);
            }
            self.links.hold(now, direct, datagram, outside);
        } else if let Some(at) = at {
            self.links.dial(now, direct, at, outside);
        }
        self.post_envelopes(now, outside);
    }

    /// The peers to which a connection works, and whether that is relayed. Only a peer behind NAT has use for them.
    pub fn paths(&self, now: Micros) -> Vec<(PeerId, bool)> {
        let peers = self.homes.iter().flat_map(|_| self.links.peers());
        let ways = peers.map(|id| (id, self.best_way(now, id)));
        let working = ways.filter(|&(id, way)| self.links.works(now, Far(id, way)) == Some(true));
        working.map(|(id, way)| (id, way != Way::Direct)).collect()
    }

    /// A connection that is answered, and of those the direct one.
    fn best_way(&self, now: Micros, to: PeerId) -> Way {
        let works = |way| self.links.works(now, Far(to, way));
        let via = self.detours.get(&to).map(|&relay| Way::Via(relay));
        via.filter(|&via| works(via) > works(Way::Direct)).unwrap_or(Way::Direct)
    }

    /// If a peer's home has died or its contact is out of date, it may still share a home with us.
    fn dial_through_relays(
        &mut self,
        now: Micros,
        peer: PeerIx,
        home: Option<Endpoint>,
        outside: &mut Outside,
    ) {
        let (stage, links) = (outside.stage, &mut self.links);
        let id = stage.ids[peer as usize];
        let is_down =
            |far| links.works(now, far).map_or(links.has_failed(now, far), |works| !works);
        let in_doubt = links.has_failed(now, Far(id, Way::Direct))
            || home.is_some_and(|home| is_down(far_relay(home, stage)));
        let spares = self.homes.iter().flat_map(|homes| homes.relays());
        let spares = spares.filter_map(|spare| locate(spare, stage));
        for relay in spares.filter(|&spare| in_doubt && Some(spare) != home).chain(home) {
            links.dial(now, Far(id, Way::Via(relay)), Endpoint { peer, port: 0, run: 0 }, outside);
        }
    }

    /// Takes a packet that the router has let in.
    pub fn receive<'a>(
        &mut self,
        now: Micros,
        packet: &Packet,
        datagram: &'a [u8],
        outside: &mut Outside,
    ) -> Option<Incoming<'a>> {
        let Packet { from, to, kind, lane, .. } = *packet;
        let way = match lane {
            Lane::Peers => Way::Direct,
            Lane::ToRelay => Way::Client,
            Lane::FromRelay => Way::Relay(from.port),
        };
        if !self.links.receive(now, (from, way), (kind, to.run, datagram), outside) {
            // A newcomer cannot wait for the next round of questions.
            if kind == Kind::Welcome
                && self.homes.as_ref().is_some_and(|it| !it.knows_its_address())
            {
                self.ask_homes(now, outside);
                return self.news(outside.stage).map(Incoming::Moved);
            }
            return None;
        }
        match lane {
            Lane::Peers => Some(self.deliver(now, from.peer, datagram)),
            Lane::FromRelay => self.on_relay(now, Endpoint { run: 0, ..from }, datagram, outside),
            Lane::ToRelay => {
                self.serve_client(now, from, datagram, outside);
                None
            }
        }
    }

    fn deliver<'a>(&mut self, now: Micros, from: PeerIx, datagram: &'a [u8]) -> Incoming<'a> {
        self.first_heard.get_or_insert(now);
        Incoming::Datagram(from, datagram)
    }

    /// The peer's contact, if that has changed since the core was last told.
    fn news(&mut self, stage: &Stage) -> Option<Contact> {
        let sighting = self.homes.as_ref()?.sighting();
        let has_changed = std::mem::replace(&mut self.reported, sighting) != sighting;
        has_changed.then(|| self.contact(stage, self.wire().me.port))
    }

    fn on_relay<'a>(
        &mut self,
        now: Micros,
        relay: Endpoint,
        message: &'a [u8],
        outside: &mut Outside,
    ) -> Option<Incoming<'a>> {
        let (stage, me) = (outside.stage, self.wire().me);
        let (peer, Enclosed { kind, from_run, to_run, datagram }) =
            match postcard::from_bytes(message).ok()? {
                Message::Envelope(peer, enclosed) => (peer, enclosed),
                Message::KeepAlive => {
                    self.homes.as_mut()?.answered(instant(now), address(relay.peer, relay.port));
                    return self.news(stage).map(Incoming::Moved);
                }
            };
        let (id, way) = (stage.ids[peer as usize], Way::Via(relay));
        let from = Endpoint { peer, port: 0, run: from_run };
        let is_datagram = self.links.receive(now, (from, way), (kind, to_run, datagram), outside);
        self.post_envelopes(now, outside);
        // A link takes its newest connection, and the side with the higher key follows the other's.
        let works = |relay| self.links.works(now, Far(id, Way::Via(relay))) == Some(true);
        if works(relay) {
            let detour = self.detours.entry(id).or_insert(relay);
            let follows = is_datagram && stage.ids[me.peer as usize] > id;
            if matches!(kind, Kind::Welcome | Kind::Finish) || follows || !works(*detour) {
                *detour = relay;
            }
        }
        is_datagram.then(|| self.deliver(now, peer, datagram))
    }

    fn serve_client(&mut self, now: Micros, from: Endpoint, message: &[u8], outside: &mut Outside) {
        let cost = (message.len() + DATAGRAM_FRAME_BYTES + PACKET_BYTES) as u64;
        let budget = self.budget.as_mut();
        let (to, answer) = match postcard::from_bytes(message) {
            Ok(Message::Envelope(to, enclosed)) => {
                if !budget.is_some_and(|budget| budget.spend(now, from.peer, cost)) {
                    self.meter.relay_refused_bytes += cost;
                    return;
                }
                self.meter.relayed_bytes += cost;
                (to, Message::Envelope(from.peer, enclosed))
            }
            _ => (from.peer, Message::KeepAlive),
        };
        let client = Far(outside.stage.ids[to as usize], Way::Client);
        self.links.send(now, client, &answer.encode(message.len()), outside);
    }

    /// Relays no more than this, if it is a relay.
    pub fn limit_relaying(&mut self, bytes_per_s: u64) {
        self.budget.iter_mut().for_each(|it| it.fit(bytes_per_s));
    }

    /// Does what is done once a second.
    pub fn sweep(&mut self, now: Micros, outside: &mut Outside) {
        self.links.sweep(now, outside);
        self.links.wire.nat.iter_mut().for_each(|nat| nat.expire(now));
        self.detours.retain(|&id, it| self.links.works(now, Far(id, Way::Via(*it))).is_some());
        self.ask_homes(now, outside);
        self.post_envelopes(now, outside);
    }

    fn ask_homes(&mut self, now: Micros, outside: &mut Outside) {
        let Some(homes) = &mut self.homes else { return };
        homes.observe(self.links.witnesses(now));
        homes.renew(instant(now));
        let question = |relay| Some((locate(relay, outside.stage)?, Message::KeepAlive.encode(0)));
        self.links.wire.envelopes.extend(homes.relays().filter_map(question));
        self.post_envelopes(now, outside);
    }

    fn post_envelopes(&mut self, now: Micros, outside: &mut Outside) {
        while let Some((relay, message)) = self.links.wire.envelopes.pop_front() {
            let far = far_relay(relay, outside.stage);
            if !self.links.send(now, far, &message, outside) {
                self.links.dial(now, far, relay, outside);
                self.links.hold(now, far, message, outside);
            }
        }
    }
}
