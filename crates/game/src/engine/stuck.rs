//! What a game does when it cannot go on, and how it goes back.
//!
//! A game is *stuck* if it has no rules, lacks their module, cannot run them on this machine, or keeps getting another
//! state than the world has sealed. It keeps its state, gives no outcomes, and reads ahead for a *rescue*: an activation
//! that takes effect where the owner's own game stuck. Any game that meets one goes back to that base, moves to the new
//! module there, and plays all later events on it. A game that native rules stored comes across in the same way.
//!
//! An agreed snapshot further on may spare a game the rules that it lacks, and spare a rescue the moves that it covers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::{Position, World};
use murmuration_client::Delivery;
use murmuration_module::ModuleId;

use super::{Ahead, Dispute, Engine, Held, Link, Mode, Start};
use crate::engine::trouble::{Trouble, stage};
use crate::envelope::{Body, unwrap};
use crate::game::Game;
use crate::library::Halt;
use crate::replaying::Era;
use crate::replica::Stage;
use crate::terms::{Base, Terms};
use crate::{GameError, Wait};

pub(super) const UNCOVERED: &str = "moves have been made since the stored game's last snapshot, and native rules \
    may have settled them. While `murmuration status` shows ledger version 2 or less, you can run the earlier program \
    with no other player, wait for a minute (two for each MiB of a larger state) and make one move, so that it takes \
    a snapshot that covers them. Stop it a few seconds later. Otherwise activate with `rescue`, which plays only \
    those moves again, on the new rules";

/// Skipping loses news, so a module that has been replaced has this long to come. A slow line takes about half of it.
const PATIENCE_BEFORE_A_SKIP: Duration = Duration::from_secs(10);

pub(super) struct Stuck {
    pub cause: Cause,
    /// The mode to go on in, once it has the module that it lacks.
    before: Box<Mode>,
    /// How far it has read ahead.
    pub seen: Position,
    /// The serial number of the last activation up to there.
    pub serial: u64,
    /// Whether any move or bid lies in between.
    pub has_moves: bool,
    /// Where the owner has since activated another module than the one that it lacks.
    replaced_at: Option<Position>,
    pub ahead: Ahead,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cause {
    /// The world has no module, or that fails to start. Every game finds that alike.
    NoRules,
    Lacks(ModuleId),
    Machine,
    Differs(Dispute),
}

#[derive(Clone, Copy)]
pub(crate) struct Rescue {
    pub terms: Terms,
    pub base: Base,
    /// That of its event.
    pub position: Position,
    /// It could not make a game where there was none.
    pub has_failed: bool,
}

impl Rescue {
    /// That of an activation at this position, if it has a base.
    pub fn of(terms: Terms, position: Position) -> Option<Self> {
        Some(Self { terms, base: terms.base?, position, has_failed: false })
    }

    /// Takes its place after the earlier ones, of which it outdates those that take effect no sooner.
    pub fn join(self, earlier: &mut Vec<Self>) {
        earlier.retain(|it| it.base.position < self.base.position);
        earlier.push(self);
    }

    /// The game has just been begun at the base, by this rescue's module or else by the founding's.
    pub fn note_beginning(self, game: &mut Game, world: &World) {
        game.note_rescue(self.terms.serial, self.position);
        for replica in game.replicas.iter_mut().filter(|it| world.module() != Some(it.head.module))
        {
            let era = if world.module().is_some() { Era::Unmarked } else { Era::Native };
            Arc::make_mut(replica).begin_replay(self.terms.serial, era);
        }
    }

    /// The game must be at the base.
    pub fn apply(self, game: &mut Game, stage: &mut Stage) -> Result<(), Halt> {
        game.clock.time_ms = self.base.time_ms;
        game.activate(stage, self.terms)?;
        game.note_rescue(self.terms.serial, self.position);
        Ok(())
    }
}

fn is_move(payload: &Bytes) -> bool {
    matches!(unwrap(payload), None | Some((_, Body::Move(_))))
}

impl Engine {
    /// The last position that it has read.
    pub(super) fn furthest(&self) -> Position {
        if let Mode::Stuck(stuck) = &self.mode { stuck.seen } else { self.place.position }
    }

    /// The first that the game has yet to take.
    pub(super) fn pending_rescue(&self) -> Option<Rescue> {
        let Held::Game(game) = &self.held else { return None };
        self.rescues
            .iter()
            .find(|it| !it.has_failed && it.terms.serial > game.activation())
            .copied()
    }

