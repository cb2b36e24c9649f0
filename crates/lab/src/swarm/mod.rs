//! Runs a scenario on real processes, sockets and disks, on one Linux machine or on several.
//!
//! The `conductor` plays the schedule. Each peer has a `keeper`, which starts and kills its
//! process and acts as its game through the public `api`. The `scribe` writes down what they see.
//! The process is the shipped program, or the lab's own `peer` for faults of disks and clocks.
//! Either way the `router` applies the scenario's network below the sockets, unless the real network is
//! shaped from outside.
//!
//! Each machine of a larger run does the same for its share of the peers; the `layout` and a
//! common start time are all that they need to agree on. `docs/lab.md` has the procedure.

mod api;
mod backup;
mod clients;
mod clock;
mod conductor;
mod folders;
mod games;
mod journal;
mod keeper;
mod lateness;
mod layout;
mod limits;
mod lines;
mod meter;
mod monitor;
mod namespace;
pub mod peer;
mod process;
mod router;
mod scribe;
mod stage;
mod status;
mod tunnel;

use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use murmuration::ModuleSource;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::net::UdpSocket;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;

use self::clock::{Clock, Teller, steady_us, tell_time, time_socket};
use self::conductor::Conductor;
use self::folders::{Folders, Share};
use self::layout::Layout;
use self::meter::Meter;
use self::router::Router;
use self::scribe::{Dictation, Past, Scribe};
use self::stage::Stage;
use crate::args::RunArgs;
use crate::history::{History, Offset, Recorder, Runner};
use crate::progress::Progress;
use crate::schedule::{SECOND, Schedule, micros};

/// The harness has a thread for this many cores, and two at least. That reads all that the peers
/// on the other cores can deliver.
const CORES_PER_THREAD: usize = 4;
/// After a power cut the first machine may be down too, and then the wall clock must do.
const RESUMING_PATIENCE: Duration = Duration::from_millis(500);
/// How often the real round trip is measured. It shares no factor with a round or a tick.
const PROBE_PAUSE: Duration = Duration::from_millis(331);
/// How long a machine waits for the first one to start.
const FIRST_MACHINE_PATIENCE: Duration = Duration::from_secs(60);

/// What to run, and where.
#[derive(Clone, Debug, clap::Args)]
pub struct SwarmArgs {
    /// The scenario and the report.
    #[command(flatten)]
    pub run: RunArgs,
    /// Run this `murmuration` program as the peers, unmodified, in place of the lab's own peer.
    #[arg(long, value_name = "FILE")]
    pub program: Option<PathBuf>,
    /// Give the world this module, and make each call its move `["put", BASE64]`. A peer whose hash of the
    /// state differs from another's fails the run.
    #[arg(long, value_name = "FILE")]
    pub game: Option<PathBuf>,
    /// What delays, loses and caps the peers' packets.
    #[arg(long, value_enum, default_value_t = Shaping::Scenario)]
    pub network: Shaping,
    /// Keep the peers' logs and the harness's journal here. Without it, all is deleted at the end.
    #[arg(long, value_name = "DIR")]
    pub dir: Option<PathBuf>,
    /// Put the peers' data folders here instead.
    #[arg(long, value_name = "DIR", requires = "dir")]
    pub data: Option<PathBuf>,
    /// Give the initial peers logs in which they are members already, in place of real joins.
    #[arg(long)]
    pub genesis: bool,
    /// The names or addresses of all the machines that share the run, the same on each. With a
    /// region of the scenario before each, machines run only the peers of their own region.
    #[arg(
        long,
        value_name = "[REGION=]HOST",
        value_delimiter = ',',
        help_heading = "Several machines"
    )]
    #[arg(requires_all = ["machine", "start_at", "dir", "history"])]
    pub hosts: Vec<String>,
    /// Which of the hosts this is, counted from 0.
    #[arg(long, value_name = "INDEX", requires = "hosts", help_heading = "Several machines")]
    pub machine: Option<u32>,
    /// When the world is to be formed and the run begins, on the first machine's clock.
    #[arg(
        long,
        value_name = "UNIX_SECONDS",
        requires = "hosts",
        help_heading = "Several machines"
    )]
    pub start_at: Option<f64>,
    /// UDP ports are used from here up, about one for each peer.
    #[arg(long, value_name = "PORT", default_value_t = 10_000, help_heading = "Several machines")]
    pub first_port: u16,
}

/// What shapes the network between the peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Shaping {
    /// The scenario, on top of the real network. The peers run in a network namespace.
    Scenario,
    /// Only the real network. The peers listen on the hosts' own addresses.
    Outside,
}

/// What is settled before the harness has any thread.
struct Setting {
    schedule: Schedule,
    runner: Runner,
    layout: Layout,
    /// In a run of several machines, the socket for telling or asking the time.
    time_socket: Option<std::net::UdpSocket>,
    router: Option<Arc<Router>>,
}

