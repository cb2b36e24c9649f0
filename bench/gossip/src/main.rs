//! Runs iroh-gossip's protocol on a scenario's schedule and network, and prints a line of JSON.

mod host;
mod record;
mod stage;
mod streams;
mod tally;
#[cfg(test)]
mod tests;
mod world;

use std::time::Duration;

use anyhow::ensure;
use clap::Parser;
use iroh_gossip::proto::Config;
use murmuration_lab::args::RunArgs;
use murmuration_lab::schedule::{Action, Schedule};
use serde_json::json;

use stage::Stage;

/// iroh-gossip on the lab's network. What is not given here is at iroh-gossip's default.
#[derive(Parser)]
struct Args {
    #[command(flatten)]
    run: RunArgs,
    /// How long to wait for an announced event before asking for it, and before asking another.
    #[arg(long, value_name = "MS", num_args = 2)]
    graft_ms: Vec<u64>,
    /// How long announcements wait for others to share their packet.
    #[arg(long, value_name = "MS")]
    dispatch_ms: Option<u64>,
    /// How many hops an announcer must save to replace a branch of the tree.
    #[arg(long, value_name = "HOPS")]
    optimize_hops: Option<u16>,
    /// The size of the active view.
    #[arg(long, value_name = "N")]
    neighbours: Option<usize>,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let mut config = Config::default();
    let neighbours = &mut config.membership.active_view_capacity;
    *neighbours = args.neighbours.unwrap_or(*neighbours);
    let tree = &mut config.broadcast;
    if let [first, second] = args.graft_ms[..] {
        [tree.graft_timeout_1, tree.graft_timeout_2] = [first, second].map(Duration::from_millis);
    }
    tree.dispatch_timeout = args.dispatch_ms.map_or(tree.dispatch_timeout, Duration::from_millis);
    tree.optimization_threshold =
        args.optimize_hops.map_or(tree.optimization_threshold, From::from);
    let settings = json!({
        "graft_ms": [tree.graft_timeout_1.as_millis(), tree.graft_timeout_2.as_millis()],
        "dispatch_ms": tree.dispatch_timeout.as_millis(),
        "optimize_hops": tree.optimization_threshold,
        "neighbours": neighbours,
    });

    let scenario = args.run.scenario()?;
    let stage = Stage::new(Schedule::new(&scenario), config);
    let is_churn = |action: &_| matches!(action, Action::Start { .. } | Action::Stop { .. });
    ensure!(
        stage.schedule.steps.iter().all(|step| is_churn(&step.action))
            && stage.calls.iter().all(|call| !call.retry && call.fatal.is_none())
            && scenario.network.links.iter().all(|class| class.down_mbit_s.is_none()),
        "choose a scenario with no faults but churn, no retries and no limit on downlinks"
    );
    let hosts = stage.simulate();
    let line = json!({
        "system": "iroh-gossip",
        "settings": settings,
        "peers": scenario.peers,
        "rate": scenario.load.rate,
        "seconds": scenario.seconds,
        "seed": scenario.seed,
        "figures": tally::figures(&stage, &hosts),
    });
    println!("{line}");
    // Freeing every peer's cache takes seconds, and the process is about to end.
    std::mem::forget(hosts);
    Ok(())
}
