//! Keeps a game in step with a member or a client. It has no I/O and no thread of its own.
//!
//! `reading` follows the stream, `stuck` has what a game does when it cannot, and `patching` the owner's side of an
//! activation. This file has the player's side: outcomes, sending, and batches for the screen.

#[cfg(feature = "member")]
mod copies;
mod feed;
mod foresight;
mod link;
#[cfg(feature = "member")]
mod patching;
mod reading;
mod stuck;
mod trouble;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::histories::Recovered;
use murmuration_chain::types::{Event, Position, Post, Topic};
use murmuration_client::{Bookmark, Item};
use murmuration_module::ModuleId;

use self::feed::{Feed, OTHER_HISTORY};
use self::foresight::{Foresight, Scan};
use self::stuck::Stuck;
use crate::draws::Dealer;
use crate::game::Game;
use crate::library::{Library, Load};
use crate::news::FAILED;
use crate::player::{Sender, UNNUMBERED};
use crate::prediction::{FRAME_STEPS, OWN_STEPS, Prediction};
use crate::replica::{Note, Replica};
use crate::screen::{Batch, Desk, Opening, Part};
use crate::snapshot::Clock;
use crate::{GameError, News, Outcome, View, Wait, lock};

pub(crate) use self::link::{Ahead, Dispute, Input, Link, Reached, Rival, Start};
#[cfg(feature = "member")]
pub(crate) use self::patching::Order;
pub(crate) use self::stuck::Rescue;

/// A batch ends at about so many pieces of news and views.
const BATCH_PARTS: usize = 1024;
/// The engine waits while so many lie on the desk. Each view keeps a few kilobytes of an older state.
const DESK_PARTS: usize = 8192;

/// How a driver has its engine work.
#[derive(Clone, Copy)]
pub(crate) struct Manner {
    pub load: Load,
    /// Its link gives only the events of the player's topic.
    pub has_one_topic: bool,
    /// The program may take news one piece at a time, so each step needs its view.
    pub is_stepwise: bool,
    /// It has a thread of its own, and so predicts for the screen.
    pub predicts: bool,
}

pub(crate) struct Engine {
    desk: Arc<Desk>,
    manner: Manner,
    library: Library,
    /// The player's. Unless the opening names it, it is known once a game is loaded.
    topic: Option<Topic>,
    mode: Mode,
    held: Held,
    /// Where `held` was loaded.
    origin: Clock,
    /// There is no earlier origin to go on from.
    is_past_gap: bool,
    /// The place of the last item that it has taken, and the world's time as far as it has got.
    place: Bookmark,
    time: Duration,
    /// How far its peer's game has been before. With none it cannot tell, and is level only once it is ready.
    pub shown: Option<Reached>,
    /// The next item, while timers fire or a module is fetched.
    item: Option<Item>,
    /// The activations that take effect before their own positions, in order.
    rescues: Vec<Rescue>,
    foresight: Foresight,
    /// The link's, as of the last input.
    recoveries: Vec<Recovered>,
    /// The module that it has been asking for since this time.
    awaited: Option<(ModuleId, Duration)>,
    /// Why it has left the stream, until it is ready again.
    own_wait: Option<(Wait, String)>,
    /// The last wait that the screen was told of.
    told_wait: Option<Wait>,
    /// There is one only while the game is ready.
    sender: Option<Sender>,
    /// A member's. It works only while there is a sender.
    dealer: Option<Dealer>,
    has_entered: bool,
    was_ready: bool,
    /// It has had no room on the desk since it last ran out of work.
    is_held_up: bool,
    /// The words of the last failure of one of the player's moves.
    failure: Option<(Position, Outcome)>,
    notes: Vec<Note>,
    feed: Feed,
    /// The last view that the screen was given.
    view: View,
    guess: Option<Prediction>,
    #[cfg(feature = "member")]
    patches: std::collections::VecDeque<patching::Patching>,
    #[cfg(feature = "member")]
    copies: Option<copies::Copies>,
}

/// What the engine has to go on from.
enum Held {
    /// No game yet: the world's beginning, or a snapshot that no module made.
    Origin(Option<Bytes>),
    Game(Game),
}

impl Held {
    /// A game passes over any event outside its topics, so nothing that reads ahead may take one for an activation.
    fn heeds(&self, event: &Event) -> bool {
        !matches!(self, Self::Game(game) if game.place_of(event.topic.as_ref()).is_none())
    }
}

