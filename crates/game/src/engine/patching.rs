//! The owner's side of an activation: trying it on a copy, signing it, and sending it until it is seen.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use murmuration_chain::types::{BlobOffer, HistoryId, LedgerVersion, Position, Post};

use super::stuck::{Cause, UNCOVERED};
use super::{Ahead, Engine, Held, Link, Mode};
use crate::game::topics_of;
use crate::library::Halt;
use crate::mandate::{self, Authority, PARTLY_TAKEN, Warrant};
use crate::player::UNNUMBERED;
use crate::replica::{Replica, Stage};
use crate::terms::{Base, Terms};
use crate::trial::{self, Subject};
use crate::{MoveId, News, Outcome};

const NOT_STUCK: &str = "this game is not stuck, so activate without `rescue`";
const STUCK: &str = "this game is stuck, and would never reach the activation. Activate with `rescue`, to have every \
    game play all later moves again on the new rules";
const OLD_LEDGER: &str = "this module is built for ABI 2, which needs ledger version 4, so that no peer of an earlier \
    release plays on by the old rules. Update the world's peers, and activate it once `murmuration status` shows that \
    version. Until then, build patches with the earlier release";
const OUTDATED: &str = "the game has changed since the owner signed this, so activate again";
/// An outcome lists so many topics of either kind.
const MOST_LISTED: usize = 50;

/// What the owner has asked for. Its peer has the module on the disk.
pub(crate) struct Order {
    pub id: MoveId,
    pub authority: Authority,
    pub module: Bytes,
    pub rescue: bool,
    /// The names of the harms that the trial is to let pass.
    pub accepted: Vec<String>,
    /// The date in milliseconds. The serial number is no less, so that a recovery frees none to be used again.
    pub date_ms: u64,
}

pub(super) struct Patching {
    order: Order,
    signed: Option<Signed>,
}

struct Signed {
    terms: Terms,
    /// The only one in which it counts.
    history: Option<HistoryId>,
    /// A draft has none, and no events.
    offer: Option<BlobOffer>,
    /// One for each topic, under the highest numbers.
    events: Vec<(u64, Post)>,
    /// Those before this number have been accepted. A peer may never take all at once.
    from: u64,
    is_sent: bool,
    /// It is not published in a ledger of these versions.
    ledger: Range<LedgerVersion>,
    /// Why a topic has refused it.
    refusal: Option<String>,
    /// What came of it and where, while some of its events have yet to be accepted.
    end: Option<(Outcome, Position)>,
}

fn list(replicas: &[&Arc<Replica>]) -> String {
    let topics = replicas.iter().flat_map(|it| &it.topic).map(ToString::to_string);
    let more = replicas.len().checked_sub(MOST_LISTED + 1).map(|it| format!("{} more", it + 1));
    Vec::from_iter(topics.take(MOST_LISTED).chain(more)).join(", ")
}

impl Engine {
    pub fn patch(&mut self, order: Order) {
        // That may be the very module that the game lacks.
        self.library.add(&order.module);
        self.patches.push_back(Patching { order, signed: None });
    }

    pub fn refuse_patch(&mut self, id: MoveId, why: String) {
        self.settle_patch(id, (Outcome::Illegal(why), self.furthest()));
    }

    fn settle_patch(&mut self, id: MoveId, (outcome, position): (Outcome, Position)) {
        let json = Bytes::from_static(b"null");
        self.feed.push(News::Settled { id, json, outcome, position });
    }

