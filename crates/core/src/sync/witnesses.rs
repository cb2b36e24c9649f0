//! The search for a checkpoint to believe: putting the questions of [`trust`](super::trust) to witnesses.
//!
//! Three inquiries run side by side, so that none that is stuck holds up another:
//!
//! - The *main* one follows the peer's roots.
//! - A *second* asks the same witnesses from the start. Its checkpoint is taken only if it is no later than
//!   the main one's, so it loses no more events. That helps when the player's checkpoint lies past events
//!   that are retained, and when a recovery has given up the one that was believed. A newcomer takes a later
//!   one too, once its ticket's is gone.
//! - If those are slow, [advisers](super::advisers) are asked for a checkpoint that signatures prove.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::chain::ledger::Ledger;
use crate::net::Net;
use crate::sync::advisers::{Advisers, BEFORE_FOUNDING};
use crate::sync::bootstrap::{Backoff, Bootstrap};
use crate::sync::descents::Descents;
use crate::sync::rule::{Grounds, HEAD_START, Rule};
use crate::sync::trust::{Inquiry, Origin, Roots};
use crate::types::codec::{pack, prefix};
use crate::types::{Cause, CheckpointId, Contact, Hash, PeerId, Round, Signature, Time};
use crate::wire::{Message, Object, Question};

/// A peer says that it lacks a root once its witnesses have had this long to answer.
const PATIENCE: Duration = Duration::from_secs(2);
/// The second inquiry starts again this often while it brings nothing.
const SECOND_LIFE: Duration = Duration::from_secs(10);
/// A witness that has named nothing for this long is reported as silent, whatever it said before.
const SILENCE: Duration = Duration::from_secs(10);
/// Bounds the questions that a witness can cause in one pause, by changing its advice.
const MAX_QUESTIONS: usize = 256;

/// It lasts until the peer's head moves.
pub(super) struct Search {
    pub head: Option<Round>,
    pub began: Time,
    is_new: bool,
    origin: Option<Origin>,
    main: Inquiry,
    /// With the time at which it began.
    second: Option<(Inquiry, Time)>,
    advisers: Advisers,
    /// It has turned to those.
    pub wants_proof: bool,
    /// A far peer that has the player's checkpoint has had time to say so.
    is_past_head_start: bool,
    /// The nonces are made from this, so that no carrier can make one for a question of its own.
    secret: u64,
    /// The questions that have been sent since the last pause ended.
    asked: Vec<(PeerId, Message)>,
    backoff: Backoff,
    /// When it last asked, and what that time was when each witness last named a checkpoint.
    asked_at: Time,
    heard: BTreeMap<PeerId, Time>,
    /// How many checkpoints could not be fetched.
    failures: usize,
}

impl Search {
    pub fn new(
        net: &mut Net,
        (roots, origin): (&Roots, Option<Origin>),
        is_new: bool,
        head: Option<Round>,
    ) -> Self {
        let (main, secret) = (Inquiry::new(roots, is_new, head), net.rng.u64(..));
        let (second, wants_proof, asked, backoff, failures) = Default::default();
        let mut search = Self {
            head,
            began: net.now,
            is_new,
            origin,
            main,
            second,
            advisers: Advisers::new(head, roots.checkpoint),
            wants_proof,
            is_past_head_start: false,
            secret,
            asked,
            backoff,
            asked_at: net.now,
            heard: BTreeMap::new(),
            failures,
        };
        search.begin_main(roots);
        search
    }

    fn begin_main(&mut self, roots: &Roots) {
        self.main = match self.doubted(roots) {
            Some(_) => Inquiry::among(self.witnesses(roots).iter().map(|it| it.id), self.head),
            None => Inquiry::new(roots, self.is_new, self.head),
        };
    }

    /// The peer's only contact, if the word of that alone will not do.
    fn doubted(&self, roots: &Roots) -> Option<Contact> {
        let founder = self.origin?.founder;
        roots.lone_contact(self.is_new).filter(|it| Some(it.id) != founder)
    }

    fn witnesses(&self, roots: &Roots) -> Vec<Contact> {
        match self.origin.zip(self.doubted(roots)) {
            Some((origin, contact)) => origin.witnesses(contact),
            None => roots.witnesses(self.is_new).to_vec(),
        }
    }

