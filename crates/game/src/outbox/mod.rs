//! The player's moves, from when they are made until the game has heard their outcomes.
//!
//! A move is written with its [identity](crate::turns), and all else follows from that and from what the world
//! remembers. So an old copy of an outbox, or one that two sessions use, doubles no move and gives no false outcome.
//!
//! An *early* move is one that is made while the game is not ready. Its number may be among those that the world has
//! long forgotten, so the outbox stores that it has never been sent, and stores a *release* before it first is.

#[cfg(feature = "member")]
mod file;
mod format;
#[cfg(feature = "member")]
mod outcomes;
mod page;
#[cfg(feature = "member")]
mod syncer;
#[cfg(all(test, feature = "member"))]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use murmuration_chain::types::Position;

use self::format::Entry;
#[cfg(feature = "member")]
pub use self::outcomes::Outcomes;
use crate::envelope::{Body, Turn, wrap};
use crate::turns::{Fate, LAP, Turns, lap_past};
use crate::{GameError, MoveId, News, Outcome};

const NO_NUMBERS: &str = "this key has used up its moves' numbers; play with a new key";

/// What stands for a move's ID beside a page's record of a release. No move has it.
const RELEASE: MoveId = MoveId(0);

pub(crate) struct Waiting {
    pub id: MoveId,
    pub body: Body,
    number: u64,
    past: Past,
}

/// Under which numbers a move may have been sent.
#[derive(Clone, Copy, PartialEq)]
enum Past {
    /// None, since this session made it and has held it back.
    Unsent,
    /// None, and the storage says so too.
    Early,
    /// Those of its identity.
    Sent,
    /// Any, since an outbox of the first format had it with no number.
    Nameless,
}

/// How far a release has got. No move is sent while there is one.
#[derive(Clone, Copy, PartialEq)]
enum Release {
    /// It is on the disk once the shelf is synced through this ID.
    Syncing(u64),
    /// A page is storing its record.
    Storing,
    /// That has failed. It is due again after the page's next write.
    Failed,
    Due,
}

/// A commitment's event, and the world time by which it must be delivered, in milliseconds. The event is empty once it
/// has counted.
pub(crate) type Commitment = (Bytes, u64);

/// What a page has to store for a move with this ID, or for a commitment.
pub(crate) type Record = (Option<MoveId>, Vec<u8>);

/// Where an outbox is written as it changes.
trait Shelf: Send + Sync {
    /// Adds to the end, without waiting for the disk. Returns false if the whole must be written instead.
    fn append(&mut self, bytes: &[u8]) -> Result<bool, GameError>;

    /// Syncs all that has been added, which ends with this move. It waits only if that `is_urgent`.
    fn sync(&mut self, through: MoveId, is_urgent: bool);

    /// The last move that is synced. There is none once a sync has failed, until the whole is written.
    fn synced(&self) -> Option<MoveId>;

    /// Replaces the whole, durably.
    fn rewrite(&mut self, bytes: &[u8]) -> Result<(), GameError>;
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub moves: VecDeque<Waiting>,
    /// By their showdowns' IDs.
    pub commitments: BTreeMap<[u8; 32], Commitment>,
    /// The moves that are settled, until the game has heard so.
    unheard: BTreeMap<MoveId, (Waiting, Outcome)>,
    /// Those of them up to this ID have been made news.
    reported: u64,
    /// The identities of the moves that have left lately, so that a merge does not bring them back.
    gone: VecDeque<u64>,
    /// Its world's name, or as much of that as is known.
    world: String,
    shelf: Option<Box<dyn Shelf>>,
    /// A [page] has these in place of a shelf: the records that it has yet to take.
    records: Option<Vec<Record>>,
    /// The moves whose records a page has yet to store.
    pub unstored: BTreeSet<MoveId>,
    /// No move after this one is sent from a shelf, since a power cut could still take it away.
    synced: u64,
    release: Option<Release>,
    /// Whether the game is ready, as far as this outbox has been told.
    pub is_sending: bool,
    /// Its bytes had a release or a whole outbox, so their writer may have sent any early move that they lack.
    has_other_writer: bool,
    /// What tells its folder from a copy of that, or zero.
    home: u64,
    /// The moves up to this ID are of earlier sessions.
    #[cfg(feature = "member")]
    inherited: u64,
    /// Its file was last written before any other that may be of this topic.
    #[cfg(feature = "member")]
    is_older: bool,
    /// In a page, the first number that was settled in the fold which is being stored, and the first since. The world
    /// must keep the outcomes from there on, since a reload would still ask for them.
    unfolded: [Option<u64>; 2],
    /// Entries that the shelf lacks.
    unwritten: Vec<u8>,
    has_changed: bool,
    /// The player's last turn as far as this outbox has ever known, or a later number that one of its moves has had.
    /// New moves go past that, so that its earlier ones do not overtake them.
    highest: u64,
    /// The player's last turn when every move was last judged, unless one has come or a state was loaded since.
    pub judged_at: Option<u64>,
    next_identity: u64,
    next_id: u64,
}

