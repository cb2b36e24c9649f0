//! The player's moves that have no outcome yet, in a file of the peer's folder.
//!
//! A move is written before `push` returns, so no crash of the program loses it. Another thread syncs the
//! file at once, so a frame never waits for that. A power cut in between may lose a move, but doubles none:
//! only a move's number could do that, by changing, and numbers are given either as a move is written or in
//! a synced rewrite.

use std::collections::VecDeque;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use murmuration::{PeerId, write_whole};
use serde::{Deserialize, Serialize};

use crate::envelope::Body;
use crate::record::Turns;
use crate::{GameError, MoveId, News};

const PREFIX: &[u8] = b"murmuration outbox 1\n";
pub(crate) const MAX_WAITING: usize = 65_536;
/// The file is written anew once it is this much more than twice what it was then.
const SLACK_BYTES: usize = 1 << 20;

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

pub(crate) struct Outbox {
    pub moves: VecDeque<Waiting>,
    path: PathBuf,
    /// There is none after a failed write, which may have left half an entry.
    file: Option<Appender>,
    _lock: File,
    settled: u64,
    /// What the file says of `settled`.
    noted: u64,
    /// There is none until the game has caught up once.
    next_number: Option<u64>,
    next_id: u64,
}

struct Appender {
    file: Arc<File>,
    room_bytes: usize,
    sync: mpsc::SyncSender<()>,
}

fn failed(path: &Path) -> impl Fn(io::Error) -> GameError {
    move |error| GameError::Disk(format!("{}: {error}", path.display()))
}

impl Outbox {
    /// The file is named after the player, since its numbers mean nothing under another key.
    pub fn open(folder: &Path, player: PeerId) -> Result<Self, GameError> {
        let path = folder.join(format!("outbox-{}", &player.to_string()[..16]));
        let lock = File::create(path.with_extension("lock")).map_err(failed(&path))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => GameError::InUse,
            TryLockError::Error(error) => failed(&path)(error),
        })?;
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => PREFIX.to_vec(),
            read => read.map_err(failed(&path))?,
        };
        let other =
            || failed(&path)(io::Error::other("it is damaged, or a later version wrote it"));
        let mut rest = bytes.strip_prefix(PREFIX).ok_or_else(other)?;
        let (moves, file, settled, noted, next_number, next_id) = Default::default();
        let mut outbox =
            Self { moves, path, file, _lock: lock, settled, noted, next_number, next_id };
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
        if !rest.is_empty() {
            let copy = outbox.path.with_extension("aside");
            tracing::warn!(copy = %copy.display(), "the outbox ends in a torn or damaged entry");
            write_whole(&copy, &bytes, true).map_err(|it| GameError::Disk(it.to_string()))?;
        }
        outbox.rewrite()?;
        Ok(outbox)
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

    fn append(&mut self, entry: &Entry) -> Result<(), GameError> {
        let mut bytes = Vec::new();
        write_entry(entry, &mut bytes);
        if self.file.as_ref().is_none_or(|it| it.room_bytes < bytes.len()) {
            self.rewrite()?;
        }
        let mut appender = self.file.take().expect("a rewrite opens the file");
        (&*appender.file).write_all(&bytes).map_err(failed(&self.path))?;
        appender.room_bytes -= bytes.len();
        // The thread ends if a sync fails. The next entry then meets that error in a rewrite.
        let is_syncing = appender.sync.try_send(()) != Err(mpsc::TrySendError::Disconnected(()));
        self.file = is_syncing.then_some(appender);
        Ok(())
    }

    fn rewrite(&mut self) -> Result<(), GameError> {
        let mut bytes = PREFIX.to_vec();
        write_entry(&Entry::SettledThrough(self.settled), &mut bytes);
        for waiting in &self.moves {
            write_entry(&Entry::Move(waiting.number, waiting.body.clone()), &mut bytes);
        }
        self.file = None;
        write_whole(&self.path, &bytes, true).map_err(|it| GameError::Disk(it.to_string()))?;
        let file =
            Arc::new(File::options().append(true).open(&self.path).map_err(failed(&self.path))?);
        let ((sync, wanted), shared) = (mpsc::sync_channel(1), file.clone());
        let keep_synced = move || wanted.iter().try_for_each(|()| shared.sync_data());
        let thread = std::thread::Builder::new().name("murmuration-outbox".into());
        thread.spawn(keep_synced).map_err(failed(&self.path))?;
        self.file = Some(Appender { file, room_bytes: bytes.len() + SLACK_BYTES, sync });
        Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::envelope::Turn;

    const ANN: PeerId = PeerId([1; 32]);

    fn numbers(outbox: &Outbox) -> Vec<u64> {
        outbox.moves.iter().map(|it| it.number).collect()
    }

    #[test]
    fn a_move_keeps_its_number_wherever_the_file_is_cut() {
        let folder = tempfile::tempdir().unwrap();
        let mut outbox = Outbox::open(folder.path(), ANN).unwrap();
        assert!(matches!(Outbox::open(folder.path(), ANN), Err(GameError::InUse)));
        outbox.push(Body::Move("1".into())).unwrap();
        outbox.number_from(10).unwrap();
        let (path, synced) = (outbox.path.clone(), fs::read(&outbox.path).unwrap().len());
        outbox.push(Body::Move("2".into())).unwrap();
        drop(outbox);
        let whole = fs::read(&path).unwrap();
        for end in synced..=whole.len() {
            fs::write(&path, &whole[..end]).unwrap();
            let mut outbox = Outbox::open(folder.path(), ANN).unwrap();
            outbox.push(Body::Move("3".into())).unwrap();
            outbox.number_from(20).unwrap();
            assert_eq!(
                numbers(&outbox),
                if end == whole.len() { vec![11, 12, 21] } else { vec![11, 21] }
            );
        }
    }

    #[test]
    fn the_file_stays_small_and_numbers_rise_even_if_the_worlds_time_falls() {
        let folder = tempfile::tempdir().unwrap();
        let (mut outbox, mut turns) = (Outbox::open(folder.path(), ANN).unwrap(), Turns::default());
        outbox.number_from(1000).unwrap();
        for number in 1001..=1300 {
            outbox.push(Body::Move(vec![b'1'; 10_000].into())).unwrap();
            turns.admit(Turn { number, follows: 0, unsettled: number });
            outbox.settle(&turns, &mut VecDeque::new());
            outbox.note_settled();
        }
        assert!(fs::read(&outbox.path).unwrap().len() < SLACK_BYTES + 30_000);
        drop(outbox);
        let mut outbox = Outbox::open(folder.path(), ANN).unwrap();
        outbox.push(Body::Move("1".into())).unwrap();
        outbox.number_from(5).unwrap();
        assert_eq!(numbers(&outbox), [1301]);
    }
}
