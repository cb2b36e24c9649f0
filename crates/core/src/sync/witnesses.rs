//! Asks the witnesses which checkpoint to skip to, and answers when this peer is a witness itself.
//!
//! [`Inquiry`] decides what to ask and what to believe. This file sends its questions and brings it the
//! answers. The path to a witness may be dead, so a slow inquiry also asks through a third peer, the
//! *carrier*. The witness then signs its answer together with the asker's nonce.

use std::time::Duration;

use crate::chain::Ledger;
use crate::net::{Limit, Net, REPLY_COST};
use crate::sync::bootstrap::Bootstrap;
use crate::sync::trust::{Inquiry, Roots};
use crate::types::{Cause, CheckpointId, Hash, Identity, PeerId, Position, Round, Time};
use crate::wire::{Message, Question};

/// Once the witnesses have had this long to answer, a peer also asks them through third peers, and
/// tells its player of the wait.
const PATIENCE: Duration = Duration::from_secs(2);
/// A peer asks its witnesses afresh if no provider has served the checkpoints that they named for
/// this long.
const FIRST_RENEWAL: Duration = Duration::from_secs(30);
/// The most questions that a peer sends to its witnesses between two firings of its retry timer. A
/// witness could cause any number by naming one checkpoint after another.
const MAX_QUESTIONS: usize = 256;
/// What it costs of this peer's own rate limit to dial a witness and forward another peer's
/// question. That allows ten such dials a second, for all askers together.
const CARRYING_COST: usize = 10 * REPLY_COST;
/// A newcomer is advised to replay the whole history while its parcels take no more than this.
const SHORT_HISTORY_BYTES: u64 = 4 << 20;

/// The search for a checkpoint to believe. It lasts until the peer's head moves.
pub(super) struct Skip {
    pub head: Option<Round>,
    pub inquiry: Inquiry,
    /// Whether the peer has never been a member. That decides who its witnesses are.
    is_new: bool,
    began: Time,
    /// After this time, the next checkpoint that no provider serves makes the peer ask its
    /// witnesses afresh.
    renew_at: Time,
    /// The nonce in the questions that third peers forward to the witnesses. The witnesses sign it
    /// with their answers.
    nonce: u64,
    /// The questions that have been sent to witnesses since the retry timer last fired.
    pub asked: Vec<(PeerId, Message)>,
}

impl Skip {
    pub fn new(net: &mut Net, roots: &Roots, is_new: bool, head: Option<Round>) -> Self {
        let (inquiry, nonce) = (Inquiry::new(roots, is_new, head), net.rng.u64(..));
        let (began, renew_at) = (net.now, net.now + FIRST_RENEWAL);
        Self { head, inquiry, is_new, began, renew_at, nonce, asked: Vec::new() }
    }

    /// Asks the witnesses afresh, because the checkpoint that they named has turned out to be unusable.
    pub fn start_over(&mut self, roots: &Roots) {
        let refused = self.inquiry.believed;
        self.inquiry = Inquiry::new(roots, self.is_new, self.head);
        self.inquiry.is_unavailable = self.inquiry.believed == refused;
    }

    /// Notes that no provider has served a checkpoint, so that the witnesses are asked for a later one.
    ///
    /// The checkpoint may be of a history that a recovery has since discarded, and the new history
    /// may have no later checkpoint for minutes. So the peer also asks its witnesses afresh now and
    /// then, at doubling intervals.
    pub fn on_unserved(&mut self, now: Time, roots: &Roots, checkpoint: CheckpointId) {
        self.inquiry.is_unavailable |= self.inquiry.believed == Some(checkpoint);
        if self.inquiry.is_unavailable && now >= self.renew_at {
            self.renew_at = now + now.since(self.began);
            self.start_over(roots);
        }
    }

    /// Sends the witnesses each question about checkpoints that has not been sent since the retry
    /// timer last fired.
    pub fn ask(&mut self, net: &mut Net, roots: &Roots, bootstrap: &Bootstrap) {
        for question @ (witness, message) in &self.inquiry.questions() {
            let listed = roots.witnesses(self.is_new).iter().copied().find(|it| it.id == *witness);
            if self.asked.len() < MAX_QUESTIONS
                && !self.asked.contains(question)
                && let Some(route) = bootstrap.route(*witness).or(listed)
            {
                self.asked.push(question.clone());
                net.ask(route, message.clone());
                if let Message::AskCheckpoint(least, most) = *message
                    && net.now.since(self.began) > PATIENCE
                    && let Some(carrier) = net.rng.choice(&bootstrap.answers)
                {
                    let (nonce, rounds) = (self.nonce, (least, most));
                    let question = Question { asker: net.me, witness: *witness, nonce, rounds };
                    net.ask(carrier.contact, Message::AskWitness(Box::new(question)));
                }
            }
        }
    }

