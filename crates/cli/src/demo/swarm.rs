//! The demo's peer processes, and what can be done to them from outside.

use std::collections::VecDeque;
use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use murmuration::{Contact, Phase};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::mpsc;

use super::player::Report;
use super::proxy::Proxy;
use super::referee::Referee;

/// One for each peer that a demo may have.
pub const NAMES: [&str; 16] = [
    "starling", "swift", "wren", "finch", "heron", "kestrel", "plover", "tern", "lark", "rook",
    "dunlin", "martin", "pipit", "robin", "snipe", "linnet",
];

/// How many days of each peer's hashes the page gets: twice what it shows, since peers differ.
const DAYS_SHOWN: usize = 44;

/// Something to do to a peer.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// SIGKILL.
    Kill,
    /// Run it again on the same data directory.
    Restart,
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// Drop its datagrams in the proxy.
    Cut,
    /// Pass them again.
    Reconnect,
}

/// All peers. The page is drawn from this, as JSON.
#[derive(Serialize)]
pub struct Swarm {
    pub peers: Vec<Peer>,
    pub referee: Referee,
    #[serde(skip)]
    folder: PathBuf,
    #[serde(skip)]
    moves_per_s: u32,
    #[serde(skip)]
    playing: bool,
    #[serde(skip)]
    proxy: Proxy,
    #[serde(skip)]
    reports: mpsc::Sender<Heard>,
}

/// One peer, across its restarts.
#[derive(Serialize)]
pub struct Peer {
    pub name: &'static str,
    pub data: PathBuf,
    /// `None` while it is dead.
    pub pid: Option<u32>,
    paused: bool,
    cut: bool,
    pub report: Option<Report>,
    days: VecDeque<Day>,
    #[serde(skip)]
    contact: Contact,
    #[serde(skip)]
    process: Option<Child>,
}

#[derive(Serialize)]
struct Day {
    day: u64,
    hash: String,
    agrees: bool,
}

/// A line from a peer's process, or `None` when it has ended.
pub struct Heard {
    peer: usize,
    pid: Option<u32>,
    report: Option<Report>,
}

impl Swarm {
    /// No peers yet. Pass whatever comes out of the receiver to [`hear`](Self::hear).
    pub fn new(folder: PathBuf, moves_per_s: u32) -> Result<(Self, mpsc::Receiver<Heard>)> {
        murmuration::WorldFile::create_for_game(
            &folder.join("world.toml"),
            skyreach::MODULE,
            |_| {},
        )?;
        let (reports, heard) = mpsc::channel(64);
        let (peers, referee, playing, proxy) = Default::default();
        Ok((Self { peers, referee, folder, moves_per_s, playing, proxy, reports }, heard))
    }

    /// Starts a new peer. The first founds the world.
    pub fn add(&mut self) -> Result<()> {
        let name = *NAMES.get(self.peers.len()).context("the demo has room for no more peers")?;
        let data = self.folder.join(name);
        let id = murmuration::peer_id(&data)?;
        let contact = Contact { id, addr: self.proxy.open()?, relay: None };
        let (pid, paused, cut, report, days, process) = Default::default();
        self.peers.push(Peer { name, data, pid, paused, cut, report, days, contact, process });
        self.start(self.peers.len() - 1)
    }

    /// Does one thing to one peer.
    pub fn order(&mut self, index: usize, order: Order) -> Result<()> {
        let peer = self.peers.get_mut(index).context("there is no such peer")?;
        match order {
            Order::Kill => peer.signal(Signal::KILL)?,
            Order::Restart => self.start(index)?,
            Order::Pause | Order::Resume => {
                let pause = matches!(order, Order::Pause);
                peer.signal(if pause { Signal::STOP } else { Signal::CONT })?;
                peer.paused = pause;
            }
            Order::Cut | Order::Reconnect => {
                peer.cut = matches!(order, Order::Cut);
                self.proxy.cut(index, peer.cut);
            }
        }
        Ok(())
    }

