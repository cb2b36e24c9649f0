//! `murmuration status`.

use std::time::Duration;

use anyhow::{Context, ensure};
use indicatif::{HumanBytes, HumanDuration, ProgressBar, ProgressFinish, ProgressStyle};
use murmuration::{HistoryId, Link, Phase};
use murmuration_cli::{ClientError, CouncilReport, GameReport, Report, SnapshotReport};
use tokio::time::{sleep, timeout};

use super::{Output, Peer};

#[derive(clap::Args)]
pub struct Args {
    /// First wait until the peer is live, for at most this long, showing its progress
    #[arg(long, value_name = "SECONDS", num_args = 0..=1, default_missing_value = "600")]
    wait: Option<u64>,

    /// Print only the contact, for another peer's --join
    #[arg(long)]
    contact: bool,

    /// Print only a ticket, for a friend's `murmuration join`; it holds the world's invite
    #[arg(long, conflicts_with_all = ["contact", "checkpoint", "page"])]
    ticket: bool,

    /// Print only a link for browsers and other clients; it lets them in, but not as members
    #[arg(long, conflicts_with_all = ["contact", "ticket", "checkpoint", "page"])]
    link: bool,

    /// Print only the latest checkpoint, for another peer's --trust
    #[arg(long, conflicts_with_all = ["contact", "page"])]
    checkpoint: bool,

    /// Print only an address that opens the status page; it holds the token
    #[arg(long, conflicts_with = "contact")]
    page: bool,

    #[command(flatten)]
    peer: Peer,
}

impl Args {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        if let Some(seconds) = self.wait {
            let late = || format!("not live after {seconds} s; `murmuration doctor` can say why");
            timeout(Duration::from_secs(seconds), self.until_live()).await.with_context(late)??;
        }
        let client = self.peer.client()?;
        let report = client.status().await?;
        if self.contact {
            output.print(&report.contact, &report.contact)?;
        } else if self.ticket {
            let ticket = client.ticket().await?;
            output.print(&ticket, &ticket)?;
        } else if self.link {
            let link = client.ticket().await?.parse::<Link>().ok();
            let link = link.context(
                "this peer knows of no gateway; start it, or another member, with --gateway",
            )?;
            let link = Link { history: Some(HistoryId(client.status().await?.history)), ..link };
            output.print(&link.to_string(), &link)?;
        } else if self.checkpoint {
            let checkpoint =
                report.checkpoint.context("this peer has no checkpoint yet; try --wait")?;
            output.print(&checkpoint, &checkpoint)?;
        } else if self.page {
            output.print(&client.page_url(), client.page_url())?;
        } else {
            output.print(&report, describe(&report))?;
        }
        Ok(())
    }

    async fn until_live(&self) -> anyhow::Result<()> {
        let style = ProgressStyle::with_template("{spinner} {bar:24} {wide_msg}")?;
        let bar = ProgressBar::new(1).with_style(style).with_finish(ProgressFinish::AndClear);
        let mut first_round = None;
        loop {
            match self.report().await? {
                None => bar.set_message("waiting for the peer to start"),
                Some(report) if report.state == Phase::Live => return Ok(()),
                Some(report) => {
                    ensure!(report.state != Phase::Diverged, "diverged: {}", report.reason);
                    if let Some(snapshot) = report.snapshot_progress {
                        bar.set_length(snapshot.total_bytes);
                        bar.set_position(snapshot.bytes);
                    } else if report.state == Phase::CatchingUp {
                        let done =
                            report.round.saturating_sub(*first_round.get_or_insert(report.round));
                        bar.set_length((done + report.rounds_behind).max(1));
                        bar.set_position(done);
                    }
                    let Report { state, position, reason, .. } = report;
                    bar.set_message(format!("{state} at position {position}: {reason}"));
                }
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// `None` while the peer is not up yet.
    async fn report(&self) -> anyhow::Result<Option<Report>> {
        let client = match self.peer.client() {
            Err(_) if self.peer.data.is_some() => return Ok(None),
            client => client?,
        };
        match client.status().await {
            Err(ClientError::NoAnswer(_)) => Ok(None),
            report => Ok(Some(report?)),
        }
    }
}

fn describe_snapshot(SnapshotReport { position, bytes, hash }: &SnapshotReport) -> String {
    format!("{} at position {position}, hash {hash:.16}", HumanBytes((*bytes).into()))
}

fn describe_game(game: &GameReport) -> String {
    let GameReport { state, reason, position, .. } = game;
    match (&game.module, game.version) {
        (Some(module), Some(version)) => format!(
            "{state} at position {position}, by version {version}, module {module:.16}: {reason}"
        ),
        _ => format!("{state}: {reason}"),
    }
}

fn describe(report: &Report) -> String {
    let Report { state, reason, contact, members, position, round, rounds_behind, .. } = report;
    let alive = report.links.iter().filter(|link| link.alive).count();
    let (size, after) = (HumanBytes(report.retained_bytes), report.retained_after);
    let uptime = HumanDuration(Duration::from_secs(report.uptime_s));
    let snapshot = report.snapshots.last().map_or("none".into(), describe_snapshot);
    let CouncilReport { seats, liars, quorum, seated, equivocators, .. } = &report.council;
    let part = if *seated { "sits" } else { "follows" };
    let council = format!("seats {seats}, quorum {quorum}, liars borne {liars}; this peer {part}");
    let lines = [
        ("state", format!("{state}: {reason}")),
        ("contact", contact.clone()),
        ("reach", report.reach_reason.clone()),
        ("members", members.to_string()),
        ("council", if *seats > 0 { council } else { "not known yet".into() }),
        ("links", format!("{alive} alive of {}", report.links.len())),
        ("position", position.to_string()),
        ("round", format!("{round}, {rounds_behind} behind its links")),
        ("checkpoint", report.checkpoint.clone().unwrap_or("none".into())),
        ("log", format!("{size}, with everything after position {after}")),
        ("snapshot", snapshot),
        ("sealed", report.sealed_snapshot.as_ref().map_or("no snapshot".into(), describe_snapshot)),
        ("uptime", uptime.to_string()),
    ];
    let desync = report.desync.as_ref().map(|desync| ("desync", desync.message.clone()));
    let equivocators = equivocators.iter().map(|id| ("equivocator", id.clone()));
    let game = report.game.as_ref().map(|it| ("game", describe_game(it)));
    let failure = report.game.as_ref().and_then(|it| {
        Some((
            "failures",
            format!("{}, the last: {}", it.failures, it.last_failure.as_ref()?.escape_debug()),
        ))
    });
    let unfetched = report.unfetched.map(|it| {
        ("history", format!("positions {} to {} are yet to be fetched", it.after + 1, it.through))
    });
    let lines = lines
        .into_iter()
        .chain(unfetched)
        .chain(game)
        .chain(failure)
        .chain(desync)
        .chain(equivocators);
    Vec::from_iter(lines.map(|(name, text)| format!("{name:12}{text}"))).join("\n")
}
