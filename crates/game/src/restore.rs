//! Storing snapshots, and getting a state back: at the start, and after a gap, a desync or a recovery.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_timer::Delay;
use futures_util::FutureExt;
use murmuration::{
    Bookmark, Bytes, Node, Offer, Pending, Position, Snapshot, SnapshotError, StartError, Stopped,
};
use murmuration_chain::types::{Manifest, Snapshot as Stored};
use tokio::sync::oneshot;

use crate::player::HASHES_KEPT;
use crate::{GameError, News};

/// How often to ask for a snapshot that nobody has yet, as [`Node::snapshot`] advises.
pub(crate) const ASK_AGAIN: Duration = Duration::from_secs(1);

/// Where a game goes on from.
pub(crate) enum Found {
    Snapshot(Snapshot),
    Beginning,
    /// The same peer, repaired and started again.
    Peer(Node),
}

/// The game's newest snapshot, or else the world's.
pub(crate) async fn newest(node: Node) -> Result<Found, GameError> {
    Ok(node.snapshot(Position(0)).await?.map_or(Found::Beginning, Found::Snapshot))
}

/// A snapshot from `at_least` on, however long that takes.
pub(crate) async fn fetch(node: Node, at_least: Position) -> Result<Found, GameError> {
    loop {
        if let Some(snapshot) = node.snapshot(at_least).await? {
            return Ok(Found::Snapshot(snapshot));
        }
        Delay::new(ASK_AGAIN).await;
    }
}

/// A snapshot after `position`, where the world played by a `version` that the game has dropped.
pub(crate) async fn skip_version(
    node: Node,
    position: Position,
    version: u32,
) -> Result<Found, GameError> {
    node.live().await?;
    for _ in 0..5 {
        if let Some(snapshot) = node.snapshot(position + 1).await? {
            return Ok(Found::Snapshot(snapshot));
        }
        Delay::new(ASK_AGAIN).await;
    }
    Err(GameError::NeedsOlderRules(version))
}

/// The runs of a peer that its sessions have begun. A program that stops the peer finds the newest here.
#[derive(Default)]
pub(crate) struct Restarts {
    are_forbidden: AtomicBool,
    /// It is locked while the folder is repaired and the next run begins.
    newest: Mutex<Option<Node>>,
}

impl Restarts {
    pub fn forbid(&self) {
        self.are_forbidden.store(true, Ordering::SeqCst);
    }

    /// Blocks for the disk if a run is just beginning. No other begins while the guard is held.
    pub fn newest(&self) -> MutexGuard<'_, Option<Node>> {
        self.newest.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Stops a peer whose events were given up, drops those from its folder, and starts it again.
pub(crate) async fn repair(node: Node, restarts: Arc<Restarts>) -> Result<Found, GameError> {
    let options = node.options_after_repair();
    node.stop_for_repair().await;
    let (reply, restarted) = oneshot::channel();
    let failed = |error| GameError::Restart(Arc::new(error));
    let restart = move || {
        let mut newest = restarts.newest();
        if reply.is_closed() || restarts.are_forbidden.load(Ordering::SeqCst) {
            _ = reply.send(Err(Stopped::Shutdown.into()));
            return;
        }
        let start = || murmuration::repair(&options.data_dir).and_then(|_| Node::start(options));
        let started =
            node.run_again(start).map_or(Err(Stopped::Shutdown.into()), |it| it.map_err(failed));
        _ = reply.send(started.inspect(|it| *newest = Some(it.clone())));
    };
    std::thread::Builder::new().spawn(restart).map_err(|it| failed(StartError::Thread(it)))?;
    restarted.await.map_err(|_| Stopped::Panicked)?.map(Found::Peer)
}

/// Hands snapshots to the peer one at a time, so that they are stored in order.
#[derive(Default)]
pub(crate) struct Saver {
    pub queue: VecDeque<(Bookmark, Bytes)>,
    pub storing: Option<(Stored, Pending<Result<Offer, SnapshotError>>)>,
    /// The last few that the disk did not take, which the peer cannot compare with the world's.
    unsaved: VecDeque<(Offer, SnapshotError)>,
}

impl Saver {
    /// It is pending while a snapshot waits for its turn, so a replay cannot outrun the disk.
    ///
    /// A failed write is only news, since the log keeps all that follows the last snapshot.
    pub fn poll(
        &mut self,
        cx: &mut Context<'_>,
        node: &Node,
        news: &mut VecDeque<News>,
    ) -> Poll<Result<(), GameError>> {
        loop {
            let result = match self.storing.as_mut().map(|it| it.1.poll_unpin(cx)) {
                Some(Poll::Pending) if self.queue.is_empty() => return Poll::Ready(Ok(())),
                Some(Poll::Pending) => return Poll::Pending,
                Some(Poll::Ready(result)) => result.err().zip(self.storing.take()),
                None => None,
            };
            match result {
                Some((error @ SnapshotError::TooLarge, _)) => {
                    Err(GameError::Snapshot(error.into()))?
                }
                Some((error @ SnapshotError::Disk(_), (snapshot, _))) => {
                    news.push_back(News::Unsaved(error.to_string()));
                    let offer = Manifest::of(&snapshot).expect("it was not too large").offer();
                    self.unsaved.truncate(HASHES_KEPT - 1);
                    self.unsaved.push_front((offer, error));
                }
                // A desync, a recovery or a stop is reported in its own way.
                Some((error, _)) => tracing::warn!(%error, "a snapshot is of no use"),
                None => {}
            }
            let Some((place, bytes)) = self.queue.pop_front() else { return Poll::Ready(Ok(())) };
            let stored = node.put_snapshot(place, bytes.clone());
            self.storing = Some((Stored { position: place.position, bytes }, stored));
        }
    }

    /// Fails if the game has drifted from this snapshot, and cannot be mended for want of a disk.
    pub fn compare(&self, sealed: Offer) -> Result<(), GameError> {
        let own = self.unsaved.iter().find(|it| it.0.position == sealed.position && it.0 != sealed);
        own.map_or(Ok(()), |(_, error)| {
            Err(GameError::Broken(format!(
                "differs from the world's at position {}, and {error}",
                sealed.position
            )))
        })
    }
}
