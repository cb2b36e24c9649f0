//! Holding a newcomer's replay back until its witnesses have confirmed it.
//!
//! A proof is as good as the council that signed it. A small council that has ended may since have come to
//! be all liars, and the first was the founder alone. So a newcomer applies the rounds of small councils to
//! a copy of its ledger, and asks others for their [`Mark`]s there or later. It delivers the rounds once [the
//! rule](super::rule) believes them. If the rule believes other marks, it drops them, and tries one server at a time.
//!
//! Witnesses answer from memory. If it can fetch or hold no more, it has them look in their logs too. What most
//! neither remember nor retain is never delivered, and becomes part of a `lost` gap.
//!
//! That ends when it has reached the council that the rule believes to be sitting.
//!
//! A member that is restarted does the same if it has lasting contacts and no seat, so that no vote waits for it.
//! One that has a seat, or whose head has long stood still, *rechecks*: it does the same, but never waits long.
//!
//! Any other peer waits as long as it takes, unless that could stop the world.

mod review;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::chain::council::Council;
use crate::chain::ledger::Ledger;
use crate::chain::marks::Mark;
use crate::chain::proof::Sealed;
use crate::net::Net;
use crate::net::neighbours::votes;
use crate::params::WINDOW;
use crate::sync::bootstrap::{Backoff, Bootstrap};
use crate::sync::fetch::Source;
use crate::sync::rule::{Grounds, Rule};
use crate::sync::trust::are_enough;
use crate::types::codec::{pack, prefix};
use crate::types::{
    Cause, CheckpointId, Contact, Date, Hash, HistoryId, PeerId, Round, Scheme, Time,
};
use crate::wire::{MarkAnswer, MarkQuestion, Message};

/// It asks about a new mark at most this often.
const LEAST_PAUSE: Duration = Duration::from_millis(100);
/// A witness that has been silent for this long is also asked through another peer.
const CARRY_AFTER: Duration = Duration::from_secs(1);
/// An answer says which council sits for this long. It is several of the longest pauses between questions.
const ANSWER_LIFE: Duration = Duration::from_secs(10);
/// A peer loses patience when most witnesses have never answered for the first of these, or have
/// confirmed nothing for the second. Both are guesses.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(20));
/// A head that has stood still for this long may be in a council that has ended. A guess.
const STALE_AFTER: Duration = Duration::from_secs(30);
/// Only this many rounds renew the patience of a recheck, or witnesses could keep a seat behind for ever.
const RECHECK_ROUNDS: u64 = 32 * WINDOW;
/// How long a server has the replay to itself, and a checkpoint has to be confirmed.
const TURN: Duration = Duration::from_secs(5);
/// Checkpoints are 4,096 rounds apart at most. Witnesses that remember no mark in this many have forgotten some.
const MOST_ROUNDS: usize = 1 << 15;
/// It holds this much, and this many rounds of the world's capacity: several times what lies between checkpoints.
const MOST_BYTES: (u64, u64) = (32 << 20, 16 * WINDOW);
/// How many voters are asked besides the peers that its roots name.
const MAX_UNNAMED: usize = 4;

/// A round whose proof holds.
pub(super) struct Held {
    pub round: Sealed,
    pub server: Option<PeerId>,
}

impl Held {
    fn bytes(&self) -> u64 {
        self.round.set.parcels().iter().map(|it| it.bytes.len() as u64).sum()
    }
}

/// The rounds after the peer's head that it has checked and not delivered.
struct Run {
    rounds: VecDeque<Held>,
    bytes: u64,
    /// The ledger after them.
    tip: Ledger,
    marks: VecDeque<Mark>,
    /// The chain after each round, which is what a witness finds in its log.
    chains: VecDeque<Hash>,
    /// The council of each round.
    councils: VecDeque<Arc<Council>>,
    /// The names of the trustees that its rounds have drawn.
    trustees: VecDeque<Mark>,
    /// It could once grow no further, so witnesses are asked to look in their logs.
    is_stuck: bool,
}

