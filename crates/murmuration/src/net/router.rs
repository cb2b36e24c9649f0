//! The transport without its I/O: datagrams in and out on one side, UDP packets on the other.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use murmuration_core::{Contact, PeerId, Roots};

use super::address_hints::AddressHints;
use super::certificate_check::CertificateCheck;
use super::channel;
use super::credentials::Invite;
use super::halves::{self, Halves};
use super::homes::{ASK_EVERY, Homes};
use super::links::{Lack, Links, News};
use super::relay::{Budget, Message};
use super::scope::Scope;
use crate::net::path::{Far, Packet, Path, Tag};
use crate::net::shared::{SharedFounding, SharedGate};
use crate::seam::{DATAGRAM_OVERHEAD_BYTES, Incoming};
use crate::{NewRoots, Options, WireStats, random};

/// Room for about one batch of packets from the socket.
const RECEIVED_BYTES: usize = 16 << 10;
/// For this long after its first answer a peer may still be joining. Later, news of a relay must
/// not silence it, or the first relay in a world would stop everyone.
const JOINING: Duration = Duration::from_secs(4);

/// One peer's links, relays and relaying.
pub struct Router {
    links: Links,
    homes: Homes,
    /// The peers on our own network. A router need not loop traffic back, so each is also dialled there.
    nearby: Vec<Contact>,
    /// The public address of each of those that relays.
    nearby_relays: HashMap<PeerId, SocketAddr>,
    /// Present if we relay for others.
    budget: Option<Budget>,
    halves: Halves,
    next_ask: Instant,
    /// When the first datagram came from any member.
    first_heard: Option<Instant>,
    /// The address and relay last reported to the core.
    contact: (SocketAddr, Option<SocketAddr>),
    incoming: VecDeque<Incoming>,
    received: BytesMut,
}

impl Router {
    /// `own` is the address to give out unless others see another. `last` is from before a restart.
    pub fn new(
        now: Instant,
        options: &Options,
        secret: [u8; 32],
        own: SocketAddr,
        last: Option<&AddressHints>,
    ) -> Self {
        let budget = options.relay_bytes_per_s.map(|rate| Budget::new(now, rate));
        let is_relay = budget.is_some();
        let certificate_check = CertificateCheck::new(&options.world.world, options.certificate);
        let home = last.filter(|last| last.own == own).and_then(|last| last.home);
        let given = last.map(|last| last.given.clone()).unwrap_or_default();
        let is_fixed = is_relay || options.advertise.is_some();
        let homes = Homes::new(now, (own, is_fixed), given, home, random());
        let mut router = Self {
            links: Links::new(
                now,
                Invite(options.world.link_key()),
                certificate_check,
                secret,
                is_relay,
            ),
            contact: if is_relay { (own, Some(own)) } else { homes.contact() },
            homes,
            nearby: Vec::new(),
            nearby_relays: HashMap::new(),
            budget,
            halves: Halves::default(),
            next_ask: now,
            first_heard: None,
            incoming: VecDeque::new(),
            received: BytesMut::new(),
        };
        router.set_roots(&NewRoots::of(options).resolved(&Default::default()));
        router
    }

    /// Notes the contacts that the player and the owner have named. A restart needs none of the
    /// player's, so the last ones stay. If there never were any, an only lasting contact stands in.
    pub fn set_roots(&mut self, roots: &Roots) {
        let addresses = |contacts: &[Contact]| {
            let all = contacts.iter().flat_map(|it| [Some(it.addr), it.relay]).flatten();
            Vec::from_iter(all.filter(|&it| Scope::of(it).is_some()))
        };
        self.nearby.clone_from(&roots.nearby);
        self.nearby_relays.retain(|&id, _| roots.nearby.iter().any(|it| it.id == id));
        self.homes.listed = addresses(&roots.lasting_contacts);
        if !roots.contacts.is_empty() {
            self.homes.given = addresses(&roots.contacts);
        } else if self.homes.given.is_empty() && roots.lasting_contacts.len() == 1 {
            self.homes.given.clone_from(&self.homes.listed);
        }
    }

    /// As [`Transport::knock_afresh`](crate::seam::Transport::knock_afresh).
    pub fn knock_afresh(&mut self, now: Instant) {
        self.links.knock_afresh(now);
    }

