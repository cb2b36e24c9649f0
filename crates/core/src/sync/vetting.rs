//! Holding a newcomer's replay back until its witnesses have confirmed it.
//!
//! A proof is as good as the council that signed it. A small council that has ended may since have come to
//! be all liars, and the first was the founder alone. So a newcomer applies the rounds of small councils to
//! a copy of its ledger, and delivers them once a majority of *all* its witnesses has named the same
//! [`Mark`] there or later. If a majority names another, it drops them, and tries one server at a time.
//!
//! Witnesses answer from memory. If it can fetch or hold no more, it has them look in their logs too. What most
//! neither remember nor retain is never delivered, and becomes part of a `lost` gap.
//!
//! That ends when it has reached the council that a majority of them says is sitting.
//!
//! A member that is restarted does the same if it has lasting contacts and no seat, so that no vote waits for it.
//! One that has a seat, or whose head has long stood still, *rechecks*: it does the same, but never waits long.
//!
//! The witnesses are its first [`Panel`], or a later one if that fails it. It waits for them as long as it
//! takes, unless that could stop the world: see [`Standing`].
//!
//! If all panels are gone, a witness's *last word* stands in for it: the newest mark that it had when it was
//! asked for that, or when it issued the ticket. From there the peer follows proofs alone, unless one seat could
//! make those, or the owner has listed peers that promise to stay.

use std::collections::VecDeque;
use std::time::Duration;

use crate::chain::block::chained;
use crate::chain::ledger::Ledger;
use crate::chain::marks::Mark;
use crate::chain::parcel::ParcelSet;
use crate::chain::proof::Sealed;
use crate::net::Net;
use crate::params::WINDOW;
use crate::sync::bootstrap::{Backoff, Bootstrap};
use crate::sync::fetch::Source;
use crate::sync::trust::{Origin, Roots};
use crate::types::codec::{pack, prefix};
use crate::types::{Cause, CheckpointId, Contact, Hash, HistoryId, PeerId, Round, Scheme, Time};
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
        Some(*self.chains.get(place)? == mark.hash || self.marks.contains(&mark))
    }
}

/// The `round` and the `from` of a [`MarkQuestion`].
type Topic = (Round, Option<Round>);
/// The first question, which brings a witness's last word.
const NEWEST: Topic = (Round(u64::MAX), None);

/// Witnesses of which a majority is believed, the most trusted first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Panel {
    #[default]
    Lasting,
    /// The contacts, if there are no lasting ones or the player gave a checkpoint too.
    Contacts,
    /// The first contact that came with a checkpoint. In a ticket that is the issuer, who chose the checkpoint.
    Issuer,
}

impl Panel {
    const ALL: [Self; 3] = [Self::Lasting, Self::Contacts, Self::Issuer];

    fn has(self, (roots, own): (&Roots, Standing), peer: PeerId) -> bool {
        let (is_peer, has_ticket) = (|it: &Contact| it.id == peer, roots.checkpoint.is_some());
        match self {
            Self::Lasting => roots.lasting_contacts.iter().any(is_peer),
            Self::Contacts => {
                (has_ticket || roots.lasting_contacts.is_empty())
                    && roots.contacts.iter().any(is_peer)
            }
            Self::Issuer => {
                let is_own = own.is_issuer || (own.has_noted_contacts && roots.mark.is_none());
                has_ticket && !is_own && roots.contacts.first().is_some_and(is_peer)
            }
        }
    }
}

