//! Watches a peer's process as an operator could: by its address file, its API and `/proc`.

use std::path::PathBuf;
use std::time::Duration;

use murmuration_cli::Addresses;
use murmuration_core::{Phase, Position, Stages};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::api::Api;
use super::meter::{Sample, process_costs};
use super::status::Status;
use crate::history::Counts;
use crate::schedule::Micros;

const READY_POLL: Duration = Duration::from_millis(10);
const LIVE_POLL: Duration = Duration::from_millis(100);

/// What a monitor finds.
pub enum Sighting {
    /// The peer's API answers, and it has delivered up to this position.
    Ready(Position, Box<Api>),
    /// It has become live, for the first time in this process.
    Live,
    /// It says that it has diverged, for the first time in this process.
    Diverged,
    /// What it used between the last sample and the one for this time.
    Sample(Micros, Sample),
    /// What it measured of its rounds in that time.
    Timed(Micros, Stages),
}

/// Watches one process until it is dropped.
pub struct Monitor {
    task: JoinHandle<Option<()>>,
    ticks: mpsc::UnboundedSender<Micros>,
    sightings: mpsc::UnboundedReceiver<Sighting>,
}

impl Monitor {
    /// Starts to watch the process `pid`, whose data is in `folder`.
    pub fn new(pid: u32, folder: PathBuf) -> Self {
        let (ticks, due) = mpsc::unbounded_channel();
        let (report, sightings) = mpsc::unbounded_channel();
        Self { task: tokio::spawn(watch(pid, folder, due, report)), ticks, sightings }
    }

    /// Asks for a sample for the time `at`.
    pub fn sample(&self, at: Micros) {
        let _ = self.ticks.send(at); // The task ends only when this is dropped.
    }

    /// The next finding. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Sighting {
        match self.sightings.recv().await {
            Some(sighting) => sighting,
            // The harness is shutting down, and has ended the task first.
            None => std::future::pending().await,
        }
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn watch(
    pid: u32,
    folder: PathBuf,
    mut ticks: mpsc::UnboundedReceiver<Micros>,
    report: mpsc::UnboundedSender<Sighting>,
) -> Option<()> {
    let (api, position) = loop {
        // A crash or a backup leaves the file of an earlier process behind.
        if let Ok(addresses) = Addresses::read(&folder)
            && addresses.pid == pid
            && let Ok(api) = Api::new(addresses.api, &folder)
            && let Ok(status) = api.status().await
        {
            break (api, status.position);
        }
        sleep(READY_POLL).await;
    };
    report.send(Sighting::Ready(position, Box::new(api.clone()))).ok()?;
    let (mut live, mut diverged, mut totals) = (false, false, Sample::default());
    let mut timed = Stages::default();
    loop {
        let tick = if live {
            Some(ticks.recv().await?)
        } else {
            timeout(LIVE_POLL, ticks.recv()).await.ok().flatten()
        };
        let Ok(status) = api.status().await else { continue };
        // A small world has not formed until its members sit, and could not bear a scenario's faults.
        let is_in = status.state == Phase::Live && !status.reason.contains("waiting for its seat");
        // Nor can it take moves until the founder's module has reached it, which takes as long as that line is slow.
        let can_play = status.game.as_ref().is_none_or(|it| it.state == "ready");
        if is_in && can_play && !std::mem::replace(&mut live, true) {
            report.send(Sighting::Live).ok()?;
        }
        if status.state == Phase::Diverged && !std::mem::replace(&mut diverged, true) {
            report.send(Sighting::Diverged).ok()?;
        }
        if let Some((at, now)) = tick.zip(totals_of(pid, &status)) {
            report.send(Sighting::Sample(at, now.since(&totals))).ok()?;
            totals = now;
            if let Ok(stages) = api.stages().await {
                report.send(Sighting::Timed(at, stages.since(&timed))).ok()?;
                timed = stages;
            }
        }
    }
}

/// What the process has used since it started, unless it has just ended.
fn totals_of(pid: u32, Status { totals, council, .. }: &Status) -> Option<Sample> {
    let (socket_bytes, syncs, sync_us) = (totals.sent_bytes, totals.log_syncs, totals.log_sync_us);
    let (is_seated, admitted_parcels) = (council.seated, totals.admitted_parcels);
    Some(Sample {
        socket_bytes,
        syncs,
        sync_us,
        is_seated,
        admitted_parcels,
        ..process_costs(pid).ok()?
    })
}
