//! Moving the open rounds along: this peer's own votes, and the certificates that it hears.

mod fast;
mod hub;
mod sending;
mod splits;
mod straggling;
mod turn;

use std::sync::Arc;

use crate::chain::council::{Verdict, equivocators};
use crate::chain::ledger::Ledger;
use crate::chain::proof::Proof;
use crate::chain::sum::{Statement, Sum};
use crate::context::Context;
use crate::council::ballot::Ballot;
use crate::council::exchange::Exchange;
use crate::council::round::OpenRound;
use crate::gossip::spread::Spread;
use crate::net::Net;
use crate::net::hubs::Hubs;
use crate::params::{SHIFTS, WINDOW};
use crate::replica::Replica;
use crate::sync::catchup::Catchup;
use crate::types::{PeerId, Round, Time};
use crate::vote::Step;
use crate::wire::Message;

/// Seats vote only on rounds that have ended, but a collector's clock may be this far behind theirs.
const CLOCK_SLACK_ROUNDS: u64 = 1;

pub(crate) struct Voting {
    exchange: Exchange,
    /// For the rounds of each shift, or one that works would hide one that does not.
    answers: [Answers; SHIFTS],
    /// The latest rounds that it has had a certificate of prevotes for, and a proof.
    latest_certified: [Round; 2],
    /// It has been too short of processor time for a hub's work, and does none until then.
    resigned_until: Time,
    /// The latest round in which most hubs had parcels to report.
    busy_round: Round,
    /// The certificates that wait for the next tick, each with its sender and whether it came directly.
    put_off: Vec<((PeerId, bool), Arc<Sum>)>,
    /// Its hub wants it to hold its sets.
    is_asked_to_hold: bool,
    /// It holds none before this round.
    holds_from: Round,
    /// The prevotes that it has sent without holding their sets.
    backed: Vec<(Statement, Ballot)>,
}

#[derive(Clone, Copy)]
struct Answers {
    /// When it last learnt of a certificate.
    certified: Time,
    /// The same, without the proofs of first attempts that gossip has brought. Those may have been made long before.
    answered: Time,
    /// When a hub last sent it one.
    hub_answered: Time,
}

/// What a sum that was sent as a certificate turns out to be.
pub(crate) enum Heard {
    /// It is known, of no use, or false.
    Nothing,
    /// A certificate to [learn](Voting::learn).
    News,
    /// The council has sealed another history too. These members signed both proofs.
    Fork(Vec<PeerId>),
}

impl Voting {
    pub fn new(me: PeerId, now: Time) -> Self {
        Self {
            exchange: Exchange::new(me),
            answers: [Answers { certified: now, answered: now, hub_answered: now }; SHIFTS],
            latest_certified: [Round(0); 2],
            resigned_until: now,
            busy_round: Round(0),
            put_off: Vec::new(),
            is_asked_to_hold: false,
            holds_from: Round(0),
            backed: Vec::new(),
        }
    }

    pub fn hubs(&self) -> &Hubs {
        &self.exchange.hubs
    }

    pub fn is_banned(&self, peer: PeerId) -> bool {
        self.exchange.is_banned(peer)
    }

    /// Checks no more certificates from a peer that has forged one.
    pub fn ban(&mut self, net: &mut Net, peer: PeerId) {
        self.exchange.ban(net, peer);
    }

    /// Looks for collectors, and gets ready for the councils to come.
    pub fn review(&mut self, cx: &mut Context, replica: &Replica, spread: &mut Spread) {
        let busy = cx.is_busy();
        let (ledger, window, head_elsewhere) =
            (replica.ledger(), replica.window(), replica.head_elsewhere());
        // The councils that a replay passes through are of no use to it.
        if head_elsewhere > window.last() {
            return;
        }
        let unsealed = |round| window.open(round).filter(|open| open.proof.is_none());
        if let Some(ended) = window.next_awaited().and_then(|it| it.ended) {
            self.exchange.on_backlog(&cx.net, cx.net.now.since(ended));
        }
        // With a quarter of the world out of reach a quorum has few votes to spare.
        self.exchange.is_wary = cx.timing.is_hurried(&cx.net) || cx.net.silent_share() > 0.25;
        self.exchange.review(&mut cx.net, ledger, busy, |round| Some(unsealed(round)?.attempt()));
        spread.review_ingress(cx, replica, &self.exchange.hubs);
        // Decompressing all of a council's keys for its first proof would hold that up by 60 ms.
        if let Some(council) = &ledger.succession.successors {
            let seats = (0..council.len() as u16).skip((ledger.head.0 % WINDOW) as usize);
            seats
                .step_by(WINDOW as usize)
                .for_each(|seat| cx.notary.scheme.prepare(council.key(seat)));
        }
    }

