//! Simulates random scenarios: any mix of faults, then calm, in which the world must work again.

mod draw;
mod hostile;
mod terms;
mod trial;

use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

pub use draw::{FIRST_AMBUSH, FIRST_HOSTILE, scenario};
use rayon::prelude::*;
pub use trial::{Outcome, trial};

use crate::sim::{Options, Protocol, Shipped, Trace};

/// What `murmuration-lab fuzz` takes.
#[derive(Debug, clap::Args)]
pub struct FuzzArgs {
    /// How many seeds to try.
    #[arg(long, value_name = "N", default_value_t = 1000)]
    seeds: u64,
    /// The first of them. Those from 1000000 on aim several faults at one second of a small world.
    #[arg(long, value_name = "K", default_value_t = 0)]
    from: u64,
    /// Try this seed alone, and print its scenario.
    #[arg(long, value_name = "K", conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// Pass over the seeds whose worlds are larger.
    #[arg(long, value_name = "N", default_value_t = 300)]
    max_peers: u32,
    /// And those whose worlds are smaller.
    #[arg(long, value_name = "N", default_value_t = 1)]
    min_peers: u32,
    /// Stop after this many failures.
    #[arg(long, value_name = "N", default_value_t = 20)]
    max_failures: u64,
    /// Report broken promises alone, and not worlds that fail to recover.
    #[arg(long)]
    safety_only: bool,
    /// How many seeds to try at once.
    #[arg(long, value_name = "N", default_value_t = Options::default().threads)]
    threads: usize,
    #[command(flatten)]
    trace: Trace,
}

impl FuzzArgs {
    /// Tries the seeds, and prints how to reproduce each failure.
    pub fn run(&self) -> anyhow::Result<ExitCode> {
        let seeds = self.seed.map_or(self.from..self.from + self.seeds, |seed| seed..seed + 1);
        if let Some(seed) = self.seed {
            eprintln!("{}", toml::to_string(&scenario(seed))?);
        }
        let began = Instant::now();
        let [passed, held, betrayed, failed] = [0; 4].map(AtomicU64::new);
        let protocol: &dyn Protocol = &Shipped;
        let try_seed = |seed| {
            let scenario = scenario(seed);
            if !(self.min_peers..=self.max_peers).contains(&scenario.peers)
                || failed.load(Ordering::Relaxed) >= self.max_failures
            {
                return;
            }
            let tally = match trial(&scenario, protocol, &self.trace) {
                Outcome::Recovered => &passed,
                Outcome::Held => &held,
                Outcome::Betrayed => &betrayed,
                Outcome::Stuck(_) if self.safety_only => &held,
                Outcome::Stuck(why) | Outcome::Failed(why) => {
                    println!(
                        "murmuration-lab fuzz --seed {seed} --trace  # {} peers: {why}",
                        scenario.peers
                    );
                    &failed
                }
            };
            tally.fetch_add(1, Ordering::Relaxed);
        };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(self.threads).build()?;
        pool.install(|| seeds.par_bridge().for_each(try_seed));
        let [passed, held, betrayed, failed] =
            [passed, held, betrayed, failed].map(AtomicU64::into_inner);
        println!(
            "{} seeds in {:.0} s: {failed} failed, {passed} recovered, {held} stayed safe but had lost \
             too many voters to go on, {betrayed} went wrong \
             with more rolled-back voters than the vote can bear",
            passed + held + betrayed + failed,
            began.elapsed().as_secs_f64(),
        );
        Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
