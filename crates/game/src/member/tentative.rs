//! Other players' moves that have arrived and are not final. Each is shown once, and then confirmed or withdrawn.

use std::collections::BTreeMap;
use std::task::Context;
use std::time::Duration;

use futures_util::FutureExt;
use murmuration::{Bytes, EventId, Node, PeerId, Position, Tentative};

use super::signal::Delay;
use crate::News;
use crate::envelope::{Body, Turn, unwrap};
use crate::prediction::Shown;
use crate::record::Record;
use crate::replica::Note;

/// Asking this often adds 4 ms on average, and keeps all of this out of the peer's own work.
const ASK_EVERY: Duration = Duration::from_millis(8);
/// Four seconds of a full world. Later moves show when there is room, or when they are final.
const MAX_OPEN: usize = 8192;

struct Guess {
    /// Its place among all that were shown, from 1.
    serial: u64,
    json: Bytes,
    /// Its place among its player's moves, if it came from a session.
    turn: Option<Turn>,
    /// Once its round is sealed, the position by which it comes if it ever does.
    due: Option<Position>,
}

impl Guess {
    /// Whether it would get its turn after its player's `last` move. It then is the last.
    fn takes_turn(&self, last: &mut u64) -> bool {
        let is_next = self.turn.is_none_or(|it| it.is_next_after(*last));
        *last = self.turn.filter(|_| is_next).map_or(*last, |it| it.number);
        is_next
    }
}

#[derive(Default)]
pub(crate) struct Guesses {
    open: BTreeMap<EventId, Guess>,
    shown: u64,
    /// There is one only while the game wants these.
    pause: Option<Delay>,
    arrived: Tentative,
    /// Whether those have changed since they were last gone through.
    has_news: bool,
}

impl Guesses {
    pub fn want(&mut self, is_wanted: bool, news: &mut Vec<News>) {
        if !is_wanted {
            self.withdraw(None, news);
            (self.arrived, self.pause) = Default::default();
        } else if self.pause.is_none() {
            self.pause = Some(Delay::new(Duration::ZERO));
        }
    }

    pub fn poll(
        &mut self,
        cx: &mut Context<'_>,
        node: &Node,
        game: (Position, &Record),
        news: &mut Vec<News>,
    ) {
        while self.pause.as_mut().is_some_and(|it| it.poll_unpin(cx).is_ready()) {
            if node.update_tentative(&mut self.arrived) {
                self.on_arrivals();
            }
            self.pause = Some(Delay::new(ASK_EVERY));
        }
        self.show(node.id(), game, news);
    }

    fn on_arrivals(&mut self) {
        self.has_news = true;
        for (id, guess) in &mut self.open {
            guess.due = guess.due.or(self.arrived.is_decided(*id).then_some(self.arrived.position));
        }
    }

    /// The moves to predict. One that follows a withdrawn move stays open until its own round is sealed.
    pub fn in_turn(&self, record: &Record) -> Vec<Shown> {
        let mut lasts = BTreeMap::new();
        let all = self.open.iter().map(|(id, guess)| (id.broadcaster, guess));
        let in_turn = all.filter(|&(player, guess)| {
            guess.takes_turn(lasts.entry(player).or_insert_with(|| record.last_move(player)))
        });
        in_turn.map(|(player, guess)| (guess.serial, player, guess.json.clone())).collect()
    }

    /// Shows the moves that would get their turn, so never a second copy of one. It waits until the game has read
    /// all that is final, and has withdrawn what missed its round.
    fn show(&mut self, me: PeerId, (position, record): (Position, &Record), news: &mut Vec<News>) {
        if position != self.arrived.position
            || self.open.values().next().is_some_and(|it| it.due.is_some())
            || !std::mem::take(&mut self.has_news)
        {
            return;
        }
        let mut lasts = BTreeMap::new();
        for &(event, ref payload) in &self.arrived.events {
            let player = event.broadcaster;
            let Some((turn, Body::Move(json))) = unwrap(payload).filter(|_| player != me) else {
                continue;
            };
            let guess = Guess { serial: self.shown + 1, json: json.clone(), turn, due: None };
            let last = lasts.entry(player).or_insert_with(|| record.last_move(player));
            if guess.takes_turn(last)
                && self.open.len() < MAX_OPEN
                && !self.open.contains_key(&event)
            {
                self.shown += 1;
                self.open.insert(event, guess);
                let account = record.account(player);
                news.push(News::Tentative { event, account, json });
            }
        }
    }

