//! One open round: waiting until it is old enough, then voting on its parcels.
//!
//! As in EpTO, age says that a round's events have almost surely arrived. The vote of
//! [`crate::vote`] then checks that before anything is delivered. This file feeds that vote with
//! the jurors' heartbeats, and makes sure that a ballot and the parcels behind it are on disk
//! before anyone hears of it.

use std::sync::Arc;
use std::time::Duration;

use crate::chain::ledger::{Ledger, Terms};
use crate::chain::parcel::{Parcel, ParcelSet};
use crate::gossip::pool::Pool;
use crate::gossip::repair::Repair;
use crate::net::Net;
use crate::net::link::LinkId;
use crate::order::jury::Jury;
use crate::order::tiebreak::Tiebreak;
use crate::params;
use crate::store::record::Ballots;
use crate::types::codec::{pack, prefix};
use crate::types::stats::plurality;
use crate::types::{Hash, Identity, Round, Time};
use crate::vote::{Ballot, Digest, EXACT_VOTERS, JURY, Seat, Stance, Verdict, Voter, witnessed};
use crate::wire::Vote;

/// From this attempt on, the coin may throw out all of a round's parcels. That ends any stalemate,
/// and their publishers stamp them again. A sampled voter does so only while it hears nearly all its
/// jurors: behind a cut, a few peers may have sealed the set that it would be giving up.
const DESPERATE_ATTEMPT: usize = 6;

pub(crate) struct Open {
    pub round: Round,
    pub pool: Pool,
    pub repair: Repair,
    pub jury: Jury,
    salt: Hash,
    /// When this peer's clock passed the round's end.
    pub ended: Option<Time>,
    /// What each juror said, as of the last tally, and a bit for each that said it has sealed.
    seats: Vec<Seat>,
    claims: u64,
    /// A bit for each seat that may have changed since.
    dirty: u64,
    pub sealed: Option<Digest>,
    /// This peer has become sure of what it had already said that it was ready for.
    pub newly_sure: bool,
    /// This peer's ballots: as they stand, as last sent to the log, and as the log has synced them.
    /// Only the last may be told, or counted.
    voter: Voter,
    noted: Voter,
    said: Voter,
    voting: bool,
    /// When a change that can wait must go to the log.
    note_by: Option<Time>,
    /// Since when the vote has waited for something that it can do without.
    waiting_since: Option<Time>,
    /// A set that many jurors hold and this peer does not.
    favourite: Option<Digest>,
    /// The last attempt that has looked like being needed.
    expected_attempt: usize,
    tiebreak: Tiebreak,
}

/// What a peer may do about an open round at this moment.
#[derive(Clone, Copy)]
pub(crate) struct Licence {
    /// It remembers all that it ever said about the round.
    pub vote: bool,
    /// The round is near enough the head to fetch whole sets for.
    pub fetch: bool,
    /// How long after its end the round is stable.
    pub stable_age: Duration,
    /// Peers may differ on who is barred.
    pub unsettled: bool,
}

impl Open {
    pub fn new(net: &mut Net, round: Round, terms: &Terms, max_bytes: usize) -> Self {
        Self {
            round,
            pool: Pool::new(round, max_bytes, net.rng.u64(..)),
            repair: Repair::new(round, terms.salt, net.rng.u32(..)),
            jury: Jury::default(),
            salt: terms.salt,
            ended: None,
            seats: Vec::new(),
            claims: 0,
            dirty: 0,
            sealed: None,
            newly_sure: false,
            voter: Voter::default(),
            noted: Voter::default(),
            said: Voter::default(),
            voting: false,
            note_by: None,
            waiting_since: None,
            favourite: None,
            expected_attempt: 0,
            tiebreak: Tiebreak::default(),
        }
    }

