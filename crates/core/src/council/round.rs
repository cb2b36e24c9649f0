//! One open round, from its end until a peer has both its proof and its set.
//!
//! A seat prevotes its hub's [draft](super::draft) of the round. Failing that, it waits until age says,
//! as in EpTO, that the round's events have almost surely arrived: the round is *stable*. It then
//! prevotes the parcels that it has. Everyone else only waits for the proof, and [fetches](fetching) whatever it
//! lacks of the set that was sealed.

mod contest;
mod drafted;
mod fetching;
mod holding;
mod prevote;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use self::drafted::Drafted;
use crate::chain::council::{Council, Notary, Verdict};
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{MAX_LISTED, ParcelId, ParcelSet};
use crate::chain::proof::Proof;
use crate::chain::sum::{Statement, Sum};
use crate::council::draft::Admissions;
use crate::council::seat::{Dissent, Seat, Support};
use crate::council::suggestion::{self, Choice, Suggestions};
use crate::council::timing::{HASTY_ATTEMPTS, Timing};
use crate::gossip::pool::Pool;
use crate::gossip::repair::Repair;
use crate::net::Net;
use crate::net::clock::Clock;
use crate::net::link::LinkId;
use crate::params;
use crate::stages::{RoundState, Stage, Stages, Timeline};
use crate::store::record::Votes;
use crate::timeouts;
use crate::types::{Round, Time};
use crate::vote::{Attempt, Digest, Step};
use crate::wire::DraftPart;

/// What a seat knows from outside a round.
#[derive(Clone, Copy)]
pub(crate) struct Circumstances {
    pub timing: Timing,
    /// Peers may differ on who is barred.
    pub unsettled: bool,
    /// Its hub's draft is most likely only late. A vote for its own pool would split the seats.
    pub awaits_draft: bool,
}

pub(crate) struct OpenRound {
    pub round: Round,
    pub pool: Pool,
    pub repair: Repair,
    pub suggestions: Suggestions,
    pub admissions: Admissions,
    /// The parcels that came too late for the pool, with how many events each has.
    pub turned_away: BTreeMap<ParcelId, u64>,
    joins_votes: bool,
    /// The first attempt whose certificate of prevotes shows that a quorum has its set. That is 1 if
    /// seats may prevote drafts unseen.
    first_sure: Attempt,
    /// The sets that this seat's hub has sent for attempts 0 and 1.
    pub draft: Drafted,
    pub redraft: Drafted,
    /// That hub says that no set can win attempt 0.
    is_hopeless: bool,
    /// What its seat had at the stable age, if it went on waiting for more.
    unwaited: Option<Arc<ParcelSet>>,
    /// An earlier certificate of prevotes and when it came, until the seat has its set.
    unmatched: Option<(Arc<Sum>, Time)>,
    support: Support,
    dissent: Dissent,
    /// When this peer's clock passed the round's end.
    pub ended: Option<Time>,
    /// When it passed the end of the round before, if that was still open then.
    pub began: Option<Time>,
    /// Its stable age, if the world has a [tempo](crate::chain::tempo) and all its parcels name an end.
    pub brisk_age: Option<Duration>,
    /// The world has a tempo, but one of its parcels names no end.
    pub is_unhurried: bool,
    /// How many early ends its period has left.
    pub credit: u8,
    /// This peer's seat, if it is on the round's council.
    pub seat: Option<Seat>,
    /// The last attempt for which it has considered making a suggestion, and when.
    suggested: (Attempt, Time),
    pub proof: Option<Proof>,
    /// Links that have said that they have the proof and its set.
    holders: Vec<LinkId>,
    /// Whether this peer has passed the proof on.
    gossiped: bool,
    /// The proof came from a hub, so the peers nearby most likely have it from theirs.
    is_from_hub: bool,
    /// The hubs fell mute while they had its parcels, so each of those may have reached only a few peers.
    is_stranded: bool,
    /// The same holds if a flood has just overrun the trees.
    is_flooded: bool,
    /// The state in which it was last counted.
    counted: RoundState,
    pub timeline: Timeline,
}

