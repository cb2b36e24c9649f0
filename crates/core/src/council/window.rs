//! The rounds that are open, and the last few that were sealed.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use crate::chain::block::Block;
use crate::chain::council::Term;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{Header, Parcel, ParcelId, ParcelSet};
use crate::chain::proof::Proof;
use crate::council::round::OpenRound;
use crate::net::Net;
use crate::params::{QUIET_BATCH, WINDOW};
use crate::types::{PeerId, Round, Time};
use crate::vote::Digest;

/// A round's pool holds several times what an honest world admits in a round.
const POOL_ROUNDS: f64 = 8.0;
const LEAST_POOL_BYTES: usize = 1 << 20;
/// For how many periods sealed rounds stay in memory, for links that are a little behind and to be compared with other proofs.
pub(crate) const RECENT_ROUNDS: usize = 48;
/// How many of the late parcels of older rounds are remembered.
const MAX_REPORTED: usize = 1024;

pub(crate) struct Window {
    me: PeerId,
    head: Round,
    /// Rounds `head + 1 ..= head + WINDOW`.
    open: VecDeque<OpenRound>,
    /// How many of those, from the first, may have been changed. The rest are as they were opened.
    touched: usize,
    /// Rounds up to `head`, newest first.
    recent: VecDeque<Recent>,
    /// The late parcels of the rounds before those, newest first.
    reported: VecDeque<(Round, ParcelId)>,
}

pub(crate) struct Recent {
    pub block: Arc<Block>,
    pub term: Term,
    /// The parcels that came too late and have been reported.
    pub late: Vec<ParcelId>,
    period: Round,
}

impl Window {
    pub fn new(net: &mut Net, ledger: &Ledger, me: PeerId) -> Self {
        let mut window = Self {
            me,
            head: ledger.head,
            open: VecDeque::new(),
            touched: 0,
            recent: VecDeque::new(),
            reported: VecDeque::new(),
        };
        for ahead in 1..=WINDOW {
            window.open_round(net, ledger, ledger.head + ahead);
        }
        window
    }

    fn open_round(&mut self, net: &mut Net, ledger: &Ledger, round: Round) {
        let council = &ledger.term(round).council;
        let seat = council.seat_of(self.me);
        let room =
            LEAST_POOL_BYTES.max((POOL_ROUNDS * ledger.limits.capacity_per_round as f64) as usize);
        self.open.push_back(OpenRound::new(net, (round, council), seat, room));
    }

    /// The round after the head.
    pub fn next(&self) -> &OpenRound {
        &self.open[0]
    }

    /// The last round that is open.
    pub fn last(&self) -> Round {
        self.head + WINDOW
    }

    pub fn rounds(&self) -> impl DoubleEndedIterator<Item = &OpenRound> {
        self.open.iter()
    }

    pub fn rounds_mut(&mut self) -> impl Iterator<Item = &mut OpenRound> {
        self.rounds_before_mut(self.last() + 1)
    }

    pub fn rounds_before_mut(&mut self, end: Round) -> impl Iterator<Item = &mut OpenRound> {
        let count = end.since(self.head + 1).min(WINDOW) as usize;
        self.touched = self.touched.max(count);
        self.open.range_mut(..count)
    }

    /// The rounds up to the last in which anything may have happened. Most of the window is still to come, and
    /// what looks at that in every tick only waits for cold memory.
    pub fn touched(&self) -> impl DoubleEndedIterator<Item = &OpenRound> {
        self.open.range(..self.touched)
    }

    pub fn touched_mut(&mut self) -> impl Iterator<Item = &mut OpenRound> {
        self.open.range_mut(..self.touched)
    }

    pub fn open(&self, round: Round) -> Option<&OpenRound> {
        self.open.get(distance(self.head + 1, round)?)
    }

    pub fn open_mut(&mut self, round: Round) -> Option<&mut OpenRound> {
        let at = distance(self.head + 1, round).filter(|&at| at < self.open.len())?;
        self.touched = self.touched.max(at + 1);
        self.open.get_mut(at)
    }

    pub fn recent(&self, round: Round) -> Option<&Recent> {
        self.recent.get(distance(round, self.head)?)
    }

