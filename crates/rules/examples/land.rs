//! The rules of the benchmarks. `crates/module/examples/land.js` has the same in JavaScript.

use murmuration_rules::{Context, Illegal, Rules, Table};
use serde::{Deserialize, Serialize};

/// A map of plots, which players buy from each other.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Land {
    plots: Table<u32, Plot>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Plot {
    owner: String,
    price: u32,
}

impl Rules for Land {
    /// `["fill", FIRST, END]` adds plots, and `["buy", PLOT, 1]` is refused.
    type Move = (String, u32, u32);
    type Timer = ();

    fn check(&self, _: &Context, (name, _, is_bad): &Self::Move) -> Result<(), Illegal> {
        if name == "buy" && *is_bad == 1 { Err("no".into()) } else { Ok(()) }
    }

    fn apply(&mut self, ctx: &mut Context, (name, plot, end): Self::Move) {
        if name == "fill" {
            self.plots
                .extend((plot..end).map(|it| (it, Plot { owner: "nobody".into(), price: 0 })));
        } else if let Some(Plot { owner, price }) = self.plots.get_mut(&plot) {
            (*owner, *price) = (ctx.account[..8].into(), *price + 1);
        }
    }
}

murmuration_rules::export!(Land);
