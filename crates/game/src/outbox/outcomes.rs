//! The outcomes of a peer's own moves, for callers that have no outbox and so may ask again.
//!
//! The world keeps no outcome of a move that is a plain event, and a game never again plays what its newest snapshot
//! covers. So each outcome is written before the game can store a later snapshot, and is synced before that is. One
//! that a failed write or damage has cost is unknown.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use murmuration::{EventId, Node, PeerId, Position};
use murmuration_chain::types::codec::prefix;
use serde::{Deserialize, Serialize};

use super::format::{StoredOutcome, read_checked, write_checked};
use crate::envelope::pack;
use crate::{News, Outcome, View, Wait, lock};

/// Ten minutes of 200 moves a second, which is as long as an idempotency key lasts.
const MOST_OUTCOMES: usize = 120_000;
/// The first is replaced by the second once that has so many.
const FILES: [&str; 2] = ["outcomes.old", "outcomes"];

/// The latest outcomes of one peer's moves, in its folder.
#[derive(Default)]
pub struct Outcomes(Mutex<Option<Book>>);

struct Book {
    folder: PathBuf,
    player: PeerId,
    most: usize,
    /// Those of each file. They go by age and not by position, since a recovery lowers the positions.
    entries: [BTreeMap<Position, Entry>; 2],
    /// It is opened for the first write, and again after one that has failed.
    file: Option<File>,
    in_file: usize,
    is_synced: bool,
    has_warned: bool,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Entry {
    position: Position,
    /// A hash of its event's ID. After a recovery, another event may have had that position.
    event: [u8; 8],
    /// That of the game which computed it.
    rescued_at: Position,
    #[serde(with = "StoredOutcome")]
    outcome: Outcome,
}

fn hash_of(event: EventId) -> [u8; 8] {
    prefix(blake3::hash(&pack(&event)).as_bytes())
}

impl Outcomes {
    /// Those of this peer. From now on its snapshots wait for them.
    pub fn of(node: &Node) -> Arc<Self> {
        let own = node.companion::<Self>();
        lock(&own.0)
            .get_or_insert_with(|| Book::open(&node.options().data_dir, node.id(), MOST_OUTCOMES));
        own
    }

    /// Writes down the outcome of one of the peer's moves, if the news has one. Call this before asking for more news.
    pub fn note(&self, news: &News, view: &View) {
        match (news, lock(&self.0).as_mut()) {
            (News::Move { position, event, outcome, .. }, Some(book))
                if book.player == event.broadcaster =>
            {
                let (position, event, outcome) = (*position, hash_of(*event), outcome.clone());
                book.put(Entry { position, event, rescued_at: view.rescued_at(), outcome });
            }
            // Any may have come of the wrong state, and a game that mends itself does not tell them again.
            (News::Waiting(Wait::Desync, _), Some(book)) => book.clear(),
            _ => {}
        }
    }

    /// The outcome that a move has had in a game which has passed it, if that is known.
    pub fn get(&self, position: Position, event: EventId, view: &View) -> Option<Outcome> {
        let book = lock(&self.0);
        let entry = book.as_ref()?.get(position)?;
        // A rescue may have played the move again while this peer was away.
        let rescued_at = view.rescued_at();
        let stands = entry.rescued_at == rescued_at || entry.rescued_at.max(rescued_at) < position;
        (stands && entry.event == hash_of(event)).then(|| entry.outcome.clone())
    }

    /// Waits until all that has been noted is on the disk.
    pub(crate) fn sync(&self) {
        let unsynced = lock(&self.0).as_mut().and_then(|book| {
            (!std::mem::replace(&mut book.is_synced, true)).then(|| book.folder.clone())
        });
        for path in unsynced.iter().flat_map(|folder| FILES.map(|it| folder.join(it))) {
            match File::options().append(true).open(&path).and_then(|it| it.sync_data()) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => warn(&path, error),
                _ => {}
            }
        }
    }
}

fn warn(path: &Path, error: io::Error) {
    let path = path.display();
    tracing::warn!(%path, %error, "after a restart, a repeated move's outcome may be unknown");
}