    pub fn recent_mut(&mut self, round: Round) -> Option<&mut Recent> {
        self.recent.get_mut(distance(round, self.head)?)
    }

    /// Whether a parcel was reported as late while its round was recent.
    pub fn was_reported(&self, round: Round, name: ParcelId) -> bool {
        self.reported.contains(&(round, name))
    }

    /// Moves on past `block`, which `ledger` has applied and which was in `term`. Returns how many
    /// events this peer had for the round that were left out, or void for that reason.
    pub fn slide(&mut self, net: &mut Net, ledger: &Ledger, block: Arc<Block>, term: Term) -> u64 {
        let mut done = self.open.pop_front().expect("the window is never empty");
        self.touched = self.touched.saturating_sub(1);
        done.pool.abandon(net);
        let left_out = |name: ParcelId| block.set.named(name).next().is_none();
        let pooled = done.pool.parcels().filter(|parcel| left_out(parcel.header.name));
        let mut late = Vec::from_iter(pooled.map(|it| (it.header.name, it.event_count())));
        let is_new = |name| left_out(name) && done.pool.versions(name).next().is_none();
        late.extend(done.turned_away.into_iter().filter(|it| is_new(it.0)));
        // A parcel is void behind one that was left out, which may hold the start of its first event.
        let is_cut_off =
            |ParcelId { slot, index }| (0..index).any(|index| left_out(ParcelId { slot, index }));
        // It has lost nothing if another parcel has counted for its sequence number.
        let is_repeated = |it: &Header| {
            it.sequence.wrapping_sub(ledger.account(it.name.slot).sequence).cast_signed() < 0
        };
        let void = block.set.parcels().iter().zip(&*block.counted);
        let void = void.filter(|it| !it.1 && !is_repeated(&it.0.header));
        let void = void.map(|it| (it.0.header.name, it.0)).filter(|&(name, _)| {
            name.is_ordinary() && done.pool.versions(name).next().is_some() && is_cut_off(name)
        });
        let cut_off: u64 = void.map(|it| it.1.event_count()).sum();
        let names = late.iter().map(|it| it.0).collect();
        let period = ledger.period();
        self.recent.push_front(Recent { block: block.clone(), term, late: names, period });
        let is_old = |it: &mut Recent| period.since(it.period) >= RECENT_ROUNDS as u64;
        while let Some(Recent { block, late, .. }) = self.recent.pop_back_if(is_old) {
            late.into_iter().for_each(|name| self.reported.push_front((block.round(), name)));
            self.reported.truncate(MAX_REPORTED);
        }
        self.head = ledger.head;
        self.open_round(net, ledger, ledger.head + WINDOW);
        cut_off + late.iter().map(|it| it.1).sum::<u64>()
    }

    /// The set with this digest, if this peer has it.
    pub fn set(&self, round: Round, digest: Digest) -> Option<&Arc<ParcelSet>> {
        match self.recent(round) {
            Some(recent) => Some(&recent.block.set).filter(|set| set.digest() == digest),
            None => self.open(round)?.repair.get(digest),
        }
    }

    /// The proof of a round that is open or recent, if this peer has it.
    pub fn proof(&self, round: Round) -> Option<&Proof> {
        match self.recent(round) {
            Some(recent) => recent.block.proof.as_ref(),
            None => self.open(round)?.proof.as_ref(),
        }
    }

    /// The parcels of this name.
    pub fn parcels(&self, round: Round, name: ParcelId) -> impl Iterator<Item = &Arc<Parcel>> {
        let sealed =
            self.recent(round).into_iter().flat_map(move |recent| recent.block.set.named(name));
        sealed.chain(self.open(round).into_iter().flat_map(move |open| open.pool.versions(name)))
    }

    /// The last round in which this peer's seat has done anything, or else the head.
    pub fn last_voted(&self) -> Round {
        let voted = |open: &&OpenRound| open.seat.as_ref().is_some_and(|seat| seat.has_begun());
        self.touched().rfind(voted).map_or(self.head, |open| open.round)
    }

