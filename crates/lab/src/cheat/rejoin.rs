//! Leaving and joining again, to get a seat or to force a draw. It takes no forgery and no spare key.

use murmuration_core::wire::Change;
use murmuration_hooks::Hooks;

use super::Cheater;
use crate::inspect::{Bearings, Inspect};
use crate::scenario::Cheat;

/// How often it acts, in rounds. A change takes about this long to be sealed.
const PAUSE_ROUNDS: u64 = 8;

impl Cheater {
    /// Leaves when that serves the gang. The peer inside joins again by itself.
    pub(super) fn shop_for_seat(&mut self, bearings: Bearings) {
        let acts = bearings.round.0.is_multiple_of(PAUSE_ROUNDS);
        let Some(way) = self.pick(&[Cheat::Rejoin, Cheat::Resign]).filter(|_| acts) else { return };
        let Some(victim) = self.peer.slot_of(self.plot.victim) else { return };
        let change = match (way, self.peer.may_accuse(victim)) {
            (Cheat::Rejoin, Some(true)) => Change::Accuse(victim),
            (Cheat::Rejoin, Some(false)) => Change::Leave,
            (_, Some(_)) if self.peer.status(self.now).council.seated => Change::Leave,
            _ => return,
        };
        self.peer.publish_change(self.now, change);
        self.count(way);
    }
}
