//! `/metrics`, in Prometheus's text format.

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use murmuration::{CheckpointId, Phase};
use prometheus::{
    Counter, Gauge, GaugeVec, IntCounterVec, Opts, Registry, TEXT_FORMAT, TextEncoder,
};

use super::status::{SYNC_MICROS, TOTALS};
use super::{Api, Shared};
use crate::{GameReport, Report};

pub(super) async fn metrics(State(api): Shared) -> impl IntoResponse {
    ([(CONTENT_TYPE, TEXT_FORMAT)], render(&api).expect("the names and labels are valid"))
}

fn render(api: &Api) -> prometheus::Result<String> {
    let report = api.report();
    let scrape = Scrape(Registry::new_custom(Some("murmuration".into()), None)?);
    scrape.levels(&report)?;
    for &(name, help, _) in TOTALS {
        let value = report.totals[name] as f64;
        let (name, value) =
            if name == SYNC_MICROS { ("log_sync_seconds", value / 1e6) } else { (name, value) };
        scrape.counter(&format!("{name}_total"), help, value)?;
    }
    if let Some(game) = &report.game {
        scrape.game(game)?;
    }
    let murmuration::GatewayStats { connections, followers, .. } = api.node.stats().gateway;
    let clients = [("served", followers as f64), ("standing_by", (connections - followers) as f64)];
    scrape.labelled(
        "clients",
        "Clients that are connected to this peer's gateway.",
        "client",
        clients,
    )?;
    let help = "Rounds with events, by what held them up.";
    let rounds = IntCounterVec::new(Opts::new("rounds_total", help), &["waited_for"])?;
    for (wait, count) in api.node.stages().waits.into_values().flatten() {
        rounds.with_label_values(&[format!("{wait:?}").to_lowercase()]).inc_by(count);
    }
    scrape.0.register(Box::new(rounds))?;
    let cursors = api.cursors.read(&api.node).unwrap_or_default().places;
    let cursors = cursors.into_iter().map(|(name, at)| (name, at.position.0 as f64));
    scrape.labelled("cursor_position", "How far a named consumer has got.", "cursor", cursors)?;
    TextEncoder::new().encode_to_string(&[scrape.0.gather(), api.monitor.metrics()].concat())
}

/// Metrics whose values are read at the moment of one scrape.
struct Scrape(Registry);

impl Scrape {
    fn levels(&self, report: &Report) -> prometheus::Result<()> {
        let phases = [
            Phase::Joining,
            Phase::CatchingUp,
            Phase::Live,
            Phase::Holding,
            Phase::Diverged,
            Phase::Stopped,
        ];
        let states = phases.map(|phase| (phase, f64::from(phase == report.state)));
        self.labelled("state", "1 for the state that the peer is in.", "state", states)?;
        self.labelled("build_info", "The program's version.", "version", [(&report.version, 1.0)])?;
        let alive = report.links.iter().filter(|link| link.alive).count();
        let links = [("alive", alive as f64), ("quiet", (report.links.len() - alive) as f64)];
        self.labelled("links", "Peers that this one talks to.", "link", links)?;

        let council = &report.council;
        let checkpoint = report.checkpoint.as_ref().and_then(|id| id.parse::<CheckpointId>().ok());
        let share = |percent: u8| f64::from(percent) / 100.0;
        let lag_seconds = report.rounds_behind as f64 * f64::from(report.round_ms) / 1e3;
        let clock_seconds = report.clock_error_us as f64 / 1e6;
        for (name, help, value) in [
            ("position", "The last position delivered.", report.position as f64),
            ("round", "The last round delivered.", report.round as f64),
            ("members", "Members of the world.", report.members as f64),
            (
                "checkpoint_round",
                "The latest checkpoint.",
                checkpoint.unwrap_or_default().round.0 as f64,
            ),
            ("council_seats", "Members that vote on the next round.", council.seats as f64),
            ("council_liars", "Seats that may lie.", council.liars as f64),
            ("council_quorum", "Seats that seal a round.", council.quorum as f64),
            ("council_grown_quorum", "The same after restarts.", council.grown_quorum as f64),
            ("council_seated", "1 if this peer has a seat.", council.seated.into()),
            (
                "borne_liars_ratio",
                "The share of liars that the world bears.",
                share(council.liars_percent),
            ),
            (
                "equivocators",
                "Members seen to sign conflicting proofs.",
                council.equivocators.len() as f64,
            ),
            ("lag_seconds", "How far the links have delivered beyond this peer.", lag_seconds),
            ("clock_error_seconds", "The logical clock's lead over its links'.", clock_seconds),
            ("uplink_bytes_per_second", "The estimated uplink.", report.uplink_bytes_per_s as f64),
            ("log_bytes", "The size of the log.", report.retained_bytes as f64),
            (
                "retained_after",
                "The log holds what follows this position.",
                report.retained_after as f64,
            ),
            ("uptime_seconds", "How long the peer has run.", report.uptime_s as f64),
        ] {
            self.gauge(name, help, value)?;
        }
        Ok(())
    }

    fn game(&self, game: &GameReport) -> prometheus::Result<()> {
        let states =
            ["ready", "joining", "holding", "gap", "desync", "recovery", "rules", "stopped"];
        let states = states.map(|state| (state, f64::from(state == game.state)));
        self.labelled("game_state", "1 for the state that the game is in.", "state", states)?;
        self.gauge(
            "game_position",
            "The last position that the game's state includes.",
            game.position as f64,
        )?;
        self.gauge(
            "game_entries",
            "The fields and rows of the game's state.",
            game.entries as f64,
        )?;
        self.gauge("game_bytes", "The size of the game's state.", game.bytes as f64)?;
        self.counter(
            "game_failures_total",
            "Rules that failed, and changed nothing.",
            game.failures as f64,
        )
    }

    fn gauge(&self, name: &str, help: &str, value: f64) -> prometheus::Result<()> {
        let gauge = Gauge::new(name, help)?;
        gauge.set(value);
        self.0.register(Box::new(gauge))
    }

    fn counter(&self, name: &str, help: &str, value: f64) -> prometheus::Result<()> {
        let counter = Counter::new(name, help)?;
        counter.inc_by(value);
        self.0.register(Box::new(counter))
    }

    fn labelled(
        &self,
        name: &str,
        help: &str,
        label: &str,
        values: impl IntoIterator<Item = (impl ToString, f64)>,
    ) -> prometheus::Result<()> {
        let gauges = GaugeVec::new(Opts::new(name, help), &[label])?;
        for (label, value) in values {
            gauges.with_label_values(&[label.to_string()]).set(value);
        }
        self.0.register(Box::new(gauges))
    }
}
