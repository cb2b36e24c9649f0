//! The owner's side of an activation: trying it on a copy, signing it, and sending it until it is seen.

use std::sync::Arc;

use bytes::Bytes;
use murmuration_chain::types::{Identity, LedgerVersion, Post};
use murmuration_module::ModuleId;

use super::stuck::{Cause, UNCOVERED};
use super::{Ahead, Engine, Held, Link, Mode};
use crate::game::{Game, topics_of};
use crate::library::Halt;
use crate::player::UNNUMBERED;
use crate::replica::{Note, Stage};
use crate::terms::{Base, Terms};
use crate::{MoveId, News, Outcome};

const NOT_STUCK: &str = "this game is not stuck, so activate without `rescue`";
const STUCK: &str = "this game is stuck, and would never reach the activation. Activate with `rescue`, to have every \
    game play all later moves again on the new rules";
const OLD_LEDGER: &str = "this module is built for ABI 2, which needs ledger version 4, so that no peer of an earlier \
    release plays on by the old rules. Update the world's peers, and activate it once `murmuration status` shows that \
    version. Until then, build patches with the earlier release";

/// What the owner has asked for. Its peer has the module on the disk.
pub(crate) struct Order {
    pub id: MoveId,
    pub owner: Identity,
    pub module: Bytes,
    pub rescue: bool,
    /// The date in milliseconds. The serial number is no less, so that a recovery frees none to be used again.
    pub date_ms: u64,
}

pub(super) struct Patching {
    order: Order,
    signed: Option<Signed>,
}

struct Signed {
    terms: Terms,
    /// One for each topic, under the highest numbers.
    events: Vec<(u64, Post)>,
    /// Those before this number have been accepted. A peer may never take all at once.
    from: u64,
    is_sent: bool,
    /// It is published only in a ledger of this version or a later one.
    ledger: LedgerVersion,
}

impl Engine {
    pub fn patch(&mut self, order: Order) {
        // That may be the very module that the game lacks.
        self.library.add(&order.module);
        self.patches.push_back(Patching { order, signed: None });
    }

    pub fn refuse_patch(&mut self, id: MoveId, why: String) {
        self.settle_patch(id, Outcome::Illegal(why));
    }

    fn settle_patch(&mut self, id: MoveId, outcome: Outcome) {
        let (json, position) = (Bytes::from_static(b"null"), self.furthest());
        self.feed.push(News::Settled { id, json, outcome, position });
    }

    pub(super) fn conclude_patch(&mut self, serial: u64, outcome: Outcome) {
        let is_it =
            |it: &mut Patching| it.signed.as_ref().is_some_and(|it| it.terms.serial == serial);
        if let Some(patching) = self.patches.pop_front_if(is_it) {
            self.settle_patch(patching.order.id, outcome);
        }
    }

    pub(super) fn is_about_to_sign(&self) -> bool {
        self.patches.front().is_some_and(|it| it.signed.is_none())
    }

    pub(super) fn review_patches(&mut self, has_caught_up: bool) {
        let is_stuck = matches!(&self.mode, Mode::Stuck(it) if it.ahead != Ahead::Sought && !matches!(it.cause, Cause::Lacks(id) if self.library.has(id)));
        match self.patches.front().map(|it| it.signed.as_ref().map(|it| it.terms)) {
            Some(Some(terms)) => {
                // A snapshot may have taken the game past it, or another activation may have come first.
                if let Some(head) =
                    self.replica().map(|it| &it.head).filter(|it| it.activation >= terms.serial)
                {
                    let other =
                        || Outcome::Illegal("the world has gone on with another module".into());
                    let outcome =
                        if head.module == terms.module { Outcome::Taken } else { other() };
                    self.conclude_patch(terms.serial, outcome);
                }
            }
            Some(None) if self.sender.is_some() || (is_stuck && has_caught_up) => {
                let order = self.patches.pop_front().expect("it was just seen").order;
                match self.sign(&order) {
                    Ok(signed) => self.patches.push_front(Patching { order, signed: Some(signed) }),
                    Err(why) => self.refuse_patch(order.id, why),
                }
            }
            _ => {}
        }
    }

    fn sign(&mut self, order: &Order) -> Result<Signed, String> {
        let module = self.library.add(&order.module);
        let (last, base) = self.base(order.rescue)?;
        let terms =
            Terms { serial: order.date_ms.max(last.saturating_add(1)), module: module.0, base };
        let words = |halt| match halt {
            Halt::Needs(id) => {
                format!("this game lacks the module {id}, so it cannot try the migration")
            }
            Halt::Stuck(words) => words,
        };
        let manifest = self.library.get(module).map_err(words)?.module().manifest().clone();
        let (mut topics, ledger) = (topics_of(&manifest)?, self.least_ledger(manifest.abi));
        self.try_out(terms, module).map_err(words)??;
        // A batch stops at its first failure, so an activation is settled only once every topic has had it.
        topics.sort_by_key(|it| *it == self.topic);
        let payload = terms.sign(&self.desk.player.world, &order.owner);
        let numbers = UNNUMBERED - topics.len() as u64..;
        let posts = topics.into_iter().map(|topic| Post { topic, payload: payload.clone() });
        let events = posts.zip(numbers).map(|(post, number)| (number, post)).collect();
        Ok(Signed { terms, events, from: 0, is_sent: false, ledger })
    }

