//! Which connection carries whose datagrams, and when to dial another.
//!
//! A link is dialled when there is first something to send, and again when it goes silent. It may
//! so have several connections, and all of them are read. It sends on the best: one that is not
//! silent, then one that is direct, then the newest. The side with the higher key also follows the
//! other's choice, so after simultaneous dials one connection falls idle, and closes.

mod awaited;
mod dials;

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::RandomState;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use murmuration_core::{Barred, Identity, PeerId};
use quinn_proto::{
    ConnectionError, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent, Event, Incoming,
};
use rustls::pki_types::CertificateDer;
use smallvec::SmallVec;

use self::awaited::Awaited;
use self::dials::Attempt;
use super::backoff::Backoff;
use super::certificate_check::{self, CertificateCheck};
use super::channel::{self, Channel, Kind, Name};
use super::connection::Connection;
use super::credentials::{Invite, Nonce, Purpose};
use super::knock::{Greeting, Passes};
use super::quic::{RESET_PAUSE, Settings};
use crate::WireStats;
use crate::net::path::{Far, Packet, Path};

const SWEEP: Duration = Duration::from_millis(250);
/// How long a link with no connection is remembered, along with its failure.
const LINGER: Duration = Duration::from_secs(5);
/// While a link is dialled it keeps this many of the newest datagrams: two of the largest events.
const HELD_DATAGRAMS: usize = 32;
const CONNECTIONS_PER_LINK: usize = 4;
/// Beyond this the oldest makes way, so that leaving handshakes unfinished keeps nobody out.
const MAX_HANDSHAKES: usize = 256;
/// Beyond this a dial is answered only in place of another host's connection. Our own have some room yet.
const MAX_CONNECTIONS: usize = 2048;
const ROOM_FOR_DIALS: usize = 512;
/// A dialler's first packets can overtake the end of its handshake. So many of unknown channels are kept.
const EARLY_PACKETS: usize = 128;

/// Something that the links have to tell.
pub enum News {
    Datagram {
        from: Far,
        bytes: Bytes,
    },
    /// A direct connection has opened, which may have word of our address.
    Witness,
    /// A member has knocked from a public IPv4 host that we never sent to, so no hole was punched for it.
    Reached,
    Refused(Far, Path),
    /// A link whose dial had failed has had a true answer.
    Answered(Far),
    OtherVersion(Option<(Far, u32)>),
    OtherFounding(Far),
    Barred(Far, Barred),
}

/// What a link lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    Connection,
    DirectPath,
}

#[derive(Default)]
struct Link {
    /// The newest, or the one that the far end chose, is last.
    open: SmallVec<[ConnectionHandle; 2]>,
    /// Handshakes that we have started.
    dials: Vec<ConnectionHandle>,
    attempts: Vec<Attempt>,
    /// When the last attempt began.
    dialled: Option<Instant>,
    /// Whether a dial has failed since a connection last opened.
    failed: bool,
    /// The far end's IPv6 address. It is hearsay, like any other, since the relay could change it.
    ipv6: Option<SocketAddr>,
    held: VecDeque<Bytes>,
}

/// We number the handles, and nobody can choose a name, so these need no costly hash.
type Connections = foldhash::HashMap<ConnectionHandle, Connection>;
type Channels = foldhash::HashMap<Name, ConnectionHandle>;

impl Link {
    fn best(&self, now: Instant, connections: &Connections) -> Option<ConnectionHandle> {
        if let [only] = self.open[..] {
            return Some(only);
        }
        self.open.iter().copied().max_by_key(|handle| {
            let connection = &connections[handle];
            (!connection.is_silent(now), connection.is_direct())
        })
    }

    /// Notes that a knock or a handshake came to nothing, and returns how many datagrams that drops.
    fn give_up(&mut self, now: Instant, connections: &Connections) -> u64 {
        let is_silent = |open| connections[open].is_silent(now);
        if !self.dials.is_empty() || !self.open.iter().all(is_silent) {
            return 0;
        }
        self.failed = true;
        std::mem::take(&mut self.held).len() as u64
    }
}

