//! Calls to publish, on their way from a handle to the core.
//!
//! Every call is a batch, perhaps of one event. A batch is queued whole and taken in one turn of the
//! driver, under one rule: it stops at its first event that is neither accepted nor on its way, and sends
//! nothing after that. The events of it that are ever delivered are thus its first ones, in order.

use std::time::Duration;

use bytes::Bytes;
use murmuration_core::ClientEvent;
use tokio::sync::oneshot;

use crate::{Pending, Position, Post, PublishError, Receipt, Refused, Stopped, Topic};

/// What became of the calls with one idempotency key.
pub type KeyFate = murmuration_core::KeyFate<Receipt>;

/// Batches that may wait for the driver's next turn, and events of one batch. More are refused as busy.
pub(crate) const QUEUED_CALLS: usize = 8192;

pub(crate) const CROWDED: Refused = Refused::Busy { retry_after: Duration::from_millis(100) };

/// Only the core knows whether a retry may be refused, so retries and look-ups queue on up to this many.
pub(crate) const QUEUED_REQUESTS: usize = 8 * QUEUED_CALLS;

pub(crate) type Reply = oneshot::Sender<Result<Receipt, PublishError>>;

/// An idempotency key, and a position that was delivered before its first call.
pub(crate) type KeyUse = (Vec<u8>, Position);

/// One event of a batch.
#[derive(Clone, Debug, Default)]
pub struct Publication {
    /// The game's own bytes.
    pub payload: Bytes,
    /// Its topic, if it has one.
    pub topic: Option<Topic>,
    /// Its idempotency key, if it has one.
    pub key: Option<Vec<u8>>,
    /// No earlier call with that key can have been taken. See [`Node::publish_with_new_key`](crate::Node::publish_with_new_key).
    pub is_key_new: bool,
}

impl Publication {
    pub(crate) fn new(
        Post { topic, payload }: Post,
        key: Option<Vec<u8>>,
        is_key_new: bool,
    ) -> Self {
        Self { payload, topic, key, is_key_new }
    }

    pub(crate) fn post(&self) -> Post {
        Post { topic: self.topic.clone(), payload: self.payload.clone() }
    }

    pub(crate) fn may_be_retry(&self) -> bool {
        self.key.is_some() && !self.is_key_new
    }
}

pub(crate) struct Batch {
    pub calls: Vec<(Publication, Reply)>,
    /// The keys of calls that count as coming before the first.
    pub follows: Vec<Vec<u8>>,
}

impl Batch {
    /// Answers a batch that the core will never see.
    pub fn turn_away(self, why: PublishError) {
        let mut why = Some(why);
        for (event, reply) in self.calls {
            let refusal = why.take().unwrap_or(PublishError::Skipped);
            // A refusal would say that an earlier call with this key will never be delivered.
            let _ =
                reply.send(Err(if event.may_be_retry() { PublishError::Unknown } else { refusal }));
        }
    }
}

/// What the driver knew when it last refused calls, so that a refusal can be explained with no wait for the core.
#[derive(Clone, Default)]
pub(crate) struct Grounds {
    /// Why the peer was not live.
    pub reason: Option<String>,
    /// Whether it has ever had no room for a key. Only then must the core be asked about one.
    pub has_lacked_room: bool,
}

/// A look-up queues behind calls to publish, so that it never says "never" of one that is on its way.
pub(crate) enum Request {
    Publish(Batch),
    Carry(Box<ClientEvent>, Reply),
    LookUp(Vec<u8>, Position, oneshot::Sender<Result<KeyFate, Stopped>>),
}

pub(crate) fn carry(
    calls: &tokio::sync::mpsc::Sender<Request>,
    event: ClientEvent,
) -> Pending<Result<Receipt, PublishError>> {
    let (reply, answer) = Pending::new(Err(PublishError::Unknown));
    // Half of the queue is kept for this peer's own game.
    if QUEUED_REQUESTS - calls.capacity() >= QUEUED_CALLS / 2 {
        _ = reply.send(Err(CROWDED.into()));
    } else {
        _ = calls.try_send(Request::Carry(event.into(), reply));
    }
    answer
}