impl Run {
    fn first(&self) -> Round {
        self.tip.head + 1 - self.rounds.len() as u64
    }

    fn last_mark(&self) -> Option<Round> {
        self.marks.back().map(|it| it.round)
    }

    fn is_full(&self) -> bool {
        self.bytes > MOST_BYTES.0 + MOST_BYTES.1 * self.tip.limits.capacity_per_round
            || self.rounds.len() >= MOST_ROUNDS
    }

    fn whole(&self) -> Topic {
        (self.tip.head, Some(self.first()))
    }

    /// Whether a mark is of this history, if it is of a round that is held.
    fn has(&self, mark: Mark) -> Option<bool> {
        let place = usize::try_from(mark.round.0.checked_sub(self.first().0)?).ok()?;
        Some(
            *self.chains.get(place)? == mark.hash
                || self.marks.contains(&mark)
                || self.trustees.contains(&mark),
        )
    }
}

/// The `round` and the `from` of a [`MarkQuestion`].
type Topic = (Round, Option<Round>);
/// The first question, which brings a witness's last word.
const NEWEST: Topic = (Round(u64::MAX), None);

/// What one peer has said.
struct Witness {
    id: PeerId,
    /// It is one of those of which a majority is enough.
    is_counted: bool,
    is_fellow: bool,
    /// Since when it has been answering.
    since: Time,
    heard: Option<Time>,
    /// The mark that it has named in answer to the latest question.
    answer: Option<Mark>,
    /// The newest mark that it had when it was first asked. That stands if it goes.
    last_word: Option<Mark>,
    /// The latest round of any mark that it has named, and when it first named that.
    reached: (Round, Time),
    /// A whole run of which it neither remembers a mark nor retains the first round.
    lacks: Option<Topic>,
    /// The first round after which only its sitting council has sealed any.
    settled: Option<Round>,
    /// The last round of the run that it has confirmed.
    agrees: Round,
    /// It has named another, or has served a round that does not follow from the run.
    denies: bool,
}

impl Witness {
    fn new((id, is_counted): (PeerId, bool)) -> Self {
        let (since, heard, answer, last_word, reached, lacks, settled, agrees, denies) =
            Default::default();
        Self {
            id,
            is_counted,
            is_fellow: false,
            since,
            heard,
            answer,
            last_word,
            reached,
            lacks,
            settled,
            agrees,
            denies,
        }
    }

    fn is_fresh(&self, now: Time) -> bool {
        self.heard.is_some_and(|then| now.since(then) < ANSWER_LIFE)
    }

    /// Whether it answers, and does not know itself to be behind.
    fn is_ready(&self, now: Time) -> bool {
        self.is_fresh(now) && self.settled.is_some()
    }

    /// Whether its history seems to end before a round, and to grow no more. One that grows will soon tell.
    fn stands_before(&self, now: Time, round: Round) -> bool {
        let (last, since) = self.reached;
        !self.denies && last < round && self.settled <= Some(last) && now.since(since) > ANSWER_LIFE
    }

    /// Takes its mark. Returns whether that is of a round that is held.
    fn judge(&mut self, run: &Run, mark: Mark) -> bool {
        let Some(is_same) = run.has(mark) else { return false };
        match is_same {
            true => self.agrees = self.agrees.max(mark.round),
            false => self.denies = true,
        }
        true
    }
}

/// Whether a recheck has a use: one of the councils that are fixed is small, and not all need this peer's vote.
fn may_be_misled(own: &Ledger, me: PeerId) -> bool {
    own.councils().any(|it| !it.is_large())
        && own.councils().any(|it| it.seat_of(me).is_none() || it.thresholds().quorum() < it.len())
}

