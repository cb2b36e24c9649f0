//! Syncs an outbox's file on a thread of its own. One sync covers all the moves that came during the last.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::task::Waker;

use crate::{MoveId, lock};

/// What is synced: a file, or a test's stand-in.
pub(super) trait Syncable: Send + 'static {
    fn sync(&self) -> io::Result<()>;
}

impl Syncable for File {
    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

/// Its thread ends when it is dropped.
pub(super) struct Syncer<F> {
    wishes: mpsc::Sender<MoveId>,
    shared: Arc<Shared<F>>,
}

struct Shared<F> {
    /// It is locked for as long as a sync takes.
    file: Mutex<Option<F>>,
    synced: AtomicU64,
    has_failed: AtomicBool,
    waker: Waker,
}

impl<F: Syncable> Syncer<F> {
    /// `waker` is woken after each sync.
    pub fn start(waker: Waker) -> io::Result<Self> {
        let (file, synced, has_failed) = Default::default();
        let (shared, (wishes, inbox)) =
            (Arc::new(Shared { file, synced, has_failed, waker }), mpsc::channel());
        let own = shared.clone();
        let work = move || {
            inbox.iter().for_each(|first| own.sync(inbox.try_iter().last().unwrap_or(first)))
        };
        std::thread::Builder::new().name("murmuration-outbox".into()).spawn(work)?;
        Ok(Self { wishes, shared })
    }

    /// Waits for any sync that is under way, and then closes the file or takes a new one, which must be synced.
    pub fn turn_to(&self, file: Option<F>) {
        let mut own = lock(&self.shared.file);
        self.shared.has_failed.fetch_and(file.is_none(), SeqCst);
        *own = file;
    }

    /// The moves up to this one have been written.
    pub fn sync_soon(&self, through: MoveId) {
        _ = self.wishes.send(through);
    }

    /// The same, but it waits.
    pub fn sync_now(&self, through: MoveId) {
        self.shared.sync(through);
    }

    /// The last move that it has synced, unless it can sync no more until it has a new file.
    pub fn synced(&self) -> Option<MoveId> {
        (!self.shared.has_failed.load(SeqCst)).then(|| MoveId(self.shared.synced.load(SeqCst)))
    }
}

impl<F: Syncable> Shared<F> {
    fn sync(&self, through: MoveId) {
        let mut file = lock(&self.file);
        if self.synced.load(SeqCst) >= through.0 {
            return;
        }
        match file.as_ref().map(F::sync) {
            Some(Ok(())) => self.synced.store(through.0, SeqCst),
            // The system may have dropped what it could not write, and the next sync would then succeed without it.
            _ => (*file, _) = (None, self.has_failed.store(true, SeqCst)),
        }
        drop(file);
        self.waker.wake_by_ref();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::GameError;
    use crate::envelope::Body;
    use crate::outbox::{Outbox, Shelf};

    /// A disk with a cache. A sync that fails drops what it could not write, as Linux does.
    #[derive(Default)]
    struct Disk {
        written: Vec<u8>,
        durable: Vec<u8>,
        syncs: usize,
        fails_next: bool,
    }

    /// Each sync waits until the gate is free.
    #[derive(Clone, Default)]
    struct Handle {
        disk: Arc<Mutex<Disk>>,
        gate: Arc<Mutex<()>>,
    }

    impl Syncable for Handle {
        fn sync(&self) -> io::Result<()> {
            let covered = lock(&self.disk).written.len();
            let (_turn, mut disk) = (lock(&self.gate), lock(&self.disk));
            let Disk { written, durable, syncs, fails_next } = &mut *disk;
            *syncs += 1;
            if std::mem::take(fails_next) {
                written[durable.len()..].fill(0);
                return Err(io::ErrorKind::StorageFull.into());
            }
            *durable = written[..covered].into();
            Ok(())
        }
    }

    impl Shelf for (Handle, Syncer<Handle>) {
        fn append(&mut self, bytes: &[u8]) -> Result<bool, GameError> {
            lock(&self.0.disk).written.extend(bytes);
            Ok(true)
        }

        fn sync(&mut self, through: MoveId, is_urgent: bool) {
            if is_urgent { self.1.sync_now(through) } else { self.1.sync_soon(through) }
        }

        fn synced(&self) -> Option<MoveId> {
            self.1.synced()
        }

        fn rewrite(&mut self, bytes: &[u8]) -> Result<(), GameError> {
            self.1.turn_to(None);
            let mut disk = lock(&self.0.disk);
            (disk.written, disk.durable) = (bytes.into(), bytes.into());
            drop(disk);
            self.1.turn_to(Some(self.0.clone()));
            Ok(())
        }
    }

    fn open() -> (Outbox, Handle) {
        let handle = Handle::default();
        let shelf = Box::new((handle.clone(), Syncer::start(Waker::noop().clone()).unwrap()));
        let mut outbox = Outbox { shelf: Some(shelf), ..Outbox::default() };
        outbox.rewrite().unwrap();
        (outbox, handle)
    }

    /// The numbers of the moves that a power cut would leave.
    fn survivors(handle: &Handle) -> BTreeSet<u64> {
        Outbox::read(Some(&lock(&handle.disk).durable), 0)
            .unwrap()
            .0
            .moves
            .iter()
            .map(|it| it.number)
            .collect()
    }

    #[test]
    fn moves_do_not_wait_for_a_slow_disk_and_share_its_syncs() {
        // Moves from before the game was ready need one more sync, for the entry that releases them.
        for (is_sending, most_syncs) in [(true, 2), (false, 3)] {
            let (mut outbox, handle) = open();
            outbox.is_sending = is_sending;
            let gate = lock(&handle.gate);
            (0..2_000).for_each(|_| _ = outbox.push(Body::Move("1".into())).unwrap());
            assert_eq!(outbox.envelopes_from(0, 4_096), []);
            drop(gate);
            while outbox.envelopes_from(0, 4_096).len() < 2_000 {
                std::thread::yield_now();
            }
            assert!(lock(&handle.disk).syncs <= most_syncs);
            assert_eq!(survivors(&handle).len(), 2_000);
        }
    }

    /// A call that waited for the disk would allow one thread under 500 moves a second (journal 4303).
    #[test]
    #[should_panic(expected = "the move is lost")]
    fn known_issue_a_power_cut_loses_a_move_whose_sync_is_under_way() {
        let (mut outbox, handle) = open();
        let _gate = lock(&handle.gate);
        outbox.push(Body::Move("1".into())).unwrap();
        assert_eq!(survivors(&handle).len(), 1, "the move is lost");
    }

    #[test]
    fn no_power_cut_loses_a_move_that_was_sent_or_flushed_even_if_syncs_fail() {
        for seed in 0..100 {
            let (mut rng, (mut outbox, handle)) = (fastrand::Rng::with_seed(seed), open());
            for _ in 0..200 {
                match rng.usize(..20) {
                    0 => lock(&handle.disk).fails_next = true,
                    1 => outbox.rewrite().unwrap(),
                    2 => {
                        outbox.flush().unwrap();
                        assert_eq!(survivors(&handle).len(), outbox.moves.len(), "seed {seed}");
                    }
                    3..10 => {
                        let sent = BTreeSet::from_iter(
                            outbox.envelopes_from(0, 4_096).into_iter().map(|it| it.0),
                        );
                        assert!(sent.is_subset(&survivors(&handle)), "seed {seed}");
                    }
                    _ => _ = outbox.push(Body::Move("1".into())).unwrap(),
                }
            }
        }
    }
}
