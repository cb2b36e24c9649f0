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

/// The same map for `murmuration-lab swarm --game`, whose moves are `["put", NOISE]`.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
#[serde(transparent)]
pub struct Swarm(Land<SWARM_PLOTS>);

const SWARM_PLOTS: u32 = 100_000;

impl Rules for Swarm {
    type Move = (String, String);
    type Timer = ();

    fn start(&mut self, ctx: &mut Context) {
        self.0.start(ctx);
    }

    fn check(&self, _: &Context, _: &(String, String)) -> Result<(), Illegal> {
        Ok(())
    }

    fn apply(&mut self, ctx: &mut Context, (_, noise): (String, String)) {
        let plot =
            noise.bytes().take(12).fold(0, |plot, it| (plot * 131 + u32::from(it)) % SWARM_PLOTS);
        self.0.apply(ctx, (plot, false));
    }
}
