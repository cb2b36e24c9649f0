//! An outbox in a file of the peer's folder.
//!
//! A move is written before `push` returns, so no crash of the program loses it. Another thread syncs the
//! file at once, so a frame never waits for that. A power cut in between may lose a move.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use murmuration::{PeerId, Topic, write_whole};

use super::{Outbox, PREFIX, Shelf};
use crate::GameError;

/// The file is written anew once it is this much more than twice what it was then.
const SLACK_BYTES: usize = 1 << 20;

struct OutboxFile {
    path: PathBuf,
    /// There is none after a failed write, which may have left half an entry.
    appender: Option<Appender>,
    _lock: File,
}

struct Appender {
    file: Arc<File>,
    room_bytes: usize,
    sync: mpsc::SyncSender<()>,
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
    pub fn open(folder: &Path, player: PeerId, topic: Option<&Topic>) -> Result<Self, GameError> {
        let path = path_of(folder, player, topic);
        let lock = File::create(path_of(folder, player, None).with_extension("lock"))
            .map_err(failed(&path))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => GameError::InUse,
            TryLockError::Error(error) => failed(&path)(error),
        })?;
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => PREFIX.to_vec(),
            read => read.map_err(failed(&path))?,
        };
        let (mut outbox, is_whole) =
            Self::read(&bytes).map_err(io::Error::other).map_err(failed(&path))?;
        if !is_whole {
            let copy = path.with_extension("aside");
            tracing::warn!(copy = %copy.display(), "the outbox ends in a torn or damaged entry");
            write_whole(&copy, &bytes, true).map_err(|it| GameError::Disk(it.to_string()))?;
        }
        outbox.shelf = Some(Box::new(OutboxFile { path, appender: None, _lock: lock }));
        outbox.rewrite()?;
        Ok(outbox)
    }
}

impl Shelf for OutboxFile {
    fn append(&mut self, bytes: &[u8]) -> Result<bool, GameError> {
        let Some(mut appender) = self.appender.take().filter(|it| it.room_bytes >= bytes.len())
        else {
            return Ok(false);
        };
        (&*appender.file).write_all(bytes).map_err(failed(&self.path))?;
        appender.room_bytes -= bytes.len();
        // The thread ends if a sync fails. The next entry then meets that error in a rewrite.
        let is_syncing = appender.sync.try_send(()) != Err(mpsc::TrySendError::Disconnected(()));
        self.appender = is_syncing.then_some(appender);
        Ok(true)
    }

    fn rewrite(&mut self, bytes: &[u8]) -> Result<(), GameError> {
        self.appender = None;
        write_whole(&self.path, bytes, true).map_err(|it| GameError::Disk(it.to_string()))?;
        let file =
            Arc::new(File::options().append(true).open(&self.path).map_err(failed(&self.path))?);
        let ((sync, wanted), shared) = (mpsc::sync_channel(1), file.clone());
        let keep_synced = move || wanted.iter().try_for_each(|()| shared.sync_data());
        let thread = std::thread::Builder::new().name("murmuration-outbox".into());
        thread.spawn(keep_synced).map_err(failed(&self.path))?;
        self.appender = Some(Appender { file, room_bytes: bytes.len() + SLACK_BYTES, sync });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::envelope::{Body, Turn};
    use crate::record::Turns;

    const ANN: PeerId = PeerId([1; 32]);

    fn numbers(outbox: &Outbox) -> Vec<u64> {
        outbox.moves.iter().map(|it| it.number).collect()
    }

    #[test]
    fn a_move_keeps_its_number_wherever_the_file_is_cut() {
        let folder = tempfile::tempdir().unwrap();
        let mut outbox = Outbox::open(folder.path(), ANN, None).unwrap();
        assert!(matches!(Outbox::open(folder.path(), ANN, None), Err(GameError::InUse)));
        outbox.push(Body::Move("1".into())).unwrap();
        outbox.number_from(10).unwrap();
        let (path, synced) = (
            path_of(folder.path(), ANN, None),
            fs::read(path_of(folder.path(), ANN, None)).unwrap().len(),
        );
        outbox.push(Body::Move("2".into())).unwrap();
        drop(outbox);
        let whole = fs::read(&path).unwrap();
        for end in synced..=whole.len() {
            fs::write(&path, &whole[..end]).unwrap();
            let mut outbox = Outbox::open(folder.path(), ANN, None).unwrap();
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
        let (mut outbox, mut turns) =
            (Outbox::open(folder.path(), ANN, None).unwrap(), Turns::default());
        outbox.number_from(1000).unwrap();
        for number in 1001..=1300 {
            outbox.push(Body::Move(vec![b'1'; 10_000].into())).unwrap();
            turns.admit(Turn { number, follows: 0, unsettled: number });
            outbox.settle(&turns, &mut VecDeque::new());
            outbox.note_settled();
        }
        assert!(fs::read(path_of(folder.path(), ANN, None)).unwrap().len() < SLACK_BYTES + 30_000);
        drop(outbox);
        let mut outbox = Outbox::open(folder.path(), ANN, None).unwrap();
        outbox.push(Body::Move("1".into())).unwrap();
        outbox.number_from(5).unwrap();
        assert_eq!(numbers(&outbox), [1301]);
    }
}
