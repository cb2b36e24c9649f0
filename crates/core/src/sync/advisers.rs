//! Choosing a checkpoint that signatures prove, when too few witnesses name one.
//!
//! An *adviser* is any peer that answers, and that was named to this one or is on its roster. Each advises a start, and
//! is asked about the earliest that is proved. [The rule](super::rule) says when that is believed.

use std::time::Duration;

use crate::chain::ledger::Ledger;
use crate::sync::bootstrap::Bootstrap;
use crate::sync::descents::Descents;
use crate::sync::rule::{Backing, Grounds, HEAD_START, Rule, Words};
use crate::types::{CheckpointId, Contact, PeerId, Round, Time};
use crate::wire::{Message, Object};

/// How many are asked that nobody has named.
const MAX_UNNAMED: usize = 4;
/// How many of the checkpoints that one has named are remembered.
const MAX_NAMED: usize = 8;
/// A replay of a long history is slow, so it turns to the founding only after this long with no proof. A guess.
pub(super) const BEFORE_FOUNDING: Duration = Duration::from_secs(5);
/// A skip loses events. Lasting contacts, and members while few have answered, have the first of these to answer.
/// Advisers that do not say that they lack the next round have the second to serve it, unless they are a few whom nobody named.
const BEFORE_LOSS: (Duration, Duration) = (Duration::from_secs(20), Duration::from_secs(60));
/// One that has named nothing, and then answers nothing for this long, has gone. It is called at least every 3 s.
const GONE: Duration = Duration::from_secs(4);
/// One that has been silent for this long no longer objects by failing to name a checkpoint.
const OBJECTION_LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Advisers {
    /// The round after the peer's head, if it has a history.
    next: Option<Round>,
    /// The first round that a leap may end at, if the advice is for one.
    leap: Option<Round>,
    /// The checkpoint that its player gave, if that is of use.
    given: Option<CheckpointId>,
    /// Most of those that had answered at some time lacked that.
    was_lacked: bool,
    all: Vec<Adviser>,
    /// Those that went before they gave any advice. Each counts again once it is heard.
    gone: Vec<PeerId>,
    /// With fewer than this, others may yet answer that have the next round.
    enough: usize,
    /// When the first of them answered, or when one that has gone last did.
    since: Option<Time>,
    /// The checkpoint to skip to, and whether that could not be fetched.
    pub choice: Option<(CheckpointId, bool)>,
    /// Why that is believed.
    pub grounds: Grounds,
}

struct Adviser {
    contact: Contact,
    /// The head that it has claimed.
    head: Round,
    /// It lacks what it advised before this round.
    least: Round,
    /// What it has named, the latest first, and whether that was its advice.
    named: Vec<(CheckpointId, bool)>,
    lacks_next: bool,
    has_given: Option<bool>,
    /// How often its advice could not be fetched.
    failures: u32,
    heard: Time,
}

impl Adviser {
    fn has_named(&self, id: CheckpointId) -> bool {
        self.named.iter().any(|it| it.0 == id)
    }
}

impl Advisers {
    pub fn new(head: Option<Round>, given: Option<CheckpointId>) -> Self {
        let given = given.filter(|it| Some(it.round) > head);
        Self { next: head.map(|it| it + 1), given, ..Self::default() }
    }

    /// Those for a leap to this round or later. That loses no event, so they need not lack any.
    pub fn for_leap(least: Round) -> Self {
        Self { leap: Some(least), ..Self::default() }
    }

    /// All that they have advised, proved or not.
    pub fn advice(&self) -> impl Iterator<Item = CheckpointId> {
        self.all.iter().flat_map(|it| &it.named).filter(|it| it.1).map(|it| it.0)
    }

    /// The player's checkpoint, if most of them lack it and none says that it has it. In a large world there is
    /// always another stranger to try. One that has only just answered changes nothing until it says that it has it.
    pub fn lacked(&self) -> Option<CheckpointId> {
        self.given.filter(|_| self.was_lacked && self.saying_of_given(true) == 0)
    }

    fn saying_of_given(&self, has: bool) -> usize {
        self.all.iter().filter(|it| it.has_given == Some(has)).count()
    }

