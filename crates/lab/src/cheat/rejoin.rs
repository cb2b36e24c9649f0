//! Choosing one's seat by leaving and joining again. It takes no forgery and no spare key.

use murmuration_core::Bearings;
use murmuration_core::wire::Change;

use super::Cheater;
use crate::scenario::Cheat;

/// How often it acts, in rounds. A change takes about this long to be sealed.
const PAUSE_ROUNDS: u64 = 8;

impl Cheater {
    /// Leaves, unless its seat lets it accuse the gang's victim. The peer inside joins again by itself.
    pub(super) fn shop_for_seat(&mut self, bearings: Bearings) {
        let acts = self.does(Cheat::Rejoin) && bearings.round.0.is_multiple_of(PAUSE_ROUNDS);
        let Some(victim) = self.peer.slot_of(self.plot.victim).filter(|_| acts) else { return };
        if let Some(seated) = self.peer.may_accuse(victim) {
            let change = if seated { Change::Accuse(victim) } else { Change::Leave };
            self.peer.publish_change(self.now, change);
            self.count(Cheat::Rejoin);
        }
    }
}
