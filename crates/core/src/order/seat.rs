//! One council member's state in one round: its [`Voter`], which of its votes are on disk and which
//! have been sent, and its timers.
//!
//! A vote is sent only once the log has synced it. Votes are not acknowledged: a seat that receives
//! no certificate sends its votes again, with the certificates that other seats may lack.

use std::sync::Arc;
use std::time::Duration;

use crate::chain::{ParcelSet, Sum};
use crate::store::Votes;
use crate::types::{Round, Time};
use crate::vote::{Attempt, Digest, Step, Voter};

/// The pause between retransmissions of a vote grows up to this, so that a stalled world uses
/// little bandwidth.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// A vote that is due to be sent, and has yet to be signed.
pub(crate) type Cast = (Attempt, Step, Digest);

#[derive(Default)]
#[cfg_attr(test, derive(Clone))]
pub struct Seat {
    /// This seat's index in the round's council.
    pub number: u16,
    /// The seat's voting state as it is now. `noted` is that state as last appended to the log, and
    /// `synced` is as last synced to disk.
    voter: Voter,
    noted: Voter,
    synced: Voter,
    /// The sets that the seat has voted for, and how many of them have been appended to the log.
    sets: Vec<Arc<ParcelSet>>,
    noted_sets: usize,
    /// The latest certificate of prevotes, and the latest of timeouts, that the seat knows.
    prevotes: Option<Arc<Sum>>,
    timeouts: Option<Arc<Sum>>,
    /// When the seat entered its current attempt, and when it last sent a prevote or a precommit in
    /// that attempt.
    entered: Option<Time>,
    voted: Option<Time>,
    /// For each step, the last attempt in which the seat has sent a vote.
    sent: [Option<Attempt>; 3],
    sent_at: Time,
    /// How many times the seat has retransmitted its current votes.
    resends: u32,
}

impl Seat {
    pub fn new(number: u16) -> Self {
        Self { number, ..Self::default() }
    }

    pub fn voter(&self) -> &Voter {
        &self.voter
    }

    /// The latest certificate of prevotes that the seat knows.
    pub fn prevotes(&self) -> Option<&Arc<Sum>> {
        self.prevotes.as_ref()
    }

    pub fn certificates(&self) -> impl Iterator<Item = &Arc<Sum>> {
        self.prevotes.iter().chain(&self.timeouts)
    }

    /// Whether the seat has voted in this round, or has moved past attempt 0.
    pub fn has_begun(&self) -> bool {
        self.voter != Voter::default()
    }

    /// Whether a certificate of prevotes or of timeouts is later than any of its kind that the seat
    /// knows.
    pub fn lacks(&self, certificate: &Sum) -> bool {
        let statement = &certificate.statement;
        let known = if statement.step == Step::Prevote { &self.prevotes } else { &self.timeouts };
        known.as_ref().is_none_or(|known| known.statement.attempt < statement.attempt)
    }

    /// Takes a certificate of prevotes or of timeouts, which has been checked.
    pub fn on_certificate(&mut self, certificate: &Arc<Sum>) {
        if !self.lacks(certificate) {
            return;
        }
        let (before, statement) = (self.voter.attempt(), &certificate.statement);
        if statement.step == Step::Prevote {
            self.voter.on_prevotes(statement.certified());
            self.prevotes = Some(certificate.clone());
        } else {
            self.voter.on_timeouts(statement.attempt);
            self.timeouts = Some(certificate.clone());
        }
        if self.voter.attempt() > before {
            (self.entered, self.voted) = (None, None);
        }
    }

    /// Prevotes a set that the seat has in full, if its lock allows. The set is written to the log
    /// with the vote.
    pub fn prevote_set(&mut self, set: Arc<ParcelSet>) {
        self.voter.prevote(set.digest(), None);
        self.keep(set);
    }

    /// Prevotes a hub's draft in attempt 0, without having its set.
    pub fn prevote_draft(&mut self, digest: Digest) {
        assert_eq!(self.voter.attempt(), 0, "later certificates must show that a set can be had");
        self.voter.prevote(digest, None);
    }

    /// Restarts the timeout in attempt 0. Call this when the round makes progress that the seat
    /// cannot act on yet, such as a certificate for a set that is still arriving.
    pub fn on_answer(&mut self, now: Time) {
        if self.voter.attempt() == 0 {
            self.voted = self.voted.map(|it| it.max(now));
        }
    }

    /// Takes attempt 0's certificate of prevotes together with its set. The set is written to the
    /// log with the precommit.
    pub fn on_first_certificate(&mut self, certificate: &Arc<Sum>, set: Arc<ParcelSet>) {
        self.keep(set);
        self.on_certificate(certificate);
    }

    fn keep(&mut self, set: Arc<ParcelSet>) {
        if !set.parcels().is_empty() && self.sets.iter().all(|it| it.hash() != set.hash()) {
            self.sets.push(set);
        }
    }

