//! What a link costs and when it cannot deliver: acknowledgements, handshakes, silence and resets.
//!
//! The real transport encrypts and keeps timers for each connection. This one only charges the
//! same bytes and round trips, and looks at a connection's timers when it is next used, or else
//! once a second.

use std::hash::{Hash, Hasher};

use bytes::Bytes;
use murmuration::lab::{Backoff, Target, Witness};
use murmuration_core::PeerId;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::wire::{DATAGRAM_FRAME_BYTES, LEAST_MTU, Way, Wire};
use super::{address, instant};
use crate::schedule::Micros;
use crate::sim::mail::{Endpoint, Kind};
use crate::sim::stage::Outside;

/// Acknowledgements ride on datagrams. They go alone soon after this many packets, or in this time.
const ACK_PACKETS: u8 = 6;
const ACK_SOON_US: Micros = 125_000;
const ACK_DELAY_US: Micros = 1_100_000;
/// RFC 9002, 6.2.2: the first probe timeout, with no round trip measured yet.
const RETRY_US: Micros = 1_000_000;
/// The library repeats a knock at its sweeps, if the back-off allows.
const KNOCK_US: Micros = 250_000;
const DIAL_US: Micros = 2_000_000;
/// How long a dial that went unanswered is remembered.
const LINGER_US: Micros = 5_000_000;
/// A link is dialled again when this many packets go unanswered this long, or any for longer.
const BUSY_PACKETS: u8 = 16;
const BUSY_SILENCE_US: Micros = 1_000_000;
const QUIET_SILENCE_US: Micros = 2_500_000;
const IDLE_US: Micros = 10_000_000;
/// How many datagrams wait for a handshake. Older ones are dropped.
const WAITING_DATAGRAMS: usize = 32;
/// A relay with this many connections takes no more clients.
const RELAY_CONNECTIONS: usize = 1024;

/// The far end of a connection, and the way there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Far(pub PeerId, pub Way);

/// One machine's connections.
pub struct Links {
    pub wire: Wire,
    open: FxHashMap<Far, Connection>,
    dials: FxHashMap<Far, Dial>,
    /// When each link's dial went unanswered, unless a connection has opened since.
    failed: FxHashMap<Far, Micros>,
    backoff: Backoff<FxBuildHasher>,
    /// The addresses and relays in the contacts that its player gave.
    pub given: Vec<Endpoint>,
    /// The addresses of the world's lasting contacts.
    pub listed: Vec<Endpoint>,
}

struct Connection {
    remote: (Endpoint, Way),
    heard: Micros,
    /// When a datagram was first sent after that, and how many have been.
    unanswered: (Micros, u8),
    /// When the last packets were sent, and the size of the smallest.
    last_packet: (Micros, usize),
    ack_due: Micros,
    unacked: u8,
    confirmed: bool,
    /// The port that the far end saw our knock come from, if we dialled.
    sees_port: Option<u16>,
}

struct Dial {
    remote: (Endpoint, Way),
    began: Micros,
    retry: Micros,
    target: Target,
    /// A second address that the peer is known at. As in the real transport, both are knocked at.
    other: Option<(Endpoint, Target)>,
    /// The same as a connection's, once the knock is answered.
    sees_port: Option<u16>,
    waiting: Vec<Bytes>,
}

/// A peer has few ways, so its key alone spreads them well enough.
impl Hash for Far {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

impl Far {
    /// All the ways to one peer are one link, which goes by the name of the direct way.
    fn link(self) -> Self {
        if let Way::Via(_) = self.1 { Self(self.0, Way::Direct) } else { self }
    }
}

impl Links {
    pub fn new(wire: Wire) -> Self {
        let (open, dials, failed, backoff, given, listed) = Default::default();
        Self { wire, open, dials, failed, backoff, given, listed }
    }

    fn target(&self, far: Far, at: Endpoint) -> Target {
        let (hop, client) =
            if let Way::Via(relay) = far.1 { (relay, Some(far.0)) } else { (at, None) };
        let key = (far.0, std::mem::discriminant(&far.1));
        let is_given =
            self.given.iter().chain(&self.listed).any(|&it| it == Endpoint { run: 0, ..hop });
        self.backoff.target((hop.peer, client), hop.port, key, is_given)
    }

    /// What the direct connections that work say of this machine's address.
    pub fn witnesses(&self, now: Micros) -> Vec<Witness> {
        let works = |open: &Connection| now < open.heard + QUIET_SILENCE_US && !open.is_silent(now);
        let open = self.open.iter().filter(|(far, it)| !matches!(far.1, Way::Via(_)) && works(it));
        let witness = |(far, open): (&Far, &Connection)| Witness {
            key: far.0,
            at: address(open.remote.0.peer, open.remote.0.port),
            sees_us_at: open.sees_port.map(|port| address(self.wire.me.peer, port)),
        };
        open.map(witness).collect()
    }

