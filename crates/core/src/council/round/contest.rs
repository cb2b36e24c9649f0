//! What a seat puts forward, and what it excuses, once a round's first attempt has failed.

use std::sync::Arc;
use std::time::Duration;

use super::{Drafted, OpenRound};
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{Parcel, ParcelSet};
use crate::council::seat::Seat;
use crate::council::suggestion::{self, Choice};
use crate::council::timing::{HASTY_ATTEMPTS, Timing};
use crate::net::Net;
use crate::params::FULL_MESH;
use crate::timeouts;
use crate::types::Identity;
use crate::vote::Digest;

impl OpenRound {
    /// The latest certified set that this seat can put forward, in a form that others can accept.
    pub(super) fn certified(&self) -> Option<Choice> {
        let certificate = self.seat.as_ref()?.prevotes()?;
        if certificate.statement.attempt < self.first_sure {
            self.repair.get(certificate.statement.digest_in(self.round)).cloned().map(Choice::Set)
        } else {
            Some(Choice::Certified(certificate.clone()))
        }
    }

    /// Whether the round is so young that no outage can have parted the seats' and the hubs' steps in it.
    pub(super) fn is_fresh(&self, net: &Net) -> bool {
        self.ended.is_some_and(|end| net.now.since(end) < net.time_to_seal())
            && !net.sees_an_outage()
    }

    /// Whether each parcel of a draft is here, or has been offered.
    fn is_coming(&self, draft: &Drafted) -> bool {
        let is_heard_of = |&name| {
            self.pool.versions(name).next().is_some() || !self.pool.holders(name).is_empty()
        };
        draft.names().iter().all(is_heard_of)
    }

    /// What its hub has redrafted, unless another set is certified or about to be.
    fn useful_redraft(&self, net: &Net) -> Option<Digest> {
        let digest = self.redraft.digest().filter(|_| self.is_fresh(net))?;
        let certified = self.first_certificate().map(|(it, _)| it.digest_in(self.round));
        let may_lock =
            certified.is_some() && certified == self.draft.digest() && self.is_coming(&self.draft);
        (self.certified().is_none() && !may_lock).then_some(digest)
    }

    /// Whether the last parcels of that set are on their way. A vote for a suggestion would divide the seats.
    pub(super) fn awaits_redraft(&self, net: &Net) -> bool {
        let is_lacking = |&name| self.pool.versions(name).next().is_none();
        self.useful_redraft(net).is_some()
            && self.redraft.names().iter().any(is_lacking)
            && self.is_coming(&self.redraft)
    }

    /// Whether it lacks the set that a quorum prevoted, in a round so old that an outage is a likelier cause than a
    /// false draft. Others may be locked on that set, and a vote for a suggestion would then waste an attempt.
    pub(super) fn awaits_certified_set(&self, net: &Net) -> bool {
        self.unmatched.is_some()
            && self.ended.is_some_and(|end| net.now.since(end) >= net.time_to_seal())
    }

    /// That set, if it is here and fair.
    fn redrafted(&mut self, net: &Net) -> Option<Arc<ParcelSet>> {
        let digest = self.useful_redraft(net)?;
        if self.repair.get(digest).is_none() {
            self.repair.keep(Arc::new(self.redraft.gather(&self.pool)?));
        }
        let set = self.repair.get(digest)?;
        let names = set.parcels().iter().map(|parcel| parcel.header.name);
        (suggestion::may_list(names) && !self.pool.is_censored_by(set)).then(|| set.clone())
    }

    /// That set, if it is time for its seat to prevote it in attempt 1.
    pub(super) fn due_redraft(&mut self, net: &Net) -> Option<Arc<ParcelSet>> {
        let is_due = self.seat.as_ref().map(Seat::voter).is_some_and(|it| match it.attempt() {
            0 => self.is_hopeless && !it.has_precommitted(),
            1 => it.is_undecided(),
            _ => false,
        });
        let set = is_due.then(|| self.redrafted(net))??;
        // A seat that is bound waits for its release.
        self.seat.as_ref()?.voter().held().is_none_or(|it| it == set.digest()).then_some(set)
    }

    /// The share of the punctual publishers that a suggestion may leave out. A liar must not be able
    /// to censor anyone, but seats differ on who was punctual after a cut, and while bars are
    /// spreading, that is while they are `unsettled`. Publishers that are left out stamp again.
    pub(super) fn excused_share(&self, net: &Net, unsettled: bool) -> f64 {
        match self.ended.map(|ended| net.now.since(ended)) {
            Some(age) if age > 2 * net.time_to_seal() => 1.0,
            _ if self.is_stranded || self.is_flooded => 1.0,
            _ if unsettled => 1.0 / 3.0,
            _ => 0.0,
        }
    }

