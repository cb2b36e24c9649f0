//! Moving something large from one peer's log to another, in chunks that the receiver asks for.
//!
//! The sender uses only the uplink that live traffic leaves idle, and at most half of that. If
//! none is idle it still takes an eighth, since the world may be waiting for the receiver's vote.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::chain::memo::Shared;
use crate::io::output::{Output, Read};
use crate::net::Net;
use crate::store::record::Record;
use crate::sync::checkpoint::checkpoint_parts;
use crate::sync::rounds::{MAX_SETS, pack_sets};
use crate::types::codec::prefix;
use crate::types::{Contact, Manifest, PeerId, Ticket, Time};
use crate::wire::{Chunk, Message, Object};

const CHUNK_BYTES: usize = 1100;
/// Bounds what a server can make a receiver hold: several times the fullest round.
const MAX_CHUNKS: u32 = (32 << 20) / CHUNK_BYTES as u32;
/// Bounds on what a server keeps for others.
const MAX_OBJECTS: usize = 16;
const MAX_ORDERS: usize = 64;
const MAX_ORDERS_PER_PEER: usize = 4;
const OBJECT_LIFE: Duration = Duration::from_secs(10);
const OBJECT_IDLE: Duration = Duration::from_millis(500);
/// The least and the most that a receiver waits before it asks again.
const WAIT: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(400));
/// Long enough for a handshake and a disk read.
const FIRST_WAIT: Duration = Duration::from_millis(700);
/// A server that has sent nothing for this long has failed.
const MAX_SILENCE: Duration = Duration::from_millis(2100);

/// The receiving end.
pub(crate) struct Download {
    pub server: Contact,
    pub object: Object,
    pub started: Time,
    version: [u8; 4],
    chunks: Vec<Option<Bytes>>,
    lacking: usize,
    /// The chunk that ends the present order.
    last_asked: u32,
    asked_at: Time,
    /// When the last new chunk came.
    heard_at: Time,
    /// How long the server takes to start on an order, and then between chunks.
    delay: Duration,
    gap: Duration,
    ask_at: Time,
    max_silence: Duration,
    state: Fate,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Pending,
    Done(Bytes),
    /// The server says that it does not have the object.
    Missing,
    /// The server is silent, or contradicts itself.
    Failed,
}

impl Download {
    pub fn start(net: &mut Net, server: Contact, object: Object) -> Self {
        let mut download = Self {
            server,
            object,
            started: net.now,
            version: [0; 4],
            chunks: Vec::new(),
            lacking: 0,
            last_asked: 0,
            asked_at: net.now,
            heard_at: net.now,
            delay: WAIT.1,
            gap: WAIT.1 / 4,
            ask_at: net.now,
            max_silence: MAX_SILENCE,
            state: Fate::Pending,
        };
        download.order(net);
        download
    }

    /// Waits longer for the server after each of several `failures`: all servers may be crowded.
    pub fn after_failures(self, failures: u8) -> Self {
        Self { max_silence: MAX_SILENCE * (1 << failures), ..self }
    }

    fn order(&mut self, net: &mut Net) {
        let first = self.chunks.iter().position(Option::is_none).unwrap_or(0);
        let lacks = |bit: &usize| {
            self.chunks.get(first + bit).map_or(self.chunks.is_empty(), Option::is_none)
        };
        let mask = (0..128).filter(lacks).fold(0u128, |mask, bit| mask | 1 << bit);
        self.last_asked = first as u32 + mask.ilog2();
        let wait = (self.delay * 5 / 4 + WAIT.0).max(net.now.since(self.heard_at));
        (self.asked_at, self.ask_at) = (net.now, net.now + wait.min(WAIT.1));
        net.ask(self.server, Message::Fetch(self.object, first as u32, mask));
    }

    /// Takes a message from any peer, and ignores it unless it belongs here.
    pub fn on_message(&mut self, net: &mut Net, from: PeerId, message: &Message) {
        if from != self.server.id || self.state != Fate::Pending {
            return;
        }
        match message {
            Message::Missing(object) if *object == self.object => self.state = Fate::Missing,
            Message::Chunk(chunk) if chunk.object == self.object => self.take(net, chunk),
            _ => {}
        }
    }