    /// The certificates that it has newly added up as a collector. Each goes to [`on_own`](Self::on_own).
    pub fn collect(&mut self, cx: &mut Context, ledger: &Ledger) -> Vec<Arc<Sum>> {
        self.exchange.collect(&mut cx.net, ledger, &mut cx.notary)
    }

    pub fn on_own(&mut self, cx: &Context, ledger: &Ledger, certificate: &Sum) {
        // What it adds up as a standby says nothing for the hubs.
        if ledger.term_of(&certificate.statement).council.is_hub(cx.me) {
            self.exchange.hubs.on_certificate(cx.net.now, cx.me, Some(certificate.statement));
        }
    }

    /// Sends the council's messages.
    pub fn flush(&mut self, cx: &mut Context, ledger: &Ledger) {
        self.exchange.flush(&mut cx.net, ledger);
        if let Some(due) = self.exchange.next_due(ledger.head) {
            cx.ticks.by(due);
        }
    }

    /// Takes a seat's vote. One that is new here, or stuck, is sent what it has missed.
    pub fn on_vote(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        from: PeerId,
        vote: Arc<Sum>,
        again: bool,
    ) {
        let net = &mut cx.net;
        let (statement, window) = (vote.statement, replica.window());
        // Each vote is passed on to every collector, so a liar must not have the whole window to fill.
        if statement.last_round() > replica.clock().read(net.now).0 + CLOCK_SLACK_ROUNDS {
            net.counters.dropped_over_limit += 1;
            return;
        }
        if let Some(open) = window.open(statement.round).filter(|open| open.seat.is_some()) {
            let is_new =
                self.exchange.on_vote(net, replica.ledger(), (from, open.attempt()), vote, again);
            let helps = |it: &&Arc<Sum>| {
                it.statement.seals()
                    || (it.statement.attempt, it.statement.step)
                        >= (statement.attempt, statement.step)
            };
            for certificate in open.certificates().filter(helps).filter(|_| is_new || again) {
                if cx.rate_limits.proofs.grant(net, from, size_of::<Sum>()) {
                    self.exchange.send_certificate(from, certificate);
                }
            }
        } else if let Some(proof) = window.proof(statement.round).filter(|_| again)
            && cx.rate_limits.proofs.grant(net, from, size_of::<Sum>())
        {
            self.exchange.send_certificate(from, proof.sum());
        }
    }

    /// Takes another collector's sum.
    pub fn on_sum(
        &mut self,
        cx: &Context,
        replica: &Replica,
        from: PeerId,
        sum: Arc<Sum>,
        is_checked: bool,
    ) {
        let (ledger, window, clock) = (replica.ledger(), replica.window(), replica.clock());
        let latest = clock.read(cx.net.now).0 + CLOCK_SLACK_ROUNDS;
        // A large council's sums take much room. In a small one, a seat whose clock is behind needs them.
        let may_hold = |open: &&OpenRound| {
            sum.statement.last_round() <= latest || !ledger.term(open.round).council.is_large()
        };
        let open = window.open(sum.statement.round).filter(may_hold);
        if let Some(open) = open.filter(|open| open.seat.is_some() && open.proof.is_none()) {
            self.exchange.on_sum((&cx.net, ledger), (from, open.attempt()), sum, is_checked);
        }
    }

    /// Takes another collector's word that it has met a forgery.
    pub fn on_check_sums(&mut self, cx: &mut Context, ledger: &Ledger, from: PeerId) {
        if ledger.councils().any(|it| it.seat_of(from).is_some()) {
            self.exchange.be_careful(cx.net.now);
        }
    }