    /// Takes back what this peer wrote before a restart.
    pub fn recover(&mut self, net: &mut Net, note: &Ballots) {
        for set in &note.sets {
            self.repair.keep(set.clone());
            for parcel in set.parcels() {
                if self.pool.versions(parcel.header.name).all(|known| known.hash != parcel.hash) {
                    self.pool.insert(net, parcel.clone(), None);
                }
            }
        }
        (self.voter, self.noted, self.said) =
            (note.voter.clone(), note.voter.clone(), note.voter.clone());
    }

    /// The set that this peer told others it held in the first attempt.
    pub fn first_hold(&self) -> Option<Digest> {
        self.said.ballot(0)?.hold
    }

    /// The sealed set, once this peer has all of it.
    pub fn outcome(&self) -> Option<&Arc<ParcelSet>> {
        self.repair.get(self.sealed?)
    }

    /// Whether there is more to agree on than that nothing happened.
    pub fn has_substance(&self) -> bool {
        let digest = self.sealed.or(self.favourite);
        self.pool.count() > 0 || digest.is_some_and(|digest| digest != ParcelSet::EMPTY)
    }

    pub fn attempt(&self) -> usize {
        self.voter.attempt()
    }

    /// The ballot that others may hear for an attempt.
    pub fn said(&self, attempt: usize) -> Option<Ballot> {
        let mut ballot =
            *self.said.ballot(attempt).filter(|&ballot| *ballot != Ballot::default())?;
        ballot.sure = ballot.ready.is_some() && self.voter.ballot(attempt)?.sure;
        Some(ballot)
    }

    pub fn said_attempt(&self) -> usize {
        self.said.attempt()
    }

    pub fn synced(&mut self, note: &Ballots) {
        self.said.clone_from(&note.voter);
        self.dirty |= u64::from(self.jury.seats_self() || self.said.current().commit.is_some());
    }

    /// Has the next tally look at one juror's vote again, or at all.
    pub fn mark_dirty(&mut self, juror: Option<LinkId>) {
        let seat = |id| {
            self.jury.links.iter().position(|&other| other == id).map_or(0, |place| 1 << place)
        };
        self.dirty |= juror.map_or(u64::MAX, seat);
    }

    /// Whether [`Open::advance`] could have anything to do.
    pub fn is_under_way(&self) -> bool {
        self.ended.is_some() || self.dirty != 0 || self.sealed.is_some() || self.pool.is_waiting()
    }

    /// Takes every step that is due. Returns a note to append, if the ballots changed.
    pub fn advance(&mut self, net: &mut Net, licence: Licence) -> Option<Ballots> {
        self.pool.chase(net);
        if !self.jury.is_drawn() {
            return None;
        }
        self.pool.closing =
            self.ended.is_some_and(|end| net.now.since(end) > licence.stable_age / 2);
        if self.sealed.is_none() && self.tiebreak.attempt() > self.attempt() {
            self.tiebreak.look(net, &mut self.pool, &self.salt);
        }
        let voting = licence.vote && self.jury.slot.is_some();
        // A peer that may only now vote has yet to act on what it heard before.
        self.dirty |= u64::from(voting != std::mem::replace(&mut self.voting, voting));
        if self.sealed.is_none() && (self.dirty != 0 || self.waiting_since.is_some()) {
            self.tally(net, Licence { vote: voting, ..licence });
        }
        if let Some(digest) = self.sealed.or(self.favourite).filter(|_| licence.fetch) {
            self.obtain(net, digest);
        }
        if self.sealed.is_some() || !voting {
            return None;
        }
        if self.voter.current().hold.is_none() {
            self.close(net, licence.stable_age);
        }
        self.note(net)
    }

