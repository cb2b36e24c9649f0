//! Looks after one peer through all its processes, and plays the game that uses it.

use std::fs;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use murmuration::lab::seed_identity;
use murmuration_core::Position;
use rustix::process::Signal;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinHandle, spawn_blocking};

use super::api::Api;
use super::backup;
use super::clock::unix_us;
use super::meter::Sample;
use super::monitor::{Monitor, Sighting};
use super::peer::orders::{Damage, Order, Setup, Surroundings};
use super::process::{Entry, Process, Program};
use super::stage::Stage;
use crate::history::{Answer, Meter, Sent, What};
use crate::schedule::{Call, Disk, Exit, Micros, PeerIx};

/// What the conductor asks of a keeper.
pub enum Cue {
    /// Start a process, after killing any that is left. The shipped program gets its old disk from
    /// the backup in this folder.
    Start(Entry, Disk, Option<PathBuf>),
    /// Copy the peer's data to this folder.
    BackUp(PathBuf),
    /// Measure the second that ends at this time.
    Sample(Micros),
    /// End the process.
    Stop(Exit),
    /// Publish.
    Call(Call),
    /// The lasting faults on this peer have changed.
    Surround(Surroundings),
    /// Pass this on to the process.
    Order(Order),
}

/// One peer's keeper.
pub struct Keeper {
    stage: Arc<Stage>,
    peer: PeerIx,
    surroundings: watch::Sender<Surroundings>,
    /// The last position that the game has read.
    position: Arc<AtomicU64>,
    running: Option<Running>,
    /// The backups that were begun since the last start.
    backups: Vec<JoinHandle<io::Result<()>>>,
    damage: Damage,
    stopped_unix_us: u64,
}

struct Running {
    process: Process,
    monitor: Monitor,
    /// The API and the task that reads its stream, once the peer is ready.
    client: Option<(Api, JoinHandle<()>)>,
    /// Calls that are to end this process when they are accepted report here.
    fatal: (mpsc::UnboundedSender<Exit>, mpsc::UnboundedReceiver<Exit>),
    forgot: bool,
    may_exit: bool,
}

enum Happening {
    Cue(Option<Cue>),
    Sighting(Sighting),
    Exited,
    Fatal(Exit),
}

impl Keeper {
    /// The keeper of a peer that is not running, and whose game has read up to `position`.
    pub fn new(stage: Arc<Stage>, peer: PeerIx, calm: Surroundings, position: Position) -> Self {
        Self {
            stage,
            peer,
            surroundings: watch::Sender::new(calm),
            position: Arc::new(position.0.into()),
            running: None,
            backups: Vec::new(),
            damage: Damage::None,
            stopped_unix_us: unix_us(),
        }
    }

    /// Follows the cues until there are no more, and then kills the peer.
    pub async fn run(mut self, mut cues: mpsc::UnboundedReceiver<Cue>) -> anyhow::Result<()> {
        loop {
            let happening = match &mut self.running {
                None => Happening::Cue(cues.recv().await),
                Some(Running { process, monitor, fatal, .. }) => tokio::select! {
                    biased;
                    Some(how) = fatal.1.recv() => Happening::Fatal(how),
                    _ = process.exited() => Happening::Exited,
                    sighting = monitor.next() => Happening::Sighting(sighting),
                    cue = cues.recv() => Happening::Cue(cue),
                },
            };
            match happening {
                Happening::Cue(None) => {
                    let games = self.stage.games.as_ref().filter(|_| self.running.is_some());
                    if let Some(Err(fault)) = games.map(|it| it.finish(self.peer)) {
                        self.stage.observe(self.peer, What::Failed(fault));
                    }
                    return self.kill().await;
                }
                Happening::Cue(Some(Cue::Start(entry, disk, backup))) => {
                    self.start(&entry, disk, backup).await?
                }
                Happening::Cue(Some(Cue::BackUp(to))) => {
                    let from = self.folder();
                    self.backups.push(spawn_blocking(move || backup::copy(&from, &to)));
                }
                Happening::Cue(Some(Cue::Sample(at))) => self.sample(at),
                Happening::Cue(Some(Cue::Stop(how))) | Happening::Fatal(how) => {
                    self.stop(how).await?
                }
                Happening::Cue(Some(Cue::Call(call))) => self.call(call),
                Happening::Cue(Some(Cue::Surround(surroundings))) => self.surround(surroundings),
                Happening::Cue(Some(Cue::Order(order))) => self.order(&order),
                Happening::Sighting(Sighting::Ready(position, api)) => self.ready(position, *api),
                Happening::Sighting(Sighting::Live) => {
                    self.stage.live.send_modify(|live| *live += 1)
                }
                Happening::Sighting(Sighting::Diverged) => {
                    self.stage
                        .observe(self.peer, What::Failed("it says that it has diverged".into()));
                }
                Happening::Sighting(Sighting::Sample(at, sample)) => self.sampled(at, &sample),
                Happening::Sighting(Sighting::Timed(at, stages)) => {
                    self.stage.observe_at(self.peer, at, What::Timed(stages))
                }
                Happening::Exited => self.exited().await?,
            }
        }
    }

