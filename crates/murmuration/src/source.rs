//! What readers read from, and the checks that a place and what follows it must pass.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use murmuration_core::Histories;
use tokio::sync::watch;

use crate::bookmark::{Judge, Reader, stand_in};
use crate::clock::Clock;
use crate::disk_thread::DiskHandle;
use crate::feed::{Cursor, Deliveries, Feed};
use crate::snapshot_store::SnapshotStore;
use crate::{Bookmark, GivenUp, Position, Stopped, lock};

/// How long a live peer has to hear of the history that a reader names, in world time. It is a guess:
/// one that can reach anybody in that history hears within a few heartbeats.
const TIME_TO_HEAR: Duration = Duration::from_secs(15);
/// A live peer may lack a window of rounds, and those of the time that it takes to say that it holds.
const LIVE_LAG: (u32, Duration) = (32, Duration::from_secs(3));

/// Some deliveries, and the recoveries under which they stood when they were read.
pub(crate) type Batch = (Deliveries, Histories);

/// What a log has at a position.
pub(crate) enum Logged {
    Checksum(u32),
    /// It begins just after it: at a checkpoint, unless retention has dropped a part of a stretch.
    JustMissed,
    /// It lacks the next position too.
    Lost,
}

#[derive(Clone)]
pub(crate) struct Source {
    pub feed: watch::Receiver<Feed>,
    pub clock: watch::Receiver<Clock>,
    pub disk: DiskHandle,
    pub judge: Arc<Mutex<Judge>>,
    pub snapshots: Arc<SnapshotStore>,
    pub reader: Reader,
}

impl Source {
    /// Waits until the peer has heard of a place's history, and has shown that its events are the log's.
    /// It passes a place that the log no longer retains.
    pub async fn confirm(mut self, place: Bookmark) -> Result<(), Stopped> {
        let mut live_since = None;
        loop {
            let (head, stopped) = {
                let feed = self.feed.borrow_and_update();
                (feed.head, feed.stopped.clone())
            };
            let clock = *self.clock.borrow_and_update();
            let (now, round) = (clock.time(), Duration::from_millis(clock.round_ms.into()));
            let is_judged = self.judge_in_time(place, now, &mut live_since)?;
            if is_judged && (place.checksum.is_none() || place.position <= head) {
                // A peer that is behind may have a checkpoint still to come at its last position.
                let lag = round * LIVE_LAG.0 + LIVE_LAG.1;
                let is_early = place.position == head && live_since.is_none_or(|it| now < it + lag);
                match self.compare(place).await {
                    Err(Stopped::GivenUp(_)) if is_early => {
                        // One that was overruled gets no further until it is repaired.
                        if let Some(stands) = lock(&self.judge).log_stands_through {
                            return Err(GivenUp { stands, needs_repair: true }.into());
                        }
                    }
                    outcome => return outcome,
                }
            }
            if let Some(stopped) = stopped {
                return Err(stopped);
            }
            let changed = tokio::select! {
                changed = self.feed.changed() => changed,
                changed = self.clock.changed() => changed,
            };
            changed.map_err(|_| self.why_closed())?;
        }
    }

    /// Whether a place is known to stand. It fails if the peer has had the time to learn that, and has not.
    fn judge_in_time(
        &self,
        place: Bookmark,
        now: Duration,
        live_since: &mut Option<Duration>,
    ) -> Result<bool, Stopped> {
        let mut judge = lock(&self.judge);
        let is_judged = judge.check_for(self.reader, place)?.is_some();
        *live_since = judge.is_live.then(|| live_since.unwrap_or(now));
        let is_late = live_since.is_some_and(|since| now >= since + TIME_TO_HEAR);
        match place.history.filter(|&it| it > judge.histories.latest()) {
            Some(history) if is_late || judge.unheard_of == Some(history) => {
                judge.unheard_of = Some(history);
                Err(Stopped::UnknownHistory(history))
            }
            _ => Ok(is_judged),
        }
    }

