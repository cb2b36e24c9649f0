//! Calls to publish, on their way from a handle to the core.
//!
//! Every call is a batch, perhaps of one event. A batch is queued whole and taken in one turn of the
//! driver, under one rule: it stops at its first event that is neither accepted nor on its way, and sends
//! nothing after that. The events of it that are ever delivered are thus its first ones, in order.

use std::time::Duration;

use bytes::Bytes;
use murmuration_core::ClientEvent;
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::oneshot;

use crate::{
    KeyFate, Node, Pending, Position, Post, PublishError, Receipt, Refused, Stopped, Topic, lock,
};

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
    /// No earlier call with that key can have been taken. See [`Node::publish_with_new_key`].
    pub is_key_new: bool,
}

impl Publication {
    fn new(Post { topic, payload }: Post, key: Option<Vec<u8>>, is_key_new: bool) -> Self {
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

impl Node {
    /// Broadcasts an event: bytes, text, or a [`Post`] with a topic.
    /// Calls are queued at once, and in the order in which they are made.
    pub fn publish(&self, post: impl Into<Post>) -> Pending<Result<Receipt, PublishError>> {
        self.publish_one(Publication::new(post.into(), None, false))
    }

    /// Like [`Node::publish`], but a retry with the same key cannot make a second event.
    ///
    /// Just after a restart the peer cannot tell whether an earlier run sent the event, so it answers
    /// [`PublishError::Unknown`] where it would have refused. If the first call may be from before a restart
    /// and over ten minutes old, [recall its key](Node::recall_key) first.
    pub fn publish_with_key(
        &self,
        post: impl Into<Post>,
        idempotency_key: &[u8],
    ) -> Pending<Result<Receipt, PublishError>> {
        self.publish_one(Publication::new(post.into(), Some(idempotency_key.to_vec()), false))
    }

    /// Like [`Node::publish_with_key`], for the first call with a key that has never been used, such
    /// as a random one. A peer that is not live then refuses the event. Do not use this for a retry.
    pub fn publish_with_new_key(
        &self,
        post: impl Into<Post>,
        idempotency_key: &[u8],
    ) -> Pending<Result<Receipt, PublishError>> {
        self.publish_one(Publication::new(post.into(), Some(idempotency_key.to_vec()), true))
    }

    /// Broadcasts events, each a payload and perhaps an idempotency key, in order.
    ///
    /// It stops at the first that is refused or unknown, and the rest are mostly [`PublishError::Skipped`].
    /// To keep their order, send them all again from that first one on. One whose key has an event
    /// already gets that event's answer all the same.
    pub fn publish_all(
        &self,
        events: impl IntoIterator<Item = (Bytes, Option<Vec<u8>>)>,
    ) -> Vec<Pending<Result<Receipt, PublishError>>> {
        let event = |(payload, key)| Publication { payload, key, ..Default::default() };
        self.publish_batch(events.into_iter().map(event), Vec::new())
    }

    /// Like [`Node::publish_all`], for events that can say that their keys are new.
    ///
    /// The batch `follows` the calls with some keys, and is skipped unless each of those is accepted or
    /// on its way. A game can thus send a batch before the last is answered, and still keep their order.
    pub fn publish_batch(
        &self,
        events: impl IntoIterator<Item = Publication>,
        follows: Vec<Vec<u8>>,
    ) -> Vec<Pending<Result<Receipt, PublishError>>> {
        let call = |event| {
            let (reply, answer) = Pending::new(Err(PublishError::Unknown));
            ((event, reply), answer)
        };
        let (calls, answers) = events.into_iter().map(call).unzip();
        self.queue(Batch { calls, follows });
        answers
    }

    /// Publishes an event that a client has signed. A refusal speaks only for this copy of it.
    pub fn carry(&self, event: ClientEvent) -> Pending<Result<Receipt, PublishError>> {
        carry(&self.calls, event)
    }

    /// Says what became of this peer's calls with a key, earlier runs' included, and publishes nothing.
    ///
    /// `after` is any position that was delivered before the key was first used, such as the last that
    /// the game had applied then. Zero is always right, but once the peer has forgotten any key it then
    /// answers [`KeyFate::Unknown`] in place of [`KeyFate::Never`].
    pub fn look_up(
        &self,
        idempotency_key: &[u8],
        after: Position,
    ) -> Pending<Result<KeyFate, Stopped>> {
        let (reply, answer) = Pending::new(Err(self.state.stopped().unwrap_or(Stopped::Shutdown)));
        let request = Request::LookUp(idempotency_key.to_vec(), after, reply);
        if let Err(TrySendError::Full(Request::LookUp(.., reply))) = self.calls.try_send(request) {
            let _ = reply.send(Ok(KeyFate::Pending));
        }
        answer
    }

    /// Says for people why a call with this key failed, with what the peer knows of the cause.
    pub fn explain(&self, error: &PublishError, idempotency_key: Option<&[u8]>) -> String {
        let is_full = |key| lock(&self.state.peer).lacks_room_for(key);
        match error {
            PublishError::Refused(Refused::NotLive(_)) => {
                format!("{error} ({})", self.status().reason)
            }
            PublishError::Refused(Refused::Busy { retry_after }) => {
                let cause = match idempotency_key.is_some_and(is_full) {
                    true => {
                        "this peer has no room for another idempotency key; use numbered keys, or"
                    }
                    false => "this peer is over its share of the world's events;",
                };
                format!("{cause} try again in {retry_after:?}")
            }
            error => error.to_string(),
        }
    }

    fn publish_one(&self, event: Publication) -> Pending<Result<Receipt, PublishError>> {
        self.publish_batch([event], Vec::new()).remove(0)
    }

    /// Hands a batch to the driver, or else answers it.
    fn queue(&self, batch: Batch) {
        let is_crowded = QUEUED_REQUESTS - self.calls.capacity() >= QUEUED_CALLS;
        match self.calls.try_reserve() {
            Ok(place) if !is_crowded || batch.calls.iter().any(|it| it.0.may_be_retry()) => {
                place.send(Request::Publish(batch))
            }
            Ok(_) | Err(TrySendError::Full(())) => batch.turn_away(CROWDED.into()),
            Err(TrySendError::Closed(())) => {
                batch.turn_away(self.state.stopped().unwrap_or(Stopped::Shutdown).into())
            }
        }
    }
}