    /// A peer that knows only ABI 1 would refuse a later module and play on, so the ledger must have stopped it first.
    /// Where there are no rules yet, it has nothing to play on with, and a stored game holds the ledger back.
    fn least_ledger(&self, abi: u32) -> LedgerVersion {
        let is_first = matches!(&self.mode, Mode::Stuck(it) if it.cause == Cause::NoRules);
        if abi >= 2 && !is_first { LedgerVersion::V4 } else { LedgerVersion(0) }
    }

    /// The last serial number, and where an activation must take effect if not at its own position.
    fn base(&self, rescue: bool) -> Result<(u64, Option<Base>), String> {
        let (stuck, clock) = match (&self.mode, &self.held) {
            (Mode::Stuck(it), Held::Game(game)) if !matches!(it.cause, Cause::Differs(_)) => {
                (it, game.clock)
            }
            (Mode::Stuck(stuck), _) => (stuck, self.origin),
            (_, Held::Game(game)) if !rescue => return Ok((game.activation(), None)),
            _ => return Err(NOT_STUCK.into()),
        };
        // A base before an agreed snapshot would throw that state away.
        if let Ahead::Missing(agreed) | Ahead::Held(agreed) = stuck.ahead
            && (stuck.cause == Cause::NoRules || clock.position.0 == 0)
        {
            return Err(format!(
                "the world has agreed on a snapshot at position {agreed}, and this game has not got that far. Start a \
                peer that holds that snapshot, and activate there or here again"
            ));
        }
        let native = if let Held::Origin(Some(bytes)) = &self.held {
            Some(blake3::hash(bytes).into())
        } else {
            None
        };
        // If the founding's module has failed to start, no game has given any outcome.
        let has_never_started = native.is_none() && self.desk.player.world.module().is_some();
        let replays = rescue || (stuck.cause == Cause::NoRules && has_never_started);
        if !replays && (stuck.cause != Cause::NoRules || stuck.has_moves) {
            return Err(match stuck.cause {
                Cause::NoRules => UNCOVERED.into(),
                Cause::Lacks(id) => format!(
                    "activate the module {id} first, if you have its file. Without it {STUCK}"
                ),
                Cause::Machine => format!(
                    "mend this machine and restart its peer, or activate at another. Here {STUCK}"
                ),
                Cause::Differs(_) => STUCK.into(),
            });
        }
        Ok((
            stuck.serial,
            Some(Base { position: clock.position, time_ms: clock.time_ms, native, replays }),
        ))
    }

    /// Runs the start or the migration on a copy, for every topic.
    fn try_out(&mut self, terms: Terms, module: ModuleId) -> Result<Result<(), String>, Halt> {
        let (desk, mut notes) = (Arc::clone(&self.desk), Vec::new());
        let stage = &mut Stage {
            world: &desk.player.world,
            topic: None,
            library: &mut self.library,
            notes: &mut notes,
        };
        match &self.held {
            Held::Origin(native) => {
                return Ok(Game::begin(stage, module, native.as_ref(), None)?.map(drop));
            }
            _ if terms.base.is_some_and(|it| it.position.0 == 0) => {
                return Ok(Game::begin(stage, module, None, None)?.map(drop));
            }
            Held::Game(game) => game.clone().activate(stage, terms)?,
        }
        let refusal = notes.into_iter().find_map(|it| match it {
            Note::Activated(_, Outcome::Illegal(why)) => Some(why),
            _ => None,
        });
        Ok(refusal.map_or(Ok(()), Err))
    }

    pub(super) fn send_patch(&mut self, link: &mut dyn Link) {
        // A recovery may take the ledger back, so this is asked whenever the events are due.
        let is_early = |it: &mut Patching| {
            it.signed.as_ref().is_some_and(|it| !it.is_sent && link.ledger_version() < it.ledger)
        };
        if let Some(Patching { order, .. }) = self.patches.pop_front_if(is_early) {
            self.refuse_patch(order.id, OLD_LEDGER.into());
        }
        // Otherwise this peer's crash would leave every game waiting for the module.
        if let Some(Patching { signed: Some(signed), order }) = self.patches.front_mut()
            && !signed.is_sent
            && link.has_spread(&order.owner, ModuleId(signed.terms.module))
        {
            signed.is_sent = true;
            link.publish(signed.events.iter().filter(|it| it.0 >= signed.from).cloned().collect());
        }
    }

    /// The events with these numbers may not have been accepted.
    pub(super) fn send_patch_again(&mut self, numbers: &[u64]) {
        for signed in self.patches.iter_mut().flat_map(|it| &mut it.signed) {
            let first = signed.events.iter().map(|it| it.0).find(|it| numbers.contains(it));
            (signed.from, signed.is_sent) = (first.unwrap_or(signed.from), false);
        }
    }

    /// A recovery may have given up events that were accepted.
    pub(super) fn send_whole_patch_again(&mut self) {
        for signed in self.patches.iter_mut().flat_map(|it| &mut it.signed) {
            (signed.from, signed.is_sent) = (0, false);
        }
    }
}