enum Mode {
    /// It waits for an origin, perhaps to compute a disputed state again.
    Loading(Option<Dispute>),
    /// The screen has yet to be told of what it has loaded.
    Opening,
    Playing,
    /// It computes a disputed state again, and tells the screen nothing.
    Mending(Dispute),
    /// It reads ahead for rescues, and tells the screen nothing.
    Foreseeing(Scan),
    Stuck(Stuck),
}

impl Engine {
    /// The link must be about to give an origin.
    pub fn new(desk: Arc<Desk>, opening: &Opening, manner: Manner) -> Self {
        Self {
            desk,
            manner,
            library: Library::new(manner.load),
            topic: opening.topic.clone(),
            mode: Mode::Loading(None),
            is_past_gap: false,
            held: Held::Origin(None),
            origin: Clock::default(),
            place: Bookmark::default(),
            time: Duration::ZERO,
            shown: None,
            item: None,
            rescues: Vec::new(),
            foresight: Foresight::default(),
            recoveries: Vec::new(),
            awaited: None,
            own_wait: None,
            told_wait: None,
            sender: None,
            dealer: None,
            has_entered: false,
            was_ready: false,
            is_held_up: false,
            failure: None,
            notes: Vec::new(),
            feed: Feed::new(opening.after),
            view: View::default(),
            guess: None,
            #[cfg(feature = "member")]
            patches: Default::default(),
            #[cfg(feature = "member")]
            copies: None,
        }
    }

    /// Works while it `may_go_on`, and leaves at most one batch on the desk. Returns whether there is more to do at once.
    pub fn work(&mut self, link: &mut dyn Link, may_go_on: impl FnMut() -> bool) -> bool {
        let mut tray = lock(&self.desk.tray);
        let (discarded, has_ended) = (std::mem::take(&mut tray.discarded), tray.ended.is_some());
        let has_room = tray.batches.iter().map(|it| it.parts.len()).sum::<usize>() < DESK_PARTS;
        drop((tray, discarded));
        if has_ended {
            return false;
        }
        let worked = self.try_to_work(link, has_room, may_go_on);
        self.is_held_up = !has_room || (self.is_held_up && matches!(worked, Ok(true)));
        // Each batch is predicted anew, so an engine that is behind would otherwise fall further behind.
        self.publish_batch(link, if matches!(worked, Ok(true)) { FRAME_STEPS } else { OWN_STEPS });
        lock(&self.desk.player.outbox).write_notes();
        worked.unwrap_or_else(|error| {
            lock(&self.desk.tray).ended = Some(error);
            false
        })
    }

    fn try_to_work(
        &mut self,
        link: &mut dyn Link,
        has_room: bool,
        mut may_go_on: impl FnMut() -> bool,
    ) -> Result<bool, GameError> {
        self.note_wait(link)?;
        self.check_dispute(link);
        let mut is_idle = false;
        while has_room && !is_idle {
            let was_playing = matches!(self.mode, Mode::Playing);
            is_idle = !self.step(link)?;
            // A state that was just loaded may be in dispute.
            let has_loaded = !was_playing && matches!(self.mode, Mode::Playing);
            if has_loaded || self.feed.parts.len() >= BATCH_PARTS || !may_go_on() {
                break;
            }
        }
        self.check_dispute(link);
        self.review(link, is_idle)?;
        Ok(has_room && !is_idle)
    }

    /// The player's replica, while the screen is to see it.
    fn replica(&self) -> Option<&Arc<Replica>> {
        match (&self.mode, &self.held) {
            (Mode::Playing, Held::Game(game)) => game.replica(self.topic.as_ref()),
            _ => None,
        }
    }

    fn present_view(&mut self) -> Option<View> {
        let (replica, Held::Game(game)) = (self.replica()?.clone(), &self.held) else {
            return None;
        };
        let module = self.library.get(replica.module()).ok()?.module().clone();
        let time = self.time.max(Duration::from_millis(game.time_ms));
        let reached = Reached { position: game.clock.position, time: self.time };
        self.shown = self.shown.map(|it| it.max(reached));
        Some(View {
            is_level: self.shown == Some(reached),
            before_timers: game.before_timers(self.topic.as_ref()),
            replica: Some(replica),
            module: Some(module),
            position: game.clock.position,
            rescued_at: game.clock.rescued_at,
            time,
        })
    }

