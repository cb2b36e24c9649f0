//! Publishes the outbox in order, and goes back to the first move that is not accepted.
//!
//! It needs no idempotency keys, since the replicas ignore a move that comes twice or too early.

use std::collections::VecDeque;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_timer::Delay;
use futures_util::FutureExt;
use murmuration::{Coded, Node, Pending, Publication, PublishError, Receipt, Topic};

use crate::envelope::{Body, Turn, unwrap, wrap};
use crate::outbox::Outbox;

/// The least pause after a call that failed: one round of a usual world.
const RETRY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Sender {
    /// The player's topic, and the game's others.
    topics: (Option<Topic>, Vec<Topic>),
    /// Each move before this one is accepted or on its way.
    unsent: u64,
    calls: VecDeque<(u64, Pending<Result<Receipt, PublishError>>)>,
    pause: Option<Delay>,
}

impl Sender {
    pub fn new(own: Option<Topic>, others: Vec<Topic>) -> Self {
        Self { topics: (own, others), ..Self::default() }
    }

    /// Every move of the `outbox` must have its number.
    pub fn poll(&mut self, cx: &mut Context<'_>, node: &Node, outbox: &mut Outbox) {
        loop {
            if self.pause.as_mut().is_some_and(|it| it.poll_unpin(cx).is_pending()) {
                return;
            }
            self.pause = None;
            self.send(node, outbox);
            let Some((number, error)) = self.first_failure(cx) else { return };
            let pause = Some(Delay::new(error.retry_after().unwrap_or_default().max(RETRY)));
            (self.unsent, self.calls, self.pause) = (number, VecDeque::new(), pause);
        }
    }

    fn send(&mut self, node: &Node, outbox: &mut Outbox) {
        let (mut numbers, mut events) = (Vec::new(), Vec::new());
        for (number, payload) in outbox.envelopes_from(self.unsent) {
            let mut add = |topic, payload| {
                numbers.push(number);
                events.push(Publication { topic, payload, ..Publication::default() });
            };
            // A batch stops at its first failure, so an activation is settled only once every topic has had it.
            if let (Some(_), others) = &self.topics
                && let Some((_, body @ Body::Activation(..))) = unwrap(&payload)
            {
                others.iter().for_each(|it| add(Some(it.clone()), wrap(Turn::ANY, &body)));
            }
            add(self.topics.0.clone(), payload);
        }
        if let Some(last) = numbers.last() {
            self.unsent = last + 1;
            self.calls.extend(numbers.into_iter().zip(node.publish_batch(events, Vec::new())));
        }
    }

    fn first_failure(&mut self, cx: &mut Context<'_>) -> Option<(u64, PublishError)> {
        loop {
            let (number, call) = self.calls.front_mut()?;
            match call.poll_unpin(cx) {
                Poll::Ready(Ok(_)) => self.calls.pop_front(),
                Poll::Ready(Err(error)) => return Some((*number, error)),
                Poll::Pending => return None,
            };
        }
    }
}
