//! What a stream reads from: it waits until its place can be judged, and then for what follows and stands.

use std::sync::Arc;
use std::time::Duration;

use murmuration_core::Histories;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::log::Asker;
use crate::node::State;
use crate::stream::clock::Clock;
use crate::stream::feed::{Cursor, Deliveries, Feed};
use crate::stream::places::Verdict;
use crate::{Bookmark, GivenUp, HistoryId, Position, Stopped, lock};

/// How long a live peer has to hear of the history that a reader names, in world time. It is a guess:
/// one that can reach anybody in that history hears within a few heartbeats.
const TIME_TO_HEAR: Duration = Duration::from_secs(15);
/// A live peer may lack a window of rounds, and those of the time that it takes to say that it holds.
const LIVE_LAG: (u32, Duration) = (32, Duration::from_secs(3));

/// Some deliveries, and the recoveries under which they stood when they were read.
pub(crate) type Batch = (Deliveries, Histories);

#[derive(Clone)]
pub(crate) struct Source {
    pub state: Arc<State>,
    feed: watch::Receiver<Feed>,
    pub clock: watch::Receiver<Clock>,
    /// It hands out no position. The game's own stream vouches for its place.
    pub is_showdown: bool,
    /// It takes what the peer has skipped as lost, and does not wait until that is fetched.
    pub skips_past: bool,
    /// It has no use for a gap at its beginning, since nobody has a snapshot.
    pub insists_on_past: bool,
}

impl Source {
    pub fn new(state: &Arc<State>) -> Self {
        let (feed, clock) = (state.feed.subscribe(), state.clock.subscribe());
        let (is_showdown, skips_past, insists_on_past) = Default::default();
        Self { state: state.clone(), feed, clock, is_showdown, skips_past, insists_on_past }
    }

    pub fn for_a_showdown(self) -> Self {
        Self { is_showdown: true, ..self }
    }

    /// Waits until the peer can [verify](State::verify) a place, and gives it with its history.
    pub async fn confirm(mut self, place: Bookmark) -> Result<Bookmark, Stopped> {
        let (mut live_since, since) = (None, Instant::now());
        loop {
            let (head, stopped) = {
                let feed = self.feed.borrow_and_update();
                (feed.head, feed.stopped.clone())
            };
            let clock = *self.clock.borrow_and_update();
            let (now, round) = (clock.time(), Duration::from_millis(clock.round_ms.into()));
            let (is_live, is_settled, stands) = {
                let judge = lock(&self.state.judge);
                (
                    judge.is_live,
                    place.position <= head && judge.is_settled(place.position),
                    judge.log_stands_through,
                )
            };
            live_since = is_live.then(|| live_since.unwrap_or(now));
            let has_been_live_for = |time| live_since.is_some_and(|since| now >= since + time);
            // A peer that is behind may have a checkpoint still to come at its last position.
            let is_level = has_been_live_for(round * LIVE_LAG.0 + LIVE_LAG.1);
            let is_early = place.position == head && !is_level;
            let is_unfetched = self.awaits_past(place, since).await?;
            match self.state.verify(place).await {
                // Only the events that it has skipped can show whether this place is among them.
                Ok(Verdict::Stands(_)) if is_unfetched || place.position > head => {}
                Ok(Verdict::Stands(it)) if is_settled || place.checksum.is_some() => return Ok(it),
                // A checksum comes from an event that was sealed, and no other peer seals any for this one's world.
                Ok(Verdict::Ahead) if is_level && place.checksum.is_some() && self.sits_alone() => {
                    return Err(GivenUp { stands: Position(0), needs_repair: false }.into());
                }
                Ok(Verdict::Stands(_) | Verdict::Ahead) => {}
                Ok(Verdict::Unheard(history)) => {
                    self.wait_to_hear(history, has_been_live_for(TIME_TO_HEAR))?
                }
                Err(Stopped::GivenUp(_))
                    if is_early && lock(&self.state.judge).check(place).is_ok() =>
                {
                    // One that was overruled gets no further until it is repaired.
                    if let Some(stands) = stands {
                        return Err(GivenUp { stands, needs_repair: true }.into());
                    }
                }
                Err(refusal) => return Err(refusal),
            }
            if let Some(stopped) = stopped {
                return Err(stopped);
            }
            let changed = tokio::select! {
                changed = self.feed.changed() => changed,
                changed = self.clock.changed() => changed,
            };
            changed.map_err(|_| self.state.why_stopped())?;
        }
    }