    /// Prevotes the set of a checked certificate of prevotes. A quorum already has that set on
    /// disk, so this seat need not have it.
    pub fn prevote_certified(&mut self, certificate: &Sum) {
        self.voter.prevote(certificate.statement.digest, Some(certificate.statement.attempt));
    }

    /// The record to append to the log, if the seat's voting state has changed since the last
    /// record.
    pub fn note(&mut self, round: Round) -> Option<Votes> {
        (std::mem::replace(&mut self.noted, self.voter) != self.voter).then(|| {
            let first_set = std::mem::replace(&mut self.noted_sets, self.sets.len());
            self.note_from(round, first_set)
        })
    }

    /// One record with all that this seat has logged in the round, to be copied into a checkpoint.
    pub fn whole_note(&self, round: Round) -> Option<Votes> {
        (self.noted != Voter::default()).then(|| self.note_from(round, 0))
    }

    fn note_from(&self, round: Round, first_set: usize) -> Votes {
        let (sets, certificates) = (self.sets[first_set..].to_vec(), self.certificates().cloned());
        Votes { round, voter: self.noted, sets, certificates: certificates.collect() }
    }

    pub fn on_synced(&mut self, note: &Votes) {
        self.synced = note.voter;
    }

    /// Restores the state that this seat logged before a restart.
    pub fn recover(&mut self, note: &Votes) {
        (self.voter, self.noted, self.synced) = (note.voter, note.voter, note.voter);
        self.sets.extend_from_slice(&note.sets);
        self.noted_sets = self.sets.len();
        note.certificates.iter().for_each(|certificate| self.on_certificate(certificate));
    }

    /// If the seat has voted only for the empty set and only in attempt 0, returns its voting state
    /// and whether that is synced.
    pub fn quiet_votes(&self) -> Option<(Voter, bool)> {
        let is_quiet = self.has_begun()
            && self.voter.attempt() == 0
            && self.voter.votes().all(|(.., digest)| digest == ParcelSet::EMPTY);
        is_quiet.then_some((self.voter, self.voter == self.synced))
    }

    /// How long the seat has been in its current attempt. The first call starts the timer.
    pub fn waited(&mut self, now: Time) -> Duration {
        now.since(*self.entered.get_or_insert(now))
    }

    /// When the seat sent its precommit in `attempt`, if that is the current attempt.
    pub fn precommitted_at(&self, attempt: Attempt) -> Option<Time> {
        self.voted.filter(|_| {
            self.voter.attempt() == attempt && self.sent[Step::Precommit as usize] == Some(attempt)
        })
    }

    /// Whether the seat's last vote has brought no certificate for too long, given that a healthy
    /// step takes less than `patience`. Each attempt waits longer than the last, so some attempt
    /// outlasts any network delay.
    pub fn is_overdue(&mut self, now: Time, patience: Duration) -> bool {
        let attempt = self.voter.attempt();
        let wait = patience.saturating_mul(attempt.saturating_add(2)) / 2;
        match self.voted {
            Some(voted) => now.since(voted) >= wait,
            // The seat has long waited for a suggestion, and still has nothing that it may prevote.
            None => attempt > 0 && self.waited(now) >= 4 * wait,
        }
    }

    /// The votes that may be sent: those that are synced, and a timeout if one is due.
    fn votes(&mut self, now: Time, patience: Duration) -> impl Iterator<Item = Cast> + use<> {
        let timeout = (self.voter.attempt(), Step::Timeout, ParcelSet::EMPTY);
        self.synced.votes().chain(self.is_overdue(now, patience).then_some(timeout))
    }

    /// Returns the votes that have not been sent yet, and marks them as sent. The caller must send
    /// them.
    pub fn new_votes(&mut self, now: Time, patience: Duration) -> Vec<Cast> {
        let mut votes = Vec::from_iter(self.votes(now, patience));
        votes.retain(|&(attempt, step, _)| {
            self.sent[step as usize].replace(attempt) != Some(attempt)
        });
        if !votes.is_empty() {
            (self.sent_at, self.resends) = (now, 0);
        }
        let is_binding = |it: &Cast| it.0 == self.voter.attempt() && it.1 != Step::Timeout;
        self.voted = votes.iter().any(is_binding).then_some(now).or(self.voted);
        votes
    }

    /// If a retransmission is due, returns all the seat's votes and the number of this
    /// retransmission.
    pub fn resend(&mut self, now: Time, patience: Duration) -> Option<(Vec<Cast>, u32)> {
        let pause = (patience * (1 << self.resends.min(8))).min(LONGEST_PAUSE).max(patience);
        (self.has_begun() && now.since(self.sent_at) >= pause).then(|| {
            (self.sent_at, self.resends) = (now, self.resends.saturating_add(1));
            (self.votes(now, patience).collect(), self.resends)
        })
    }
}
