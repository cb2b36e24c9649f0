//! The first version's state, which native games stored. Its rules are gone, since a module only migrates from it.

use std::collections::BTreeMap;

use murmuration_rules::{Context, Illegal, PeerId, Rules};
use serde::{Deserialize, Serialize};

use crate::{Island, Tally};

/// A player's coins, stock and prices, and the day of its last action.
type Player = (u64, [u64; 3], [Option<u32>; 3], u64);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct First {
    pub players: BTreeMap<PeerId, Player>,
    pub islands: Vec<Island>,
    pub treasury: u64,
    pub tally: Tally,
}

impl Rules for First {
    type Move = ();
    type Timer = ();

    fn check(&self, _: &Context, (): &()) -> Result<(), Illegal> {
        Ok(())
    }

    fn apply(&mut self, _: &mut Context, (): ()) {}
}