impl SwarmArgs {
    /// Runs the scenario and reports on it. One machine of several only writes its history.
    pub fn run(&self) -> anyhow::Result<ExitCode> {
        let setting = self.settle()?;
        // Every call in flight holds a socket.
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, rustix::process::Rlimit { current: files.maximum, ..files })?;
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let threads = (std::thread::available_parallelism()?.get() / CORES_PER_THREAD).max(2);
        let history = runtime.worker_threads(threads).enable_all().build()?.block_on(async {
            let (mut interrupt, mut terminate) =
                (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
            tokio::select! {
                history = self.record(setting) => history,
                _ = interrupt.recv() => bail!("interrupted"),
                _ = terminate.recv() => bail!("terminated"),
            }
        })?;
        let (Some(machine), Some(path)) = (self.machine, &self.run.history) else {
            return self.run.conclude(history);
        };
        history.save(path)?;
        history.runner.usage.iter().for_each(|usage| println!("{usage}"));
        println!(
            "machine {machine} is done; give every machine's history to `murmuration-lab check`"
        );
        Ok(ExitCode::SUCCESS)
    }

    fn settle(&self) -> anyhow::Result<Setting> {
        let mut scenario = self.run.scenario()?;
        anyhow::ensure!(
            scenario.clients.is_none_or(|it| it.per_member == 0.0),
            "only the simulator models clients; set `clients.per_member` to 0, and raise `clients.sample`"
        );
        ensure!(
            self.game.is_none() || scenario.clients.is_none(),
            "the swarm's clients play no game; leave out --game, or the scenario's clients"
        );
        ensure!(
            scenario.ledger_version.is_none(),
            "real peers found their world in the newest version; leave out `ledger_version`"
        );
        // Real peers are given no tickets, without which stale contacts need lasting ones.
        scenario.churn.stale_contacts *= u32::from(scenario.lasting_contacts > 0);
        let schedule = Schedule::new(&scenario);
        let notes = limits::review(&schedule, self.program.is_some(), self.network)?;
        notes.iter().for_each(|note| eprintln!("swarm: {note}"));
        if let Some(program) = &self.program {
            ensure!(program.is_file(), "there is no program {}; build it", program.display());
        }
        let (hosts, machine) = (self.hosts()?, self.machine.unwrap_or(0));
        let runner = Runner {
            name: "swarm".into(),
            machine,
            machines: hosts.len() as u32,
            regions: self.regions(&schedule)?,
            notes: notes.into_iter().map(String::from).collect(),
            start_unix_us: self.start_at.map(micros),
            ..Runner::default()
        };
        let layout = Layout::new(&schedule, &runner, hosts, self.first_port, self.network)?;
        // The router's namespace has no way out, so this socket is opened first.
        let teller = layout.time_teller();
        let time_socket = self.start_at.map(|_| time_socket(teller, machine == 0)).transpose();
        let time_socket = time_socket.with_context(|| format!("cannot listen on {teller}"))?;
        let routes = self.network == Shaping::Scenario;
        let router = routes.then(|| Router::start(&schedule, &layout)).transpose()?;
        Ok(Setting { schedule, runner, layout, time_socket, router })
    }

    async fn record(&self, setting: Setting) -> anyhow::Result<History> {
        let Setting { schedule, runner, layout, time_socket, router } = setting;
        let (machine, start_unix_us) = (runner.machine, runner.start_unix_us);
        let mut folders = Folders::new(self.dir.clone(), self.data.clone())?;
        folders.game = self.game.clone().map(|it| ModuleSource::File(it).read()).transpose()?;
        let program = self.program.as_ref().map(std::path::absolute).transpose()?;
        let meter = Arc::new(Mutex::new(Meter::new(machine)));
        let mut scribe = Scribe::new(Recorder::new(&schedule, runner), meter.clone());
        let (dictate, dictations) = mpsc::channel();
        let stage = Stage::new(schedule, folders, machine, program, router, meter, dictate);
        let mut past = Past::default();
        if let (Some(start_unix_us), Some(socket), Some(history)) =
            (start_unix_us, time_socket, &self.run.history)
        {
            take_share(&stage, &layout, UdpSocket::from_std(socket)?, start_unix_us).await?;
            past = scribe.keep_on_disk(&stage.folders.journal(), history)?;
        } else {
            stage.folders.prepare(&stage.schedule.scenario, None)?;
        }
        let scribe = std::thread::spawn(move || scribe.run(dictations));

        let mut keepers = JoinSet::new();
        let conductor = Conductor::new(stage.clone(), layout, &past.positions, &mut keepers);
        tokio::select! {
            outcome = conduct(conductor, &stage, &past, self.genesis) => outcome?,
            Some(failure) = keepers.join_next() => failure??,
        }
        keepers.join_all().await.into_iter().collect::<anyhow::Result<()>>()?;
        stage.games.iter().for_each(|games| stage.note(games.summary()));
        stage.dictate(Dictation::End);
        scribe.join().expect("the scribe does not panic")
    }

