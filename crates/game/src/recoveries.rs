//! What a game makes of the owner's recoveries, from ABI 2 on.
//!
//! A replica *enters* a recovery's history just before its first timer or event that comes later. That depends on
//! nothing but the replica and the recovery's time, so a game of one topic does it where every other does. A recovery
//! that names no time is noticed at the next event, as all are under ABI 1.

use murmuration_chain::histories::Recovered;
use murmuration_chain::types::Position;

use crate::replica::{Replica, Stage};

impl Replica {
    /// Enters the history that the world has at this time and position. The rounds that a recovery has given up may
    /// have had the keys of open bids and the shares of open draws.
    pub fn enter_history(&mut self, stage: &Stage, time_ms: u64, position: Position) {
        let is_past = |it: &&Recovered| {
            it.time_ms.is_some_and(|then_ms| then_ms < time_ms || it.position < position)
        };
        let new = stage.recoveries.iter().rfind(is_past);
        let Some(new) = new.filter(|it| Some(it.history) > self.head.history) else { return };
        if self.record.abi() < 2 {
            return;
        }
        // A stored game may have come across long after that recovery.
        let has_missed_it = self.head.history.is_some() || Some(self.head.time_ms) <= new.time_ms;
        (self.head.history, self.head.time_ms) =
            (Some(new.history), self.head.time_ms.max(time_ms));
        if has_missed_it {
            self.record.close_all_showdowns();
            self.deal_again(stage.world);
        }
    }
}

/// The time up to which a game that has gone by one list of recoveries has also gone by the other, unless they are the same.
pub(crate) fn agree_until(old: &[Recovered], new: &[Recovered]) -> Option<u64> {
    let shared = old.iter().zip(new).take_while(|it| it.0 == it.1).count();
    [old, new].iter().filter_map(|it| it.get(shared)?.time_ms).min()
}
