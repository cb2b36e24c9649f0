//! Which connection carries whose datagrams, and when to dial another.
//!
//! A link is dialled when there is first something to send, and again when it goes silent. It may
//! so have several connections, and all of them are read. It sends on the best: one that is not
//! silent, then one that is direct, then the newest. The side with the higher key also follows the
//! other's choice, so after simultaneous dials one connection falls idle, and closes.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use murmuration_core::{Barred, Identity, PeerId};
use quinn_proto::{
    ConnectionError, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent, Event, Incoming,
    TransportErrorCode,
};
use rustls::pki_types::CertificateDer;

use super::certificate_check::{self, CertificateCheck};
use super::connection::Connection;
use super::credentials::{Invite, PASS_BYTES, Purpose};
use super::quic::Settings;
use super::{Far, Packet, Path};
use crate::WireStats;

const SWEEP: Duration = Duration::from_millis(250);
/// The least time between a link's dials, which matters when they are refused at once.
const REDIAL_PAUSE: Duration = Duration::from_secs(1);
/// A relayed link tries for a direct path at once, and then at doubling intervals in this range.
const PUNCH_PAUSES: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(120));
/// How long a link with no connection is remembered, along with its failure.
const LINGER: Duration = Duration::from_secs(5);
/// While a link is dialled it keeps this many of the newest datagrams: two of the largest events.
const HELD_DATAGRAMS: usize = 32;
const CONNECTIONS_PER_LINK: usize = 4;
/// Beyond this the oldest makes way, so that leaving handshakes unfinished keeps nobody out.
const MAX_HANDSHAKES: usize = 256;
/// Beyond this further dials go unanswered. Our own have some room yet.
const MAX_CONNECTIONS: usize = 2048;
const ROOM_FOR_DIALS: usize = 512;

/// Something that the links have to tell.
pub enum News {
    Datagram { from: Far, path: Path, bytes: Bytes },
    Refused(Far),
    Barred(Far, Barred),
}

/// What a link lacks, and may be dialled for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    Connection,
    DirectPath,
}

#[derive(Default)]
struct Link {
    /// The newest, or the one that the far end chose, is last.
    open: Vec<ConnectionHandle>,
    dials: Vec<ConnectionHandle>,
    dialled: Option<Instant>,
    /// Whether a dial has failed since a connection last opened.
    failed: bool,
    punch_pause: Duration,
    held: VecDeque<Bytes>,
}

type Connections = HashMap<ConnectionHandle, Box<Connection>>;

impl Link {
    fn best(&self, now: Instant, connections: &Connections) -> Option<ConnectionHandle> {
        self.open.iter().copied().max_by_key(|handle| {
            let connection = &connections[handle];
            (!connection.is_silent(now), connection.is_direct())
        })
    }

    fn rested(&self, now: Instant, pause: Duration) -> bool {
        self.dials.is_empty() && self.dialled.is_none_or(|dialled| now - dialled >= pause)
    }
}

