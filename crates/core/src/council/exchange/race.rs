//! The race between a fast proof and the two votes, as a collector runs it.
//!
//! Seats always back their drafts, which costs nothing, so a collector sees in each round whether enough of
//! them would have been in time for a fast proof. By the last rounds it picks one of three paces:
//!
//! | Enough seats were | It | A seat signs |
//! |---|---|---|
//! | Often missing | Does as if there were no fast proofs | A prevote and a precommit |
//! | Mostly there | Asks its seats to hold their sets, and sends whichever it has first | Those, and a second prevote if its set came between them |
//! | Always in time | Also keeps the certificate back | A prevote, and a second if its set came later |
//!
//! Only the last can lose time, so a world with time to spare leaves it at the first round that does. Only the second is
//! more work than two votes, so a crowded world does without it, and takes the last while few seats were missing. A second
//! vote costs it more than a wait in vain. Journals 5001, 6101 and 9003 have the runs.

use std::cmp::Ordering;
use std::time::Duration;

use super::{Count, Exchange};
use crate::chain::council::{Notary, Term};
use crate::chain::sum::{Statement, Sum};
use crate::net::Net;
use crate::params::WINDOW;
use crate::types::{PeerId, Round, Time};
use crate::vote::{Memory, Step};
use crate::wire::Message;

/// Seats hold their sets while at most so many of the last 8 rounds were sealed before enough had backed them.
const MISSED_OF_EIGHT: u32 = 2;
/// Certificates are kept back after so many rounds in which the backers were punctual, at first and after one in
/// which they were not. However often they are late, that delays at most one round in 350 unless the world is crowded.
const PROBATION_ROUNDS: [u32; 2] = [16, 128];
/// Seats are asked to hold their sets at least so many rounds before that.
const NOTICE_ROUNDS: u32 = 6;
/// Backers are punctual if they follow a quorum no later than they lately have, plus this share of a round.
const LAG_MARGIN_ROUNDS: f64 = 0.4;
/// The longest lag is forgotten by one part in this many in each round.
const LAG_MEMORY_ROUNDS: u32 = 64;
/// With enough backers, a certificate is kept for so many rounds' time in all. A precommit would wait for its set as
/// a holder does, so this loses nothing unless seats have to fetch that.
const LONGEST_PATIENCE_ROUNDS: f64 = 2.5;
/// A collector passes its seats' second prevotes on at once when so many in a hundred hold the set. A quorum is at most 59.
const HOLDERS_PERCENT: usize = 80;
/// It waits so many rounds for that many. The rest are needed only if the proof has not come within the second number.
const HOLDERS_GATHER_ROUNDS: [f64; 2] = [0.6, 1.8];

/// How the last rounds went.
pub(super) struct Record {
    /// A bit for each, which is set if it was sealed before enough seats had backed it.
    missed: u8,
    /// How many more must have punctual backers before certificates are kept back.
    probation: u32,
    /// The longest that those have lately taken after a quorum.
    lag: Duration,
    /// No seat holds a set before this round, since one was contested.
    holds_from: Round,
}

impl Default for Record {
    fn default() -> Self {
        Self {
            missed: 0,
            probation: PROBATION_ROUNDS[0],
            lag: Duration::ZERO,
            holds_from: Round(0),
        }
    }
}

impl Record {
    fn has_missed_few(&self) -> bool {
        self.missed.count_ones() <= MISSED_OF_EIGHT
    }
}

/// One statement's race, from when a quorum that mostly backs it has prevoted it.
#[derive(Clone, Copy)]
pub(super) struct Race {
    began: Time,
    has_backers: bool,
    /// Until when the certificate is kept back, if it is.
    deadline: Option<Time>,
    is_over: bool,
}

impl Count {
    /// Whether late prevotes are worth passing on, since they may yet make a fast proof.
    pub(super) fn is_racing(&self, net: &Net) -> bool {
        self.race
            .is_some_and(|it| !it.is_over && (it.deadline.is_some() || !net.budget.is_crowded()))
    }

    /// When the certificate that it keeps back must go.
    pub(super) fn certificate_due(&self) -> Option<Time> {
        self.race.filter(|it| !it.is_over)?.deadline
    }

