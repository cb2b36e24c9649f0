//! A machine's network card, behind its router: what each kind of packet weighs, and how it leaves.

use std::collections::VecDeque;

use bytes::Bytes;
use murmuration::lab::KNOCK_BYTES;

use super::nat::Nat;
use super::relay::{Enclosed, Message};
use crate::link::{Fate, Link};
use crate::schedule::Micros;
use crate::sim::mail::{Endpoint, Kind, Lane, Packet, Span};
use crate::sim::stage::Outside;

// These follow the library's transport, and its measurements in the journal.

/// IPv4 (20), UDP (8), a channel's header (9) and its tag (16).
pub const PACKET_BYTES: usize = 53;
/// In an envelope a packet has no IP or UDP header, but a type, its far end's tag and a length.
const ENCLOSED_PACKET_BYTES: usize = PACKET_BYTES - 28 + 11;
/// A datagram's length.
pub const DATAGRAM_FRAME_BYTES: usize = 2;
/// QUIC's least packet, which is also the largest that the library sends between peers.
pub const LEAST_MTU: u32 = 1228;
/// A handshake takes 2.8 KB each way.
const HELLO_BYTES: usize = LEAST_MTU as usize;
const WELCOME_BYTES: usize = 2800;
const FINISH_BYTES: usize = 2800 - HELLO_BYTES;

/// What a connection is for, and how its packets go. A new way is a new connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    /// Straight to a peer.
    Direct,
    /// To a peer, in envelopes through this relay.
    Via(Endpoint),
    /// To the relay at this port.
    Relay(u16),
    /// To a client of this machine's relay.
    Client,
}

/// What the transports have sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Traffic {
    /// Packets of every kind that left an uplink.
    pub wire_packets: u64,
    /// Their bytes, with all headers.
    pub wire_bytes: u64,
    /// The bytes of packets with nothing but acknowledgements, outside envelopes.
    pub wire_ack_bytes: u64,
    /// The bytes of handshakes and of closing, outside envelopes.
    pub wire_handshake_bytes: u64,
    /// Connections dialled.
    pub dials: u64,
    /// Packets dropped at a full uplink queue.
    pub packets_overflowed: u64,
    /// Packets that a home router did not let in.
    pub packets_filtered: u64,
    /// Datagrams dropped for want of a connection.
    pub datagrams_unconnected: u64,
}

/// One machine's network card.
pub struct Wire {
    pub link: Link,
    pub nat: Option<Nat>,
    pub me: Endpoint,
    pub traffic: Traffic,
    /// Packets for relays to carry, which have yet to be sent to them.
    pub envelopes: VecDeque<(Endpoint, Bytes)>,
    serial: u32,
}

impl Way {
    /// What a packet weighs without its datagrams.
    pub fn packet_bytes(self) -> usize {
        if let Self::Via(_) = self { ENCLOSED_PACKET_BYTES } else { PACKET_BYTES }
    }

    /// What a knock or its answer weighs, with an envelope's header or with IP's and UDP's.
    pub fn knock_bytes(self) -> usize {
        KNOCK_BYTES + if let Self::Via(_) = self { 10 } else { 28 }
    }
}

impl Wire {
    pub fn new(me: Endpoint, link: Link, nat: Option<Nat>) -> Self {
        Self { link, nat, me, traffic: Traffic::default(), envelopes: VecDeque::new(), serial: 0 }
    }

    /// Whether a packet reaches the port that the peer listens on.
    pub fn lets_in(&mut self, packet: &Packet) -> bool {
        let Some(nat) = &mut self.nat else { return packet.to.port == self.me.port };
        let passed = nat.pass_in(packet.at, packet.from, packet.to.port);
        self.traffic.packets_filtered += u64::from(!passed);
        passed
    }

    /// Sends a packet with no datagram in it.
    pub fn signal(&mut self, now: Micros, to: (Endpoint, Way), kind: Kind, outside: &mut Outside) {
        let wire_bytes = match kind {
            Kind::Knock => to.1.knock_bytes(),
            Kind::Hello => HELLO_BYTES,
            Kind::Welcome => WELCOME_BYTES,
            Kind::Finish => FINISH_BYTES,
            _ => to.1.packet_bytes(),
        };
        self.transmit(now, to, (kind, wire_bytes), &[], outside);
    }

    pub fn transmit(
        &mut self,
        now: Micros,
        (to, way): (Endpoint, Way),
        (kind, wire_bytes): (Kind, usize),
        datagram: &[u8],
        outside: &mut Outside,
    ) {
        let lane = match way {
            Way::Direct => Lane::Peers,
            Way::Relay(_) => Lane::ToRelay,
            Way::Client => Lane::FromRelay,
            Way::Via(relay) => {
                let enclosed = Enclosed { kind, from_run: self.me.run, to_run: to.run, datagram };
                let envelope = Message::Envelope(to.peer, enclosed).encode(wire_bytes);
                return self.envelopes.push_back((relay, envelope));
            }
        };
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
        let Self { me: mut from, serial, .. } = *self;
        if let Some(nat) = &mut self.nat {
            from.port = nat.pass_out(now, from.port, to);
        }
        let (wire_bytes, queued, span) = (wire_bytes as u16, false, Span::default());
        let packet = Packet { at: 0, from, to, serial, wire_bytes, kind, lane, queued, span };
        outside.post(now, packet, datagram, fate);
    }
}
