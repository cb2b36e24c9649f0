//! What a program sees of its game. The engine leaves batches of news on a desk, with pointers to the states that they
//! lead to. So the screen never waits for a rule, and its state moves only as it takes news.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::Topic;
use murmuration_chain::types::codec::prefix;
use murmuration_module::{Instance, State};

use crate::game::Game;
use crate::player::Player;
use crate::prediction::Prediction;
use crate::view::View;
use crate::{Cursor, GameError, MoveId, News, Notice, lock};

/// An update takes no further batch once it has this much news, which a script handles in a few milliseconds.
const NEWS_AT_ONCE: usize = 1024;

/// How a session is opened.
#[derive(Clone, Debug, Default)]
pub struct Opening {
    /// The topic to play in, if the game has topics. The default is the first that its rules list.
    pub topic: Option<Topic>,
    /// With this, the session gives exactly the news that follows, or else ends with an error.
    pub after: Option<Cursor>,
    /// The session is that of a program which runs any world. It lies dormant until the world has a module, and ends at
    /// a recovery that needs a repair, since the program sees to that.
    pub is_daemon: bool,
}

/// What the engine and the screen share.
pub(crate) struct Desk {
    pub player: Player,
    pub tray: Mutex<Tray>,
}

#[derive(Default)]
pub(crate) struct Tray {
    pub batches: VecDeque<Batch>,
    /// It comes after the batches.
    pub ended: Option<GameError>,
    /// The engine's latest, with every topic.
    pub game: Option<Game>,
    /// How much of the world's news the program has come back from.
    pub handled: u64,
    /// The program has yet to handle what follows this, though it has come back.
    pub held: Option<Cursor>,
    pub wants_guesses: bool,
    /// The screen has had too few steps to predict all its moves.
    pub needs_guess: bool,
    pub wants_tentative: bool,
    /// The engine frees these, which would take a third of the screen's time, or seconds after a snapshot was loaded.
    pub discarded: Vec<Outdated>,
}

/// States that the screen no longer shows.
type Outdated = (Option<View>, Option<Prediction>);

pub(crate) struct Batch {
    pub parts: VecDeque<Part>,
    /// It rests on the batch's last view.
    pub guess: Option<Prediction>,
}

pub(crate) enum Part {
    News(Notice),
    /// The state as it is after the news that follows.
    View(View),
    /// None of the player's moves before this one is waiting.
    FirstWaiting(MoveId),
}

pub(crate) struct Screen {
    pub desk: Arc<Desk>,
    pub view: View,
    pub is_ready: bool,
    /// That of the last news with one.
    pub cursor: Cursor,
    /// The outcomes that the program has been given and has not come back from. With none, it says itself what it has heard.
    pub handed_out: Option<Vec<MoveId>>,
    told: u64,
    /// The engine's last word, once the screen has got there. Until then moves go to the outbox.
    ended: Option<GameError>,
    parts: VecDeque<Part>,
    /// The player's moves whose outcomes the program lacks, and the last that was ever among those.
    waiting: (VecDeque<(MoveId, Bytes)>, Option<MoveId>),
    /// They are discarded only at the next update, by when the program has let go of them too.
    outdated: Vec<Outdated>,
    guess: Option<Prediction>,
    is_guess_the_engines: bool,
    rules: Option<Instance>,
    /// The nonces of commitments follow from this.
    random: [u8; 32],
}

impl Screen {
    pub fn new(player: Player, opening: &Opening, random: [u8; 32]) -> Self {
        let (view, is_ready, told, parts, waiting, outdated, guess, is_guess_the_engines, rules) =
            Default::default();
        let (desk, cursor) =
            (Arc::new(Desk { player, tray: Mutex::default() }), opening.after.unwrap_or_default());
        // The outcomes in a daemon's folder are those of a program that has played there, and may come back.
        let handed_out = (!opening.is_daemon).then(Vec::new);
        let mut screen = Self {
            desk,
            view,
            is_ready,
            cursor,
            handed_out,
            told,
            ended: None,
            parts,
            waiting,
            outdated,
            guess,
            is_guess_the_engines,
            rules,
            random,
        };
        screen.note_moves();
        screen
    }

    /// Learns of the moves that have come into the outbox.
    pub fn note_moves(&mut self) {
        let (outbox, (waiting, last)) = (lock(&self.desk.player.outbox), &mut self.waiting);
        let new = outbox.moves.range(outbox.moves.partition_point(|it| Some(it.id) <= *last)..);
        waiting.extend(
            new.take_while(|it| !outbox.unstored.contains(&it.id))
                .map(|it| (it.id, it.body.json())),
        );
        *last = waiting.back().map(|it| it.0).max(*last);
    }

    pub fn unsettled(&self) -> usize {
        self.waiting.0.len() + lock(&self.desk.player.outbox).unstored.len()
    }

    pub fn check_open(&self) -> Result<(), GameError> {
        self.ended.clone().map_or(Ok(()), Err)
    }

    pub fn play(&mut self, json: Bytes) -> Result<MoveId, GameError> {
        self.check_open()?;
        // The engine may settle it before the next look at the outbox.
        self.note_moves();
        let id = self.desk.player.play(json)?;
        self.note_moves();
        Ok(id)
    }

