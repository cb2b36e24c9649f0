//! What the layer keeps beside the game's state. It is in every snapshot, so it is the same at every peer.
//!
//! Each player's last move is here, and not in the peer's idempotency keys, which last for ten minutes. So a
//! player who returns after any time can tell which of its moves had their turn, and a second copy of a
//! move never counts.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::{PeerId, Position};
use murmuration_client::showdown::Showdown;
use serde::{Deserialize, Serialize};

use crate::context::{Terms, Wish};
use crate::envelope::Turn;
use crate::{GameError, Outcome};

const PREFIX: &[u8] = b"murmuration game 1\n";
/// A busy world takes its snapshots at multiples of this position.
pub const SNAPSHOT_STEP: u64 = 500;
/// A slow world takes one after this long, for each MiB of state. A guess: it bounds the wait of a peer
/// that needs the next snapshot, and costs a script about a thousandth of its time.
const SNAPSHOT_MS_PER_MIB: u64 = 60_000;
/// About what the log takes for an event besides its payload.
const EVENT_BYTES: u64 = 64;
/// The most moves that a player has on their way. It is two seconds of a whole world's traffic.
pub(crate) const WINDOW: usize = 4096;
/// Only a player's latest refusals keep their reasons, so that nobody can bloat the snapshots.
const REASONS_KEPT: usize = 16;

/// A timer's time in milliseconds, and then its place among all that were ever set.
pub(crate) type TimerId = (u64, u64);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub version: u32,
    pub position: Position,
    /// The time of the last position or timer.
    pub time_ms: u64,
    pub timers: BTreeMap<TimerId, Timer>,
    timers_set: u64,
    pub players: BTreeMap<PeerId, Turns>,
    /// The keys whose accounts have names.
    pub accounts: BTreeMap<PeerId, String>,
    #[serde(skip)]
    since_snapshot: SinceSnapshot,
}

#[derive(Default)]
struct SinceSnapshot {
    its_time_ms: u64,
    /// Rounded up, so that a game that has drifted a little still takes its snapshots where the others do.
    its_bytes: u64,
    log_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Timer {
    pub json: Bytes,
    /// The showdown that it ends, and the position that opened that.
    showdown: Option<(Terms, Position)>,
}

/// One player's moves.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Turns {
    pub last: u64,
    /// Each move from this one to the last was taken, unless it is among the `refused`.
    known_from: u64,
    refused: VecDeque<(u64, Option<String>)>,
}

impl Record {
    pub fn new(version: u32) -> Self {
        Self { version, ..Self::default() }
    }

    pub fn pass(&mut self, position: Position, time_ms: u64, payload_bytes: usize) {
        assert_eq!(position, self.position + 1, "a stream has no holes");
        (self.position, self.time_ms) = (position, time_ms);
        self.since_snapshot.log_bytes += EVENT_BYTES + payload_bytes as u64;
    }

    pub fn account(&self, player: PeerId) -> String {
        self.accounts.get(&player).cloned().unwrap_or_else(|| player.to_string())
    }

    /// The number of a player's last move, or zero.
    pub fn last_move(&self, player: PeerId) -> u64 {
        self.players.get(&player).map_or(0, |it| it.last)
    }

    pub fn set_timer(&mut self, Wish { after_ms, showdown }: Wish, json: Bytes) -> TimerId {
        let showdown = showdown.map(|it| Terms { reveal_ms: it.reveal_ms.max(1), ..it });
        let delay = after_ms.max(1).saturating_add(showdown.as_ref().map_or(0, |it| it.reveal_ms));
        let id = (self.time_ms.saturating_add(delay), self.timers_set);
        self.timers_set += 1;
        self.timers.insert(id, Timer { json, showdown: showdown.map(|it| (it, self.position)) });
        id
    }

    /// The showdown that a timer ends.
    pub fn showdown(&self, id: TimerId) -> Option<Showdown> {
        let (Terms { name, reveal_ms, players }, after) = self.timers.get(&id)?.showdown.clone()?;
        let [commit_by, reveal_by] =
            [id.0.saturating_sub(reveal_ms), id.0].map(Duration::from_millis);
        Some(Showdown { name, after, commit_by, reveal_by, players })
    }

    /// The first showdown of this name that still takes commitments.
    pub fn open_showdown(
        &self,
        name: &str,
        now: Duration,
    ) -> Result<(TimerId, Showdown), GameError> {
        let mut all = self.timers.keys().filter_map(|&id| Some((id, self.showdown(id)?)));
        let none = || GameError::BadRequest(format!("no showdown named {name:?} is open"));
        all.find(|(_, it)| it.name == name && now < it.commit_by).ok_or_else(none)
    }

    /// A snapshot is due once the log has grown by as much as the last one took. So snapshots cost each move
    /// the same, however large the state is.
    pub fn is_snapshot_due(&self) -> bool {
        let SinceSnapshot { its_time_ms, its_bytes, log_bytes } = self.since_snapshot;
        (self.position.0.is_multiple_of(SNAPSHOT_STEP) && log_bytes >= its_bytes)
            || self.time_ms.saturating_sub(its_time_ms)
                >= SNAPSHOT_MS_PER_MIB * (its_bytes >> 20).max(1)
    }

