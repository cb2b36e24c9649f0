//! The cheap model of clients: what they hand their gateway, and what it has to send them.
//!
//! Their events are really signed, and their slices really cut. But a gateway's packets only take their turn on its
//! uplink, and nobody reads them. The checker works out each client's stream from when they would arrive.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use murmuration_core::client_event::{Key, LIFE_ROUNDS, Terms};
use murmuration_core::topics::{Index, SignedHead, Topics};
use murmuration_core::{
    Block, ClientEvent, Peer, PeerId, Phase, Post, Refused, Round, Ticket, Time,
};

use crate::link::{Link, Network, Site};
use crate::schedule::{Audience, Call, Micros, PeerIx, Schedule};

/// What IP, UDP, QUIC and a stream add to each packet, and the most that one carries.
pub const PACKET_BYTES: (usize, usize) = (70, 1150);
/// A client that arrives is sent the handshakes, the trustees and two pieces of a snapshot.
const WELCOME_BYTES: f64 = 160e3;
/// How many rounds' indexes are kept.
const INDEXES: usize = 256;

/// What all gateways share.
pub struct Clients {
    pub audience: Audience,
    /// How many each peer serves.
    pub counts: Vec<u32>,
    indexes: Mutex<BTreeMap<BlockName, Option<Arc<Index>>>>,
}

type BlockName = (Round, [u8; 32]);

impl Clients {
    pub fn of(schedule: &Schedule) -> Option<Self> {
        let audience = Audience::of(&schedule.scenario)?;
        Some(Self { counts: audience.guests(schedule), audience, indexes: Mutex::default() })
    }

    fn index(&self, block: &Block) -> Option<Arc<Index>> {
        let mut indexes = self.indexes.lock().expect("no holder panics");
        if indexes.len() > INDEXES {
            indexes.pop_first();
        }
        let name = (block.round(), block.chain());
        indexes.entry(name).or_insert_with(|| Index::of(block).map(Arc::new)).clone()
    }

    /// Makes a call at a peer, as its game or as a client.
    pub fn call(
        &self,
        schedule: &Schedule,
        peer: &mut Peer,
        now: Time,
        call: &Call,
    ) -> Result<Ticket, Refused> {
        let topic = Audience::name(self.audience.topic_of(call.number));
        let post = Post::new(&topic, schedule.payload(call));
        let Some(client) = self.audience.client_of(call.number) else {
            return peer.publish(now, post, call.key().as_deref().map(str::as_bytes), false);
        };
        let (scope, history, from) = peer.clients_view().ok_or(Refused::NotLive(Phase::Joining))?;
        let key = if call.keyed { Key::Chosen } else { Key::Fresh }(call.number.into());
        let terms = Terms { history, key, follows: None, from, until: from + LIFE_ROUNDS };
        peer.carry(now, ClientEvent::sign(&scope, &client, terms, post))
    }
}

/// One gateway's clients, each with the bytes that wait for the next signed head.
#[derive(Default)]
pub struct Guests {
    waiting: Vec<(Topics, usize)>,
    last_sent: Option<Micros>,
    /// While it is a hub, this stands for the uplinks of the gateways nearby to which its clients have moved.
    elsewhere: Option<Box<Link>>,
    /// What its shipped gateway has yet to hear, if it runs one for the sample.
    pub news: Option<Vec<(Micros, News)>>,
    /// The events that it carries for that, whose clients need no answer from it.
    pub tickets: BTreeSet<Ticket>,
}

/// What a member has for its gateway.
pub enum News {
    Block(Arc<Block>),
    Head(Arc<SignedHead>),
    /// It has refused a client's event with this key.
    NotCarried((PeerId, Key), Refused),
    Stopped,
}

/// What a gateway has sent.
#[derive(Default)]
pub struct Served {
    pub packets: u64,
    pub bytes: u64,
    /// When the last packet that was not lost reaches a client in the gateway's region.
    pub arrival: Option<Micros>,
}

fn size(value: &impl serde::Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("plain data always encodes")
}

impl Guests {
    pub fn new(clients: &Clients, peer: PeerIx) -> Self {
        let guest = |guest| {
            let names = clients.audience.followed_by(peer, guest).into_iter().map(Audience::name);
            (Topics::new(names).expect("the scenario is valid"), 0)
        };
        Self { waiting: (0..clients.counts[peer as usize]).map(guest).collect(), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.news.is_none()
    }

    /// The gateway has stopped, and has no clients until it has a head to send again.
    pub fn disconnect(&mut self, now: Micros) {
        self.last_sent = None;
        self.tickets.clear();
        self.tell(now, || News::Stopped);
    }

    pub fn tell(&mut self, now: Micros, news: impl Fn() -> News) {
        self.news.iter_mut().for_each(|it| it.push((now, news())));
    }

    pub fn on_block(&mut self, clients: &Clients, block: &Block) {
        if let Some(index) = self.last_sent.and_then(|_| clients.index(block)) {
            self.waiting
                .iter_mut()
                .for_each(|(topics, bytes)| *bytes += size(&index.slice(topics)));
        }
    }

    /// Sends each client its slices and a head. Each is replaced so often in a minute.
    pub fn on_head(
        &mut self,
        now: Micros,
        head: &SignedHead,
        (churn, is_hub): (f64, bool),
        (link, network, site): (&mut Link, &Network, Site),
    ) -> Served {
        let link =
            if is_hub { self.elsewhere.get_or_insert_with(|| link.twin(now).into()) } else { link };
        let minutes = (now - self.last_sent.replace(now).unwrap_or(now)) as f64 / 60e6;
        let (mut served, common) =
            (Served::default(), size(head) + (minutes * churn * WELCOME_BYTES) as usize);
        for (_, waiting) in &mut self.waiting {
            let bytes = std::mem::take(waiting) + common;
            for start in (0..bytes).step_by(PACKET_BYTES.1) {
                let wire_bytes = (bytes - start).min(PACKET_BYTES.1) + PACKET_BYTES.0;
                let fate = link.send(now, wire_bytes, network, site);
                served.arrival = fate.arrivals().next().or(served.arrival);
                (served.packets, served.bytes) =
                    (served.packets + 1, served.bytes + wire_bytes as u64);
            }
        }
        served
    }
}
