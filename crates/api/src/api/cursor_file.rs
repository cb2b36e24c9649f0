//! The file `cursors.json`, and the turns that changes to it take.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock};

use anyhow::Context;
use axum::http::StatusCode;
use murmuration::{Bookmark, Node};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedMutexGuard};

use super::ApiError;
use crate::data_dir;

/// The whole file is rewritten for each change, so it stays small.
pub(super) const MAX_CURSORS: usize = 256;
const FILE: &str = "cursors.json";
const NO_PANIC: &str = "nothing panics while it holds the cursors";

/// What the file holds. No cursor's name has an `@`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Cursors {
    /// A folder can be used for another world once its log is gone.
    #[serde(rename = "@world", default)]
    world: String,
    /// Those of all cursors that have changed theirs, and of the last names that were deleted.
    #[serde(rename = "@generations", default)]
    generations: BTreeMap<String, u32>,
    /// The latest generation of a deleted name that is no longer listed.
    #[serde(rename = "@forgotten", default)]
    forgotten: u32,
    #[serde(flatten)]
    pub places: BTreeMap<String, Bookmark>,
}

impl Cursors {
    /// A number that changes whenever the cursor is deleted or goes back. A name with no cursor has one too.
    pub fn generation(&self, name: &str) -> u32 {
        let unlisted = if self.places.contains_key(name) { 0 } else { self.latest() };
        self.generations.get(name).copied().unwrap_or(unlisted)
    }

    fn latest(&self) -> u32 {
        self.generations.values().copied().fold(self.forgotten, u32::max)
    }

    /// Whether a name has been neither deleted nor set back since it had this generation.
    pub fn is_current(&self, name: &str, generation: u32) -> bool {
        if self.places.contains_key(name) || self.is_deleted(name) {
            return generation == self.generation(name);
        }
        // A later deletion would be listed, or else have taken `forgotten` past it.
        (self.forgotten..=self.latest()).contains(&generation)
    }

    /// Whether it is one of the last names that were deleted, and has had no cursor since.
    fn is_deleted(&self, name: &str) -> bool {
        self.generations.contains_key(name) && !self.places.contains_key(name)
    }

    /// Moves or creates a cursor. A name that is new keeps the `generation` that its reader was given.
    pub fn set(&mut self, name: &str, place: Bookmark, generation: u32) {
        self.generations.entry(name.into()).or_insert(generation);
        self.places.insert(name.into(), place);
    }

    /// Removes a cursor, and gives its name a generation that no name has had.
    pub fn reset(&mut self, name: &str) {
        self.places.remove(name);
        self.generations.insert(name.into(), self.latest() + 1);
        let deleted = self.generations.iter().filter(|(it, _)| !self.places.contains_key(*it));
        if deleted.clone().count() > MAX_CURSORS
            && let Some((oldest, &generation)) = deleted.min_by_key(|&(_, generation)| generation)
        {
            self.forgotten = self.forgotten.max(generation);
            self.generations.remove(&oldest.clone());
        }
    }
}

pub(super) struct CursorFile {
    /// Locked from a change's first look at the cursors until it is durable.
    path: Arc<Mutex<PathBuf>>,
    /// What the file durably holds. Readers never wait for the disk.
    stored: Arc<RwLock<Cursors>>,
}

/// The right to change the cursors.
pub(super) struct Turn {
    pub cursors: Cursors,
    path: OwnedMutexGuard<PathBuf>,
    stored: Arc<RwLock<Cursors>>,
}

fn read(path: &Path) -> anyhow::Result<Cursors> {
    let stored = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Cursors::default()),
        read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
    };
    stored.with_context(|| {
        format!("cannot read {}; mend it, or delete it to forget all cursors", path.display())
    })
}

/// Checks the named cursors in a data directory, if it has any.
pub fn check_cursors(dir: &Path) -> anyhow::Result<()> {
    read(&dir.join(FILE)).map(drop)
}

impl CursorFile {
    pub fn open(dir: &Path, own: &str) -> anyhow::Result<Self> {
        let path = dir.join(FILE);
        let stored = read(&path)?;
        if !stored.world.starts_with(own) && !own.starts_with(&stored.world) {
            tracing::warn!(
                "the cursors in {} are of another world, and are ignored",
                path.display()
            );
        }
        Ok(Self { path: Arc::new(path.into()), stored: Arc::new(stored.into()) })
    }

    /// The cursors that count in the peer's world.
    pub fn read(&self, node: &Node) -> Result<Cursors, ApiError> {
        let (world, stored) = (node.world_name(), self.stored.read().expect(NO_PANIC).clone());
        if world.starts_with(&stored.world) {
            Ok(Cursors { world, ..stored })
        } else if stored.world.starts_with(&world) {
            let message =
                "until this peer has joined, it cannot tell whether its cursors are of its world";
            Err(ApiError::unavailable("joining", message))
        } else {
            Ok(Cursors { world, ..Cursors::default() })
        }
    }

    /// Waits for the changes that began earlier.
    pub async fn take_turn(&self, node: &Node) -> Result<Turn, ApiError> {
        let path = self.path.clone().lock_owned().await;
        Ok(Turn { cursors: self.read(node)?, path, stored: self.stored.clone() })
    }
}

impl Turn {
    /// Makes the cursors durable. The turn lasts until then, even if the caller has gone.
    pub async fn save(self) -> Result<(), ApiError> {
        let Self { cursors, path, stored } = self;
        let write = move || {
            let json = serde_json::to_vec(&cursors).expect("names and numbers always encode");
            data_dir::replace(&path, &json).map_err(|error| {
                let message = format!("cannot write {}: {error}; check the disk", path.display());
                ApiError::new(StatusCode::INSUFFICIENT_STORAGE, "disk", message)
            })?;
            *stored.write().expect(NO_PANIC) = cursors;
            Ok(())
        };
        tokio::task::spawn_blocking(write).await.expect(NO_PANIC)
    }
}

#[cfg(test)]
#[test]
fn a_deleted_name_never_has_an_earlier_generation_again_and_few_are_kept() {
    let mut cursors = Cursors::default();
    cursors.set("kept", Bookmark::default(), 0);
    cursors.reset("first");
    let deleted = cursors.generation("first");
    (0..2 * MAX_CURSORS).for_each(|name| cursors.reset(&name.to_string()));
    assert!(deleted > 0 && cursors.generation("first") >= deleted);
    assert!(!cursors.is_current("first", deleted - 1));
    assert_eq!((cursors.generation("kept"), cursors.generations.len()), (0, MAX_CURSORS + 1));
    let unused = cursors.generation("new");
    cursors.set("new", Bookmark::default(), unused);
    assert_eq!(cursors.generation("new"), unused);
}
