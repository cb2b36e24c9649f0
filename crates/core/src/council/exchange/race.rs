//! The race between a fast proof and the two votes, as a collector runs it.
//!
//! Seats always back their drafts, which costs nothing, so a collector sees in each round whether enough of
//! them would have been in time for a fast proof. By the last rounds it picks one of three paces:
//!
//! | Fast proofs were | It | A seat signs |
//! |---|---|---|
//! | Often missed | Does as if there were none | A prevote and a precommit |
//! | Missed now and then | Asks its seats to hold their sets, and sends whichever it has first | Those, and a second prevote if its set came between them |
//! | Hardly ever missed | Also keeps the certificate back | A prevote, and a second if its set came later |
//!
//! Only the last can lose time, and only the second is more work than two votes. It must lie between the others, since hubs
//! differ a little on what was missed: if some kept certificates back while the rest asked for no holders, neither way would
//! have a quorum. Journals 5001 and 7000 have the runs.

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

/// Seats hold their sets while at most so many of the last so many rounds have missed their fast proofs.
const MISSED_TO_HOLD: (u32, u32) = (2, 8);
/// Certificates are kept back while both of these hold. The second is for a council that has only just enough seats, and
/// would lose time again and again.
const MISSED_TO_KEEP: [(u32, u32); 2] = [(1, 8), (3, 128)];
/// A crowded world has no time for a long race, so its seats hold their sets only from a few rounds before that.
const MISSED_TO_HOLD_IF_CROWDED: (u32, u32) = (3, 122);
/// Backers are punctual if they follow a quorum within a round, or as late as they lately have, plus this share of a round.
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
#[derive(Default)]
pub(super) struct Record {
    /// A bit for each, which is set if it was sealed before enough seats had backed it, or was kept back in vain.
    missed: u128,
    /// Seats hold no set of an earlier round, since one was contested.
    holds_from: Round,
    /// The longest that backers have lately taken after a quorum.
    lag: Duration,
}

impl Record {
    fn has_missed_at_most(&self, (most, rounds): (u32, u32)) -> bool {
        (self.missed << (u128::BITS - rounds)).count_ones() <= most
    }

    /// Whether a round's certificate is to be kept back.
    fn keeps(&self, round: Round) -> bool {
        MISSED_TO_KEEP.into_iter().all(|it| self.has_missed_at_most(it)) && round >= self.holds_from
    }
}

/// One statement's race, from when a quorum that mostly backs it has prevoted it.
#[derive(Clone, Copy)]
pub(super) struct Race {
    began: Time,
    has_backers: bool,
    /// Until when the certificate is kept back, if it is.
    deadline: Option<Time>,
    is_overdue: bool,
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
        (record, seats_patience): (&mut Record, Duration),
    ) -> Option<Sum> {
        let (council, thresholds) = (&term.council, term.council.thresholds());
        if let Some(race) = self.race.as_mut().filter(|it| !it.is_over)
            && race.deadline.take_if(|it| *it <= net.now).is_some()
        {
            (self.changed, race.is_overdue) = (true, true);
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
        // A seat that hears nothing for too long gives the attempt up, and the round would be contested.
        let longest = waits(LONGEST_PATIENCE_ROUNDS).min(seats_patience / 2);
        let patience = record.lag.max(net.round) + waits(LAG_MARGIN_ROUNDS);
        let keeps = record.keeps(statement.round) && !self.certified;
        let deadline = keeps.then(|| net.now + patience.min(longest));
        let begun = Race {
            began: net.now,
            has_backers: false,
            deadline,
            is_overdue: false,
            is_over: false,
        };
        let race = self.race.get_or_insert(begun);
        if backers >= thresholds.fast_quorum() && !std::mem::replace(&mut race.has_backers, true) {
            let lag = net.now.since(race.began);
            // Only a lag that has beaten the precommits counts, or liars could stretch it a little in each round.
            if race.deadline.is_none() {
                record.lag = lag.max(record.lag - record.lag / LAG_MEMORY_ROUNDS);
            }
            race.deadline = race.deadline.map(|it| it.max(race.began + longest));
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
            record.holds_from = record.holds_from.max(proof.round + WINDOW);
        } else if let Some(race) = count.and_then(|it| it.race.as_mut()) {
            let is_missed = (!race.has_backers || race.is_overdue) && proof.step != Step::Fast;
            record.missed = record.missed << 1 | u128::from(is_missed);
            race.is_over = true;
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
        self.record.has_missed_at_most(MISSED_TO_HOLD)
            && (!net.budget.is_crowded()
                || self.record.has_missed_at_most(MISSED_TO_HOLD_IF_CROWDED))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of rounds that are kept back in vain, and of those that are raced, if each misses by this chance.
    fn lost_and_raced(chance: f64) -> (f64, f64) {
        let (mut rng, mut record) = (fastrand::Rng::with_seed(7), Record::default());
        let (mut lost, mut raced, rounds) = (0, 0, 100_000);
        for _ in 0..rounds {
            let (keeps, is_missed) = (record.keeps(Round(1)), rng.f64() < chance);
            assert!(!keeps || record.has_missed_at_most(MISSED_TO_HOLD));
            lost += u32::from(keeps && is_missed);
            raced += u32::from(!keeps && record.has_missed_at_most(MISSED_TO_HOLD));
            record.missed = record.missed << 1 | u128::from(is_missed);
        }
        (f64::from(lost) / f64::from(rounds), f64::from(raced) / f64::from(rounds))
    }

    #[test]
    fn rare_misses_start_no_race_and_frequent_ones_lose_little_time() {
        assert!(lost_and_raced(0.005).1 < 0.02);
        for percent in [1, 2, 3, 5, 10, 20, 50] {
            assert!(lost_and_raced(f64::from(percent) / 100.0).0 < 0.02, "{percent}%");
        }
    }
}
