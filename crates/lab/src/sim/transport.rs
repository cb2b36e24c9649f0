//! What QUIC costs and when it cannot deliver: headers, acknowledgements and handshakes.
//!
//! The real transport encrypts and keeps timers for each connection. This one only charges the
//! same bytes and round trips, and looks at a connection's timers when it is next used, or else
//! once a second.

use std::net::{Ipv4Addr, SocketAddr};

use bytes::Bytes;
use murmuration_core::{Contact, PeerId};
use rustc_hash::FxHashMap;

use super::mail::{Endpoint, Kind, Packet, Span};
use super::stage::Outside;
use crate::link::{Fate, Link};
use crate::schedule::Micros;
use crate::schedule::PeerIx;

// These follow the library's transport, and its measurements in the journal.

/// IPv4 (20), UDP (8), QUIC's short header (6), its tag (16), and the mean ACK frame (7).
const PACKET_BYTES: usize = 57;
/// A DATAGRAM frame's type and length.
const DATAGRAM_FRAME_BYTES: usize = 3;
/// QUIC's least packet, which is also the largest that the library sends.
pub const LEAST_MTU: u32 = 1228;
/// A handshake takes 2.8 KB each way.
const HELLO_BYTES: usize = LEAST_MTU as usize;
const WELCOME_BYTES: usize = 2800;
const FINISH_BYTES: usize = 2800 - HELLO_BYTES;
/// Acknowledgements ride on datagrams. They go alone soon after this many packets, or in this time.
const ACK_PACKETS: u8 = 6;
const ACK_SOON_US: Micros = 125_000;
const ACK_DELAY_US: Micros = 1_100_000;
/// RFC 9002, 6.2.2: the first probe timeout, with no round trip measured yet.
const RETRY_US: Micros = 1_000_000;
const DIAL_US: Micros = 2_000_000;
/// A link is dialled again when this many packets go unanswered this long, or any for longer.
const BUSY_PACKETS: u8 = 16;
const BUSY_SILENCE_US: Micros = 1_000_000;
const QUIET_SILENCE_US: Micros = 2_500_000;
const IDLE_US: Micros = 10_000_000;
/// How many datagrams wait for a handshake. Older ones are dropped.
const WAITING_DATAGRAMS: usize = 32;

/// Where peer `peer` listens when it has moved `port - 1` times.
pub fn address(peer: PeerIx, port: u16) -> SocketAddr {
    SocketAddr::from((Ipv4Addr::from_bits(10 << 24 | peer), port))
}

/// What the transports have sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Traffic {
    /// Packets of every kind that left an uplink.
    pub wire_packets: u64,
    /// Their bytes, with all headers.
    pub wire_bytes: u64,
    /// The bytes of packets with nothing but acknowledgements.
    pub wire_ack_bytes: u64,
    /// The bytes of handshakes and of closing.
    pub wire_handshake_bytes: u64,
    /// Connections dialled.
    pub dials: u64,
    /// Packets dropped at a full uplink queue.
    pub packets_overflowed: u64,
    /// Datagrams dropped for want of a connection.
    pub datagrams_unconnected: u64,
}

/// One machine's connections.
pub struct Transport {
    pub wire: Wire,
    open: FxHashMap<PeerId, Connection>,
    dials: FxHashMap<PeerId, Dial>,
}

/// One machine's network card.
pub struct Wire {
    pub link: Link,
    pub me: Endpoint,
    pub traffic: Traffic,
    serial: u32,
}

struct Connection {
    remote: Endpoint,
    heard: Micros,
    /// When a datagram was first sent after that, and how many have been.
    unanswered: (Micros, u8),
    /// When the last packet was sent, and its size.
    last_packet: (Micros, usize),
    ack_due: Micros,
    unacked: u8,
    confirmed: bool,
}

struct Dial {
    remote: Endpoint,
    began: Micros,
    retry: Micros,
    waiting: Vec<Bytes>,
}

impl Transport {
    pub fn new(peer: PeerIx, link: Link) -> Self {
        let me = Endpoint { peer, port: 1, run: 0 };
        let wire = Wire { link, me, traffic: Traffic::default(), serial: 0 };
        Self { wire, open: FxHashMap::default(), dials: FxHashMap::default() }
    }

    /// Forgets every connection. Only a graceful end tells the other sides.
    pub fn shut(&mut self, now: Micros, graceful: bool, outside: &mut Outside) {
        for (_, connection) in self.open.drain().filter(|_| graceful) {
            self.wire.signal(now, connection.remote, Kind::Close, outside);
        }
        self.dials.clear();
        self.wire.me.run = self.wire.me.run.wrapping_add(1);
    }