    /// Takes in what a peer said.
    pub fn hear(&mut self, heard: Heard) {
        let peer = &mut self.peers[heard.peer];
        if peer.pid != heard.pid {
            return;
        }
        self.proxy.connect(heard.peer, heard.report.as_ref().map(|report| report.listening));
        let Some(mut report) = heard.report else {
            (peer.pid, peer.process, peer.paused) = (None, None, false);
            return;
        };
        for (day, hash) in report.days.drain(..) {
            let agrees = self.referee.agrees(day, &hash);
            peer.days.retain(|shown| shown.day < day && shown.day + DAYS_SHOWN as u64 > day);
            peer.days.push_back(Day { day, hash, agrees });
        }
        peer.report = Some(report);
    }

    /// Whether every peer is live and has its seat, so that the world can spare any of them. Fails if
    /// one has died, with the end of its log.
    pub fn all_sit(&self) -> Result<bool> {
        if let Some(dead) = self.peers.iter().find(|peer| peer.pid.is_none()) {
            let log = std::fs::read_to_string(dead.data.with_extension("log"))?;
            bail!("peer {} did not start:\n{log}", dead.name);
        }
        Ok(self.peers.iter().all(|peer| {
            peer.report.as_ref().is_some_and(|it| it.state == Phase::Live && it.seated)
        }))
    }

    /// Lets the bots begin, together, so that the first has not settled the map alone.
    pub fn start_playing(&mut self) {
        self.playing = true;
        self.peers.iter_mut().flat_map(|peer| &mut peer.process).for_each(|it| it.stdin = None);
    }

    /// Kills every peer. Wait for the processes before deleting their files.
    pub fn kill_all(&mut self) -> Vec<Child> {
        let mut processes: Vec<_> =
            self.peers.iter_mut().filter_map(|it| it.process.take()).collect();
        for process in &mut processes {
            // It fails only if the process has already ended.
            let _ = process.start_kill();
        }
        processes
    }

    fn start(&mut self, index: usize) -> Result<()> {
        ensure!(self.peers[index].pid.is_none(), "that peer is running");
        let mut process = self.command(index)?.spawn().context("cannot start a peer")?;
        let (pid, reports) = (process.id(), self.reports.clone());
        let mut lines = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                // A killed peer may leave half a line.
                let Ok(report) = serde_json::from_str(&line) else { continue };
                let _ = reports.send(Heard { peer: index, pid, report: Some(report) }).await;
            }
            let _ = reports.send(Heard { peer: index, pid, report: None }).await;
        });
        let peer = &mut self.peers[index];
        (peer.pid, peer.process) = (pid, Some(process));
        Ok(())
    }

    fn command(&self, index: usize) -> Result<Command> {
        let peer = &self.peers[index];
        let any_port = SocketAddr::new(peer.contact.addr.ip(), 0).to_string();
        let mut command = Command::new(std::env::current_exe()?);
        // Settings meant for the user's own peer must not reach these.
        let settings = std::env::vars_os().map(|(name, _)| name);
        for name in settings.filter(|name| name.as_encoded_bytes().starts_with(b"MURMURATION_")) {
            command.env_remove(name);
        }
        command.arg("demo-player").arg("--world").arg(self.folder.join("world.toml"));
        command.arg("--data").arg(&peer.data).args(["--listen", &any_port, "--api", &any_port]);
        command.args(["--advertise", &peer.contact.addr.to_string()]);
        command.arg("--gateway");
        command.args(["--moves-per-s", &self.moves_per_s.to_string()]);
        if self.peers.len() == 1 {
            command.arg("--found");
        }
        for other in self.peers.iter().filter(|other| other.name != peer.name) {
            command.args(["--join", &other.contact.to_string()]);
        }
        let log =
            File::options().create(true).append(true).open(peer.data.with_extension("log"))?;
        command.stdin(if self.playing { Stdio::null() } else { Stdio::piped() });
        command.stdout(Stdio::piped()).stderr(log);
        // In a group of its own, it is spared the terminal's Ctrl-C, and the demo ends it.
        command.process_group(0).kill_on_drop(true);
        Ok(command)
    }
}

impl Peer {
    fn signal(&self, signal: Signal) -> Result<()> {
        let pid = self.pid.and_then(|pid| Pid::from_raw(pid.try_into().ok()?));
        Ok(kill_process(pid.context("that peer is dead")?, signal)?)
    }
}
