//! A subscription read as batches of items.

use std::pin::pin;

use futures_util::future::{Either, select};
use murmuration::{Bookmark, Delivery, Desync, Node, Pending, Stopped, Subscription};

use crate::{Delivered, Item};

/// A batch ends at about this much JSON. A round then costs a system call or two, not hundreds, and a
/// script never pauses for long to parse one.
const BATCH_BYTES: usize = 64 * 1024;
/// What an event's JSON takes besides its payload.
const ITEM_BYTES: usize = 260;

/// One reader of a peer's stream, which is also told of a desync.
pub struct Reader {
    subscription: Subscription,
    /// `None` once it has answered.
    desynced: Option<Pending<Result<Desync, Stopped>>>,
}

impl Reader {
    /// Everything after a place. With `clock`, it also says when time has passed with nothing to read.
    pub fn new(node: &Node, after: Bookmark, clock: bool) -> Self {
        let mut subscription = node.subscribe(after);
        if clock {
            subscription.follow_clock();
        }
        Self { subscription, desynced: Some(node.desynced()) }
    }

    /// The same reader, which may [read on past lost gaps](Subscription::allow_gaps).
    pub fn allowing_gaps(mut self, allows: bool) -> Self {
        if allows {
            self.subscription.allow_gaps();
        }
        self
    }

    /// Waits for the next item, and takes those that are ready with it. Nothing is lost if the future
    /// is dropped.
    pub async fn next_items(&mut self) -> Result<Vec<Item>, Stopped> {
        let (mut items, mut bytes) = (Vec::new(), 0);
        let take = |_: Option<Delivered>, item: &dyn Fn() -> Item| {
            let item = item();
            bytes += ITEM_BYTES;
            if let Item::Event { payload, .. } = &item {
                bytes += payload.0.len();
            }
            items.push(item);
            bytes < BATCH_BYTES
        };
        self.read(take).await.map(|()| items)
    }

    /// Waits for the next item, and offers it and those that are ready with it until `take` returns false.
    ///
    /// An item is made only if `take` asks for it. An event also comes as it was delivered, and is the same item for
    /// every reader that comes to its place. Nothing is lost if the future is dropped.
    pub async fn read(
        &mut self,
        mut take: impl FnMut(Option<Delivered>, &dyn Fn() -> Item) -> bool,
    ) -> Result<(), Stopped> {
        let mut next = Some(loop {
            let next = pin!(self.subscription.next());
            let Some(desynced) = &mut self.desynced else { break next.await? };
            let desync = match select(desynced, next).await {
                Either::Left((desync, _)) => desync,
                Either::Right((delivery, _)) => break delivery?,
            };
            self.desynced = None;
            // A peer that has stopped still gives what it had delivered.
            if let Ok(desync) = desync {
                take(None, &|| desync.into());
                return Ok(());
            }
        });
        while let Some(delivery) = next {
            let stream = &self.subscription;
            let (place, time) = (stream.bookmark(), stream.time());
            let event = match &delivery {
                Delivery::Event(event) => Some(Delivered { event, place, time }),
                _ => None,
            };
            let wants_more = take(event, &|| Item::new(delivery.clone(), stream));
            // An error is left for the next call, which meets it again.
            next = wants_more.then(|| self.subscription.try_next().ok()?).flatten();
        }
        Ok(())
    }

    /// See [`Subscription::is_behind`].
    pub fn is_behind(&self) -> bool {
        self.subscription.is_behind()
    }

    /// See [`Subscription::shrink`].
    pub fn shrink(&mut self) {
        self.subscription.shrink();
    }
}