impl Book {
    fn open(folder: &Path, player: PeerId, most: usize) -> Self {
        let (entries, file, in_file, is_synced, has_warned) = Default::default();
        let folder = folder.to_owned();
        let mut book = Self { folder, player, most, entries, file, in_file, is_synced, has_warned };
        for path in FILES.map(|it| book.folder.join(it)) {
            book.turn_over();
            let bytes = fs::read(&path).unwrap_or_else(|error| {
                (error.kind() != io::ErrorKind::NotFound).then(|| warn(&path, error));
                Vec::new()
            });
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                match read_checked(&mut rest) {
                    Some(entry) => book.remember(entry),
                    None => rest = &rest[1..],
                }
            }
        }
        book
    }

    fn get(&self, position: Position) -> Option<&Entry> {
        self.entries.iter().rev().find_map(|it| it.get(&position))
    }

    fn remember(&mut self, entry: Entry) {
        self.entries[1].insert(entry.position, entry);
        self.in_file += 1;
    }

    /// The newer entries become the older. It closes their file, which Windows could not rename otherwise.
    fn turn_over(&mut self) {
        self.entries = [std::mem::take(&mut self.entries[1]), BTreeMap::new()];
        (self.file, self.in_file) = (None, 0);
    }

    fn clear(&mut self) {
        (self.entries, self.file, self.in_file) = Default::default();
        for path in FILES.map(|it| self.folder.join(it)) {
            match File::options()
                .write(true)
                .truncate(true)
                .open(&path)
                .and_then(|it| it.sync_all())
            {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    tracing::error!(path = %path.display(), %error, "delete this file, whose outcomes may be false")
                }
                _ => {}
            }
        }
    }

    fn put(&mut self, entry: Entry) {
        if self.get(entry.position) == Some(&entry) {
            return;
        }
        let written = self.append(&entry);
        if !std::mem::replace(&mut self.has_warned, written.is_err()) {
            written.unwrap_or_else(|error| warn(&self.folder.join(FILES[1]), error));
        }
        self.remember(entry);
    }

    fn append(&mut self, entry: &Entry) -> io::Result<()> {
        let [old, path] = FILES.map(|it| self.folder.join(it));
        if self.in_file >= self.most {
            self.turn_over();
            fs::rename(&path, old)?;
        }
        let open = || File::options().append(true).create(true).open(&path);
        let (mut file, mut bytes) = (self.file.take().map_or_else(open, Ok)?, Vec::new());
        write_checked(entry, &mut bytes);
        file.write_all(&bytes)?;
        (self.file, self.is_synced) = (Some(file), false);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use murmuration::Timestamp;

    use super::*;

    const PLAYER: PeerId = PeerId([1; 32]);

    fn open(folder: &Path, most: usize) -> Outcomes {
        Outcomes(Some(Book::open(folder, PLAYER, most)).into())
    }

    fn event(time: u64) -> EventId {
        EventId { timestamp: Timestamp(time), broadcaster: PLAYER, sequence: 0 }
    }

    fn news(position: u64, outcome: Outcome) -> News {
        let (event, account, json) = (event(position), String::new(), "[]".into());
        News::Move { position: Position(position), event, account, json, outcome }
    }

    #[test]
    fn an_outcome_is_true_or_unknown_and_the_latest_are_lost_only_to_damage() {
        let outcome = |it: u64| match it % 3 {
            0 => Outcome::Taken,
            _ => Outcome::Illegal(it.to_string()),
        };
        for seed in 0..40 {
            let (mut rng, folder) = (fastrand::Rng::with_seed(seed), tempfile::tempdir().unwrap());
            let (most, view, mut sound_after) = (rng.usize(2..9), View::default(), 0);
            let mut outcomes = open(folder.path(), most);
            for last in 1..60 {
                outcomes.note(&news(last, outcome(last)), &view);
                if rng.u8(..20) == 0 {
                    let path = folder.path().join(FILES[1]);
                    let mut bytes = fs::read(&path).unwrap();
                    let at = rng.usize(..bytes.len());
                    if rng.bool() {
                        bytes.truncate(at)
                    } else {
                        bytes[at] ^= rng.u8(1..)
                    }
                    fs::write(path, bytes).unwrap();
                    sound_after = last;
                }
                if rng.bool() {
                    outcomes = open(folder.path(), most);
                }
                for it in 1..=last {
                    let found = outcomes.get(Position(it), event(it), &view);
                    let may_be_lost = it <= sound_after || it + most as u64 <= last;
                    assert!(found.map_or(may_be_lost, |found| found == outcome(it)), "seed {seed}");
                    assert_eq!(outcomes.get(Position(it), event(it + 1), &view), None);
                }
            }
            let sizes = FILES.map(|it| fs::metadata(folder.path().join(it)).unwrap().len());
            assert!(sizes.iter().all(|it| *it < 40 * most as u64), "seed {seed}: {sizes:?}");
        }
    }

    #[test]
    fn new_outcomes_are_kept_although_those_of_a_discarded_history_have_later_positions() {
        let (folder, view) = (tempfile::tempdir().unwrap(), View::default());
        let outcomes = open(folder.path(), 4);
        for position in (100..110).chain(1..10) {
            outcomes.note(&news(position, Outcome::Taken), &view);
            for it in [&outcomes, &open(folder.path(), 4)] {
                assert_eq!(
                    it.get(Position(position), event(position), &view),
                    Some(Outcome::Taken)
                );
            }
        }
    }

    #[test]
    fn no_outcome_outlasts_a_desync() {
        let (folder, view) = (tempfile::tempdir().unwrap(), View::default());
        let outcomes = open(folder.path(), 2);
        (1..4).for_each(|it| outcomes.note(&news(it, Outcome::Taken), &view));
        outcomes.note(&News::Waiting(Wait::Desync, String::new()), &view);
        outcomes.note(&news(4, Outcome::Taken), &view);
        for outcomes in [outcomes, open(folder.path(), 2)] {
            let known =
                [1, 2, 3, 4].map(|it| outcomes.get(Position(it), event(it), &view).is_some());
            assert_eq!(known, [false, false, false, true]);
        }
    }

    #[test]
    fn an_outcome_that_a_rescue_may_have_replaced_is_unknown_until_it_is_computed_again() {
        let folder = tempfile::tempdir().unwrap();
        let (outcomes, before) = (open(folder.path(), 9), View::default());
        let after = View { rescued_at: Position(7), ..View::default() };
        outcomes.note(&news(5, Outcome::Taken), &before);
        assert_eq!(outcomes.get(Position(5), event(5), &after), None);
        outcomes.note(&news(5, Outcome::Illegal("no".into())), &after);
        let found = open(folder.path(), 9).get(Position(5), event(5), &after);
        assert_eq!(found, Some(Outcome::Illegal("no".into())));
    }
}