    /// A lone machine takes a loopback address of its own, so that two runs never share a port.
    fn hosts(&self) -> anyhow::Result<Vec<IpAddr>> {
        if self.hosts.is_empty() {
            return Ok(vec![Ipv4Addr::from_bits(127 << 24 | 1 << 23 | std::process::id()).into()]);
        }
        let resolve = |host: &String| {
            let host = host.split_once('=').map_or(host.as_str(), |(_, host)| host);
            let found = (host, 0).to_socket_addrs().ok().and_then(|mut all| all.next());
            found.map(|addr| addr.ip()).with_context(|| format!("cannot find the host {host}"))
        };
        self.hosts.iter().map(resolve).collect()
    }

    /// Each host's region, or nothing if no host has one.
    fn regions(&self, schedule: &Schedule) -> anyhow::Result<Vec<usize>> {
        let known = &schedule.scenario.network.regions;
        let index = |(name, _)| {
            let index = known.iter().position(|region| region.name == name);
            index.with_context(|| format!("the scenario has no region {name}"))
        };
        let named = self.hosts.iter().filter_map(|host| host.split_once('='));
        let regions = named.map(index).collect::<anyhow::Result<Vec<_>>>()?;
        ensure!(
            [0, self.hosts.len()].contains(&regions.len()),
            "give every host a region, or none"
        );
        Ok(regions)
    }
}

/// Settles this machine's part in a run of several, or recalls it, and sets the clock by it.
async fn take_share(
    stage: &Arc<Stage>,
    layout: &Layout,
    socket: UdpSocket,
    start_unix_us: u64,
) -> anyhow::Result<()> {
    let (machine, addr) = (layout.machine(), layout.time_teller());
    let teller = if machine == 0 {
        tokio::spawn(tell_time(socket));
        None
    } else {
        Some(Teller { socket, addr })
    };
    let scenario = serde_json::to_string(&stage.schedule.scenario)?;
    let mut share = Share { scenario, machine, start_unix_us, offset: Offset::default() };
    if let Some(earlier) = stage.folders.recall()? {
        share.offset = earlier.offset;
        ensure!(share == earlier, "--dir belongs to another run; give each run an empty one");
        // The wall clock may have leapt since, while the other machines counted steadily on.
        if let Some(teller) = &teller
            && let Some(now) = teller.measure_offset(RESUMING_PATIENCE).await?
            && now.ahead_us.abs_diff(share.offset.ahead_us) > now.error_us + share.offset.error_us
        {
            share.offset = now;
        }
    } else {
        if let Some(teller) = &teller {
            let offset = teller.measure_offset(FIRST_MACHINE_PATIENCE).await?;
            share.offset =
                offset.with_context(|| format!("the first machine, {addr}, is silent"))?;
        }
        let early = start_unix_us.saturating_add_signed(share.offset.ahead_us) > steady_us();
        ensure!(early, "--start-at has passed; leave time for the world to form");
        let founder = (!layout.is_local(0)).then(|| layout.contact(0).id);
        stage.folders.prepare(&stage.schedule.scenario, founder)?;
        stage.folders.remember(&share)?;
    }
    stage.meter().measured(share.offset);
    let clock = stage.begin(start_unix_us.saturating_add_signed(share.offset.ahead_us));
    if let Some(teller) = teller {
        tokio::spawn(watch_clock(stage.clone(), clock, teller));
    }
    Ok(())
}

/// Forms or resumes the world, and plays the schedule to it.
async fn conduct(
    mut conductor: Conductor,
    stage: &Stage,
    past: &Past,
    genesis: bool,
) -> anyhow::Result<()> {
    let from = if stage.now() > 0 {
        let (machine, until) = (stage.machine, stage.now() / SECOND);
        stage.note(format!(
            "machine {machine} recorded nothing from {} to {until} s",
            past.until / SECOND
        ));
        conductor.resume(past.calls)?
    } else {
        let began = std::time::Instant::now();
        if genesis {
            conductor.write_genesis()?;
        }
        conductor.form(genesis).await?;
        eprintln!("swarm: this machine's peers took {:.1?} to join", began.elapsed());
        0
    };
    let clock = stage.begin(steady_us());
    let progress = Progress::new("swarm", stage.schedule.end);
    let show = async {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            progress.set(stage.now());
        }
    };
    tokio::select! { outcome = conductor.play(clock, from) => outcome, outcome = show => outcome }
}

/// Times round trips under the load, and then measures how far the clock's offset has drifted.
async fn watch_clock(stage: Arc<Stage>, clock: Clock, teller: Teller) {
    clock.until(stage.schedule.load.start).await;
    while clock.now() < stage.schedule.load.end {
        if let Ok(Some(offset)) = teller.probe().await {
            stage.meter().timed(2 * offset.error_us);
        }
        tokio::time::sleep(PROBE_PAUSE).await;
    }
    match teller.measure_offset(Duration::from_secs(2)).await {
        Ok(Some(offset)) => stage.meter().measured(offset),
        _ => stage.note("some clocks' drift during the run could not be measured".into()),
    }
}