    /// Takes a message from any peer. An answer that a third peer has forwarded counts only if its
    /// witness signed it for this search.
    pub fn on_message(&mut self, world: &Hash, from: PeerId, message: &Message) {
        let Message::Testimony(it) = message else { return self.inquiry.on_message(from, message) };
        let (question @ Question { witness, nonce, rounds, .. }, id, signature) = **it;
        // The peer that forwarded the question knows the nonce and could make up another question
        // with it. So the question must also be one that this peer is asking.
        let is_asked = self.asked.contains(&(witness, Message::AskCheckpoint(rounds.0, rounds.1)));
        if nonce == self.nonce
            && is_asked
            && witness.signed(&question.statement(world, id), &signature)
        {
            self.inquiry.on_message(witness, &Message::Checkpoint(rounds.0, id));
        }
    }

    /// What keeps the peer from skipping to a checkpoint, once the witnesses have had time to
    /// answer.
    pub fn obstacle(&self, now: Time, roots: &Roots) -> Option<Cause> {
        let has_lasting = !roots.lasting_contacts.is_empty();
        Some(match self.inquiry.believed {
            _ if now.since(self.began) <= PATIENCE => return None,
            Some(_) if !self.inquiry.is_unavailable => return None,
            Some(id) if roots.checkpoint == Some(id) => Cause::GivenCheckpointGone,
            Some(_) => Cause::CheckpointNotServed,
            None if roots.witnesses(self.is_new).is_empty() => Cause::NoRoot,
            None => match (has_lasting, self.inquiry.has_heard_most()) {
                (true, true) => Cause::LastingContactsDisagree,
                (true, false) => Cause::LastingContactsSilent,
                (false, true) => Cause::ContactsDisagree,
                (false, false) => Cause::ContactsSilent,
            },
        })
    }
}

/// Answers a question for a checkpoint, or carries a question or an answer between two other peers.
/// `snapshot` is the position of the snapshot that a newcomer would get.
pub(crate) fn answer(
    net: &mut Net,
    (ledger, snapshot): (&Ledger, Option<Position>),
    identity: &Identity,
    from: PeerId,
    request: Message,
) -> Option<()> {
    let (to, answer) = match &request {
        &Message::AskCheckpoint(least, most) => {
            (from, Message::Checkpoint(least, advice(ledger, from, snapshot, (least, most))?))
        }
        Message::AskWitness(question) if question.witness == net.me => {
            let id = advice(ledger, question.asker, snapshot, question.rounds)?;
            let signature = identity.sign(&question.statement(&ledger.world, id));
            (from, Message::Testimony(Box::new((**question, id, signature))))
        }
        Message::AskWitness(question) if question.asker == from => {
            let witness = ledger.roster.find(question.witness)?.1.contact;
            let may_dial = net.find(witness.id).is_some()
                || (!net.limits.is_over(net.now, Limit::Replies, net.me)
                    && net.limits.covers(net.now, Limit::Replies, net.me, CARRYING_COST));
            return may_dial.then(|| net.ask(witness, request));
        }
        Message::Testimony(it) if it.0.witness == from && ledger.roster.find(from).is_some() => {
            (it.0.asker, request)
        }
        _ => return None,
    };
    net.send_message(to, None, answer);
    Some(())
}

/// The checkpoint in `least..=most` that `asker` should start from, if there is one.
///
/// The advice is the first of these that is not before `least`:
///
/// 1. the start of the world, while its history is short;
/// 2. the end of the stretch with no events that `least` is in, since logs drop such stretches;
/// 3. the last checkpoint before the `snapshot`, so that the asker's game finds all later events;
/// 4. the newest checkpoint.
///
/// The answer can be earlier than that list gives, for two reasons. It is never after `most`. And
/// if the ledger has forgotten idempotency keys of the asker that have not expired, the answer is
/// early enough for a replay to bring them back.
pub(crate) fn advice(
    ledger: &Ledger,
    asker: PeerId,
    snapshot: Option<Position>,
    (least, most): (Round, Round),
) -> Option<CheckpointId> {
    let all = ledger.checkpoints();
    let first = all.clone().next().filter(|_| ledger.bytes <= SHORT_HISTORY_BYTES);
    let covered = all.clone().rfind(|it| Some(it.position) <= snapshot);
    let reached = all.clone().rfind(|it| it.round < least).map(|it| it.position);
    let after_quiet = all.clone().rfind(|it| Some(it.position) == reached);
    let advice = [first, after_quiet, covered].into_iter().flatten().find(|it| it.round >= least);
    let mut allowed = all.filter(|it| (least..=most).contains(&it.round));
    let (_, (_, forgotten)) = ledger.keys.of(asker);
    let expired = ledger.head - ledger.keys.life();
    let for_keys = allowed.clone().next().filter(|_| forgotten > expired && forgotten >= least);
    let limits = [advice.map(|it| it.round), for_keys.map(|it| it.round.max(expired))];
    allowed.rfind(|it| limits.iter().flatten().all(|&limit| it.round <= limit))
}
