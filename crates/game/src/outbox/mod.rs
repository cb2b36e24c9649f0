//! The player's moves that have no outcome yet, and their bytes.
//!
//! Losing the end of those may lose a move, but doubles none: only a move's number could do that, by changing, and
//! numbers are given either as a move is written or in a rewrite.

#[cfg(feature = "member")]
mod file;

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{Body, Turn, wrap};
use crate::record::{Turns, WINDOW};
use crate::{GameError, MoveId, News};

const PREFIX: &[u8] = b"murmuration outbox 1\n";
pub(crate) const MAX_WAITING: usize = 65_536;

#[derive(Serialize, Deserialize)]
enum Entry {
    /// A move and its number, which is zero if it has none yet.
    Move(u64, Body),
    SettledThrough(u64),
}

pub(crate) struct Waiting {
    pub id: MoveId,
    pub number: u64,
    pub body: Body,
}

/// Where an outbox is written as it changes.
trait Shelf: Send + Sync {
    /// Adds to the end. Returns false if the whole must be written first.
    fn append(&mut self, bytes: &[u8]) -> Result<bool, GameError>;

    /// Replaces the whole, durably.
    fn rewrite(&mut self, bytes: &[u8]) -> Result<(), GameError>;
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub moves: VecDeque<Waiting>,
    /// With none, its owner [takes](Self::take_changed) the bytes.
    shelf: Option<Box<dyn Shelf>>,
    has_changed: bool,
    settled: u64,
    /// What the file says of `settled`.
    noted: u64,
    /// There is none until the game has caught up once.
    next_number: Option<u64>,
    next_id: u64,
}

impl Outbox {
    /// The outbox in some bytes, and whether all of those could be read.
    pub fn read(bytes: &[u8]) -> Result<(Self, bool), &'static str> {
        let mut rest =
            bytes.strip_prefix(PREFIX).ok_or("it is damaged, or a later version wrote it")?;
        let mut outbox = Self::default();
        while let Some(entry) = read_entry(&mut rest) {
            match entry {
                Entry::Move(number, body) => drop(outbox.hold(number, body)),
                Entry::SettledThrough(last) => {
                    outbox.settled = last;
                    while outbox.moves.pop_front_if(|it| (1..=last).contains(&it.number)).is_some()
                    {
                    }
                }
            }
        }
        Ok((outbox, rest.is_empty()))
    }

    /// The events for the moves from this number on, as far as they may be on their way. Each must have its number.
    pub fn envelopes_from(&mut self, first: u64) -> Vec<(u64, Bytes)> {
        let due = self.moves.partition_point(|it| it.number < first)..self.moves.len().min(WINDOW);
        if !due.is_empty() {
            self.note_settled();
        }
        let moves = &self.moves;
        Vec::from_iter(due.map(|index| {
            let follows = index.checked_sub(1).map_or(0, |before| moves[before].number);
            let turn = Turn { number: moves[index].number, follows, unsettled: moves[0].number };
            (turn.number, wrap(turn, &moves[index].body))
        }))
    }

    pub fn push(&mut self, body: Body) -> Result<MoveId, GameError> {
        let number = self.next_number.unwrap_or(0);
        self.append(&Entry::Move(number, body.clone()))?;
        self.next_number = self.next_number.map(|it| it + 1);
        Ok(self.hold(number, body))
    }

    fn hold(&mut self, number: u64, body: Body) -> MoveId {
        self.next_id += 1;
        self.moves.push_back(Waiting { id: MoveId(self.next_id), number, body });
        MoveId(self.next_id)
    }

    /// Numbers this run's moves from past `floor`, unless that was done.
    pub fn number_from(&mut self, floor: u64) -> Result<(), GameError> {
        if self.next_number.is_some() {
            return Ok(());
        }
        let first =
            self.moves.iter().map(|it| it.number).fold(floor.max(self.settled), u64::max) + 1;
        let mut next = first;
        for waiting in self.moves.iter_mut().filter(|it| it.number == 0) {
            (waiting.number, next) = (next, next + 1);
        }
        self.next_number = Some(next);
        if next > first { self.rewrite() } else { Ok(()) }
    }

    /// Takes out the moves that have had their turn.
    pub fn settle(&mut self, turns: &Turns, news: &mut VecDeque<News>) {
        while let Some(Waiting { id, number: number @ 1.., body }) = self.moves.front()
            && let Some(outcome) = turns.outcome(*number)
        {
            if !matches!(body, Body::Account(_)) {
                news.push_back(News::Settled { id: *id, json: body.json(), outcome });
            }
            self.settled = *number;
            self.moves.pop_front();
        }
        self.next_number = self.next_number.map(|it| it.max(turns.last.saturating_add(1)));
    }

    /// Writes down what is settled. That must come before the world is told that it may forget those outcomes.
    pub fn note_settled(&mut self) {
        if std::mem::replace(&mut self.noted, self.settled) != self.settled
            && let Err(error) = self.append(&Entry::SettledThrough(self.settled))
        {
            tracing::warn!(%error, "some moves will be reported as settled again after a restart");
        }
    }

    /// Its bytes, if they have changed since the last call.
    pub fn take_changed(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.has_changed).then(|| self.encode())
    }

    fn append(&mut self, entry: &Entry) -> Result<(), GameError> {
        let mut bytes = Vec::new();
        write_entry(entry, &mut bytes);
        self.has_changed = true;
        while self.shelf.as_mut().map(|it| it.append(&bytes)).transpose()? == Some(false) {
            self.rewrite()?;
        }
        Ok(())
    }

    fn rewrite(&mut self) -> Result<(), GameError> {
        self.has_changed = true;
        let bytes = self.encode();
        self.shelf.as_mut().map_or(Ok(()), |it| it.rewrite(&bytes))
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = PREFIX.to_vec();
        write_entry(&Entry::SettledThrough(self.settled), &mut bytes);
        for waiting in &self.moves {
            write_entry(&Entry::Move(waiting.number, waiting.body.clone()), &mut bytes);
        }
        bytes
    }
}

fn write_entry(entry: &Entry, out: &mut Vec<u8>) {
    let bytes = postcard::to_stdvec(entry).expect("plain data always encodes");
    out.extend_from_slice(&bytes);
    out.extend(crc32fast::hash(&bytes).to_le_bytes());
}

fn read_entry(bytes: &mut &[u8]) -> Option<Entry> {
    let (entry, rest) = postcard::take_from_bytes(bytes).ok()?;
    let checksum = crc32fast::hash(&bytes[..bytes.len() - rest.len()]);
    *bytes = rest.strip_prefix(&checksum.to_le_bytes())?;
    Some(entry)
}