    /// As [`Transport::keep_calling`](crate::seam::Transport::keep_calling).
    pub fn keep_calling(&mut self, peers: &[Contact]) {
        self.links.keep_calling(peers);
    }

    /// The address and relay that others should use.
    pub fn contact(&self) -> (SocketAddr, Option<SocketAddr>) {
        self.contact
    }

    /// What to give `new` after a restart.
    pub fn address_hints(&self, port: u16) -> AddressHints {
        let Homes { own, ref given, .. } = self.homes;
        AddressHints { port, own, given: given.clone(), home: self.homes.sighting() }
    }

    /// The address of a connected member, on the widest network that any is on.
    pub fn farthest_member(&self, now: Instant) -> Option<SocketAddr> {
        let members = self.links.connections().filter_map(|it| Some(it.witness(now)?.at));
        members.max_by_key(|&at| (Scope::of(at), at))
    }

    /// Whether an address is that of a relay or a named contact on the internet, which a router may forward.
    pub fn is_host(&self, addr: SocketAddr) -> bool {
        let mut hosts = self.homes.named_by_people().chain(self.homes.relays());
        Scope::of(addr) == Some(Scope::Public) && hosts.any(|it| it == addr)
    }

    /// Whom the links let in.
    pub fn gate(&self) -> SharedGate {
        self.links.certificate_check.gate.clone()
    }

    /// Where to tell it of the world's founding.
    pub fn founding(&self) -> SharedFounding {
        self.links.certificate_check.founding.clone()
    }

    /// As [`Transport::paths`](crate::seam::Transport::paths).
    pub fn paths(&self, now: Instant) -> Vec<(PeerId, bool)> {
        self.links.paths(now).collect()
    }

    /// As [`Transport::limit_relaying`](crate::seam::Transport::limit_relaying).
    pub fn limit_relaying(&mut self, bytes_per_s: u64) {
        self.budget.iter_mut().for_each(|it| it.fit(bytes_per_s));
    }

    /// The totals that need no socket.
    pub fn stats(&self) -> WireStats {
        let open = || self.links.connections().filter(|connection| connection.opened.is_some());
        WireStats {
            connections: open().count() as u64,
            relayed_connections: open().filter(|open| !open.is_direct()).count() as u64,
            ..self.links.stats
        }
    }

    /// Notes the address that this machine has now.
    pub fn move_to(&mut self, own: SocketAddr) {
        self.homes.move_to(own);
        self.report_contact();
    }

    /// Notes the address at which others can dial us from now on.
    pub fn advertise(&mut self, addr: SocketAddr) {
        self.homes.fix(addr);
        self.report_contact();
    }

    /// Our own and our public address, if there is a router between them to ask for a port.
    pub fn router_between(&self) -> Option<(SocketAddr, SocketAddr)> {
        self.homes.router_between()
    }

    /// Notes the outside address that the router forwards, if any.
    pub fn set_mapping(&mut self, mapped: Option<SocketAddr>) {
        self.homes.set_mapping(mapped);
        self.report_contact();
    }

    /// Notes this machine's public IPv6 address, which links on a relay then try too.
    pub fn set_ipv6(&mut self, own: Option<SocketAddr>) {
        self.links.own_ipv6 = own;
    }

    fn report_contact(&mut self) {
        let (addr, home) = self.homes.contact();
        let relay = if self.budget.is_some() { Some(addr) } else { home };
        if std::mem::replace(&mut self.contact, (addr, relay)) != (addr, relay) {
            crate::logging::info!(%addr, ?relay, "this peer has a new contact");
            self.incoming.push_back(Incoming::Moved { addr, relay });
        }
    }

