//! Old disks for the shipped program: copies of a peer's folder, taken while it runs.

use std::collections::HashMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use crate::schedule::{Action, Disk, Micros, PeerIx, Schedule};

/// When to copy whose folder, and which step of the schedule restores that copy. In order of time.
pub fn plan(schedule: &Schedule) -> Vec<(Micros, PeerIx, usize)> {
    let (mut stopped, mut backups) = (HashMap::new(), Vec::new());
    for (index, step) in schedule.steps.iter().enumerate() {
        match step.action {
            Action::Stop { peer, .. } => drop(stopped.insert(peer, step.at)),
            Action::Start { peer, disk, .. } => {
                let stopped = stopped.remove(&peer).unwrap_or(step.at);
                if let Disk::RolledBack { by } = disk {
                    backups.push((stopped.saturating_sub(by), peer, index));
                }
            }
            _ => {}
        }
    }
    backups.sort_unstable();
    backups
}

/// Copies a folder that may be in use, and that may not exist yet.
///
/// The result is what a crash could have left. The files are listed first, so only the newest
/// segment of the log can be cut short. They are copied newest first, so those that retention
/// deletes meanwhile leave no hole.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    let Some(entries) = if_present(fs::read_dir(from))? else { return Ok(()) };
    let mut names = entries.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    names.sort_unstable();
    fs::create_dir_all(to)?;
    for name in names.iter().rev() {
        let (from, to) = (from.join(name), to.join(name));
        if from.is_dir() {
            copy(&from, &to)?;
        } else {
            if_present(fs::copy(from, to))?;
        }
    }
    Ok(())
}

/// Deletes a folder, and puts the `backup` in its place if there is one.
pub fn replace(folder: &Path, backup: Option<&Path>) -> io::Result<()> {
    if_present(fs::remove_dir_all(folder))?;
    backup.map_or(Ok(()), |backup| if_present(fs::rename(backup, folder)).map(drop))
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn a_backup_is_planned_for_as_long_before_the_stop_as_the_disk_is_old() {
        let scenario = r#"
            peers = 10
            churn.per_minute = 0
            [[fault]]
            name = "old"
            at_s = 40
            for_s = 5
            on.random = 1
            do.stop = { how = "crash", disk = "rolled_back" }
        "#;
        let schedule = Schedule::new(&Scenario::parse(scenario).unwrap());
        let [(at, peer, step)] = plan(&schedule)[..] else { panic!("one disk is old") };
        let Action::Start { peer: started, disk: Disk::RolledBack { by }, .. } =
            schedule.steps[step].action
        else {
            panic!("that step restores it")
        };
        assert_eq!((peer, at + by), (started, schedule.load.start + 40_000_000));
    }

    #[test]
    fn a_restored_folder_has_lost_all_that_came_after_its_backup() {
        let root = tempfile::tempdir().unwrap();
        let (folder, backup) = (root.path().join("peer"), root.path().join("backup"));
        fs::create_dir_all(folder.join("log")).unwrap();
        fs::write(folder.join("log/1"), "old").unwrap();
        copy(&folder, &backup).unwrap();
        fs::write(folder.join("log/1"), "oldnew").unwrap();
        fs::write(folder.join("log/2"), "newer").unwrap();
        replace(&folder, Some(&backup)).unwrap();
        assert_eq!(fs::read(folder.join("log/1")).unwrap(), b"old");
        assert!(!folder.join("log/2").exists());
    }
}
