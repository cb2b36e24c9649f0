//! Older snapshots in `log/snapshots`, with which a backup of a running peer restores.
//!
//! Such a backup copies `log` and `snapshots` at different times. A busy game replaces its four snapshots within
//! seconds, so the copied log may list none of the copied files. An *anchor* is a second name of a sealed snapshot. It is
//! copied with the log, and lasts while the log grows by much of its retention. Only a world with few voters keeps any,
//! since in others the state is on many disks.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use murmuration_core::{Manifest, Position, Record, Snapshot};

use crate::StartError;
use crate::disk::data_dir::HAS_GAME;
use crate::disk::secret_file::{create_synced_dir, if_present, is_present, naming, sync_dir};
use crate::disk::snapshot_store::{SnapshotStore, name_of, offer_in, position_of, stored_snapshot};
use crate::log::Log;

const FOLDER: &str = "log/snapshots";
/// One suits a log that was copied before them, and the other one that was copied after them.
const KEPT: usize = 2;
/// They are a third of the retention apart, so that the log reaches both. This bounds a restored game's replay.
const MOST_SPACING_BYTES: u64 = 256 << 20;

/// The snapshots' files in a folder, oldest first.
fn files_in(folder: &Path) -> io::Result<Vec<(Position, PathBuf)>> {
    let files = if_present(fs::read_dir(folder).and_then(Iterator::collect::<io::Result<Vec<_>>>));
    let paths = files.map_err(naming(folder))?.into_iter().flatten().map(|it| it.path());
    let mut files = Vec::from_iter(paths.filter_map(|it| Some((position_of(&it)?, it))));
    files.sort();
    Ok(files)
}

/// Makes an anchor if one is due at a checkpoint among these `committed` records, and drops those that have served.
pub(crate) fn renew(data_dir: &Path, log: &Log, committed: &[Record]) -> io::Result<()> {
    let Some(ledger) = committed.iter().rev().find_map(|it| match it {
        Record::Checkpoint(it) => Some(it.ledger()),
        _ => None,
    }) else {
        return Ok(());
    };
    let (folder, start) = (data_dir.join(FOLDER), log.whole_after());
    let mut held = files_in(&folder)?;
    let newest = held.last().map(|it| it.0).filter(|it| *it >= start);
    let spacing = MOST_SPACING_BYTES.min(log.retention_bytes() / 3);
    if ledger.roster.has_few_voters() && newest.is_none_or(|it| log.bytes_after(it) >= spacing) {
        let own = |position| data_dir.join("snapshots").join(name_of(position));
        let sealed = ledger.snapshots.sealed.iter().rev();
        let mut new = sealed.filter(|it| it.position >= start && Some(it.position) > newest);
        if let Some(it) = new.find(|it| offer_in(&own(it.position)) == Some(**it)) {
            let path = folder.join(name_of(it.position));
            create_synced_dir(&folder)?;
            fs::hard_link(own(it.position), &path).and_then(|()| sync_dir(&folder))?;
            held.push((it.position, path));
        }
    }
    let mut all = held.iter().rev().enumerate();
    all.try_for_each(|(age, (position, path))| match age >= KEPT || *position < start {
        true => fs::remove_file(path),
        false => Ok(()),
    })
}

/// Gives a `store` from which the log cannot go on the newest file that the log shows to be sealed, if there is one.
pub(crate) fn restore(
    data_dir: &Path,
    log: &mut Log,
    store: &SnapshotStore,
) -> Result<(), StartError> {
    let files = |name| files_in(&data_dir.join(name)).map_err(crate::LogError::from);
    let (mut candidates, mut anchors) = (files("snapshots")?, files(FOLDER)?);
    // A repair or a restore has taken the log back, and these would keep new anchors from being made.
    for (_, path) in anchors.extract_if(.., |it| it.0 > log.head()) {
        _ = fs::remove_file(path);
    }
    let reach = log.whole_after()..=log.head();
    // Whoever deletes both wants the world's state in place of this peer's.
    let is_cleared = candidates.is_empty() && !is_present(&data_dir.join(HAS_GAME))?;
    if is_cleared || store.manifests().iter().any(|it| it.offer().position >= *reach.start()) {
        return Ok(());
    }
    candidates.extend(anchors);
    candidates.sort();
    for (position, path) in candidates.into_iter().rev().filter(|it| reach.contains(&it.0)) {
        let Some(offer) = offer_in(&path).filter(|it| it.position == position) else { continue };
        if log.look(|log| log.has_sealed(offer))??
            && let Some(snapshot) = stored_snapshot(&path).map(|bytes| Snapshot { position, bytes })
            && let Some(manifest) = Manifest::of(&snapshot)
        {
            match store.put(manifest, &snapshot.bytes, &[]) {
                Ok(()) => {
                    crate::logging::info!(%position, "the game goes on from an older snapshot")
                }
                Err(error) => {
                    crate::logging::warn!(%error, "an older snapshot could not be taken back")
                }
            }
            break;
        }
    }
    Ok(())
}
