//! Where a run keeps its files.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, ensure};
use murmuration_core::Identity;
use serde::{Deserialize, Serialize};

use crate::history::Offset;
use crate::scenario::Scenario;
use crate::schedule::PeerIx;

/// Waits until the harness is gone, however it went, and for its peers to follow. Then it cleans up.
const JANITOR: &str = r#"read -r line; for try in 1 2 3; do rm -rf "$0" && break; sleep 1; done"#;

/// The folders of one machine's run.
pub struct Folders {
    /// The harness's own files and the peers' messages.
    pub own: PathBuf,
    /// The parent of each peer's data folder.
    data: PathBuf,
    janitor: Option<Child>,
}

/// One machine's part in a run of several. It is kept for a harness that has to start again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// The scenario, as JSON.
    pub scenario: String,
    /// The machine's index.
    pub machine: u32,
    /// Time zero on the first machine's clock.
    pub start_unix_us: u64,
    /// This machine's clock, against that one.
    pub offset: Offset,
}

impl Folders {
    /// Creates the folders, temporary ones if `own` is not given.
    pub fn new(own: Option<PathBuf>, data: Option<PathBuf>) -> anyhow::Result<Self> {
        let (own, janitor) = match own {
            Some(own) => (own, None),
            None => {
                let own = tempfile::TempDir::with_prefix("murmuration-swarm-")?.keep();
                let mut janitor = Command::new("sh");
                janitor.args(["-c", JANITOR]).arg(&own).process_group(0);
                janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
                (own, Some(janitor.spawn()?))
            }
        };
        let data = data.unwrap_or_else(|| own.join("data"));
        for folder in [&own, &data] {
            fs::create_dir_all(folder)
                .with_context(|| format!("cannot create {}", folder.display()))?;
        }
        Ok(Self { own, data, janitor })
    }

    /// The world's file.
    pub fn world(&self) -> PathBuf {
        self.own.join("world.toml")
    }

    /// A peer's data folder.
    pub fn peer(&self, peer: PeerIx) -> PathBuf {
        self.data.join(format!("peer-{peer}"))
    }

    /// Where the copy of a peer's data folder waits for this step of the schedule to restore it.
    pub fn backup(&self, step: usize) -> PathBuf {
        self.data.join(format!("backup-{step}"))
    }

    /// The harness's journal.
    pub fn journal(&self) -> PathBuf {
        self.own.join("journal")
    }

    /// Readies the folders for a new run. The world's keys follow from the seed, so every machine
    /// writes the same file, and such a world is no secret. The founding marks only the founder's, so the others
    /// name that `founder`, or a peer with one contact would wait for the mark.
    pub fn prepare(
        &self,
        scenario: &Scenario,
        founder: Option<murmuration::PeerId>,
    ) -> anyhow::Result<()> {
        ensure!(
            !self.world().exists() && fs::read_dir(&self.data)?.next().is_none(),
            "--dir or --data was used before; give each run empty folders"
        );
        let key = |purpose| blake3::derive_key(purpose, &scenario.seed.to_le_bytes());
        let world = scenario.world.world(Identity::from_secret(key("swarm owner")).id());
        let file = murmuration::lab::world_file(world, key("swarm invite"));
        Ok(murmuration::lab::founded_by(file, founder).save(&self.world())?)
    }

    fn share(&self) -> PathBuf {
        self.own.join("share.json")
    }

    /// Keeps the share durably.
    pub fn remember(&self, share: &Share) -> anyhow::Result<()> {
        Ok(murmuration::write_secret(&self.share(), &serde_json::to_vec(share)?)?)
    }

    /// The share that an earlier harness kept here.
    pub fn recall(&self) -> anyhow::Result<Option<Share>> {
        let read = |path: &Path| anyhow::Ok(serde_json::from_reader(File::open(path)?)?);
        self.share().exists().then(|| read(&self.share())).transpose()
    }
}

impl Drop for Folders {
    fn drop(&mut self) {
        // Waiting closes its input, which sets it to work.
        let _ = self.janitor.as_mut().map(Child::wait);
    }
}
