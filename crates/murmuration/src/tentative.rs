//! The tentative stream: guesses at events before they are final, and what became of each.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures_core::Stream;
use tokio::sync::mpsc;

use crate::driver::Order;
use crate::pending::block_on;
use crate::{EventId, Node, Tentative};

/// A reader is given no new guess while this many items wait for it, or are owed to it. That is about two
/// seconds of the reference workload, besides the open rounds.
const MAX_ITEMS: usize = 16_384;

/// Events that will most likely be delivered, as soon as they reach this peer.
///
/// Each [`Tentative::Likely`] is followed by exactly one [`Tentative::Confirmed`] or
/// [`Tentative::Withdrawn`]. Nothing else is promised: guesses differ from peer to peer, a cheater can
/// cause wrong ones, and an event may be delivered without one. So show them to the player, and keep them
/// out of the game's rules. A slow reader misses guesses, but never the outcome of one that it has had.
pub struct TentativeStream(mpsc::Receiver<Tentative>);

impl TentativeStream {
    /// Waits for the next item. There is none once the peer has stopped, and all its guesses are settled.
    /// Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Option<Tentative> {
        poll_fn(|cx| self.0.poll_recv(cx)).await
    }

    /// The next item, if there is one now. Never blocks, so it suits a frame loop.
    pub fn try_next(&mut self) -> Option<Tentative> {
        match self.0.poll_recv(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(item) => item,
            Poll::Pending => None,
        }
    }

    /// Blocks this thread until the next item, or for `timeout`.
    pub fn next_timeout(&mut self, timeout: Duration) -> Option<Tentative> {
        block_on(Instant::now().checked_add(timeout), |cx| self.0.poll_recv(cx)).flatten()
    }

    /// Whether the peer has stopped, and every item has been read.
    pub fn has_ended(&self) -> bool {
        self.0.is_closed() && self.0.is_empty()
    }
}

impl Stream for TentativeStream {
    type Item = Tentative;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Tentative>> {
        self.0.poll_recv(cx)
    }
}

/// The driver's end of a [`TentativeStream`].
pub(crate) struct TentativeReader {
    items: mpsc::Sender<Tentative>,
    /// The guesses that it has been given without their outcomes. The queue always has room for those.
    open: BTreeSet<EventId>,
}

impl TentativeReader {
    fn new(max_items: usize) -> (Self, TentativeStream) {
        let (items, receiver) = mpsc::channel(max_items);
        (Self { items, open: BTreeSet::new() }, TentativeStream(receiver))
    }

    pub fn is_gone(&self) -> bool {
        self.items.is_closed()
    }

    pub fn offer(&mut self, item: &Tentative) {
        let is_due = match item {
            Tentative::Likely { id, .. } => {
                self.items.capacity() >= self.open.len() + 2 && self.open.insert(*id)
            }
            Tentative::Confirmed { id, .. } | Tentative::Withdrawn { id } => self.open.remove(id),
        };
        if is_due {
            let _ = self.items.try_send(item.clone());
        }
    }
}

/// A peer that stops takes back its guesses.
impl Drop for TentativeReader {
    fn drop(&mut self) {
        for &id in &self.open {
            let _ = self.items.try_send(Tentative::Withdrawn { id });
        }
    }
}

impl Node {
    /// Guesses at the events that reach this peer from now on. The peer makes none unless such a stream is
    /// open, and sends nothing more for them.
    pub fn tentative(&self) -> TentativeStream {
        let (reader, stream) = TentativeReader::new(MAX_ITEMS);
        let _ = self.orders.send(Order::Guess(reader));
        stream
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PeerId, Position, Timestamp};

    #[test]
    fn a_slow_reader_misses_guesses_but_never_an_outcome() {
        let id =
            |sequence| EventId { timestamp: Timestamp(1), broadcaster: PeerId([1; 32]), sequence };
        let likely = |number| Tentative::Likely { id: id(number), payload: "bid".into() };
        let confirmed =
            |number| Tentative::Confirmed { id: id(number), position: Position(number) };
        let (mut reader, mut stream) = TentativeReader::new(5);
        reader.offer(&confirmed(9));
        (1..5).for_each(|number| reader.offer(&likely(number)));
        (2..5).for_each(|number| reader.offer(&confirmed(number)));
        drop(reader);
        assert!(!stream.has_ended());
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| stream.try_next())),
            [likely(1), likely(2), confirmed(2), Tentative::Withdrawn { id: id(1) }]
        );
        assert!(stream.has_ended());
    }
}
