//! Accusations, and the evictions that follow from them.
//!
//! Evicting running voters is how liars could come to be a quorum, so three things stand in its way. Only
//! voters judge a voter. Empty rounds say nothing against a suspect, since seats seal a round empty when
//! they cannot agree on its parcels. And no more seats go at once than can be silent while rounds are sealed.

use super::{ACCUSATION_ROUNDS, Charges, Member, Roster};
use crate::change::Slot;
use crate::params::{FULL_MESH, WINDOW};
use crate::types::Round;

/// How long a suspect has to answer. The first window of that may be over before it learns of it. In
/// a full mesh one window does, since a suspect there answers in every round from the start.
pub(super) const ANSWER_ROUNDS: u64 = 2 * WINDOW;
/// A round with parcels must be sealed in this last part of that time, or later. A running suspect is by
/// then saying hello in every round.
const HEARING_ROUNDS: u64 = WINDOW / 4;
/// A member is suspected once more than one in this many of its watchers accuse it. The share can
/// be low, since the accused can answer, and must be, since many watchers may be dead too.
const ACCUSERS_ONE_IN: usize = 4;

impl Charges {
    /// Adds the word of one of the `watchers`. Returns how many of them now agree.
    fn add(&mut self, watcher: Slot, round: Round, watchers: &[Slot]) -> usize {
        self.0.retain(|&(other, when)| {
            other != watcher && round < when + ACCUSATION_ROUNDS && watchers.contains(&other)
        });
        self.0.push((watcher, round));
        self.0.len()
    }
}

impl Member {
    /// The round of the latest accusation against it, if there is one since it last published.
    pub fn last_accused(&self) -> Option<Round> {
        self.accusers.0.last().map(|it| it.1)
    }
}

impl Roster {
    /// The members whose accusations count against `slot`. Any number of followers may lie.
    pub fn watchers(&self, slot: Slot, round: Round) -> Vec<Slot> {
        if self.has_vote_key(slot) {
            self.fellow_voters(slot, round)
        } else {
            self.neighbours(Some(slot), round)
        }
    }

    pub(super) fn accuse(&mut self, accuser: Slot, accused: Slot, round: Round) {
        if self.active(accused, round).is_none_or(|member| member.until.is_some())
            || (self.has_vote_key(accused) && !self.has_vote_key(accuser))
        {
            return;
        }
        let watchers = self.watchers(accused, round);
        if !watchers.contains(&accuser) {
            return;
        }
        // Followers may be dead in any number, since the world goes on without them. So voters are enough.
        // So may joiners, and against one of those the voters that are ready are enough.
        let is_ready = |slot| self.member(slot).is_some_and(|it| it.is_ready);
        let is_joining = self.has_vote_key(accused) && !is_ready(accused);
        let counts = |&it: &Slot| self.has_vote_key(it) && (!is_joining || is_ready(it));
        let voters = Vec::from_iter(watchers.iter().copied().filter(counts));
        let member = self.member_mut(accused).expect("it is active");
        let all = member.accusers.add(accuser, round, &watchers);
        let by_voters = member.accusers.0.iter().filter(|(it, _)| voters.contains(it)).count();
        if all > watchers.len() / ACCUSERS_ONE_IN || by_voters > voters.len() / ACCUSERS_ONE_IN {
            member.suspected.get_or_insert(round);
        }
    }

    /// The members that have been evicted or dismissed, and are still listed.
    pub fn departing(&self) -> impl Iterator<Item = (Slot, &Member)> {
        self.departing.iter().filter_map(|&(_, slot)| Some((slot, self.member(slot)?)))
    }

    /// Whether a member has been accused or suspected since it last published.
    pub fn is_accused(&self, slot: Slot) -> bool {
        self.member(slot).is_some_and(|it| !it.accusers.0.is_empty() || it.suspected.is_some())
    }

    /// Drops the accusations against a member that has shown itself to be running.
    pub fn acquit(&mut self, slot: Slot) {
        if let Some(member) = self.member_mut(slot) {
            (member.accusers, member.suspected) = (Charges::default(), None);
        }
    }

    /// The first round whose parcels, if it has any and none is the suspect's, show that a suspect is silent.
    pub fn hearing(&self, member: &Member) -> Option<Round> {
        let wait = if self.staying() > FULL_MESH { ANSWER_ROUNDS } else { WINDOW };
        Some(member.suspected? + (wait - HEARING_ROUNDS))
    }

    /// The first end of a term after `head` at which a suspect has had its time to answer.
    pub fn last_chance(&self, member: &Member, head: Round) -> Option<Round> {
        let due = (self.hearing(member)? + HEARING_ROUNDS).max(head + 1);
        Some(Round(due.0.next_multiple_of(crate::params::WINDOW)))
    }

    /// Dismisses the suspects that have had their time to answer by `round`, if the last round with parcels
    /// was `heard`. Returns how many of them were voters.
    ///
    /// The `seats` that sealed `round` can do without `spare` of their number. If more seem silent, then some
    /// of those have just voted, and their answers are being kept out.
    pub fn evict(
        &mut self,
        (round, heard): (Round, Round),
        (seats, spare): (&[Slot], usize),
    ) -> usize {
        // On the rings, a joiner that dies may have no running watcher to accuse it.
        let never_came = |it: &Member| {
            let is_late = it.since.max(it.away.end) + ACCUSATION_ROUNDS <= heard;
            self.staying() > FULL_MESH && it.is_voter() && !it.is_ready && is_late
        };
        let is_due = |member: &Member| {
            self.hearing(member).is_some_and(|it| it <= heard && it + HEARING_ROUNDS <= round)
                || never_came(member)
        };
        let seated = seats.iter().filter_map(|&slot| self.member(slot));
        let is_censored = seated.filter(|it| it.is_evicted || is_due(it)).count() > spare;
        // A council that is drawn by lot has seats for only some of the candidates.
        let mut room = self.candidates().count() / 2;
        let mut goes = |member: &Member| {
            let is_allowed = !member.is_candidate() || (!is_censored && room > 0);
            room -= usize::from(is_allowed && member.is_candidate());
            is_allowed
        };
        let due = self.members().filter(|(_, it)| is_due(it) && goes(it));
        let due = Vec::from_iter(due.map(|(slot, _)| slot));
        let voters = self.dismiss_all(round, |slot, _| due.binary_search(&slot).is_ok());
        for slot in due {
            let member = self.member_mut(slot).expect("the dismissed are still listed");
            member.is_evicted = member.until.is_some();
        }
        voters
    }
}
