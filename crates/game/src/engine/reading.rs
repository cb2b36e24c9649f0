//! Loading a game, and taking the stream's items.

use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::{Gap, Position};
use murmuration_client::{Bookmark, Delivery, Item};
use murmuration_module::ModuleId;

use super::stuck::Cause;
use super::{Engine, Held, Input, Link, Mode, Start};
use crate::engine::trouble::{Trouble, stage};
use crate::game::{Game, Progress};
use crate::library::Halt;
use crate::recoveries::agree_until;
use crate::snapshot::Clock;
use crate::{GameError, News, Wait, inherit, lock, millis};

/// A module that takes longer to come may never, so the game then looks ahead for the owner's word.
const PATIENCE: Duration = Duration::from_secs(2);

const NO_MODULE: &str = "this world names no module of rules, so its owner must activate one";

impl Engine {
    /// Runs about one rule. Returns false if there was nothing to do.
    pub(super) fn step(&mut self, link: &mut dyn Link) -> Result<bool, GameError> {
        if matches!(self.mode, Mode::Opening | Mode::Playing) && self.begin_foresight(link) {
            return Ok(true);
        }
        let stepped = match (&self.mode, &self.held) {
            (Mode::Loading(_), _) => return self.read(link),
            (Mode::Stuck(_), _) => return self.scan(link),
            (Mode::Foreseeing(_), _) => return self.foresee(link),
            (_, Held::Origin(native)) => self.begin(native.clone()),
            (Mode::Opening, _) => self.open(link),
            _ => self.advance(link),
        };
        match stepped {
            Ok(has_worked) => Ok(has_worked),
            Err(Trouble::Ended(error)) => Err(error),
            Err(Trouble::Halt(Halt::Needs(id))) => self.fetch_module(link, id),
            Err(Trouble::Halt(Halt::Stuck(words))) => {
                self.get_stuck(Cause::Machine, words);
                Ok(true)
            }
        }
    }

    fn fetch_module(&mut self, link: &mut dyn Link, id: ModuleId) -> Result<bool, GameError> {
        if let Some(file) = link.module(id)? {
            self.library.add(&file);
            self.awaited = None;
            return Ok(true);
        }
        self.awaited.take_if(|it| it.0 != id);
        let is_overdue = link.now() >= self.awaited.get_or_insert((id, link.now())).1 + PATIENCE;
        if is_overdue {
            self.get_stuck(Cause::Lacks(id), format!("fetching the game's rules, the module {id}"));
        }
        Ok(is_overdue)
    }

    /// Takes the link's next input. An item that the game can use is left in `item`.
    pub(super) fn read(&mut self, link: &mut dyn Link) -> Result<bool, GameError> {
        let kept = self.foresight.items.pop_front().map(|it| Ok(Some(Input::Item(it))));
        let Some(input) = kept.unwrap_or_else(|| link.read())? else { return Ok(false) };
        let has_overrun = self.hear_of_recoveries(link);
        match input {
            Input::Origin(place, bytes) => self.load(link, place, bytes)?,
            Input::GivenUp => self.go_back(link),
            Input::Item(_) if has_overrun => self.go_back(link),
            Input::Item(item) if matches!(self.mode, Mode::Foreseeing(_)) => self.item = Some(item),
            Input::Item(Item { delivery: Delivery::Gap(Gap::Lost { through, .. }), .. }) => {
                self.cross_gap(link, through)
            }
            Input::Item(Item { delivery: Delivery::Gap(_), .. }) => {}
            Input::Item(item) => self.item = Some(item),
        }
        Ok(true)
    }

    /// Returns whether the game has played past the time of one that is news, or that has been overruled.
    fn hear_of_recoveries(&mut self, link: &dyn Link) -> bool {
        let known = std::mem::replace(&mut self.recoveries, link.recoveries());
        let until_ms = agree_until(&known, &self.recoveries).map(|it| it.max(self.origin.time_ms));
        matches!((&self.held, until_ms), (Held::Game(game), Some(ms)) if game.time_ms > ms)
            && !matches!(self.mode, Mode::Loading(_))
    }

    pub(super) fn restart(&mut self, link: &mut dyn Link, start: Start) {
        (self.mode, self.is_past_gap) = (Mode::Loading(None), matches!(start, Start::AtLeast(_)));
        self.notes.clear();
        self.foresight.items.clear();
        (self.item, self.awaited) = (None, None);
        link.restart(start);
    }