    /// Compares a place's checksum with the log's, which must reach that far.
    pub async fn compare(&self, place: Bookmark) -> Result<(), Stopped> {
        let Some(checksum) = place.checksum.filter(|_| place.position > Position(0)) else {
            return Ok(());
        };
        if self.is_stand_in(place.position, checksum) {
            return Ok(());
        }
        let logged = self.logged(place.position).await?;
        let needs_checksums = lock(&self.judge).needs_checksums;
        match logged {
            // The reader would not even be told of a gap.
            Logged::JustMissed if needs_checksums => Err(Stopped::ChecksumNeeded(place.position)),
            Logged::Checksum(own) if own != checksum => {
                // Another peer's log may begin there, and if its folder was trusted it gives a snapshot a stand-in.
                if self.may_have_checkpoint_at(place.position).await? {
                    return Err(Stopped::ChecksumNeeded(place.position));
                }
                // Nothing shows where the two parted.
                Err(GivenUp { stands: Position(0), needs_repair: false }.into())
            }
            _ => Ok(()),
        }
    }

    /// Whether the log has a checkpoint at a position, or has skipped the rounds that would show one.
    async fn may_have_checkpoint_at(&self, position: Position) -> Result<bool, Stopped> {
        let has_one = self.disk.has_checkpoint_at(position).await;
        let has_one = has_one.ok_or_else(|| self.why_closed())?;
        let is_last = position >= self.feed.borrow().head;
        Ok(has_one || !(is_last || matches!(self.logged(position + 1).await?, Logged::Checksum(_))))
    }

    fn why_closed(&self) -> Stopped {
        self.feed.borrow().stopped.clone().unwrap_or(Stopped::Shutdown)
    }

    /// What the log has at a position, which must be above zero and one that it reaches.
    pub async fn logged(&self, position: Position) -> Result<Logged, Stopped> {
        let mut cursor = Cursor { position: position - 1, late_reports: 0 };
        loop {
            let recent = self.feed.borrow().read(cursor);
            let deliveries = self.or_from_log(recent, cursor).await?;
            if deliveries.is_empty() {
                // Only a log that has closed gives nothing.
                return Err(self.why_closed());
            }
            for (delivery, _, own) in deliveries {
                cursor.pass(&delivery);
                if cursor.position == position {
                    return Ok(own.map_or(Logged::JustMissed, Logged::Checksum));
                } else if cursor.position > position {
                    return Ok(Logged::Lost);
                }
            }
        }
    }

    /// Whether a checksum is that of a lost gap, or of a snapshot that this peer vouches for.
    fn is_stand_in(&self, position: Position, checksum: u32) -> bool {
        let held = self.snapshots.manifests().into_iter().map(|it| it.offer());
        let mut ways = held.filter(|it| it.position == position).map(Some).chain([None]);
        let judge = lock(&self.judge);
        (judge.snapshot, judge.snapshot_checksum) == (Some(position), Some(checksum))
            || ways.any(|it| stand_in(position, it) == checksum)
    }

    async fn or_from_log(
        &self,
        recent: Option<Deliveries>,
        cursor: Cursor,
    ) -> Result<Deliveries, Stopped> {
        match recent {
            Some(deliveries) => Ok(deliveries),
            None => self.disk.deliveries(cursor).await,
        }
    }

    /// Waits until something that stands follows `cursor`, which is at `place`, and returns a batch of it.
    pub async fn fetch(mut self, cursor: Cursor, place: Bookmark) -> Result<Batch, Stopped> {
        loop {
            let (recent, head, stopped) = {
                let feed = self.feed.borrow_and_update();
                (feed.read(cursor), feed.head, feed.stopped.clone())
            };
            let mut deliveries = self.or_from_log(recent, cursor).await?;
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
        let mut judge = lock(&self.judge);
        if judge.check_for(self.reader, place)?.is_none() {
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
        if self.reader != Reader::Showdown {
            let mut reached = Cursor::default();
            deliveries.iter().for_each(|(delivery, ..)| reached.pass(delivery));
            judge.served = judge.served.max(reached.position);
        }
        if place.history.is_none() && !deliveries.is_empty() {
            judge.end_doubt(&self.disk);
        }
        Ok((!deliveries.is_empty()).then(|| (deliveries, judge.histories.clone())))
    }
}
