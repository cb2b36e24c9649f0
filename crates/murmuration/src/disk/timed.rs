//! The file `timed`, which says that a reader may have been told of world time past the log's last position.
//!
//! A wake-up takes no position, so no place shows that a recovery has given it up. Only while the file is absent can
//! the peer drop empty rounds without any game having to be told.

use std::path::{Path, PathBuf};
use std::sync::Mutex;

use crate::disk::secret_file::{is_present, write_whole};
use crate::{FileError, lock};

const FILE: &str = "timed";

pub(crate) struct Timed {
    path: PathBuf,
    /// This run has made sure of the file.
    is_noted: Mutex<bool>,
}

impl Timed {
    pub fn of(data_dir: &Path) -> Self {
        Self { path: data_dir.join(FILE), is_noted: Mutex::new(false) }
    }

    /// Call this before a reader is told of any time. Only a run's first call touches the disk.
    pub fn note(&self) -> Result<(), FileError> {
        let mut is_noted = lock(&self.is_noted);
        if !*is_noted && !is_present(&self.path)? {
            write_whole(&self.path, &[], true)?;
        }
        *is_noted = true;
        Ok(())
    }

    /// Never blocks.
    pub fn is_noted(&self) -> bool {
        self.is_noted.try_lock().is_ok_and(|it| *it)
    }

    /// The log has a later position than it had when this run began, so what earlier runs told no longer matters.
    pub fn outdate(&self) {
        let is_noted = lock(&self.is_noted);
        if !*is_noted {
            // A file that stays only leaves a repair to the player.
            _ = std::fs::remove_file(&self.path);
        }
    }

    pub fn is_surely_absent(&self) -> bool {
        is_present(&self.path).is_ok_and(|it| !it)
    }
}
