//! Other players' moves that have arrived and are not final. Each is shown once, and then confirmed or withdrawn.

use std::collections::{BTreeMap, VecDeque};
use std::task::Context;
use std::time::Duration;

use futures_timer::Delay;
use futures_util::FutureExt;
use murmuration::{Bytes, EventId, Node, PeerId, Position, Tentative};

use crate::News;
use crate::envelope::{Body, unwrap};
use crate::replica::Replica;

/// Asking this often adds 4 ms on average, and keeps all of this out of the peer's own work.
const ASK_EVERY: Duration = Duration::from_millis(8);
/// Four seconds of a full world. Later moves show when there is room, or when they are final.
const MAX_OPEN: usize = 8192;

pub(crate) struct Guess {
    /// Its place among all that were shown, from 1.
    pub serial: u64,
    pub json: Bytes,
    /// Its number among its player's moves, or zero.
    number: u64,
    /// Once its round is sealed, the position by which it comes if it ever does.
    due: Option<Position>,
}

#[derive(Default)]
pub(crate) struct Guesses {
    pub open: BTreeMap<EventId, Guess>,
    pub shown: u64,
    /// There is one only while the game wants these.
    pause: Option<Delay>,
    arrived: Tentative,
    /// The game's position when those were last gone through.
    judged_at: Position,
}

impl Guesses {
    pub fn want(&mut self, is_wanted: bool) {
        self.pause = is_wanted.then(|| Delay::new(Duration::ZERO));
    }

    pub fn poll(&mut self, cx: &mut Context<'_>, node: &Node, replica: &mut Replica) {
        while self.pause.as_mut().is_some_and(|it| it.poll_unpin(cx).is_ready()) {
            if node.update_tentative(&mut self.arrived) || self.judged_at != replica.record.position
            {
                self.judged_at = replica.record.position;
                self.show(node.id(), replica);
            }
            self.pause = Some(Delay::new(ASK_EVERY));
        }
    }

    /// Shows the moves that would get their turn, so never a second copy of one.
    fn show(&mut self, me: PeerId, replica: &mut Replica) {
        let mut lasts = BTreeMap::new();
        for (id, guess) in &mut self.open {
            guess.due = guess.due.or(self.arrived.is_decided(*id).then_some(self.arrived.position));
            let last = lasts.entry(id.broadcaster).or_insert(0);
            *last = guess.number.max(*last);
        }
        for &(event, ref payload) in &self.arrived.events {
            let player = event.broadcaster;
            if player == me || self.open.len() >= MAX_OPEN || self.open.contains_key(&event) {
                continue;
            }
            let Some((turn, Body::Move(json))) = unwrap(payload) else { continue };
            let last = lasts.entry(player).or_insert(0);
            *last = replica.record.last_move(player).max(*last);
            if turn.is_none_or(|turn| turn.is_next_after(*last)) {
                let number = turn.map_or(0, |it| it.number);
                (*last, self.shown) = (number.max(*last), self.shown + 1);
                self.open.insert(
                    event,
                    Guess { serial: self.shown, json: json.clone(), number, due: None },
                );
                let account = replica.record.account(player);
                replica.news.push_back(News::Tentative { event, account, json });
            }
        }
    }

    /// An event has been applied, with this `news`. Unless that is of the move that was shown, it is withdrawn.
    pub fn confirm(&mut self, event: EventId, news: &mut VecDeque<News>) {
        let Some(guess) = self.open.remove(&event) else { return };
        if !news.iter().any(|it| matches!(it, News::Move { json, .. } if *json == guess.json)) {
            let before = news.iter().position(|it| matches!(it, News::Move { .. }));
            news.insert(before.unwrap_or(news.len()), News::Withdrawn(event));
        }
    }

    /// Withdraws the moves that would have come by `position`, or all. It says whether there were any.
    pub fn withdraw(&mut self, position: Option<Position>, news: &mut VecDeque<News>) -> bool {
        let before = self.open.len();
        while let Some(first) = self.open.first_entry()
            && position.is_none_or(|at| first.get().due.is_some_and(|due| due <= at))
        {
            news.push_back(News::Withdrawn(first.remove_entry().0));
        }
        self.open.len() < before
    }
}

#[cfg(test)]
#[test]
fn a_move_that_misses_its_round_is_withdrawn_before_its_second_copy_shows() {
    use murmuration::{Timestamp, World};

    use crate::envelope::{Turn, wrap};

    let (me, bob) = (PeerId([1; 32]), PeerId([2; 32]));
    let id =
        |round: u64| EventId { timestamp: Timestamp(round << 8), broadcaster: bob, sequence: 0 };
    let payload = wrap(Turn { number: 5, follows: 0, unsettled: 5 }, &Body::Move("7".into()));
    let shown =
        |round| News::Tentative { event: id(round), account: bob.to_string(), json: "7".into() };
    let (mut guesses, mut replica) = (Guesses::default(), Replica::new(World::new(me)));
    guesses.arrived.events = vec![(id(1), payload.clone()), (id(2), payload)];
    guesses.show(me, &mut replica);

    guesses.arrived.events.remove(0);
    (guesses.arrived.head.0, guesses.arrived.position) = (1, Position(9));
    guesses.show(me, &mut replica);
    assert!(!guesses.withdraw(Some(Position(8)), &mut replica.news));
    assert!(guesses.withdraw(Some(Position(9)), &mut replica.news));
    guesses.show(me, &mut replica);
    // A cheater's event was sealed with another payload.
    guesses.confirm(id(2), &mut replica.news);
    assert_eq!(replica.news, [shown(1), News::Withdrawn(id(1)), shown(2), News::Withdrawn(id(2))]);
}
