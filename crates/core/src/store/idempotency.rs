//! The idempotency keys of this peer's delivered events.
//!
//! A key's hash travels in the event, so the sealed history itself says which keys were delivered.
//! A peer with an old disk relearns its keys as it catches up.
//!
//! A peer that skips history past retention cannot. So a key is also noted before its event is sent,
//! and if such a peer never learns what became of it, a retry is answered "unknown".

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::types::codec::prefix;
use crate::types::{Event, EventId, PeerId, Position, Receipt, Refused, Round, Timestamp, World};

/// A key is remembered for this long after its event was stamped, in the world's time...
const WINDOW_MS: u64 = 10 * 60 * 1000;
/// ...or until this peer has published this many more.
const MAX_KEYS: usize = 1 << 17;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Remembered {
    key: u64,
    /// The start of the payload's hash.
    payload: [u8; 4],
    timestamp: Timestamp,
    sequence: u32,
    position: Position,
}

/// The key of a call that is not known to have been delivered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct OpenKey {
    pub key: u64,
    called: Round,
    /// The peer has skipped rounds that may have delivered it.
    pub lost: bool,
}

pub(crate) struct IdempotencyKeys {
    me: PeerId,
    window_rounds: u64,
    /// Oldest first, so by position.
    remembered: VecDeque<Remembered>,
    positions: BTreeMap<u64, Position>,
    pub open: BTreeMap<u64, OpenKey>,
}

fn fingerprint(payload: &[u8]) -> [u8; 4] {
    prefix(blake3::hash(payload).as_bytes())
}

impl IdempotencyKeys {
    pub fn new(me: PeerId, world: &World) -> Self {
        let window_rounds = WINDOW_MS / u64::from(world.round_ms.max(1));
        Self {
            me,
            window_rounds,
            remembered: VecDeque::new(),
            positions: BTreeMap::new(),
            open: BTreeMap::new(),
        }
    }

    pub fn hash(&self, key: &[u8]) -> u64 {
        u64::from_le_bytes(prefix(blake3::keyed_hash(&self.me.0, key).as_bytes()))
    }

    pub fn saved(&self) -> Vec<Remembered> {
        self.remembered.iter().copied().collect()
    }

    pub fn restore(&mut self, entry: Remembered) {
        self.positions.insert(entry.key, entry.position);
        self.remembered.push_back(entry);
    }

    /// Opens the key of a new call. The call must wait until this is in the log.
    pub fn open(&mut self, key: u64, called: Round) -> OpenKey {
        *self.open.entry(key).insert_entry(OpenKey { key, called, lost: false }).get()
    }

    /// Opens a key from the log again, unless the log shows that it was delivered.
    pub fn reopen(&mut self, open: OpenKey) {
        if !self.positions.contains_key(&open.key) {
            self.open.insert(open.key, open);
        }
    }

    pub fn remember(&mut self, key: u64, event: &Event) {
        self.open.remove(&key);
        let (payload, sequence) = (fingerprint(&event.payload), event.id.sequence as u32);
        self.restore(Remembered {
            key,
            payload,
            timestamp: event.id.timestamp,
            sequence,
            position: event.position,
        });
    }

    pub fn expire(&mut self, head: Round) {
        self.open.retain(|_, open| head <= open.called + self.window_rounds);
        let oldest = Timestamp((head - self.window_rounds).0 << 8);
        while let full = self.remembered.len() > MAX_KEYS
            && let Some(old) = self.remembered.pop_front_if(|old| full || old.timestamp < oldest)
        {
            if self.positions.get(&old.key) == Some(&old.position) {
                self.positions.remove(&old.key);
            }
        }
    }

    /// The answer that the first call with this key got, if it was delivered.
    pub fn receipt(&self, key: u64, payload: &[u8]) -> Option<Result<Receipt, Refused>> {
        let position = *self.positions.get(&key)?;
        let entry =
            self.remembered.get(self.remembered.partition_point(|e| e.position < position))?;
        let id = EventId {
            timestamp: entry.timestamp,
            broadcaster: self.me,
            sequence: entry.sequence.into(),
        };
        Some(
            (entry.payload == fingerprint(payload))
                .then_some(Receipt { id, position })
                .ok_or(Refused::KeyReused),
        )
    }
}
