//! One peer of a swarm: the players' library and daemon, with a faulty wire, disk and timer.
//!
//! The harness starts it as `murmuration-lab peer` with the options of `murmuration run`, and
//! steers the faults over its standard input. It dies with the harness.

mod disk;
mod timer;
mod wire;

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use murmuration::seam::Seams;
use murmuration::{FileError, Node, Phase, StartError};
use murmuration_cli::{Addresses, Daemon, RunArgs};
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::sync::{mpsc, watch};

use self::disk::FaultyDisk;
use self::timer::DriftingTimer;
use self::wire::FaultyWire;
use super::meter::{own_cpu_us_and_memory_bytes, own_waiting_us};
use super::orders::{Order, Reply, Sample, Setup, Surroundings, line};

const LIVE_POLL: Duration = Duration::from_millis(100);

/// What the wrappers have counted since the last sample.
#[derive(Default)]
struct Tally {
    lost_bytes: AtomicU64,
    syncs: AtomicU64,
    sync_us: AtomicU64,
    slowest_sync_us: AtomicU64,
}

/// The handles by which a running peer's faults are changed and its costs are read.
struct Controls {
    node: Node,
    surroundings: watch::Sender<Surroundings>,
    timer: DriftingTimer,
    tally: Arc<Tally>,
    sampled_socket_bytes: u64,
    sampled_cpu_us: u64,
    sampled_waiting_us: u64,
}

/// Runs a peer until it leaves, fails or is killed.
pub fn run(args: &RunArgs) -> anyhow::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let first =
        std::io::stdin().lines().next().context("only `swarm` can start this command")??;
    let setup: Setup = serde_json::from_str(&first)?;
    murmuration_cli::init_logging(args)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(serve(args, setup))
}

async fn serve(args: &RunArgs, setup: Setup) -> anyhow::Result<()> {
    let daemon = Daemon::bind(args).await?;
    let mut controls = Controls::start(args, setup).await?;
    let outcome = tokio::select! {
        biased;
        outcome = daemon.serve(controls.node.clone(), Default::default()) => outcome,
        outcome = announce(controls.node.clone(), args) => outcome,
        outcome = controls.obey() => outcome,
    };
    reply(&Reply::Sample(None, controls.sample()?))?;
    outcome
}

/// Says when the peer is ready, and when it is live. Returns only if it fails.
async fn announce(node: Node, args: &RunArgs) -> anyhow::Result<()> {
    // The daemon has been polled once, so it has written its token and its address.
    reply(&Reply::Ready(node.status().position, Addresses::read(&args.data)?.api))?;
    while node.status().phase != Phase::Live {
        tokio::time::sleep(LIVE_POLL).await;
    }
    reply(&Reply::Live)?;
    std::future::pending().await
}

fn reply(reply: &Reply) -> std::io::Result<()> {
    std::io::stdout().write_all(line(reply).as_bytes())
}

impl Controls {
    async fn start(args: &RunArgs, setup: Setup) -> anyhow::Result<Self> {
        let options = args.options()?;
        match murmuration::lab::seed_identity(&options.data_dir, setup.secret) {
            Ok(()) | Err(StartError::File(FileError::Exists(_))) => {}
            Err(error) => return Err(error.into()),
        }
        let (surroundings, for_disk) = watch::channel(setup.surroundings.clone());
        let timer = DriftingTimer::new(Instant::now());
        timer.set_speed(Instant::now(), setup.surroundings.timer_speed);
        let tally = Arc::<Tally>::default();
        let (marks, damage) = (options.data_dir.join("lab-syncs"), setup.damage);
        let (for_wire, wire_tally, disk_tally) =
            (surroundings.subscribe(), tally.clone(), tally.clone());
        let seams = Seams {
            transport: Some(Box::new(move |inner| {
                Box::new(FaultyWire::new(inner, &setup, for_wire, wire_tally))
            })),
            disk: Some(Box::new(move |inner| {
                let disk = FaultyDisk::new(inner, &marks, damage, for_disk, disk_tally);
                Box::new(disk.expect("the lab's own folder is sound"))
            })),
            timer: Some(Box::new(timer.clone())),
        };
        let node = Node::spawn_with(options, seams).await?;
        Ok(Self {
            node,
            surroundings,
            timer,
            tally,
            sampled_socket_bytes: 0,
            sampled_cpu_us: 0,
            sampled_waiting_us: 0,
        })
    }

    /// Carries out orders until the harness is gone.
    async fn obey(&mut self) -> anyhow::Result<()> {
        let (sender, mut lines) = mpsc::unbounded_channel();
        std::thread::spawn(move || std::io::stdin().lines().all(|line| sender.send(line).is_ok()));
        while let Some(line) = lines.recv().await {
            match serde_json::from_str(&line?)? {
                Order::Surround(surroundings) => {
                    self.timer.set_speed(Instant::now(), surroundings.timer_speed);
                    self.surroundings.send_replace(surroundings);
                }
                Order::JumpClock(jump) => self.node.jump_clock(jump.into()),
                Order::Sample(at) => reply(&Reply::Sample(Some(at), self.sample()?))?,
            }
        }
        Ok(())
    }

    fn sample(&mut self) -> anyhow::Result<Sample> {
        let since =
            |last: &mut u64, total: u64| total.saturating_sub(std::mem::replace(last, total));
        let (cpu_us, memory_bytes) = own_cpu_us_and_memory_bytes()?;
        Ok(Sample {
            phase: self.node.status().phase,
            socket_bytes: since(&mut self.sampled_socket_bytes, self.node.stats().wire.bytes_sent),
            lost_bytes: self.tally.lost_bytes.swap(0, Ordering::Relaxed),
            syncs: self.tally.syncs.swap(0, Ordering::Relaxed),
            sync_us: self.tally.sync_us.swap(0, Ordering::Relaxed),
            slowest_sync_us: self.tally.slowest_sync_us.swap(0, Ordering::Relaxed),
            waiting_us: since(&mut self.sampled_waiting_us, own_waiting_us()),
            cpu_us: since(&mut self.sampled_cpu_us, cpu_us),
            memory_bytes,
        })
    }
}