    /// Passes on what a step has said.
    fn take_notes(&mut self) -> Result<(), GameError> {
        let mut notes = std::mem::take(&mut self.notes);
        let is_silent = !matches!(self.mode, Mode::Playing);
        for note in notes.drain(..).filter(|_| !is_silent) {
            match note {
                Note::News(news, cursor) => {
                    if let News::Move { position, event, json, outcome, .. } = &news
                        && event.broadcaster == self.desk.player.id
                    {
                        self.sender
                            .iter_mut()
                            .for_each(|it| it.on_own_move(json, outcome, self.time));
                        if *outcome != Outcome::Taken {
                            self.failure = Some((*position, outcome.clone()));
                        }
                    }
                    self.feed.tell(news, cursor)?
                }
                Note::Deferred(player, number) if player == self.desk.player.id => {
                    self.sender.iter_mut().for_each(|it| it.on_deferred(number, self.time))
                }
                #[cfg(feature = "member")]
                Note::Activated(serial, outcome) => self.conclude_patch(serial, outcome),
                _ => {}
            }
        }
        self.notes = notes;
        Ok(())
    }

    /// Gives the news of a step its view, if the screen may need one there.
    fn end_step(&mut self) {
        let is_due =
            self.feed.needs_view() || (self.manner.is_stepwise && self.feed.has_unviewed_news());
        if is_due && let Some(view) = self.present_view() {
            self.feed.show(view);
        }
    }

    /// Reports the player's moves that have had their turn.
    fn settle(&mut self, link: &mut dyn Link) -> Result<(), GameError> {
        let Some(View { replica: Some(replica), module: Some(module), position, .. }) =
            self.present_view()
        else {
            return Ok(());
        };
        if !self.has_entered {
            let first = module.manifest().topics.first().and_then(|it| it.parse().ok());
            link.enter(replica.topic.as_ref(), first.is_some() && first == replica.topic)?;
            (self.has_entered, self.guess) = (true, None);
        }
        let turns = replica.record.player(self.desk.player.id).unwrap_or_default().turns;
        if self.withholds_outcomes(&turns) {
            return Ok(());
        }
        let mut settled = Vec::new();
        lock(&self.desk.player.outbox).settle(&turns, position, &mut settled);
        let mut failure = self.failure.take().filter(|it| it.0 == position);
        for mut news in settled {
            if let News::Settled { outcome, .. } = &mut news
                && matches!(outcome, Outcome::Illegal(reason) if reason == FAILED)
                && let Some((_, words)) = failure.take()
            {
                *outcome = words;
            }
            self.sender.iter_mut().for_each(Sender::on_settled);
            self.guess = None;
            self.feed.push(news);
        }
        Ok(())
    }

    /// Tells the screen why the game waits, if that has changed.
    fn note_wait(&mut self, link: &mut dyn Link) -> Result<bool, GameError> {
        let peers = link.waits()?;
        let is_live = peers.is_none();
        if let Some((why, words)) = peers.or_else(|| self.own_wait.clone()) {
            self.sender = None;
            if self.told_wait.replace(why) != Some(why) {
                self.feed.push(News::Waiting(why, words));
            }
        }
        Ok(is_live)
    }

    /// The game leaves the stream, and says why.
    fn wait(&mut self, why: Wait, words: String) {
        if let Some(view) = self.present_view() {
            self.view = view.clone();
            self.feed.show(view);
        }
        let wait = Some((why, words.clone()));
        if std::mem::replace(&mut self.own_wait, wait.clone()) != wait
            || self.told_wait != Some(why)
        {
            self.feed.push(News::Waiting(why, words));
        }
        (self.sender, self.told_wait) = (None, Some(why));
    }

    /// Does all that is not tied to one item.
    fn review(&mut self, link: &mut dyn Link, is_idle: bool) -> Result<(), GameError> {
        self.skip_ahead(link);
        // A game that is stuck fires no timers, and one that waits for a module has more to take.
        let time = if matches!(self.mode, Mode::Stuck(_)) { Duration::MAX } else { self.time };
        let reached = Reached { position: self.furthest(), time };
        let is_drained = is_idle && self.awaited.is_none();
        let has_caught_up = self.note_wait(link)? && link.has_caught_up(reached, is_drained);
        // A page may have adopted moves that have had their turn.
        if self.has_entered && lock(&self.desk.player.outbox).judged_at.is_none() {
            self.settle(link)?;
        }
        let is_current =
            has_caught_up && self.replica().is_some() && self.pending_rescue().is_none();
        if let Some(last) = self.feed.last.filter(|_| is_current)
            && self
                .present_view()
                .is_some_and(|it| it.will_never_reach(last, |at| link.is_given_up(at)))
        {
            return Err(OTHER_HISTORY);
        }
        if is_current && self.sender.is_none() {
            self.shown = Some(reached);
            self.note_ready();
            self.settle(link)?;
            (self.sender, self.own_wait, self.told_wait) = (Some(Sender::default()), None, None);
            self.dealer = link.dealers_seed().map(|it| Dealer::new(self.desk.player.id, it));
            self.feed.push(News::Ready);
        }
        let (mut news, replica) = (Vec::new(), self.replica().filter(|_| self.sender.is_some()));
        replica.iter().try_for_each(|it| self.desk.player.check_account(&it.record))?;
        let game = if let Held::Game(game) = &self.held { Some(game) } else { None };
        if link.tend(game.zip(replica.map(|it| &**it)), &mut news) {
            self.guess = None;
        }
        news.into_iter().for_each(|it| self.feed.push(it));
        #[cfg(feature = "member")]
        self.review_patches(has_caught_up);
        self.send(link);
        Ok(())
    }

