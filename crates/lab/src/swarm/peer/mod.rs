//! The lab's own peer: the players' library and daemon, with a faulty disk and timer.
//!
//! It is for the faults that cannot be inflicted on the shipped program from outside. The harness
//! starts it as `murmuration-lab peer` with the options of `murmuration run`, and steers those
//! faults over its standard input. In all else the harness treats the two alike.

mod disk;
pub(super) mod orders;
mod timer;

use std::time::Instant;

use anyhow::Context;
use murmuration::Node;
use murmuration::seam::Seams;
use murmuration_cli::{Daemon, RunArgs};
use tokio::sync::{mpsc, watch};

use self::disk::FaultyDisk;
use self::orders::{Order, Setup, Surroundings};
use self::timer::DriftingTimer;

/// Runs a peer until it leaves, fails or is killed.
pub fn run(args: &RunArgs) -> anyhow::Result<()> {
    let first =
        std::io::stdin().lines().next().context("only `swarm` can start this command")??;
    let setup: Setup = serde_json::from_str(&first)?;
    murmuration_cli::init_logging(&args.peer)?;
    let runtime = murmuration::runtime()?;
    runtime.block_on(serve(args, setup))
}

async fn serve(args: &RunArgs, Setup { damage, surroundings }: Setup) -> anyhow::Result<()> {
    let daemon = Daemon::bind(&args.peer).await?;
    let timer = DriftingTimer::new(Instant::now());
    timer.set_speed(Instant::now(), surroundings.timer_speed);
    let (surroundings, for_disk) = watch::channel(surroundings);
    let marks = args.peer.data.join("lab-syncs");
    let seams = Seams {
        vm_clock: None,
        core: None,
        disk: Some(Box::new(move |inner| {
            let disk = FaultyDisk::new(inner, &marks, damage, for_disk);
            Box::new(disk.expect("the lab's own folder is sound"))
        })),
        timer: Some(Box::new(timer.clone())),
    };
    let node = Node::spawn_with(args.options()?, seams).await?;
    tokio::select! {
        outcome = daemon.serve(node.clone(), Default::default()) => outcome,
        outcome = obey(&node, &timer, &surroundings) => outcome,
    }
}

/// Carries out orders until the harness is gone.
async fn obey(
    node: &Node,
    timer: &DriftingTimer,
    surroundings: &watch::Sender<Surroundings>,
) -> anyhow::Result<()> {
    let (sender, mut lines) = mpsc::unbounded_channel();
    std::thread::spawn(move || std::io::stdin().lines().all(|line| sender.send(line).is_ok()));
    while let Some(line) = lines.recv().await {
        match serde_json::from_str(&line?)? {
            Order::Surround(changed) => {
                timer.set_speed(Instant::now(), changed.timer_speed);
                surroundings.send_replace(changed);
            }
            Order::JumpClock(jump) => node.jump_clock(jump.into()),
        }
    }
    Ok(())
}
