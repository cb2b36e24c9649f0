//! A handle's methods for publishing. They queue [calls](crate::calls) for the driver.

use bytes::Bytes;
use murmuration_core::ClientEvent;
use tokio::sync::mpsc::error::TrySendError;

use crate::calls::{
    Batch, CROWDED, Grounds, Publication, QUEUED_CALLS, QUEUED_REQUESTS, Request, carry,
};
use crate::{
    KeyFate, Node, Pending, Position, Post, PublishError, Receipt, Refused, Stopped, lock,
};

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
        let (reply, answer) = self.state.pending();
        let request = Request::LookUp(idempotency_key.to_vec(), after, reply);
        if let Err(TrySendError::Full(Request::LookUp(.., reply))) = self.calls.try_send(request) {
            let _ = reply.send(Ok(KeyFate::Pending));
        }
        answer
    }

    /// Says for people why a call with this key failed, with what the peer knows of the cause.
    pub fn explain(&self, error: &PublishError, idempotency_key: Option<&[u8]>) -> String {
        let Grounds { reason, has_lacked_room } = lock(&self.state.grounds).clone();
        let is_full = |key| has_lacked_room && lock(&self.state.peer).lacks_room_for(key);
        match error {
            PublishError::Refused(Refused::NotLive(_)) => {
                format!("{error} ({})", reason.unwrap_or_else(|| self.status().reason))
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

    /// Says that the next call with this key is a retry, and that its first call came `after` this position, as for
    /// [`Node::look_up`]. If the peer has forgotten that far back, the call ends as unknown and makes no event.
    ///
    /// A peer does this by itself for a call that has ended as unknown, until it is restarted.
    pub fn recall_key(&self, idempotency_key: &[u8], after: Position) {
        lock(&self.state.first_uses).set(idempotency_key, after);
    }
}
