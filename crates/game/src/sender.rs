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
use crate::player::Player;
use crate::replica::Replica;

/// The least pause after a call that failed: one round of a usual world.
const RETRY: Duration = Duration::from_millis(100);

/// About so many members pass on a ban at each try, however large the world is.
const MESSENGERS: u64 = 8;

/// Shows the games any ban that takes an account from a key.
pub(crate) fn pass_on_bans<'a>(
    node: &Node,
    members: usize,
    games: impl Iterator<Item = &'a Replica>,
) {
    let dice = getrandom::u64().expect("the operating system provides random bytes");
    let bans = if dice % members.max(1) as u64 <= MESSENGERS { node.bans() } else { Vec::new() };
    for game in games.filter(|it| it.record.is_second_edition) {
        for ban in bans.iter().filter(|it| game.record.needs(it)) {
            node.insist_on(game.topic.clone(), wrap(Turn::ANY, &Body::Ban((*ban).into())));
        }
    }
}

#[derive(Default)]
pub(crate) struct Sender {
    /// The player's topic, and the game's others.
    topics: (Option<Topic>, Vec<Topic>),
    calls: VecDeque<(u64, Pending<Result<Receipt, PublishError>>)>,
    pause: Option<Delay>,
}

impl Sender {
    pub fn new(own: Option<Topic>, others: Vec<Topic>) -> Self {
        Self { topics: (own, others), ..Self::default() }
    }

    pub fn poll(&mut self, cx: &mut Context<'_>, node: &Node, player: &mut Player) {
        loop {
            if self.pause.as_mut().is_some_and(|it| it.poll_unpin(cx).is_pending()) {
                return;
            }
            self.pause = None;
            self.send(node, player);
            let Some((number, error)) = self.first_failure(cx) else { return };
            self.pause = Some(Delay::new(error.retry_after().unwrap_or_default().max(RETRY)));
            player.send_again(self.calls.drain(..).map(|it| it.0).fold(number, u64::min));
        }
    }

    fn send(&mut self, node: &Node, player: &mut Player) {
        let (mut numbers, mut events) = (Vec::new(), Vec::new());
        for (number, payload) in player.take_envelopes() {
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
        if !numbers.is_empty() {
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
