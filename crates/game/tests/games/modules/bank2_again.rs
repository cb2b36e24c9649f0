//! The second bank with another migration, under the same version.

use murmuration_rules::{Context, Illegal, Patch, Patched, Rules, export};
use serde::{Deserialize, Serialize};
use test_games::bank::{Bank, Bank2, Move, Timer};

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Again(Bank2);

impl Rules for Again {
    type Move = Move;
    type Timer = Timer;
    const VERSION: u32 = 2;

    fn check(&self, ctx: &Context<Timer>, action: &Move) -> Result<(), Illegal> {
        self.0.check(ctx, action)
    }

    fn apply(&mut self, ctx: &mut Context<Timer>, action: Move) {
        self.0.apply(ctx, action);
    }
}

impl Patch<Bank> for Again {
    fn migrate(bank: Bank, ctx: &mut Context<Timer>) -> Self {
        Self(Bank2 { taken: 1, ..Bank2::migrate(bank, ctx) })
    }
}

export!(Patched<Bank, Again>);