#[derive(Default)]
pub(super) struct Vetting {
    is_over: bool,
    /// The peer is a member that has been restarted, and that has no seat.
    pub is_returning: bool,
    /// It is any other member that may have been away. It has not always needed witnesses, so it never waits long.
    is_recheck: bool,
    /// By the wall clock it has been away, whatever its timer says.
    has_slept: bool,
    /// Whether it waits for its witnesses however long they take.
    is_strict: bool,
    /// It is a lasting contact that has been restarted, and that no vote waits for.
    counts_itself: bool,
    witnesses: Vec<Witness>,
    /// Most of those that count have once been silent for too long.
    was_late: bool,
    /// The weakest on which it has believed anything.
    grounds: Grounds,
    /// The checkpoint that the peer has skipped to, if most of them had not named it.
    unwitnessed_start: Option<Mark>,
    /// They are silent or confirm nothing, so it looks for other peers and for signatures.
    is_wanting: bool,
    /// They answer, or those do who speak for the ticket.
    is_answered: bool,
    has_lasting_contacts: bool,
    /// The last round of the run that may be delivered.
    confirmed: Round,
    run: Option<Run>,
    /// The witnesses have vouched for the history up to this round, so no other proof for it means anything.
    pub vouched: Round,
    /// A server has sent a round that does not follow from the run.
    pub is_contested: bool,
    /// Since a run was dropped: the one server to fetch from, if it is chosen, and until when.
    solo: Option<Option<(PeerId, Time)>>,
    /// A checkpoint that proofs alone lead to, since when, and whether it is confirmed.
    proposed: Option<(CheckpointId, Time, bool)>,
    /// When it first asked.
    began: Option<Time>,
    /// The peer's head, and since when it has waited there.
    progress: Option<(Round, Time)>,
    /// The nonces are made from this.
    secret: u64,
    /// What it last asked, and when it may ask something else.
    asked: (Topic, Time),
    backoff: Backoff,
}

impl Vetting {
    /// Whether nothing may be believed on a proof alone.
    pub fn is_wary(&self, own: &Ledger) -> bool {
        self.run.is_some() || (!self.is_over && own.councils().any(|it| !it.is_large()))
    }

    /// Begins again as a recheck, unless it is under way or has lately been. The head last `moved` then.
    pub fn recheck_if_stale(&mut self, now: Time, moved: Time, (me, own): (PeerId, &Ledger)) {
        if self.is_over
            && self.run.is_none()
            && (self.has_slept || now.since(self.began.map_or(moved, |it| it.max(moved))) > STALE_AFTER)
            // One that ended unasked would begin again with each datagram, and no certificate would ever count.
            && may_be_misled(own, me)
        {
            *self = Self { vouched: self.vouched, is_recheck: true, ..Self::default() };
        }
        self.has_slept = false;
    }

    pub fn on_date(&mut self, last: Date, today: Date) {
        self.has_slept |= today > last + STALE_AFTER;
    }

    /// The peer has been restarted.
    pub fn on_restart(&mut self, has_seat: bool) {
        (self.is_returning, self.is_recheck) = (!has_seat, has_seat);
    }

    /// The ledger that the next round to fetch follows.
    pub fn tip<'a>(&'a self, own: &'a Ledger) -> &'a Ledger {
        self.run.as_ref().map_or(own, |run| &run.tip)
    }

    pub fn is_witness(&self, peer: PeerId) -> bool {
        self.witnesses.iter().any(|it| it.id == peer && (it.is_counted || self.is_wanting))
    }

    /// The weakest grounds on which a newcomer or a returning guest has gone on.
    pub fn grounds(&self) -> Grounds {
        if self.is_recheck { Grounds::Witnesses } else { self.grounds }
    }

    /// The peer has skipped to a checkpoint. This is its mark, unless most witnesses have named it.
    pub fn on_skip(&mut self, unwitnessed: Option<Mark>) {
        self.unwitnessed_start = unwitnessed;
    }