    pub(super) fn get_stuck(&mut self, cause: Cause, words: String) {
        let why = if matches!(cause, Cause::Differs(_)) { Wait::Desync } else { Wait::Rules };
        if cause == Cause::Machine {
            // The step may be half done, so the screen keeps the last view that it was given.
            self.mode = Mode::Opening;
        }
        self.wait(why, words);
        let taken = if let Held::Game(game) = &self.held { game.activation() } else { 0 };
        let serial = self.rescues.iter().map(|it| it.terms.serial).fold(taken, u64::max);
        let before = std::mem::replace(&mut self.mode, Mode::Opening).into();
        self.mode = Mode::Stuck(Stuck {
            cause,
            before,
            seen: self.place.position,
            serial,
            has_moves: false,
            replaced_at: None,
            ahead: Ahead::Nothing,
        });
    }

    /// The position after the base of a rescue, if the game is too stuck to reach that. Only the world's snapshot can then help.
    fn unreachable_rescue(&self, cause: Cause) -> Option<Position> {
        let is_ahead = |it: &&Rescue| !it.has_failed && self.place.position < it.base.position;
        let rescue = self.rescues.last().filter(is_ahead)?;
        let is_taken =
            matches!(&self.held, Held::Game(game) if game.activation() >= rescue.terms.serial);
        let is_hopeless = match cause {
            // A session that was opened after a cursor must give all news, and the module may only be slow.
            Cause::Lacks(id) => id != rescue.terms.module() && self.feed.last.is_none(),
            Cause::Differs(_) => false,
            Cause::NoRules | Cause::Machine => true,
        };
        (is_hopeless && !is_taken).then_some(rescue.base.position + 1)
    }

    /// Reads one item ahead, unless the module has come.
    pub(super) fn scan(&mut self, link: &mut dyn Link) -> Result<bool, GameError> {
        if let Mode::Stuck(Stuck { cause, .. }) = self.mode
            && let Some(position) = self.unreachable_rescue(cause)
        {
            self.fetch(link, position);
            return Ok(true);
        }
        let Mode::Stuck(stuck) = &mut self.mode else { unreachable!("the caller has looked") };
        if let Cause::Lacks(id) = stuck.cause {
            link.module(id)?.iter().for_each(|it| _ = self.library.add(it));
            if self.library.has(id) {
                self.mode = std::mem::replace(&mut *stuck.before, Mode::Opening);
                self.read_again(link);
                return Ok(true);
            }
        }
        let Some(item) = self.item.take() else { return self.read(link) };
        stuck.seen = stuck.seen.max(item.place.position);
        let Delivery::Event(event) = item.delivery else { return Ok(true) };
        stuck.has_moves |= is_move(&event.payload);
        let said = (&event.payload, item.place.history);
        if let Some(terms) = Terms::in_event(&self.desk.player.world, said, stuck.serial)
            .filter(|_| self.held.heeds(&event))
        {
            stuck.serial = terms.serial;
            if matches!(stuck.cause, Cause::Lacks(id) if id != terms.module()) {
                stuck.replaced_at.get_or_insert(event.position);
            }
            if terms.base.is_some() {
                self.begin_rescue(link, terms, event.position);
            }
        }
        Ok(true)
    }

    /// Goes on from the world's agreed snapshot, if that needs no module that the game lacks, or the owner is about to
    /// activate one here.
    pub(super) fn skip_ahead(&mut self, link: &mut dyn Link) {
        #[cfg(feature = "member")]
        let is_ordered = self.is_about_to_sign();
        #[cfg(not(feature = "member"))]
        let is_ordered = false;
        let Mode::Stuck(stuck) = &mut self.mode else { return };
        let is_overdue = self.awaited.is_some_and(|it| link.now() >= it.1 + PATIENCE_BEFORE_A_SKIP);
        let may_skip = match stuck.cause {
            Cause::NoRules => true,
            // A session that was opened after a cursor must give all news.
            Cause::Lacks(_) => self.feed.last.is_none(),
            Cause::Machine => false,
            Cause::Differs(_) => return,
        };
        let useful = match is_ordered {
            true => Some(self.place.position + 1),
            false => stuck.replaced_at.filter(|_| may_skip && is_overdue),
        };
        // A rescue has outdated any snapshot before its event.
        let rescues = self.rescues.iter().filter(|it| !it.has_failed).map(|it| it.position);
        let at_least = useful.map(|it| rescues.fold(it, Position::max));
        stuck.ahead = match at_least.map_or(Ahead::Nothing, |it| link.look_ahead(it)) {
            Ahead::Held(position) if may_skip => return self.fetch(link, position),
            other => other,
        };
    }

