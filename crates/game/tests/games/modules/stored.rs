//! The rules of `crates/game/tests/stored/native/host.rs` as a module, for the test that its stored game goes on.

use std::collections::BTreeMap;

use murmuration_rules::{Context, Illegal, Rules, Table};
use serde::{Deserialize, Serialize};

/// The same fields as before, but that one is now a table.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Market {
    land: Table<u32, String>,
    bids: BTreeMap<String, u32>,
    counted: u32,
    expired: Vec<u32>,
}

/// The same timers as before.
#[derive(Serialize, Deserialize)]
pub enum Timer {
    /// A lease is over.
    Expire(u32),
    /// An auction is over. The stored game has infinity here.
    Close(f64),
}

impl Rules for Market {
    type Move = (String, Vec<u32>);
    type Timer = Timer;

    fn check(&self, _: &Context<Timer>, _: &Self::Move) -> Result<(), Illegal> {
        Ok(())
    }

    fn apply(&mut self, _: &mut Context<Timer>, _: Self::Move) {
        self.counted += 1;
    }

    fn timer(&mut self, ctx: &mut Context<Timer>, timer: Timer) {
        match timer {
            Timer::Expire(plot) => self.expired.extend(self.land.remove(&plot).map(|_| plot)),
            Timer::Close(most) => {
                for (key, bid) in ctx.revealed.iter().flat_map(|it| &it.values) {
                    let bid =
                        murmuration_rules::from_json(bid).ok().filter(|it| f64::from(*it) < most);
                    self.bids.extend(bid.map(|it: u32| (ctx.accounts[key].clone(), it)));
                }
            }
        }
    }
}

murmuration_rules::export!(Market);