    /// Each checkpoint that it may skip to, and whether that could not be fetched.
    fn choices(&self) -> impl Iterator<Item = (CheckpointId, bool)> + Clone {
        let choice = |it: &Inquiry| Some((it.believed?, it.is_unavailable));
        let advised = self.second.as_ref().and_then(|it| choice(&it.0));
        // A peer with no history loses no event by starting later than its ticket.
        let is_fresh_start = self.head.is_none() && self.is_past_head_start && advised.is_some();
        let lacked =
            self.advisers.lacked().filter(|_| is_fresh_start || self.advisers.choice.is_some());
        let main = choice(&self.main).map(|(id, is_gone)| (id, is_gone || Some(id) == lacked));
        let second = advised.filter(|&(id, _)| {
            main.is_some_and(|(other, is_gone)| match is_gone {
                true if is_fresh_start && Some(other) == lacked => id != other,
                true => id.round <= other.round && id != other,
                false if self.head.is_none() && self.failures == 0 => false,
                false => id.position < other.position,
            })
        });
        [main, second, self.advisers.choice].into_iter().flatten()
    }

    /// The checkpoint that loses the fewest events. If none could be fetched, each has its turn.
    pub fn believed(&self) -> Option<CheckpointId> {
        let available = self.choices().filter(|&(_, is_gone)| !is_gone);
        let best = available.min_by_key(|(id, _)| id.position);
        best.or_else(|| self.choices().cycle().nth(self.failures % 60)).map(|(id, _)| id)
    }

    /// Why it believes a checkpoint.
    pub fn grounds(&self, roots: &Roots, id: CheckpointId) -> Grounds {
        match Some(id) {
            // All histories of a world begin alike.
            _ if id.round == Round(0) => Grounds::Witnesses,
            id if self.second.iter().any(|it| it.0.believed == id) => Grounds::Witnesses,
            id if id == roots.checkpoint => Grounds::Roots,
            id if id == self.main.believed => Grounds::Witnesses,
            _ => self.advisers.grounds.max(Grounds::Roots),
        }
    }

    /// Whether witnesses are being asked for a checkpoint that may be earlier than the main one.
    pub fn awaits_advice(&self) -> bool {
        self.second.iter().any(|it| it.0.believed.is_none())
            || (self.wants_proof && self.second.is_none() && self.advisers.choice.is_none())
    }

    /// A checkpoint could not be fetched, so the witnesses are asked for a later one.
    pub fn on_unserved(&mut self, id: CheckpointId) {
        self.failures += 1;
        self.advisers.on_unserved(id);
        for inquiry in self.second.iter_mut().map(|it| &mut it.0).chain([&mut self.main]) {
            inquiry.is_unavailable |= inquiry.believed == Some(id);
        }
    }

    /// The owner has given a checkpoint up. The witnesses are asked afresh, as they may have been told since.
    pub fn on_refused(&mut self, roots: &Roots, id: CheckpointId) {
        if self.main.believed == Some(id) {
            self.begin_main(roots);
        }
        self.on_unserved(id);
    }

    /// Why it cannot skip, and what the player can do, if that is so.
    pub fn obstacle(&self, now: Time, roots: &Roots) -> Option<Cause> {
        let is_doubted = self.doubted(roots).is_some();
        let patience = if is_doubted { BEFORE_FOUNDING + PATIENCE } else { PATIENCE };
        if now.since(self.began) <= patience || self.choices().any(|(_, is_gone)| !is_gone) {
            return None;
        }
        let answers = |id| self.heard.get(&id).is_some_and(|&then| now.since(then) < SILENCE);
        // Any contact may have advised the first checkpoint, although nobody has it.
        let is_sound = |it: &(CheckpointId, bool)| !is_doubted || it.0.round > Round(0);
        Some(match self.choices().find(is_sound) {
            Some((id, _)) if roots.checkpoint == Some(id) => Cause::GivenCheckpointGone,
            Some(_) => Cause::CheckpointNotServed,
            None if is_doubted => Cause::LoneContact,
            None if roots.witnesses(self.is_new).is_empty() => Cause::NoRoot,
            None => match (roots.lasting_contacts.is_empty(), self.main.has_heard_most(answers)) {
                (false, true) => Cause::LastingContactsDisagree,
                (false, false) => Cause::LastingContactsSilent,
                (true, true) => Cause::ContactsDisagree,
                (true, false) => Cause::ContactsSilent,
            },
        })
    }

