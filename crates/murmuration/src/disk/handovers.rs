//! The handovers that a peer keeps beside its log, so that old tickets which name it still work.
//!
//! Those who get them check them, and a peer fetches again what it has lost. So a fault here is only reported.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use murmuration_core::{Peer, Round};

use crate::disk::secret_file::{create_private_dir, write_whole};
use crate::node::State;
use crate::{FileError, lock};

/// It has a file for each, named after its round.
const FOLDER: &str = "handovers";
const LOOK_EVERY: Duration = Duration::from_secs(2);

fn files(folder: &Path) -> impl Iterator<Item = (Round, PathBuf)> + use<> {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|it| Some((Round(it.file_name().to_str()?.parse().ok()?), it.path())))
}

pub(crate) fn recall(peer: &mut Peer, data_dir: &Path) {
    for bytes in files(&data_dir.join(FOLDER)).flat_map(|(_, path)| std::fs::read(path)) {
        peer.recall_handover(&bytes);
    }
}

pub(crate) async fn keep(state: Arc<State>, data_dir: PathBuf) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let ((new, first), folder) = (lock(&state.peer).take_handovers(), data_dir.join(FOLDER));
        if !new.is_empty()
            && let Ok(Err(error)) =
                tokio::task::spawn_blocking(move || save(&folder, &new, first)).await
        {
            crate::logging::warn!(%error, "cannot keep a handover, so old tickets may need another peer after a restart");
        }
    }
}

fn save(folder: &Path, new: &[(Round, Bytes)], first: Round) -> Result<(), FileError> {
    create_private_dir(folder)?;
    for (round, bytes) in new {
        write_whole(&folder.join(round.0.to_string()), bytes, true)?;
    }
    let mut old = files(folder).filter(|&(round, _)| round < first);
    old.try_for_each(|(_, path)| std::fs::remove_file(&path).map_err(FileError::at(&path)))
}