    /// Queues a datagram, and dials `route` if need be.
    pub fn send(&mut self, now: Instant, to: PeerId, route: Option<Contact>, datagram: Bytes) {
        let relay = route.and_then(|route| route.relay).filter(|&it| self.homes.may_dial(it));
        if relay.is_some_and(|relay| self.homes.learn(now, to, relay)) {
            self.ask_homes(now);
        }
        if let Some(relay) = relay.filter(|&relay| route.is_some_and(|it| it.addr == relay))
            && self.nearby.iter().any(|it| it.id == to)
        {
            self.nearby_relays.insert(to, relay);
        }
        // Were the core to join now, it would be a voter that most cannot reach. It will retry.
        if self.homes.is_unsure(now) && self.first_heard.is_none_or(|first| now - first < JOINING) {
            self.links.stats.datagrams_dropped += 1;
            return;
        }
        let lack = self.links.send(now, Far::Peer(to), datagram, route.is_some());
        if lack.is_some()
            && let Some(ipv6) = self.links.ipv6_of(Far::Peer(to))
        {
            self.dial(now, Far::Peer(to), Path::Direct(ipv6));
        }
        let (Some(Contact { addr, .. }), Some(lack)) = (route, lack) else { return };
        self.dial_nearby(now, Far::Peer(to));
        self.dial(now, Far::Peer(to), Path::Direct(addr));
        if lack == Lack::DirectPath || relay == Some(addr) {
            return;
        }
        // If its home has died or its contact is out of date, it may still share a home with us.
        let in_doubt = self.links.has_failed(Far::Peer(to))
            || !self.homes.may_dial(addr)
            || relay.is_some_and(|relay| self.links.is_down(now, Far::Relay(relay)));
        let spares = self.homes.relays().filter(|&home| in_doubt && Some(home) != relay);
        for relay in Vec::from_iter(spares.chain(relay)) {
            self.dial(now, Far::Peer(to), Path::Relayed { relay, peer: to.into() });
        }
    }

    fn dial(&mut self, now: Instant, far: Far, path: Path) {
        if self.homes.may_dial(path.first_hop()) {
            let is_given = self.homes.named_by_people().any(|it| it == path.first_hop());
            self.links.dial(now, far, path, is_given);
        }
    }

    fn dial_nearby(&mut self, now: Instant, far: Far) {
        for &Contact { id, addr, .. } in &self.nearby {
            let as_relay = self.nearby_relays.get(&id).copied().map(Far::Relay);
            if far == Far::Peer(id) || Some(far) == as_relay {
                self.links.dial(now, far, Path::Direct(addr), true);
            }
        }
    }

    fn consult_witnesses(&mut self, now: Instant) {
        self.homes.observe(self.links.connections().filter_map(|it| it.witness(now)).collect());
    }

    fn ask_homes(&mut self, now: Instant) {
        self.next_ask = now + ASK_EVERY;
        self.consult_witnesses(now);
        self.homes.renew(now);
        self.report_contact();
        for home in self.homes.relays().collect::<Vec<_>>() {
            self.send_to_relay(now, home, Message::KeepAlive.encode());
        }
    }

    /// Queues an encoded message for a relay.
    pub fn send_to_relay(&mut self, now: Instant, relay: SocketAddr, message: Bytes) {
        if self.links.send(now, Far::Relay(relay), message, true).is_some() {
            self.dial_nearby(now, Far::Relay(relay));
            self.dial(now, Far::Relay(relay), Path::Direct(relay));
        }
    }

    /// Hangs up on everyone and blames their certificates, as an attacker would.
    #[cfg(feature = "lab")]
    pub fn turn_away_all(&mut self, now: Instant, why: murmuration_core::Barred) {
        self.links.turn_away_all(now, why);
    }

    /// Takes a UDP packet that `arrived` at our address `local`.
    pub fn receive(
        &mut self,
        now: Instant,
        arrived: Instant,
        from: SocketAddr,
        local: Option<IpAddr>,
        packet: &[u8],
    ) {
        let packet = self.copy_of(packet);
        self.links.receive(now, Path::Direct(from), local, packet);
        while let Some(news) = self.links.news.pop_front() {
            match news {
                News::Datagram { from: Far::Peer(from), bytes } => {
                    self.first_heard.get_or_insert(now);
                    self.incoming.push_back(Incoming::Datagram { from, bytes, arrived });
                }
                News::Datagram { from: Far::Relay(relay), bytes } => {
                    self.on_relay(now, relay, &bytes);
                }
                News::Datagram { from: Far::Client(client), bytes } => {
                    self.serve_client(now, client, &bytes);
                }
                // A newcomer cannot wait for the next round of questions.
                News::Witness if !self.homes.knows_its_address() => self.ask_homes(now),
                News::Reached => self.homes.reached = Some(now),
                News::Refused(Far::Peer(by), path) => {
                    let at = if let Path::Direct(addr) = path { Some(addr) } else { None };
                    self.incoming.push_back(Incoming::Refused(by, at));
                }
                News::Answered(Far::Peer(by)) => self.incoming.push_back(Incoming::Answered(by)),
                News::OtherVersion(other) => {
                    if let Some((Far::Peer(peer), _)) = other {
                        self.incoming.push_back(Incoming::Unintelligible(peer));
                    }
                    self.incoming.push_back(Incoming::OtherVersion(other.map(|(_, its)| its)))
                }
                News::OtherFounding(Far::Peer(by)) => {
                    self.incoming.push_back(Incoming::OtherFounding(by))
                }
                News::Barred(Far::Peer(by), why) => {
                    self.incoming.push_back(Incoming::Barred(by, why))
                }
                News::Witness
                | News::Refused(..)
                | News::Answered(_)
                | News::OtherFounding(_)
                | News::Barred(..) => {}
            }
        }
    }