pub struct Links {
    id: PeerId,
    settings: Settings,
    pub certificate_check: CertificateCheck,
    endpoint: Endpoint,
    passes: Passes,
    backoff: Backoff<RandomState>,
    awaited: Awaited,
    /// The link that each unanswered knock is for.
    knocks: HashMap<Nonce, Far>,
    /// The attempts that have ended unanswered. On a slow path their answers are still to come.
    lapsed: HashMap<Nonce, (Far, Attempt)>,
    /// Those that have answered as another version, and have made no link since.
    of_other_version: HashSet<Far>,
    /// This machine's public IPv6 address, and those of the latest relayed knocks and answers.
    pub own_ipv6: Option<SocketAddr>,
    ipv6_hints: VecDeque<(Path, SocketAddr)>,
    is_relay: bool,
    connections: Connections,
    channels: Channels,
    early: VecDeque<(Name, Path, BytesMut)>,
    /// When it may next say that it does not know a channel.
    next_unknown: Instant,
    links: HashMap<Far, Link>,
    /// Connections with datagrams that are not in packets yet.
    unflushed: Vec<ConnectionHandle>,
    next_sweep: Instant,
    /// The next sweep, or a handshake's timer if that is sooner.
    wake: Instant,
    buffer: Vec<u8>,
    pub packets: VecDeque<Packet>,
    pub news: VecDeque<News>,
    /// The counts that the socket cannot make.
    pub stats: WireStats,
}

impl Links {
    pub fn new(
        now: Instant,
        invite: Invite,
        certificate_check: CertificateCheck,
        secret: [u8; 32],
        is_relay: bool,
    ) -> Self {
        let identity =
            Identity::from_secret(secret).with_certificate(certificate_check.certificate);
        let founding = certificate_check.founding.clone();
        let (id, settings) = (identity.id(), Settings::new(invite, identity, founding));
        Self {
            id,
            endpoint: settings.endpoint(&secret),
            settings,
            certificate_check,
            passes: Passes::new(now),
            backoff: Backoff::default(),
            awaited: Awaited::default(),
            knocks: HashMap::new(),
            lapsed: HashMap::new(),
            of_other_version: HashSet::new(),
            own_ipv6: None,
            ipv6_hints: VecDeque::new(),
            is_relay,
            connections: Connections::default(),
            channels: Channels::default(),
            early: VecDeque::new(),
            next_unknown: now,
            links: HashMap::new(),
            unflushed: Vec::new(),
            next_sweep: now,
            wake: now,
            buffer: Vec::new(),
            packets: VecDeque::new(),
            news: VecDeque::new(),
            stats: WireStats::default(),
        }
    }

    /// Every connection, open or not.
    pub fn connections(&self) -> impl Iterator<Item = &Connection> {
        self.connections.values()
    }

    /// Each peer whose link works, and whether that is relayed.
    pub fn paths(&self, now: Instant) -> impl Iterator<Item = (PeerId, bool)> {
        self.links.iter().filter_map(move |(far, link)| {
            let Far::Peer(peer) = *far else { return None };
            let best = &self.connections[&link.best(now, &self.connections)?];
            (!best.is_silent(now)).then_some((peer, !best.is_direct()))
        })
    }

    /// The host at the far end of a link's newest connection.
    pub fn host_of(&self, far: Far) -> Option<std::net::IpAddr> {
        Some(self.connections[self.links.get(&far)?.open.last()?].path.host().0)
    }

    /// Whether a link's last dials all failed.
    pub fn has_failed(&self, far: Far) -> bool {
        self.links.get(&far).is_some_and(|link| link.failed)
    }

    /// Whether a link is known not to work.
    pub fn is_down(&self, now: Instant, far: Far) -> bool {
        self.links.get(&far).is_some_and(|link| match link.best(now, &self.connections) {
            Some(handle) => self.connections[&handle].is_silent(now),
            None => link.failed,
        })
    }

    /// Queues a datagram for the next `flush`, or holds it for a dial if the caller `can_dial`.
    pub fn send(&mut self, now: Instant, to: Far, datagram: Bytes, can_dial: bool) -> Option<Lack> {
        if !can_dial && !self.links.contains_key(&to) {
            self.stats.datagrams_dropped += 1;
            return None;
        }
        let link = self.links.entry(to).or_default();
        let Some(handle) = link.best(now, &self.connections) else {
            if link.held.len() == HELD_DATAGRAMS {
                link.held.pop_front();
                self.stats.datagrams_dropped += 1;
            }
            link.held.push_back(datagram);
            return Some(Lack::Connection);
        };
        let connection = self.connections.get_mut(&handle).expect("links list live connections");
        if !connection.channel.as_ref().is_some_and(Channel::has_waiting) {
            self.unflushed.push(handle);
        }
        self.stats.datagrams_dropped += u64::from(!connection.send(now, &datagram));
        if connection.is_silent(now) {
            Some(Lack::Connection)
        } else {
            (!connection.is_direct()).then_some(Lack::DirectPath)
        }
    }