    /// Forgets every connection. Only a graceful end tells the other sides, and never by a relay.
    pub fn shut(&mut self, now: Micros, graceful: bool, outside: &mut Outside) {
        for (_, connection) in self.open.drain().filter(|_| graceful) {
            self.wire.signal(now, connection.remote, Kind::Close, outside);
        }
        self.dials.clear();
        self.failed.clear();
        self.backoff = Backoff::default();
        self.wire.envelopes.clear();
        self.wire.me.run = self.wire.me.run.wrapping_add(1);
    }

    /// The far end of each connection.
    pub fn peers(&self) -> impl Iterator<Item = PeerId> {
        self.open.keys().map(|far| far.0)
    }

    /// Whether a connection is answered, if there is one.
    pub fn works(&self, now: Micros, far: Far) -> Option<bool> {
        self.open.get(&far).filter(|open| open.alive(now)).map(|open| !open.is_silent(now))
    }

    /// Whether a link's last dial went unanswered.
    pub fn has_failed(&self, now: Micros, far: Far) -> bool {
        self.failed.get(&far).is_some_and(|&at| now < at + LINGER_US)
    }

    /// Sends on a connection if there is one. Returns whether there is, and it is answered.
    pub fn send(&mut self, now: Micros, far: Far, datagram: &[u8], outside: &mut Outside) -> bool {
        self.open.get_mut(&far).filter(|open| open.alive(now)).is_some_and(|connection| {
            connection.send(now, datagram, &mut self.wire, outside);
            !connection.is_silent(now)
        })
    }

    /// Starts a dial, and says so, unless one is under way.
    pub fn dial(&mut self, now: Micros, far: Far, at: Endpoint, outside: &mut Outside) -> bool {
        let target = self.target(far, at);
        if let Some(dial) = self.dials.get_mut(&far) {
            if now < dial.began + DIAL_US {
                dial.other = dial.other.or((at != dial.remote.0).then_some((at, target)));
                return false;
            }
            self.failed.extend(dial.failure(far, now));
        }
        let (remote, (other, sees_port, waiting)) = ((at, far.1), Default::default());
        let mut dial = Dial { remote, began: now, retry: now, target, other, sees_port, waiting };
        dial.repeat(now, &mut self.backoff, &mut self.wire, outside);
        self.dials.insert(far, dial);
        true
    }

    /// Keeps a datagram until a connection opens, if one is being dialled.
    pub fn hold(&mut self, now: Micros, far: Far, datagram: Bytes, outside: &mut Outside) {
        let Some(dial) = self.dials.get_mut(&far) else {
            self.wire.traffic.datagrams_unconnected += 1;
            return;
        };
        dial.repeat(now, &mut self.backoff, &mut self.wire, outside);
        if dial.waiting.len() == WAITING_DATAGRAMS {
            self.wire.traffic.datagrams_unconnected += 1;
            dial.waiting.remove(0);
        }
        dial.waiting.push(datagram);
    }

    /// Takes a packet that was meant for this machine's `run`. Returns whether it holds a datagram.
    pub fn receive(
        &mut self,
        now: Micros,
        remote: (Endpoint, Way),
        (kind, run, datagram): (Kind, u16, &[u8]),
        outside: &mut Outside,
    ) -> bool {
        if run != self.wire.me.run && !matches!(kind, Kind::Knock | Kind::Hello) {
            // A stateless reset, which speaks for the run that is over.
            let present = std::mem::replace(&mut self.wire.me.run, run);
            if !matches!(kind, Kind::Answer | Kind::Close) {
                self.wire.signal(now, remote, Kind::Close, outside);
            }
            self.wire.me.run = present;
            return false;
        }
        let far = Far(outside.stage.ids[remote.0.peer as usize], remote.1);
        match kind {
            Kind::Knock => {
                let (answer, port) = ((Kind::Answer, far.1.knock_bytes()), remote.0.port);
                self.wire.transmit(now, remote, answer, &port.to_le_bytes(), outside);
            }
            Kind::Answer => self.on_answer(now, (far, remote.0), datagram, outside),
            Kind::Hello if far.1 == Way::Client && self.open.len() >= RELAY_CONNECTIONS => {}
            Kind::Hello => self.wire.signal(now, remote, Kind::Welcome, outside),
            Kind::Welcome if self.dials.get(&far).is_some_and(|it| it.sees_port.is_some()) => {
                self.wire.signal(now, remote, Kind::Finish, outside);
                self.connect(now, far, remote, false, outside);
            }
            Kind::Finish | Kind::FirstDatagram => self.connect(now, far, remote, true, outside),
            Kind::Close if self.open.get(&far).is_some_and(|open| open.remote == remote) => {
                self.open.remove(&far);
            }
            _ => {}
        }
        if matches!(kind, Kind::Knock | Kind::Answer | Kind::Hello | Kind::Welcome | Kind::Close) {
            return false;
        }
        let known = self.open.get_mut(&far);
        let known = known.filter(|open| open.remote.0.run == remote.0.run && open.alive(now));
        let Some(connection) = known else {
            self.wire.signal(now, remote, Kind::Close, outside);
            return false;
        };
        // Connections do not migrate, so one whose router has given it another port goes silent.
        if connection.remote != remote {
            return false;
        }
        connection.hear(now, kind != Kind::Ack, &mut self.wire, outside);
        matches!(kind, Kind::FirstDatagram | Kind::Datagram)
    }

