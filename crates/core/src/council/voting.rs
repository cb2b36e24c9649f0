//! This peer's part in the vote, over all the open rounds: casting its votes, collecting others'
//! votes, and checking certificates.
//!
//! [`Voting`] takes messages and ticks. It writes votes to the log, sends them once they are
//! synced, and leaves each proof in its round for the peer to deliver.

use std::sync::Arc;

use crate::chain::{Notary, Parcel, ParcelSet, Signer, Statement, Sum, Verdict, equivocators};
use crate::council::exchange::{Exchange, Sending};
use crate::council::fence::Fence;
use crate::io::Log;
use crate::net::{ANSWER_BACKLOG, Limit, Net};
use crate::order::{Cast, Outlook, Replica, Window};
use crate::params::{FOLLOW_ROUNDS, QUIET_BATCH, WINDOW};
use crate::store::NoteKind;
use crate::types::{Identity, PeerId, Round, Time, VoteKey};
use crate::vote::Step;

/// A seat starts to vote on at most this many rounds in one tick. After a stall every open round is
/// due, and that many votes at once would overflow an uplink.
const ROUNDS_BEGUN_PER_TICK: usize = 2;
/// Seats vote only on rounds that have ended, but a collector's clock may be this many rounds
/// behind theirs.
const CLOCK_SLACK_ROUNDS: u64 = 1;

pub struct Voting {
    identity: Identity,
    vote_key: Option<VoteKey>,
    pub notary: Notary,
    pub fence: Fence,
    exchange: Exchange,
    /// When this peer last learnt of a certificate.
    certified: Time,
    /// Set once a valid certificate has conflicted with this peer's history. It lists the seats
    /// that signed both outcomes.
    pub conflict: Option<Vec<PeerId>>,
}

/// A vote to sign and send.
#[derive(Clone, Copy)]
struct Due {
    sending: Sending,
    cast: Cast,
    whole_batch: bool,
}

/// Whether the votes on an empty round should wait until the votes on the rest of its batch are
/// synced, so that they can be sent as one.
fn awaits_its_batch(window: &Window, round: Round) -> bool {
    let Some(batch) = window.batch(round) else { return false };
    let mut votes = batch.map(|open| open.seat.as_ref()?.quiet_votes());
    let first = votes.clone().next().flatten().map(|(voter, _)| voter);
    votes.clone().all(|it| it.is_some_and(|(voter, _)| Some(voter) == first))
        && votes.any(|it| it.is_some_and(|(_, is_synced)| !is_synced))
}

/// Where a seat votes that every round of a batch is empty, replaces those votes by one vote for
/// the whole batch.
fn join_batches(mut votes: Vec<Due>) -> Vec<Due> {
    let kind = |due: &Due| ((due.sending.round.0 - 1) / QUIET_BATCH, due.cast, due.sending.resends);
    votes.sort_by_key(kind);
    let runs = votes.chunk_by(|a, b| kind(a) == kind(b)).map(|run| {
        let is_empty = matches!(kind(&run[0]), (_, (0, _, ParcelSet::EMPTY), 0));
        let whole_batch = is_empty && run.len() as u64 == QUIET_BATCH;
        if whole_batch { vec![Due { whole_batch, ..run[0] }] } else { run.to_vec() }
    });
    runs.flatten().collect()
}

impl Voting {
    pub fn new(identity: Identity, notary: Notary, fence: Fence, now: Time) -> Self {
        let vote_key = identity.vote_secret().map(|secret| notary.scheme.key(secret));
        let exchange = Exchange::default();
        Self { identity, vote_key, notary, fence, exchange, certified: now, conflict: None }
    }

    /// Takes every step that is due in the open rounds, and returns the parcels of any suggestions
    /// to be gossiped. A peer that `is_replaying` old rounds fetches only the first few sealed sets.
    pub fn advance(
        &mut self,
        net: &mut Net,
        (replica, log): (&mut Replica, &mut Log),

        is_replaying: bool,
    ) -> Vec<Arc<Parcel>> {
        let Replica { ledger, window, head_elsewhere, timing, .. } = replica;
        if window.is_postponed(ledger.head + 1, net.now, timing.stable_age) {
            net.schedule.progress = net.now;
        }
        let (is_moving, mut suggestions) = (!net.is_stalled(), Vec::new());
        // Votes cannot be dropped, so a seat whose uplink has a queue starts no further round. If
        // enough seats do the same, the window of open rounds fills and the world's clock waits.
        let mut room = if net.backlog() < ANSWER_BACKLOG { ROUNDS_BEGUN_PER_TICK } else { 0 };
        for round in (ledger.head.0 + 1..=window.last().0).map(Round) {
            let is_due =
                window.open(round).is_some_and(|it| it.ended.is_some() && it.seat.is_some())
                    && self.fence.may_vote(round, ledger.votes_through())
                    && !(is_moving && round <= *head_elsewhere)
                    && !window.is_postponed(round, net.now, timing.stable_age);
            let is_quiet = is_due && window.is_quiet(round);
            let timing = timing.for_round(is_quiet);
            let (is_near, is_overdue) =
                (round <= ledger.head + FOLLOW_ROUNDS, round <= window.overdue);
            let open = window.open_mut(round).expect("the round is in the window");
            open.gather(net, ledger, &mut self.notary, timing);
            if is_near || !is_replaying || open.proof.is_none() {
                open.obtain(net, ledger, is_near && is_overdue);
            }
            if open.proof.is_none() && is_due {
                let outlook = Outlook { ledger, timing };
                if open.attempt() > 0 || room > 0 || round == ledger.head + 1 || is_quiet {
                    room -= usize::from(open.prevote(net, outlook)).min(room);
                }
                suggestions.extend(open.suggest(net, outlook, &self.identity));
            }
            let unsealed = open.seat.as_mut().filter(|_| open.proof.is_none());
            if let Some(note) = unsealed.and_then(|seat| seat.note(round)) {
                log.append(&mut net.outputs, NoteKind::Votes(note).into());
            }
            if open.has_substance() {
                net.note_traffic();
            }
        }
        suggestions
    }