    pub fn send(
        &mut self,
        now: Micros,
        to: PeerId,
        route: Option<Contact>,
        datagram: Bytes,
        outside: &mut Outside,
    ) {
        if let Some(connection) = self.open.get_mut(&to).filter(|open| open.alive(now)) {
            connection.send(now, &datagram, &mut self.wire, outside);
            if !connection.is_silent(now) {
                return;
            }
        }
        if let Some(remote) = route.and_then(|route| locate(to, route.addr, outside))
            && self.dials.get(&to).is_none_or(|dial| now >= dial.began + DIAL_US)
        {
            self.wire.traffic.dials += 1;
            self.dials.insert(to, Dial { remote, began: now, retry: now, waiting: Vec::new() });
        }
        let Some(dial) = self.dials.get_mut(&to) else {
            self.wire.traffic.datagrams_unconnected += 1;
            return;
        };
        dial.knock(now, &mut self.wire, outside);
        if dial.waiting.len() == WAITING_DATAGRAMS {
            self.wire.traffic.datagrams_unconnected += 1;
            dial.waiting.remove(0);
        }
        dial.waiting.push(datagram);
    }

    /// Takes a packet. Returns its sender if it holds a datagram for the core.
    pub fn receive(
        &mut self,
        now: Micros,
        packet: &Packet,
        outside: &mut Outside,
    ) -> Option<PeerId> {
        let (remote, me) = (packet.from, self.wire.me);
        if packet.to.port != me.port {
            return None;
        }
        if packet.to.run != me.run && packet.kind != Kind::Hello {
            // A stateless reset, which speaks for the run that is over.
            self.wire.me = packet.to;
            if packet.kind != Kind::Close {
                self.wire.signal(now, remote, Kind::Close, outside);
            }
            self.wire.me = me;
            return None;
        }
        let from = outside.stage.ids[remote.peer as usize];
        match packet.kind {
            Kind::Hello => self.wire.signal(now, remote, Kind::Welcome, outside),
            Kind::Welcome if self.dials.contains_key(&from) => {
                self.wire.signal(now, remote, Kind::Finish, outside);
                self.connect(now, from, remote, false, outside);
            }
            Kind::Finish | Kind::FirstDatagram => self.connect(now, from, remote, true, outside),
            Kind::Close if self.open.get(&from).is_some_and(|open| open.remote == remote) => {
                self.open.remove(&from);
            }
            _ => {}
        }
        if matches!(packet.kind, Kind::Hello | Kind::Welcome | Kind::Close) {
            return None;
        }
        let known =
            self.open.get_mut(&from).filter(|open| open.remote == remote && open.alive(now));
        let Some(connection) = known else {
            self.wire.signal(now, remote, Kind::Close, outside);
            return None;
        };
        connection.hear(now, packet.kind != Kind::Ack, &mut self.wire, outside);
        matches!(packet.kind, Kind::FirstDatagram | Kind::Datagram).then_some(from)
    }

    /// Runs the timers of connections that are not in use.
    pub fn sweep(&mut self, now: Micros, outside: &mut Outside) {
        self.open.retain(|_, connection| connection.alive(now));
        self.dials.retain(|_, dial| now < dial.began + DIAL_US);
        for connection in self.open.values_mut() {
            connection.ack_if_due(now, &mut self.wire, outside);
        }
        for dial in self.dials.values_mut() {
            dial.knock(now, &mut self.wire, outside);
        }
    }

    fn connect(
        &mut self,
        now: Micros,
        id: PeerId,
        remote: Endpoint,
        confirmed: bool,
        outside: &mut Outside,
    ) {
        let fresh = || Connection::new(now, remote, confirmed);
        let connection = self.open.entry(id).or_insert_with(fresh);
        if connection.remote.run <= remote.run || !connection.alive(now) {
            *connection = fresh();
        }
        for datagram in self.dials.remove(&id).into_iter().flat_map(|dial| dial.waiting) {
            connection.send(now, &datagram, &mut self.wire, outside);
        }
    }
}

/// The machine and port behind an address, if the key `id` could answer there.
fn locate(id: PeerId, addr: SocketAddr, outside: &Outside) -> Option<Endpoint> {
    let SocketAddr::V4(addr) = addr else { return None };
    let peer = addr.ip().to_bits() ^ (10 << 24);
    (outside.stage.ids.get(peer as usize) == Some(&id)).then_some(Endpoint {
        peer,
        port: addr.port(),
        run: 0,
    })
}

