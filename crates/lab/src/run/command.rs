//! `murmuration-lab sim`.

use std::process::ExitCode;
use std::time::Instant;

use super::screens::Screens;
use super::{Run, rehearse};
use crate::args::RunArgs;
use crate::cheat::Gang;
use crate::progress::Progress;
use crate::schedule::Schedule;
use crate::sim::{Options, Protocol, Simulation, Trace};
use crate::textbook::Textbook;

/// What `murmuration-lab sim` takes.
#[derive(Debug, clap::Args)]
pub struct SimArgs {
    #[command(flatten)]
    run: RunArgs,
    /// Which protocol the peers run.
    #[arg(long, value_enum, default_value_t = Choice::Shipped)]
    protocol: Choice,
    /// Measure how soon this many peers' games show others' events as tentative, and how many are withdrawn.
    #[arg(long, value_name = "N")]
    tentative: Option<u16>,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    trace: Trace,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Choice {
    /// The one that players run.
    Shipped,
    /// EpTO as published, for comparison.
    Textbook,
}

impl SimArgs {
    /// Simulates the scenario and reports on it.
    pub fn run(&self) -> anyhow::Result<ExitCode> {
        let began = Instant::now();
        let schedule = Schedule::new(&rehearse(self.run.scenario()?, &self.options)?);
        let protocol: &dyn Protocol = match self.protocol {
            Choice::Shipped => &Gang::new(&schedule, &self.options),
            Choice::Textbook => &Textbook::new(schedule.scenario.peers as usize),
        };
        let mut simulation = Simulation::new(&schedule, &self.options, protocol);
        let progress = Progress::new(schedule.scenario.name.clone(), schedule.end);
        let mut screens = Screens::new(&schedule, self.tentative.unwrap_or(0));
        let mut run = Run::of(&mut simulation, |simulation| {
            progress.set(simulation.now());
            let observations = self.trace.advance(simulation);
            screens.follow(simulation, &observations);
            observations
        });
        run.history.runner.notes.extend(self.tentative.map(|_| screens.to_string()));
        drop(progress);
        let (simulated_s, real_s) = (simulation.now() as f64 / 1e6, began.elapsed().as_secs_f64());
        eprintln!("Simulated {simulated_s:.0} s in {real_s:.1} s.");
        if let Some(path) = &self.run.history {
            run.history.save(path)?;
        }
        // Freeing ten thousand peers takes seconds, and the process is about to end.
        std::mem::forget(simulation);
        self.run.output.publish(&run.report(&self.run.output.scope))
    }
}
