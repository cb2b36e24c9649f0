//! The peer's account of itself.

use axum::Json;
use axum::extract::State;
use murmuration::{Counters, Stages, Stats};
use serde::Serialize;

use super::monitor::{Sample, millis};
use super::{Api, Shared};
use crate::advice::explain;
use crate::{LinkReport, Report};

/// A count since the start: its name, its meaning, and where it comes from.
type Total = (&'static str, &'static str, fn(&Counters, &Stats) -> u64);

/// What both `/v1/status` and `/metrics` report.
#[rustfmt::skip]
pub(super) const TOTALS: &[Total] = &[
    ("sent_bytes", "Bytes sent to peers, with all headers.", |_, s| s.wire.bytes_sent),
    ("received_bytes", "Bytes received from peers, with all headers.", |_, s| s.wire.bytes_received),
    ("sent_packets", "UDP packets sent.", |_, s| s.wire.packets_sent),
    ("received_packets", "UDP packets received.", |_, s| s.wire.packets_received),
    ("received_datagrams", "Datagrams received from the world's peers.", |c, _| c.datagrams_received),
    ("relayed_bytes", "Bytes carried for other members, as a relay.", |_, s| s.wire.relayed_bytes),
    ("client_bytes", "Bytes sent to clients, without the transport's headers.", |_, s| s.gateway.bytes_sent),
    ("clients_turned_away", "Clients refused or dropped for lack of room.", |_, s| s.gateway.turned_away),
    ("dials", "Attempts to connect to a peer.", |_, s| s.wire.dials),
    ("refused_connections", "Connections refused for want of credentials.", |_, s| s.wire.refused),
    ("unsent_datagrams", "Datagrams that the transport dropped.", |_, s| s.wire.datagrams_dropped),
    ("dropped_malformed", "Input dropped because it did not parse.", |c, _| c.dropped_malformed),
    ("dropped_forged", "Input dropped for a wrong signature or hash.", |c, _| c.dropped_forged),
    ("dropped_over_limit", "Input dropped because a limit was passed.", |c, _| c.dropped_over_limit),
    ("duplicate_bytes", "Bytes of events that arrived more than once.", |c, _| c.duplicate_bytes),
    ("late_events", "Events dropped because their place had passed.", |c, _| c.late_events),
    ("unjudged_parcels", "Batches that came late, or again, and could not be looked up.", |c, _| c.unjudged_parcels),
    ("restamped_events", "Own events stamped again after missing a round.", |c, _| c.restamped_events),
    ("contested_rounds", "Rounds that took more than one attempt.", |c, _| c.contested_rounds),
    ("fast_rounds", "Rounds that one vote sealed.", |c, _| c.fast_rounds),
    ("admitted_parcels", "Parcels that it admitted as a hub.", |c, _| c.admitted_parcels),
    ("repeated_parcels", "Own parcels that no hub acknowledged, and that were stamped again at once.", |c, _| c.repeated_parcels),
    ("drafts_prevoted", "Rounds in which it prevoted a hub's draft.", |c, _| c.drafts_prevoted),
    ("fed_parcels", "Parcels that it pushed to its children in a tree.", |c, _| c.fed_parcels),
    ("throttles", "Floods that made this peer limit every publisher.", |c, _| c.throttles),
    ("suspended_rounds", "Rounds for which this peer was suspended for flooding.", |c, _| c.suspended_rounds),
    ("snapshots_fetched", "Snapshots fetched from other peers.", |c, _| c.snapshots_fetched),
    ("snapshot_reports", "Snapshot hashes reported for sealing.", |c, _| c.snapshot_reports),
    ("log_written_bytes", "Bytes appended to the log.", |_, s| s.log.bytes_written),
    ("log_syncs", "Syncs of the log.", |_, s| s.log.syncs),
    (SYNC_MICROS, "Time spent syncing the log.", |_, s| s.log.sync_micros),
];

/// The one total that `/metrics` gives in another unit, since Prometheus wants seconds.
pub(super) const SYNC_MICROS: &str = "log_sync_us";

impl Api {
    pub(super) fn report(&self) -> Report {
        let (status, stats) = (self.node.status(), self.node.stats());
        let links = status.links.iter().map(|link| LinkReport {
            peer: link.peer.to_string(),
            round_trip_ms: link.round_trip.map(millis),
            alive: link.alive,
        });
        let totals =
            TOTALS.iter().map(|(name, _, of)| (name.to_string(), of(&status.counters, &stats)));
        let place = self.node.place();
        Report {
            state: status.phase,
            history: status.history.0,
            ledger_version: status.ledger_version.0,
            stands_through: status.stands_through.map(|position| position.0),
            is_copy: status.is_copy,
            contact: status.contact.to_string(),
            shortfall: status.shortfall.as_ref().map(Into::into),
            members: status.members as u64,
            council: (&status.council).into(),
            checkpoint: status.checkpoint.map(|id| id.to_string()),
            position: place.position.0,
            place: crate::Place(place),
            retained_after: stats.log.retained_after.0,
            retained_bytes: stats.log.retained_bytes,
            round: status.round.0,
            rounds_behind: status.rounds_behind,
            round_ms: self.node.world().round_ms,
            time_ms: self.node.time().as_millis() as u64,
            rules: self.node.world().rules_name().into(),
            clock_error_us: status.clock_error_us,
            uplink_bytes_per_s: status.uplink_bytes_per_s,
            links: links.collect(),
            gaps: self.monitor.gaps(),
            snapshots: self.node.snapshots().into_iter().map(Into::into).collect(),
            sealed_snapshot: status.sealed_snapshot.map(Into::into),
            snapshot_progress: self.node.snapshot_progress().map(|(come, all)| {
                crate::SnapshotProgress { bytes: come as u64, total_bytes: all as u64 }
            }),
            unfetched: stats
                .log
                .missing
                .map(|(after, through)| crate::Unfetched { after: after.0, through: through.0 }),
            desync: status.desync.map(Into::into),
            game: self.game.report().map(|it| it.0),
            totals: totals.collect(),
            uptime_s: self.monitor.started.elapsed().as_secs(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            cause: status.cause,
            reach: self.node.reach(),
            reach_reason: self.node.reach().to_string(),
            reason: explain(&status),
        }
    }
}

pub(super) async fn status(State(api): Shared) -> Json<Report> {
    let (mut game, report) = (api.game.report_with_hash().await, api.report());
    // They are read last, so that none before the report's time is missing.
    game.iter_mut().for_each(|it| it.recoveries = api.node.recoveries());
    Json(Report { game, ..report })
}

pub(super) async fn stages(State(api): Shared) -> Json<Stages> {
    Json(api.node.stages())
}

#[derive(Serialize)]
pub(super) struct History {
    samples: Vec<Sample>,
}

pub(super) async fn history(State(api): Shared) -> Json<History> {
    Json(History { samples: api.monitor.samples() })
}