impl Outbox {
    pub fn push(&mut self, body: Body) -> Result<MoveId, GameError> {
        let number = lap_past(self.next_identity % LAP, self.highest)
            .ok_or_else(|| GameError::bad_request(NO_NUMBERS))?;
        // A write that fails may still reach the disk, so its identity is spent.
        self.next_identity = number % LAP + 1;
        let number = number.to_le_bytes();
        if self.is_sending {
            self.write(Entry::Made { number, is_nameless: false, body })?;
            self.moves.back_mut().expect("it was just made").past = Past::Unsent;
        } else {
            self.write(Entry::Early(number, vec![body]))?;
        }
        self.shelf.iter_mut().for_each(|it| it.sync(MoveId(self.next_id), false));
        Ok(MoveId(self.next_id))
    }

    /// An ID that no move has, for something else that is settled as one.
    pub fn spare_id(&mut self) -> MoveId {
        self.next_id += 1;
        MoveId(self.next_id)
    }

    /// No move before this one is waiting.
    pub fn first_waiting(&self) -> MoveId {
        self.moves.front().map_or(MoveId(self.next_id + 1), |it| it.id)
    }

    /// Keeps a commitment, and drops those whose time has passed by `now_ms`.
    pub fn commit(&mut self, id: [u8; 32], it: Commitment, now_ms: u64) -> Result<(), GameError> {
        self.commitments.retain(|_, (_, by_ms)| now_ms < *by_ms);
        self.write(Entry::Commitment(id, it))?;
        self.flush().inspect_err(|_| _ = self.commitments.remove(&id))
    }

    /// A commitment has counted, and may now be revealed. After a recovery, another showdown can have the same ID, and
    /// must not get it.
    pub fn spend_commitment(&mut self, id: [u8; 32]) {
        if let Some(&(_, by_ms)) = self.commitments.get(&id).filter(|it| !it.0.is_empty()) {
            self.note(Entry::Commitment(id, (Bytes::new(), by_ms)));
        }
    }

    /// Waits until all that is on its shelf is on the disk.
    pub fn flush(&mut self) -> Result<(), GameError> {
        let Some(through) = self.shelf.is_some().then(|| self.spare_id()) else { return Ok(()) };
        self.shelf.iter_mut().for_each(|it| it.sync(through, true));
        self.note_synced()
    }

    /// Learns how far the shelf has synced. If that has failed, it writes the whole anew.
    fn note_synced(&mut self) -> Result<(), GameError> {
        match self.shelf.as_ref().map(|it| it.synced()) {
            None => self.synced = self.next_id,
            Some(Some(through)) => self.synced = self.synced.max(through.0),
            Some(None) => self.rewrite()?,
        }
        Ok(())
    }

    fn hold(&mut self, number: u64, past: Past, body: Body) {
        (self.next_id, self.highest) = (self.next_id + 1, self.highest.max(number));
        self.moves.push_back(Waiting { id: MoveId(self.next_id), body, number, past });
    }

    /// Adopts what another session has left in the same storage. That one may have sent this one's moves too.
    pub fn merge(&mut self, other: Self) {
        let early = other.moves.iter().filter(|it| it.past == Past::Early);
        let early = BTreeSet::from_iter(early.map(|it| it.number % LAP));
        for it in &mut self.moves {
            let is_held = !other.has_other_writer
                || early.contains(&(it.number % LAP))
                || self.unstored.contains(&it.id);
            if it.past != Past::Early || !is_held {
                it.mark_sent();
            }
        }
        self.take_in(other);
    }

