//! The world time that each round takes.

use super::Ledger;
use crate::parcel::ParcelSet;
use crate::tempo::{Tempo, end_in, end_of};
use crate::types::{Extent, Round};

impl Ledger {
    /// World time at the end of the head, in 256ths of a period.
    pub fn moment(&self) -> u64 {
        self.time << 8 | u64::from(self.tempo.fraction)
    }

    /// The period of the head. Usage fades by periods.
    pub fn period(&self) -> Round {
        self.tempo.period_of(self.head)
    }

    /// The tempo after the next round, which has this set, and the part of its period that the round lasts.
    pub(super) fn tempo_after(&self, set: &ParcelSet) -> (Tempo, Extent) {
        let (round, mut tempo) = (self.head + 1, self.tempo);
        let may_end_early = tempo.credit() > 0 && round >= self.hurry_to;
        let ends = set.parcels().iter().take_while(|_| may_end_early).map(|it| end_in(it));
        let extent = tempo.pass(round, end_of(tempo.period_of(round), ends));
        (tempo, extent)
    }

    /// The world time of the next round, which lasts so long. One that clocks have jumped over takes none. Nor do
    /// those that a recovery declares empty, since nobody can publish in them.
    pub(super) fn time_taken(&self, tempo: &mut Tempo, lasts: Extent) -> Extent {
        if self.head + 1 >= self.hurry_to && !self.is_recovering() {
            return lasts;
        }
        tempo.fraction = self.tempo.fraction;
        Extent::part(tempo.fraction, tempo.fraction)
    }

    /// The tempo that peers act on. A snapshot's hash mostly leads only for the moment between two seats' reports. No
    /// period adds early ends meanwhile, but those that are left can be used, and the paths are as short as before.
    pub fn pace(&self) -> u8 {
        let is_counting = self.snapshots.leader.is_some() && !self.is_in_debt();
        if is_counting { self.wishes.least(&self.roster) } else { self.tempo.allowed }
    }

    fn is_in_debt(&self) -> bool {
        self.shares.owed() > self.limits.capacity_per_round
    }

    /// Sets the tempo after a round. A snapshot's hash that leads has a window in which to be contradicted, and
    /// debts have one in which to be paid, so those windows must not pass quickly.
    pub(super) fn review_tempo(&mut self) {
        let wished = self.wishes.least(&self.roster);
        let must_wait = || self.snapshots.leader.is_some() || self.is_in_debt();
        self.tempo.allowed = if wished == 0 || must_wait() { 0 } else { wished };
    }
}
