//! An outbox in a file of the peer's folder.
//!
//! A move is in the file when `push` returns, so no crash of the program loses it. Its sync starts at once, or after the
//! one under way, and it is not sent before that has ended. Notes of outcomes are synced with the next move. To lose one
//! only has the outcome reported again.

use std::fs::{self, File, TryLockError};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::task::Waker;

use murmuration::forks::Locked;
use murmuration::{PeerId, Topic, write_whole};
use murmuration_chain::types::codec::prefix;

use super::syncer::Syncer;
use super::{Outbox, Past, Shelf, Waiting};
use crate::envelope::pack;
use crate::{GameError, MoveId};

/// The file is written anew once it is this much more than twice what it was then.
const SLACK_BYTES: usize = 1 << 20;

struct OutboxFile {
    path: PathBuf,
    /// There is none after a failed write, which may have left half an entry.
    appender: Option<Appender>,
    syncer: Syncer<File>,
    _lock: Locked,
}

struct Appender {
    file: File,
    size_bytes: usize,
    most_bytes: usize,
}

fn failed(path: &Path) -> impl Fn(io::Error) -> GameError {
    move |error| GameError::Disk(format!("{}: {error}", path.display()))
}

/// The file is named after the player and the topic, since its numbers mean nothing under others.
pub(super) fn path_of(folder: &Path, player: PeerId, topic: Option<&Topic>) -> PathBuf {
    let topic =
        topic.map(|it| format!("-{:.16}", blake3::hash(it.to_string().as_bytes()).to_hex()));
    folder.join(format!("outbox-{}{}", &player.to_string()[..16], topic.unwrap_or_default()))
}

/// The files that may be of the same topic, since the first has two names.
fn namesakes(folder: &Path, player: PeerId, topic: Option<&Topic>) -> Vec<PathBuf> {
    let unnamed = path_of(folder, player, None);
    let start = format!("{}-", unnamed.file_name().unwrap_or_default().display());
    let files = fs::read_dir(folder).into_iter().flatten().flatten().filter(|it| match topic {
        Some(_) => it.path() == unnamed,
        None => it.file_name().to_str().is_some_and(|it| it.starts_with(&start)),
    });
    files.map(|it| it.path()).collect()
}

/// A hash of when the folder's lock was made. Nothing ever writes to that, so it differs only in a copy.
fn home_of(lock: &fs::Metadata) -> u64 {
    #[cfg(unix)]
    let mark = {
        use std::os::unix::fs::MetadataExt;
        (lock.ino(), lock.ctime(), lock.ctime_nsec())
    };
    #[cfg(not(unix))]
    let mark = lock.created().ok();
    u64::from_le_bytes(prefix(blake3::hash(&pack(&mark)).as_bytes()))
}