impl OpenRound {
    pub fn new(
        net: &mut Net,
        (round, council): (Round, &Council),
        seat: Option<u16>,
        max_bytes: usize,
    ) -> Self {
        Self {
            round,
            pool: Pool::new(round, max_bytes, net.rng.u64(..)),
            repair: Repair::new(round, net.rng.u32(..)),
            suggestions: Suggestions::default(),
            admissions: Admissions::default(),
            turned_away: BTreeMap::new(),
            joins_votes: council.is_large() || net.has_slow_relay(),
            first_sure: council.has_ingress().into(),
            draft: Drafted::default(),
            redraft: Drafted::default(),
            is_hopeless: false,
            unwaited: None,
            unmatched: None,
            support: Support::None,
            dissent: Dissent::default(),
            ended: None,
            began: None,
            brisk_age: None,
            is_unhurried: false,
            credit: 0,
            seat: seat.map(|number| Seat::new(number, round, net.now)),
            suggested: (0, net.now),
            proof: None,
            holders: Vec::new(),
            gossiped: false,
            is_from_hub: false,
            is_stranded: false,
            is_flooded: false,
            counted: RoundState::Running,
            timeline: Timeline::default(),
        }
    }

    /// Takes back what this peer wrote before a restart.
    pub fn recover(&mut self, net: &mut Net, note: &Votes) {
        for set in &note.sets {
            self.repair.keep(set.clone());
            for parcel in set.parcels() {
                if self.pool.versions(parcel.header.name).all(|known| known.hash != parcel.hash) {
                    self.pool.insert(net, parcel.clone(), None);
                }
            }
        }
        self.seat.iter_mut().for_each(|seat| seat.recover(note));
    }

    /// Where this peer stands in the round.
    pub fn state(&self) -> RoundState {
        match (&self.proof, self.seat.as_ref().map(Seat::voter)) {
            (Some(_), _) if self.outcome().is_some() => RoundState::Sealed,
            (Some(_), _) => RoundState::Repairing,
            (None, Some(voter)) if voter.has_precommitted() => RoundState::Precommitted,
            (None, Some(voter)) if voter.attempt() > 0 && voter.is_undecided() => {
                RoundState::Choosing
            }
            (None, Some(voter)) if voter.attempt() == 0 && self.unmatched.is_some() => {
                RoundState::Matching
            }
            (None, Some(voter)) if !voter.is_undecided() => RoundState::Prevoted,
            (None, _) if self.ended.is_some() => RoundState::Gathering,
            (None, _) => RoundState::Running,
        }
    }

    /// Counts its state, if that has changed.
    pub fn count_state(&mut self, stages: &mut Stages) {
        let state = self.state();
        if std::mem::replace(&mut self.counted, state) != state {
            *stages.states.entry(state).or_default() += 1;
        }
    }

    /// Whether seats vote on empty rounds [together](super::ballot) with the next one that is not.
    pub fn joins_votes(&self) -> bool {
        self.joins_votes
    }

    /// Notes that the hubs fell mute while they had its parcels.
    pub fn strand(&mut self) {
        self.is_stranded = true;
    }

    pub fn is_stranded(&self) -> bool {
        self.is_stranded
    }

    /// Decides which parcels were early, now that hubs no longer watch for them.
    pub fn settle(&mut self, is_flooded: bool) {
        self.is_flooded = is_flooded;
        self.pool.settle_early(is_flooded);
    }

    /// Takes a part of its hub's redraft. A seat leaves attempt 0 for that `at_once` if no set can win there.
    pub fn on_redraft(&mut self, part: DraftPart, at_once: bool) {
        self.redraft.add(part);
        self.is_hopeless |= at_once;
    }

    /// Notes whether its latest certificate came from a hub.
    pub fn note_sender(&mut self, is_hub: bool) {
        self.is_from_hub = is_hub;
    }

    /// Once the round is sealed and its set is here, and only once: whether the proof came from a hub.
    pub fn take_proof_to_pass_on(&mut self) -> Option<bool> {
        let is_due = !self.gossiped && self.outcome().is_some();
        self.gossiped |= is_due;
        is_due.then_some(self.is_from_hub)
    }

    /// The sealed set, once this peer has all of it.
    pub fn outcome(&self) -> Option<&Arc<ParcelSet>> {
        self.repair.get(self.sealed()?)
    }