    /// A batch of what follows `cursor`, unless the peer has yet to fetch that. The reader has waited `since` then.
    async fn deliveries(
        &self,
        (cursor, place): (Cursor, Bookmark),
        since: Instant,
    ) -> Result<Option<Deliveries>, Stopped> {
        if self.skips_past {
            return self.state.deliveries(cursor).await.map(Some);
        }
        let asker = if self.insists_on_past { Asker::Resumer } else { Asker::at(place) };
        let batch = self.state.whole_deliveries((cursor, asker), since).await?;
        if batch.is_none() {
            self.state.ask_for_past();
        }
        Ok(batch)
    }

    /// Whether the peer has skipped what follows a place, and has yet to fetch it.
    async fn awaits_past(&self, place: Bookmark, since: Instant) -> Result<bool, Stopped> {
        let cursor = Cursor { position: place.position, late_reports: usize::MAX };
        let stats = self.state.disk.stats();
        let lacks_any = place.position < stats.retained_after;
        Ok(lacks_any && self.deliveries((cursor, place), since).await?.is_none())
    }

    fn sits_alone(&self) -> bool {
        let council = lock(&self.state.peer).status(self.state.now()).council;
        council.seated && council.seats == 1
    }

    /// Has the folder say that a reader is told of world time, and keep every round whose time it can be told.
    pub async fn note_time(mut self) -> Result<(), Stopped> {
        let state = self.state.clone();
        if !state.timed.is_noted() {
            // The runtime of a peer that has stopped may be gone, and its log can still be read.
            let noted = self.state.runtime.spawn_blocking(move || state.timed.note()).await;
            noted.unwrap_or_else(|_| self.state.timed.note()).map_err(Stopped::unreadable)?;
        }
        if !self.state.disk.sync_every_round().await {
            // A log that has been closed has every round, unless it has failed.
            let stopped = self.feed.wait_for(|it| it.stopped.is_some()).await;
            if let Ok(Some(failure @ Stopped::Log(_))) = stopped.map(|it| it.stopped.clone()) {
                return Err(failure);
            }
        }
        Ok(())
    }

    /// Fails if the peer has had the time to hear of a history, for this reader or the last, and has not.
    fn wait_to_hear(&self, history: HistoryId, is_late: bool) -> Result<(), Stopped> {
        let mut judge = lock(&self.state.judge);
        if history > judge.histories.latest() && (is_late || judge.unheard_of == Some(history)) {
            judge.unheard_of = Some(history);
            return Err(Stopped::UnknownHistory(history));
        }
        Ok(())
    }

    /// Waits until something that stands follows `cursor`, which is at `place`, and returns a batch of it.
    pub async fn fetch(mut self, cursor: Cursor, place: Bookmark) -> Result<Batch, Stopped> {
        let since = Instant::now();
        loop {
            let (head, stopped) = {
                let feed = self.feed.borrow_and_update();
                (feed.head, feed.stopped.clone())
            };
            let mut deliveries = self.deliveries((cursor, place), since).await?.unwrap_or_default();
            // The log is synced a moment before the peer announces that.
            let mut passed = cursor;
            deliveries.retain(|(delivery, ..)| {
                passed.pass(delivery);
                passed.position <= head
            });
            // They are judged after they are read, so the judge knows of every recovery among them.
            if let Some(batch) = self.vet(place, deliveries)? {
                return Ok(batch);
            } else if let Some(stopped) = stopped {
                return Err(stopped);
            }
            self.feed.changed().await.map_err(|_| Stopped::Shutdown)?;
        }
    }

    /// Those of the deliveries after a place that stand, if there are any.
    fn vet(&self, place: Bookmark, mut deliveries: Deliveries) -> Result<Option<Batch>, Stopped> {
        let mut judge = lock(&self.state.judge);
        if judge.check(place)?.is_none() {
            return Ok(None);
        }
        if let Some(stands) = judge.log_stands_through {
            let mut cursor = Cursor { position: place.position, late_reports: 0 };
            deliveries.retain(|(delivery, ..)| {
                cursor.pass(delivery);
                cursor.position <= stands
            });
            if deliveries.is_empty() {
                return Err(GivenUp { stands, needs_repair: true }.into());
            }
        }
        if !self.is_showdown {
            let mut reached = Cursor::default();
            deliveries.iter().for_each(|(delivery, ..)| reached.pass(delivery));
            judge.served = judge.served.max(reached.position);
        }
        Ok((!deliveries.is_empty()).then(|| (deliveries, judge.histories.clone())))
    }
}