    /// Whether it has a use for handovers.
    pub fn wants_proof(&self) -> bool {
        self.is_wanting && !self.is_over
    }

    /// Whether most of the witnesses that count are such. A lasting contact is one of the list, and counts itself
    /// once the others are late.
    fn is_majority(&self, is_such: impl Fn(&Witness) -> bool) -> bool {
        let all = self.witnesses.iter().filter(|it| it.is_counted);
        let such = all.clone().filter(|it| is_such(it)).count();
        let is_excused = |it: &Witness| it.is_fellow && it.settled.is_none() && !it.denies;
        are_enough(all.clone().map(|it| (is_such(it), is_excused(it))))
            || (such > 0 && self.counts_itself && self.was_late && 2 * such == all.count())
    }

    /// Whether the first round that is held may be delivered.
    pub fn can_release(&self) -> bool {
        self.run.as_ref().is_some_and(|run| self.is_over || self.confirmed >= run.first())
    }

    /// Whether rounds that are held may yet be delivered, so that a skip would lose them for nothing. A witness's
    /// silence counts against only once other peers have long been answering in vain.
    pub fn has_hope(&self, now: Time) -> bool {
        let waited = self.progress.map(|it| now.since(it.1).min(self.words(now, |_| false).waited));
        let is_in_vain = !self.is_majority(|it| it.is_fresh(now)) && waited > Some(PATIENCE.1);
        let may_confirm = |run: &Run| {
            !(run.is_stuck && is_in_vain) && self.is_majority(|it| it.lacks != Some(run.whole()))
        };
        self.can_release() || self.run.as_ref().is_some_and(may_confirm)
    }

    /// Whether it can hold another round.
    pub fn has_room(&self) -> bool {
        self.run.as_ref().is_none_or(|run| !run.is_full())
    }

    /// Takes the round after the tip.
    pub fn hold(&mut self, own: &Ledger, held: Held, scheme: Scheme) {
        let run = self.run.get_or_insert_with(|| {
            let (rounds, bytes, marks, chains, councils, trustees, is_stuck) = Default::default();
            Run { rounds, bytes, tip: own.clone(), marks, chains, councils, trustees, is_stuck }
        });
        run.councils.push_back(run.tip.term(run.tip.head + 1).council.clone());
        run.tip.apply(held.round.set.clone(), scheme);
        run.trustees.extend(run.tip.trusteeship.drawn_in(run.tip.head).map(|it| it.mark()));
        run.marks.extend(Mark::of(&run.tip));
        run.chains.push_back(run.tip.chain);
        run.bytes += held.bytes();
        run.rounds.push_back(held);
    }

    /// The round after the peer's head, if that may be delivered.
    pub fn release(&mut self) -> Option<Held> {
        let first = self.run.as_ref().filter(|_| self.can_release())?.first();
        if !self.is_over {
            self.vouched = first;
        }
        let run = self.run.as_mut()?;
        let held = run.rounds.pop_front()?;
        run.bytes -= held.bytes();
        run.chains.pop_front();
        run.councils.pop_front();
        run.trustees.pop_front_if(|it| it.round <= first);
        run.marks.pop_front_if(|it| it.round <= first);
        self.run.take_if(|run| run.rounds.is_empty());
        self.solo = None;
        Some(held)
    }

    /// Whether it holds rounds that follow the head, and that neither a witness nor a server has contradicted.
    pub fn is_undisputed(&self, own: &Ledger) -> bool {
        self.run.as_ref().is_some_and(|run| run.first() == own.head + 1)
            && !self.is_contested
            && !self.witnesses.iter().any(|it| it.denies)
    }

    /// The round after the peer's head, whatever the witnesses have confirmed.
    pub fn release_unconfirmed(&mut self) -> Option<Held> {
        self.confirmed = self.run.as_ref()?.tip.head;
        self.release()
    }