    /// The digest of the sealed set, once this peer has the proof.
    pub fn sealed(&self) -> Option<Digest> {
        Some(self.proof.as_ref()?.statement.digest_in(self.round))
    }

    /// Whether there is more to agree on than that nothing happened. Anyone can offer a name or hand over a late
    /// parcel, and seats would differ on those. So where hubs draft, they go by their hub's word and the early parcels.
    pub fn has_substance(&self) -> bool {
        let is_pooled = if self.draft.is_empty {
            self.pool.early().next().is_some()
        } else {
            self.pool.count() > 0 || (self.pool.is_waiting() && self.first_sure == 0)
        };
        is_pooled || self.draft.digest().is_some() || self.sealed() > Some(ParcelSet::EMPTY)
    }

    /// The attempt that this peer's seat is in.
    pub fn attempt(&self) -> Attempt {
        self.seat.as_ref().map_or(0, |seat| seat.voter().attempt())
    }

    /// The latest attempt that a suggestion can honestly be for. Followers see no timeouts, so they
    /// go by the suggestions before it and by the round's age.
    pub fn latest_attempt(&self, net: &Net) -> Attempt {
        let age = self.ended.map_or(Duration::ZERO, |ended| net.now.since(ended));
        let by_age = age.div_duration_f64(net.duration(timeouts::SHORTEST_ATTEMPT)) as Attempt;
        // A seat sees the timeouts, so no suggester can lead it on for long.
        let most = self.seat.as_ref().map_or(Attempt::MAX, |_| self.attempt().saturating_add(8));
        self.attempt().max(self.suggestions.latest()).max(by_age).saturating_add(2).min(most)
    }

    /// Whether a certificate would tell this peer anything.
    pub fn lacks(&self, certificate: &Sum) -> bool {
        let Statement { attempt, step, .. } = certificate.statement;
        let is_waiting = (attempt, step) == (0, Step::Prevote) && self.unmatched.is_some();
        let seat_lacks = || self.seat.as_ref().is_some_and(|seat| seat.lacks(certificate));
        self.proof.is_none() && (certificate.statement.seals() || (seat_lacks() && !is_waiting))
    }

    /// Takes a certificate that has been checked.
    pub fn on_certificate(&mut self, now: Time, certificate: &Arc<Sum>) {
        match certificate.statement.step {
            Step::Prevote => self.timeline.mark(Stage::Certificate, now),
            Step::Precommit | Step::Fast => self.timeline.mark(Stage::Proof, now),
            Step::Timeout | Step::Release => {}
        }
        match (certificate.statement, &mut self.seat) {
            _ if let Some(proof) = Proof::of(certificate) => {
                self.proof.get_or_insert(proof);
            }
            (Statement { step: Step::Prevote, attempt, .. }, Some(seat))
                if attempt < self.first_sure =>
            {
                seat.on_answer(now);
                self.unmatched = Some((certificate.clone(), now));
            }
            (_, Some(seat)) => seat.on_certificate(certificate),
            (_, None) => {}
        }
    }

    /// Gives the seat attempt 0's certificate of prevotes, once its set is here and is fair.
    fn match_certificate(&mut self, net: &mut Net) {
        let Some((certificate, came)) = self.unmatched.clone() else { return };
        let digest = certificate.statement.digest_in(self.round);
        self.pool.make_room(self.attempt());
        // Gossip nearly always brings the set. Failing that, any link may have it.
        let is_overdue = net.now.since(came) > net.round && !self.pool.awaits_parent;
        let alive = net.links().filter(|(_, link)| is_overdue && link.alive);
        let holders = alive.filter(|(_, link)| link.has_seat == net.has_seat).map(|(id, _)| id);
        let Some(set) = self.fetch(net, digest, &Vec::from_iter(holders)) else { return };

        // Other seats may be locked on a set that this one finds unfair, so in the end it gives way.
        // In an outage a few of them can block a quorum, so it does that sooner.
        let gives_way = self.attempt() > HASTY_ATTEMPTS - Attempt::from(net.sees_an_outage());
        let is_fair = gives_way || !self.pool.is_censored_by(&set);
        let is_fit = is_fair && Self::can_suggest(&set);
        if let Some(seat) = self.seat.as_mut().filter(|_| is_fit) {
            seat.on_first_certificate(&certificate, set);
            self.unmatched = None;
        }
    }