    /// Starts the handshake that a knock was for.
    fn on_answer(
        &mut self,
        now: Micros,
        (far, from): (Far, Endpoint),
        port: &[u8],
        outside: &mut Outside,
    ) {
        let Some(dial) = self.dials.get_mut(&far).filter(|it| it.sees_port.is_none()) else {
            return;
        };
        if let Some(other) = dial.other.filter(|(at, _)| at.port == from.port) {
            (dial.remote.0, dial.target) = other;
        }
        (dial.began, dial.retry) = (now, now);
        dial.sees_port = port.first_chunk().map(|&port| u16::from_le_bytes(port));
        self.backoff.answered(dial.target);
        self.wire.traffic.dials += 1;
        dial.repeat(now, &mut self.backoff, &mut self.wire, outside);
    }

    /// Runs the timers of connections that are not in use.
    pub fn sweep(&mut self, now: Micros, outside: &mut Outside) {
        self.open.retain(|_, connection| connection.alive(now));
        self.failed.retain(|_, at| now < *at + LINGER_US);
        self.dials.retain(|&far, dial| {
            self.failed.extend(dial.failure(far, now));
            now < dial.began + DIAL_US
        });
        for connection in self.open.values_mut() {
            connection.ack_if_due(now, &mut self.wire, outside);
        }
        for dial in self.dials.values_mut() {
            dial.repeat(now, &mut self.backoff, &mut self.wire, outside);
        }
    }

    fn connect(
        &mut self,
        now: Micros,
        far: Far,
        remote: (Endpoint, Way),
        confirmed: bool,
        outside: &mut Outside,
    ) {
        self.backoff.answered(self.target(far, remote.0));
        let sees_port = self.dials.get(&far).and_then(|dial| dial.sees_port);
        let sees_port = sees_port.or_else(|| {
            self.open.get(&far).filter(|it| it.remote == remote && !it.is_silent(now))?.sees_port
        });
        let fresh = || Connection { sees_port, ..Connection::new(now, remote, confirmed) };
        let connection = self.open.entry(far).or_insert_with(fresh);
        if connection.remote.0.run <= remote.0.run || !connection.alive(now) {
            *connection = fresh();
        }
        for datagram in
            self.dials.get_mut(&far.link()).iter_mut().flat_map(|it| it.waiting.drain(..))
        {
            connection.send(now, &datagram, &mut self.wire, outside);
        }
        self.dials.remove(&far);
        self.failed.remove(&far.link());
    }
}

impl Dial {
    /// Sends its knock or the first packet of its handshake, if that is due.
    fn repeat(
        &mut self,
        now: Micros,
        backoff: &mut Backoff<FxBuildHasher>,
        wire: &mut Wire,
        outside: &mut Outside,
    ) {
        if now < self.retry {
            return;
        }
        self.retry = now + if self.sees_port.is_some() { RETRY_US } else { KNOCK_US };
        if self.sees_port.is_some() {
            return wire.signal(now, self.remote, Kind::Hello, outside);
        }
        for (at, target) in [(self.remote.0, self.target)].into_iter().chain(self.other) {
            if backoff.allows(instant(now), target) {
                wire.signal(now, (at, self.remote.1), Kind::Knock, outside);
            }
        }
    }

    /// A dial has failed if it ends with datagrams that no other way has taken.
    fn failure(&self, far: Far, now: Micros) -> Option<(Far, Micros)> {
        (now >= self.began + DIAL_US && !self.waiting.is_empty()).then_some((far, now))
    }
}

impl Connection {
    fn new(now: Micros, remote: (Endpoint, Way), confirmed: bool) -> Self {
        Self {
            remote,
            heard: now,
            unanswered: (0, 0),
            last_packet: (0, 0),
            ack_due: 0,
            unacked: 0,
            confirmed,
            sees_port: None,
        }
    }

    fn alive(&self, now: Micros) -> bool {
        now < self.heard + IDLE_US
    }

    fn is_silent(&self, now: Micros) -> bool {
        let (since, packets) = self.unanswered;
        let patience_us = if packets < BUSY_PACKETS { QUIET_SILENCE_US } else { BUSY_SILENCE_US };
        packets > 0 && now >= since + patience_us
    }

    fn send(&mut self, now: Micros, datagram: &[u8], wire: &mut Wire, outside: &mut Outside) {
        self.ack_if_due(now, wire, outside);
        let (since, packets) = self.unanswered;
        self.unanswered = (if packets == 0 { now } else { since }, packets.saturating_add(1));
        self.unacked = 0;
        // Datagrams that are sent together share a packet if they fit.
        let mut wire_bytes = DATAGRAM_FRAME_BYTES + datagram.len();
        let smallest =
            if self.last_packet.0 == now { self.last_packet.1 } else { LEAST_MTU as usize };
        if smallest + wire_bytes > LEAST_MTU as usize {
            wire_bytes += self.remote.1.packet_bytes();
            self.last_packet = (now, smallest.min(wire_bytes));
        } else {
            self.last_packet.1 += wire_bytes;
        }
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
