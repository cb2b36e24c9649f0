//! `murmuration-lab`: runs scenarios, and judges what the peers delivered.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use murmuration_lab::args::ReportArgs;
use murmuration_lab::fuzz::FuzzArgs;
use murmuration_lab::history::{History, Outage};
use murmuration_lab::run::SimArgs;
use murmuration_lab::scenario::Pass;

/// Runs scenarios on simulated or real peers, and judges what they delivered.
///
/// Exits with 1 on a violation or a failed pass condition, and with 2 if it could not run.
#[derive(Parser)]
#[command(name = "murmuration-lab", version)]
enum Command {
    /// Run a scenario on simulated peers. A seed reproduces the run exactly.
    Sim(Box<SimArgs>),
    /// Simulate every scenario on fresh seeds, and print one table.
    Suite(murmuration_lab::suite::SuiteArgs),
    /// Simulate random scenarios, and print how to reproduce any that fails.
    Fuzz(FuzzArgs),
    /// Simulate networks so bad that deadlines are missed, and compare with the prediction.
    Misses(murmuration_lab::misses::MissesArgs),
    /// Simulate a scenario, and record one peer's inputs for the `one_peer` benchmark.
    Record(Box<murmuration_lab::recording::RecordArgs>),
    /// Run a scenario on real processes, sockets and disks, on one machine or several.
    #[cfg(target_os = "linux")]
    Swarm(Box<murmuration_lab::swarm::SwarmArgs>),
    /// One peer of a swarm.
    #[cfg(target_os = "linux")]
    #[command(hide = true)]
    Peer(murmuration_cli::RunArgs),
    /// Judge a recorded history.
    Check {
        /// The history, or one for each machine of a swarm.
        #[arg(required = true, value_name = "HISTORY")]
        histories: Vec<PathBuf>,
        /// A fault that struck whole machines: down, pause or cut, then such as 0-9,12, then Unix
        /// seconds. With no end, it lasted.
        #[arg(long, value_name = "KIND:MACHINES:FROM..TO")]
        outage: Vec<Outage>,
        /// Those outages are expected to stop the world, for at most this long.
        #[arg(long, value_name = "S", requires = "outage")]
        may_stop_s: Option<f64>,
        #[command(flatten)]
        output: ReportArgs,
    },
}

fn main() -> ExitCode {
    run(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

/// Handing freed memory back breaks up huge pages, which makes a large simulation a tenth slower.
#[expect(unsafe_code, reason = "mimalloc has no safe way to set an option")]
fn keep_freed_memory() {
    /// `mi_option_purge_delay` in `mimalloc.h`, which the bindings do not name.
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
    // SAFETY: no other thread has been started.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, -1) };
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Sim(args) => {
            keep_freed_memory();
            args.run()
        }
        Command::Suite(args) => args.run(),
        Command::Fuzz(args) => args.run(),
        Command::Misses(args) => args.run(),
        Command::Record(args) => args.run(),
        #[cfg(target_os = "linux")]
        Command::Swarm(args) => args.run(),
        #[cfg(target_os = "linux")]
        Command::Peer(args) => murmuration_lab::swarm::peer::run(&args).map(|()| ExitCode::SUCCESS),
        Command::Check { histories, outage, may_stop_s, output } => {
            let mut history = History::load(&histories)?;
            Outage::declare(&outage, &mut history)?;
            history.scenario.pass.extend(may_stop_s.map(|seconds| Pass {
                at_most: [("world_stopped_ms".into(), seconds * 1e3)].into(),
                ..Pass::default()
            }));
            output.conclude(&history)
        }
    }
}
