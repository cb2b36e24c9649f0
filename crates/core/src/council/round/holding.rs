//! A seat's part in a fast proof: holding the set that it backs, and being released from that.

use std::sync::Arc;

use super::OpenRound;
use crate::chain::council::Council;
use crate::chain::parcel::ParcelSet;
use crate::chain::sum::{Signer, Statement};
use crate::council::seat::{Seat, Support};
use crate::council::suggestion::Choice;
use crate::council::timing::HASTY_ATTEMPTS;
use crate::vote::{Attempt, Digest};

/// A seat that has no reason to think that any other is bound signs releases from this attempt on.
const LATE_RELEASE_ATTEMPT: Attempt = HASTY_ATTEMPTS + 1;
/// How many sums of dissent it checks in attempt 0.
const FIRST_SUMS: u32 = 4;

impl OpenRound {
    /// Sets what its seat does toward a fast proof, and has it hold its set if that is due.
    pub fn support(&mut self, support: Support) {
        self.support = support;
        let has_substance = self.has_substance();
        let Some(seat) = self.seat.as_mut().filter(|_| support > Support::None) else { return };
        let is_drafted = has_substance || seat.voter().backed().is_some();
        if (support != Support::Back && is_drafted) || seat.voter().held().is_some() {
            seat.releases_from = Some(0);
        } else if seat.has_begun() {
            seat.releases_from.get_or_insert(LATE_RELEASE_ATTEMPT);
        }
        self.hold();
    }

    /// Has its seat hold the set that it backs, if it is asked to, and that is here and fair.
    pub(super) fn hold(&mut self) {
        let voter = self.seat.as_ref().map(|it| *it.voter());
        let is_due = self.support == Support::Hold && self.proof.is_none();
        let voter = voter.filter(|it| is_due && it.attempt() == 0 && it.held().is_none());
        let set = voter.and_then(|it| self.fit_set(it.backed()?));
        if let Some((seat, set)) = self.seat.as_mut().zip(set) {
            seat.hold(set);
        }
    }

    /// A set that this seat may hold, if it is here.
    pub(super) fn fit_set(&mut self, digest: Digest) -> Option<Arc<ParcelSet>> {
        self.drafted_set(digest)
            .filter(|set| Self::can_suggest(set) && !self.pool.is_censored_by(set))
    }

    /// The set that it puts forward since seats may be bound to it. One that it only backs comes after the hasty attempts.
    pub(super) fn binding_set(&self) -> Option<Choice> {
        let seat = self.seat.as_ref()?;
        let may_bind = seat.releases_from == Some(0) && self.attempt() > HASTY_ATTEMPTS;
        let digest = seat.voter().held().or(seat.voter().backed().filter(|_| may_bind))?;
        let set = if digest == ParcelSet::EMPTY {
            Arc::default()
        } else {
            self.repair.get(digest)?.clone()
        };
        Self::can_suggest(&set).then_some(Choice::Set(set))
    }

    /// Other seats may be bound to a set that has no certificate, and that this one's pool is too full to take.
    pub(super) fn make_room_for_held_set(&mut self) {
        if self.support > Support::None && self.attempt() > HASTY_ATTEMPTS {
            self.pool.make_room(self.attempt());
        }
    }

    /// Whether a sum would show its seat some more who dissent from the set that it backs, and is worth checking.
    /// Liars can send their true votes one by one, so a seat checks only a few sums, and more in each attempt.
    pub fn lacks_dissent(
        &self,
        (statement, signers): (&Statement, &[Signer]),
        is_from_collector: bool,
    ) -> bool {
        let Some(voter) = self.seat.as_ref().map(Seat::voter) else { return false };
        let backed = voter.held().or(voter.backed().filter(|_| voter.attempt() > HASTY_ATTEMPTS));
        let turns = if is_from_collector {
            voter.attempt().saturating_add(1)
        } else {
            voter.attempt().saturating_sub(1)
        };
        let is_new = |signer: &Signer| {
            self.dissent.seats.get(&signer.seat).is_none_or(|&it| signer.memory < it)
        };
        self.proof.is_none()
            && self.dissent.sums < FIRST_SUMS.saturating_mul(turns.saturating_pow(3))
            && backed.is_some_and(|backed| statement.dissents_from(self.round, backed))
            && signers.iter().any(is_new)
    }

    /// Takes the signers of such a sum, which has been checked, and frees its seat once they make a release.
    pub fn on_dissent(&mut self, council: &Council, signers: &[Signer]) {
        self.dissent.sums += 1;
        for &Signer { seat, memory, .. } in signers {
            self.dissent.seats.entry(seat).and_modify(|it| *it = memory.min(*it)).or_insert(memory);
        }
        if council.thresholds().is_release(self.dissent.seats.values().copied().collect())
            && let Some(seat) = &mut self.seat
            && let Some(backed) = seat.voter().backed()
        {
            seat.on_release(backed);
        }
    }
}