    fn folder(&self) -> PathBuf {
        self.stage.folders.peer(self.peer)
    }

    fn log(&self) -> PathBuf {
        self.stage.folders.own.join(format!("peer-{}.log", self.peer))
    }

    async fn start(
        &mut self,
        entry: &Entry,
        disk: Disk,
        backup: Option<PathBuf>,
    ) -> anyhow::Result<()> {
        self.kill().await?;
        self.prepare_disk(disk, backup).await.context("preparing a peer's disk")?;
        let surroundings = self.surroundings.borrow().clone();
        let may_exit = surroundings.disk_full;
        let program = match &self.stage.program {
            Some(path) => Program::Shipped(path),
            None => Program::Lab(Setup { damage: self.damage, surroundings }),
        };
        let world = self.stage.folders.world();
        let process = Process::start(program, &world, &self.folder(), &self.log(), entry)
            .context("starting a peer")?;
        let monitor = Monitor::new(process.id().expect("it has just started"), self.folder());
        let forgot = disk != Disk::Same || matches!(self.damage, Damage::RolledBack { .. });
        if disk == Disk::Empty {
            self.position.store(0, Ordering::Relaxed);
        }
        self.stage.observe(self.peer, What::Started { id: entry.contact.id, forgot });
        let fatal = mpsc::unbounded_channel();
        self.running = Some(Running { process, monitor, client: None, fatal, forgot, may_exit });
        Ok(())
    }

    /// Leaves in the peer's folder what it is to find there. It always finds its key.
    async fn prepare_disk(&mut self, disk: Disk, backup: Option<PathBuf>) -> anyhow::Result<()> {
        if let Disk::RolledBack { by } = disk {
            self.damage = Damage::RolledBack { to_unix_us: self.stopped_unix_us - by };
        }
        for copying in self.backups.drain(..) {
            copying.await??;
        }
        let (folder, secret) =
            (self.folder(), self.stage.schedule.peers[self.peer as usize].secret);
        let prepare = move || {
            if disk == Disk::Empty || backup.is_some() {
                backup::replace(&folder, backup.as_deref())?;
            }
            if !folder.join("identity").exists() {
                seed_identity(&folder, secret)?;
            }
            Ok(())
        };
        spawn_blocking(prepare).await?
    }

    fn ready(&mut self, recovered: Position, api: Api) {
        let Some(running) = &mut self.running else { return };
        self.damage = Damage::None;
        if running.forgot {
            self.position.fetch_min(recovered.0, Ordering::Relaxed);
        }
        if self.surroundings.borrow().paused {
            running.process.signal(Signal::STOP);
        }
        let (stage, peer) = (self.stage.clone(), self.peer);
        let observe = move |what| stage.observe(peer, what);
        let reader = api.clone().follow(
            self.stage.lines.clone(),
            self.position.clone(),
            self.surroundings.subscribe(),
            observe,
        );
        running.client = Some((api, tokio::spawn(reader)));
    }

    async fn stop(&mut self, how: Exit) -> anyhow::Result<()> {
        let Some(running) = &mut self.running else { return Ok(()) };
        match how {
            Exit::Leave => {
                running.may_exit = true;
                running.process.signal(Signal::TERM);
                return Ok(());
            }
            Exit::PowerLoss { torn } if self.damage == Damage::None => {
                self.damage = Damage::PowerCut { torn };
            }
            Exit::PowerLoss { .. } | Exit::Crash => {}
        }
        self.kill().await
    }

    async fn kill(&mut self) -> anyhow::Result<()> {
        let Some(Running { mut process, client, .. }) = self.running.take() else { return Ok(()) };
        process.signal(Signal::KILL);
        process.exited().await?;
        self.stopped_unix_us = unix_us();
        if let Some((_, reader)) = client {
            reader.abort();
            // Once it has ended, nothing of this process can be recorded after the next one's start.
            let _ = reader.await;
        }
        Ok(())
    }