    pub fn ask_about_given(&self) -> impl Iterator<Item = (Contact, Message)> {
        let unasked = self.all.iter().filter(|it| it.has_given.is_none());
        unasked.filter_map(|it| {
            Some((it.contact, Message::Fetch(Object::Checkpoint(self.given?.round, 0), 0, 1)))
        })
    }

    /// Takes on those who have answered. Call this from the start, so that the time for objections runs.
    pub fn enlist(&mut self, now: Time, rule: Rule, own: Option<&Ledger>, way: &Bootstrap) {
        self.enough = own.map_or(0, |it| it.members().saturating_sub(1).min(MAX_UNNAMED));
        for &(contact, head) in way.answers.iter().filter(|it| Some(it.1) >= self.next) {
            if self.gone.contains(&contact.id) {
                continue;
            }
            let unnamed = self.all.iter().filter(|it| !rule.roots.names(it.contact.id)).count();
            let is_known = own.is_some_and(|it| it.roster.address(contact.id).is_some());
            if let Some(known) = self.all.iter_mut().find(|it| it.contact.id == contact.id) {
                (known.contact, known.head) = (contact, head);
            } else if rule.roots.names(contact.id) || (is_known && unnamed < MAX_UNNAMED) {
                let (least, lacks_next) =
                    (self.next.or(self.leap).unwrap_or_default(), self.next.is_none());
                self.all.push(Adviser {
                    contact,
                    head,
                    least,
                    named: Vec::new(),
                    lacks_next,
                    has_given: None,
                    failures: 0,
                    heard: now,
                });
                self.since.get_or_insert(now);
            }
        }
        if self.next.is_none() {
            self.forget_the_gone(now);
        }
    }

    /// One that has gone would seem to object for ever. It gets as long to come back as one that never answered.
    fn forget_the_gone(&mut self, now: Time) {
        let is_gone = |it: &mut Adviser| {
            it.named.is_empty() && it.failures == 0 && now.since(it.heard) > GONE
        };
        for it in Vec::from_iter(self.all.extract_if(.., is_gone)) {
            self.gone.push(it.contact.id);
            self.since = self.since.max(Some(it.heard));
            self.count_lacking();
        }
    }

    fn count_lacking(&mut self) {
        self.was_lacked |= 2 * self.saying_of_given(false) > self.all.len();
    }

    /// A peer has shown that it runs.
    pub fn on_heard(&mut self, now: Time, from: PeerId) {
        self.gone.retain(|&it| it != from);
        self.all.iter_mut().filter(|it| it.contact.id == from).for_each(|it| it.heard = now);
    }

    pub fn on_message(&mut self, from: PeerId, message: &Message) {
        let Some(adviser) = self.all.iter_mut().find(|it| it.contact.id == from) else { return };
        let next = self.next.map(|it| Object::Sets(it, 1));
        if let Some(given) = self.given {
            let object = Object::Checkpoint(given.round, 0);
            match message {
                Message::Missing(it) if *it == object => adviser.has_given = Some(false),
                Message::Chunk(it) if it.object == object => {
                    adviser.has_given = Some(given.hash.starts_with(&it.version))
                }
                _ => {}
            }
        }
        match *message {
            Message::Checkpoint(_, id)
                if Some(id) == self.given && adviser.has_given == Some(false) =>
            {
                adviser.least = adviser.least.max(id.round + 1)
            }
            Message::Checkpoint(asked, id) if id.round >= adviser.least => {
                let entry = (id, asked == adviser.least);
                adviser.named.retain(|&it| it != entry);
                adviser.named.insert(0, entry);
                adviser.named.truncate(MAX_NAMED);
            }
            Message::Missing(Object::Checkpoint(round, _))
                if adviser.named.iter().any(|it| it.1 && it.0.round == round) =>
            {
                adviser.least = round + 1;
                adviser.named.iter_mut().for_each(|it| it.1 &= it.0.round > round);
            }
            Message::Missing(object) if Some(object) == next => adviser.lacks_next = true,
            Message::Chunk(ref it) if Some(it.object) == next => adviser.lacks_next = false,
            _ => {}
        }
        self.count_lacking();
    }