    /// Turns the queued datagrams into packets.
    pub fn flush(&mut self, now: Instant) {
        for handle in self.unflushed.drain(..) {
            if let Some(connection) = self.connections.get_mut(&handle) {
                connection.flush(now, &mut self.packets);
            }
        }
    }

    /// Takes a packet that came by `path`, to our address `local`.
    pub fn receive(&mut self, now: Instant, path: Path, local: Option<IpAddr>, packet: BytesMut) {
        if let Some(greeting) = Greeting::decode(&packet) {
            return self.on_greeting(now, path, local, greeting);
        }
        if let Some(header) = channel::peek(&packet) {
            return self.read(now, (path, local), header, packet);
        }
        self.buffer.clear();
        match self.endpoint.handle(now, path.remote(), local, None, packet, &mut self.buffer) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                if let Some(connection) = self.connections.get_mut(&handle)
                    && connection.path == path
                {
                    connection.receive(now, event);
                    self.follow_up(now, handle);
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => self.answer(now, path, incoming),
            Some(DatagramEvent::Response(transmit)) => {
                self.packets.push_back(Packet::new(path, &transmit, &self.buffer));
            }
            None => {}
        }
    }

    /// What a dialler on `path` may ask for.
    fn purposes(&self, path: Path) -> impl Iterator<Item = Purpose> + use<> {
        let offers_relay = self.is_relay && matches!(path, Path::Direct(_));
        [Purpose::Reach(self.id)].into_iter().chain(offers_relay.then_some(Purpose::UseRelay))
    }

    fn answer(&mut self, now: Instant, path: Path, incoming: Incoming) {
        let pass = *incoming.orig_dst_cid();
        let purpose = self.purposes(path).find(|&it| self.passes.is_good(now, &pass, path, it));
        // A relay keeps half of its room for its own links.
        let is_client = purpose == Some(Purpose::UseRelay);
        let room = if is_client { MAX_CONNECTIONS / 2 } else { MAX_CONNECTIONS };
        let Some(purpose) = purpose.filter(|_| {
            self.passes.has_time_for(now, path)
                && (self.connections.len() < room || self.make_way(now, path, is_client))
        }) else {
            self.stats.refused += 1;
            return self.endpoint.ignore(incoming);
        };
        let handshakes = self.connections.iter().filter(|(_, connection)| connection.far.is_none());
        if handshakes.clone().count() >= MAX_HANDSHAKES
            && let Some((&oldest, _)) = handshakes.min_by_key(|(_, connection)| connection.used)
        {
            self.close(now, oldest);
        }
        let config = Some(self.settings.answering(purpose));
        if let Ok((handle, quic)) = self.endpoint.accept(incoming, now, &mut self.buffer, config) {
            let mut connection = Connection::new(now, quic, path, None);
            connection.is_client = is_client;
            self.connections.insert(handle, connection);
            self.follow_up(now, handle);
        }
    }

    /// Closes a connection of the host that has the most, if that would still have as many as the host
    /// at `path`. A relay's client displaces only other clients. Returns whether one was closed.
    fn make_way(&mut self, now: Instant, path: Path, is_client: bool) -> bool {
        // A relay can invent clients, so all of those count as the relay.
        let mut by_host = HashMap::<IpAddr, Vec<_>>::new();
        for (&handle, it) in self.connections.iter().filter(|(_, it)| it.is_client || !is_client) {
            by_host.entry(it.path.host().0).or_default().push((it.used, handle));
        }
        let own = by_host.get(&path.host().0).map_or(0, Vec::len);
        let most = by_host.into_values().filter(|it| it.len() > own + 1).max_by_key(Vec::len);
        most.and_then(|it| it.into_iter().min())
            .map(|(_, stalest)| self.close(now, stalest))
            .is_some()
    }

