//! This peer's own events, from the call until the round that delivers them.
//!
//! A call is accepted when its event is sealed. A parcel that misses its round is in nobody's
//! history, and it voids the parcels behind it. The publisher learns that from the sealed round,
//! and stamps them all again in order, under new IDs.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;

use crate::chain::block::Block;
use crate::chain::change::{Change, Slot};
use crate::chain::keys::KeyedEvent;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{
    Header, ITEM_OVERHEAD, ITEM_ROOM, Item, MAX_PARCEL_BYTES, Parcel, ParcelId,
};
use crate::io::durable::Log;
use crate::io::output::Output;
use crate::net::Net;
use crate::store::idempotency::IdempotencyKeys;
use crate::types::codec::pack;
use crate::types::{Hash, Identity, Receipt, Refused, Round, Ticket};

/// A publisher that has been silent this long sends its next event at once, since it is unlikely to
/// have company under the signature. That leaves fewer parcels to race the round's end.
const QUIET_ROUNDS: u64 = 3;
/// A miss halves the parcels that go in one round, down to this many, which hold the largest event.
/// A long backlog that went again all at once would lose a parcel again, and void the rest. A quiet
/// publisher starts from there too, so that a few bursts together do not flood the world.
const LEAST_PACE: usize = 18;
/// How much faster it goes after each busy round that is sealed whole.
const PACE_STEP: usize = 4;
/// How long a call may wait while its publisher is held to an allowance. It outlasts a short
/// throttle, and leaves time to answer before the API's 10 s.
const LONGEST_WAIT_ROUNDS: u64 = 60;
/// A parcel keeps the time of its first call if it leaves in the first quarter of the next round.
const GRACE_TICKS: u8 = 64;
/// How many changes to the roster may wait, and how many parcels they may take from events at a time.
const MAX_CHANGES: usize = 256;
const MAX_CHANGE_PARCELS: usize = 4;
/// How many retries may wait on one call.
const MAX_TICKETS: usize = 64;
/// More than any change takes.
const CHANGE_BYTES: usize = ITEM_ROOM / 2;

/// The most that a parcel adds to its items.
const ENVELOPE_BYTES: usize = MAX_PARCEL_BYTES - ITEM_ROOM;

/// The most that an event takes if it has its parcels to itself.
pub(crate) fn stamped_bytes(payload: usize) -> usize {
    let parcels = payload.div_ceil(ITEM_ROOM - ITEM_OVERHEAD).max(1);
    payload + parcels * (ENVELOPE_BYTES + ITEM_OVERHEAD)
}

pub(crate) struct Publisher {
    identity: Identity,
    pub keys: IdempotencyKeys,
    queue: VecDeque<Call>,
    queue_bytes: usize,
    changes: VecDeque<Change>,
    /// When the oldest thing that waits was asked for, and whether it should go before the round ends.
    waiting: Option<((Round, u8), bool)>,
    last_call: Round,
    /// Stamped and not yet sealed, by round.
    flights: VecDeque<Flight>,
    /// The sequence number after the last flight's.
    sequence: u16,
    /// The first round that may still be stamped.
    floor: Round,
    /// How many parcels may go in one round.
    pace: usize,
}

struct Call {
    /// When it was made.
    round: Round,
    tickets: Vec<Ticket>,
    payload: Bytes,
    key: Option<u64>,
}

struct Flight {
    round: Round,
    parcels: Vec<Hash>,
    calls: Vec<Call>,
}

impl Publisher {
    pub fn new(identity: Identity, keys: IdempotencyKeys) -> Self {
        Self {
            identity,
            keys,
            queue: VecDeque::new(),
            queue_bytes: 0,
            changes: VecDeque::new(),
            waiting: None,
            last_call: Round(0),
            flights: VecDeque::new(),
            sequence: 0,
            floor: Round(0),
            pace: LEAST_PACE,
        }
    }

