//! Which process may write a log, where [locks](super::folder_lock) do not reach every machine.
//!
//! A process that is to write puts a mark of its own in the file `.claim`. It reads that again before each change to the
//! log and after each sync, and stops if another has taken its place. So a peer that was paused destroys nothing when it
//! wakes, and the one write that it had begun goes to a file that its successor has replaced.
//! A newcomer whose locks may not have met the last writer's first watches the log, and yields if that grows.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::PathBuf;

use crate::disk::secret_file::{if_present, naming};

const MARK_BYTES: usize = 64;

/// It lasts until it is dropped, or another process takes it.
pub(crate) struct Claim {
    pub(super) path: PathBuf,
    /// The mount, and random bytes. An empty file is a claim that was given back.
    pub(super) mark: Vec<u8>,
}

impl Claim {
    /// Fails if another process has claimed the folder since.
    pub fn check(&self) -> io::Result<()> {
        let problem = "it was replaced while the peer ran, by a backup or by another process that now has this folder";
        // This runs four times in each commit. With the length known it takes three system calls, and not five.
        let check = || {
            let Some(file) = if_present(File::open(&self.path))? else { return Ok(()) };
            let mut mark = Vec::with_capacity(MARK_BYTES);
            file.take(MARK_BYTES as u64).read_to_end(&mut mark)?;
            if mark == self.mark { Ok(()) } else { Err(io::Error::other(problem)) }
        };
        check().map_err(naming(&self.path))
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if fs::read(&self.path).is_ok_and(|it| it == self.mark) {
            _ = fs::write(&self.path, []);
        }
    }
}
