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
use murmuration::{HAS_GAME, PeerId, Topic, write_whole};

use super::syncer::Syncer;
use super::{Outbox, Past, Shelf};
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
fn path_of(folder: &Path, player: PeerId, topic: Option<&Topic>) -> PathBuf {
    let topic =
        topic.map(|it| format!("-{:.16}", blake3::hash(it.to_string().as_bytes()).to_hex()));
    folder.join(format!("outbox-{}{}", &player.to_string()[..16], topic.unwrap_or_default()))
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
        let lock = File::create(path_of(folder, player, None).with_extension("lock"))
            .map_err(failed(&path))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => GameError::InUse,
            TryLockError::Error(error) => failed(&path)(error),
        })?;
        let lock = Locked::new(lock);
        File::options()
            .append(true)
            .create(true)
            .open(folder.join(HAS_GAME))
            .map_err(failed(folder))?;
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
        let syncer = Syncer::start(waker).map_err(failed(&path))?;
        outbox.shelf = Some(Box::new(OutboxFile { path, appender: None, syncer, _lock: lock }));
        outbox.rewrite()?;
        Ok(outbox)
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
        self.merge(other);
        self.rewrite()?;
        fs::remove_file(&path).map_err(failed(&path))
    }

    /// Ties it to the world with this name, of which a peer may know only the start. What it has of another
    /// world is set aside in the `folder`.
    pub fn enter(&mut self, world: &str, folder: &Path) -> Result<(), GameError> {
        if self.world.starts_with(world) {
            return Ok(());
        } else if !world.starts_with(&self.world) {
            let own = self.moves.iter().position(|it| it.past == Past::Unsent);
            let own = self.moves.split_off(own.unwrap_or(self.moves.len()));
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