    pub fn queue_bytes(&self) -> usize {
        self.queue_bytes
    }

    pub fn has_calls(&self) -> bool {
        self.queue_bytes > 0 || self.flights.iter().any(|flight| !flight.calls.is_empty())
    }

    /// Whether a call with this key is open.
    pub fn has_key(&self, key: u64) -> bool {
        let stamped = self.flights.iter().flat_map(|flight| &flight.calls);
        stamped.chain(&self.queue).any(|call| call.key == Some(key))
    }

    /// Lets a retry share the fate of the open call with its key, if there is one.
    pub fn rejoin(
        &mut self,
        net: &mut Net,
        ticket: Ticket,
        key: u64,
        payload: &[u8],
    ) -> Option<Result<(), Refused>> {
        let stamped = self.flights.iter_mut().flat_map(|flight| &mut flight.calls);
        let call = stamped.chain(&mut self.queue).find(|call| call.key == Some(key))?;
        if call.payload != payload {
            return Some(Err(Refused::KeyReused));
        }
        if call.tickets.len() == MAX_TICKETS {
            net.outputs.push_back(Output::Unknown(call.tickets.remove(0)));
        }
        call.tickets.push(ticket);
        Some(Ok(()))
    }

    /// Takes a call. `clock` is the logical time.
    pub fn call(&mut self, clock: (Round, u8), ticket: Ticket, payload: Bytes, key: Option<u64>) {
        self.queue_bytes += payload.len() + ITEM_OVERHEAD;
        self.wait(clock, self.queue_bytes + payload.len() + ITEM_OVERHEAD > ITEM_ROOM);
        self.queue.push_back(Call { round: clock.0, tickets: vec![ticket], payload, key });
    }

    /// Takes a change to the roster. Whoever wants it asks again if it does not take effect.
    pub fn change(&mut self, clock: (Round, u8), change: Change) {
        if self.changes.len() < MAX_CHANGES && !self.changes.contains(&change) {
            self.changes.push_back(change);
            self.wait(clock, false);
        }
    }

    fn wait(&mut self, clock: (Round, u8), full: bool) {
        let quiet = std::mem::replace(&mut self.last_call, clock.0) + QUIET_ROUNDS < clock.0;
        self.waiting.get_or_insert((clock, false)).1 |= quiet || full;
    }

    /// The round at whose end something must be stamped.
    pub fn waits_for(&self) -> Option<Round> {
        self.waiting.map(|((round, _), _)| round)
    }

    /// The time to stamp on what waits, if it should go now. `clock` is the logical time at which
    /// it would have left the uplink.
    pub fn due(&self, clock: (Round, u8)) -> Option<(Round, u8)> {
        let (asked, hurry) = self.waiting?;
        let in_time = clock.0 == asked.0 || (clock.0 == asked.0 + 1 && clock.1 < GRACE_TICKS);
        let stamp = if in_time { asked } else { (clock.0, 0) };
        (hurry || clock.0 != asked.0).then_some(stamp.max((self.floor, 0)))
    }

