//! Having others check a history afterwards, if the peer took it without the word of most of its witnesses.
//!
//! Past seats can sign a second history, a ticket's issuer can name any checkpoint, and silence does not show that
//! the witnesses are gone. So such a peer goes on asking its [`Auditors`] for their [`Mark`]s until most name its own.
//! If most name another, it has been misled.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::chain::ledger::Ledger;
use crate::chain::marks::Mark;
use crate::context::Context;
use crate::net::Net;
use crate::replica::Replica;
use crate::store::record::NoteKind;
use crate::sync::bootstrap::Bootstrap;
use crate::sync::rule::{Grounds, Rule};
use crate::types::{Contact, PeerId, Round, Time};
use crate::wire::{MarkAnswer, MarkQuestion, Message};

/// The pause between questions doubles from the first to the second. Guesses.
const PAUSE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(30));

/// Those who are asked.
#[derive(Default)]
pub(super) struct Auditors {
    all: Vec<Contact>,
    /// The one of them whose word is as good as that of most.
    issuer: Option<PeerId>,
    /// The history rests on one peer, so any objection counts until a second confirms it.
    heeds_each: bool,
}

#[derive(Default)]
pub(super) struct Audit {
    /// Only a mark of this round or a later one confirms all that the peer has taken unwitnessed.
    since: Option<Round>,
    /// The weakest on which it has taken any of that.
    grounds: Grounds,
    /// The log says that an audit is open.
    is_noted: bool,
    nonce: u64,
    due: Time,
    pause: Duration,
    /// The head and the chain when it last asked.
    asked: Option<Mark>,
    /// Whether each auditor that could tell has this peer's history.
    verdicts: BTreeMap<PeerId, bool>,
    /// Those that had named another by then, and all that have ever named this one.
    objectors: BTreeSet<PeerId>,
    backers: BTreeSet<PeerId>,
    /// Those that have since named a round of which this peer has no mark, and what is yet to be asked in its place.
    unclear: BTreeSet<PeerId>,
    further: Vec<MarkQuestion>,
}

impl Audit {
    /// The peer has taken the history up to this round on these grounds.
    pub fn require(&mut self, round: Round, grounds: Grounds) {
        self.grounds = self.grounds.max(grounds);
        if grounds > Grounds::Witnesses && self.since < Some(round) {
            self.since = Some(round);
            self.verdicts.retain(|_, agrees| !*agrees);
        }
    }

    /// The lasting contacts that the owner has listed. Failing those, a small world's newcomer that has gone by
    /// signatures asks the contacts of its ticket.
    pub fn auditors(
        &self,
        rule @ Rule { roots, origin, standing, .. }: Rule,
        own: &Ledger,
    ) -> Auditors {
        if roots.lists_contacts_that_stay(origin) {
            return Auditors { all: roots.lasting_contacts.clone(), ..Auditors::default() };
        }
        let have_a_say = self.grounds > Grounds::Roots
            && !standing.has_noted_contacts
            && own.councils().any(|it| !it.is_large());
        let all = roots.named().filter(|_| have_a_say).collect();
        Auditors { all, issuer: rule.issuer(), heeds_each: self.grounds == Grounds::OneKey }
    }

    pub fn is_open(&self) -> bool {
        self.since.is_some()
    }

    /// What a checkpoint must carry on.
    pub fn note(&self) -> Option<NoteKind> {
        self.is_noted.then_some(NoteKind::Unaudited(true))
    }

    /// Takes back such a note, from a log that ends at `head`.
    pub fn recover(&mut self, is_open: bool, head: Round) {
        (self.since, self.is_noted) = (is_open.then_some(head), is_open);
    }

    /// Logs the start and the end of an audit.
    pub fn log(&mut self, cx: &mut Context) {
        if self.is_noted != self.is_open() {
            self.is_noted = self.is_open();
            cx.append(NoteKind::Unaudited(self.is_noted).into());
        }
    }

    fn saying(&self, auditors: &Auditors, verdict: bool) -> usize {
        auditors.all.iter().filter(|it| self.verdicts.get(&it.id) == Some(&verdict)).count()
    }

    fn most_say(&self, auditors: &Auditors, verdict: bool) -> bool {
        match auditors.issuer.and_then(|it| self.verdicts.get(&it)) {
            Some(&its) => its == verdict,
            None => 2 * self.saying(auditors, verdict) > auditors.all.len(),
        }
    }

    /// Asks about the rounds up to the peer's head, if that is due.
    pub fn ask(&mut self, net: &mut Net, auditors: &Auditors, own: &Ledger, way: &Bootstrap) {
        let mut questions = std::mem::take(&mut self.further);
        if net.now >= self.due {
            self.pause = (self.pause * 2).clamp(PAUSE.0, PAUSE.1);
            (self.due, self.nonce) = (net.now + self.pause, net.rng.u64(..));
            self.asked = Some(Mark { round: own.head, hash: own.chain });
            self.unclear.clear();
            self.objectors = self.verdicts.iter().filter(|it| !it.1).map(|it| *it.0).collect();
            let (asker, nonce, round) = (way.me.id, self.nonce, own.head);
            let open = auditors.all.iter().filter(|it| self.verdicts.get(&it.id) != Some(&true));
            let question =
                |it: &Contact| MarkQuestion { asker, witness: it.id, nonce, round, from: None };
            questions = open.map(question).collect();
        }
        for question in questions {
            if let Some(&contact) = auditors.all.iter().find(|it| it.id == question.witness) {
                net.ask(contact, Message::AskMark(Box::new(question)));
            }
        }
    }

    /// Takes an answer from anyone. Returns whether enough auditors have signed for another history.
    pub fn on_answer(&mut self, auditors: &Auditors, own: &Replica, answer: &MarkAnswer) -> bool {
        let (MarkAnswer { question, mark, history, .. }, ledger) = (*answer, own.ledger());
        // Across a recovery, either side may have rounds that the owner has given up.
        let counts = question.nonce == self.nonce
            && history == ledger.history()
            && auditors.all.iter().any(|it| it.id == question.witness)
            && question.witness.signed(&answer.statement(&ledger.world), &answer.signature);
        let Some(nearest) = own.marks().up_to(ledger, mark.round).filter(|_| counts) else {
            return false;
        };
        // The others have had a pause in which to answer, since this one first objected.
        let insists = self.objectors.contains(&question.witness);
        let known = [Some(nearest), self.asked];
        if known.iter().flatten().any(|it| it.round == mark.round) {
            let agrees = known.contains(&Some(mark));
            if !agrees || Some(mark.round) >= self.since {
                self.verdicts.insert(question.witness, agrees);
                self.backers.extend(agrees.then_some(question.witness));
            }
        }
        if !self.verdicts.contains_key(&question.witness) && self.unclear.insert(question.witness) {
            // One that is behind may know an earlier checkpoint's round, and one that is far ahead has its log.
            let earlier = MarkQuestion { round: nearest.round, ..question };
            self.further.extend((nearest.round < mark.round).then_some(earlier));
            self.further.push(MarkQuestion { from: Some(question.round), ..question });
        }
        if self.most_say(auditors, true) {
            self.since = None;
        }
        self.most_say(auditors, false)
            || (auditors.heeds_each && insists && self.backers.len() < 2 && self.is_open())
    }
}
