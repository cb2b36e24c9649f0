//! The rounds that are open, and the last few that were sealed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::chain::{Block, Ledger, Parcel, ParcelId, ParcelSet, Statement, Sum, Term};
use crate::net::{Clock, LinkId, Net};
use crate::order::round::OpenRound;
use crate::params::{QUIET_BATCH, RECENT_ROUNDS, WINDOW};
use crate::store::NoteKind;
use crate::types::{Round, Time};
use crate::vote::Digest;

#[derive(Default)]
pub struct Window {
    head: Round,
    /// The furthest head that any live link had reported when [`Self::review`] last ran.
    furthest_head: Round,
    /// The proofs of all rounds up to this one should have arrived by now, so the peer requests any
    /// that are missing.
    pub overdue: Round,
    /// Rounds `head + 1 ..= head + WINDOW`.
    open: VecDeque<OpenRound>,
    /// Rounds up to `head`, newest first.
    recent: VecDeque<Recent>,
}

/// A delivered round, which stays in memory for links that are a little behind.
pub(crate) struct Recent {
    pub block: Arc<Block>,
    pub term: Term,
    /// The parcels that missed this round and have already been counted toward a late `Gap`.
    pub late: Vec<ParcelId>,
}

impl Window {
    pub fn new(net: &mut Net, ledger: &Ledger) -> Self {
        let open = (1..=WINDOW).map(|ahead| OpenRound::new(net, ledger, ledger.head + ahead));
        Self { head: ledger.head, open: open.collect(), ..Self::default() }
    }

    /// The round after the head.
    pub fn next(&self) -> &OpenRound {
        &self.open[0]
    }

    /// The last round that is open.
    pub fn last(&self) -> Round {
        self.head + WINDOW
    }

    pub fn rounds(&self) -> impl Iterator<Item = &OpenRound> {
        self.open.iter()
    }

    pub fn rounds_mut(&mut self) -> impl Iterator<Item = &mut OpenRound> {
        self.open.iter_mut()
    }

    pub fn open(&self, round: Round) -> Option<&OpenRound> {
        self.open.get(distance(self.head + 1, round)?)
    }

    pub fn open_mut(&mut self, round: Round) -> Option<&mut OpenRound> {
        self.open.get_mut(distance(self.head + 1, round)?)
    }

    pub fn recent(&self, round: Round) -> Option<&Recent> {
        self.recent.get(distance(round, self.head)?)
    }

    pub fn recent_mut(&mut self, round: Round) -> Option<&mut Recent> {
        self.recent.get_mut(distance(round, self.head)?)
    }

    /// Notes which rounds have ended, and when.
    pub fn note_ends(&mut self, net: &Net, clock: &Clock) {
        // After a clock jump the true end of a round is unknown, so the end is dated at most one
        // round ago.
        let (current, earliest) =
            (clock.read(net.now).0, Time(net.now.0.saturating_sub(net.round.as_micros() as u64)));
        for open in self.open.iter_mut().filter(|open| open.round < current) {
            open.ended.get_or_insert_with(|| clock.end_of(open.round).max(earliest));
        }
    }

    /// Notes that the log has synced a note. If the note holds votes, they may now be sent.
    pub fn on_synced(&mut self, note: &NoteKind) {
        if let NoteKind::Votes(votes) = note
            && let Some(open) = self.open_mut(votes.round)
        {
            open.seat.iter_mut().for_each(|seat| seat.on_synced(votes));
        }
    }

    /// Decides which proofs are overdue. Call this once a round. The decision uses the links' heads
    /// of one round ago, because a proof that a link has only just received is probably on its way
    /// here too. `come_otherwise` says that rounds are coming by a replay or a recovery, in which
    /// case no proof is overdue.
    pub fn review(&mut self, net: &Net, come_otherwise: bool) {
        let heads = net.links().filter(|(_, it)| it.alive).map(|(_, it)| it.heartbeat.head);
        let overdue = std::mem::replace(&mut self.furthest_head, heads.max().unwrap_or_default());
        self.overdue = if come_otherwise { Round(0) } else { overdue };
    }

    /// Notes that a link can be asked for a sealed set, because the link has sent the set's proof.
    pub fn add_holder(&mut self, link: LinkId, proof: &Sum) {
        for round in proof.statement.rounds() {
            self.open_mut(round).into_iter().for_each(|open| open.add_holder(link));
        }
    }