    fn go_back(&mut self, link: &mut dyn Link) {
        self.wait(
            Wait::Recovery,
            "the world has given up some moves, so this game is going back".into(),
        );
        (self.rescues, self.foresight) = Default::default();
        self.shown = None;
        #[cfg(feature = "member")]
        self.send_whole_patch_again();
        self.restart(link, Start::Newest);
    }

    fn cross_gap(&mut self, link: &mut dyn Link, through: Position) {
        match self.mode {
            Mode::Mending(dispute) => {
                self.give_up(dispute, "It lacks the events to compute that again".into())
            }
            Mode::Stuck(ref it) if matches!(it.cause, Cause::Differs(_)) => {}
            _ => self.fetch(link, through),
        }
    }

    pub(super) fn fetch(&mut self, link: &mut dyn Link, at_least: Position) {
        self.wait(Wait::Gap, format!("fetching a snapshot from position {at_least} on"));
        self.restart(link, Start::AtLeast(at_least));
    }

    fn load(
        &mut self,
        link: &mut dyn Link,
        place: Bookmark,
        bytes: Option<Bytes>,
    ) -> Result<(), GameError> {
        let Mode::Loading(dispute) = self.mode else { unreachable!("an origin follows a restart") };
        let (held, clock) = match bytes {
            Some(bytes) if Game::has_made(&bytes) => {
                let game = Game::decode(&bytes).filter(|it| it.clock.position == place.position);
                let damaged = || {
                    GameError::Broken(format!(
                        "the snapshot of position {} is damaged",
                        place.position
                    ))
                };
                let game = game.ok_or_else(damaged)?;
                let clock = game.clock;
                (Held::Game(game), clock)
            }
            bytes => {
                let clock = bytes.as_ref().and_then(inherit::clock_of).unwrap_or_default();
                (Held::Origin(bytes), Clock { position: place.position, ..clock })
            }
        };
        (self.held, self.origin, self.place, self.time) = (held, clock, place, Duration::ZERO);
        self.mode = dispute.map_or(Mode::Opening, Mode::Mending);
        lock(&self.desk.player.outbox).judged_at = None;
        if self.pending_rescue().is_some_and(|it| it.base.position < place.position) {
            self.fetch(link, place.position + 1);
        }
        Ok(())
    }

    /// Makes a game where there is none yet.
    fn begin(&mut self, native: Option<Bytes>) -> Result<bool, Trouble> {
        let rescue =
            self.rescues.iter().rfind(|it| it.base.position == self.place.position).copied();
        let world = &self.desk.player.world;
        let founding = world.module().filter(|_| native.is_none()).map(ModuleId);
        let Some(module) =
            rescue.filter(|it| !it.has_failed).map(|it| it.terms.module()).or(founding)
        else {
            self.get_stuck(Cause::NoRules, NO_MODULE.into());
            return Ok(true);
        };
        self.choose_topic(module)?;
        let only = self.topic.clone().filter(|_| self.manner.has_one_topic);
        match (Game::begin(stage!(self), module, native.as_ref(), only.as_ref())?, rescue) {
            (Ok(mut game), _) => {
                rescue.iter().for_each(|it| it.note_beginning(&mut game, &self.desk.player.world));
                self.held = Held::Game(game);
            }
            (Err(why), Some(rescue)) if !rescue.has_failed => self.refuse(rescue.terms.serial, why),
            (Err(why), _) => self
                .get_stuck(Cause::NoRules, format!("{why}. The owner must activate mended rules")),
        }
        Ok(true)
    }

    /// Takes the rules' first topic if the opening names none.
    fn choose_topic(&mut self, module: ModuleId) -> Result<(), Trouble> {
        if let (None, Ok(rules)) = (&self.topic, self.library.judge(module)?) {
            self.topic = rules.module().manifest().topics.first().and_then(|it| it.parse().ok());
            if self.topic.is_some() && !self.manner.predicts {
                return Err(GameError::bad_request(
                    "this game has topics, so a client must name the one to play in",
                )
                .into());
            }
        }
        Ok(())
    }

