//! One reader of a peer's stream.

use std::collections::BTreeSet;
use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use futures_core::Stream;
use tokio::sync::watch;

use crate::node::Node;
use crate::pending::{block_on, poll_freely};
use crate::stream::bookmark::checksum_of_gap;
use crate::stream::clock::Clock;
use crate::stream::feed::Cursor;
use crate::stream::source::{Batch, Source};
use crate::{Bookmark, Delivery, Gap, GivenUp, HistoryId, Position, Stopped, lock};

type Wait<T> = Pin<Box<dyn Future<Output = Result<T, Stopped>> + Send>>;

/// Everything that a peer delivers after some position: each event once, in order, and only after
/// it is on the disk.
///
/// Read it at any pace. What has left the log meanwhile comes as one [`Gap::Lost`](crate::Gap). Every read after
/// that fails with [`Stopped::Lost`], so load a snapshot and subscribe after its place, or [allow gaps](Self::allow_gaps).
/// Reports of late events take no position, so a new subscription repeats those at its start.
pub struct Subscription {
    source: Source,
    cursor: Cursor,
    history: Option<HistoryId>,
    checksum: Option<u32>,
    ready: Batch,
    /// Nothing is handed out until the place where it began is [confirmed](Source::confirm).
    is_confirmed: bool,
    confirmation: Option<Wait<Bookmark>>,
    fetch: Option<Wait<Batch>>,
    ended: bool,
    /// The last position that it has handed out, or begins after, is the end of a lost gap.
    is_past_a_gap: bool,
    allows_gaps: bool,
    time: Duration,
    /// The reader has been told that time since its last position.
    is_told: bool,
    /// The wake-up that was just handed out. It may be earlier than `time`, which a resumed stream lacks.
    woken: Option<Duration>,
    wake_ups: BTreeSet<Duration>,
    follows_clock: bool,
    /// No time is handed out until the folder [says](crate::disk::timed) that some may have been.
    is_noted: bool,
    noting: Option<Wait<()>>,
    /// The peer's clock when it was last read, and the wait for it to move.
    clock: Clock,
    next_round: Option<Pin<Box<dyn Future<Output = Clock> + Send>>>,
}

impl Subscription {
    pub(crate) fn new(source: Source, place: Bookmark) -> Self {
        let Bookmark { position, history, checksum, time_ms } = place.normalized();
        let (clock, is_confirmed) = (*source.clock.borrow(), source.is_showdown);
        Self {
            source,
            cursor: Cursor { position, late_reports: 0 },
            history,
            checksum,
            ready: Batch::default(),
            is_confirmed,
            confirmation: None,
            fetch: None,
            ended: false,
            is_past_a_gap: place.is_past_a_gap(),
            allows_gaps: false,
            time: Duration::from_millis(time_ms),
            is_told: time_ms > 0,
            woken: None,
            wake_ups: BTreeSet::new(),
            follows_clock: false,
            is_noted: false,
            noting: None,
            clock,
            next_round: None,
        }
    }