    pub fn on_unserved(&mut self, id: CheckpointId) {
        self.choice.iter_mut().for_each(|(choice, is_gone)| *is_gone |= *choice == id);
        for adviser in self.all.iter_mut().filter(|it| it.named.contains(&(id, true))) {
            adviser.failures += 1;
            adviser.named.clear();
        }
    }

    /// Makes a choice if the rule allows one. Returns what to ask of whom, which the caller repeats while it is listed.
    pub fn consult(
        &mut self,
        now: Time,
        rule: Rule,
        descents: &Descents,
    ) -> Vec<(Contact, Message)> {
        let (waited, best) = (now.since(self.since.unwrap_or(now)), descents.best());
        // Where trustees have signed two ways, those who speak for the ticket can say which is true.
        let descent = |it: &Adviser| {
            best.or(descents.of(it.contact.id).filter(|_| rule.speak_for_ticket(&[it.contact.id])))
        };
        let is_first = |id| rule.origin.is_some_and(|it| it.begins_with(id));
        // A checkpoint with no mark says which history the player means, and the founding does not.
        let only_root = self.given.filter(|_| self.next.is_none() && rule.roots.mark.is_none());
        let advice = self.all.iter().filter(|it| it.lacks_next).filter_map(|it| {
            let is_proved =
                |id| is_first(id) || descent(it).is_some_and(|it| it.checkpoints().contains(&id));
            only_root.is_none_or(is_proved).then_some(())?;
            let &(id, _) = it.named.iter().find(|&&(id, is_advice)| is_advice && is_proved(id))?;
            Some((it.failures, id))
        });
        let candidate = advice.min_by_key(|&(failures, id)| (failures, id.round)).map(|it| it.1);
        if let Some(id) = candidate {
            let mut words = Words { waited, ..Words::default() };
            for it in self.all.iter().filter(|it| it.head >= id.round || it.has_named(id)) {
                let side =
                    if it.has_named(id) && it.lacks_next { &mut words.yes } else { &mut words.no };
                side.push(it.contact.id);
                if it.has_named(id) || now.since(it.heard) > OBJECTION_LIFE {
                    words.unsure.push(it.contact.id);
                }
            }
            let backing = Backing {
                descent: best,
                way: best,
                council: None,
                unrivalled: descents.settled(now),
            };
            // The world's file names the first checkpoint, and what follows that is vetted.
            let of_first = (is_first(id) && waited >= HEAD_START).then_some(Grounds::Witnesses);
            if let Some(grounds) = of_first.or(rule.believes(&words, backing))
                && waited >= self.wait_for_rounds(rule)
            {
                (self.choice, self.grounds) = (Some((id, false)), grounds);
            }
        }
        let turns_to_founding =
            self.next.or(self.leap).is_none() && rule.origin.is_some() && waited > BEFORE_FOUNDING;
        let unproved = if turns_to_founding { Round(0) } else { Round(u64::MAX) };
        let ask = if self.leap.is_some() { Message::AskLeap } else { Message::AskCheckpoint };
        let mut questions = Vec::new();
        for it in &self.all {
            let most =
                descent(it).and_then(|it| it.checkpoints().last()).map_or(unproved, |it| it.round);
            let check = candidate.filter(|&id| !it.has_named(id));
            let all = [
                (it.least <= most).then_some(ask(it.least, most)),
                check.map(|id| Message::AskCheckpoint(id.round, id.round)),
                self.next
                    .filter(|_| !it.lacks_next)
                    .map(|it| Message::Fetch(Object::Sets(it, 1), 0, 1)),
            ];
            questions.extend(all.into_iter().flatten().map(|question| (it.contact, question)));
        }
        questions
    }

    /// How long a member waits for the rounds that a skip would lose.
    fn wait_for_rounds(&self, rule: Rule) -> Duration {
        let mut able = self.all.iter().filter(|it| !it.lacks_next);
        match self.next {
            None => Duration::ZERO,
            _ if 2 * able.clone().count() >= self.all.len()
                || able.any(|it| rule.roots.names(it.contact.id)) =>
            {
                BEFORE_LOSS.1
            }
            _ if !rule.roots.lasting_contacts.is_empty() || self.all.len() < self.enough => {
                BEFORE_LOSS.0
            }
            _ => Duration::ZERO,
        }
    }
}