    fn forget_run(&mut self) {
        (self.run, self.is_contested, self.confirmed) = (None, false, Round(0));
        self.witnesses.iter_mut().for_each(|it| (it.agrees, it.denies) = (Round(0), false));
    }

    /// Drops what it holds. Nothing shows which of its servers lied, so the next try has only one.
    pub fn drop_run(&mut self) {
        self.forget_run();
        self.solo = (!self.is_over).then_some(None);
    }

    /// Drops what it holds if the head has moved in another way.
    pub fn follow(&mut self, own: &Ledger) {
        if self.run.as_ref().is_some_and(|run| run.first() != own.head + 1) {
            self.forget_run();
        }
    }

    /// A server has sent a round whose proof does not hold after the tip.
    pub fn on_false_round(&mut self, server: PeerId) {
        if self.run.is_some() {
            self.is_contested = true;
            self.witnesses.iter_mut().for_each(|it| it.denies |= it.id == server);
        }
    }

    /// Leaves one source, if a run has been dropped. Keys cost nothing, so witnesses get most turns.
    pub fn narrow(&mut self, net: &mut Net, sources: &mut Vec<Source>) {
        let Some(solo) = self.solo else { return };
        let ids = Vec::from_iter(sources.iter().filter(|it| it.is_heard).map(|it| it.contact.id));
        let solo = solo.filter(|(id, until)| net.now < *until && ids.contains(id)).or_else(|| {
            let witnesses = Vec::from_iter(ids.iter().filter(|&&id| self.is_witness(id)));
            let witness = net.rng.choice(witnesses).filter(|_| net.rng.u8(..4) > 0);
            Some((*witness.or_else(|| net.rng.choice(&ids))?, net.now + TURN))
        });
        sources.retain(|it| solo.is_some_and(|(id, _)| id == it.contact.id));
        self.solo = Some(solo);
    }

    /// Another try begins, which is another server's turn.
    pub fn pass_turn(&mut self) {
        self.solo = self.solo.map(|_| None);
    }

    /// Whether the peer may step to a checkpoint that its council has proved, or none if that is open.
    pub fn confirms(&mut self, now: Time, own: &Ledger, id: CheckpointId) -> Option<bool> {
        self.proposed.take_if(|it| it.0 != id);
        let (_, since, is_confirmed) = *self.proposed.get_or_insert((id, now, false));
        if !self.is_wary(own) || is_confirmed {
            return Some(true);
        }
        (now.since(since) > TURN).then_some(false)
    }

    /// No checkpoint waits to be confirmed.
    pub fn withdraw(&mut self) {
        self.proposed = None;
    }

    /// Whether most witnesses have not answered in time, or else have long confirmed nothing.
    fn delay(&self, now: Time) -> Option<Cause> {
        let waited = now.since(self.progress?.1);
        // One that has not joined, or is behind, answers, but has nothing to disagree with.
        let cause = match self.is_majority(|it| it.settled.is_some()) {
            true => Cause::LastingContactsDisagree,
            false => Cause::LastingContactsSilent,
        };
        match self.is_answered {
            false => (waited > PATIENCE.0).then_some(Cause::LastingContactsSilent),
            true => (waited > PATIENCE.1).then_some(cause),
        }
    }

    /// Why it cannot go on, if that is so.
    pub fn obstacle(&self, now: Time) -> Option<Cause> {
        let cause = self.delay(now).filter(|_| self.is_strict && !self.is_over)?;
        Some(match cause {
            Cause::LastingContactsSilent if !self.has_lasting_contacts => Cause::ContactsSilent,
            _ if !self.has_lasting_contacts => Cause::ContactsDisagree,
            _ => cause,
        })
    }

    fn nonce(&self, witness: PeerId) -> u64 {
        u64::from_le_bytes(prefix(blake3::hash(&pack(&(self.secret, witness))).as_bytes()))
    }