    /// Waits for the next delivery. Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<Delivery, Stopped> {
        poll_fn(|cx| self.poll(cx)).await
    }

    /// The next delivery, if there is one now. Never blocks, so it suits a frame loop.
    pub fn try_next(&mut self) -> Result<Option<Delivery>, Stopped> {
        match poll_freely(Waker::noop(), |cx| self.poll(cx)) {
            Poll::Ready(result) => result.map(Some),
            Poll::Pending => Ok(None),
        }
    }

    /// Blocks this thread until the next delivery, or for `timeout`. A peer from
    /// [`Node::spawn`](crate::Node::spawn) makes no progress while its own thread is blocked.
    pub fn next_timeout(&mut self, timeout: Duration) -> Result<Option<Delivery>, Stopped> {
        block_on(Instant::now().checked_add(timeout), |cx| self.poll(cx)).transpose()
    }

    /// The last position handed out.
    pub fn position(&self) -> Position {
        self.cursor.position
    }

    /// That position, with what tells it from any other of that number. Subscribe after it to resume, at this peer or any other.
    pub fn bookmark(&self) -> Bookmark {
        let time_ms = if self.is_told { self.time.as_millis() as u64 } else { 0 };
        let (history, checksum) = (self.history, self.checksum);
        Bookmark { position: self.cursor.position, history, checksum, time_ms }
    }

    /// Has it read on past lost gaps, for a reader that needs no whole history, such as a chat or a monitor.
    pub fn allow_gaps(&mut self) {
        self.allows_gaps = true;
    }

    /// Has it report at once as lost what the peer has skipped, for a reader that would rather load a snapshot.
    /// Otherwise it waits while the peer fetches those events.
    pub fn prefer_snapshots(&mut self) {
        self.source.skips_past = true;
    }

    /// Has it wait even for what precedes the start that its peer was given, as a reader that resumes does.
    #[doc(hidden)]
    pub fn insist_on_past(&mut self) {
        self.source.insists_on_past = true;
    }

    /// The world's time at the last event, join, leave or wake-up that was handed out: the length of the
    /// rounds before it, in whole milliseconds. It is zero until there has been one.
    pub fn time(&self) -> Duration {
        self.woken.unwrap_or(self.time)
    }

    /// Asks for one [`Delivery::Time`] with this time, even if nobody publishes. At every peer it comes
    /// after all that is earlier, and before all that is not. If that place has passed, it comes next.
    ///
    /// A wake-up takes no position, and belongs to this subscription. So save the game's state only
    /// straight after an item that has a position, and ask again after loading it.
    pub fn wake_at(&mut self, time: Duration) {
        self.wake_ups.insert(time);
    }

    /// Asks for a [`Delivery::Time`] whenever time has passed and there is nothing else to read. Which of
    /// these come differs from peer to peer. They let another process place wake-ups of its own.
    pub fn follow_clock(&mut self) {
        self.follows_clock = true;
    }

    /// Whether its next delivery has to be read from the log.
    pub fn is_behind(&self) -> bool {
        self.ready.0.is_empty() && self.source.state.feed.borrow().has_dropped(self.cursor.position)
    }

    /// Frees what it has read ahead, which can be about a MiB. It reads that again when it goes on.
    pub fn shrink(&mut self) {
        (self.ready.0, self.fetch) = Default::default();
    }

    /// Takes its position to be of the history that stands now. Returns whether that is news.
    pub(crate) fn rebase(&mut self) -> bool {
        let judge = lock(&self.source.state.judge);
        let history = judge.histories.history_at(self.cursor.position);
        judge.log_stands_through.is_none() && self.history.replace(history) != Some(history)
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<Delivery, Stopped>> {
        if self.is_past_a_gap && !self.allows_gaps {
            return Poll::Ready(Err(Stopped::Lost(self.cursor.position)));
        }
        if !self.is_confirmed {
            let (source, place) = (&self.source, self.bookmark());
            let start = || Box::pin(source.clone().confirm(place)) as _;
            let outcome = ready!(self.confirmation.get_or_insert_with(start).as_mut().poll(cx));
            (self.confirmation, self.is_confirmed) = (None, outcome.is_ok());
            self.history = outcome?.history;
        }
        // What was read before the peer heard of a recovery is judged again.
        if !self.ready.0.is_empty() && lock(&self.source.state.judge).histories != self.ready.1 {
            self.ready.0.clear();
        }
        if self.ready.0.is_empty() {
            let place = self.bookmark();
            let start = || Box::pin(self.source.clone().fetch(self.cursor, place)) as _;
            if let Poll::Ready(batch) = self.fetch.get_or_insert_with(start).as_mut().poll(cx) {
                self.fetch = None;
                self.ready = batch?;
            }
        }
        let wants_time = self.follows_clock || !self.wake_ups.is_empty();
        if wants_time && !self.is_noted {
            let start = || Box::pin(self.source.clone().note_time()) as _;
            let outcome = ready!(self.noting.get_or_insert_with(start).as_mut().poll(cx));
            (self.noting, self.is_noted) = (None, outcome.is_ok());
            outcome?;
        }
        let reached = match self.ready.0.front() {
            Some((Delivery::Gap(_), ..)) => None,
            Some(&(_, moment, _)) => Some(self.clock.time_of(moment)),
            None if wants_time => self.poll_clock(cx),
            _ => None,
        };
        // The rounds in which that time passed with no event are no longer the world's.
        let told = Duration::from_millis(self.bookmark().time_ms);
        if !self.ready.0.is_empty() && reached.is_some_and(|next| next < told) {
            let stands = self.cursor.position;
            return Poll::Ready(Err(GivenUp { stands, needs_repair: false }.into()));
        }
        let reached = reached.unwrap_or_default().max(self.time);
        if let Some(&due) = self.wake_ups.first().filter(|&&due| due <= reached) {
            self.wake_ups.remove(&due);
            (self.time, self.woken, self.is_told) = (self.time.max(due), Some(due), true);
            return Poll::Ready(Ok(Delivery::Time(due)));
        }
        let (deliveries, histories) = &mut self.ready;
        let delivery = match deliveries.pop_front() {
            Some((delivery, _, checksum)) => {
                if !matches!(delivery, Delivery::Gap(Gap::Late { .. })) {
                    self.checksum = match delivery {
                        Delivery::Gap(Gap::Lost { through, .. }) => Some(checksum_of_gap(through)),
                        _ => checksum,
                    };
                    (self.is_past_a_gap, self.is_told) =
                        (matches!(delivery, Delivery::Gap(_)), false);
                }
                self.cursor.pass(&delivery);
                self.history = Some(histories.history_at(self.cursor.position));
                delivery
            }
            None if self.follows_clock && reached > self.time => Delivery::Time(reached),
            None => return Poll::Pending,
        };
        self.time = reached;
        self.is_told |= matches!(delivery, Delivery::Time(_));
        self.woken.take_if(|_| !matches!(delivery, Delivery::Gap(_)));
        Poll::Ready(Ok(delivery))
    }

    /// The time before which nothing more will come, if the reader has had all that the peer delivered.
    /// It arranges to be woken when the peer delivers another round.
    fn poll_clock(&mut self, cx: &mut Context<'_>) -> Option<Duration> {
        loop {
            let start = || Box::pin(next_round(self.source.clock.clone(), self.clock)) as _;
            let Poll::Ready(clock) = self.next_round.get_or_insert_with(start).as_mut().poll(cx)
            else {
                break;
            };
            (self.clock, self.next_round) = (clock, None);
        }
        let judge = lock(&self.source.state.judge);
        let stands = judge.log_stands_through.is_none()
            && matches!(judge.check(self.bookmark()), Ok(Some(_)));
        (stands && self.clock.position == self.cursor.position).then(|| self.clock.time())
    }
}

async fn next_round(mut clock: watch::Receiver<Clock>, last: Clock) -> Clock {
    let next = clock
        .wait_for(|it| (it.moment, it.position) != (last.moment, last.position))
        .await
        .map(|it| *it);
    // The fetch tells the reader that the peer has stopped.
    let Ok(next) = next else { return pending().await };
    next
}

impl Stream for Subscription {
    type Item = Result<Delivery, Stopped>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.ended {
            return Poll::Ready(None);
        }
        let item = ready!(self.poll(cx));
        self.ended = item.is_err();
        Poll::Ready(Some(item))
    }
}

impl Node {
    /// Everything after a [`Bookmark`] or a bare position; `Position(0)` is the very beginning.
    ///
    /// If that is before what this peer has kept, the stream has one lost gap and then fails. If the peer
    /// has not got there yet, the stream waits. If the owner's recovery has given up any event that the
    /// reader has had, or the bookmark is of other events, the stream ends with [`Stopped::GivenUp`].
    /// A bare position that can mean more than one event gets [`Stopped::ChecksumNeeded`].
    pub fn subscribe(&self, after: impl Into<Bookmark>) -> Subscription {
        Subscription::new(Source::new(&self.state), after.into())
    }
}