    /// Follows the race for a statement, and returns its fast proof when there first is one.
    pub(super) fn run_race(
        &mut self,
        (net, notary): (&Net, &mut Notary),
        (term, statement): (&Term, &Statement),
        record: &mut Record,
    ) -> Option<Sum> {
        let (council, thresholds) = (&term.council, term.council.thresholds());
        if let Some(race) = self.race.as_mut().filter(|it| !it.is_over)
            && race.deadline.take_if(|it| *it <= net.now).is_some()
        {
            (self.changed, record.probation) = (true, PROBATION_ROUNDS[1]);
        }
        if !self.changed
            || (statement.attempt, statement.step) != (0, Step::Prevote)
            || self.race.is_some_and(|it| it.is_over)
            || self.tally.listed() < thresholds.quorum()
            || !term.has_fast_proofs()
        {
            return None;
        }
        let turnout = self.tally.turnout(council);
        let backers = turnout.at_least(Memory::Backing);
        if !thresholds.is_quorum(turnout) || 2 * backers <= thresholds.quorum() {
            return None;
        }
        let waits = |rounds: f64| net.round.mul_f64(rounds) + net.budget.slack();
        let patience = (record.lag + waits(LAG_MARGIN_ROUNDS)).min(waits(LONGEST_PATIENCE_ROUNDS));
        let may_keep = record.probation == 0 && record.has_missed_few() && !self.certified;
        let deadline = may_keep.then(|| net.now + patience);
        let begun = Race { began: net.now, has_backers: false, deadline, is_over: false };
        let race = self.race.get_or_insert(begun);
        if backers >= thresholds.fast_quorum() && !std::mem::replace(&mut race.has_backers, true) {
            let lag = net.now.since(race.began);
            let probation = PROBATION_ROUNDS[0] * u32::from(lag > patience);
            record.probation = record.probation.max(probation);
            // Only a lag that has beaten the precommits counts, or liars could stretch it a little in each round.
            if race.deadline.is_none() {
                record.lag = lag.max(record.lag - record.lag / LAG_MEMORY_ROUNDS);
            }
            race.deadline =
                race.deadline.map(|it| it.max(race.began + waits(LONGEST_PATIENCE_ROUNDS)));
        }
        let is_fast = thresholds.is_fast(turnout);
        let sum = is_fast.then(|| self.tally.certificate(Step::Fast, council, notary))??;
        race.is_over = true;
        Some(Sum { statement: Statement { step: Step::Fast, ..*statement }, ..sum })
    }

    /// How long to wait for more seats to hold the set, now that another does.
    pub(super) fn holders_gathering_time(&self, net: &Net) -> Duration {
        let votes = &self.tally.votes;
        let holders = votes.iter().filter(|it| it.memory() == Memory::Holding).count();
        let rounds = match holders.cmp(&(votes.len() * HOLDERS_PERCENT).div_ceil(100)) {
            Ordering::Less => HOLDERS_GATHER_ROUNDS[0],
            Ordering::Equal => return Duration::ZERO,
            Ordering::Greater => HOLDERS_GATHER_ROUNDS[1],
        };
        net.round.mul_f64(rounds) + net.budget.slack()
    }
}

impl Exchange {
    /// Notes how a round was sealed, and tells those of `peers` that vote here whether to hold their next sets.
    pub(super) fn end_race(&mut self, net: &Net, term: &Term, proof: Statement, peers: &[PeerId]) {
        let count = self.counts.get_mut(&Statement { step: Step::Prevote, ..proof });
        let record = &mut self.record;
        if proof.attempt > 0 {
            (record.missed, record.probation) = (u8::MAX, PROBATION_ROUNDS[1]);
            record.holds_from = record.holds_from.max(proof.round + WINDOW);
        } else if let Some(race) = count.and_then(|it| it.race.as_mut()) {
            let is_missed = !race.has_backers && proof.step != Step::Fast;
            record.missed = record.missed << 1 | u8::from(is_missed);
            // Nobody waits for a quiet batch, and a world's first one waits for handshakes.
            let renewed = PROBATION_ROUNDS[usize::from(!proof.is_quiet())].max(record.probation);
            record.probation = if is_missed { renewed } else { record.probation.saturating_sub(1) };
            race.is_over = true;
        }
        if net.budget.is_crowded() {
            record.probation = record.holds_from.since(proof.last_round()) as u32;
        }
        if term.has_fast_proofs() && term.council.has_ingress() {
            let word = Message::Hold(self.asks_to_hold(net));
            let clients =
                peers.iter().filter(|&it| *it != self.me && self.clients.contains_key(it));
            self.mail.extend(clients.map(|&to| (to, word.clone())));
        }
    }

    /// Whether it wants its seats to hold their sets.
    pub fn asks_to_hold(&self, net: &Net) -> bool {
        self.record.has_missed_few()
            && (!net.budget.is_crowded() || self.record.probation <= NOTICE_ROUNDS)
    }
}

#[cfg(all(test, feature = "lab"))]
mod tests {
    use super::*;
    use crate::chain::ledger::Ledger;
    use crate::chain::parcel::ParcelSet;
    use crate::chain::sum::Span;

    #[test]
    fn a_crowded_world_has_no_probation_but_while_its_seats_hold_no_sets_after_a_contest() {
        let (ledger, mut exchange) = (Ledger::of(70), Exchange::new(PeerId([0; 32])));
        let (term, mut net) =
            (ledger.term(Round(1)), Net::new(Time(0), Duration::from_millis(100), 0));
        net.budget.review_interval(&[(0, u8::MAX)], Duration::ZERO, (1e3, 1e6));
        let probations = [(4, 0), (8, 1), (36, 0), (40, 0)].map(|(round, attempt)| {
            let (span, step, digest) = (Span::ONE, Step::Precommit, ParcelSet::EMPTY);
            let proof =
                Statement { round: Round(round), span, attempt, step, digest, anchor: term.anchor };
            exchange.end_race(&net, term, proof, &[]);
            exchange.record.probation
        });
        assert_eq!(probations, [0, 32, 4, 0]);
    }
}