    /// Whether its seat is in the second attempt, and the first lasted as only a cut makes it. Each side
    /// then has its own parcels and gossip has yet to mend, so seats prevote the empty set, which needs
    /// no suggestion. The round's calls are by then too old to expire, and are stamped again.
    pub(super) fn follows_a_cut(&mut self, net: &Net) -> bool {
        // The round in which this peer's clock waited out the cut had long ended for a side that was a round ahead.
        let due = self.ended.into_iter().chain(self.began.map(|it| it + net.round)).min();
        let age = due.map_or(Duration::ZERO, |due| net.now.since(due));
        self.seat.as_mut().filter(|seat| seat.voter().attempt() == 1).is_some_and(|seat| {
            age.saturating_sub(seat.waited(net.now)) > net.duration(timeouts::ABANDON_ROUND)
        })
    }

    /// The parcels of this peer's own suggestion, if one is due and the lot has drawn it.
    pub fn suggest(
        &mut self,
        net: &mut Net,
        (ledger, identity): (&Ledger, &Identity),
        timing: Timing,
        unsettled: bool,
    ) -> Vec<Arc<Parcel>> {
        let (excused, follows_a_cut) =
            (self.excused_share(net, unsettled), self.follows_a_cut(net));
        // A split may be known before the parcels are here, and seats take no suggestion that slights those.
        let mut drafted = self.draft.names().iter().copied();
        let is_ready = !self.seat.iter().any(Seat::is_split)
            || self.is_stable(net.now, timing.stable_age)
            || drafted.all(|name| self.pool.versions(name).next().is_some());
        let seat = self.seat.as_mut().filter(|seat| !follows_a_cut || seat.prevotes().is_some());
        let Some(seat) = seat.filter(|_| is_ready) else { return Vec::new() };
        // The first suggestions travel while the timeouts are collected. One that came late would
        // divide the seats, so each suggester starts a little early, or as soon as another has.
        // Only hubs' queues put that off: behind a slow relay the suggestion is as slow as the vote.
        // Beyond a full mesh, a world that is merely full would pay for many needless suggestions.
        let is_punctual = net.has_slow_relay() || ledger.members() <= FULL_MESH;
        let own = seat.voter().attempt();
        let is_due = own < HASTY_ATTEMPTS
            && (seat.is_nearly_overdue(net.now)
                || (is_punctual && seat.is_overdue(net.now, timing.patience * 3 / 4))
                || (seat.has_begun() && own == 0 && self.suggestions.latest() > 0));
        let attempt = own + u32::from(is_due);
        let has_waited = seat.waited(net.now) >= timing.suggesting_pause(attempt);
        // One made long before its attempt began, as during a cut, may have reached few.
        let began = net.now.since(self.suggested.1).saturating_sub(seat.waited(net.now));
        let is_stale = attempt == seat.voter().attempt() && began > 2 * timing.patience;
        if (attempt <= self.suggested.0 && !is_stale) || attempt == 0 || !has_waited {
            return Vec::new();
        }
        self.suggested = (attempt, net.now);
        let slot = ledger.term(self.round).council.slots()[usize::from(seat.number)];
        if !suggestion::suggesters(ledger, self.round, attempt).contains(&slot) {
            return Vec::new();
        }
        let redrafted = self.redrafted(net).filter(|_| attempt == 1);
        // Every seat has to fetch what it lacks of the set, through lines that are full.
        let room = if self.is_flooded { ledger.limits.capacity_per_round / 2 } else { u64::MAX };
        let pooled = || self.suggestions.worth_suggesting(attempt, &self.pool, (excused, room));
        let listed = || Choice::Set(redrafted.unwrap_or_else(pooled));
        let choice = self.certified().or_else(|| self.binding_set()).unwrap_or_else(listed);
        let parcels = suggestion::sign(ledger, identity, (self.round, attempt, slot), &choice);
        // It stands by a suggestion that it has made already, in this run or before.
        let made = Vec::from_iter(suggestion::parts(&self.pool, slot, attempt).cloned());
        if !made.is_empty() {
            return made;
        }
        for parcel in &parcels {
            self.pool.insert(net, parcel.clone(), None);
            self.suggestions.on_parcel(&mut self.pool, parcel.header.name, Some(own));
        }
        parcels
    }
}