    /// Tells the screen of the game that has been loaded, once its module is here.
    pub(super) fn open(&mut self, link: &mut dyn Link) -> Result<bool, Trouble> {
        let rescue = self.pending_rescue().filter(|it| it.base.position == self.place.position);
        // Only the player's topic has its news told, and only a module says which is the first.
        if let (None, Some(rescue), Held::Game(game)) = (&self.topic, rescue, &self.held)
            && game.replicas.len() > 1
        {
            let (mut copy, told) = (game.clone(), self.notes.len());
            let applied = rescue.apply(&mut copy, stage!(self));
            self.notes.truncate(told);
            applied?;
            self.choose_topic(copy.replicas[0].module())?;
        }
        let Held::Game(game) = &mut self.held else { unreachable!("the caller has looked") };
        // A game that was just begun has all its news in the notes.
        let loaded = self.notes.is_empty().then(|| game.clone());
        // The snapshot's own module may be the one that nobody has.
        rescue.map(|it| it.apply(game, stage!(self))).transpose()?;
        game.replicas.first().map(|it| it.module()).map(|it| self.choose_topic(it)).transpose()?;
        let Held::Game(game) = &self.held else { unreachable!("and that has not changed") };
        let Some(own) = game.replica(self.topic.as_ref()).filter(|it| it.topic == self.topic)
        else {
            let topic =
                self.topic.iter().map(|it| format!("{:?}", it.to_string())).collect::<String>();
            return Err(GameError::BadRequest(format!(
                "{topic} is not among this game's `topics`"
            ))
            .into());
        };
        let position = game.clock.position;
        let cursor = loaded.and_then(|it| Some(it.replica(self.topic.as_ref())?.head.cursor));
        if cursor.map_or(Ok(false), |it| self.feed.would_skip(it))? {
            if self.is_past_gap || position == Position(0) {
                return Err(GameError::NewsLost(
                    "this peer no longer has the events that follow the cursor",
                )
                .into());
            }
            self.restart(link, Start::Before(position));
            return Ok(true);
        }
        self.library.get(own.module())?;
        link.note(game, None, None);
        (self.mode, self.guess) = (Mode::Playing, None);
        self.feed.push(News::Loaded(position));
        self.take_notes()?;
        self.end_step();
        if position > Position(0) {
            self.settle(link)?;
            self.end_step();
        }
        Ok(true)
    }

    /// Fires one timer, or else takes one item.
    fn advance(&mut self, link: &mut dyn Link) -> Result<bool, Trouble> {
        if self.reach_goals(link)? {
            return Ok(true);
        }
        let (Some(item), Held::Game(game)) = (&self.item, &mut self.held) else {
            return Ok(self.read(link)?);
        };
        if millis(item.time) < game.time_ms {
            // A timer has fired in rounds that a recovery has given up.
            self.go_back(link);
            return Ok(true);
        }
        match game.step(stage!(self), item)? {
            Progress::Fired => self.take_notes()?,
            Progress::Rescue(terms) => self.begin_rescue(link, terms, item.place.position),
            Progress::Applied { is_snapshot_due } => {
                let item = self.item.take().expect("it was just applied");
                self.conclude(link, &item, is_snapshot_due)?;
            }
        }
        self.end_step();
        Ok(true)
    }

    fn conclude(
        &mut self,
        link: &mut dyn Link,
        item: &Item,
        is_snapshot_due: bool,
    ) -> Result<(), GameError> {
        self.time = item.time;
        let author = match &item.delivery {
            Delivery::Event(event) => {
                let was_tentative = link.confirm(event.id, &mut self.notes);
                self.guess.take_if(|_| was_tentative);
                Some(event.id.broadcaster)
            }
            Delivery::Presence(_) => None,
            Delivery::Time(_) | Delivery::Gap(_) => return Ok(()),
        };
        self.place = item.place;
        self.take_notes()?;
        if !self.has_entered || author == Some(self.desk.player.id) {
            self.settle(link)?;
        }
        if let (Mode::Playing, Held::Game(game)) = (&self.mode, &self.held) {
            link.note(game, Some(item), is_snapshot_due.then_some(self.feed.told));
            if is_snapshot_due && self.rescues.is_empty() {
                self.library.retain(|id| game.replicas.iter().any(|it| it.module() == id));
            }
        }
        Ok(())
    }
}
