//! What the layer keeps beside the game's state. It is in every snapshot, so it is the same at every peer.
//!
//! Each player's last move is here, and not in the peer's idempotency keys, which last for ten minutes. So a
//! player who returns after any time can tell which of its moves had their turn, and a second copy of a
//! move never counts.
//!
//! The layer's own rules have two *editions*. A game begins in the first, whose snapshots lack the runs of turns, the
//! tallies and the certificates' dates. It moves to the second at the first event that is marked so, and a session
//! marks one only once the ledger's version has shut out every peer that knows only the first.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::{Certificate, Date, PeerId, Position, Revocation};
use murmuration_client::showdown::Showdown;
use serde::{Deserialize, Serialize};

use crate::GameError;
use crate::bids::Bids;
use crate::context::{Terms, Wish};
use crate::turns::Turns;

const PREFIX: &[u8] = b"murmuration game 1\n";
/// Stands in for a snapshot's version in the second edition, so that a game of the first says that it needs an update.
const SECOND_EDITION: u32 = u32::MAX;
/// A busy world takes its snapshots at multiples of this position.
pub const SNAPSHOT_STEP: u64 = 500;
/// A slow world takes one after this long, for each MiB of state. A guess: it bounds the wait of a peer
/// that needs the next snapshot, and costs a script about a thousandth of its time.
const SNAPSHOT_MS_PER_MIB: u64 = 60_000;
/// About what the log takes for an event besides its payload.
const EVENT_BYTES: u64 = 64;

/// A timer's time in milliseconds, and then its place among all that were ever set.
pub(crate) type TimerId = (u64, u64);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Record {
    #[serde(skip)]
    pub version: u32,
    #[serde(skip)]
    pub is_second_edition: bool,
    pub position: Position,
    /// The time of the last position or timer.
    pub time_ms: u64,
    pub timers: BTreeMap<TimerId, Timer>,
    timers_set: u64,
    pub players: BTreeMap<PeerId, Turns>,
    /// The keys whose accounts have names.
    pub accounts: BTreeMap<PeerId, String>,
    /// The owner's latest word on each key that has had an account.
    #[serde(skip)]
    pub standings: BTreeMap<PeerId, Standing>,
    /// Those of each open showdown, by the timer that ends it.
    #[serde(skip)]
    pub bids: BTreeMap<TimerId, Bids>,
    #[serde(skip)]
    since_snapshot: SinceSnapshot,
}

/// A certificate's date, or a ban's. Of two, the greater counts.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub issued: Date,
    pub is_ban: bool,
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

impl From<&Certificate> for Standing {
    fn from(it: &Certificate) -> Self {
        Self { issued: it.validity.issued, is_ban: false }
    }
}

impl From<&Revocation> for Standing {
    fn from(it: &Revocation) -> Self {
        Self { issued: it.issued, is_ban: true }
    }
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

    /// Whether a ban has voided the account that this key still has.
    pub fn has_void_account(&self, player: PeerId) -> bool {
        self.standings.get(&player).is_some_and(|it| it.is_ban)
            && self.accounts.contains_key(&player)
    }

    /// Whether a certificate or a ban of this key is later than all that the game has been shown.
    pub fn is_news(&self, player: PeerId, standing: Standing) -> bool {
        self.standings.get(&player).is_none_or(|it| *it < standing)
    }

    /// Whether a ban would void an account.
    pub fn needs(&self, ban: &Revocation) -> bool {
        self.accounts.contains_key(&ban.player) && self.is_news(ban.player, ban.into())
    }

    /// The number of a player's last move, or zero.
    #[cfg(feature = "member")]
    pub fn last_move(&self, player: PeerId) -> u64 {
        self.players.get(&player).map_or(0, Turns::last)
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
        let bytes = if self.is_second_edition {
            let runs = Vec::from_iter(self.players.values().map(|it| &it.runs));
            let more = (self.version, runs, &self.standings, &self.bids);
            postcard::to_extend(&(SECOND_EDITION, self, more), PREFIX.to_vec())
        } else {
            postcard::to_extend(&(self.version, self), PREFIX.to_vec())
        };
        bytes.expect("plain data always encodes")
    }

    fn decode(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let ((version, mut record), mut rest): ((u32, Self), _) =
            postcard::take_from_bytes(bytes.strip_prefix(PREFIX)?).ok()?;
        (record.version, record.is_second_edition) = (version, version == SECOND_EDITION);
        if record.is_second_edition {
            let runs: Vec<_>;
            ((record.version, runs, record.standings, record.bids), rest) =
                postcard::take_from_bytes(rest).ok()?;
            record.players.values_mut().zip(runs).for_each(|(turns, runs)| turns.runs = runs);
        } else {
            record.players.values_mut().for_each(Turns::forget_runs);
        }
        Some((record, rest))
    }

    /// From here on snapshots have the runs, so every game first forgets those that it alone may know.
    pub fn begin_second_edition(&mut self) {
        self.is_second_edition = true;
        self.players.values_mut().for_each(Turns::forget_runs);
    }

    /// The record in a snapshot, and the game's own part.
    pub fn restore(snapshot: &[u8]) -> Result<(Self, &[u8]), GameError> {
        let other = || {
            GameError::Broken("cannot load this world's snapshot, which another game made".into())
        };
        let (mut record, state) = Self::decode(snapshot).ok_or_else(other)?;
        record.count_from(snapshot);
        Ok((record, state))
    }

    pub fn count_from(&mut self, snapshot: &[u8]) {
        let its_bytes = (snapshot.len() as u64).next_power_of_two();
        self.since_snapshot = SinceSnapshot { its_time_ms: self.time_ms, its_bytes, log_bytes: 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::envelope::Turn;

    #[test]
    fn a_snapshots_bytes_are_pinned() {
        let mut record = Record::new(2);
        record.pass(Position(1), 5, 0);
        let showdown = Some(Terms { name: "a".into(), reveal_ms: 4, players: [].into() });
        record.set_timer(Wish { after_ms: 3, showdown }, "7".into());
        let turns = record.players.entry(PeerId([1; 32])).or_default();
        turns.admit(Turn { number: 9, follows: 0, unsettled: 8 });
        turns.refuse("no");
        let timer = b"\x02\x01\x05\x01\x0c\x00\x017\x01\x01a\x04\x00\x01\x01\x01";
        let pinned =
            [PREFIX, timer, &[1; 32], b"\x09\x08\x01\x09\x01\x02no\x00", b"state"].concat();
        assert_eq!(record.snapshot(b"state"), pinned);
        let (mut read, state) = Record::restore(&pinned).unwrap();
        assert_eq!(read.snapshot(state), pinned);
    }
}