    /// An event has been applied, with these `notes`. Unless those are of the move that was shown, it is withdrawn.
    /// Returns whether it was shown.
    pub fn confirm(&mut self, event: EventId, notes: &mut Vec<Note>) -> bool {
        let Some(guess) = self.open.remove(&event) else { return false };
        if !notes
            .iter()
            .any(|it| matches!(it, Note::News(News::Move { json, .. }, _) if *json == guess.json))
        {
            notes.insert(0, Note::News(News::Withdrawn(event), None));
        }
        true
    }

    /// Withdraws the moves that would have come by `position`, or all. It says whether there were any.
    pub fn withdraw(&mut self, position: Option<Position>, news: &mut Vec<News>) -> bool {
        let before = self.open.len();
        while let Some(first) = self.open.first_entry()
            && position.is_none_or(|at| first.get().due.is_some_and(|due| due <= at))
        {
            news.push(News::Withdrawn(first.remove_entry().0));
        }
        self.open.len() < before
    }
}

#[cfg(test)]
#[test]
fn a_move_that_misses_its_round_is_withdrawn_before_its_second_copy_shows() {
    use murmuration::Timestamp;

    use crate::envelope::wrap;

    let (me, bob) = (PeerId([1; 32]), PeerId([2; 32]));
    let id =
        |round: u64| EventId { timestamp: Timestamp(round << 8), broadcaster: bob, sequence: 0 };
    let payload = wrap(Turn { number: 5, follows: 0, unsettled: 5 }, &Body::Move("7".into()));
    let shown =
        |round| News::Tentative { event: id(round), account: bob.to_string(), json: "7".into() };
    let (mut guesses, record, mut news) = (Guesses::default(), Record::default(), Vec::new());
    guesses.arrived.events = vec![(id(1), payload.clone()), (id(2), payload)];
    guesses.on_arrivals();
    guesses.show(me, (Position(0), &record), &mut news);

    guesses.arrived.events.remove(0);
    (guesses.arrived.head.0, guesses.arrived.position) = (1, Position(9));
    guesses.on_arrivals();
    guesses.show(me, (Position(0), &record), &mut news);
    assert!(!guesses.withdraw(Some(Position(8)), &mut news));
    assert!(guesses.withdraw(Some(Position(9)), &mut news));
    guesses.show(me, (Position(9), &record), &mut news);
    // A cheater's event was sealed with another payload.
    let mut notes = Vec::new();
    assert!(guesses.confirm(id(2), &mut notes));
    assert!(matches!(notes[..], [Note::News(News::Withdrawn(it), None)] if it == id(2)));
    assert_eq!(news, [shown(1), News::Withdrawn(id(1)), shown(2)]);
}

#[cfg(test)]
#[test]
fn a_move_is_not_predicted_without_the_one_before_it_or_once_a_copy_is_final() {
    let (bob, mut guesses, mut record) = (PeerId([2; 32]), Guesses::default(), Record::default());
    let turn = |number| Turn { number, follows: number - 1, unsettled: 1 };
    for serial in [1, 2] {
        let timestamp = murmuration::Timestamp(serial << 8);
        let guess = Guess { serial, json: "7".into(), turn: Some(turn(serial)), due: None };
        guesses.open.insert(EventId { timestamp, broadcaster: bob, sequence: 0 }, guess);
    }
    assert_eq!(guesses.in_turn(&record).len(), 2);
    let mut player = crate::record::Player::default();
    player.turns.admit(turn(1));
    record.put_player(bob, &player);
    assert_eq!(guesses.in_turn(&record).len(), 1);
    guesses.open.pop_first();
    assert!(guesses.in_turn(&Record::default()).is_empty());
}