    /// Signs as much of what waits as the round has room for. This peer holds `slot` in it, and
    /// may stamp `allowance` bytes for it in all.
    pub fn stamp(
        &mut self,
        net: &mut Net,
        ledger: &Ledger,
        (slot, allowance): (Slot, usize),
        (round, fraction): (Round, u8),
    ) -> Vec<Arc<Parcel>> {
        if allowance < usize::MAX {
            self.turn_away(net, round);
        }
        if self.flights.is_empty() {
            self.sequence = ledger.account(slot).sequence;
        }
        if self.flights.back().is_none_or(|flight| flight.round != round) {
            self.flights.push_back(Flight { round, parcels: Vec::new(), calls: Vec::new() });
        }
        let mut flight = self.flights.pop_back().expect("there is one by now");
        let room = self.pace.min(ledger.limits.parcels_per_round.into());
        let room = room.saturating_sub(flight.parcels.len());
        let mut parcels = Vec::new();
        let budget = allowance.saturating_sub(flight.parcels.len() * MAX_PARCEL_BYTES);
        for items in self.pack(room, budget, &mut flight.calls) {
            let name = ParcelId { slot, index: flight.parcels.len() as u32 };
            let header = Header { round, name, sequence: self.sequence, fraction };
            let parcel = Parcel::sign(&ledger.world, &self.identity, header, &items);
            self.sequence = self.sequence.wrapping_add(1);
            flight.parcels.push(parcel.hash);
            parcels.push(Arc::new(parcel));
        }
        self.flights.push_back(flight);
        let more = !(self.queue.is_empty() && self.changes.is_empty());
        self.floor = round + u64::from(more);
        self.waiting = more.then_some(((round, 0), false));
        parcels
    }

    /// Refuses all that waits, if the first of it has waited too long for room in a flooded world.
    /// No parcel that could still count has any of it.
    fn turn_away(&mut self, net: &mut Net, round: Round) {
        if self.queue.front().is_some_and(|call| round > call.round + LONGEST_WAIT_ROUNDS) {
            for call in self.queue.drain(..) {
                self.queue_bytes -= call.payload.len() + ITEM_OVERHEAD;
                let busy = Refused::Busy { retry_after: net.round * LONGEST_WAIT_ROUNDS as u32 };
                net.outputs
                    .extend(call.tickets.into_iter().map(|ticket| Output::Refused(ticket, busy)));
            }
        }
    }

    /// Fills up to `room` parcels and `budget` bytes with what waits, and moves the calls to
    /// `packed`. Every parcel but the last counts as full.
    fn pack(&mut self, room: usize, budget: usize, packed: &mut Vec<Call>) -> Vec<Vec<u8>> {
        let mut parcels = vec![Vec::new()];
        let free = |parcels: &[Vec<u8>]| ITEM_ROOM - parcels.last().map_or(0, Vec::len);
        let affords = |parcels: &[Vec<u8>], bytes: usize| {
            let unused = if bytes > free(parcels) && free(parcels) < ITEM_ROOM {
                0
            } else {
                free(parcels) + ENVELOPE_BYTES
            };
            parcels.len() * MAX_PARCEL_BYTES - unused + stamped_bytes(bytes - ITEM_OVERHEAD)
                <= budget
        };
        let write = |parcels: &mut Vec<Vec<u8>>, item: Item, bytes: usize| {
            if bytes > free(parcels) {
                parcels.push(Vec::new());
            }
            item.write(parcels.last_mut().expect("there is always one"));
        };
        while parcels.len() + usize::from(CHANGE_BYTES > free(&parcels))
            <= room.min(MAX_CHANGE_PARCELS)
            && let Some(change) = self
                .changes
                .pop_front_if(|change| affords(&parcels, pack(change).len() + ITEM_OVERHEAD))
        {
            write(&mut parcels, Item::Change(change), CHANGE_BYTES);
        }
        while let Some(call) = self.queue.front() {
            let mut pieces: Vec<&[u8]> = call.payload.chunks(ITEM_ROOM - ITEM_OVERHEAD).collect();
            let last = pieces.pop().unwrap_or_default();
            let first_bytes = (call.payload.len() + ITEM_OVERHEAD).min(ITEM_ROOM);
            let opens = pieces.len() + usize::from(first_bytes > free(&parcels));
            if parcels.len() + opens > room
                || !affords(&parcels, call.payload.len() + ITEM_OVERHEAD)
            {
                break;
            }
            for piece in pieces {
                write(&mut parcels, Item::Piece(piece), ITEM_ROOM);
                parcels.push(Vec::new());
            }
            write(&mut parcels, Item::Event(last, call.key), last.len() + ITEM_OVERHEAD);
            self.queue_bytes -= call.payload.len() + ITEM_OVERHEAD;
            packed.extend(self.queue.pop_front());
        }
        parcels.retain(|items| !items.is_empty());
        parcels
    }

