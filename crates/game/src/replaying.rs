//! The moves that a rescue plays again, between its base and its own event.
//!
//! Their players have long had outcomes, and send none of them again. So from ABI 2 on the allowances put none off, as
//! far as the rescue's *spare* steps go. And a plain move that was sent again, because the earlier rules did put it
//! off, has one turn. A rescue by the very same module needs none of this, and gives every move the outcome that it had.

use bytes::Bytes;
use murmuration_chain::types::{Event, MAX_PAYLOAD_BYTES, Position, World};
use serde::{Deserialize, Serialize};

use crate::envelope::{MAX_MOVE_BYTES, Turn};
use crate::record::{Kind, Record, key};
use crate::replica::Replica;
use crate::terms::Terms;
use crate::turns::{Fate, Turns, lap_past};

/// About ten minutes of one core. A cheater's endless moves are played again too, so there must be an end.
const SPARE_STEPS: u64 = 3_000_000_000_000;
/// A caller can go on with a move's tries for as long as its key lasts, which is ten minutes.
const TRIES_LAST_MS: u64 = 3_600_000;
/// A later try ends in this, and a space or a tab for each bit of the first one's position. That is still the same JSON.
const MARK: u8 = b'\r';
const MARK_BYTES: usize = MAX_PAYLOAD_BYTES - MAX_MOVE_BYTES;

/// The rules under which the moves were first played.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Era {
    /// They had no allowances, so no move was sent again for lack of steps.
    Native,
    /// They may have had ABI 1, and daemons that knew no later one marked no try.
    Unmarked,
    Marked,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Replaying {
    serial: u64,
    spare_steps: u64,
    era: Era,
    /// The time of the rescue's event, once that has come.
    ended_ms: Option<u64>,
}

/// Another try of a plain move that was put off at the position `first`.
pub fn try_again(json: &[u8], first: Position) -> Bytes {
    let bits = (0..MARK_BYTES - 1).map(|it| if first.0 >> it & 1 == 0 { b' ' } else { b'\t' });
    let mark = has_room(json).then(|| [MARK].into_iter().chain(bits));
    json.iter().copied().chain(mark.into_iter().flatten()).collect()
}

fn has_room(json: &[u8]) -> bool {
    json.len() + MARK_BYTES <= MAX_PAYLOAD_BYTES
}

fn marked_position(payload: &[u8]) -> Option<Position> {
    let [MARK, bits @ ..] = payload.last_chunk::<MARK_BYTES>()? else { return None };
    let add = |all: u64, bit: &u8| Some(all << 1 | b" \t".iter().position(|it| it == bit)? as u64);
    bits.iter().rev().try_fold(0, add).map(Position)
}

/// The key under which all tries of a plain move are known to have had their turn.
fn turn_key(event: &Event) -> Vec<u8> {
    let first = marked_position(&event.payload).unwrap_or(event.position);
    key(Kind::HadTurn, &[&event.id.broadcaster.0, &first.0.to_be_bytes()])
}

impl Record {
    fn replaying(&self) -> Option<Replaying> {
        self.get(&key(Kind::Replaying, &[]))
    }

    fn put_replaying(&mut self, it: &Replaying) {
        self.put(&key(Kind::Replaying, &[]), it);
    }
}

impl Replica {
    /// A rescue has just given it other rules.
    pub fn begin_replay(&mut self, serial: u64, era: Era) {
        if self.record.abi() >= 2 {
            let spare_steps = SPARE_STEPS / self.head.pools.share.of_bursts();
            self.record.put_replaying(&Replaying { serial, spare_steps, era, ended_ms: None });
        }
    }

    /// Takes an activation's event, which may be the rescue's own or a later one.
    pub fn end_replay(&mut self, world: &World, payload: &Bytes) {
        let is_over = |it: &Replaying| {
            Terms::in_event(world, (payload, self.head.history), it.serial - 1).is_some()
        };
        if let Some(it) = self.replay().filter(is_over) {
            self.record.put_replaying(&Replaying { ended_ms: Some(self.head.time_ms), ..it });
        }
    }

    /// There is one while moves are played again.
    pub fn replay(&self) -> Option<Replaying> {
        self.record.replaying().filter(|it| it.ended_ms.is_none())
    }

    /// Takes the steps that a move has used beyond what the pools offered.
    pub fn spend_spare(&mut self, steps: u64) {
        if let Some(replay) = self.replay().filter(|_| steps > 0) {
            let spare_steps = replay.spare_steps.saturating_sub(steps);
            self.record.put_replaying(&Replaying { spare_steps, ..replay });
        }
    }

    /// The turn that a session's move has now, if any.
    ///
    /// A move that was put off may have been overtaken by another device's, and sent again in a later lap. A rescue
    /// changes which of those come first. So it goes by each move's identity, and gives that the next number there is.
    pub fn turn_for(&self, turns: &Turns, turn: Turn) -> Option<Turn> {
        let is_recent = |it: &Replaying| it.era != Era::Native && !it.is_past(self.head.time_ms);
        let usual = turn.is_next_after(turns.last()).then_some(turn);
        let Some(replay) = self.record.replaying().filter(is_recent) else { return usual };
        let has_had_turn = |number| !matches!(turns.fate(number), Fate::Open | Fate::Overtaken);
        if has_had_turn(turn.number) {
            return None;
        } else if replay.ended_ms.is_some() {
            return usual;
        }
        let number = lap_past(turn.number, turns.last())?;
        let unsettled = number - (turn.number - turn.unsettled);
        (turn.follows == 0 || has_had_turn(turn.follows)).then_some(Turn {
            number,
            follows: 0,
            unsettled,
        })
    }

    /// Whether a plain move is another try of one that a rescue has given its turn.
    pub fn has_had_turn(&mut self, event: &Event) -> bool {
        let Some(replay) = self.record.replaying() else { return false };
        if replay.is_past(self.head.time_ms) {
            self.record.0.delete(&key(Kind::Replaying, &[]));
            self.record.0.delete_prefix(&key(Kind::HadTurn, &[]));
        }
        self.record.0.get(&turn_key(event)).is_some()
    }

    pub fn note_turn(&mut self, event: &Event) {
        self.record.0.put(&turn_key(event), &[]);
    }
}

impl Replaying {
    /// Whether no more tries of its moves can come.
    fn is_past(&self, time_ms: u64) -> bool {
        self.ended_ms.is_some_and(|it| time_ms > it.saturating_add(TRIES_LAST_MS))
    }

    /// Whether a move has all the steps that a rule may take. Each try of a `plain` one that has no marks would count.
    pub fn spares(&self, plain: Option<&Bytes>) -> bool {
        let is_marked = |it: &Bytes| marked_position(it).is_some() || has_room(it);
        self.spare_steps > 0 && plain.is_none_or(|it| self.era != Era::Unmarked && is_marked(it))
    }
}