    /// One topic has had an activation, or a rescue has made no game. It is settled once no topic is left.
    pub(super) fn conclude_patch(&mut self, serial: u64, outcome: Outcome) {
        let position = self.furthest();
        let signed = self.patches.front_mut().and_then(|it| it.signed.as_mut());
        let Some(signed) = signed.filter(|it| it.terms.serial == serial && it.end.is_none()) else {
            return;
        };
        if let Outcome::Illegal(why) = outcome {
            signed.refusal = Some(why);
        }
        let replicas = if let Held::Game(game) = &self.held { &game.replicas[..] } else { &[] };
        let has_had = |it: &&Arc<Replica>| it.head.activation >= serial;
        if (1..replicas.len()).contains(&replicas.iter().filter(has_had).count()) {
            return;
        }
        let (taken, kept): (Vec<_>, Vec<_>) =
            replicas.iter().partition(|it| has_had(it) && it.module() == signed.terms.module());
        // A module that runs already may fail to migrate, too.
        let why = signed.refusal.take();
        let other = || "the world has gone on with another module".into();
        let outcome = match (taken.is_empty(), kept.is_empty()) {
            (false, true) => why.map_or(Outcome::Taken, Outcome::Illegal),
            (true, _) => Outcome::Illegal(why.unwrap_or_else(other)),
            (false, false) => Outcome::Illegal(format!(
                "{PARTLY_TAKEN}: {}. These keep their rules until it is activated again: {} ({})",
                list(&taken),
                list(&kept),
                why.as_deref().unwrap_or("the migration failed there")
            )),
        };
        // A rescue's first event takes effect in all of a member's topics, but a client sees only that of its own.
        if signed.terms.base.is_some() && (signed.is_sent || signed.from > 0) {
            return signed.end = Some((outcome, position));
        }
        let id = self.patches.pop_front().expect("it was just seen").order.id;
        self.settle_patch(id, (outcome, position));
    }

    pub(super) fn is_about_to_sign(&self) -> bool {
        self.patches.front().is_some_and(|it| it.signed.is_none())
    }

    pub(super) fn review_patches(&mut self, has_caught_up: bool) {
        let is_stuck = matches!(&self.mode, Mode::Stuck(it) if it.ahead != Ahead::Sought && !matches!(it.cause, Cause::Lacks(id) if self.library.has(id)));
        let is_level = self.sender.is_some() || (is_stuck && has_caught_up);
        match self.patches.front().map(|it| it.signed.as_ref().map(|it| it.terms)) {
            // A snapshot may have taken the game past it, or another activation may have come first.
            Some(Some(terms))
                if self.replica().is_some_and(|it| it.head.activation >= terms.serial) =>
            {
                self.conclude_patch(terms.serial, Outcome::Taken)
            }
            Some(Some(_)) if is_level && self.is_patch_void() => self.patches[0].signed = None,
            Some(None) if is_level => {
                let order = self.patches.pop_front().expect("it was just seen").order;
                match self.sign(&order) {
                    Ok(signed) => self.patches.push_front(Patching { order, signed: Some(signed) }),
                    Err(why) => self.refuse_patch(order.id, why),
                }
            }
            _ => {}
        }
    }

    /// Whether the game has had all that stands of the history for which the first patch was signed.
    fn is_patch_void(&self) -> bool {
        let signed = self.patches.front().and_then(|it| it.signed.as_ref());
        let history = signed.filter(|it| it.end.is_none()).and_then(|it| it.history);
        history
            .zip(self.recoveries.last())
            .is_some_and(|(own, last)| own < last.history && last.position <= self.furthest())
    }

