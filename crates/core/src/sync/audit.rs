//! Having the lasting contacts check a history afterwards, if the peer took it while they were silent.
//!
//! Past seats can sign a second history, and silence does not show that the lasting contacts are gone. So such a
//! peer goes on asking them for their [`Mark`]s until most name its own. If most name another, it has been misled.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::chain::marks::Mark;
use crate::net::Net;
use crate::replica::Replica;
use crate::sync::bootstrap::Bootstrap;
use crate::types::{Contact, PeerId, Round, Time};
use crate::wire::{MarkAnswer, MarkQuestion, Message};

/// The pause between questions doubles from the first to the second. Guesses.
const PAUSE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(30));

#[derive(Default)]
pub(super) struct Audit {
    /// Only a mark of this round or a later one confirms all that the peer has taken unwitnessed.
    since: Option<Round>,
    nonce: u64,
    due: Time,
    pause: Duration,
    /// Whether each lasting contact that could tell has this peer's history.
    verdicts: BTreeMap<PeerId, bool>,
}

impl Audit {
    /// The peer has taken the history up to this round without the word of most lasting contacts.
    pub fn require(&mut self, round: Round) {
        if self.since < Some(round) {
            self.since = Some(round);
            self.verdicts.retain(|_, agrees| !*agrees);
        }
    }

    fn most_say(&self, lasting: &[Contact], verdict: bool) -> bool {
        let such = lasting.iter().filter(|it| self.verdicts.get(&it.id) == Some(&verdict));
        2 * such.count() > lasting.len()
    }

    /// Asks the `lasting` contacts about the rounds up to the peer's `head`, if that is due.
    pub fn ask(&mut self, net: &mut Net, lasting: &[Contact], head: Round, way: &Bootstrap) {
        if self.since.is_none() || self.most_say(lasting, true) || net.now < self.due {
            return;
        }
        self.pause = (self.pause * 2).clamp(PAUSE.0, PAUSE.1);
        (self.due, self.nonce) = (net.now + self.pause, net.rng.u64(..));
        for &contact in lasting.iter().filter(|it| self.verdicts.get(&it.id) != Some(&true)) {
            let (asker, witness, nonce) = (way.me.id, contact.id, self.nonce);
            let question = MarkQuestion { asker, witness, nonce, round: head, from: None };
            net.ask(contact, Message::AskMark(Box::new(question)));
        }
    }

    /// Takes an answer from anyone. Returns whether most `lasting` contacts have signed for another history.
    pub fn on_answer(&mut self, lasting: &[Contact], own: &Replica, answer: &MarkAnswer) -> bool {
        let (MarkAnswer { question, mark, history, .. }, ledger) = (*answer, own.ledger());
        let is_asked = self.since.is_some()
            && question.nonce == self.nonce
            && lasting.iter().any(|it| it.id == question.witness);
        // Across a recovery, either side may have rounds that the owner has given up.
        let known = own.marks().up_to(ledger, mark.round).filter(|_| history == ledger.history());
        let Some(known) = known.filter(|it: &Mark| is_asked && it.round == mark.round) else {
            return false;
        };
        if (known != mark || Some(mark.round) >= self.since)
            && question.witness.signed(&answer.statement(&ledger.world), &answer.signature)
        {
            self.verdicts.insert(question.witness, known == mark);
        }
        self.most_say(lasting, false)
    }
}