    /// Learns what became of this peer's events in a round that `ledger` has just applied.
    pub fn sealed(&mut self, net: &mut Net, log: &mut Log, ledger: &Ledger, block: &Block) {
        self.keys.expire(block.round());
        let me = self.identity.id();
        let slot = ledger.roster.find(me).map(|(slot, _)| slot);
        let parcels = block.set.parcels();
        let start = parcels.partition_point(|parcel| Some(parcel.header.name.slot) < slot);
        let own = parcels
            .iter()
            .zip(block.counted.iter())
            .skip(start)
            .take_while(|(p, _)| p.author == me);
        let counted: Vec<Hash> =
            own.filter(|(_, counted)| **counted).map(|(p, _)| p.hash).collect();
        let mut receipts = Vec::new();
        if !counted.is_empty() {
            for (event, key) in
                block.events().iter().zip(block.keys.iter()).filter(|(e, _)| e.id.broadcaster == me)
            {
                if let Some(key) = *key {
                    self.keys.remember(KeyedEvent::new(key, event));
                }
                receipts.push(Receipt { id: event.id, position: event.position });
            }
        }
        let flight = self.flights.pop_front_if(|flight| flight.round == block.round());
        let Flight { parcels, mut calls, .. } =
            flight.unwrap_or(Flight { round: block.round(), parcels: vec![], calls: vec![] });
        if !parcels.starts_with(&counted) {
            // Sent before a restart, or by a copy of this peer: sequence numbers prove nothing now.
            self.queue.extend(calls);
            return self.give_up(net);
        }
        for (call, receipt) in calls.drain(..receipts.len()).zip(receipts) {
            for ticket in call.tickets {
                log.then(net, Output::Accepted(ticket, receipt));
            }
        }
        let pace = if parcels.len() < self.pace / 3 {
            self.pace - 1
        } else if counted.len() < parcels.len() {
            parcels.len() / 2
        } else {
            self.pace + PACE_STEP * usize::from(parcels.len() >= LEAST_PACE * 3 / 4)
        };
        self.pace = pace.clamp(LEAST_PACE, u8::MAX.into());
        if counted.len() < parcels.len() {
            self.restamp(net, block.round(), calls);
        }
    }

    /// Puts `calls` and every later flight back in the queue. The rounds of those flights must pass
    /// first, or their parcels could follow on from the new ones.
    fn restamp(&mut self, net: &mut Net, mut last: Round, mut calls: Vec<Call>) {
        for flight in self.flights.drain(..) {
            last = flight.round;
            calls.extend(flight.calls);
        }
        self.floor = self.floor.max(last + 1);
        net.counters.restamped_events += calls.len() as u64;
        for call in calls.into_iter().rev() {
            self.queue_bytes += call.payload.len() + ITEM_OVERHEAD;
            self.queue.push_front(call);
        }
        if !self.queue.is_empty() {
            self.waiting = Some(((last, 0), true));
        }
    }

    /// Ends every open call as unknown. Returns nothing to the queue.
    pub fn give_up(&mut self, net: &mut Net) {
        for Flight { round, calls, .. } in &self.flights {
            self.keys.abandoned.extend(calls.iter().filter_map(|call| Some((call.key?, *round))));
        }
        let stamped = self.flights.iter_mut().flat_map(|flight| flight.calls.drain(..));
        let tickets = stamped.chain(self.queue.drain(..)).flat_map(|call| call.tickets);
        net.outputs.extend(tickets.map(Output::Unknown));
        self.floor =
            self.floor.max(self.flights.back().map_or(Round(0), |flight| flight.round + 1));
        self.flights.clear();
        self.changes.clear();
        (self.queue_bytes, self.waiting) = (0, None);
    }
}