    /// A promise to a set that this seat could not suggest, or others not fetch, would never be undone.
    fn can_suggest(set: &ParcelSet) -> bool {
        let names = set.parcels().iter().map(|parcel| parcel.header.name);
        names.len() <= MAX_LISTED && suggestion::may_list(names)
    }

    /// What the first attempt's certificate of prevotes says, and when it came if its set has yet to.
    pub fn first_certificate(&self) -> Option<(Statement, Option<Time>)> {
        let unmatched = self.unmatched.as_ref().map(|(it, came)| (it.statement, Some(*came)));
        let matched = || Some((self.seat.as_ref()?.prevotes()?.statement, None));
        unmatched.or_else(matched).filter(|(it, _)| it.attempt == 0)
    }

    /// The certificates that may help a seat which is stuck in this round.
    pub fn certificates(&self) -> impl Iterator<Item = &Arc<Sum>> {
        let unsealed = self.seat.iter().filter(|_| self.proof.is_none());
        let unmatched = self.unmatched.iter().filter(|_| self.proof.is_none()).map(|(it, _)| it);
        self.proof
            .iter()
            .map(Proof::sum)
            .chain(unsealed.flat_map(Seat::certificates))
            .chain(unmatched)
    }

    /// Follows the suggestions, and asks again for parcels that are late.
    pub fn gather(&mut self, net: &mut Net, ledger: &Ledger, notary: &mut Notary, timing: Timing) {
        self.pool.chase(net);
        self.pool.closing =
            self.ended.is_some_and(|end| net.now.since(end) > timing.stable_age / 2);
        if self.proof.is_none() {
            self.match_certificate(net);
            self.make_room_for_held_set();
        }
        // What is fetched on a suggester's word must not get into the first vote.
        let is_stable = self.is_stable(net.now, timing.stable_age);
        let has_voted = self.seat.as_ref().map_or(is_stable, Seat::has_begun);
        if self.proof.is_some() || !has_voted || self.suggestions.latest() == 0 {
            return;
        }
        if self.attempt() > 0 {
            self.pool.thin_out_hellos(&ledger.roster);
        }
        let (round, is_seated, first_sure) = (self.round, self.seat.is_some(), self.first_sure);
        let is_certificate = |sum: &Sum| {
            (is_seated
                && sum.statement.step == Step::Prevote
                && sum.statement.attempt >= first_sure)
                && sum.statement.rounds().any(|its| its == round)
                && notary.judge(ledger.term(round), sum) == Verdict::Certificate
        };
        for choice in self.suggestions.look(net, &mut self.pool, is_certificate) {
            match choice {
                Choice::Certified(certificate) => self.on_certificate(net.now, &certificate),
                Choice::Set(set) => self.repair.keep_suggested(set),
            }
        }
    }

    /// When hubs stop admitting its parcels. The clock waits at the end of the last open round, and this does not.
    pub fn cutoff(&self, net: &Net, clock: &Clock) -> Time {
        let end = clock.end_of(self.round);
        self.ended.map_or(end, |ended| end.min(ended + net.round / 2)) + params::cutoff(net.round)
    }

    /// Whether the round's events have almost surely all arrived.
    pub fn is_stable(&self, now: Time, stable_age: Duration) -> bool {
        let is_past_waiting = |end| now.since(end) >= 2 * stable_age;
        self.has_settled(now, stable_age)
            && (!self.pool.is_waiting() || self.ended.is_some_and(is_past_waiting))
    }

    /// The same but for those that have only been offered, which a liar can do at will.
    pub fn has_settled(&self, now: Time, stable_age: Duration) -> bool {
        let Some(age) = self.ended.map(|ended| now.since(ended)) else { return false };
        if let Some(brisk_age) = self.brisk_age {
            return age >= brisk_age;
        }
        // On a network that is slower than its round trips suggest, parcels are still pouring in.
        let pouring = self.pool.mostly_arrived().is_some_and(|then| now.since(then) < age / 5);
        age >= stable_age * if pouring { 3 } else { 1 }
    }
}
