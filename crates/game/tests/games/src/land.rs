//! The benchmark's game.

use murmuration_rules::{Context, Illegal, Rules, Table};

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct Land<const PLOTS: u32> {
    /// Each plot's owner and price.
    pub plots: Table<u32, (String, u32)>,
}

impl<const PLOTS: u32> Rules for Land<PLOTS> {
    /// A plot, and whether to refuse the move.
    type Move = (u32, bool);
    type Timer = ();

    fn start(&mut self, _: &mut Context) {
        self.plots.extend((0..PLOTS).map(|plot| (plot, ("nobody".into(), 0))));
    }

    fn check(&self, _: &Context, &(_, is_bad): &(u32, bool)) -> Result<(), Illegal> {
        if is_bad { Err("no".into()) } else { Ok(()) }
    }

    fn apply(&mut self, ctx: &mut Context, (plot, _): (u32, bool)) {
        let (owner, price) = self.plots.entry(plot).or_default();
        (*owner, *price) = (ctx.account.chars().take(8).collect(), *price + 1);
    }
}
