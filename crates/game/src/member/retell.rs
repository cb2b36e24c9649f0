//! Tells again the news before the snapshot at which a game has opened, since a daemon cannot know what its callers have
//! heard. That is done on a copy, so the game neither waits for it nor suffers if it fails.

use futures_executor::block_on;
use murmuration::{Bookmark, Gap, Node, Position, Snapshot};
use murmuration_client::{Delivery, Item};
use murmuration_module::{Module, ModuleId};

use crate::{Cursor, News, Notice, Replay, View};

/// About as many moves as a daemon keeps the news of.
const MOST_RETOLD: u64 = 40_000;

/// The news that led to a snapshot.
pub struct Retelling {
    node: Node,
    position: Position,
    cursor: Cursor,
    rescued_at: Position,
}

impl Retelling {
    /// That of the snapshot which a session has just loaded.
    pub fn before(node: Node, loaded: &View) -> Self {
        let (position, cursor, rescued_at) =
            (loaded.position(), loaded.cursor(), loaded.rescued_at());
        Self { node, position, cursor, rescued_at }
    }

    /// Gathers the news from the earliest of the peer's snapshots that leads to the very same news, after `begin` has been
    /// given the cursor that they follow. It blocks, and runs rules on this thread.
    pub fn gather<T>(
        &self,
        begin: impl Fn(Cursor) -> T,
        add: impl Fn(&mut T, Notice),
    ) -> Option<T> {
        let held = self.node.snapshots();
        let has_beginning = self.node.world().module().is_some() && held.len() < 3;
        let starts = has_beginning.then_some(Position(0)).into_iter();
        let mut starts = (starts.chain(held.iter().map(|it| it.position)))
            .filter(|it| (self.position - MOST_RETOLD..self.position).contains(it));
        starts.find_map(|start| {
            let snapshot = block_on(self.node.own_snapshot(start + 1, false)).ok()?;
            let place = snapshot.as_ref().map(Snapshot::bookmark).unwrap_or_default();
            let mut replay = self.replay(snapshot).filter(|_| place.position == start)?;
            if self.rescued_at > start {
                self.read(place, |item| {
                    replay.foresee(item);
                    Some(())
                })?;
            }
            replay.open().ok()?;
            let mut gathered = begin(replay.view().start_of(&News::Loaded(start)));
            self.read(place, |item| {
                replay
                    .apply(item)
                    .ok()
                    .map(|news| news.into_iter().for_each(|it| add(&mut gathered, it)))
            })?;
            (replay.view().cursor() == self.cursor).then_some(gathered)
        })
    }

    fn replay(&self, snapshot: Option<Snapshot>) -> Option<Replay> {
        let folder = self.node.options().data_dir.clone();
        let modules = move |id: ModuleId| murmuration::stored_module(&folder, id.0).ok()?;
        let mut replay = Replay::new(Module::load, self.node.world(), None, Box::new(modules));
        replay.follow(self.node.recoveries()).ok()?;
        snapshot.iter().try_for_each(|it| replay.restore(&it.bytes)).ok()?;
        Some(replay)
    }

    /// Gives each item from a place up to the snapshot, unless the log lacks one.
    fn read(&self, after: Bookmark, mut take: impl FnMut(&Item) -> Option<()>) -> Option<()> {
        let mut stream = self.node.subscribe(after);
        stream.allow_gaps();
        // It does not wait for events that would have to be fetched.
        stream.prefer_snapshots();
        while stream.position() < self.position {
            match block_on(stream.next()).ok()? {
                Delivery::Gap(Gap::Lost { .. }) => return None,
                delivery => {
                    take(&Item { delivery, time: stream.time(), place: stream.bookmark() })?
                }
            }
        }
        Some(())
    }
}
