//! The game's dice. A few players, the lookouts, roll them by commit and reveal, so nobody can aim a storm.

use std::collections::BTreeSet;
use std::time::Duration;

use murmuration::{PeerId, Position, Showdown};
use serde::{Deserialize, Serialize};

use crate::DAY;

/// One honest lookout makes the roll unpredictable, and each costs the world two events.
const LOOKOUTS: usize = 3;
/// How long each of the two steps has. This is the delivery deadline of 40 rounds of 100 ms.
const STEP_DAYS: u64 = 4;

/// A storm that is gathering. It is part of the state, so a game that loads a snapshot can roll for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Storm {
    /// The day at whose dawn it began.
    pub gathered: u64,
    after: Position,
    lookouts: BTreeSet<PeerId>,
}

impl Storm {
    /// A new storm, whose lookouts are taken in turn from those who are `here`. An empty world has none.
    pub(crate) fn gather(day: u64, after: Position, here: Vec<PeerId>) -> Option<Self> {
        let first = day.checked_rem(here.len() as u64)? as usize;
        let lookouts = here.into_iter().cycle().skip(first).take(LOOKOUTS).collect();
        Some(Self { gathered: day, after, lookouts })
    }

    /// The world time at which a day dawns.
    pub(crate) fn time_of(day: u64) -> Duration {
        Duration::from_secs(DAY.as_secs() * day)
    }

    /// The terms of its roll.
    pub fn showdown(&self) -> Showdown {
        Showdown {
            name: "storm".into(),
            after: self.after,
            commit_by: Self::time_of(self.gathered + STEP_DAYS),
            reveal_by: Self::time_of(self.gathered + 2 * STEP_DAYS),
            players: self.lookouts.clone(),
        }
    }

    /// Whether the roll is over at the dawn of `day`.
    pub fn is_due(&self, day: u64) -> bool {
        day >= self.gathered + 2 * STEP_DAYS
    }
}