/// What one witness has said.
struct Witness {
    id: PeerId,
    /// Whether it is in each [`Panel`].
    panels: [bool; 3],
    heard: Option<Time>,
    /// The mark that it has named in answer to the latest question.
    answer: Option<Mark>,
    last_word: Option<Mark>,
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
    fn is_fresh(&self, now: Time) -> bool {
        self.heard.is_some_and(|then| now.since(then) < ANSWER_LIFE)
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

/// What the world may need of a peer. One that may be needed goes on with proofs alone once it has lost
/// patience, since its witnesses may be gone for good, or be waiting for it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Standing {
    /// It has a vote key.
    pub can_vote: bool,
    /// It is a lasting contact itself.
    pub is_lasting: bool,
    /// It is its own first contact, as in a ticket that it has issued.
    pub is_issuer: bool,
    /// Its contacts are members that it noted before it lost its log, so nobody chose the first.
    pub has_noted_contacts: bool,
}

#[derive(Default)]
pub(super) struct Vetting {
    pub standing: Standing,
    is_over: bool,
    /// The peer is a member that has been restarted, and that has no seat.
    pub is_returning: bool,
    /// It is any other member that may have been away. It has not always needed witnesses, so it never waits long.
    is_recheck: bool,
    /// Whether it waits for its witnesses however long they take.
    is_strict: bool,
    /// It is a lasting contact that has been restarted, and that no vote waits for.
    counts_itself: bool,
    witnesses: Vec<Witness>,
    /// The witnesses that count.
    panel: Panel,
    /// The first panel has once been silent for too long.
    was_late: bool,
    /// No panel can answer, so last words count.
    is_deserted: bool,
    /// The last panel that has confirmed nothing for too long, and when that was.
    passed: Option<(Panel, Time)>,
    run: Option<Run>,
    /// The witnesses have vouched for the history up to this round, so no other proof for it means anything.
    pub vouched: Round,
    /// A server has sent a round that does not follow from the run.
    pub is_contested: bool,
    /// Since a run was dropped: the one server to fetch from, if it is chosen, and until when.
    solo: Option<Option<(PeerId, Time)>>,
    /// A checkpoint that proofs alone lead to, and since when.
    proposed: Option<(CheckpointId, Time)>,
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
            && now.since(self.began.map_or(moved, |it| it.max(moved))) > STALE_AFTER
            // One that ended unasked would begin again with each datagram, and no certificate would ever count.
            && may_be_misled(own, me)
        {
            let Self { standing, vouched, .. } = *self;
            *self = Self { standing, vouched, is_recheck: true, ..Self::default() };
        }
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
        self.members(self.panel).any(|it| it.id == peer)
    }

    fn members(&self, panel: Panel) -> impl Iterator<Item = &Witness> + Clone {
        self.witnesses.iter().filter(move |it| it.panels[panel as usize])
    }

    fn is_majority_of(&self, panel: Panel, counts: impl Fn(&Witness) -> bool) -> bool {
        self.members(panel).filter(|it| counts(it)).count() >= self.majority(panel)
    }

    /// How many witnesses are a majority of a panel. A lasting contact is one of the list, and counts itself
    /// once the others are late.
    fn majority(&self, panel: Panel) -> usize {
        let size = self.members(panel).count();
        match panel == Panel::Lasting && self.counts_itself && self.was_late {
            true => size.div_ceil(2).max(1),
            false => size / 2 + 1,
        }
    }

    fn is_majority(&self, counts: impl Fn(&Witness) -> bool) -> bool {
        self.is_majority_of(self.panel, counts)
    }

    /// Whether the first round that is held may be delivered.
    pub fn can_release(&self) -> bool {
        self.run
            .as_ref()
            .map(Run::first)
            .is_some_and(|first| self.is_over || self.is_majority(|it| it.agrees >= first))
    }

    /// Whether rounds that are held may yet be delivered, so that a skip would lose them for nothing.
    /// Only a witness's own word that it cannot confirm them counts against, however late that comes.
    pub fn has_hope(&self) -> bool {
        let may_confirm = |run: &Run| self.is_majority(|it| it.lacks != Some(run.whole()));
        self.can_release() || self.run.as_ref().is_some_and(may_confirm)
    }

    /// Whether it can hold another round.
    pub fn has_room(&self) -> bool {
        self.run.as_ref().is_none_or(|run| !run.is_full())
    }

    /// Takes the round after the tip.
    pub fn hold(&mut self, own: &Ledger, held: Held, scheme: Scheme) {
        let run = self.run.get_or_insert_with(|| {
            let (rounds, bytes, marks, chains, is_stuck) = Default::default();
            Run { rounds, bytes, tip: own.clone(), marks, chains, is_stuck }
        });
        run.tip.apply(held.round.set.clone(), scheme);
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
        run.marks.pop_front_if(|it| it.round <= first);
        self.run.take_if(|run| run.rounds.is_empty());
        self.solo = None;
        Some(held)
    }

