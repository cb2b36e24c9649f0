//! `murmuration migrate`.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, ensure};
use murmuration::{Migrated, WORLD_FILE};
use serde_json::{Value, json};

use super::{Output, shell_word};

const CURSORS: &str = "cursors.json";

#[derive(clap::Args)]
pub struct Args {
    /// The data directory of a stopped peer, with a log of format 3, 5 or 6; it is left as it is
    #[arg(long, value_name = "DIR", env = "MURMURATION_DATA")]
    data: PathBuf,

    /// The old world's file [default: the one in that directory]
    #[arg(long, value_name = "FILE", env = "MURMURATION_WORLD")]
    world: Option<PathBuf>,

    /// The new data directory, which must not exist; it gets the new world's file too
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Args {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let out = absolute(&self.out)?;
        ensure!(!out.try_exists()?, "{} exists; name a new directory", self.out.display());
        let parent = out.parent().context("name a new directory")?;
        // The directory gets its name only once it is whole.
        let draft = tempfile::TempDir::with_prefix_in(".migrating-", parent);
        let draft = draft.with_context(|| format!("cannot write in {}", parent.display()))?;
        let new = draft.path().join("data");
        let world = self.world.unwrap_or_else(|| self.data.join(WORLD_FILE));
        let migrated = murmuration::migrate(&self.data, &world, &new)?;
        carry_cursors(&self.data, &new).with_context(|| format!("cannot carry {CURSORS} over"))?;
        fs::rename(new, &out)?;
        #[cfg(unix)]
        fs::File::open(parent)?.sync_all()?;
        Ok(output.print(&migrated, describe(&migrated, &self.out))?)
    }
}

/// Keeps each cursor's position. Its history has no meaning in the new world.
fn carry_cursors(old: &Path, new: &Path) -> anyhow::Result<()> {
    let mut cursors: BTreeMap<String, Value> = match fs::read(old.join(CURSORS)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        read => serde_json::from_slice(&read?)?,
    };
    for place in cursors.values_mut() {
        *place = json!({ "position": place.get("position").unwrap_or(place) });
    }
    Ok(murmuration::write_secret(&new.join(CURSORS), &serde_json::to_vec(&cursors)?)?)
}

fn describe(migrated: &Migrated, out: &Path) -> String {
    let Migrated { events, through, snapshots, is_certified, .. } = migrated;
    let (data, world) = (shell_word(out), shell_word(&out.join(WORLD_FILE)));
    let certify = match is_certified {
        true => {
            "\nThe old certificates are void, so first certify this peer, and each other, for the new world file."
        }
        false => "",
    };
    format!(
        "Carried over {events} events, through position {through}, and {} snapshots.{certify}\n\
         Start the new world's first peer with:\n  murmuration run --world {world} --data {data}\n\
         Once its game has saved a snapshot, the other players join with new data directories.",
        snapshots.len()
    )
}