impl Outbox {
    /// `waker` is woken when more moves may be sent.
    pub fn open(
        folder: &Path,
        player: PeerId,
        topic: Option<&Topic>,
        waker: Waker,
    ) -> Result<Self, GameError> {
        let path = path_of(folder, player, topic);
        let lock = path_of(folder, player, None).with_extension("lock");
        let lock = File::options()
            .append(true)
            .read(true)
            .create(true)
            .open(lock)
            .map_err(failed(&path))?;
        let home = home_of(&lock.metadata().map_err(failed(&path))?);
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => GameError::InUse,
            TryLockError::Error(error) => failed(&path)(error),
        })?;
        let lock = Locked::new(lock);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            read => Some(read.map_err(failed(&path))?),
        };
        let seed = getrandom::u64().expect("the operating system provides random bytes");
        let (mut outbox, is_whole) =
            Self::read(bytes.as_deref(), seed).map_err(io::Error::other).map_err(failed(&path))?;
        if let Some(bytes) = bytes.filter(|_| !is_whole) {
            let copy = path.with_extension("aside");
            tracing::warn!(copy = %copy.display(), "the outbox has a torn or damaged entry");
            write_whole(&copy, &bytes, true).map_err(|it| GameError::Disk(it.to_string()))?;
        }
        if std::mem::replace(&mut outbox.home, home) != home {
            // The original may have sent them since this copy was made.
            outbox.release_early();
        }
        let (others, changed) = (namesakes(folder, player, topic), |it| {
            fs::metadata(it).and_then(|it| it.modified()).ok()
        });
        outbox.is_older = others.iter().all(|it| changed(&path) <= changed(it));
        let read = |it| Some(Self::read(Some(&fs::read(it).ok()?), 0).ok()?.0);
        outbox.leave_room(&Vec::from_iter(others.iter().filter_map(read)));
        let syncer = Syncer::start(waker).map_err(failed(&path))?;
        outbox.shelf = Some(Box::new(OutboxFile { path, appender: None, syncer, _lock: lock }));
        outbox.rewrite()?;
        Ok(outbox)
    }

    /// Only the game can tell which of those files to absorb. New moves get higher numbers than any of them has, so
    /// that numbers give the order across files. Moves are also in the order of their IDs, so it keeps IDs free.
    fn leave_room(&mut self, others: &[Self]) {
        let others =
            others.iter().map(|it| ((it.moves.len() + it.unheard.len()) as u64, it.highest));
        let (room, highest) = others
            .filter(|it| it.0 > 0)
            .fold((0, self.highest), |all, it| (all.0.max(it.0), all.1.max(it.1)));
        self.moves.iter_mut().zip(1..).for_each(|(it, count)| it.id.0 += room * count);
        self.next_id += room * (self.moves.len() as u64 + 1);
        (self.inherited, self.highest) = (self.next_id, highest);
    }

    /// Takes over the outbox of `topic`, which is another name of its own.
    pub fn absorb(
        &mut self,
        folder: &Path,
        player: PeerId,
        topic: Option<&Topic>,
    ) -> Result<(), GameError> {
        let path = path_of(folder, player, topic);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            read => read.map_err(failed(&path))?,
        };
        let (mut other, _) =
            Self::read(Some(&bytes), 0).map_err(io::Error::other).map_err(failed(&path))?;
        if !self.world.starts_with(&other.world) {
            return Ok(());
        }
        // The world tells their outcomes again.
        std::mem::take(&mut other.unheard)
            .into_values()
            .rev()
            .for_each(|it| other.moves.push_front(it.0));
        // A file with no home is of a release whose numbers say nothing of that order, so the files' times must do.
        let (is_numbered, is_older) = (other.home != 0, self.is_older);
        if other.home != self.home {
            other.release_early();
        }
        let (count, next_id) = (self.moves.len(), self.next_id);
        let (mut index, mut id) =
            (self.moves.partition_point(|it| it.id.0 <= self.inherited), self.inherited + 1);
        self.take_in(other);
        self.next_id = next_id;
        for mut taken in self.moves.split_off(count).into_iter().rev() {
            let is_later = |own: &Waiting| match is_numbered {
                true => own.number > taken.number,
                false => !is_older || own.past == Past::Early,
            };
            while index > 0 && is_later(&self.moves[index - 1]) {
                index -= 1;
                id = self.moves[index].id.0;
            }
            id -= 1;
            taken.id = MoveId(id);
            self.moves.insert(index, taken);
        }
        self.rewrite()?;
        fs::remove_file(&path).map_err(failed(&path))
    }

    /// Waits until all is on the disk. The moves that have not been sent are stored as early, so that they have their
    /// turns however much the world has forgotten by the next session.
    pub fn close(mut self) -> Result<(), GameError> {
        let unsent = self.moves.iter_mut().filter(|it| it.past == Past::Unsent);
        if unsent.map(|it| it.past = Past::Early).count() > 0 && self.rewrite().is_ok() {
            return Ok(());
        }
        self.write_notes();
        self.flush()
    }

    /// Ties it to the world with this name, of which a peer may know only the start. What it has of another
    /// world is set aside in the `folder`.
    pub fn enter(&mut self, world: &str, folder: &Path) -> Result<(), GameError> {
        if self.world.starts_with(world) {
            return Ok(());
        } else if !world.starts_with(&self.world) {
            let own = self.moves.partition_point(|it| it.id.0 <= self.inherited);
            let own = self.moves.split_off(own);
            let bytes = self.encode();
            let copy = folder.join(format!("outbox-{:.16}.aside", blake3::hash(&bytes).to_hex()));
            tracing::warn!(copy = %copy.display(), "the outbox is of another world");
            write_whole(&copy, &bytes, true).map_err(|it| GameError::Disk(it.to_string()))?;
            self.moves = own;
            (self.unheard, self.commitments) = Default::default();
        }
        self.world = world.into();
        self.rewrite()
    }
}

impl Shelf for OutboxFile {
    fn append(&mut self, bytes: &[u8]) -> Result<bool, GameError> {
        let has_room = |it: &Appender| it.size_bytes + bytes.len() <= it.most_bytes;
        let is_sound = self.synced().is_some();
        let Some(mut appender) = self.appender.take().filter(|it| is_sound && has_room(it)) else {
            return Ok(false);
        };
        let Appender { file, size_bytes, .. } = &mut appender;
        if let Err(error) = file.write_all(bytes) {
            // The call fails, so a later session should not find its move.
            _ = file.set_len(*size_bytes as u64);
            return Err(failed(&self.path)(error));
        }
        *size_bytes += bytes.len();
        self.appender = Some(appender);
        Ok(true)
    }

    fn sync(&mut self, through: MoveId, is_urgent: bool) {
        if is_urgent { self.syncer.sync_now(through) } else { self.syncer.sync_soon(through) }
    }

    fn synced(&self) -> Option<MoveId> {
        self.syncer.synced()
    }

    fn rewrite(&mut self, bytes: &[u8]) -> Result<(), GameError> {
        // Windows cannot replace a file that is open, nor shorten one that is open for appending.
        self.appender = None;
        self.syncer.turn_to(None);
        write_whole(&self.path, bytes, true).map_err(|it| GameError::Disk(it.to_string()))?;
        let mut file = File::options().write(true).open(&self.path).map_err(failed(&self.path))?;
        file.seek(SeekFrom::End(0)).map_err(failed(&self.path))?;
        self.syncer.turn_to(Some(file.try_clone().map_err(failed(&self.path))?));
        let size_bytes = bytes.len();
        self.appender =
            Some(Appender { file, size_bytes, most_bytes: 2 * size_bytes + SLACK_BYTES });
        Ok(())
    }
}