    /// Sends the synced votes that are new, and repeats those that have brought no certificate.
    pub fn send_votes(&mut self, net: &mut Net, replica: &mut Replica) {
        let due = join_batches(self.due_votes(net, replica));
        let me = replica.ledger.roster.find(net.me).filter(|_| !due.is_empty());
        let has_its_key = me.is_some_and(|(_, me)| me.vote_key == self.vote_key);
        for Due { sending, cast: (attempt, step, digest), whole_batch } in due {
            let Sending { round, seat, .. } = sending;
            let Some(secret) = self.identity.vote_secret().filter(|_| has_its_key) else { break };
            let anchor = replica.ledger.term(round).anchor;
            let statement = Statement { round, whole_batch, attempt, step, digest, anchor };
            // A seat's vote says how sure the seat is of its earlier votes (`Memory`). It is never
            // less sure for a later round, so the first round's value is safe for a whole batch.
            let signer = Signer { memory: self.fence.memory(round), times: 1, seat };
            let vote = self.notary.sign(secret, statement, signer);
            self.exchange.send_vote(net, replica, sending, vote);
        }
        self.collect(net, replica);
    }

    fn due_votes(&mut self, net: &Net, replica: &mut Replica) -> Vec<Due> {
        let (head, timing, mut votes) = (replica.ledger.head, replica.timing, Vec::new());
        let is_silent = net.now.since(self.certified) > net.time_to_seal().max(2 * timing.patience);
        for round in (head.0 + 1..=replica.window.last_voted().0).map(Round) {
            let may_send = self.fence.may_vote(round, replica.ledger.votes_through())
                && !awaits_its_batch(&replica.window, round);
            let patience = timing.for_round(replica.window.is_quiet(round)).patience;
            let seat = replica.window.open_mut(round).and_then(|open| open.seat.as_mut());
            let Some(seat) = seat.filter(|_| may_send) else { continue };
            let new = seat.new_votes(net.now, patience);
            // Retransmitting for every open round would only lengthen the queue that delays the
            // votes. And while no round gets a certificate, retransmitting for the first round is
            // enough to find a quorum again.
            let may_repeat = round == head + 1 || (net.backlog() <= patience / 2 && !is_silent);
            let (again, resends) =
                may_repeat.then(|| seat.resend(net.now, patience)).flatten().unwrap_or_default();
            let sending = Sending { round, seat: seat.number, resends };
            let open = replica.window.open(round).expect("the round is in the window");
            // A seat that has the proof but not the set sends the proof too, so that the seats with
            // the set learn that it is sealed.
            for sum in open.certificates().filter(|_| resends > 0 && open.outcome().is_none()) {
                self.exchange.send_up(net, replica, sending, sum);
            }
            if open.proof.is_none() {
                let due = |sending| move |cast| Due { sending, cast, whole_batch: false };
                votes.extend(new.into_iter().map(due(Sending { resends: 0, ..sending })));
                votes.extend(again.into_iter().map(due(sending)));
            }
        }
        votes
    }

    /// Makes the certificates and the sums that are due from this peer as a collector, and sends
    /// the queued votes, sums and certificates.
    pub fn collect(&mut self, net: &mut Net, replica: &mut Replica) {
        for certificate in self.exchange.collect(net, &replica.ledger, &mut self.notary) {
            replica.hubs.on_certificate(net, net.me, certificate.statement);
            self.learn(net, replica, (net.me, true), &certificate);
        }
        self.exchange.flush(net, &replica.ledger);
    }