    fn take(&mut self, net: &mut Net, chunk: &Chunk) {
        if self.chunks.is_empty() && chunk.count <= MAX_CHUNKS {
            (self.version, self.lacking) = (chunk.version, chunk.count as usize);
            self.chunks = vec![None; self.lacking];
        }
        let place =
            self.chunks.get_mut(chunk.index as usize).filter(|_| chunk.version == self.version);
        let Some(place) = place else {
            self.state = Fate::Failed;
            return;
        };
        if place.is_some() {
            return;
        }
        *place = Some(chunk.bytes.clone());
        self.lacking -= 1;
        if self.lacking == 0 {
            let whole = self.chunks.drain(..).flatten().collect::<Vec<_>>().concat();
            self.state = if version(&whole) == self.version {
                Fate::Done(whole.into())
            } else {
                Fate::Failed
            };
        } else {
            let is_last = chunk.index >= self.last_asked.min(chunk.count.saturating_sub(1));
            self.pace(net.now, is_last);
        }
    }

    /// Sets when to ask again: once the order's chunks have stopped, or its last has overtaken a few.
    fn pace(&mut self, now: Time, is_last: bool) {
        if self.heard_at <= self.asked_at {
            self.delay = now.since(self.asked_at);
        } else {
            self.gap = (self.gap * 7 + now.since(self.heard_at)) / 8;
        }
        let wait = if is_last { WAIT.0 } else { WAIT.0 * 2 + self.gap * 4 };
        (self.heard_at, self.ask_at) = (now, now + wait.min(WAIT.1));
    }

    /// Whether the server has let the first wait pass without a word. It may be out of reach.
    pub fn is_mute(&self, now: Time) -> bool {
        self.state == Fate::Pending
            && self.chunks.is_empty()
            && now.since(self.started) > FIRST_WAIT
    }

    /// Asks again if that is due, and says how it stands.
    pub fn poll(&mut self, net: &mut Net) -> Fate {
        if self.state == Fate::Pending && net.now >= self.ask_at {
            if net.now.since(self.heard_at) >= self.max_silence {
                self.state = Fate::Failed;
            } else {
                self.order(net);
            }
        }
        self.state.clone()
    }
}

fn version(bytes: &[u8]) -> [u8; 4] {
    prefix(blake3::hash(bytes).as_bytes())
}

/// The sending end.
#[derive(Default)]
pub(crate) struct Server {
    /// Those that the driver holds.
    pub snapshots: Vec<Manifest>,
    objects: Vec<Served>,
    orders: VecDeque<Order>,
    /// When half the uplink will have carried what was sent.
    free_at: Time,
}

struct Served {
    object: Object,
    ticket: Ticket,
    /// The bytes and version of each part that the log has, once read.
    parts: Option<Vec<(Bytes, [u8; 4])>>,
    read_at: Time,
    used_at: Time,
}

impl Served {
    fn serves(&self, object: Object) -> bool {
        self.object == whole_and_part(object).0
    }
}

struct Order {
    peer: PeerId,
    object: Object,
    first: u32,
    mask: u128,
}

impl Server {
    pub fn is_busy(&self) -> bool {
        !self.orders.is_empty()
    }

    /// Whether an object can be served with no read of the log.
    pub fn has_loaded(&self, object: Object) -> bool {
        self.objects.iter().any(|served| served.serves(object))
    }

    /// Takes an order. `ticket` is unused so far, and goes with a read of the log if one is needed.
    pub fn order(
        &mut self,
        net: &mut Net,
        ticket: Ticket,
        peer: PeerId,
        object: Object,
        first: u32,
        mask: u128,
    ) {
        self.orders.retain(|order| (order.peer, order.object) != (peer, object));
        let own = self.orders.iter().filter(|order| order.peer == peer).count();
        if self.orders.len() >= MAX_ORDERS
            || own >= MAX_ORDERS_PER_PEER
            || !self.load(net, ticket, object)
        {
            net.counters.dropped_over_limit += 1;
            return;
        }
        self.orders.push_back(Order { peer, object, first, mask });
    }

    fn load(&mut self, net: &mut Net, ticket: Ticket, object: Object) -> bool {
        if self.has_loaded(object) {
            return true;
        }
        if self.objects.len() == MAX_OBJECTS {
            let unused =
                |served: &Served| self.orders.iter().all(|order| !served.serves(order.object));
            let Some(place) = self.objects.iter().position(unused) else { return false };
            self.objects.remove(place);
        }
        self.objects.push(Served {
            object: whole_and_part(object).0,
            ticket,
            parts: None,
            read_at: net.now,
            used_at: net.now,
        });
        match self.source(ticket, object) {
            Ok(read) => net.outputs.push_back(read),
            Err(bytes) => self.fill(ticket, bytes),
        }
        true
    }

