//! Watches a running peer: counts what its clients see, keeps five minutes of samples for the
//! status page, and logs changes of state.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use murmuration::{Cause, Node, Phase, Status};
use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{Histogram, HistogramOpts, IntCounterVec, IntGauge, Opts, exponential_buckets};
use serde::Serialize;
use tokio::time::{MissedTickBehavior, interval};
use tracing::{error, info, warn};

use crate::{CouncilReport, GapItem};

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
const SAMPLES_KEPT: usize = 300;
const GAPS_KEPT: usize = 8;

pub(crate) struct Monitor {
    pub(super) started: Instant,
    pub(super) streams: IntGauge,
    publishes: IntCounterVec,
    latency: Histogram,
    gaps: IntCounterVec,
    recent: Mutex<Recent>,
}

#[derive(Default)]
struct Recent {
    samples: VecDeque<Sample>,
    gaps: VecDeque<GapItem>,
    /// The slowest accepted publish since the last sample.
    slowest: Duration,
}

/// The peer at one instant. Totals are cumulative, so that a reader derives rates over any span.
#[derive(Clone, Serialize)]
pub(super) struct Sample {
    uptime_ms: u64,
    state: Phase,
    position: u64,
    bytes_sent: u64,
    bytes_received: u64,
    accepted: u64,
    accepted_total_ms: f64,
    accepted_slowest_ms: f64,
    median_round_trip_ms: Option<f64>,
}

impl Monitor {
    pub(super) fn new() -> Self {
        const VALID: &str = "the names, labels and buckets are valid";
        let counter = |name, help, label, values: &[&str]| {
            let counter = IntCounterVec::new(Opts::new(name, help), &[label]).expect(VALID);
            // A series that is born at 1 is invisible to `increase()`, so these start at 0.
            values.iter().for_each(|value| counter.with_label_values(&[value]).reset());
            counter
        };
        let latency = HistogramOpts::new(
            "murmuration_publish_latency_seconds",
            "From a call to this peer's API until its event was accepted.",
        );
        let buckets = exponential_buckets(0.015625, 2f64.sqrt(), 20).expect(VALID);
        Self {
            started: Instant::now(),
            streams: IntGauge::new("murmuration_streams", "Clients that follow the stream.")
                .expect(VALID),
            publishes: counter(
                "murmuration_publishes_total",
                "Calls to publish, by how they ended.",
                "outcome",
                &["accepted", "busy", "unknown"],
            ),
            latency: Histogram::with_opts(latency.buckets(buckets)).expect(VALID),
            gaps: counter(
                "murmuration_gaps_total",
                "Gaps reported to clients.",
                "reason",
                &["late", "lost"],
            ),
            recent: Mutex::default(),
        }
    }

    fn recent(&self) -> MutexGuard<'_, Recent> {
        self.recent.lock().expect("nothing panics while it holds the samples")
    }

    pub(super) fn accepted(&self, latency: Duration) {
        self.publishes.with_label_values(&["accepted"]).inc();
        self.latency.observe(latency.as_secs_f64());
        let mut recent = self.recent();
        recent.slowest = recent.slowest.max(latency);
    }

    pub(super) fn not_accepted(&self, code: &str) {
        self.publishes.with_label_values(&[code]).inc();
    }

    pub(super) fn reported(&self, gap: &GapItem) {
        let reason = if matches!(gap, GapItem::Lost { .. }) { "lost" } else { "late" };
        self.gaps.with_label_values(&[reason]).inc();
        let gaps = &mut self.recent().gaps;
        if !gaps.contains(gap) {
            push_bounded(gaps, gap.clone(), GAPS_KEPT);
        }
    }

    pub(super) fn gaps(&self) -> Vec<GapItem> {
        self.recent().gaps.clone().into()
    }

    pub(super) fn samples(&self) -> Vec<Sample> {
        self.recent().samples.clone().into()
    }

    pub(super) fn metrics(&self) -> Vec<MetricFamily> {
        let all: [&dyn Collector; _] = [&self.streams, &self.publishes, &self.latency, &self.gaps];
        all.iter().flat_map(|metric| metric.collect()).collect()
    }

    pub async fn run(&self, node: &Node) -> Infallible {
        let mut ticks = interval(SAMPLE_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut logged, mut fetched) = (None, None);
        loop {
            ticks.tick().await;
            let status = node.status();
            // Catching up is logged every time, as progress, and so is a snapshot's download.
            let progress = node.snapshot_progress();
            let has_grown =
                std::mem::replace(&mut fetched, progress) != progress && progress.is_some();
            let state = news(status.phase, status.cause);
            if logged.replace(state) != Some(state)
                || status.phase == Phase::CatchingUp
                || has_grown
            {
                log_state(&status);
            }
            self.sample(node, &status);
        }
    }

    fn sample(&self, node: &Node, status: &Status) {
        let wire = node.stats().wire;
        let alive = status.links.iter().filter(|link| link.alive);
        let mut round_trips: Vec<_> = alive.filter_map(|link| link.round_trip).collect();
        round_trips.sort();
        let mut recent = self.recent();
        let sample = Sample {
            uptime_ms: self.started.elapsed().as_millis() as u64,
            state: status.phase,
            position: status.position.0,
            bytes_sent: wire.bytes_sent,
            bytes_received: wire.bytes_received,
            accepted: self.latency.get_sample_count(),
            accepted_total_ms: self.latency.get_sample_sum() * 1e3,
            accepted_slowest_ms: millis(std::mem::take(&mut recent.slowest)),
            median_round_trip_ms: round_trips.get(round_trips.len() / 2).copied().map(millis),
        };
        push_bounded(&mut recent.samples, sample, SAMPLES_KEPT);
    }
}

pub(super) fn millis(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e3
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, bound: usize) {
    if queue.len() == bound {
        queue.pop_front();
    }
    queue.push_back(item);
}

/// What the log tells of whenever it changes. A live peer's cause may be a warning, which must be withdrawn when it ends.
fn news(phase: Phase, cause: Cause) -> (Phase, Option<Cause>) {
    (phase, matches!(phase, Phase::Joining | Phase::Live).then_some(cause))
}

fn log_state(status: &Status) {
    let Status { phase: state, members, rounds_behind, .. } = status;
    let (position, reason) = (status.position.0, crate::advice::explain(status));
    match state {
        Phase::Diverged => {
            let equivocators = CouncilReport::from(&status.council).equivocators.join(" ");
            error!(%state, position, members, equivocators, "{reason}");
        }
        Phase::Holding => warn!(%state, position, members, "{reason}"),
        Phase::CatchingUp => info!(%state, position, rounds_behind, "{reason}"),
        Phase::Joining | Phase::Live | Phase::Stopped => {
            info!(%state, position, members, "{reason}")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_news_when_a_live_peers_rounds_are_no_longer_late() {
        assert_ne!(news(Phase::Live, Cause::Delayed), news(Phase::Live, Cause::Publishing));
    }
}
