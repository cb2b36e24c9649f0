//! The visitor's latest bid, followed from the click to its place in the order.

use std::future::pending;
use std::time::Instant;

use murmuration::{
    EventId, Node, Pending, Position, PublishError, Receipt, Tentative, TentativeStream,
};
use serde::{Deserialize, Serialize};
use skyreach::{Action, Step};

/// How far a bid has got. Times are milliseconds since it was published.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bid {
    action: Action,
    /// When the tentative stream guessed it, unless that guess was withdrawn.
    tentative_ms: Option<u128>,
    /// When it came out of the real stream, and at which position.
    final_ms: Option<u128>,
    position: Option<Position>,
    /// Why the peer did not publish it, or why the rules turned it down.
    failure: Option<String>,
}

/// Publishes bids, and follows the latest.
pub struct Bidder {
    node: Node,
    bid: Option<Bid>,
    placed: Instant,
    call: Option<Pending<Result<Receipt, PublishError>>>,
    /// Open only while a bid is, since a peer makes no guesses for nobody.
    guesses: Option<TentativeStream>,
    guess: Option<EventId>,
}

impl Bidder {
    pub fn new(node: Node) -> Self {
        Self { node, bid: None, placed: Instant::now(), call: None, guesses: None, guess: None }
    }

    pub fn bid(&self) -> Option<Bid> {
        self.bid.clone()
    }

    pub fn place(&mut self, action: Action) {
        self.bid =
            Some(Bid { action, tentative_ms: None, final_ms: None, position: None, failure: None });
        (self.guesses, self.guess) = (Some(self.node.tentative()), None);
        (self.placed, self.call) = (Instant::now(), Some(self.node.publish(action.encode())));
    }

    /// Takes in a step of the game, and says whether that made the bid final.
    pub fn hear(&mut self, step: &Step) -> bool {
        let Step::Applied { event, outcome } = step else { return false };
        let elapsed = self.placed.elapsed().as_millis();
        let Some(bid) = self.open_bid_in(event.id, &event.payload) else { return false };
        (bid.final_ms, bid.position) = (Some(elapsed), Some(event.position));
        bid.failure = outcome.err().map(|why| why.to_string());
        (self.call, self.guesses) = (None, None);
        true
    }

    /// Waits until the bid is refused, guessed, or no longer guessed. It is safe to cancel.
    pub async fn changed(&mut self) {
        while let (Some(call), Some(guesses)) = (&mut self.call, &mut self.guesses) {
            let item = tokio::select! {
                biased;
                Some(item) = guesses.next() => item,
                outcome = call => {
                    self.bid.iter_mut().for_each(|bid| bid.failure = outcome.as_ref().err().map(|why| why.to_string()));
                    (self.call, self.guesses) = (None, None);
                    return;
                }
            };
            let elapsed = self.placed.elapsed().as_millis();
            match item {
                Tentative::Likely { id, payload }
                    if let Some(bid) = self.open_bid_in(id, &payload) =>
                {
                    bid.tentative_ms = Some(elapsed);
                    return self.guess = Some(id);
                }
                Tentative::Withdrawn { id } if self.guess == Some(id) => {
                    return self.bid.iter_mut().for_each(|bid| bid.tentative_ms = None);
                }
                _ => {}
            }
        }
        pending().await
    }

    /// The bid, if it is not yet final and this event is it.
    fn open_bid_in(&mut self, id: EventId, payload: &[u8]) -> Option<&mut Bid> {
        let own = Action::decode(payload).filter(|_| id.broadcaster == self.node.id());
        self.bid.as_mut().filter(|bid| bid.position.is_none() && own == Some(bid.action))
    }
}
