//! A peer's links, its uplink and its outputs: what each part of the protocol sends through.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use crate::chain::parcel::ParcelId;
use crate::io::output::Output;
use crate::net::cpu_lag::CpuLag;
use crate::net::link::{Link, LinkId};
use crate::net::uplink::{PACKET_OVERHEAD_BYTES, Uplink};
use crate::types::codec::prefix;
use crate::types::{Contact, Counters, MAX_DATAGRAM_BYTES, PeerId, Round, Time};
use crate::wire::{Frame, Message};

/// How many links a peer keeps for others' sake alone.
const MAX_GUESTS: usize = 128;
/// Enough answers to see through jitter.
const PROBED_LINKS: usize = 16;
const PADDED_PACKET_BYTES: usize = 1000;
/// What the dialler sends in a handshake, and how far ahead of the uplink handshakes may begin.
const HANDSHAKE_BYTES: usize = 2800;
const HANDSHAKE_LEAD: Duration = Duration::from_millis(150);
/// As many names as always fit one datagram.
pub(crate) const NAMES_PER_FRAME: usize = 200;

pub(crate) struct Net {
    /// The time of the input being handled.
    pub now: Time,
    /// The length of a round. Most other spans are multiples of it.
    pub round: Duration,
    pub rng: fastrand::Rng,
    /// The round trip to a typical source.
    pub nearby: Duration,
    pub uplink: Uplink,
    pub cpu_lag: CpuLag,
    pub counters: Counters,
    pub outputs: VecDeque<Output>,
    links: Vec<Option<Link>>,
    /// The start of each link's key, which is quicker to search.
    keys: Vec<[u8; 8]>,
    scratch: Vec<u8>,
    /// When the uplink will have carried the handshakes begun so far.
    handshakes_end: Time,
}

impl Index<LinkId> for Net {
    type Output = Link;
    fn index(&self, id: LinkId) -> &Link {
        self.get(id).expect("the link is open")
    }
}

impl IndexMut<LinkId> for Net {
    fn index_mut(&mut self, id: LinkId) -> &mut Link {
        self.get_mut(id).expect("the link is open")
    }
}

impl Net {
    pub fn new(now: Time, round: Duration, seed: u64) -> Self {
        Self {
            now,
            round,
            rng: fastrand::Rng::with_seed(seed),
            nearby: Duration::ZERO,
            uplink: Uplink::new(now),
            cpu_lag: CpuLag::default(),
            counters: Counters::default(),
            outputs: VecDeque::new(),
            links: Vec::new(),
            keys: Vec::new(),
            scratch: Vec::new(),
            handshakes_end: now,
        }
    }

    /// This many rounds, but no less than they last in a world of `least_ms` rounds. For waits that
    /// must outlast a busy machine or a handshake, however short the rounds are.
    pub fn patience(&self, rounds: u32, least_ms: u64) -> Duration {
        self.round.max(Duration::from_millis(least_ms)) * rounds
    }

    /// Long enough for what is published now to be sealed, if the world is well.
    pub fn time_to_seal(&self) -> Duration {
        self.patience(15, 20)
    }

    pub fn backlog(&self) -> Duration {
        self.uplink.backlog(self.now)
    }

    pub fn get(&self, id: LinkId) -> Option<&Link> {
        self.links.get(usize::from(id.0))?.as_ref()
    }

    pub fn get_mut(&mut self, id: LinkId) -> Option<&mut Link> {
        self.links.get_mut(usize::from(id.0))?.as_mut()
    }

    pub fn links(&self) -> impl Iterator<Item = (LinkId, &Link)> + Clone {
        self.links.iter().zip(0..).filter_map(|(link, id)| Some((LinkId(id), link.as_ref()?)))
    }

    pub fn links_mut(&mut self) -> impl Iterator<Item = &mut Link> {
        self.links.iter_mut().flatten()
    }

    /// Every place in the table, open or not.
    pub fn places(&self) -> impl Iterator<Item = LinkId> + use<> {
        (0..self.links.len() as u16).map(LinkId)
    }

    pub fn find(&self, peer: PeerId) -> Option<LinkId> {
        let key = prefix(&peer.0);
        let mut likely =
            self.keys.iter().zip(0..).filter(|(k, _)| **k == key).map(|(_, id)| LinkId(id));
        likely.find(|&id| self.get(id).is_some_and(|link| link.peer == peer))
    }

    /// The link to `peer`, opened if there is none.
    pub fn open(&mut self, peer: PeerId) -> LinkId {
        self.find(peer).unwrap_or_else(|| {
            let place = self.links.iter().position(Option::is_none).unwrap_or(self.links.len());
            if place == self.links.len() {
                self.links.push(None);
                self.keys.push([0; 8]);
            }
            (self.links[place], self.keys[place]) =
                (Some(Link::new(peer, self.now)), prefix(&peer.0));
            LinkId(place as u16)
        })
    }

    /// A link for a peer that has us on its jury, if there is room.
    pub fn welcome(&mut self, peer: PeerId, head: Round) -> Option<LinkId> {
        let guests = self.links().filter(|(_, link)| link.juror_through <= head).count();
        (guests < MAX_GUESTS).then(|| self.open(peer))
    }