    /// Adds what it lacks of another outbox.
    fn take_in(&mut self, other: Self) {
        let unheard = self.unheard.values().map(|it| &it.0);
        let mut known = BTreeSet::from_iter(self.gone.iter().copied());
        known.extend(self.moves.iter().chain(unheard).map(|it| it.number % LAP));
        for it in other.moves.into_iter().filter(|it| !known.contains(&(it.number % LAP))) {
            self.hold(it.number, it.past, it.body);
        }
        for (id, commitment) in other.commitments {
            self.commitments.entry(id).or_insert(commitment);
        }
        self.highest = self.highest.max(other.highest);
        (self.judged_at, self.has_changed) = (None, self.has_changed || !self.moves.is_empty());
    }

    /// The events for the moves from this number on, as far as they may be on their way.
    ///
    /// Only consecutive numbers go together. Another outbox's turn between two numbers would let the second
    /// overtake the first.
    pub fn envelopes_from(&mut self, from: u64, window: usize) -> Vec<(u64, Bytes)> {
        if !std::mem::replace(&mut self.is_sending, true) && self.unreported().next().is_some() {
            self.judged_at = None;
        }
        let Some(first) = self.moves.front().map(|it| it.number) else { return Vec::new() };
        let unsettled = self.unfolded.into_iter().flatten().fold(first, u64::min);
        self.note_synced()
            .unwrap_or_else(|error| tracing::debug!(%error, "moves wait for the disk"));
        let mut envelopes = Vec::new();
        for index in from.saturating_sub(first)..window as u64 {
            let next = self.moves.get(index as usize).filter(|it| {
                it.number.checked_sub(index) == Some(first)
                    && it.id.0 <= self.synced
                    && !self.unstored.contains(&it.id)
            });
            if !next.map(|it| it.past).is_some_and(|past| self.is_released(past)) {
                break;
            }
            let it = &mut self.moves[index as usize];
            it.mark_sent();
            let (number, follows) = (it.number, if index == 0 { 0 } else { it.number - 1 });
            envelopes.push((number, wrap(Turn { number, follows, unsettled }, &it.body)));
        }
        if !envelopes.is_empty() {
            // These let the world forget the earlier outcomes.
            self.write_notes();
        }
        envelopes
    }

    /// Whether nothing in the storage says that a move with this past is early. Otherwise it sees to that.
    fn is_released(&mut self, past: Past) -> bool {
        if self.release.map_or(past == Past::Early, |it| it == Release::Due) {
            if let Err(error) = self.write(Entry::Release(self.next_identity)) {
                tracing::debug!(%error, "moves wait for the disk");
                return false;
            }
            let through = self.shelf.is_some().then(|| self.spare_id());
            self.shelf.iter_mut().zip(through).for_each(|(shelf, id)| shelf.sync(id, false));
            let in_page = self.records.as_ref().map(|_| Release::Storing);
            self.release = through.map(|it| Release::Syncing(it.0)).or(in_page);
        }
        self.release.take_if(|it| matches!(*it, Release::Syncing(id) if id <= self.synced));
        self.release.is_none()
    }

    fn unreported(&self) -> impl Iterator<Item = &(Waiting, Outcome)> {
        self.unheard.range(MoveId(self.reported + 1)..).map(|it| it.1)
    }

    /// Whether [`settle`](Self::settle) may have an outcome to report.
    pub fn has_outcome(&self, turns: &Turns) -> bool {
        self.unreported().next().is_some_and(|it| it.0.number <= turns.last())
            || self.moves.front().is_some_and(|it| it.outcome(turns).is_some())
    }