    pub fn commit(&mut self, name: &str, value: &[u8], time: Duration) -> Result<(), GameError> {
        self.check_open()?;
        self.random = blake3::hash(&self.random).into();
        let record = self.view.replica.as_ref().map(|it| it.record.clone()).unwrap_or_default();
        self.desk.player.commit(&record, (name, value), time, prefix(&self.random))
    }

    /// The program has come back, so it has dealt with the news that it was given. Returns whether there was any.
    pub fn acknowledge(&mut self) -> bool {
        self.acknowledge_outcomes();
        self.guess.iter_mut().for_each(|it| it.is_spent = false);
        std::mem::replace(&mut lock(&self.desk.tray).handled, self.told) != self.told
    }

    pub fn acknowledge_outcomes(&mut self) {
        if let Some(ids) = self.handed_out.as_mut().filter(|it| !it.is_empty()) {
            let mut outbox = lock(&self.desk.player.outbox);
            ids.drain(..).for_each(|it| outbox.hear(it));
        }
    }

    /// The next news. An error waits until the news before it has been taken.
    #[cfg(feature = "member")]
    pub fn next(&mut self) -> Result<Option<Notice>, GameError> {
        loop {
            if let Some(notice) = self.next_in_batch() {
                return Ok(Some(notice));
            }
            self.discard();
            if !self.take_batch()? {
                return Ok(None);
            }
        }
    }

    /// The news of whole batches, for one frame.
    pub fn update(&mut self) -> Result<Vec<Notice>, GameError> {
        self.discard();
        let mut all = Vec::new();
        loop {
            all.extend(std::iter::from_fn(|| self.next_in_batch()));
            match (all.len() < NEWS_AT_ONCE).then(|| self.take_batch()) {
                Some(Ok(true)) => {}
                Some(Err(error)) if all.is_empty() => return Err(error),
                _ => return Ok(all),
            }
        }
    }

    #[cfg(feature = "member")]
    pub fn is_between_batches(&self) -> bool {
        !self.parts.iter().any(|it| matches!(it, Part::News(_)))
    }

    /// Whether an update would do anything.
    pub fn has_more(&self) -> bool {
        let tray = lock(&self.desk.tray);
        !tray.batches.is_empty() || tray.ended.is_some()
    }

    fn discard(&mut self) {
        lock(&self.desk.tray).discarded.append(&mut self.outdated);
    }

    fn take_batch(&mut self) -> Result<bool, GameError> {
        let mut tray = lock(&self.desk.tray);
        let Some(Batch { parts, guess }) = tray.batches.pop_front() else {
            self.ended.clone_from(&tray.ended);
            self.is_ready &= self.ended.is_none();
            return self.check_open().map(|()| false);
        };
        drop(tray);
        (self.parts, self.is_guess_the_engines) = (parts, guess.is_some());
        self.outdated.push((None, std::mem::replace(&mut self.guess, guess)));
        Ok(true)
    }

    fn next_in_batch(&mut self) -> Option<Notice> {
        loop {
            match self.parts.pop_front()? {
                Part::News(notice) => return Some(self.note(notice)),
                Part::View(view) => {
                    let guess = self.guess.take_if(|_| !self.is_guess_the_engines);
                    self.outdated.push((Some(std::mem::replace(&mut self.view, view)), guess));
                }
                Part::FirstWaiting(id) => {
                    while self.waiting.0.pop_front_if(|it| it.0 < id).is_some() {}
                    self.note_moves();
                }
            }
        }
    }

    fn note(&mut self, notice: Notice) -> Notice {
        if let Some(cursor) = notice.cursor {
            (self.cursor, self.told) = (cursor, self.told + 1);
        }
        match notice.news {
            News::Settled { id, .. } => {
                self.handed_out.iter_mut().for_each(|it| it.push(id));
                self.waiting.0.pop_front_if(|it| it.0 == id);
            }
            News::Ready => self.is_ready = true,
            News::Waiting(..) => {
                (self.is_ready, lock(&self.desk.player.outbox).is_sending) = (false, false)
            }
            _ => {}
        }
        notice
    }

    /// The state with the moves that are on their way. It begins none after so many `steps`, and then asks the engine.
    /// Reading it again gives the same state, so that the reads of one frame fit together.
    pub fn predicted(&mut self, steps: u64) -> &State {
        let mut tray = lock(&self.desk.tray);
        tray.wants_guesses = true;
        // The engine may have made it before the program stopped asking for those.
        let unwanted = self.guess.take_if(|it| it.has_others() && !tray.wants_tentative);
        self.is_guess_the_engines &= unwanted.is_none();
        drop(tray);
        let (waiting, known) = (&self.waiting.0, self.guess.as_ref().and_then(|it| it.own));
        let new = waiting.range(waiting.partition_point(|it| Some(it.0) <= known)..);
        let is_spent = self.guess.as_ref().is_some_and(|it| it.is_spent);
        if new.len() > 0 && self.view.module.is_some() && !is_spent {
            let guess = self.guess.get_or_insert_with(|| Prediction::on(self.view.clone()));
            let module = guess.base.module.as_ref().expect("a guess rests on a loaded game");
            self.rules.take_if(|it| it.module().id() != module.id());
            let rules = self.rules.get_or_insert_with(|| module.instance());
            if !guess.add_own(rules, &self.desk.player, new, steps) {
                (guess.is_spent, lock(&self.desk.tray).needs_guess) = (true, true);
            }
        }
        self.guess.as_ref().map_or(self.view.state(), |it| &it.state)
    }
}
