//! What the owner's change of the settings does, and the seats' word on the date.

use std::sync::Arc;

use super::{Ledger, Limits};
use crate::parcel::HELLO_INDEX;
use crate::types::{Amendment, Date, PeerId, World};

impl Ledger {
    /// How many times the owner has changed the settings.
    pub fn revision(&self) -> u32 {
        self.amendment.as_ref().map_or(0, |it| it.settings.revision)
    }

    /// Whether it has the rounds and the limits that the owner has given `world`. Bounds on memory follow from those.
    pub fn has_limits_of(&self, world: &World) -> bool {
        let amended = self.amendment.as_ref().map(|it| Limits::with(&it.settings, world.round_ms));
        let (own, given) = (self.limits, amended.unwrap_or_else(|| Limits::of(world)));
        // No amendment lowers the number of parcels.
        let most_parcels = amended.map_or(given.parcels_per_round.into(), |_| HELLO_INDEX);
        self.gate.round_ms == world.round_ms
            && own.capacity_per_round == given.capacity_per_round
            && own.bytes_per_round <= given.bytes_per_round
            && u32::from(own.parcels_per_round) <= most_parcels
    }

    /// Whether a seat that cannot check its log must say so. Setting `rollbacks` ends that only once the councils
    /// that are fixed bear that many.
    pub fn doubts_logs(&self) -> bool {
        let settings = self.succession.settings();
        let borne = self.terms.iter().map(|it| it.council.thresholds().rollbacks).min();
        settings.doubts_logs() || borne < Some(settings.rollbacks_borne().into())
    }

    /// Takes a member's word on the date, if it has a seat.
    pub(super) fn note_clock(&mut self, member: PeerId, clock: Date) {
        if self.terms[0].council.seat_of(member).is_some() {
            self.gate.note_clock(member, clock);
        }
    }

    /// Moves the date if most seats say so, and more than may lie.
    pub(super) fn count_clocks(&mut self) {
        let council = &self.terms[0].council;
        let too_few = (council.len() / 2).max(council.thresholds().liars);
        self.gate.count_clocks(|it| council.seat_of(it).is_some(), too_few);
    }

    /// Takes an amendment that the round under way has sealed. The councils that are fixed stay as they are.
    pub(super) fn amend(&mut self, amendment: &Amendment) {
        let new = &amendment.settings;
        if new.check_after(self.revision(), self.gate.is_certified()).is_err()
            || !amendment.is_authentic(&self.world, self.gate.owner)
        {
            return;
        }
        let limits = Limits::with(new, self.gate.round_ms);
        // A parcel that could have its name when it was stamped must still be taken, since seats may have voted for it.
        let parcels_per_round = limits.parcels_per_round.max(self.limits.parcels_per_round);
        self.limits = Limits { parcels_per_round, ..limits };
        self.succession.amend(new.council());
        self.gate.note_amended(amendment.issued);
        if new.certified && !self.gate.is_certified() {
            self.gate.close(amendment.issued, self.roster.members().map(|(_, it)| it.contact.id));
        }
        self.amendment = Some(Arc::new(amendment.clone()));
    }
}