    /// Acts on whatever a connection has to report after an input.
    fn follow_up(&mut self, now: Instant, handle: ConnectionHandle) {
        while let Some(connection) = self.connections.get_mut(&handle) {
            while let Some(event) = connection.quic.poll_endpoint_events() {
                // `close` tells the endpoint, which may then give the handle to another.
                if !event.is_drained()
                    && let Some(reply) = self.endpoint.handle_event(handle, event)
                {
                    connection.quic.handle_event(reply);
                }
            }
            match connection.quic.poll() {
                Some(Event::Connected) => self.open(now, handle),
                Some(Event::ConnectionLost { reason }) => {
                    if let (Some(far), ConnectionError::ApplicationClosed(close)) =
                        (connection.far, &reason)
                    {
                        self.news.extend(
                            certificate_check::reason(close.error_code)
                                .map(|why| News::Barred(far, why)),
                        );
                    }
                    tracing::debug!(far = ?connection.far, path = ?connection.path, %reason, "lost");
                    self.close(now, handle);
                }
                Some(_) => {}
                None if connection.is_settled(now) => return,
                None => {
                    connection.transmit(now, &mut self.buffer, &mut self.packets);
                    self.wake = self.wake.min(connection.quic.poll_timeout().unwrap_or(self.wake));
                    return;
                }
            }
        }
    }