    /// The open rounds of a round's batch, from `first` on.
    fn batch_from(&self, first: Round) -> impl Iterator<Item = &OpenRound> + Clone {
        let rest = batch_of(first).end().since(first) as usize + 1;
        self.open.iter().skip(distance(self.head + 1, first).unwrap_or(usize::MAX)).take(rest)
    }

    /// The first of those that has substance.
    fn first_with_substance(&self, first: Round) -> Option<&OpenRound> {
        let touched = (self.head + 1 + self.touched as u64).since(first) as usize;
        self.batch_from(first).take(touched).find(|it| it.has_substance())
    }

    /// Whether a round is in a lull: nothing has happened in its batch or, if its council
    /// [joins votes](OpenRound::joins_votes), in the rest of that.
    pub fn is_quiet(&self, round: Round) -> bool {
        let joins_votes = self.open(round).is_some_and(|it| it.joins_votes());
        let first = if joins_votes { round } else { *batch_of(round).start() };
        first > self.head && self.first_with_substance(first).is_none()
    }

    /// Whether the vote on a round may go with that on the next. In a world with a tempo that holds only for the
    /// rounds of a lull that has just ended, since seats would differ on whether to wait with any other.
    pub fn may_ride(&self, round: Round) -> bool {
        let first = *batch_of(round).start();
        let is_in_lull = || {
            first > self.head && self.first_with_substance(first).is_none_or(|it| it.round >= round)
        };
        self.open(round)
            .is_some_and(|it| it.joins_votes() || (it.brisk_age.is_some() && is_in_lull()))
    }

    /// The round with whose vote an empty one rides, if there is one yet.
    pub fn carrier(&self, round: Round) -> Option<&OpenRound> {
        self.may_ride(round).then_some(())?;
        self.first_with_substance(round).filter(|it| it.round > round)
    }

    /// The last round of this seat's first vote: the next, or the one with whose events that has ridden. It goes by
    /// the votes, since suggestions give substance to a rider that has stalled.
    pub fn first_carried(&self) -> Round {
        let has_events = |it: &&OpenRound| {
            it.seat
                .iter()
                .flat_map(|seat| seat.voter().votes())
                .any(|vote| vote.2 != ParcelSet::EMPTY)
        };
        let rides = self.may_ride(self.head + 1);
        let mut batch = self
            .batch_from(self.head + 1)
            .take_while(|it| it.joins_votes() || (rides && it.brisk_age.is_some()));
        batch.find(has_events).map_or(self.head + 1, |it| it.round)
    }

    /// The first round that events wait for, unless the world is in a lull.
    pub fn next_awaited(&self) -> Option<&OpenRound> {
        let next = self.head + 1;
        (!self.is_quiet(next)).then(|| self.carrier(next).unwrap_or(self.next()))
    }

    /// Whether the vote on a round waits for the end of its lull, when one vote will do for all.
    pub fn is_postponed(&self, round: Round, now: Time, stable_age: Duration) -> bool {
        let (first, last) = batch_of(round).into_inner();
        let is_stable = |open: &OpenRound| open.is_stable(now, stable_age);
        // After the clock has jumped, the last round may be stable before the one ahead of it. The batch
        // would then be voted on in parts, which do not add up with the other seats' votes for the whole.
        let is_due = || {
            let lull = self.batch_from(first.max(self.head + 1));
            self.open(last).is_some_and(is_stable)
                && lull.filter(|it| self.is_quiet(it.round)).all(is_stable)
        };
        self.is_quiet(round) && !is_due()
    }
}

/// The rounds of the [batch](QUIET_BATCH) that a round is in.
pub(crate) fn batch_of(round: Round) -> RangeInclusive<Round> {
    let last = round.0.next_multiple_of(QUIET_BATCH).max(QUIET_BATCH);
    Round(last - QUIET_BATCH + 1)..=Round(last)
}

/// How many rounds `to` is after `from`. A plain cast would wrap on 32 bits, and let a peer name a
/// round 2³² ahead in place of an open one.
fn distance(from: Round, to: Round) -> Option<usize> {
    to.0.checked_sub(from.0)?.try_into().ok()
}