    /// Checks what a peer says is a certificate, if it would be news.
    pub fn check(
        &mut self,
        cx: &mut Context,
        (replica, catchup): (&Replica, &Catchup),
        (from, is_direct): (PeerId, bool),
        sum: &Arc<Sum>,
    ) -> Heard {
        let (ledger, window) = (replica.ledger(), replica.window());
        let net = &mut cx.net;
        let statement = sum.statement;
        if is_direct {
            let open = window.open(statement.round).into_iter().flat_map(|it| it.certificates());
            let is_known = open
                .chain(window.proof(statement.round).map(Proof::sum))
                .any(|it| it.statement == statement);
            self.exchange.hubs.on_certificate(net.now, from, is_known.then_some(statement));
            if is_known && self.exchange.hubs.is_relied_on(from) {
                self.answers[self.exchange.hubs.shift_of(statement.last_round())].hub_answered =
                    net.now;
            }
        }
        let conflict = statement.rounds().find_map(|round| {
            let differs = |own: &&Proof| {
                let says = |it: Statement| (it.digest_in(round), it.anchor);
                says(own.statement) != says(statement)
            };
            Some((round, window.proof(round).filter(differs).filter(|_| statement.seals())?))
        });
        let lacking =
            statement.rounds().find(|&round| window.open(round).is_some_and(|it| it.lacks(sum)));
        let Some(round) = conflict.map(|(round, _)| round).or(lacking) else {
            return Heard::Nothing;
        };
        // That round's council may have ended long ago, and its keys may be a liar's by now.
        if catchup.is_wary(ledger) || round <= catchup.vouched() {
            return Heard::Nothing;
        }
        if !statement.seals() && statement.attempt == 0 && Self::abstains(cx, replica) {
            return Heard::Nothing;
        }
        let net = &mut cx.net;
        let is_known = net.find(from).is_some() || ledger.roster.find(from).is_some();
        if !is_known || self.exchange.is_banned(from) {
            net.counters.dropped_over_limit += 1;
            return Heard::Nothing;
        }
        let term = window.recent(round).map_or_else(|| ledger.term(round), |recent| &recent.term);
        match (cx.notary.judge(term, sum), conflict) {
            (Verdict::False, _) => {
                self.exchange.ban(net, from);
                Heard::Nothing
            }
            (Verdict::Certificate, None) => {
                if is_direct {
                    self.exchange.hubs.on_certificate(net.now, from, Some(statement));
                }
                Heard::News
            }
            (Verdict::Certificate, Some((_, own))) => {
                // A peer that has stopped answers nobody, so the sender would never see the other proof.
                net.send_message(from, None, Message::Proof(own.sum().clone()));
                Heard::Fork(equivocators(&term.council, [own, sum]))
            }
            (Verdict::OtherHistory, _) => Heard::Fork(Vec::new()),
        }
    }

    /// Acts on a certificate that has been checked. It `is_direct` if it did not come by gossip.
    pub fn learn(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        (from, is_direct): (PeerId, bool),
        certificate: &Arc<Sum>,
    ) {
        let (ledger, _, window) = replica.split();
        let (statement, mut news) = (certificate.statement, None);
        let is_timed = statement.step == Step::Precommit && !statement.is_quiet();
        for round in statement.rounds() {
            if let Some(open) = window.open_mut(round).filter(|open| open.lacks(certificate)) {
                let sent = open.seat.as_ref().and_then(|it| it.precommitted_at(statement.attempt));
                if let Some(sent) = sent.filter(|_| is_timed) {
                    cx.timing.note_wait(cx.net.now.since(sent));
                }
                open.on_certificate(cx.net.now, certificate);
                let council = &ledger.term(round).council;
                open.note_sender(
                    (council.is_large() || cx.net.has_slow_relay()) && council.is_hub(from),
                );
                news = Some(round);
            }
        }
        if let Some(round) = news {
            let answers = &mut self.answers[self.exchange.hubs.shift_of(round)];
            answers.certified = cx.net.now;
            if is_direct || statement.attempt > 0 {
                answers.answered = cx.net.now;
            }
            for (latest, step) in
                self.latest_certified.iter_mut().zip([Step::Prevote, Step::Precommit])
            {
                if statement.step == step || statement.step == Step::Fast {
                    *latest = round.max(*latest);
                }
            }
            let council = &ledger.term(round).council;
            if is_direct && council.is_hub(from) {
                answers.hub_answered = cx.net.now;
            }
            // Rounds are delivered in a burst after a stall, and strikes that waited for that would shun a good hub.
            if statement.seals() {
                self.exchange.hubs.strike(council);
            }
            // Standbys are less busy than hubs, so that they come first now and then does not show that they are needed.
            let lacks_hubs = cx.net.now.since(answers.hub_answered) > cx.timing.patience;
            let is_relief =
                is_direct && (lacks_hubs || !council.is_large()) && !council.is_hub(from);
            // Seats pass other certificates around at their own times, and would then be at different crews.
            let ends_a_stall = statement.seals() || !lacks_hubs || !council.is_large();
            self.exchange.on_answer(&cx.net, is_relief, ends_a_stall);
            self.exchange.send_down(&cx.net, ledger.term(round), certificate);
            if statement.seals() {
                self.review_holding(&cx.net, &statement, council.is_hub(cx.me));
            }
            cx.ticks.by(cx.net.now);
        }
    }
}