    /// Says what this peer holds, once the round is stable or many jurors have found it so.
    fn close(&mut self, net: &Net, stable_age: Duration) {
        let Some(age) = self.ended.map(|ended| net.now.since(ended)) else { return };
        let grace = if self.pool.is_waiting() { stable_age } else { Duration::ZERO };
        // On a network that is slower than its round trips suggest, parcels are still pouring in.
        let pouring = self.pool.mostly_arrived().is_some_and(|then| net.now.since(then) < age / 5);
        let grace = if pouring { 2 * stable_age } else { grace };
        if let Some(favourite) = self.favourite.filter(|&digest| self.repair.get(digest).is_some())
        {
            self.voter.hold(favourite);
        } else if age >= stable_age + grace {
            self.voter.hold(self.repair.keep(Arc::new(self.pool.snapshot())));
        }
    }

    /// What a juror last said for this peer's attempt.
    fn vote_of<'a>(&self, net: &'a Net, id: LinkId) -> Option<&'a Vote> {
        let counts = |vote: &&Vote| {
            vote.round == self.round && (vote.sealed || usize::from(vote.attempt) == self.attempt())
        };
        net[id].heartbeat.votes.iter().find(counts).filter(|_| !net[id].differs)
    }

    fn tally(&mut self, net: &mut Net, licence: Licence) {
        let (size, dirty) = (self.jury.links.len(), std::mem::take(&mut self.dirty));
        let mut seats = std::mem::take(&mut self.seats);
        seats.resize(size + usize::from(self.jury.seats_self()), Seat::default());
        for place in bits(dirty).take_while(|&place| place < size) {
            let id = self.jury.links[place];
            let (vote, link) = (self.vote_of(net, id), &net[id]);
            let ballot = vote.map(|vote| vote.ballot).unwrap_or_default();
            let claim = u64::from(vote.is_some_and(|vote| vote.sealed));
            let expected = link.alive && link.heartbeat.flags.voting && link.doubt == 0;
            seats[place] = Seat { ballot, expected };
            self.claims = self.claims & !(1 << place) | claim << place;
        }
        if self.jury.seats_self() {
            let ballot = self.said(self.attempt()).unwrap_or_default();
            seats[size] = Seat { ballot, expected: licence.vote };
        }
        self.sealed = self.follow(net, &seats);
        if self.sealed.is_none() {
            self.consider(net, &seats, licence);
        }
        self.seats = seats;
    }

    /// The set that enough jurors say that they have sealed.
    fn follow(&self, net: &Net, seats: &[Seat]) -> Option<Digest> {
        let (size, voters) = (self.jury.links.len(), self.jury.voters);
        if !witnessed(self.claims.count_ones() as usize, 0, size, voters) {
            return None;
        }
        let claimed = |place: &usize| self.claims >> place & 1 == 1;
        let claims: Vec<Digest> =
            (0..size).filter(claimed).filter_map(|place| seats[place].ballot.hold).collect();
        let alive =
            (0..size).filter(|place| claimed(place) || net[self.jury.links[*place]].alive).count();
        let (agree, digest) = plurality(&claims)?;
        witnessed(agree, alive - agree, size, voters).then_some(digest)
    }

    fn consider(&mut self, net: &mut Net, seats: &[Seat], licence: Licence) {
        let voting = licence.vote;
        let spoken =
            seats.iter().filter(|seat| seat.ballot.hold.is_some() | seat.ballot.ready.is_some());
        if 8 * spoken.count() <= 3 * seats.len().min(JURY) {
            (self.favourite, self.waiting_since) = (None, None);
            return;
        }
        let mut holds = Vec::with_capacity(seats.len());
        holds.extend(seats.iter().filter_map(|seat| seat.ballot.hold));
        let (backers, commonest) = plurality(&holds).unzip();
        let backers = backers.unwrap_or(0);
        self.favourite = commonest.filter(|_| 8 * backers > 3 * seats.len());
        // A parcel that is on its way here may be the very one in dispute.
        let dissent = 8 * (holds.len() - backers) > 3 * seats.len() && !self.pool.is_waiting();

        let before = *self.voter.current();
        let mut onlooker = self.voter.clone();
        let impatient = self.is_impatient(net);
        let voter = if voting { &mut self.voter } else { &mut onlooker };
        let verdict = voter.consider(seats, self.jury.benches(), impatient);
        let after = self.voter.current();
        if after.sure && !before.sure && self.said.current().ready.is_some() {
            (self.newly_sure, self.dirty) = (true, self.dirty | 1);
        }
        let failing =
            dissent || after.commit == Some(Stance::Unsure) || matches!(verdict, Verdict::Retry(_));
        if voting && failing && after.hold.is_some() {
            self.expected_attempt = self.voter.attempt() + 1;
        }
        if (before.ready, before.commit) != (after.ready, after.commit) {
            self.waiting_since = None;
        }
        match verdict {
            Verdict::Seal(digest) => self.sealed = Some(digest),
            Verdict::Divided if voting => {
                self.waiting_since.get_or_insert(net.now);
            }
            Verdict::Retry(lean) if voting => {
                self.waiting_since.get_or_insert(net.now);
                self.retry(net, lean, licence);
            }
            _ => self.waiting_since = None,
        }
    }

    /// Patience grows with each attempt. Were it always shorter than honest jurors take, liars who
    /// answer first could keep even a round that all agree on from being sealed.
    fn is_impatient(&self, net: &Net) -> bool {
        let patience = net.patience(2, 10) * (1 + self.attempt().min(9) as u32);
        self.waiting_since.is_some_and(|since| net.now.since(since) >= patience)
    }

    /// Starts the next attempt, once this peer has the set to hold in it.
    fn retry(&mut self, net: &mut Net, lean: Option<Digest>, licence: Licence) {
        let next = match lean {
            Some(digest) => self.obtain(net, digest).then_some(digest),
            None if self.is_desperate(net) => Some(self.repair.keep(Arc::new(Vec::new().into()))),
            None if self.tiebreak.attempt() <= self.attempt() => None,
            None => {
                let spread = licence.stable_age.max(net.patience(1, 20));
                let set = self.tiebreak.choose(net.now, &self.pool, spread, licence.unsettled);
                set.map(|set| self.repair.keep(set))
            }
        };
        if let Some(digest) = next {
            net.counters.contested_rounds += u64::from(self.attempt() == 0);
            self.voter.retry(digest);
            self.repair.reset(net);
            (self.waiting_since, self.favourite, self.dirty) = (None, None, u64::MAX);
        }
    }

    /// Whether to throw out all the round's parcels. All peers toss the same coin.
    fn is_desperate(&self, net: &Net) -> bool {
        let toss = pack(&("coin", self.round, self.attempt()));
        let [coin] = prefix(blake3::keyed_hash(&self.salt, &toss).as_bytes());
        let silent = self.jury.links.iter().filter(|&&id| !net[id].alive).count();
        let uncut = self.jury.voters <= EXACT_VOTERS || 8 * silent <= self.jury.links.len();
        self.attempt() >= DESPERATE_ATTEMPT && uncut && coin % 2 == 0
    }

    /// Draws the lot for the next attempt once this one looks like failing. Returns the parcels of
    /// this peer's own suggestion, if it was drawn.
    pub fn suggest(
        &mut self,
        net: &mut Net,
        ledger: &Ledger,
        me: &Identity,
        licence: Licence,
    ) -> Vec<Arc<Parcel>> {
        if self.sealed.is_some() || self.tiebreak.attempt() == self.expected_attempt {
            return Vec::new();
        }
        self.tiebreak = Tiebreak::new(ledger, self.round, self.expected_attempt);
        let Some(slot) = self.jury.slot.filter(|&slot| self.tiebreak.has_drawn(slot)) else {
            return Vec::new();
        };
        let set = self.worth_suggesting(net, licence);
        let digest = self.repair.keep(set.clone());
        let mut parcels = self.tiebreak.sign(ledger, me, (self.round, slot), (digest, &set));
        // One from before a restart may have come back.
        parcels.retain(|parcel| self.pool.versions(parcel.header.name).next().is_none());
        for parcel in &parcels {
            self.pool.insert(net, parcel.clone(), None);
        }
        parcels
    }

    fn worth_suggesting(&mut self, net: &mut Net, licence: Licence) -> Arc<ParcelSet> {
        // One that is late seconds another, or voters would differ on whether its own came in time.
        self.tiebreak.look(net, &mut self.pool, &self.salt);
        let seconded = self.tiebreak.first_fair(&self.pool, licence.unsettled);
        let bound = match self.voter.current() {
            ballot if self.attempt() == self.expected_attempt => ballot.hold,
            Ballot { ready: Some(Stance::For(digest)), .. } => Some(*digest),
            // A parcel that was merely late should get in. After that, agreeing matters more.
            _ => self.favourite.filter(|_| self.attempt() > 0),
        };
        let set = seconded.or_else(|| self.repair.get(bound?).cloned());
        set.unwrap_or_else(|| Arc::new(self.pool.snapshot()))
    }

    fn obtain(&mut self, net: &mut Net, digest: Digest) -> bool {
        if self.repair.get(digest).is_some() {
            return true;
        }
        let holds = |vote: &Vote| vote.round == self.round && vote.ballot.hold == Some(digest);
        let holders = self.jury.links.iter().copied();
        let holders: Vec<_> = holders
            .filter(|&id| net[id].alive && net[id].heartbeat.votes.iter().any(holds))
            .collect();
        let holders = trusted(holders, |&id| net[id].doubt > 0);
        let here = self.repair.obtain(net, &mut self.pool, digest, &holders);
        // A peer that waits for many parcels is overloaded rather than unlucky.
        if !here && self.sealed.is_some() && self.pool.awaited() <= params::HEDGED_PARCELS {
            self.repair.hedge(net, digest, &holders, self.jury.voters);
        }
        here
    }

    /// What the log lacks. A sure peer's commit waits a little, as the round is about to seal anyway.
    fn note(&mut self, net: &Net) -> Option<Ballots> {
        let (now, noted) = (self.voter.current(), self.noted.current());
        if self.attempt() == self.noted.attempt()
            && (now.hold, now.ready) == (noted.hold, noted.ready)
        {
            let can_wait = now.sure && matches!(now.commit, Some(Stance::For(_)));
            if now.commit == noted.commit
                || (can_wait && net.now < *self.note_by.get_or_insert(net.now + net.round / 2))
            {
                return None;
            }
        }
        let first_new = self.noted.attempt() + usize::from(noted.hold.is_some());
        self.noted.clone_from(&self.voter);
        self.note_by = None;
        Some(self.note_from(first_new))
    }

    /// All that the log has been given about this round, for a checkpoint.
    pub fn whole_note(&self) -> Option<Ballots> {
        (self.noted != Voter::default()).then(|| self.note_from(0))
    }

    fn note_from(&self, first_attempt: usize) -> Ballots {
        let holds =
            (first_attempt..=self.noted.attempt()).filter_map(|a| self.noted.ballot(a)?.hold);
        let mut holds = Vec::from_iter(holds);
        holds.sort_unstable();
        holds.dedup();
        let sets =
            holds.into_iter().filter_map(|digest| self.repair.get(digest).cloned()).collect();
        Ballots { round: self.round, voter: self.noted.clone(), sets }
    }
}

/// All but the doubted, unless those are over a third: then the fault is more likely our own.
fn trusted<T>(mut all: Vec<T>, doubted: impl Fn(&T) -> bool) -> Vec<T> {
    if 3 * all.iter().filter(|it| doubted(it)).count() <= all.len() {
        all.retain(|it| !doubted(it));
    }
    all
}

/// The places of the bits that are set, lowest first.
fn bits(mask: u64) -> impl Iterator<Item = usize> {
    let rests = std::iter::successors(Some(mask), |rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize)
}