    /// How the driver is to read an object, or else its bytes, if there is nothing to read.
    fn source(&self, ticket: Ticket, object: Object) -> Result<Output, Bytes> {
        let held = |name| {
            self.snapshots.iter().find(|held| held.offer().name() == name).ok_or(Bytes::new())
        };
        Ok(match object {
            Object::Checkpoint(at_most, _) => Output::Read(ticket, Read::Checkpoint { at_most }),
            Object::Sets(from, count) => {
                Output::Read(ticket, Read::Blocks { from, count: count.min(MAX_SETS).into() })
            }
            Object::Manifest(name) => return Err(Bytes::copy_from_slice(held(name)?.bytes())),
            Object::Piece(name, index) => {
                let offer = held(name)?.offer();
                Output::ReadSnapshot(ticket, offer, offer.piece(index).ok_or(Bytes::new())?)
            }
        })
    }

    /// Takes the answer to a read.
    pub fn read(&mut self, shared: &Shared, ticket: Ticket, records: &[Record]) {
        let Some(served) = self.objects.iter().find(|served| served.ticket == ticket) else {
            return;
        };
        let parts = match (served.object, records) {
            (Object::Checkpoint(asked, _), [Record::Checkpoint(checkpoint)]) => {
                checkpoint_parts(shared, &checkpoint.ledger, asked)
            }
            (Object::Sets(from, _), _) => Vec::from_iter(pack_sets(shared, from, records)),
            _ => Vec::new(),
        };
        self.stock(ticket, parts);
    }

    /// Takes the bytes of the object that was read under this ticket. None means that it is gone.
    pub fn fill(&mut self, ticket: Ticket, bytes: Bytes) {
        self.stock(ticket, Vec::from_iter(Some(bytes).filter(|bytes| !bytes.is_empty())));
    }

    fn stock(&mut self, ticket: Ticket, parts: Vec<Bytes>) {
        if let Some(served) = self.objects.iter_mut().find(|served| served.ticket == ticket) {
            served.parts = Some(parts.iter().map(|part| (part.clone(), version(part))).collect());
        }
    }

    fn has_room(&self, net: &Net) -> bool {
        net.backlog().max(self.free_at.since(net.now)) < Duration::from_millis(10)
            || net.now.since(self.free_at) > net.uplink.time_to_send(6 * CHUNK_BYTES)
    }

    /// Sends what the uplink has room for, a chunk for each order in turn.
    pub fn serve(&mut self, net: &mut Net) {
        // A peer that waits for history is missing live events, so snapshots take what is left.
        self.serve_those(net, |object| !matches!(object, Object::Piece(..)));
        self.serve_those(net, |_| true);
        // The log grows, so what was read goes stale.
        self.objects.retain(|served| {
            net.now.since(served.used_at) < OBJECT_IDLE
                && net.now.since(served.read_at) < OBJECT_LIFE
        });
    }

    fn serve_those(&mut self, net: &mut Net, chosen: fn(Object) -> bool) {
        let mut waiting = 0;
        while waiting < self.orders.len()
            && self.has_room(net)
            && let Some(mut order) = self.orders.pop_front()
        {
            let Some(served) = self.objects.iter_mut().find(|served| served.serves(order.object))
            else {
                continue;
            };
            served.used_at = net.now;
            let Some(parts) = served.parts.as_ref().filter(|_| chosen(order.object)) else {
                waiting += 1;
                self.orders.push_back(order);
                continue;
            };
            let index = order.first.saturating_add(order.mask.trailing_zeros());
            order.mask &= order.mask.wrapping_sub(1);
            waiting = 0;
            let Some((bytes, version)) = parts.get(whole_and_part(order.object).1) else {
                net.send_message(order.peer, None, Message::Missing(order.object));
                continue;
            };
            if let Some(part) = bytes.chunks(CHUNK_BYTES).nth(index as usize) {
                let count = bytes.len().div_ceil(CHUNK_BYTES) as u32;
                let chunk = Chunk {
                    object: order.object,
                    version: *version,
                    index,
                    count,
                    bytes: bytes.slice_ref(part),
                };
                net.send_message(order.peer, None, Message::Chunk(chunk));
                self.free_at = self.free_at.max(net.now) + net.uplink.time_to_send(2 * part.len());
                if order.mask != 0 {
                    self.orders.push_back(order);
                }
            }
        }
    }
}

/// What one read serves, and which part of that an object is.
fn whole_and_part(object: Object) -> (Object, usize) {
    match object {
        Object::Checkpoint(position, part) => (Object::Checkpoint(position, 0), part.into()),
        other => (other, 0),
    }
}