    fn sign(&mut self, order: &Order) -> Result<Signed, String> {
        let module = self.library.add(&order.module);
        let (last, base) = self.base(order.rescue)?;
        let (desk, serial) = (Arc::clone(&self.desk), order.date_ms.max(last.saturating_add(1)));
        let terms = match &order.authority {
            Authority::Signed(warrant) => warrant
                .terms(&desk.player.world)
                .filter(|it| it.serial > last && it.base == base)
                .ok_or(OUTDATED)?,
            _ => Terms { serial, module: module.0, base },
        };
        let words = |halt| match halt {
            Halt::Needs(id) => {
                format!("this game lacks the module {id}, so it cannot try the migration")
            }
            Halt::Stuck(words) => words,
        };
        let manifest = self.library.get(module).map_err(words)?.module().manifest().clone();
        let (mut topics, ledger) = (topics_of(&manifest)?, self.barred_ledgers(manifest.abi));
        // Peers of an earlier release must be able to take a module of ABI 1, and they read no history.
        let latest = self.recoveries.last().map(|it| it.history).unwrap_or_default();
        let history = (manifest.abi >= 2).then_some(latest);
        // What comes signed was tried as a draft.
        match &order.authority {
            Authority::Signed(it) if it.history() != history => return Err(OUTDATED.into()),
            Authority::Signed(_) => {}
            _ => self.try_out(terms, &order.accepted).map_err(words)??,
        }
        let warrant = match &order.authority {
            Authority::Key(owner) => Some(Warrant::sign(&desk.player.world, owner, terms, history)),
            Authority::Request(..) => None,
            Authority::Signed(warrant) => Some(warrant.clone()),
        };
        // A batch stops at its first failure, so the owner's own topic comes last.
        topics.sort_by_key(|it| *it == self.topic);
        let numbers = UNNUMBERED - topics.len() as u64..;
        let post = |topic| Some(Post { topic, payload: warrant.as_ref()?.payload.clone() });
        let posts = topics.into_iter().filter_map(post);
        let events = posts.zip(numbers).map(|(post, number)| (number, post)).collect();
        let offer = warrant.map(|it| it.offer);
        Ok(Signed {
            terms,
            history,
            offer,
            events,
            from: 0,
            is_sent: false,
            ledger,
            refusal: None,
            end: None,
        })
    }

    /// A peer that knows only ABI 1 would refuse a later module and play on, so the ledger must have stopped it first.
    /// But a stored game holds the ledger at version 2 until it has its first module.
    fn barred_ledgers(&self, abi: u32) -> Range<LedgerVersion> {
        let is_first = matches!(&self.mode, Mode::Stuck(it) if it.cause == Cause::NoRules);
        let from = if is_first { LedgerVersion::V3 } else { LedgerVersion::V0 };
        from..if abi >= 2 { LedgerVersion::V4 } else { from }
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

    fn try_out(&mut self, terms: Terms, accepted: &[String]) -> Result<Result<(), String>, Halt> {
        let subject = match &self.held {
            Held::Origin(native) => Subject::Origin(native.as_ref()),
            _ if terms.base.is_some_and(|it| it.position.0 == 0) => Subject::Origin(None),
            Held::Game(game) => Subject::Game(game),
        };
        let stage = &mut Stage {
            world: &self.desk.player.world,
            recoveries: &self.recoveries,
            topic: None,
            library: &mut self.library,
            notes: &mut Vec::new(),
        };
        trial::try_out(stage, subject, terms, accepted)
    }

    pub(super) fn send_patch(&mut self, link: &mut dyn Link) {
        // A recovery may take the ledger back, so this is asked whenever the events are due.
        let is_early = |it: &mut Patching| {
            it.signed
                .as_ref()
                .is_some_and(|it| !it.is_sent && it.ledger.contains(&link.ledger_version()))
        };
        if let Some(Patching { order, .. }) = self.patches.pop_front_if(is_early) {
            self.refuse_patch(order.id, OLD_LEDGER.into());
        }
        let is_accepted = |it: &Signed| {
            it.is_sent && !it.events.last().is_some_and(|it| link.is_publishing(it.0))
        };
        let is_over = |it: &mut Patching| {
            it.signed.as_ref().is_some_and(|it| it.end.is_some() && is_accepted(it))
        };
        if let Some(Patching { order, signed: Some(Signed { end: Some(end), .. }) }) =
            self.patches.pop_front_if(is_over)
        {
            self.settle_patch(order.id, end);
        }
        let is_draft = |it: &mut Patching| it.signed.as_ref().is_some_and(|it| it.offer.is_none());
        if let Some(Patching { order, signed: Some(signed) }) = self.patches.pop_front_if(is_draft)
            && let Authority::Request(_, reply) = order.authority
        {
            _ = reply.send(mandate::draft(&self.desk.player.world, signed.terms, signed.history));
        }
        // Otherwise this peer's crash would leave every game waiting for the module.
        if let Some(Patching { signed: Some(signed), .. }) = self.patches.front_mut()
            && !signed.is_sent
            && signed.offer.is_some_and(|it| link.has_spread(it))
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
            (signed.from, signed.is_sent, signed.end) = (0, false, None);
        }
    }
}