    /// Moves the window past `block`, which `ledger` has just applied and which belongs to `term`.
    /// Returns how many of the events that this peer had for the round were left out of the block.
    pub fn slide(&mut self, net: &mut Net, ledger: &Ledger, block: Arc<Block>, term: Term) -> u64 {
        let mut done = self.open.pop_front().expect("the window is never empty");
        done.pool.abandon(net);
        let left_out = |parcel: &&Arc<Parcel>| !block.set.contains(parcel.header.name);
        let late = Vec::from_iter(done.pool.parcels().filter(left_out));
        let names = late.iter().map(|parcel| parcel.header.name).collect();
        self.recent.push_front(Recent { block: block.clone(), term, late: names });
        self.recent.truncate(RECENT_ROUNDS);
        self.head = ledger.head;
        self.open.push_back(OpenRound::new(net, ledger, ledger.head + WINDOW));
        late.iter().map(|parcel| parcel.event_count()).sum()
    }

    /// The set with this digest, if this peer has it.
    pub fn set(&self, round: Round, digest: Digest) -> Option<&Arc<ParcelSet>> {
        match self.recent(round) {
            Some(recent) => Some(&recent.block.set).filter(|set| set.digest() == digest),
            None => self.open(round)?.repair.get(digest),
        }
    }

    /// The proof of a round that is open or recent, if this peer has it.
    pub fn proof(&self, round: Round) -> Option<&Arc<Sum>> {
        match self.recent(round) {
            Some(recent) => recent.block.proof.as_ref(),
            None => self.open(round)?.proof.as_ref(),
        }
    }

    pub fn has_certificate(&self, statement: Statement) -> bool {
        let open = self.open(statement.round).into_iter().flat_map(OpenRound::certificates);
        open.chain(self.proof(statement.round)).any(|it| it.statement == statement)
    }

    /// Every version that this peer has of the parcel with this name.
    pub fn parcels(&self, round: Round, name: ParcelId) -> impl Iterator<Item = &Arc<Parcel>> {
        let sealed =
            self.recent(round).into_iter().flat_map(move |recent| recent.block.set.named(name));
        sealed.chain(self.open(round).into_iter().flat_map(move |open| open.pool.versions(name)))
    }

    /// The last round in which this peer has voted or moved to a later attempt, or else the head.
    pub fn last_voted(&self) -> Round {
        let voted = |open: &&OpenRound| open.seat.as_ref().is_some_and(|seat| seat.has_begun());
        self.open.iter().rfind(voted).map_or(self.head, |open| open.round)
    }

    /// The rounds of the batch that `round` is in, unless some have been delivered. A *batch* is
    /// [`QUIET_BATCH`] consecutive rounds, which one vote can seal if they are all empty.
    pub fn batch(&self, round: Round) -> Option<impl Iterator<Item = &OpenRound> + Clone> {
        let first = distance(self.head, Round((round.0 - 1) / QUIET_BATCH * QUIET_BATCH))?;
        Some(self.open.iter().skip(first).take(QUIET_BATCH as usize))
    }

    /// Whether every round of the batch that `round` is in is empty so far.
    pub fn is_quiet(&self, round: Round) -> bool {
        self.batch(round).is_some_and(|mut batch| !batch.any(OpenRound::has_substance))
    }

    /// Whether the vote on a round is put off until its empty batch ends, so that one vote can seal
    /// the whole batch.
    pub fn is_postponed(&self, round: Round, now: Time, stable_age: Duration) -> bool {
        let last = Round(round.0.next_multiple_of(QUIET_BATCH));
        let is_stable = |open: &OpenRound| open.is_stable(now, stable_age);
        // After a clock jump, a batch's last round may be stable before an earlier one. Voting then
        // would split the batch, and those votes would not add up with the other seats' votes for
        // the whole batch.
        let is_due = || {
            self.open(last).is_some_and(is_stable)
                && self.batch(round).into_iter().flatten().all(is_stable)
        };
        self.is_quiet(round) && !is_due()
    }
}

/// How many rounds `to` is after `from`. A plain cast would wrap on 32 bits, and let a peer name a
/// round 2³² ahead in place of an open one.
fn distance(from: Round, to: Round) -> Option<usize> {
    to.0.checked_sub(from.0)?.try_into().ok()
}