    /// Publishes what is due.
    pub fn send(&mut self, link: &mut dyn Link) {
        let may_publish = link.may_publish().unwrap_or_else(|numbers| {
            let least = numbers.iter().copied().fold(u64::MAX, u64::min);
            self.sender.iter_mut().for_each(|it| it.send_again(least));
            self.dealer.iter_mut().for_each(Dealer::send_again);
            #[cfg(feature = "member")]
            self.send_patch_again(&numbers);
            false
        });
        if !may_publish {
            return;
        }
        #[cfg(feature = "member")]
        self.send_patch(link);
        if let (Some(replica), Some(sender)) = (self.replica().cloned(), &mut self.sender) {
            // Shares go first, since other players wait for them.
            if let (Some(dealer), Held::Game(game)) = (&mut self.dealer, &self.held) {
                let posts = dealer.take(link, &self.desk.player.world, game, self.time);
                link.publish(posts.into_iter().map(|it| (UNNUMBERED, it)).collect());
            }
            let events = sender.take(&self.desk.player, &replica.record, self.time).into_iter();
            let post = |payload| Post { topic: replica.topic.clone(), payload };
            link.publish(events.map(|(number, payload)| (number, post(payload))).collect());
        }
    }

    fn publish_batch(&mut self, link: &dyn Link, guess_steps: u64) {
        let mut tray = lock(&self.desk.tray);
        let (wants_guesses, needs_guess) =
            (tray.wants_guesses, std::mem::take(&mut tray.needs_guess));
        drop(tray);
        let view = self.present_view();
        let place = |it: &View| (it.position, it.time, it.replica.as_ref().map(Arc::as_ptr));
        if self.feed.parts.is_empty()
            && !needs_guess
            && view.iter().all(|it| place(it) == place(&self.view))
        {
            return;
        }
        if let Some(view) = &view {
            self.guess.take_if(|it| place(&it.base).2 != place(view).2);
            self.view = view.clone();
        }
        let mut parts = self.feed.finish(view);
        #[cfg(feature = "member")]
        self.copies.iter_mut().for_each(|it| it.add(&parts));
        let has_news = parts.iter().any(|it| matches!(it, Part::News(_)));
        parts.push_back(Part::FirstWaiting(lock(&self.desk.player.outbox).first_waiting()));
        let guess = (self.manner.predicts && wants_guesses)
            .then(|| self.predict(link, guess_steps))
            .flatten();
        let mut tray = lock(&self.desk.tray);
        // A screen that has not looked for a while needs only the last of the batches that have no news.
        let is_bare = |it: &mut Batch| {
            !has_news
                && it.parts.len() <= parts.len()
                && !it.parts.iter().any(|it| matches!(it, Part::News(_)))
        };
        let stale = tray.batches.pop_back_if(is_bare);
        tray.batches.push_back(Batch { parts, guess });
        let game = if let (Mode::Playing, Held::Game(game)) = (&self.mode, &self.held) {
            tray.game.replace(game.clone())
        } else {
            None
        };
        drop((tray, stale, game));
    }

    /// The last view with the moves that are on their way, if there are any.
    fn predict(&mut self, link: &dyn Link, steps: u64) -> Option<Prediction> {
        let replica = self.view.replica.clone()?;
        let (shown, known) = (link.shown(&replica), self.guess.as_ref().and_then(|it| it.own));
        let outbox = lock(&self.desk.player.outbox);
        let new = outbox.moves.range(outbox.moves.partition_point(|it| Some(it.id) <= known)..);
        let own = Vec::from_iter(new.take(crate::turns::WINDOW).map(|it| (it.id, it.body.json())));
        drop(outbox);
        if !own.is_empty() || !shown.is_empty() {
            let rules = self.library.get(replica.module()).ok()?;
            let guess = self.guess.get_or_insert_with(|| Prediction::on(self.view.clone()));
            guess.base = self.view.clone();
            guess.add_others(rules, shown);
            guess.add_own(rules, &self.desk.player, own.iter(), steps);
        }
        self.guess.clone()
    }
}