    fn open(&mut self, now: Instant, handle: ConnectionHandle) {
        let connection = self.connections.get_mut(&handle).expect("it has just reported");
        let badges = connection.quic.crypto_session().peer_identity();
        let badges = badges.and_then(|any| any.downcast::<Vec<CertificateDer<'_>>>().ok());
        let shown = badges.unwrap_or_default();
        if self.certificate_check.is_of_other_founding(&shown) {
            self.news.extend(connection.far.map(News::OtherFounding));
            return self.hang_up(now, handle, certificate_check::OTHER_FOUNDING);
        }
        let holder = shown.first().and_then(|badge| self.settings.invite.holder(badge).ok());
        match holder.map(|holder| self.certificate_check.admit(holder, &shown)).transpose() {
            Ok(guest) => connection.guest = guest,
            Err(why) => return self.turn_away(now, handle, why),
        }
        let far = match (connection.far, holder) {
            (None, Some(holder)) if connection.is_client => Far::Client(holder.into()),
            (None, Some(holder)) => Far::Peer(holder),
            (Some(Far::Peer(dialled)), Some(holder)) if dialled == holder => Far::Peer(holder),
            (Some(relay @ Far::Relay(_)), Some(_)) => relay,
            _ => return self.close(now, handle),
        };
        // About one name in a million is taken at the busiest peer. The link is then dialled again.
        let channel = Channel::of(&connection.quic);
        let Some(name) =
            channel.as_ref().map(|it| it.name).filter(|it| !self.channels.contains_key(it))
        else {
            return self.hang_up(now, handle, 0u32.into());
        };
        connection.channel = channel;
        self.channels.insert(name, handle);
        tracing::debug!(?far, path = ?connection.path, "connected");
        (connection.far, connection.opened, connection.used) = (Some(far), Some(now), now);
        let link = self.links.entry(far).or_default();
        link.dials.retain(|&dial| dial != handle);
        link.open.push(handle);
        link.failed = false;
        let path = connection.path;
        link.ipv6 = self.ipv6_hints.iter().find(|it| it.0 == path).map(|it| it.1).or(link.ipv6);
        for datagram in std::mem::take(&mut link.held) {
            connection.send(now, &datagram);
        }
        self.unflushed.push(handle);
        for open in &link.open {
            self.connections.entry(*open).and_modify(|it| it.has_rival = link.open.len() > 1);
        }
        if link.open.len() > CONNECTIONS_PER_LINK {
            let stalest = link.open.iter().copied().min_by_key(|open| self.connections[open].used);
            self.close(now, stalest.expect("there are several"));
        }
        self.backoff.answered(self.target(far, path, false));
        if self.of_other_version.remove(&far) && self.of_other_version.is_empty() {
            self.news.push_back(News::OtherVersion(None));
        }
        self.news.extend(matches!(path, Path::Direct(_)).then_some(News::Witness));
        while self.channels.contains_key(&name)
            && let Some(at) = self.early.iter().position(|it| it.0 == name)
            && let Some((_, path, packet)) = self.early.remove(at)
        {
            self.receive(now, path, None, packet);
        }
    }

    /// Takes a packet of a channel.
    fn read(
        &mut self,
        now: Instant,
        (path, source): (Path, Option<IpAddr>),
        (kind, name): (Kind, Name),
        packet: BytesMut,
    ) {
        let Some(&handle) = self.channels.get(&name) else {
            if kind != Kind::Unknown {
                self.early.drain(..usize::from(self.early.len() == EARLY_PACKETS));
                self.early.push_back((name, path, packet));
                if self.next_unknown <= now {
                    self.next_unknown = now + RESET_PAUSE;
                    self.packets.push_back(Packet { path, source, bytes: channel::unknown(name) });
                }
            }
            return;
        };
        let connection = self.connections.get_mut(&handle).expect("channels have connections");
        if connection.path != path {
            return;
        }
        if kind == Kind::Unknown {
            return connection.doubt(now, &mut self.buffer, &mut self.packets);
        }
        let (Some(far), Some(datagrams)) = (connection.far, connection.read(now, kind, packet))
        else {
            return;
        };
        self.news.extend(datagrams.map(|bytes| News::Datagram { from: far, bytes }));
        if let (Far::Peer(id), Kind::Data) = (far, kind)
            && connection.has_rival
            && self.id > id
            && let Some(link) = self.links.get_mut(&far)
            && let Some(at) = link.open.iter().position(|&open| open == handle)
        {
            link.open[at..].rotate_left(1);
        }
    }

    fn turn_away(&mut self, now: Instant, handle: ConnectionHandle, why: Barred) {
        self.hang_up(now, handle, certificate_check::code(why));
    }

    fn hang_up(&mut self, now: Instant, handle: ConnectionHandle, code: quinn_proto::VarInt) {
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        self.stats.refused += 1;
        connection.quic.close(now, code, Bytes::new());
        connection.transmit(now, &mut self.buffer, &mut self.packets);
        self.close(now, handle);
    }

    /// Hangs up on everyone and blames their certificates, as an attacker would.
    #[cfg(feature = "lab")]
    pub fn turn_away_all(&mut self, now: Instant, why: Barred) {
        for handle in Vec::from_iter(self.connections.keys().copied()) {
            self.turn_away(now, handle, why);
        }
    }

    fn turn_away_barred(&mut self, now: Instant) {
        let barred = self.connections.iter().filter_map(|(&handle, connection)| {
            Some((handle, self.certificate_check.may_stay(connection.guest?).err()?))
        });
        for (handle, why) in barred.collect::<Vec<_>>() {
            self.turn_away(now, handle, why);
        }
    }

    /// Says goodbye once and forgets the connection. If that is lost, a reset will follow.
    fn close(&mut self, now: Instant, handle: ConnectionHandle) {
        let Some(mut connection) = self.connections.remove(&handle) else { return };
        if let Some(channel) = &connection.channel {
            self.channels.remove(&channel.name);
            connection.quic.close(now, 0u32.into(), Bytes::new());
            connection.transmit(now, &mut self.buffer, &mut self.packets);
        }
        self.endpoint.handle_event(handle, EndpointEvent::drained());
        let Some(link) = connection.far.and_then(|far| self.links.get_mut(&far)) else { return };
        link.open.retain(|&mut open| open != handle);
        link.dials.retain(|&dial| dial != handle);
        if connection.opened.is_none() {
            self.stats.datagrams_dropped += link.give_up(now, &self.connections);
        }
    }

    pub fn close_all(&mut self, now: Instant) {
        let all: Vec<_> = self.connections.keys().copied().collect();
        for handle in all {
            self.close(now, handle);
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        self.wake
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self.next_sweep <= now {
            self.next_sweep = now + SWEEP;
            self.turn_away_barred(now);
            self.connections.values_mut().for_each(|it| it.signal(now, &mut self.packets));
            self.review_attempts(now);
            self.links.retain(|_, link| {
                let lingers = link.dialled.is_some_and(|dialled| now - dialled < LINGER);
                lingers || !link.open.is_empty() || !link.dials.is_empty()
            });
        }
        self.wake = self.next_sweep;
        let wanting =
            self.connections.iter().filter(|(_, c)| c.is_expired(now) || !c.is_settled(now));
        for handle in wanting.map(|(&handle, _)| handle).collect::<Vec<_>>() {
            match self.connections.get_mut(&handle) {
                Some(connection) if !connection.is_expired(now) => {
                    connection.quic.handle_timeout(now);
                    connection.transmit(now, &mut self.buffer, &mut self.packets);
                    self.follow_up(now, handle);
                }
                _ => self.close(now, handle),
            }
        }
    }
}