    /// Asks the witnesses about the last mark that it holds, if that is new or they are due again.
    pub fn ask(&mut self, net: &mut Net, rule: Rule, own: Option<&Ledger>, way: &Bootstrap) {
        if self.is_over || own.is_some_and(|own| !self.is_wary(own)) {
            return;
        }
        if self.began.is_none() {
            (self.secret, self.asked.0) = (net.rng.u64(..), NEWEST);
        }
        let began = *self.began.get_or_insert(net.now);
        let of_run = self.run.as_ref().and_then(|run| match run.is_stuck {
            true => Some(run.whole()),
            false => Some((run.last_mark()?, None)),
        });
        let of_step = self.proposed.map(|(id, ..)| (id.round + 1, Some(id.round + 1)));
        let of_start = self.unwitnessed_start.map(|it| (it.round, None));
        let of_start = of_start.filter(|it| self.asked.0 == NEWEST || self.asked.0 < *it);
        let topic = of_step.or(of_run).or(of_start).unwrap_or(self.asked.0);
        if topic != self.asked.0 && net.now >= self.asked.1 {
            (self.asked, self.backoff) = ((topic, net.now + LEAST_PAUSE), Backoff::default());
        }
        if let Some(own) = own.filter(|_| self.is_wanting) {
            let unnamed = self.witnesses.iter().filter(|it| !rule.roots.names(it.id));
            let room = MAX_UNNAMED.saturating_sub(unnamed.count());
            let voters = way
                .answers
                .iter()
                .map(|it| it.0.id)
                .filter(|&it| votes(own, it) && !self.is_witness(it));
            for id in Vec::from_iter(voters.take(room)) {
                self.witnesses.push(Witness::new((id, false)));
                self.backoff = Backoff::default();
            }
        }
        if !self.backoff.is_due(net.now) {
            return;
        }
        for witness in &self.witnesses {
            let given = rule.roots.named().find(|it| it.id == witness.id);
            let contact = given.unwrap_or(Contact::unresolved(witness.id));
            let (asker, nonce) = (way.me.id, self.nonce(witness.id));
            let (round, from) = self.asked.0;
            let question = MarkQuestion { asker, witness: witness.id, nonce, round, from };
            let message = Message::AskMark(Box::new(question));
            net.ask(way.route(witness.id).unwrap_or(contact), message.clone());
            if net.now.since(witness.heard.unwrap_or(began)) > CARRY_AFTER
                && let Some(&(carrier, _)) = net.rng.choice(&way.answers)
            {
                net.ask(carrier, message);
            }
        }
    }

    /// Takes an answer from anyone, if a witness signed it for this run of this peer, in the `latest` history.
    pub fn on_answer(&mut self, now: Time, world: &Hash, latest: HistoryId, answer: &MarkAnswer) {
        let MarkAnswer { question, mark, settled, history, .. } = *answer;
        let is_asked = self.began.is_some() && question.nonce == self.nonce(question.witness);
        let witness = self.witnesses.iter_mut().find(|it| it.id == question.witness);
        let Some(witness) = witness.filter(|_| is_asked && !self.is_over) else { return };
        if history < latest || !question.witness.signed(&answer.statement(world), &answer.signature)
        {
            return;
        }
        if !witness.is_ready(now) {
            witness.since = now;
        }
        (witness.heard, witness.settled) = (Some(now), witness.settled.max(settled));
        if mark.round > witness.reached.0 {
            witness.reached = (mark.round, now);
        }
        let topic = (question.round, question.from);
        if topic == self.asked.0 {
            witness.answer = Some(mark);
        }
        if topic == NEWEST && settled.is_some() {
            witness.last_word =
                witness.last_word.into_iter().chain([mark]).max_by_key(|it| it.round);
        }
        let Some(run) = &self.run else { return };
        if !witness.judge(run, mark) && topic == run.whole() && settled.is_some() {
            witness.lacks = Some(topic);
        }
    }
}
