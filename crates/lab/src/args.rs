//! The options that the lab's commands share.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};

use crate::check::judge;
use crate::history::History;
use crate::report::Report;
use crate::scenario::{Cheat, Scenario, Scope};

/// What to run.
#[derive(Clone, Debug, clap::Args)]
pub struct RunArgs {
    /// A scenario file, such as scenarios/skyreach.toml.
    pub scenario: PathBuf,
    /// How many peers, in place of the file's number.
    #[arg(long, value_name = "N")]
    pub peers: Option<u32>,
    /// Calls a second. Bursts scale with it.
    #[arg(long, value_name = "R")]
    pub rate: Option<f64>,
    /// How long the load lasts. Faults move in proportion, and keep their durations if there is room.
    #[arg(long, value_name = "S")]
    pub seconds: Option<f64>,
    /// Decides every random choice.
    #[arg(long, value_name = "K")]
    pub seed: Option<u64>,
    /// How many lasting contacts the world lists, in place of the file's number.
    #[arg(long, value_name = "N")]
    pub lasting_contacts: Option<u32>,
    /// How many clients run the shipped code, in place of the file's `clients.sample`.
    #[arg(long, value_name = "N")]
    pub clients: Option<u32>,
    /// The share of the peers that cheat.
    #[arg(long, value_name = "SHARE")]
    pub cheaters: Option<f64>,
    /// Cheat in these ways only.
    #[arg(long, value_name = "WAY", value_delimiter = ',')]
    pub cheat: Vec<Cheat>,
    /// Keep the record of the run here, for `check`.
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Where the report goes, and what it covers.
    #[command(flatten)]
    pub output: ReportArgs,
}

/// Where a report goes, and what it covers.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ReportArgs {
    /// Write the report here, as JSON.
    #[arg(long, value_name = "FILE.json")]
    pub report: Option<PathBuf>,
    /// Write a page with plots here.
    #[arg(long, value_name = "FILE.html")]
    pub html: Option<PathBuf>,
    /// The part of the run that the figures cover.
    #[command(flatten)]
    pub scope: Scope,
}

impl RunArgs {
    /// Reads the scenario and applies the options to it. Whatever would spoil the report is found
    /// now, rather than after a long run.
    pub fn scenario(&self) -> anyhow::Result<Scenario> {
        let mut scenario = Scenario::load(&self.scenario)?;
        scenario.peers = self.peers.unwrap_or(scenario.peers);
        scenario.load.rate = self.rate.unwrap_or(scenario.load.rate);
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        scenario.lasting_contacts = self.lasting_contacts.unwrap_or(scenario.lasting_contacts);
        scenario.cheaters.share = self.cheaters.unwrap_or(scenario.cheaters.share);
        if let Some(count) = self.clients {
            let clients = scenario.clients.as_mut();
            clients.context("--clients needs a scenario with `[clients]`")?.sample = count;
        }
        if !self.cheat.is_empty() {
            scenario.cheaters.behaviours.clone_from(&self.cheat);
        }
        if let Some(seconds) = self.seconds {
            scenario.resize(seconds);
        }
        scenario.validate().context("with these options")?;
        scenario.validate_scope(&self.output.scope)?;
        for file in [&self.history, &self.output.report, &self.output.html].into_iter().flatten() {
            let folder = file.parent().filter(|folder| *folder != Path::new(""));
            ensure!(folder.is_none_or(Path::is_dir), "create the folder for {}", file.display());
        }
        Ok(scenario)
    }

    /// Keeps the history if asked to, and reports on it.
    pub fn conclude(&self, history: History) -> anyhow::Result<ExitCode> {
        if let Some(path) = &self.history {
            history.save(path)?;
        }
        self.output.conclude(&history)
    }
}

impl ReportArgs {
    /// Judges a history, prints the summary and writes the files. The code says whether it passed.
    pub fn conclude(&self, history: &History) -> anyhow::Result<ExitCode> {
        history.scenario.validate_scope(&self.scope)?;
        self.publish(&judge(history, &self.scope))
    }

    /// Prints a report's summary and writes its files. The code says whether it passed.
    pub fn publish(&self, report: &Report) -> anyhow::Result<ExitCode> {
        println!("{report}");
        if let Some(path) = &self.report {
            write(path, serde_json::to_string_pretty(report)? + "\n")?;
        }
        if let Some(path) = &self.html {
            write(path, report.html()?)?;
        }
        Ok(if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn write(path: &Path, text: String) -> anyhow::Result<()> {
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