    /// Channels' packets are dropped within a turn, so they share a buffer that is used again. QUIC may keep its own.
    fn copy_of(&mut self, packet: &[u8]) -> BytesMut {
        if channel::peek(packet).is_none() {
            return packet.into();
        }
        if !self.received.try_reclaim(packet.len()) {
            self.received = BytesMut::with_capacity(RECEIVED_BYTES);
        }
        self.received.extend_from_slice(packet);
        self.received.split()
    }

    fn on_relay(&mut self, now: Instant, relay: SocketAddr, bytes: &[u8]) {
        match Message::decode(bytes) {
            Some(Message::Envelope(peer, packet)) => {
                let path = Path::Relayed { relay, peer: Tag(peer) };
                if let Some(whole) = self.halves.join(path, packet) {
                    self.links.receive(now, path, None, whole);
                }
            }
            Some(Message::KeepAlive) => {
                self.homes.answered(now, relay);
                self.report_contact();
            }
            None => self.links.stats.datagrams_dropped += 1,
        }
    }

    fn serve_client(&mut self, now: Instant, client: Tag, bytes: &[u8]) {
        let cost = bytes.len() + DATAGRAM_OVERHEAD_BYTES;
        let host = |client| self.links.host_of(Far::Client(client));
        let (Some(budget), Some(from)) = (&mut self.budget, host(client)) else { return };
        let (to, message) = match Message::decode(bytes) {
            Some(Message::KeepAlive) if budget.answer(now, (client, from), cost) => {
                (client, Message::KeepAlive)
            }
            Some(Message::Envelope(to, packet))
                if host(Tag(to)).is_some_and(|to| budget.spend(now, (from, to), cost)) =>
            {
                self.links.stats.relayed_bytes += cost as u64;
                (Tag(to), Message::Envelope(client.0, packet))
            }
            _ => {
                self.links.stats.datagrams_dropped += 1;
                return;
            }
        };
        self.links.send(now, Far::Client(to), message.encode(), false);
    }

    /// The next thing to tell the core.
    pub fn poll_incoming(&mut self) -> Option<Incoming> {
        self.incoming.pop_front()
    }

    /// The next UDP packet to send: where to, from which of our addresses, and its bytes.
    pub fn poll_packet(&mut self, now: Instant) -> Option<(SocketAddr, Option<IpAddr>, Bytes)> {
        loop {
            if self.links.packets.is_empty() {
                self.links.flush(now);
            }
            let Packet { path, source, bytes } = self.links.packets.pop_front()?;
            match path {
                Path::Direct(to) => return Some((to, source, bytes)),
                Path::Relayed { relay, peer } => {
                    for piece in halves::split(bytes) {
                        self.send_to_relay(now, relay, Message::Envelope(peer.0, &piece).encode());
                    }
                }
            }
        }
    }

    /// Homes are looked after at the links' sweeps, and need no timer of their own.
    pub fn poll_timeout(&self) -> Instant {
        self.links.poll_timeout()
    }

    /// Does what is due by `now`.
    pub fn handle_timeout(&mut self, now: Instant) {
        if self.next_ask <= now {
            self.ask_homes(now);
        }
        self.links.handle_timeout(now);
    }

    /// Queues a goodbye on every connection.
    pub fn close(&mut self, now: Instant) {
        self.links.close_all(now);
        self.links.packets.retain(|packet| matches!(packet.path, Path::Direct(_)));
    }
}
