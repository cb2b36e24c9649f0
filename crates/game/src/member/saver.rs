//! Encodes snapshots on another thread, and hands them to the peer one at a time, so that they are stored in order.

use std::collections::VecDeque;
use std::path::Path;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use murmuration::{Bookmark, Node, Offer, Position, SnapshotError, Topic, write_whole};
use tokio::sync::oneshot;

use crate::game::{Game, offer_of};
use crate::screen::Tray;
use crate::{News, Outcomes, Wait};

/// Of those that wait for the disk or the program, only the newest are kept. The log covers the others.
const MOST_WAITING: usize = 8;
/// The world seals a snapshot within seconds, so this many of the game's own are enough to compare.
const HASHES_KEPT: usize = 16;

pub(super) struct Due {
    pub place: Bookmark,
    pub game: Game,
    /// How much of the world's news the program must have handled first. A restart begins at the newest snapshot,
    /// and so would never give that news again.
    pub told: u64,
    /// It takes the place of all after this position.
    pub corrects: Option<Position>,
}

/// An error has the snapshot's name, unless that is too large to have one.
type Stored = Result<(), (SnapshotError, Option<Offer>)>;

#[derive(Default)]
pub(super) struct Saver {
    queue: VecDeque<Due>,
    pub storing: Option<BoxFuture<'static, Stored>>,
    /// The last few that the disk did not take, which the peer cannot compare with the world's.
    pub unsaved: VecDeque<Offer>,
}

/// Does long work on a thread of its own.
fn apart<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = std::io::Result<T>> {
    let (reply, answer) = oneshot::channel();
    let spawned = std::thread::Builder::new()
        .name("murmuration-snapshot".into())
        .spawn(|| reply.send(work()).is_ok());
    async { spawned.and(answer.await.map_err(std::io::Error::other)) }
}

async fn store(node: Node, Due { place, game, corrects, .. }: Due) -> Stored {
    let outcomes = node.companion::<Outcomes>();
    let prepare = move || {
        // No restart computes the outcomes that this snapshot covers again.
        outcomes.sync();
        game.encode()
    };
    let bytes = apart(prepare).await.map_err(|it| (it.into(), None))?;
    let stored = match corrects {
        Some(agreed) => node.correct_snapshot(agreed, place, bytes.clone()),
        None => node.put_module_snapshot(place, bytes.clone()),
    };
    stored.await.map(drop).map_err(|error| (error, offer_of(place.position, &bytes)))
}

impl Saver {
    pub fn push(&mut self, mut due: Due) {
        if self.queue.len() >= MOST_WAITING {
            due.corrects = due.corrects.or(self.queue.pop_front().and_then(|it| it.corrects));
        }
        self.queue.push_back(due);
    }

    /// A failed write is only news, since the log keeps all that follows the last snapshot.
    pub fn poll(
        &mut self,
        cx: &mut Context<'_>,
        node: &Node,
        is_handled: impl Fn(&Due) -> bool,
        news: &mut Vec<News>,
    ) {
        loop {
            match self.storing.as_mut().map(|it| it.poll_unpin(cx)) {
                Some(Poll::Pending) => return,
                Some(Poll::Ready(Err((
                    error @ (SnapshotError::Disk(_) | SnapshotError::TooLarge),
                    offer,
                )))) => {
                    news.push(News::Unsaved(error.to_string()));
                    self.unsaved.truncate(HASHES_KEPT - 1);
                    offer.into_iter().for_each(|it| self.unsaved.push_front(it));
                }
                // A desync, a recovery or a stop is reported in its own way.
                Some(Poll::Ready(Err((error, _)))) => {
                    tracing::warn!(%error, "a snapshot is of no use")
                }
                _ => {}
            }
            self.storing = self
                .queue
                .pop_front_if(|it| is_handled(it))
                .map(|it| store(node.clone(), it).boxed());
            if self.storing.is_none() {
                return;
            }
        }
    }
}

impl Due {
    pub fn is_handled(&self, tray: &Tray, topic: Option<&Topic>) -> bool {
        let last = self.game.replica(topic).map(|it| it.head.cursor.count);
        self.told <= tray.handled && tray.held.is_none_or(|held| last <= Some(held.count))
    }
}

/// Writes a state that is in dispute to the `folder`, where nothing replaces it.
pub(super) fn keep(
    folder: &Path,
    position: Position,
    whose: &str,
    bytes: &[u8],
) -> Result<(), String> {
    murmuration::create_private_dir(folder).map_err(|it| it.to_string())?;
    write_whole(&folder.join(format!("{position}.{whose}")), bytes, true)
        .map_err(|it| it.to_string())
}

/// Keeps the world's state beside the game's `own`, and says how they differ.
pub(super) async fn keep_sealed(node: Node, folder: impl AsRef<Path>, own: Game) -> Option<News> {
    let position = own.clock.position;
    let sealed = loop {
        match node.read_snapshot(position).await.ok()? {
            Some(sealed) => break sealed,
            None => super::signal::Delay::new(ASK_AGAIN).await,
        }
    };
    let kept = keep(folder.as_ref(), sealed.position, "sealed", &sealed.bytes);
    let mut words = match kept {
        Ok(()) => format!(
            "this game's state at position {position} and the world's are both in {}",
            folder.as_ref().display()
        ),
        Err(error) => format!("the world's state could not be kept: {error}"),
    };
    if let Some(other) = Game::decode(&sealed.bytes).filter(|_| sealed.position == position) {
        let changed = own
            .replicas
            .iter()
            .zip(&other.replicas)
            .flat_map(|(own, other)| own.state.changed(&other.state));
        words += &format!(
            ". The first entries that differ are {}",
            serde_json::json!(Vec::from_iter(changed.take(8)))
        );
    }
    tracing::error!("{words}");
    Some(News::Waiting(Wait::Desync, words))
}

/// How often to ask for a snapshot that nobody has yet, as [`Node::snapshot`] advises.
pub(super) const ASK_AGAIN: Duration = Duration::from_secs(1);

/// Tells the peer whether the program exports its news. Its log then keeps all that follows the session's own snapshot.
pub(super) fn note_export(node: &Node, exports: bool) {
    let path = node.options().data_dir.join(murmuration::HAS_CURSOR);
    if !exports {
        _ = std::fs::remove_file(path);
    } else if !matches!(path.try_exists(), Ok(true))
        && let Err(error) = write_whole(&path, b"", true)
    {
        tracing::warn!(%error, "the log may drop events whose news has not been stored");
    }
}
