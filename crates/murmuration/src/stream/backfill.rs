//! Has the peer fetch the history that it has skipped: for a reader that asks, and so that the world keeps it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::node::State;
use crate::stream::feed::{Cursor, Deliveries};
use crate::{Delivery, Gap, LogStats, Stopped, lock};

/// If no reader waits, the game first has the line to itself for this long.
const GRACE: Duration = Duration::from_secs(5);
/// How often it looks whether the peer has fetched a stretch, and else whether it should.
const LOOK: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(1));

impl State {
    /// As [`deliveries`](Self::deliveries), with what has been fetched in place of a lost gap. There is no answer
    /// while that is under way.
    pub async fn whole_deliveries(&self, cursor: Cursor) -> Result<Option<Deliveries>, Stopped> {
        let mut batch = self.deliveries(cursor).await?;
        let end_of_gap = |it: &Delivery| match *it {
            Delivery::Gap(Gap::Lost { through, .. }) => Some(through),
            _ => None,
        };
        match batch.iter().enumerate().find_map(|(index, it)| Some((index, end_of_gap(&it.0)?))) {
            Some((0, through)) => return self.disk.past(cursor, through).await,
            Some((index, _)) => batch.truncate(index),
            None => {}
        }
        Ok(Some(batch))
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
            let is_due = is_asked || since.is_some_and(|it| it.elapsed() >= GRACE);
            let is_keeper = is_archive || peer.keeps_history();
            let wanted = missing.filter(|_| is_due && is_keeper).or(awaited.filter(|_| is_asked));
            peer.want_past(wanted.map(|(after, through)| after..through));
            (wanted, peer.take_past())
        };
        match (wanted, stretch) {
            (Some((_, through)), Some(records)) => {
                state.disk.fill_past(through, records).await;
                state.feed.send_modify(|_| {});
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