impl Dial {
    fn knock(&mut self, now: Micros, wire: &mut Wire, outside: &mut Outside) {
        if now >= self.retry {
            self.retry = now + RETRY_US;
            wire.signal(now, self.remote, Kind::Hello, outside);
        }
    }
}

impl Connection {
    fn new(now: Micros, remote: Endpoint, confirmed: bool) -> Self {
        Self {
            remote,
            heard: now,
            unanswered: (0, 0),
            last_packet: (0, 0),
            ack_due: 0,
            unacked: 0,
            confirmed,
        }
    }

    fn alive(&self, now: Micros) -> bool {
        now < self.heard + IDLE_US
    }

    fn is_silent(&self, now: Micros) -> bool {
        let (since, packets) = self.unanswered;
        now >= since + if packets < BUSY_PACKETS { QUIET_SILENCE_US } else { BUSY_SILENCE_US }
    }

    fn send(&mut self, now: Micros, datagram: &[u8], wire: &mut Wire, outside: &mut Outside) {
        self.ack_if_due(now, wire, outside);
        let (since, packets) = self.unanswered;
        self.unanswered = (if packets == 0 { now } else { since }, packets.saturating_add(1));
        self.unacked = 0;
        // Datagrams that are sent together share a packet if they fit.
        let mut wire_bytes = DATAGRAM_FRAME_BYTES + datagram.len();
        if self.last_packet.0 != now || self.last_packet.1 + wire_bytes > LEAST_MTU as usize {
            self.last_packet = (now, 0);
            wire_bytes += PACKET_BYTES;
        }
        self.last_packet.1 += wire_bytes;
        let kind = if self.confirmed { Kind::Datagram } else { Kind::FirstDatagram };
        wire.transmit(now, self.remote, (kind, wire_bytes), datagram, outside);
    }

    fn hear(&mut self, now: Micros, needs_ack: bool, wire: &mut Wire, outside: &mut Outside) {
        (self.heard, self.unanswered.1, self.confirmed) = (now, 0, true);
        self.ack_if_due(now, wire, outside);
        if needs_ack {
            self.unacked = self.unacked.saturating_add(1);
            match self.unacked {
                1 => self.ack_due = now + ACK_DELAY_US,
                ACK_PACKETS => self.ack_due = self.ack_due.min(now + ACK_SOON_US),
                _ => {}
            }
        }
    }

    fn ack_if_due(&mut self, now: Micros, wire: &mut Wire, outside: &mut Outside) {
        if self.unacked > 0 && self.ack_due <= now {
            self.unacked = 0;
            wire.signal(now, self.remote, Kind::Ack, outside);
        }
    }
}

impl Wire {
    /// Sends a packet with no datagram in it.
    fn signal(&mut self, now: Micros, to: Endpoint, kind: Kind, outside: &mut Outside) {
        let wire_bytes = match kind {
            Kind::Hello => HELLO_BYTES,
            Kind::Welcome => WELCOME_BYTES,
            Kind::Finish => FINISH_BYTES,
            _ => PACKET_BYTES,
        };
        self.transmit(now, to, (kind, wire_bytes), &[], outside);
    }

    fn transmit(
        &mut self,
        now: Micros,
        to: Endpoint,
        (kind, wire_bytes): (Kind, usize),
        datagram: &[u8],
        outside: &mut Outside,
    ) {
        let site = outside.stage.sites[to.peer as usize];
        let fate = self.link.send(now, wire_bytes, &outside.stage.network, site);
        let traffic = &mut self.traffic;
        if fate == Fate::Overflowed {
            traffic.packets_overflowed += 1;
            return;
        }
        traffic.wire_packets += 1;
        traffic.wire_bytes += wire_bytes as u64;
        match kind {
            Kind::Datagram | Kind::FirstDatagram => {}
            Kind::Ack => traffic.wire_ack_bytes += wire_bytes as u64,
            _ => traffic.wire_handshake_bytes += wire_bytes as u64,
        }
        self.serial = self.serial.wrapping_add(1);
        let Self { me: from, serial, .. } = *self;
        let (wire_bytes, queued, span) = (wire_bytes as u16, false, Span::default());
        let packet = Packet { at: 0, from, to, serial, wire_bytes, kind, queued, span };
        outside.post(now, packet, datagram, fate);
    }
}
