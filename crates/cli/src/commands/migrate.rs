//! `murmuration migrate`.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, bail, ensure};
use murmuration::{Bookmark, Migrated, Position, WORLD_FILE};
use murmuration_cli::Signals;
use serde::Deserialize;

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
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let out = absolute(&self.out)?;
        ensure!(!out.try_exists()?, "{} exists; name a new directory", self.out.display());
        let parent = out.parent().context("name a new directory")?;
        let mut signals = Signals::new()?;
        // The directory gets its name only once it is whole.
        let draft = tempfile::TempDir::with_prefix_in(".migrating-", parent);
        let draft = draft.with_context(|| format!("cannot write in {}", parent.display()))?;
        let new = draft.path().join("data");
        let world = self.world.unwrap_or_else(|| self.data.join(WORLD_FILE));
        let is_cancelled = Arc::new(AtomicBool::new(false));
        let mut work = tokio::task::spawn_blocking({
            let (new, is_cancelled) = (new.clone(), is_cancelled.clone());
            move || carry((&self.data, &world), &new, &is_cancelled)
        });
        let migrated = tokio::select! {
            done = &mut work => done??,
            () = signals.first() => {
                is_cancelled.store(true, Ordering::Relaxed);
                // The draft is removed once nothing writes to it.
                drop(work.await);
                bail!("the migration was interrupted, and has changed nothing");
            }
        };
        fs::rename(new, &out)?;
        #[cfg(unix)]
        fs::File::open(parent)?.sync_all()?;
        Ok(output.print(&migrated, describe(&migrated, &self.out))?)
    }
}

/// Before format 6, a cursor was a position.
#[derive(Deserialize)]
#[serde(untagged)]
enum OldCursor {
    Position(Position),
    Place(Bookmark),
}

fn read_cursors(old: &Path) -> anyhow::Result<(Vec<String>, Vec<Bookmark>)> {
    let cursors: BTreeMap<String, OldCursor> = match fs::read(old.join(CURSORS)) {
        Err(error) if error.kind() == ErrorKind::NotFound => BTreeMap::new(),
        read => serde_json::from_slice(&read?)?,
    };
    let place = |cursor| match cursor {
        OldCursor::Position(position) => position.into(),
        OldCursor::Place(place) => place,
    };
    Ok(cursors.into_iter().map(|(name, cursor)| (name, place(cursor))).unzip())
}

fn carry(
    (old, world): (&Path, &Path),
    new: &Path,
    is_cancelled: &AtomicBool,
) -> anyhow::Result<Migrated> {
    // A directory of a later format has other cursors, and is refused with better advice.
    let mut read = read_cursors(old);
    let places = read.as_mut().map(|it| &mut it.1[..]).unwrap_or_default();
    let migrated = murmuration::migrate(old, world, new, places, is_cancelled)?;
    let (names, places) = read.with_context(|| format!("cannot read {CURSORS}"))?;
    let cursors = BTreeMap::from_iter(names.into_iter().zip(places));
    murmuration::write_secret(&new.join(CURSORS), &serde_json::to_vec(&cursors)?)?;
    Ok(migrated)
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
