//! Leaping to the checkpoint before the newest sealed snapshot, in place of a long replay.
//!
//! A leap is not needed, so it takes no less than a replay would. The trustees' signatures must prove the checkpoint
//! from the peer's pin, [the rule](crate::sync::rule) must believe it, and it must list the peer's own last one. Until
//! all that holds, the replay goes on. The rounds in between are [fetched afterwards](crate::sync::backfill).

use std::time::Duration;

use super::Catchup;
use crate::chain::ledger::Ledger;
use crate::chain::marks::contradicts;
use crate::net::Net;
use crate::params::WINDOW;
use crate::sync::advisers::Advisers;
use crate::sync::bootstrap::Backoff;
use crate::sync::rule::Grounds;
use crate::types::{CheckpointId, PeerId, Round, Time};
use crate::wire::Message;

/// A peer looks for a leap when it is this many rounds behind.
const FAR_ROUNDS: u64 = 4 * WINDOW;
/// A leap must spare it so many rounds or events. Either takes a game about a second (journal 5600).
const WORTHWHILE: (u64, u64) = (1024, 10_000);
/// It first checks so many rounds. Their votes name its own head, so a log of another history is found out.
const PROVED_ROUNDS: u64 = 2 * WINDOW + 1;
/// It fetches no more than those for the first of these while no adviser has answered, and for the second while a
/// leap is in sight. That outlasts the wait for objections.
const PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(5));

/// Which peers leap.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Leaps {
    #[default]
    Never,
    WhileNew,
    Always,
}

pub(super) struct Leap {
    advisers: Advisers,
    began: Time,
    /// The round that it must have checked before it leaps.
    proved: Round,
    /// An adviser has named a checkpoint that is worth it.
    is_in_sight: bool,
    is_answered: bool,
    /// The same, as of the last review.
    was_answered: bool,
    /// The checkpoint that it is fetching.
    goal: Option<CheckpointId>,
    /// The questions that have been sent since the last pause ended.
    asked: Vec<(PeerId, Message)>,
    backoff: Backoff,
}

impl Leap {
    pub fn on_message(&mut self, now: Time, from: PeerId, message: &Message) {
        self.is_answered |= matches!(message, Message::Checkpoint(..));
        self.advisers.on_heard(now, from);
        self.advisers.on_message(from, message);
    }

    pub fn on_unserved(&mut self, id: CheckpointId) {
        self.advisers.on_unserved(id);
        self.goal = None;
    }

    pub fn is_in_sight(&self) -> bool {
        self.is_in_sight
    }

    /// Why it believes a checkpoint, if that is its goal.
    pub fn grounds(&self, id: CheckpointId) -> Option<Grounds> {
        (self.goal == Some(id)).then_some(self.advisers.grounds)
    }

    /// The last round that is worth fetching for now.
    pub fn horizon(&self, now: Time) -> Option<Round> {
        let waited = now.since(self.began);
        let is_paused =
            (!self.was_answered && waited < PAUSE.0) || (self.is_in_sight && waited < PAUSE.1);
        is_paused.then_some(self.proved)
    }
}

impl Catchup {
    /// Lets it leap while it has never been a member, or always if it `has_game`.
    pub fn allow_leaps(&mut self, has_game: bool) {
        self.leaps = if has_game { Leaps::Always } else { Leaps::WhileNew };
    }

    /// Whether it expects to leap in a moment, so that what its ledger says is about to be out of date.
    pub fn is_about_to_leap(&self, now: Time) -> bool {
        self.leap.as_ref().is_some_and(|it| it.goal.is_some() || it.horizon(now).is_some())
    }

    /// Looks for a leap toward the world's head at `target`. Returns the checkpoint to fetch, once there is one.
    pub(super) fn review_leap(
        &mut self,
        net: &mut Net,
        own: Option<&Ledger>,
        is_new: bool,
        target: Round,
    ) -> Option<CheckpointId> {
        let may_leap = self.leaps == Leaps::Always || (self.leaps == Leaps::WhileNew && is_new);
        let is_far = |own: &&Ledger| target.since(own.head) >= FAR_ROUNDS;
        let earlier = self.leap.take();
        let own = own.filter(|_| may_leap && self.skip.is_none()).filter(is_far)?;
        let mut leap = earlier.unwrap_or_else(|| {
            let (is_in_sight, is_answered, was_answered, goal, asked, backoff) = Default::default();
            let (advisers, proved) = (Advisers::for_leap(own.head + 1), own.head + PROVED_ROUNDS);
            Leap {
                advisers,
                began: net.now,
                proved,
                is_in_sight,
                is_answered,
                was_answered,
                goal,
                asked,
                backoff,
            }
        });
        let tip = self.vetting.tip(own);
        let is_worthwhile = |id: &CheckpointId| {
            id.round > tip.head.max(leap.proved)
                && (id.round.since(tip.head) >= WORTHWHILE.0
                    || id.position.since(tip.position) >= WORTHWHILE.1)
        };
        let rule = self.rule(is_new);
        leap.advisers.enlist(net.now, rule, Some(own), &self.bootstrap);
        leap.is_in_sight =
            leap.goal.is_some() || leap.advisers.advice().any(|it| is_worthwhile(&it));
        leap.was_answered = leap.is_answered;
        if leap.goal.is_none_or(|it| it.round <= own.head) {
            if leap.backoff.is_due(net.now) {
                leap.asked.clear();
            }
            for (to, message) in leap.advisers.consult(net.now, rule, &self.descents) {
                let question = (to.id, message);
                if !leap.asked.contains(&question) && leap.asked.len() < u8::MAX.into() {
                    net.ask(self.bootstrap.route(to.id).unwrap_or(to), question.1.clone());
                    leap.asked.push(question);
                }
            }
            let believed = leap.advisers.choice.take().filter(|it| !it.1).map(|it| it.0);
            leap.goal = believed.filter(|it| is_worthwhile(it) && tip.head >= leap.proved);
        }
        self.leap.insert(leap).goal
    }

    /// A checkpoint has come. Returns false if it was a leap's and does not follow from the peer's `own` ledger.
    /// Only a replay can then tell which is false.
    pub(super) fn land(&mut self, id: CheckpointId, ledger: &Ledger, own: Option<&Ledger>) -> bool {
        let is_leap = self.leap.as_ref().is_some_and(|it| it.goal == Some(id));
        let is_refused = is_leap && own.is_some_and(|own| contradicts(ledger, own));
        if is_refused {
            self.leaps = Leaps::Never;
        } else {
            self.doubt_unless_witnessed(id);
            if is_leap {
                self.skipped.holder = self.rounds.last_server.or(self.fetcher.supplier);
            } else {
                self.skipped.of_necessity = id.position;
            }
        }
        self.leap = None;
        !is_refused
    }
}
