//! Packets in flight.
//!
//! A packet's bytes are copied into pages, which are freed whole. So memory follows what is in
//! flight now, not the most that ever was, and a peer's own small buffers stay in one core's cache.

use std::collections::VecDeque;

use crate::schedule::Micros;
use crate::schedule::PeerIx;

/// A page holds many datagrams, and little is wasted on a bag that has few.
const PAGE_BYTES: usize = 16 << 10;

/// What a packet is for. See [`super::transport`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Kind {
    /// Asks whoever listens on the port for a pass.
    Knock,
    /// Answers a `Knock`, and holds the port that it came from.
    Answer,
    /// Starts a handshake.
    Hello,
    /// Answers a `Hello`.
    Welcome,
    /// Ends a handshake.
    Finish,
    /// A datagram from a dialler that has heard nothing since the `Welcome`. It stands in for a
    /// lost `Finish`, which QUIC would repeat.
    FirstDatagram,
    /// One of the core's datagrams.
    Datagram,
    /// Acknowledgements alone.
    Ack,
    /// The connection is over.
    Close,
}

/// Whose connection a packet belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Peers,
    ToRelay,
    FromRelay,
}

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Endpoint {
    pub peer: PeerIx,
    /// A peer that moves to a new address gets the next port. Its router may show another.
    pub port: u16,
    /// How often its process had stopped. Connections do not outlive a run.
    pub run: u16,
}

/// A packet's envelope.
#[derive(Clone, Copy, Debug)]
pub struct Packet {
    /// When it reaches the receiver.
    pub at: Micros,
    pub from: Endpoint,
    pub to: Endpoint,
    /// Counts the sender's packets, so that two with one time have an order.
    pub serial: u32,
    pub wire_bytes: u16,
    pub kind: Kind,
    pub lane: Lane,
    /// Whether it has been through the receiver's downlink queue.
    pub queued: bool,
    /// Where its datagram is in the [`Bag`] that holds it.
    pub span: Span,
}

/// A datagram's place in some [`Pages`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Span {
    page: u32,
    start: u16,
    end: u16,
}

/// The bytes of some datagrams.
#[derive(Default)]
pub struct Pages(Vec<Vec<u8>>);

/// Some packets and their datagrams.
#[derive(Default)]
pub struct Bag {
    pub packets: Vec<Packet>,
    pub bytes: Pages,
}

/// The packets bound for one shard, by the window in which they arrive.
pub struct Calendar {
    window_us: Micros,
    /// The start of the first bag's window.
    start: Micros,
    bags: VecDeque<Bag>,
}

impl Packet {
    /// Its datagram, given the bytes of its bag.
    pub fn datagram<'a>(&self, bytes: &'a Pages) -> &'a [u8] {
        let Span { page, start, end } = self.span;
        &bytes.0[page as usize][start.into()..end.into()]
    }

    /// An order that does not depend on how peers are dealt to shards.
    pub fn order(&self) -> (PeerIx, Micros, PeerIx, u32) {
        (self.to.peer, self.at, self.from.peer, self.serial)
    }
}

impl Pages {
    fn push(&mut self, datagram: &[u8]) -> Span {
        if self.0.last().is_none_or(|page| page.len() + datagram.len() > PAGE_BYTES) {
            self.0.push(Vec::with_capacity(PAGE_BYTES));
        }
        let page = self.0.len() - 1;
        let start = self.0[page].len();
        self.0[page].extend_from_slice(datagram);
        Span { page: page as u32, start: start as u16, end: (start + datagram.len()) as u16 }
    }
}

impl Bag {
    pub fn push(&mut self, packet: Packet, datagram: &[u8]) {
        self.packets.push(Packet { span: self.bytes.push(datagram), ..packet });
    }
}

impl Calendar {
    pub fn new(window_us: Micros) -> Self {
        Self { window_us, start: 0, bags: VecDeque::new() }
    }

    pub fn file(&mut self, packet: Packet, datagram: &[u8]) {
        let ahead = packet.at.checked_sub(self.start).expect("no packet is faster than a window");
        let index = (ahead / self.window_us) as usize;
        if index >= self.bags.len() {
            self.bags.resize_with(index + 1, Bag::default);
        }
        self.bags[index].push(packet, datagram);
    }

    /// Takes the next window's packets, sorted by receiver and then by time.
    pub fn turn(&mut self) -> Bag {
        self.start += self.window_us;
        let mut bag = self.bags.pop_front().unwrap_or_default();
        bag.packets.sort_unstable_by_key(Packet::order);
        bag
    }
}
