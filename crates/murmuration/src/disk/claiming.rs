//! Taking a folder's [claim](super::claim), after watching whether another process still writes its log.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use crate::disk::claim::Claim;
use crate::disk::secret_file::if_present;
use crate::log::Files;
use crate::seam::Disk;
use crate::{FileError, StartError, random};

/// A quiet world of 100 ms rounds writes its log about every 1.6 s.
const WATCH: Duration = Duration::from_secs(2);

/// A log that was last written longer ago, as before a reboot, is not watched.
const RECENT: Duration = Duration::from_secs(10);

/// Time for a write that the last writer had begun.
const LAST_WRITE: Duration = Duration::from_millis(200);

impl Claim {
    /// The caller has the folder's locks.
    pub fn take(folder: &Path) -> Result<Self, StartError> {
        let (path, log, mount) = (folder.join(".claim"), folder.join("log"), mount_of(folder));
        let last = if_present(fs::read(&path)).map_err(FileError::at(&path))?;
        let has_ended = last.as_ref().is_some_and(|it| it.is_empty() || it.starts_with(&mount));
        let segments = || Files::new(log.clone()).segments().map_err(FileError::at(&log));
        let mut before = if has_ended { Vec::new() } else { segments()? };
        before.sort();
        if before.last().is_some_and(|it| is_recent(&Files::new(log.clone()).path(it.0))) {
            sleep(WATCH);
            // The first look has a share fetch the last segment's length again.
            segments()?;
            if segments()?.iter().any(|it| !before.contains(it)) {
                return Err(StartError::DirectoryInUse(folder.to_owned()));
            }
        }
        let mut mark = [mount, random::<32>()].concat();
        // The last file may be another user's, or be linked into a backup.
        match if_present(fs::remove_file(&path)).and_then(|_| fs::write(&path, &mark)) {
            // A start must get far enough to trim the log.
            Err(it) if is_full(&it) => mark.clear(),
            outcome => outcome.map_err(FileError::at(&path))?,
        }
        if !before.is_empty() {
            sleep(LAST_WRITE);
        }
        for logs in [log.clone(), log.join("past")].into_iter().filter(|_| !has_ended) {
            match if_present(Files::new(logs.clone()).renew_last()) {
                Err(it) if is_full(&it) => {}
                outcome => _ = outcome.map_err(FileError::at(&logs))?,
            }
        }
        Ok(Self { path, mark })
    }
}

fn is_full(error: &std::io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// A wrong clock or a failed call only changes which of two processes goes on.
fn is_recent(file: &Path) -> bool {
    let written = fs::metadata(file).and_then(|it| it.modified()).ok();
    written.and_then(|it| it.elapsed().ok()).is_none_or(|age| age < RECENT)
}

/// What two processes have in common only if they surely see each other's locks: a running kernel, and a mount.
fn mount_of(folder: &Path) -> [u8; 32] {
    #[cfg(target_os = "linux")]
    if let (Ok(boot), Ok(folder)) =
        (fs::read("/proc/sys/kernel/random/boot_id"), fs::metadata(folder))
    {
        let device = std::os::unix::fs::MetadataExt::dev(&folder).to_le_bytes();
        return blake3::hash(&[&boot[..], &device].concat()).into();
    }
    _ = folder;
    random()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use super::*;

    /// A folder with a log, and the files of a process on another machine, whose locks nobody sees.
    fn shared_folder() -> (tempfile::TempDir, Files) {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("log")).unwrap();
        let claim = Claim { path: folder.path().join(".claim"), mark: vec![7; 64] };
        fs::write(&claim.path, &claim.mark).unwrap();
        let mut files = Files::new(folder.path().join("log")).under(Some(Arc::new(claim)));
        files.append(1, b"accepted").unwrap();
        (folder, files)
    }

    #[test]
    fn on_a_share_with_no_locks_a_second_machine_is_refused_while_the_first_writes() {
        let ((folder, mut first), has_tried) = (shared_folder(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !has_tried.load(SeqCst) {
                    first.append(1, b"more").unwrap();
                    sleep(Duration::from_millis(5));
                }
            });
            let second = crate::disk::data_dir::DataDir::open(folder.path());
            has_tried.store(true, SeqCst);
            assert!(matches!(second, Err(StartError::DirectoryInUse(_))));
        });
        first.sync(1).unwrap();
    }

    #[test]
    fn a_machine_that_is_paused_just_before_a_write_makes_it_to_no_log() {
        let (folder, first) = shared_folder();
        let mut second = None;
        let outcome = first.edit(1, |file| {
            let taken = second.insert(crate::disk::data_dir::DataDir::open(folder.path()).unwrap());
            taken.files().append(1, b", and on").unwrap();
            std::io::Write::write_all(file, b"late")
        });
        assert!(outcome.is_err(), "it takes its write for done");
        let log = fs::read(first.path(1)).unwrap();
        assert_eq!(log, b"accepted, and on", "it has written to another's log");
    }

    #[test]
    fn a_paused_machine_whose_folder_was_taken_changes_and_confirms_nothing() {
        let (folder, mut first) = shared_folder();
        let second = crate::disk::data_dir::DataDir::open(folder.path()).unwrap();
        let changes = [
            first.sync(1),
            first.append(1, b"late"),
            first.truncate(1, 0),
            first.rewrite(1, 0, b"late"),
            first.set_aside(1),
            first.remove(1),
        ];
        assert!(changes.iter().all(Result::is_err), "{changes:?}");
        drop(first);
        second.files().append(1, b", and on").unwrap();
        assert_eq!(fs::read(second.files().path(1)).unwrap(), b"accepted, and on");
    }
}
