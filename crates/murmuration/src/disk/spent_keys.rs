//! The hashes of the idempotency keys whose receipts the peer has dropped, eight bytes each.
//!
//! Damage only turns one hash into another, so they need no checksum.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use murmuration_core::Peer;

use crate::FileError;
use crate::disk::secret_file::sync_dir;

/// The first is replaced by the second once that is full.
const FILES: [&str; 2] = ["spent-keys.old", "spent-keys"];

/// All that a folder has, oldest first. A peer that cannot read them could make a second event, and so must not start.
pub(crate) fn read(folder: &Path) -> Result<Vec<u64>, FileError> {
    let mut hashes = Vec::new();
    for path in FILES.map(|it| folder.join(it)) {
        match fs::read(&path) {
            Ok(bytes) => hashes.extend(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(FileError::at(&path)(error)),
        }
    }
    Ok(hashes)
}

/// The disk's thread has this.
pub(crate) struct SpentKeysFile {
    folder: PathBuf,
    most: usize,
    /// Those that a write has failed on wait here for the next.
    unwritten: Vec<u64>,
}

impl SpentKeysFile {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), most: Peer::SPENT_KEYS, unwritten: Vec::new() }
    }

    /// Adds hashes, and waits for the disk.
    pub fn keep(&mut self, hashes: Vec<u64>) {
        self.unwritten.extend(hashes);
        self.unwritten.drain(..self.unwritten.len().saturating_sub(self.most));
        while !self.unwritten.is_empty() {
            match self.append() {
                Ok(count) => drop(self.unwritten.drain(..count)),
                Err(error) => {
                    return crate::logging::warn!(%error, "after a restart, a late retry with no `after` may make a second event");
                }
            }
        }
    }

    /// Returns for how many the file has had room.
    fn append(&self) -> io::Result<usize> {
        let [old, path] = FILES.map(|it| self.folder.join(it));
        let mut file = File::options().write(true).create(true).truncate(false).open(&path)?;
        // This writes over a torn end.
        let held = file.metadata()?.len() / 8;
        let count = self.most.saturating_sub(held as usize).min(self.unwritten.len());
        if count == 0 {
            drop(file);
            return fs::rename(path, old).map(|()| 0);
        }
        file.seek(SeekFrom::Start(8 * held))?;
        file.write_all(&Vec::from_iter(
            self.unwritten[..count].iter().flat_map(|it| it.to_le_bytes()),
        ))?;
        file.sync_data()?;
        if held == 0 {
            sync_dir(&self.folder)?;
        }
        Ok(count)
    }
}

#[cfg(test)]
#[test]
fn the_latest_hashes_are_read_back_in_order_although_writes_are_torn() {
    let folder = tempfile::tempdir().unwrap();
    let mut file = SpentKeysFile { most: 7, ..SpentKeysFile::new(folder.path()) };
    for end in (3..60).step_by(3) {
        file.keep(Vec::from_iter(end - 3..end));
        let found = read(folder.path()).unwrap();
        assert!((end.min(7)..=14).contains(&(found.len() as u64)));
        assert!(found.iter().copied().eq(end - found.len() as u64..end));
        let mut torn = File::options().append(true).open(folder.path().join(FILES[1])).unwrap();
        torn.write_all(&[9; 5]).unwrap();
    }
}