    /// Takes a seat's vote. A seat that is new to this collector, or that is retransmitting, is
    /// sent the certificates that it has missed.
    pub fn on_vote(
        &mut self,
        net: &mut Net,
        replica: &Replica,
        (from, again): (PeerId, bool),
        vote: Arc<Sum>,
    ) {
        let Statement { round, attempt, step, .. } = vote.statement;
        // Each vote is passed on to every collector, so votes for future rounds would let a liar
        // multiply the traffic.
        if round > replica.current(net) + CLOCK_SLACK_ROUNDS {
            net.counters.dropped_over_limit += 1;
            return;
        }
        let missed = match replica.window.open(round).filter(|open| open.seat.is_some()) {
            Some(open) => {
                let is_new = self.exchange.on_vote(net, replica, from, vote, again);
                let is_news = |it: &Statement| {
                    it.step == Step::Precommit || (it.attempt, it.step) >= (attempt, step)
                };
                let certificates = open.certificates().filter(|_| is_new || again);
                Vec::from_iter(certificates.filter(|it| is_news(&it.statement)))
            }
            None => Vec::from_iter(replica.window.proof(round).filter(|_| again)),
        };
        for certificate in missed {
            if net.grant(Limit::Requests, from, size_of::<Sum>()) {
                self.exchange.send_certificate(from, certificate);
            }
        }
    }

    /// Takes another collector's sum.
    pub fn on_sum(&mut self, net: &Net, replica: &Replica, from: PeerId, sum: Arc<Sum>) {
        let round = sum.statement.round;
        // A large council's sums take much memory, so those for future rounds are dropped. In a
        // small council, a seat whose clock is behind needs them.
        if let Some(open) = replica.window.open(round)
            && (open.seat.is_some() && open.proof.is_none())
            && (round <= replica.current(net) + CLOCK_SLACK_ROUNDS
                || !replica.council(round).is_large())
        {
            self.exchange.on_sum(net, replica, from, sum);
        }
    }

    /// Checks a certificate that a peer has sent, and acts on it, unless it would be no news. It
    /// `is_direct` if it came from a collector, and not by gossip.
    pub fn on_certificate(
        &mut self,
        net: &mut Net,
        replica: &mut Replica,
        (from, is_direct): (PeerId, bool),
        sum: &Arc<Sum>,
    ) {
        let (Replica { ledger, window, .. }, statement) = (&*replica, sum.statement);
        let conflicts = |own: &Statement| {
            statement.step == Step::Precommit
                && (own.digest, own.anchor) != (statement.digest, statement.anchor)
        };
        let mut proofs = statement.rounds().filter_map(|round| Some((round, window.proof(round)?)));
        let conflict = proofs.find(|(_, own)| conflicts(&own.statement));
        let lacking =
            statement.rounds().find(|&round| window.open(round).is_some_and(|it| it.lacks(sum)));
        let Some(round) = conflict.map(|(round, _)| round).or(lacking) else { return };
        let is_known = net.find(from).is_some() || ledger.roster.find(from).is_some();
        if !is_known || self.exchange.is_banned(from) {
            net.counters.dropped_over_limit += 1;
            return;
        }
        let term = window.recent(round).map_or_else(|| ledger.term(round), |recent| &recent.term);
        match (self.notary.judge(term, sum), conflict) {
            (Verdict::False, _) => self.exchange.ban(net, from),
            (Verdict::OtherHistory, _) => self.conflict = Some(Vec::new()),
            (_, Some((_, own))) => self.conflict = Some(equivocators(&term.council, [own, sum])),
            (_, None) => self.learn(net, replica, (from, is_direct), sum),
        }
    }

    /// Acts on a certificate that has been checked.
    fn learn(
        &mut self,
        net: &mut Net,
        replica: &mut Replica,
        (from, is_direct): (PeerId, bool),
        sum: &Arc<Sum>,
    ) {
        let Replica { ledger, window, timing, hubs, .. } = replica;
        let (statement, mut news) = (sum.statement, None);
        let is_timed = statement.step == Step::Precommit && !statement.whole_batch;
        for round in statement.rounds() {
            let Some(open) = window.open_mut(round).filter(|it| it.lacks(sum)) else { continue };
            let sent = open.seat.as_ref().and_then(|it| it.precommitted_at(statement.attempt));
            if let Some(sent) = sent.filter(|_| is_timed) {
                timing.note_wait(net.now.since(sent));
            }
            open.on_certificate(net.now, sum);
            let council = news.insert(&*ledger.term(round).council);
            open.is_from_hub = council.is_large() && council.is_hub(from) && !statement.whole_batch;
        }
        if let Some(council) = news {
            self.certified = net.now;
            self.exchange.on_answer(net, is_direct && !council.is_hub(from));
            self.exchange.send_down(net, hubs, council, sum);
            net.schedule.tick_at(net.now);
        }
    }

    /// Forgets old tallies, and gets ready for the next council. Call this once a round.
    pub fn review(&mut self, net: &Net, Replica { ledger, window, .. }: &Replica) {
        let unsealed = |round| window.open(round).filter(|open| open.proof.is_none());
        self.exchange.review(net, |round| Some(unsealed(round)?.attempt()));
        // The next council's keys are decompressed a few in each round. Doing them all at once
        // would delay its first proof by 60 ms.
        if let Some(council) = &ledger.succession.successors {
            let seats =
                ((ledger.head.0 % WINDOW) as u16..council.len() as u16).step_by(WINDOW as usize);
            seats.for_each(|seat| self.notary.scheme.prepare(council.key(seat)));
        }
    }
}