    async fn exited(&mut self) -> anyhow::Result<()> {
        let expected = self.running.as_ref().is_some_and(|running| running.may_exit);
        self.kill().await?;
        let log = fs::read_to_string(self.log()).unwrap_or_default();
        let last: Vec<_> = log.lines().rev().filter(|line| !line.is_empty()).take(4).collect();
        let words = last.into_iter().rev().collect::<Vec<_>>().join(" / ");
        anyhow::ensure!(self.stage.now() > 0, "peer {} exited before the run: {words}", self.peer);
        if !expected || words.contains("panicked") {
            // If the whole machine is being killed, the harness's turn comes within this time.
            tokio::time::sleep(Duration::from_millis(250)).await;
            self.stage.observe(self.peer, What::Failed(format!("its process exited: {words}")));
        }
        Ok(())
    }

    fn call(&self, call: Call) {
        let (stage, peer) = (self.stage.clone(), self.peer);
        stage.meter().called_late(stage.now().saturating_sub(call.at));
        stage.observe(peer, What::Called(call));
        let Some(Running { client: Some((api, _)), fatal, .. }) = &self.running else { return };
        let (api, fatal) = (api.clone(), fatal.0.clone());
        tokio::spawn(async move {
            let (round_ms, mut call) = (stage.schedule.scenario.world.round_ms(), call);
            // The channel closes when this process ends, and its game's pauses end with it.
            while !fatal.is_closed() {
                let answer = api.publish(stage.post(&call), call.key(), stage.games.as_ref()).await;
                stage.observe(peer, What::Answered { call: call.number, answer });
                if let (Some(how), Answer::Accepted(_)) = (call.fatal, answer) {
                    let _ = fatal.send(how); // The process may have ended some other way.
                }
                // The record must not end between an acceptance and the delivery that it reports.
                let last = stage.schedule.end.saturating_sub(u64::from(round_ms) * 40_000);
                let again = call.again(answer, stage.now(), round_ms).filter(|it| it.at < last);
                let Some((again, clock)) = again.zip(stage.clock()) else { return };
                // Recorded ahead, so that a record which is cut short never says "refused" of it.
                stage.observe_at(peer, again.at, What::Called(again));
                clock.until(again.at).await;
                call = again;
            }
        });
    }

    fn surround(&mut self, surroundings: Surroundings) {
        if *self.surroundings.borrow() == surroundings {
            return;
        }
        if let Some(running) = &mut self.running {
            running.may_exit |= surroundings.disk_full;
            running.process.order(&Order::Surround(surroundings.clone()));
            if running.client.is_some() {
                running.process.signal(if surroundings.paused {
                    Signal::STOP
                } else {
                    Signal::CONT
                });
            }
        }
        self.surroundings.send_replace(surroundings);
    }

    fn order(&self, order: &Order) {
        if let Some(running) = &self.running {
            running.process.order(order);
        }
    }

    fn sample(&self, at: Micros) {
        if let Some(router) = &self.stage.router {
            let sent = router.take_sent(self.peer);
            if sent.bytes > 0 {
                self.stage.observe_at(self.peer, at, What::Uploaded(sent));
            }
            let meter = Meter { other: router.take_other_tally(self.peer), ..Meter::default() };
            if meter != Meter::default() {
                self.stage.observe_at(self.peer, at, What::Metered(meter));
            }
        }
        if let Some(running) = &self.running {
            running.monitor.sample(at);
        }
        if let Some(Running { client: Some((api, _)), .. }) = &self.running
            && self.stage.games.is_some()
        {
            let (api, stage, peer) = (api.clone(), self.stage.clone(), self.peer);
            tokio::spawn(async move {
                if let (Ok(status), Some(games)) = (api.status().await, &stage.games)
                    && let Err(fault) = games.check(peer, &status)
                {
                    stage.observe(peer, What::Failed(fault));
                }
            });
        }
    }

    fn sampled(&self, at: Micros, sample: &Sample) {
        let stage = &self.stage;
        if stage.router.is_none() {
            stage.observe_at(
                self.peer,
                at,
                What::Uploaded(Sent { bytes: sample.socket_bytes, packets: 0 }),
            );
        }
        if stage.schedule.load.contains(&at.saturating_sub(1)) {
            stage.meter().add(self.peer, sample);
        }
    }
}
