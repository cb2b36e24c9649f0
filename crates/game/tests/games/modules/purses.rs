//! Rules that take over from others, whose inner structs and rows may have more fields than these.

use murmuration_rules::{Context, Illegal, Rules, Table, export};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Purse {
    gold: u32,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_locked: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Town {
    purses: Table<u32, Purse>,
    market: Purse,
    map: Vec<Vec<u32>>,
}

impl Rules for Town {
    type Move = ();
    type Timer = ();

    fn check(&self, _: &Context, (): &()) -> Result<(), Illegal> {
        Ok(())
    }

    fn apply(&mut self, _: &mut Context, (): ()) {}
}

export!(Town);
