//! A subscription read as batches of items.

use std::pin::pin;

use futures_util::future::{Either, select};
use murmuration::{Bookmark, Desync, Node, Pending, Stopped, Subscription};

use crate::Item;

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

    /// Waits for the next item, and takes those that are ready with it. Nothing is lost if the future
    /// is dropped.
    pub async fn next_items(&mut self) -> Result<Vec<Item>, Stopped> {
        let (mut items, mut bytes) = (Vec::new(), 0);
        let mut next = Some(self.next().await?);
        while let Some(item) = next {
            bytes += ITEM_BYTES;
            if let Item::Event { payload, .. } = &item {
                bytes += payload.0.len();
            }
            items.push(item);
            next = (bytes < BATCH_BYTES).then(|| self.ready()).flatten();
        }
        Ok(items)
    }

    /// An error is left for the next call, which meets it again.
    fn ready(&mut self) -> Option<Item> {
        let delivery = self.subscription.try_next().ok()??;
        Some(Item::new(delivery, &self.subscription))
    }

    async fn next(&mut self) -> Result<Item, Stopped> {
        let delivery = loop {
            let next = pin!(self.subscription.next());
            let Some(desynced) = &mut self.desynced else { break next.await? };
            let desync = match select(desynced, next).await {
                Either::Left((desync, _)) => desync,
                Either::Right((delivery, _)) => break delivery?,
            };
            self.desynced = None;
            // A peer that has stopped still gives what it had delivered.
            if let Ok(desync) = desync {
                return Ok(desync.into());
            }
        };
        Ok(Item::new(delivery, &self.subscription))
    }
}