    /// Whether one more link may be greeted now. A whole jury's handshakes at once would overflow a
    /// narrow uplink, and each that is lost waits a second.
    pub fn may_greet(&mut self) -> bool {
        let has_room = self.handshakes_end.since(self.now) < HANDSHAKE_LEAD;
        if has_room {
            let time = self.uplink.time_to_send(HANDSHAKE_BYTES);
            self.handshakes_end = self.handshakes_end.max(self.now) + time;
        }
        has_room
    }

    pub fn close(&mut self, id: LinkId) {
        self.links[usize::from(id.0)] = None;
    }

    /// Adds a frame to a link's next datagram. Returns its size.
    pub fn post(&mut self, id: LinkId, frame: &Frame) -> usize {
        let mut bytes = std::mem::take(&mut self.scratch);
        bytes.clear();
        frame.write(&mut bytes);
        self.uplink.charge(self.now, bytes.len());
        if self[id].outbox.len() + bytes.len() > MAX_DATAGRAM_BYTES {
            self.dispatch(id);
        }
        self[id].outbox.extend_from_slice(&bytes);
        self.scratch = bytes;
        self.scratch.len()
    }

    /// Whether it is time to measure the uplink, and most of `links` are fit to measure against.
    pub fn probe_is_due(&self, links: &[LinkId]) -> bool {
        let timed = links.iter().filter(|&&id| self[id].is_timed(self.now));
        self.uplink.probe_is_due(self.now) && 2 * timed.count() > links.len()
    }

    /// Measures the uplink, if that is due. Each of `links` must be sent a heartbeat next.
    pub fn probe(&mut self, links: &[LinkId]) {
        if !self.probe_is_due(links) {
            return;
        }
        let timed = links.iter().copied().filter(|&id| self[id].is_timed(self.now));
        let timed: Vec<LinkId> = timed.take(PROBED_LINKS).collect();
        // The padding is not charged, since the rate that it would be charged at is in question.
        let (number, bytes) = self.uplink.start_probe(self.now, timed.len());
        for &id in timed.iter().cycle().take(bytes / PADDED_PACKET_BYTES) {
            let mut datagram = Vec::new();
            Frame::Padding(PADDED_PACKET_BYTES - PACKET_OVERHEAD_BYTES).write(&mut datagram);
            self.emit(self[id].peer, None, datagram);
        }
        for id in timed {
            self[id].probing = number;
        }
    }

    /// Sends all that waits for a link.
    pub fn flush(&mut self, id: LinkId) {
        self.post_names(id, |link| &mut link.wants, Frame::Want);
        self.post_names(id, |link| &mut link.haves, Frame::Have);
        if !self[id].outbox.is_empty() {
            self.dispatch(id);
        }
        self[id].urgent = false;
    }

    fn post_names(
        &mut self,
        id: LinkId,
        list: fn(&mut Link) -> &mut Vec<(Round, ParcelId)>,
        frame: fn(Round, Vec<ParcelId>) -> Frame<'static>,
    ) {
        let mut names = std::mem::take(list(&mut self[id]));
        names.sort_unstable_by_key(|&(round, ParcelId { slot, index })| {
            u128::from(round.0) << 64 | u128::from(slot.0) << 8 | u128::from(index)
        });
        for part in names.chunk_by(|a, b| a.0 == b.0).flat_map(|all| all.chunks(NAMES_PER_FRAME)) {
            self.post(id, &frame(part[0].0, part.iter().map(|&(_, name)| name).collect()));
        }
        names.clear();
        *list(&mut self[id]) = names;
    }

    fn dispatch(&mut self, id: LinkId) {
        let now = self.now;
        let link = &mut self[id];
        link.flushed = now;
        let (to, route, datagram) = (link.peer, link.route, std::mem::take(&mut link.outbox));
        self.emit(to, route, datagram);
    }

    /// Sends a message at once, to a peer that need not be a link.
    pub fn send_message(&mut self, to: PeerId, route: Option<Contact>, message: Message) {
        let mut datagram = Vec::new();
        Frame::Message(message).write(&mut datagram);
        self.uplink.charge(self.now, datagram.len());
        self.emit(to, route, datagram);
    }

    pub fn ask(&mut self, whom: Contact, message: Message) {
        self.send_message(whom.id, Some(whom).filter(|whom| *whom != unrouted(whom.id)), message);
    }

    fn emit(&mut self, to: PeerId, route: Option<Contact>, datagram: Vec<u8>) {
        assert!(datagram.len() <= MAX_DATAGRAM_BYTES, "every frame fits a datagram");
        self.uplink.charge(self.now, PACKET_OVERHEAD_BYTES);
        self.counters.datagrams_sent += 1;
        self.counters.bytes_sent += datagram.len() as u64;
        // With no spare capacity, `Bytes` needs no allocation of its own.
        let datagram = datagram.into_boxed_slice().into();
        self.outputs.push_back(Output::Send { to, route, datagram });
    }
}

/// Stands for a peer whose address is not known, and that is reached over the link that it opened.
pub(crate) fn unrouted(id: PeerId) -> Contact {
    Contact { id, addr: ([0; 4], 0).into(), relay: None }
}
