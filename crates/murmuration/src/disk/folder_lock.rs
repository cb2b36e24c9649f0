//! The lock that keeps a second process out of a data directory, on this machine or on another.
//!
//! No one lock does that. A network share passes on only the locks of files, and a file can be removed while it is
//! locked. So a process takes all of them, and any one that is held refuses it.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use crate::disk::secret_file::if_present;
use crate::forks::Locked;
use crate::{FileError, StartError};

/// People remove the first when they take it for stale, which the second outlasts.
const FILES: [&str; 2] = ["lock", ".writer"];
/// A peer tries so often more, with this pause, since a command that [only looks](is_in_use) holds the locks for a moment.
const RETRIES: (u32, Duration) = (10, Duration::from_millis(20));
/// What NFS says to an exclusive lock on something that is not open for writing.
const BAD_DESCRIPTOR: i32 = 9;

/// It lasts until it is dropped, or the process dies.
pub(crate) struct FolderLock {
    _locks: Vec<Locked>,
}

impl FolderLock {
    /// A process that does not run a peer makes no file on Unix, since the folder may be read-only or another user's.
    pub fn take(folder: &Path, runs_peer: bool) -> Result<Self, StartError> {
        for _ in (0..RETRIES.0).filter(|_| runs_peer) {
            match Self::try_take(folder, runs_peer) {
                Err(StartError::DirectoryInUse(_)) => std::thread::sleep(RETRIES.1),
                outcome => return outcome,
            }
        }
        Self::try_take(folder, runs_peer)
    }

    fn try_take(folder: &Path, runs_peer: bool) -> Result<Self, StartError> {
        // A copy of a folder whose `log` is a link has the same log.
        let folders = [folder.to_owned(), folder.join("log")].into_iter().filter(|_| cfg!(unix));
        let folders = folders.map(|path| {
            let file = if_present(File::open(&path));
            (path, file)
        });
        let files = FILES.iter().map(|name| folder.join(name)).map(|path| {
            let file = open(&path, runs_peer || !cfg!(unix));
            (path, file)
        });
        let mut locks = Vec::new();
        for (path, file) in folders.chain(files) {
            let Some(file) = file.map_err(FileError::at(&path))? else { continue };
            match lock(&file) {
                Ok(()) => locks.push(Locked::new(file)),
                Err(TryLockError::WouldBlock) => {
                    return Err(StartError::DirectoryInUse(folder.to_owned()));
                }
                Err(TryLockError::Error(error)) => return Err(FileError::at(&path)(error).into()),
            }
        }
        Ok(Self { _locks: locks })
    }
}

/// Whether a peer or a command has a data directory now.
#[doc(hidden)]
pub fn is_in_use(folder: &Path) -> bool {
    matches!(FolderLock::take(folder, false), Err(StartError::DirectoryInUse(_)))
}

fn open(path: &Path, may_create: bool) -> io::Result<Option<File>> {
    let is_read_only = |error: &io::Error| {
        matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
    };
    match File::options().read(true).write(true).create(may_create).truncate(false).open(path) {
        Err(error) if is_read_only(&error) => if_present(File::open(path)),
        file => if_present(file),
    }
}

fn lock(file: &File) -> Result<(), TryLockError> {
    match file.try_lock() {
        Err(TryLockError::Error(it)) if it.raw_os_error() == Some(BAD_DESCRIPTOR) => {
            file.try_lock_shared()
        }
        outcome => outcome,
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    /// Two folders with the same files are what a share is to two machines.
    #[test]
    fn a_second_machine_on_a_share_is_refused_even_if_it_removes_the_file_called_lock() {
        let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let held = FolderLock::take(first.path(), true).unwrap();
        for file in std::fs::read_dir(&first).unwrap().map(Result::unwrap) {
            std::fs::hard_link(file.path(), second.path().join(file.file_name())).unwrap();
        }
        let is_refused = |runs_peer| {
            matches!(FolderLock::take(second.path(), runs_peer), Err(StartError::DirectoryInUse(_)))
        };
        assert!(is_refused(true) && is_refused(false));
        std::fs::remove_file(second.path().join("lock")).unwrap();
        assert!(is_refused(true) && is_refused(false));
        drop(held);
        FolderLock::take(second.path(), true).unwrap();
    }

    #[test]
    fn a_second_folder_whose_link_leads_to_the_same_log_is_refused() {
        let [first, second, log] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        for folder in [&first, &second] {
            std::os::unix::fs::symlink(&log, folder.path().join("log")).unwrap();
        }
        let _held = FolderLock::take(first.path(), true).unwrap();
        let second = FolderLock::take(second.path(), true);
        assert!(matches!(second, Err(StartError::DirectoryInUse(_))));
    }
}