    pub fn snapshot(&mut self, state: &[u8]) -> Bytes {
        let mut bytes = self.encode();
        bytes.extend_from_slice(state);
        self.count_from(&bytes);
        bytes.into()
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, PREFIX.to_vec()).expect("plain data always encodes")
    }

    /// The record in a snapshot, and the game's own part.
    pub fn restore(snapshot: &[u8]) -> Result<(Self, &[u8]), GameError> {
        let parts = snapshot.strip_prefix(PREFIX).and_then(|it| postcard::take_from_bytes(it).ok());
        let other = || {
            GameError::Broken("cannot load this world's snapshot, which another game made".into())
        };
        let (mut record, state): (Self, _) = parts.ok_or_else(other)?;
        record.count_from(snapshot);
        Ok((record, state))
    }

    pub fn count_from(&mut self, snapshot: &[u8]) {
        let its_bytes = (snapshot.len() as u64).next_power_of_two();
        self.since_snapshot = SinceSnapshot { its_time_ms: self.time_ms, its_bytes, log_bytes: 0 };
    }
}

impl Turns {
    /// Gives a move its turn, unless it has had one or has overtaken an earlier move.
    pub fn admit(&mut self, turn: Turn) -> bool {
        if !turn.is_next_after(self.last) {
            return false;
        }
        self.last = turn.number;
        self.forget_before(turn.unsettled);
        true
    }

    /// Notes that the last move was refused.
    pub fn refuse(&mut self, reason: &str) {
        self.refused.push_back((self.last, Some(reason.to_owned())));
        if let Some(older) = self.refused.iter_mut().nth_back(REASONS_KEPT) {
            older.1 = None;
        }
        if self.refused.len() > WINDOW {
            self.forget_before(self.refused[1].0);
        }
    }

    fn forget_before(&mut self, number: u64) {
        self.known_from = self.known_from.max(number);
        while self.refused.pop_front_if(|it| it.0 < number).is_some() {}
    }

    /// What became of a move, if it has had its turn.
    pub fn outcome(&self, number: u64) -> Option<Outcome> {
        (number <= self.last).then(|| match self.refused.binary_search_by_key(&number, |it| it.0) {
            Ok(index) => Outcome::Illegal(
                self.refused[index].1.as_deref().unwrap_or("the rules refused it").into(),
            ),
            Err(_) if number < self.known_from => Outcome::Forgotten,
            Err(_) => Outcome::Taken,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn turn(number: u64, follows: u64, unsettled: u64) -> Turn {
        Turn { number, follows, unsettled }
    }

    #[test]
    fn a_move_has_one_turn_and_only_after_the_one_before_it() {
        let mut turns = Turns::default();
        let sent = [
            turn(6, 5, 5),
            turn(5, 0, 5),
            turn(5, 0, 5),
            turn(9, 6, 5),
            turn(6, 5, 5),
            turn(9, 0, 9),
        ];
        assert_eq!(sent.map(|it| turns.admit(it)), [false, true, false, false, true, true]);
        let outcomes = [6, 9, 10].map(|it| turns.outcome(it));
        assert_eq!(outcomes, [Some(Outcome::Forgotten), Some(Outcome::Taken), None]);
    }

    #[test]
    fn a_player_who_never_settles_takes_bounded_room_and_gets_no_wrong_outcome() {
        let (mut turns, last) = (Turns::default(), 3 * WINDOW as u64);
        for number in 1..=last {
            assert!(turns.admit(turn(number, 0, 1)));
            turns.refuse(&"x".repeat(200));
        }
        assert!(postcard::to_stdvec(&turns).unwrap().len() < 20_000);
        assert_eq!(turns.outcome(last - WINDOW as u64), Some(Outcome::Forgotten));
        assert!(matches!(turns.outcome(last + 1 - WINDOW as u64), Some(Outcome::Illegal(_))));
    }

    #[test]
    fn a_snapshots_bytes_are_pinned() {
        let mut record = Record::new(2);
        record.pass(Position(1), 5, 0);
        let showdown = Some(Terms { name: "a".into(), reveal_ms: 4, players: [].into() });
        record.set_timer(Wish { after_ms: 3, showdown }, "7".into());
        let turns = record.players.entry(PeerId([1; 32])).or_default();
        turns.admit(turn(9, 0, 8));
        turns.refuse("no");
        let timer = b"\x02\x01\x05\x01\x0c\x00\x017\x01\x01a\x04\x00\x01\x01\x01";
        let pinned =
            [PREFIX, timer, &[1; 32], b"\x09\x08\x01\x09\x01\x02no\x00", b"state"].concat();
        assert_eq!(record.snapshot(b"state"), pinned);
        let (mut read, state) = Record::restore(&pinned).unwrap();
        assert_eq!(read.snapshot(state), pinned);
    }
}
