//! `murmuration doctor`: examines a peer's files, ports and, if it runs, its symptoms.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::ensure;
use indicatif::HumanBytes;
use murmuration::{Phase, StartError, WorldFile};
use murmuration_cli::{Addresses, Client, ClientError};
use murmuration_forecast::check_council;

use super::{Output, log, shell_word, symptoms};
use crate::commands::finding::{Finding, Verdict};

/// How long a running peer is watched, to tell rates from totals.
const WATCH: Duration = Duration::from_secs(2);
/// How long it waits for a roll call. That is enough for 1,000 silent members.
const ROLL_CALL: Duration = Duration::from_secs(15);
/// With less, the log fills the disk within minutes at full load.
const LOW_DISK_BYTES: u64 = 256 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The peer's data directory
    #[arg(long, value_name = "DIR", env = "MURMURATION_DATA")]
    data: PathBuf,

    /// Its world file, to check that too
    #[arg(long, value_name = "FILE", env = "MURMURATION_WORLD")]
    world: Option<PathBuf>,

    /// Its UDP address, to check that it is free
    #[arg(long, value_name = "ADDR", env = "MURMURATION_LISTEN")]
    listen: Option<SocketAddr>,

    /// Its API's address, to check that it is free
    #[arg(long, value_name = "ADDR", env = "MURMURATION_API")]
    api: Option<SocketAddr>,
}

impl Args {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let mut findings: Vec<_> = self.world.iter().map(|path| world(path)).collect();
        findings.extend(disk(&self.data));
        findings.extend(self.exposed_secrets());
        match self.watch().await {
            Some(symptoms) => findings.extend(symptoms),
            None => findings.extend(self.while_stopped()),
        }
        for finding in &findings {
            let verdict = format!("{:?}", finding.verdict).to_lowercase();
            output.print(
                finding,
                format_args!("{verdict:<8} {:<8} {}", finding.subject, finding.message),
            )?;
        }
        let problems =
            findings.iter().filter(|finding| finding.verdict == Verdict::Problem).count();
        ensure!(problems == 0, "found {problems} problem{}", if problems == 1 { "" } else { "s" });
        Ok(())
    }

    /// `None` if no peer answers.
    async fn watch(&self) -> Option<Vec<Finding>> {
        let client = Client::open(&self.data, None).ok()?;
        let watch = async {
            let first = client.status().await?;
            // A peer of a large world finds out who is needed only when asked.
            if first.state == Phase::Holding && first.shortfall.is_none() {
                drop(tokio::time::timeout(ROLL_CALL, client.call_roll()).await);
            }
            let before = client.status().await?;
            tokio::time::sleep(WATCH).await;
            Ok(symptoms::diagnose(&before, &client.status().await?, WATCH))
        };
        match watch.await {
            Ok(findings) => Some(findings),
            Err(ClientError::NoAnswer(_)) => None,
            Err(error) => Some(vec![Verdict::Problem.on("api", error)]),
        }
    }

    fn while_stopped(&self) -> Vec<Finding> {
        let stopped =
            Verdict::Warning.on("state", "No peer is running here; `murmuration run` starts one.");
        let log = match murmuration::verify_log(&self.data) {
            Err(StartError::DirectoryInUse(_)) if Addresses::read_current(&self.data).is_some() => {
                let message = "A peer holds this directory but does not answer. Is it paused?";
                return vec![Verdict::Problem.on("state", message)];
            }
            Err(StartError::DirectoryInUse(_)) => {
                let message = "A peer is running here with no API to examine it by. It is inside a game, \
                               whose `status` call says how it is, or is still reading its log.";
                return vec![Verdict::Ok.on("state", message)];
            }
            Err(_) if matches!(self.data.try_exists(), Ok(false)) => Verdict::Ok
                .on("log", "There is none yet, so the first start needs --found or --join."),
            Err(error) => Verdict::Problem.on("log", error),
            Ok(summary) => Verdict::Ok.on("log", log::describe(&summary)),
        };
        let udp = self.listen.map(|addr| port("listen", addr, UdpSocket::bind(addr).map(drop)));
        let tcp = self.api.map(|addr| port("api", addr, TcpListener::bind(addr).map(drop)));
        let is_sound = log.verdict == Verdict::Ok && self.data.exists();
        let refusal = is_sound.then(|| self.check_start().err()).flatten();
        let start = refusal.map(|error| Verdict::Problem.on("start", error));
        [stopped, log].into_iter().chain(start).chain(udp).chain(tcp).collect()
    }

    fn check_start(&self) -> anyhow::Result<()> {
        let own = self.data.join(murmuration::WORLD_FILE);
        // A host that has the owner's key certifies itself as it starts.
        let is_host = WorldFile::owner_key_path(&own).exists();
        let path = self.world.clone().or((is_host || own.exists()).then_some(own));
        let file = path.as_deref().map(WorldFile::load).transpose()?;
        murmuration::check_folder(&self.data, file.as_ref().map(|it| &it.world), is_host)?;
        murmuration_cli::check_tokens(&self.data)?;
        murmuration_cli::check_cursors(&self.data)
    }

    fn exposed_secrets(&self) -> Vec<Finding> {
        let secrets = ["identity", "vote-key", "api-token", "api-read-token"]
            .map(|name| self.data.join(name));
        let exposed = secrets.iter().chain(&self.world).filter(|path| others_can_read(path));
        let advice =
            |path: &PathBuf| format!("Other users can read {0}: chmod 600 {0}", shell_word(path));
        exposed.map(|path| Verdict::Warning.on("secrets", advice(path))).collect()
    }
}

fn world(path: &Path) -> Finding {
    match WorldFile::load(path) {
        Ok(file) => {
            let (id, round_ms) = (hex::encode(&file.world.id()[..8]), file.world.round_ms);
            let message =
                format!("World {id}, with {round_ms} ms rounds. Every peer must show this ID.");
            match check_council(file.world.council) {
                Ok(()) => Verdict::Ok.on("world", message),
                Err(why) => Verdict::Warning.on("world", format!("{message} But {why}.")),
            }
        }
        Err(error) => Verdict::Problem.on("world", error),
    }
}

fn disk(dir: &Path) -> Option<Finding> {
    let free = fs4::available_space(dir).ok()?;
    Some(if free < LOW_DISK_BYTES {
        let advice = "A full disk stops the peer: free some, or lower --retention-mib.";
        Verdict::Problem.on("space", format!("Only {} is free. {advice}", HumanBytes(free)))
    } else {
        Verdict::Ok.on("space", format!("{} is free.", HumanBytes(free)))
    })
}

fn port(flag: &'static str, addr: SocketAddr, bound: io::Result<()>) -> Finding {
    match bound {
        Ok(()) => Verdict::Ok.on(flag, format!("{addr} is free.")),
        Err(error) => {
            Verdict::Problem.on(flag, format!("{addr}: {error}. Choose another --{flag}."))
        }
    }
}

#[cfg(unix)]
fn others_can_read(path: &Path) -> bool {
    use std::os::unix::fs::PermissionsExt;
    path.metadata().is_ok_and(|file| file.permissions().mode() & 0o044 != 0)
}

#[cfg(not(unix))]
fn others_can_read(_: &Path) -> bool {
    false
}
