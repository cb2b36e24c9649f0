//! What the world remembers of idempotency keys, for a publisher that skips the rounds that held them.
//!
//! Every key of the last ten minutes would make a checkpoint fifteen times larger. The ledger keeps
//! only each publisher's keys from the last [`WINDOW`] rounds in which it used any. No peer stamps
//! further ahead than that, so these are all that an intact log can lack. The ledger also says how
//! far it has forgotten, so a peer with an older log knows that it must replay history for the rest.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::block::Block;
use crate::params::WINDOW;
use crate::types::codec::prefix;
use crate::types::{Event, PeerId, Position, Round, Timestamp, World};

/// A key is honoured for at least this long after its event was stamped, in the world's time.
pub const KEY_LIFE_MS: u64 = 10 * 60 * 1000;
/// While there are no more publishers than this, none is forgotten, however long it stays away.
const FEW_PUBLISHERS: usize = 1024;
/// The ledger has room for this many keys, and some more for each member. The reference workload,
/// with a key on every event, needs less than half of that.
const ROOM: usize = 8192;
const ROOM_PER_MEMBER: usize = 4;

/// A delivered event that had a key.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyedEvent {
    pub key: u64,
    /// The start of the payload's hash.
    pub payload: [u8; 4],
    pub timestamp: Timestamp,
    pub sequence: u32,
    pub position: Position,
    /// World time at the end of its round, in rounds. Rounds that clocks jump over must not age a key.
    pub time: u64,
}

impl KeyedEvent {
    pub fn new(key: u64, event: &Event, block: &Block) -> Self {
        let Event { id, position, .. } = *event;
        let (payload, sequence) = (event.fingerprint(), id.sequence as u32);
        Self { key, payload, timestamp: id.timestamp, sequence, position, time: block.time().end }
    }

    fn horizon(&self) -> Horizon {
        (self.position, self.round(), self.time)
    }

    pub fn round(&self) -> Round {
        Round(self.timestamp.0 >> 8)
    }
}

/// What an event carries of its publisher's idempotency key. Those of a run of numbered keys lie side by side.
pub fn hash(publisher: PeerId, key: &[u8]) -> u64 {
    let (name, number) = numbered(key).unwrap_or((key, 0));
    let hash = u64::from_le_bytes(prefix(blake3::keyed_hash(&publisher.0, name).as_bytes()));
    hash.wrapping_add(number)
}

/// The run and the number of a numbered key. Each number has one spelling.
pub fn numbered(key: &[u8]) -> Option<(&[u8], u64)> {
    let (run, digits) = str::from_utf8(key).ok()?.strip_prefix("seq.")?.split_once('.')?;
    let number = digits.parse().ok().filter(|it: &u64| it.to_string() == digits)?;
    let is_run = run.len() == 32 && run.bytes().all(|it| it.is_ascii_hexdigit());
    is_run.then_some((&key[..key.len() - digits.len()], number))
}

/// For how many rounds a key is honoured.
pub fn key_life(world: &World) -> u64 {
    KEY_LIFE_MS / u64::from(world.round_ms.max(1))
}

/// The position, round and world time of the latest keyed event that has been forgotten.
pub(crate) type Horizon = (Position, Round, u64);

/// One publisher's latest keyed events, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Trail {
    events: Vec<KeyedEvent>,
    horizon: Horizon,
}

impl Trail {
    fn forget(self: &mut Arc<Self>, count: usize) {
        if count > 0 {
            let Self { events, horizon } = Arc::make_mut(self);
            *horizon = events[count - 1].horizon();
            *events = events.split_off(count);
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecentKeys {
    life_rounds: u32,
    /// By the start of the publisher's key. They outlast its place on the roster.
    trails: BTreeMap<[u8; 16], Arc<Trail>>,
    /// That of the trails which have been dropped whole.
    horizon: Horizon,
}

impl RecentKeys {
    pub fn new(world: &World) -> Self {
        let life_rounds = key_life(world) as u32;
        Self { life_rounds, trails: BTreeMap::new(), horizon: Horizon::default() }
    }

    /// Notes that the events up to a position are another world's. Their keys are unknown, and not honoured.
    pub(crate) fn begin_after(&mut self, position: Position) {
        self.horizon.0 = position;
    }

    pub fn life(&self) -> u64 {
        self.life_rounds.into()
    }

    /// Every keyed event of a publisher that is past the horizon, and that horizon.
    pub fn of(&self, publisher: PeerId) -> (&[KeyedEvent], Horizon) {
        let trail = self.trails.get(&prefix(&publisher.0));
        trail.map_or((&[], self.horizon), |it| (&it.events, it.horizon.max(self.horizon)))
    }

    pub fn add(&mut self, block: &Block, is_member: impl Fn(&PeerId) -> bool) {
        for (event, key) in block.events().iter().zip(block.keys.iter()) {
            if let Some(key) = key.filter(|_| is_member(&event.id.broadcaster)) {
                let trail = self.trails.entry(prefix(&event.id.broadcaster.0)).or_default();
                Arc::make_mut(trail).events.push(KeyedEvent::new(key, event, block));
            }
        }
    }

    /// Forgets what no intact log lacks. If too much is left, the longest trails are cut.
    pub fn trim(&mut self, time: u64, members: usize) {
        let (is_crowded, life) = (self.trails.len() > FEW_PUBLISHERS, self.life());
        self.trails.retain(|_, trail| {
            let Some(&last) = trail.events.last() else { return false };
            trail.forget(trail.events.partition_point(|it| it.round() + WINDOW <= last.round()));
            let stays = !is_crowded || time < last.time + life;
            if !stays {
                self.horizon = self.horizon.max(last.horizon());
            }
            stays
        });
        let mut most = ROOM + ROOM_PER_MEMBER * members;
        let (room, trails) = (most, self.trails.values());
        while most > 1 && trails.clone().map(|it| it.events.len().min(most)).sum::<usize>() > room {
            most /= 2;
        }
        self.trails.values_mut().for_each(|it| it.forget(it.events.len().saturating_sub(most)));
    }
}
