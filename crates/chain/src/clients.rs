//! What the ledger keeps of clients. Keys cost nothing to make, so it keeps nothing for a client as such.
//!
//! It remembers the latest events that it has delivered, up to a fixed number, and its *horizon*: the last round
//! of which it has forgotten any. An event counts only if it is not remembered and its first round is past the
//! horizon. An earlier copy was delivered in that round or later, so no event counts twice.
//!
//! A retry from another device does not know its first round. So from version 2 on, a chosen key that is forgotten
//! within its life stays *spent* for the rest of that.

mod spent;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use self::spent::SpentKeys;
use crate::client_event::{Key, LIFE_ROUNDS};
use crate::types::codec::prefix;
use crate::types::{Event, EventId, LedgerVersion, PeerId, Position, Receipt, Round, Timestamp};

/// How many events are remembered for each kind of key.
pub const ROOM: usize = 1 << 16;
/// About what one takes of a checkpoint.
const ENTRY_BYTES: usize = 22;
/// Events are forgotten in about so many batches. A look-up searches each, and a round copies at most one.
const GENERATIONS: usize = 16;

/// The start of a hash of a client and a key. Two that match cost a refusal, once in 2⁴⁸ events.
pub(crate) type Name = [u8; 8];

pub(crate) fn name(client: PeerId, key: Key) -> Name {
    let mut bytes = [kind(key) as u8; 9];
    bytes[1..].copy_from_slice(&key.number().to_le_bytes());
    prefix(blake3::keyed_hash(&client.0, &bytes).as_bytes())
}