pub struct Links {
    id: PeerId,
    settings: Settings,
    pub certificate_check: CertificateCheck,
    endpoint: Endpoint,
    is_relay: bool,
    connections: Connections,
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
        let (id, settings) = (identity.id(), Settings::new(invite, identity));
        Self {
            id,
            endpoint: settings.endpoint(&secret),
            settings,
            certificate_check,
            is_relay,
            connections: HashMap::new(),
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
        self.connections.values().map(|connection| &**connection)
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
            return link.rested(now, REDIAL_PAUSE).then_some(Lack::Connection);
        };
        let connection = self.connections.get_mut(&handle).expect("links list live connections");
        self.stats.datagrams_dropped += u64::from(!connection.send(now, datagram));
        if !self.unflushed.contains(&handle) {
            self.unflushed.push(handle);
        }
        if connection.is_silent(now) {
            link.rested(now, REDIAL_PAUSE).then_some(Lack::Connection)
        } else if connection.is_direct() {
            link.punch_pause = Duration::ZERO;
            None
        } else if link.rested(now, link.punch_pause) {
            link.punch_pause = (2 * link.punch_pause).clamp(PUNCH_PAUSES.0, PUNCH_PAUSES.1);
            Some(Lack::DirectPath)
        } else {
            None
        }
    }

    /// Turns the queued datagrams into packets.
    pub fn flush(&mut self, now: Instant) {
        for handle in std::mem::take(&mut self.unflushed) {
            let Some(connection) = self.connections.get_mut(&handle) else { continue };
            connection.transmit(now, &mut self.buffer, &mut self.packets);
            // Sending has just put off QUIC's probe timer, so only the other timers can fire.
            connection.quic.handle_timeout(now);
            self.follow_up(now, handle);
        }
    }

    pub fn dial(&mut self, now: Instant, far: Far, path: Path) {
        let purpose = match far {
            Far::Peer(id) => Purpose::Reach(id),
            Far::Relay(_) | Far::Client(_) => Purpose::UseRelay,
        };
        let link = self.links.entry(far).or_default();
        link.dialled = Some(now);
        if self.connections.len() >= MAX_CONNECTIONS + ROOM_FOR_DIALS {
            return;
        }
        let config = self.settings.dialling(purpose);
        let Ok((handle, quic)) = self.endpoint.connect(now, config, path.remote(), "peer") else {
            return;
        };
        self.stats.dials += 1;
        link.dials.push(handle);
        self.connections.insert(handle, Box::new(Connection::new(now, quic, path, Some(far))));
        self.follow_up(now, handle);
    }

    /// Takes a packet that came by `path`, to our address `local`.
    pub fn receive(&mut self, now: Instant, path: Path, local: Option<IpAddr>, packet: BytesMut) {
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

    fn answer(&mut self, now: Instant, path: Path, incoming: Incoming) {
        let pass = *incoming.orig_dst_cid();
        let offers_relay = self.is_relay && matches!(path, Path::Direct(_));
        let mut purposes =
            [Purpose::Reach(self.id)].into_iter().chain(offers_relay.then_some(Purpose::UseRelay));
        let Some(purpose) = purposes.find(|&purpose| self.settings.invite.admits(&pass, purpose))
        else {
            self.stats.refused += 1;
            // Without a pass at all, it may be the rest of a handshake from before we restarted.
            if pass.len() != PASS_BYTES {
                return self.endpoint.ignore(incoming);
            }
            let refusal = self.endpoint.refuse(incoming, &mut self.buffer);
            return self.packets.push_back(Packet::new(path, &refusal, &self.buffer));
        };

        // A relay keeps half of its room for its own links.
        let room = if purpose == Purpose::UseRelay { MAX_CONNECTIONS / 2 } else { MAX_CONNECTIONS };
        if self.connections.len() >= room {
            self.stats.refused += 1;
            return self.endpoint.ignore(incoming);
        }
        let handshakes = self.connections.iter().filter(|(_, connection)| connection.far.is_none());
        if handshakes.clone().count() >= MAX_HANDSHAKES
            && let Some((&oldest, _)) = handshakes.min_by_key(|(_, connection)| connection.used)
        {
            self.close(now, oldest);
        }
        let config = Some(self.settings.answering(purpose));
        if let Ok((handle, quic)) = self.endpoint.accept(incoming, now, &mut self.buffer, config) {
            let mut connection = Box::new(Connection::new(now, quic, path, None));
            connection.is_client = purpose == Purpose::UseRelay;
            self.connections.insert(handle, connection);
            self.follow_up(now, handle);
        }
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
                Some(Event::DatagramReceived) => self.read(now, handle),
                Some(Event::ConnectionLost { reason }) => {
                    if let (Some(far), ConnectionError::ConnectionClosed(close)) =
                        (connection.far, &reason)
                        && close.error_code == TransportErrorCode::CONNECTION_REFUSED
                        && connection.opened.is_none()
                    {
                        self.news.push_back(News::Refused(far));
                    }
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
        tracing::debug!(?far, path = ?connection.path, "connected");
        (connection.far, connection.opened, connection.used) = (Some(far), Some(now), now);
        let link = self.links.entry(far).or_default();
        link.dials.retain(|&dial| dial != handle);
        link.open.push(handle);
        link.failed = false;
        for datagram in std::mem::take(&mut link.held) {
            connection.send(now, datagram);
        }
        if link.open.len() > CONNECTIONS_PER_LINK {
            let stalest = link.open.iter().copied().min_by_key(|open| self.connections[open].used);
            self.close(now, stalest.expect("there are several"));
        }
    }

    fn read(&mut self, now: Instant, handle: ConnectionHandle) {
        let connection = self.connections.get_mut(&handle).expect("it has just reported");
        let (path, far) = (connection.path, connection.far.filter(|_| connection.opened.is_some()));
        while let Some(bytes) = connection.quic.datagrams().recv() {
            self.news.extend(far.map(|from| News::Datagram { from, path, bytes }));
        }
        connection.used = now;
        if let Some(far @ Far::Peer(id)) = far
            && self.id > id
            && let Some(link) = self.links.get_mut(&far)
            && let Some(at) = link.open.iter().position(|&open| open == handle)
        {
            link.open[at..].rotate_left(1);
        }
    }

    fn turn_away(&mut self, now: Instant, handle: ConnectionHandle, why: Barred) {
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        self.stats.refused += 1;
        connection.quic.close(now, certificate_check::code(why), Bytes::new());
        connection.transmit(now, &mut self.buffer, &mut self.packets);
        self.close(now, handle);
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
        if connection.opened.is_some() {
            connection.quic.close(now, 0u32.into(), Bytes::new());
            connection.transmit(now, &mut self.buffer, &mut self.packets);
        }
        self.endpoint.handle_event(handle, EndpointEvent::drained());
        let Some(link) = connection.far.and_then(|far| self.links.get_mut(&far)) else { return };
        link.open.retain(|&open| open != handle);
        link.dials.retain(|&dial| dial != handle);
        let is_silent = |open| self.connections[open].is_silent(now);
        if connection.opened.is_none() && link.dials.is_empty() && link.open.iter().all(is_silent) {
            link.failed = true;
            self.stats.datagrams_dropped += std::mem::take(&mut link.held).len() as u64;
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
            self.links.retain(|_, link| !link.open.is_empty() || !link.rested(now, LINGER));
        }
        self.wake = self.next_sweep;
        let wanting = self.connections.iter().filter(|(_, c)| c.is_expired(now) || c.is_due(now));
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