    fn forget_run(&mut self) {
        (self.run, self.is_contested) = (None, false);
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
        // The round after it is empty, and is the first that a log has after a hole.
        let next = chained(&id.hash, &ParcelSet::from(Vec::new()));
        let marks = [(id.round, id.hash), (id.round + 1, next)];
        let (_, since) = *self.proposed.get_or_insert((id, now));
        let allows =
            |it: &Witness| it.answer.is_some_and(|it| marks.contains(&(it.round, it.hash)));
        if !self.is_wary(own) || self.is_majority(allows) {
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
        match self.is_majority(|it| it.is_fresh(now)) {
            false => (waited > PATIENCE.0).then_some(Cause::LastingContactsSilent),
            true => (waited > PATIENCE.1).then_some(cause),
        }
    }

    /// Why it cannot go on, if that is so.
    pub fn obstacle(&self, now: Time) -> Option<Cause> {
        let cause = self.delay(now).filter(|_| self.is_strict && !self.is_over)?;
        Some(match cause {
            Cause::LastingContactsSilent if self.panel != Panel::Lasting => Cause::ContactsSilent,
            _ if self.panel != Panel::Lasting => Cause::ContactsDisagree,
            _ => cause,
        })
    }

    /// Whether it waits for its witnesses however long they are silent.
    fn must_wait(
        &self,
        (roots, origin): (&Roots, Option<Origin>),
        me: PeerId,
        own: &Ledger,
        is_new: bool,
    ) -> bool {
        let has_lost_its_log = is_new && origin.is_some_and(|it| it.noted.is_some());
        let is_voter = own.roster.find(me).is_some_and(|it| it.1.vote_key.is_some());
        let may_sit = self.standing.can_vote && (is_voter || has_lost_its_log);
        match roots.lasting_contacts[..] {
            [_, ..] if is_new && roots.checkpoint.is_none() => true,
            _ if !is_new && roots.lists_only_host(origin) => false,
            _ => !may_sit,
        }
    }

    /// Turns to a later panel while that can answer, and the earlier ones are silent or confirm nothing.
    fn choose_panel(&mut self, now: Time) {
        let Some((_, since)) = self.progress else { return };
        let first = Panel::ALL.into_iter().find(|&it| self.members(it).next().is_some());
        let first = first.unwrap_or(Panel::Contacts);
        let is_ready = |it: &Witness| it.is_fresh(now) && it.settled.is_some();
        let ready = Panel::ALL.map(|it| self.is_majority_of(it, is_ready).then_some(it));
        self.was_late |= ready[first as usize].is_none() && now.since(since) > PATIENCE.0;
        if ready[self.panel as usize].is_some()
            && now.since(self.passed.map_or(since, |it| it.1.max(since))) > PATIENCE.1
        {
            self.passed = Some((self.panel, now));
        }
        self.is_deserted = self.was_late && ready == [None; 3];
        // The smallest, since those who are left of a larger one may be liars that confirm nothing.
        let has_spoken = |&it: &Panel| self.is_majority_of(it, |it| it.last_word.is_some());
        let departed = Panel::ALL.into_iter().rfind(has_spoken).filter(|_| self.is_deserted);
        let mut ready =
            ready.into_iter().flatten().filter(|_| self.was_late || self.passed.is_some());
        let next = ready.clone().find(|&it| Some(it) > self.passed.map(|it| it.0));
        self.panel = next.or(ready.next()).or(departed).unwrap_or(first);
    }

    /// Whether its witnesses have gone and it has reached their last words. Only a council of the present, or a
    /// later one, can then mislead it. A lone seat's does not do, since one liar would be enough.
    fn has_outlived_witnesses(&self, own: &Ledger) -> bool {
        self.is_deserted
            && self.is_majority(|it| it.last_word.is_some_and(|it| it.round <= own.head))
            && own.councils().all(|it| it.len() > 1)
    }

    /// Follows the roots, and ends the vetting when that is due. Returns whether the run is to be dropped.
    /// `is_refused` says that servers lack the round after the run.
    pub fn review(
        &mut self,
        now: Time,
        (roots, origin): (&Roots, Option<Origin>),
        (me, own): (PeerId, Option<&Ledger>),
        (is_new, is_refused): (bool, bool),
    ) -> bool {
        if self.is_over {
            return false;
        }
        let has_lasting = !roots.lasting_contacts.is_empty();
        let standing = self.standing;
        let listed = roots
            .vetters()
            .map(|it| (it.id, Panel::ALL.map(|panel| panel.has((roots, standing), it.id))));
        if !listed.clone().eq(self.witnesses.iter().map(|it| (it.id, it.panels))) {
            let (heard, answer, last_word, lacks, settled, agrees, denies) = Default::default();
            let witness = |(id, panels)| Witness {
                id,
                panels,
                heard,
                answer,
                last_word,
                lacks,
                settled,
                agrees,
                denies,
            };
            (self.witnesses, self.progress) = (listed.map(witness).collect(), None);
            (self.was_late, self.passed) = Default::default();
        }
        self.is_recheck &= !is_new
            && roots.lists_contacts_that_stay(origin)
            && own.is_some_and(|own| may_be_misled(own, me));
        if !(is_new || self.is_recheck || (self.is_returning && has_lasting)) {
            self.is_over = true;
            return self.run.is_some();
        }
        let Some(own) = own.filter(|own| self.is_wary(own)) else {
            self.progress = None;
            return false;
        };
        self.is_strict = !self.is_recheck && self.must_wait((roots, origin), me, own, is_new);
        self.counts_itself = self.is_strict && self.standing.is_lasting && !is_new;
        self.follow(own);
        let stride = if self.is_recheck { RECHECK_ROUNDS } else { 1 };
        self.progress =
            self.progress.filter(|it| own.head < it.0 + stride).or(Some((own.head, now)));
        if self.can_release() {
            return false;
        }
        for issuer in self.witnesses.iter_mut().filter(|it| it.panels[Panel::Issuer as usize]) {
            issuer.last_word = issuer.last_word.filter(|_| issuer.heard.is_some()).or(roots.mark);
        }
        self.choose_panel(now);
        if let Some(run) = self.run.as_ref().filter(|_| self.is_deserted) {
            for witness in &mut self.witnesses {
                witness.last_word.into_iter().for_each(|mark| _ = witness.judge(run, mark));
            }
        }
        let fresh = self.members(self.panel).filter(|it| it.is_fresh(now));
        let mut settled = Vec::from_iter(fresh.filter_map(|it| it.settled));
        settled.sort_unstable();
        let reached = settled.get(self.majority(self.panel) - 1).filter(|&&it| it <= own.head);
        let is_refuted = self.is_majority(|it| it.denies);
        if let Some(&round) = reached {
            (self.vouched, self.is_over) = (self.vouched.max(round), true);
            return is_refuted;
        }
        let may_all_go = !roots.lists_contacts_that_stay(origin);
        // Lasting contacts that come back together know that they are behind, and would wait for each other.
        let is_awaited = self.counts_itself && self.is_majority(|it| it.is_fresh(now));
        let may_go_on =
            !self.is_strict || is_awaited || (may_all_go && self.has_outlived_witnesses(own));
        if may_go_on && (self.witnesses.is_empty() || self.delay(now).is_some()) {
            self.is_over = true;
            return self.witnesses.iter().any(|it| it.denies);
        }
        if let Some(run) = &mut self.run {
            run.is_stuck |= is_refused || run.is_full();
        }
        is_refuted
    }

    fn nonce(&self, witness: PeerId) -> u64 {
        u64::from_le_bytes(prefix(blake3::hash(&pack(&(self.secret, witness))).as_bytes()))
    }

    /// Asks the witnesses about the last mark that it holds, if that is new or they are due again.
    pub fn ask(&mut self, net: &mut Net, roots: &Roots, own: Option<&Ledger>, way: &Bootstrap) {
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
        let of_step = self.proposed.map(|(id, _)| (id.round + 1, Some(id.round + 1)));
        let topic = of_step.or(of_run).unwrap_or(self.asked.0);
        if topic != self.asked.0 && net.now >= self.asked.1 {
            (self.asked, self.backoff) = ((topic, net.now + LEAST_PAUSE), Backoff::default());
        }
        if !self.backoff.is_due(net.now) {
            return;
        }
        for (witness, contact) in self.witnesses.iter().zip(roots.vetters()) {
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
        (witness.heard, witness.settled) = (Some(now), witness.settled.max(settled));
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
