//! Has the peer fetch the history that it has skipped: for a reader that asks, and so that the world keeps it.
//!
//! What it does not find may be at a peer that is away. So a reader's lost gap is always the answer of a search that has
//! just ended, and the peers that keep history search again from time to time.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use murmuration_core::Record;
use tokio::time::{Instant, sleep};

use crate::log::{Asker, Search};
use crate::node::State;
use crate::stream::feed::{Cursor, Deliveries};
use crate::{Delivery, Gap, LogStats, Position, Stopped, lock};

/// Unless a reader waits or the peer is an archive, the game first has the line to itself for this long.
const GRACE: Duration = Duration::from_secs(5);
/// How often it looks whether the peer has fetched a stretch, and else whether it should.
const LOOK: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(1));
/// A search answers for the readers that come this soon after it.
const FRESH: Duration = Duration::from_secs(2);
/// With no reader, the pause before another search doubles from the first of these to the second. Both are guesses.
const PAUSE: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(1800));

impl State {
    /// As [`deliveries`](Self::deliveries), with what has been fetched in place of a lost gap. There is no answer
    /// while that is under way. The reader has waited `since` some time.
    pub async fn whole_deliveries(
        &self,
        (cursor, asker): (Cursor, Asker),
        since: Instant,
    ) -> Result<Option<Deliveries>, Stopped> {
        let mut batch = self.deliveries(cursor).await?;
        let end_of_gap = |it: &Delivery| match *it {
            Delivery::Gap(Gap::Lost { through, .. }) => Some(through),
            _ => None,
        };
        let gap = batch.iter().enumerate().find_map(|(at, it)| Some((at, end_of_gap(&it.0)?)));
        let Some((0, through)) = gap else {
            batch.truncate(gap.map_or(usize::MAX, |it| it.0));
            return Ok(Some(batch));
        };
        // A search may fill the gap between these calls, and retention may open one.
        let mut wanted = self.disk.wanted(asker).await;
        let batch = self.disk.past((asker, cursor), through).await?;
        let Some(end) = batch.iter().flatten().next().and_then(|it| end_of_gap(&it.0)) else {
            return Ok(batch);
        };
        wanted.extend(self.disk.wanted(asker).await);
        let overlapping =
            wanted.iter().filter(|(_, it)| cursor.position < it.end && it.start < end);
        let Some(after) = overlapping.map(|it| it.1.start.max(cursor.position)).min() else {
            return Ok(batch);
        };
        let answers = |(range, at): &(Range<_>, _)| range.contains(&after) && *at + FRESH >= since;
        if lock(&self.demand.in_vain).iter().any(answers) {
            return Ok(batch);
        }
        lock(&self.demand.again).insert(after);
        self.demand.news_again.notify_one();
        Ok(None)
    }

    /// Keeps the next stretch that a search has found, if any. Returns the position that it has got to.
    async fn keep_found(
        &self,
        (asker, search): (Asker, Search),
        wanted: Range<Position>,
        records: Vec<Record>,
    ) -> Position {
        let (start, end) = match (records.first(), records.last()) {
            (Some(Record::Checkpoint(first)), Some(Record::Block(last))) => {
                (first.position(), last.through())
            }
            _ => (wanted.end, wanted.end),
        };
        let passed_over = wanted.start..start;
        // A keeper's search may have begun long before a reader came, and before a holder did.
        if !passed_over.is_empty() && asker != Asker::Keeper {
            lock(&self.demand.again).retain(|it| !passed_over.contains(it));
            let mut in_vain = lock(&self.demand.in_vain);
            in_vain.retain(|(it, _)| it.start < passed_over.start || it.end > passed_over.end);
            in_vain.push((passed_over, Instant::now()));
        }
        self.disk.fill_past((search, wanted), records).await;
        self.feed.send_modify(|_| {});
        end
    }

    /// Searches once more for positions that were not found or not kept.
    async fn search_again(&self, search: (Asker, Search), mut wanted: Range<Position>) {
        while !wanted.is_empty() {
            let stretch = lock(&self.peer).seek_past_again(Some(wanted.clone()));
            let Some(records) = stretch else {
                sleep(LOOK.0).await;
                continue;
            };
            wanted.start = self.keep_found(search, wanted.clone(), records).await;
            if search.1 == Search::Loan {
                break;
            }
        }
        lock(&self.peer).seek_past_again(None);
    }

    /// Says that a reader waits for that.
    pub fn ask_for_past(&self) {
        self.demand.is_made.store(true, Ordering::Relaxed);
        self.demand.news.notify_one();
    }
}

pub(crate) async fn keep(state: Arc<State>) {
    let mut feed = state.feed.subscribe();
    let mut since = None;
    loop {
        let LogStats { missing, awaited, is_archive, .. } = state.disk.stats();
        since = missing.and(since.or_else(|| Some(Instant::now())));
        let (wanted, stretch) = {
            let mut peer = lock(&state.peer);
            let is_asked = state.demand.is_made.load(Ordering::Relaxed);
            let is_urgent = is_asked || is_archive;
            let is_due = is_urgent || since.is_some_and(|it| it.elapsed() >= GRACE);
            peer.hurry_past(is_urgent);
            let is_keeper = is_archive || peer.keeps_history();
            let wanted = missing.filter(|_| is_due && is_keeper).or(awaited.filter(|_| is_asked));
            peer.want_past(wanted.map(|(after, through)| after..through));
            (wanted, peer.take_past())
        };
        match (wanted, stretch) {
            (Some((after, through)), Some(records)) => {
                state.keep_found((Asker::Reader, Search::First), after..through, records).await;
            }
            (Some(_), None) => sleep(LOOK.0).await,
            (None, _) if missing.is_some() => {
                tokio::select! { () = sleep(LOOK.1) => {}, () = state.demand.news.notified() => {} }
            }
            (None, _) => {
                while state.disk.stats().missing.is_none() {
                    tokio::select! { _ = feed.changed() => {}, () = state.demand.news.notified() => {} }
                }
            }
        }
    }
}

/// Searches for what the first search has not found, and for what damage has taken.
pub(crate) async fn keep_searching(state: Arc<State>) {
    let (mut pause, mut due, mut known) = (PAUSE.0, Instant::now(), 0);
    loop {
        tokio::select! { () = sleep(LOOK.1) => {}, () = state.demand.news_again.notified() => {} }
        let LogStats { unfound, is_archive, .. } = state.disk.stats();
        // The holders drop their oldest rounds, so a new lack does not wait for the end of a long pause.
        if std::mem::replace(&mut known, unfound) < unfound {
            (pause, due) = (PAUSE.0, Instant::now());
        }
        let asked = std::mem::take(&mut *lock(&state.demand.again));
        let mut searched = BTreeSet::new();
        let is_due = unfound > 0 && Instant::now() >= due;
        let wants_all = is_due && (is_archive || lock(&state.peer).keeps_history());
        for position in asked {
            let wanted = state.disk.wanted(Asker::Resumer).await;
            let Some((search, mut range)) = wanted.into_iter().find(|it| it.1.contains(&position))
            else {
                continue;
            };
            if search == Search::Loan {
                range.start = position;
            }
            // One search answers all the readers in its range.
            if searched.insert((range.start, range.end)) {
                state.search_again((Asker::Resumer, search), range).await;
            }
        }
        if wants_all {
            for (search, range) in state.disk.wanted(Asker::Keeper).await {
                if searched.insert((range.start, range.end)) {
                    state.search_again((Asker::Keeper, search), range).await;
                }
            }
        }
        if is_due {
            (due, pause) = (Instant::now() + pause, PAUSE.1.min(2 * pause));
        }
    }
}