fn kind(key: Key) -> usize {
    matches!(key, Key::Chosen(_)).into()
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    name: Name,
    fingerprint: [u8; 4],
    timestamp: Timestamp,
    sequence: u32,
    position: Position,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Generation {
    /// By name.
    entries: Vec<Entry>,
    /// World time at its first event, and the round and the time of its last.
    since: u64,
    last: (Round, u64),
}

impl Generation {
    fn place(&self, name: Name) -> Result<usize, usize> {
        self.entries
            .binary_search_by_key(&u64::from_be_bytes(name), |it| u64::from_be_bytes(it.name))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Memory {
    /// Oldest first.
    generations: VecDeque<Arc<Generation>>,
    horizon: Round,
}

impl Memory {
    fn len(&self) -> usize {
        self.generations.iter().map(|it| it.entries.len()).sum()
    }

    fn add(&mut self, entry: Entry, now @ (_, time): (Round, u64), life: u64) {
        let is_closed = |it: &Arc<Generation>| {
            it.entries.len() >= ROOM / GENERATIONS
                || time.saturating_sub(it.since) > life / GENERATIONS as u64
        };
        if self.generations.back().is_none_or(is_closed) {
            self.generations.push_back(Generation { since: time, ..Default::default() }.into());
        }
        let newest = Arc::make_mut(self.generations.back_mut().expect("there is one by now"));
        let (Ok(place) | Err(place)) = newest.place(entry.name);
        newest.entries.insert(place, entry);
        newest.last = now;
    }

    /// Forgets the oldest generation, if that is due.
    fn forget(&mut self, time: u64, life: u64) -> Option<Arc<Generation>> {
        let all = self.len();
        let old = self.generations.pop_front_if(|it| {
            all - it.entries.len() >= ROOM || time.saturating_sub(it.last.1) > life
        });
        old.inspect(|it| self.horizon = it.last.0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clients {
    /// For fresh keys, and for chosen ones.
    memories: [Memory; 2],
    /// The bytes by which clients are ahead of a publisher's rate. Few can be, in a world of bounded capacity.
    excess: BTreeMap<PeerId, u64>,
    /// From version 2.
    #[serde(skip)]
    pub(crate) spent: SpentKeys,
}

impl Clients {
    /// The receipt of a client's event with this key, and the fingerprint of its contents, if that is remembered.
    pub fn receipt(&self, client: PeerId, key: Key) -> Option<(Receipt, [u8; 4])> {
        let (name, generations) = (name(client, key), &self.memories[kind(key)].generations);
        let Entry { fingerprint, timestamp, sequence, position, .. } =
            generations.iter().rev().find_map(|it| Some(it.entries[it.place(name).ok()?]))?;
        let id = EventId { timestamp, broadcaster: client, sequence: sequence.into() };
        Some((Receipt { id, position }, fingerprint))
    }

    /// A world time, in periods, that such an event is not before. It is exact unless rounds have ended early.
    pub fn time_of(&self, client: PeerId, key: Key) -> Option<u64> {
        let (name, generations) = (name(client, key), &self.memories[kind(key)].generations);
        generations.iter().rev().find_map(|it| {
            let round = Round(it.entries[it.place(name).ok()?].timestamp.0 >> 8);
            Some(it.last.1.saturating_sub(it.last.0.since(round)).max(it.since))
        })
    }

    /// Whether it remembers every event with this kind of key from a round on.
    pub fn remembers(&self, key: Key, from: Round) -> bool {
        self.memories[kind(key)].horizon < from.max(Round(1))
    }

    /// Whether this key of a client's is still honoured, although its event is forgotten.
    pub fn is_spent(&self, client: PeerId, key: Key) -> bool {
        matches!(key, Key::Chosen(_)) && self.spent.contains(name(client, key))
    }

    /// Whether it could honour another such key.
    pub(crate) fn has_room_for(&self, key: Key) -> bool {
        matches!(key, Key::Fresh(_)) || !self.spent.is_full()
    }

    /// About what it takes of a checkpoint.
    pub(crate) fn bytes(&self) -> u64 {
        let entries: usize = self.memories.iter().map(Memory::len).sum();
        (entries * ENTRY_BYTES) as u64 + self.spent.bytes()
    }

    /// Charges a client for an event, unless that would put it `most` bytes ahead of its rate.
    pub(crate) fn charge(&mut self, client: PeerId, bytes: u64, most: u64) -> bool {
        let excess = self.excess.entry(client).or_default();
        let fits = excess.saturating_add(bytes) <= most;
        *excess += if fits { bytes } else { 0 };
        fits
    }

    /// Remembers an event of this round and world time. Chosen keys have this `life`.
    pub(crate) fn add(&mut self, event: &Event, key: Key, now: (Round, u64), life: u64) {
        let entry = Entry {
            name: name(event.id.broadcaster, key),
            fingerprint: event.fingerprint(),
            timestamp: event.id.timestamp,
            sequence: event.id.sequence as u32,
            position: event.position,
        };
        self.memories[kind(key)].add(entry, now, [LIFE_ROUNDS, life][kind(key)]);
    }

    /// Ends a round at this world time. Each client has earned `rate` bytes.
    pub(crate) fn pass_round(&mut self, time: u64, life: u64, rate: u64, version: LedgerVersion) {
        let [fresh, chosen] = &mut self.memories;
        while fresh.forget(time, LIFE_ROUNDS).is_some() {}
        while let Some(old) = chosen.forget(time, life) {
            if version >= LedgerVersion::V2 {
                self.spent.add(old.entries.iter().map(|it| it.name), old.last.1, life);
            }
        }
        self.spent.forget(time, life);
        self.excess.retain(|_, bytes| {
            *bytes = bytes.saturating_sub(rate);
            *bytes > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::codec::pack;

    #[test]
    fn any_number_of_strangers_take_bounded_room_and_none_is_forgotten_unnoticed() {
        let stranger = |number: u64| PeerId(blake3::hash(&number.to_le_bytes()).into());
        let (mut clients, key, round) =
            (Clients::default(), Key::Chosen(7), |it| Round(1 + it / 500));
        for number in 0..100_000 {
            let id =
                EventId { timestamp: Timestamp(0), broadcaster: stranger(number), sequence: 0 };
            let event = Event { position: Position(number), id, topic: None, payload: "".into() };
            clients.add(&event, key, (round(number), round(number).0), 6000);
            clients.pass_round(round(number).0, 6000, 1, LedgerVersion::V1);
        }
        assert!(pack(&clients).len() < ROOM * ENTRY_BYTES);
        for number in 0..100_000 {
            let position = clients.receipt(stranger(number), key).map(|it| it.0.position.0);
            let may_be_forgotten =
                !clients.remembers(key, round(number)) && number < 100_000 - ROOM as u64;
            assert!(position.map_or(may_be_forgotten, |it| it == number), "{number}");
        }
    }
}