    /// Reports the moves that have had their turn, and gives a later lap to those that were overtaken.
    pub fn settle(&mut self, turns: &Turns, position: Position, news: &mut Vec<News>) {
        let (last, before) = (turns.last(), self.judged_at.replace(turns.last()));
        if before == Some(last) {
            return;
        }
        self.highest = self.highest.max(last);
        while let Some((number, outcome)) = self.moves.front().and_then(|it| it.outcome(turns)) {
            if self.records.is_some() {
                self.unfolded[1].get_or_insert(number);
            }
            self.note(Entry::Settled(number, outcome));
        }
        // A turn with the very next number overtakes nothing.
        if before != last.checked_sub(1) && self.lap(turns) {
            self.rewrite().unwrap_or_else(warn_of_stale_file);
        }
        // An earlier session's outcome waits for the game to reach its turn, which a recovery may have discarded.
        let mut reported = self.reported;
        for (it, outcome) in
            self.unreported().take_while(|it| it.0.number <= last || self.is_sending)
        {
            // A rescue may have replaced it since an earlier session stored it.
            let outcome = match turns.fate(it.number) {
                Fate::Settled(_, now) if now.has_replaced(outcome) => now,
                _ => outcome.clone(),
            };
            let (id, json) = (it.id, it.body.json());
            news.push(News::Settled { id, json, outcome, position });
            reported = id.0;
        }
        self.reported = reported;
    }

    /// Returns whether any move was overtaken.
    fn lap(&mut self, turns: &Turns) -> bool {
        let mut has_lapped = false;
        for it in self.moves.iter_mut().filter(|it| it.number <= turns.last()) {
            if let (None, Some(later)) = (it.outcome(turns), lap_past(it.number, turns.last())) {
                (it.number, has_lapped) = (later, true);
                self.highest = self.highest.max(later);
            }
        }
        has_lapped
    }

    /// The game has dealt with this move's outcome.
    pub fn hear(&mut self, id: MoveId) {
        if let Some((it, _)) = self.unheard.get(&id) {
            self.note(Entry::Heard(it.number));
        }
    }

    /// Makes a change that may be written later.
    fn note(&mut self, entry: Entry) {
        if self.shelf.is_some() {
            entry.write(&mut self.unwritten);
        }
        self.apply(entry);
    }

    /// Writes down what has been settled and heard.
    pub fn write_notes(&mut self) {
        let notes = std::mem::take(&mut self.unwritten);
        if let Some(shelf) = self.shelf.as_mut().filter(|_| !notes.is_empty())
            && !shelf.append(&notes).unwrap_or(false)
        {
            self.rewrite().unwrap_or_else(warn_of_stale_file);
        }
    }

    /// Makes a change only once it is in the file.
    fn write(&mut self, entry: Entry) -> Result<(), GameError> {
        if self.records.is_some() {
            self.write_in_page(entry);
            return Ok(());
        }
        self.write_notes();
        let mut bytes = Vec::new();
        entry.write(&mut bytes);
        while self.shelf.as_mut().map(|it| it.append(&bytes)).transpose()? == Some(false) {
            self.rewrite()?;
        }
        self.apply(entry);
        Ok(())
    }

    /// Writes all of it, and waits for the disk.
    fn rewrite(&mut self) -> Result<(), GameError> {
        (self.has_changed, self.unwritten) = (true, Vec::new());
        let bytes = self.shelf.is_some().then(|| self.encode());
        self.shelf.as_mut().zip(bytes).map_or(Ok(()), |(shelf, bytes)| shelf.rewrite(&bytes))?;
        self.synced = self.next_id;
        Ok(())
    }
}

fn warn_of_stale_file(error: GameError) {
    tracing::warn!(%error, "some moves may be reported again, or as forgotten, after a restart");
}

impl Outcome {
    /// Whether it says the opposite of a `stored` one. The world forgets outcomes and reasons, which replaces nothing.
    fn has_replaced(&self, stored: &Self) -> bool {
        matches!((self, stored), (Self::Taken, Self::Illegal(_)) | (Self::Illegal(_), Self::Taken))
    }
}

impl Waiting {
    fn mark_sent(&mut self) {
        if matches!(self.past, Past::Unsent | Past::Early) {
            self.past = Past::Sent;
        }
    }

    /// Its last number and its outcome, unless it has yet to have its turn.
    fn outcome(&self, turns: &Turns) -> Option<(u64, Outcome)> {
        match (turns.fate(self.number), self.past) {
            (Fate::Open, _) => None,
            (Fate::Settled(number, outcome), _) => Some((number, outcome)),
            (Fate::Unknown, Past::Sent) | (_, Past::Nameless) => {
                Some((self.number, Outcome::Forgotten))
            }
            (Fate::Overtaken | Fate::Unknown, _) => lap_past(self.number, turns.last())
                .is_none()
                .then(|| (self.number, Outcome::Illegal(NO_NUMBERS.into()))),
        }
    }
}