    /// Begins the inquiries that are due.
    fn widen(&mut self, now: Time, roots: &Roots, own: Option<&Ledger>) {
        let witnesses = self.witnesses(roots);
        let is_stuck = self.choices().all(|(_, is_gone)| is_gone);
        self.second.take_if(|it| is_stuck && now.since(it.1) > SECOND_LIFE);
        let is_given = self.main.believed.is_some_and(|it| Some(it) == roots.checkpoint);
        if !witnesses.is_empty() && (self.main.is_unavailable || is_given) {
            let ids = witnesses.iter().map(|it| it.id);
            self.second.get_or_insert_with(|| (Inquiry::among(ids, self.head), now));
        }
        self.is_past_head_start = now.since(self.began) >= HEAD_START;
        let is_slow =
            self.is_past_head_start || witnesses.is_empty() || self.doubted(roots).is_some();
        let is_in_vain = self.advisers.lacked().is_some_and(|id| self.believed() == Some(id));
        self.wants_proof = ((is_stuck || is_in_vain) && is_slow) || (is_given && own.is_some());
    }

    fn nonce(&self, witness: PeerId, rounds: (Round, Round), lacks: Option<Object>) -> u64 {
        let hash = blake3::hash(&pack(&(self.secret, witness, rounds, lacks)));
        u64::from_le_bytes(prefix(hash.as_bytes()))
    }

    /// Sends the questions that are new or due again.
    pub fn ask(
        &mut self,
        net: &mut Net,
        rule @ Rule { roots, .. }: Rule,
        own: Option<&Ledger>,
        (way, descents): (&Bootstrap, &Descents),
    ) {
        self.widen(net.now, roots, own);
        self.main.excuse(rule.fellows);
        if self.backoff.is_due(net.now) {
            self.asked_at = net.now;
            self.asked.clear();
        }
        let (witnesses, mut questions) = (self.witnesses(roots), Vec::new());
        // Nothing tells a newcomer where the founder is.
        let founder = self.doubted(roots).and(self.origin).and_then(|it| it.founder);
        for inquiry in [&self.main].into_iter().chain(self.second.iter().map(|it| &it.0)) {
            for (to, question) in inquiry.questions() {
                let witness = witnesses.iter().find(|it| it.id == to);
                questions.extend(witness.map(|&it| (it, question, Some(inquiry.least()))));
            }
        }
        self.advisers.enlist(net.now, rule, own, way);
        if self.wants_proof && self.advisers.choice.is_none_or(|(_, is_gone)| is_gone) {
            let more = self.advisers.consult(net.now, rule, descents);
            questions.extend(more.into_iter().map(|(to, question)| (to, question, None)));
        }
        questions
            .extend(self.advisers.ask_about_given().map(|(to, question)| (to, question, None)));
        for (witness, message, least) in questions {
            let question = (witness.id, message);
            if self.asked.len() >= MAX_QUESTIONS || self.asked.contains(&question) {
                continue;
            }
            net.ask(way.route(witness.id).unwrap_or(witness), question.1.clone());
            // The path to this very witness may be dead, so a slow inquiry goes through others too.
            let is_carried = net.now.since(self.began) > PATIENCE || Some(witness.id) == founder;
            if let Some(least) = least.filter(|_| is_carried)
                && let Some(&(carrier, _)) = net.rng.choice(&way.answers)
            {
                let (rounds, lacks) = match question.1 {
                    Message::AskCheckpoint(least, most) => ((least, most), None),
                    Message::Fetch(object, ..) => ((least, Round(u64::MAX)), Some(object)),
                    _ => continue,
                };
                let (asker, witness) = (way.me.id, witness.id);
                let nonce = self.nonce(witness, rounds, lacks);
                let carried = Question { asker, witness, nonce, rounds, lacks };
                net.ask(carrier, Message::AskWitness(Box::new(carried)));
            }
            self.asked.push(question);
        }
    }

    /// A peer has shown that it runs.
    pub fn on_heard(&mut self, now: Time, from: PeerId) {
        self.advisers.on_heard(now, from);
    }

    pub fn on_message(&mut self, from: PeerId, message: &Message) {
        if matches!(message, Message::Checkpoint(..)) && self.main.is_witness(from) {
            self.heard.insert(from, self.asked_at);
        }
        self.main.on_message(from, message);
        self.second.iter_mut().for_each(|it| it.0.on_message(from, message));
        self.advisers.on_message(from, message);
    }

    /// Takes a witness's answer that another peer has carried, if the witness signed it for this very question.
    pub fn on_testimony(
        &mut self,
        world: &Hash,
        (question, id, signature): (Question, CheckpointId, Signature),
    ) {
        let Question { witness, nonce, rounds, lacks, .. } = question;
        if nonce == self.nonce(witness, rounds, lacks)
            && witness.signed(&question.statement(world, id), &signature)
        {
            self.on_message(witness, &Message::Checkpoint(rounds.0, id));
            lacks.into_iter().for_each(|it| self.on_message(witness, &Message::Missing(it)));
        }
    }
}