    /// Goes back for an activation that has a base.
    pub(super) fn begin_rescue(&mut self, link: &mut dyn Link, terms: Terms, position: Position) {
        let base = terms.base.expect("the caller has looked");
        let native = if let Held::Origin(Some(bytes)) = &self.held {
            Some(blake3::hash(bytes).into())
        } else {
            None
        };
        let is_here = matches!(self.held, Held::Origin(_))
            && (self.place.position, native) == (base.position, base.native);
        if base.native.is_some() && !is_here && matches!(self.held, Held::Origin(_)) {
            // Whoever has that snapshot takes one of the module's at the activation's first event, which may be in
            // another topic than this one.
            return self.fetch(link, base.position.max(self.place.position + 1));
        }
        let has_moves = matches!(&self.mode, Mode::Stuck(it) if it.has_moves);
        Rescue { terms, base, position, has_failed: false }.join(&mut self.rescues);
        if is_here && has_moves && !base.replays {
            return self.refuse(terms.serial, UNCOVERED.into());
        }
        self.wait(
            Wait::Rules,
            format!("the owner has activated rules from position {} on", base.position),
        );
        self.restart(link, Start::Before(base.position + 1));
    }

    /// The last rescue makes no game.
    pub(super) fn refuse(&mut self, serial: u64, why: String) {
        self.rescues.iter_mut().for_each(|it| it.has_failed |= it.terms.serial == serial);
        tracing::warn!(why, "an activation has changed nothing");
        #[cfg(feature = "member")]
        self.conclude_patch(serial, crate::Outcome::Illegal(why));
    }

    /// Does one step of what is due at the base of a rescue, or at a disputed position. Returns whether any was.
    pub(super) fn reach_goals(&mut self, link: &mut dyn Link) -> Result<bool, Trouble> {
        let rescue = self.pending_rescue();
        let Held::Game(game) = &mut self.held else { return Ok(false) };
        let next = self.item.as_ref();
        if let Some(rescue @ Rescue { base, .. }) = rescue
            && game.has_reached((base.position, Some(base.time_ms)), next)
        {
            if !game.fire(stage!(self), base.time_ms)? {
                rescue.apply(game, stage!(self))?;
            }
            self.take_notes()?;
            self.end_step();
        } else if let Mode::Mending(dispute) = self.mode
            && game.has_reached((dispute.position, dispute.time_ms), next)
        {
            let has_fired = game.fire(stage!(self), dispute.time_ms.unwrap_or_default())?;
            self.notes.clear();
            match (!has_fired).then(|| link.settle(dispute, self.place, game)) {
                Some(Ok(())) => self.mode = Mode::Opening,
                Some(Err(words)) => self.give_up(dispute, words),
                None => {}
            }
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// No vote replaces a state that the game has computed. It computes that again, and stays stuck while they differ.
    pub(super) fn check_dispute(&mut self, link: &mut dyn Link) {
        let known = match self.mode {
            Mode::Playing => None,
            Mode::Stuck(Stuck { cause: Cause::Differs(dispute), .. }) => Some(dispute),
            _ => return,
        };
        let Held::Game(game) = &self.held else { return };
        // A game of one topic is compared only once it has taken all that its link has given.
        if self.manner.has_one_topic && (self.item.is_some() || !self.foresight.items.is_empty()) {
            return;
        }
        let rescued_at =
            self.rescues.iter().map(|it| it.position).fold(game.clock.rescued_at, Position::max);
        let dispute = link.dispute(stage!(self), game).filter(|it| it.position >= rescued_at);
        self.notes.clear();
        match dispute {
            _ if dispute == known => {}
            None => self.restart(link, Start::Newest),
            Some(dispute) => {
                self.wait(
                    Wait::Desync,
                    format!("{}, so it is computing that again", differs(dispute)),
                );
                self.restart(link, Start::Agreed(dispute.position));
                self.mode = Mode::Loading(Some(dispute));
            }
        }
    }

    pub(super) fn give_up(&mut self, dispute: Dispute, words: String) {
        let advice = match dispute.is_sealed {
            true => "The game gives no more outcomes. See \"Desyncs\" in docs/game-layer.md",
            false => "The game goes on once most games agree with it, or the others have left",
        };
        let words = format!("{}. {words}. {advice}", differs(dispute));
        tracing::error!("{words}");
        self.get_stuck(Cause::Differs(dispute), words);
    }
}

fn differs(Dispute { position, is_sealed, .. }: Dispute) -> String {
    let whose = if is_sealed { "the world's" } else { "that of as many other games or more" };
    format!("this game's state at position {position} differs from {whose}")
}
