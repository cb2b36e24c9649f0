//! A disk that is slow or full, loses what was not synced, or comes back from an old backup.
//!
//! Writes go to the real disk, so a killed process keeps them all. A file beside the log notes
//! when each sync finished and how far it reached. The harm of a power cut or a rollback is done
//! from that file when the peer next starts, before it looks at its log.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use murmuration::seam::Disk;
use tokio::sync::watch;

use super::orders::{Damage, Surroundings};
use crate::swarm::clock::unix_us;

/// A sync finished at this wall-clock time, with this segment the newest and this long.
type Mark = (u64, Extent);
const MARK_BYTES: u64 = 24;
/// A segment's number and its length in bytes.
type Extent = (u64, u64);

/// Wraps a peer's real disk.
pub struct FaultyDisk {
    inner: Box<dyn Disk>,
    surroundings: watch::Receiver<Surroundings>,
    marks: File,
    written: Extent,
}

impl FaultyDisk {
    /// Does the `damage` to what `inner` holds, and takes it over. Syncs are noted in `marks`.
    pub fn new(
        mut inner: Box<dyn Disk>,
        marks: &Path,
        damage: Damage,
        surroundings: watch::Receiver<Surroundings>,
    ) -> io::Result<Self> {
        let file = File::options().create(true).append(true).open(marks)?;
        // A real power cut may have left part of a mark.
        file.set_len(file.metadata()?.len() / MARK_BYTES * MARK_BYTES)?;
        let synced_by = |unix_us: u64| -> io::Result<Extent> {
            let bytes = fs::read(marks)?;
            let marks = bytes.as_chunks::<8>().0.as_chunks::<3>().0.iter().map(decode);
            Ok(marks.rev().find(|(at, _)| *at <= unix_us).map_or((0, 0), |(_, extent)| extent))
        };
        match damage {
            Damage::None => {}
            Damage::PowerCut { torn } => cut_back(&mut *inner, synced_by(u64::MAX)?, torn)?,
            Damage::RolledBack { to_unix_us } => {
                cut_back(&mut *inner, synced_by(to_unix_us)?, false)?;
            }
        }
        let written = inner.segments()?.into_iter().max().unwrap_or_default();
        let mut disk = Self { inner, surroundings, marks: file, written };
        disk.mark()?;
        Ok(disk)
    }

    fn mark(&mut self) -> io::Result<()> {
        let (segment, bytes) = self.written;
        self.marks.write_all([unix_us(), segment, bytes].map(u64::to_le_bytes).as_flattened())
    }
}

fn decode(words: &[[u8; 8]; 3]) -> Mark {
    let [at, segment, bytes] = words.map(u64::from_le_bytes);
    (at, (segment, bytes))
}

/// Drops all that lies past `kept`. A `torn` disk keeps half of the first write that it drops,
/// and zeros for the rest.
fn cut_back(disk: &mut dyn Disk, kept: Extent, mut torn: bool) -> io::Result<()> {
    let mut segments = disk.segments()?;
    segments.sort_unstable();
    for (segment, bytes) in segments.into_iter().filter(|extent| *extent > kept) {
        let safe = if segment == kept.0 { kept.1 } else { 0 };
        if std::mem::take(&mut torn) {
            let lost = (bytes - safe).div_ceil(2);
            disk.truncate(segment, bytes - lost)?;
            disk.append(segment, &vec![0; lost as usize])?;
        } else if safe == 0 {
            disk.remove(segment)?;
        } else {
            disk.truncate(segment, safe)?;
        }
    }
    Ok(())
}

impl Disk for FaultyDisk {
    fn segments(&mut self) -> io::Result<Vec<Extent>> {
        self.inner.segments()
    }

    fn read(&mut self, segment: u64, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.inner.read(segment, offset, into)
    }

    fn append(&mut self, segment: u64, bytes: &[u8]) -> io::Result<()> {
        if self.surroundings.borrow().disk_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.inner.append(segment, bytes)?;
        let before = if segment == self.written.0 { self.written.1 } else { 0 };
        self.written = (segment, before + bytes.len() as u64);
        Ok(())
    }

    fn sync(&mut self, segment: u64) -> io::Result<()> {
        let least = Duration::from_micros(self.surroundings.borrow().sync_us);
        let began = Instant::now();
        self.inner.sync(segment)?;
        std::thread::sleep(least.saturating_sub(began.elapsed()));
        if segment == self.written.0 { self.mark() } else { Ok(()) }
    }

    fn truncate(&mut self, segment: u64, bytes: u64) -> io::Result<()> {
        self.inner.truncate(segment, bytes)?;
        self.written = self.inner.segments()?.into_iter().max().unwrap_or_default();
        self.mark()
    }

    fn remove(&mut self, segment: u64) -> io::Result<()> {
        self.inner.remove(segment)?;
        if segment == self.written.0 {
            self.written = self.inner.segments()?.into_iter().max().unwrap_or_default();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::{Arc, Mutex};

    use super::*;

    #[derive(Clone, Default)]
    struct Memory(Arc<Mutex<BTreeMap<u64, Vec<u8>>>>);

    impl Disk for Memory {
        fn segments(&mut self) -> io::Result<Vec<Extent>> {
            Ok(self.0.lock().unwrap().iter().map(|(n, bytes)| (*n, bytes.len() as u64)).collect())
        }
        fn read(&mut self, _: u64, _: u64, _: &mut [u8]) -> io::Result<()> {
            Err(io::ErrorKind::Unsupported.into())
        }
        fn append(&mut self, segment: u64, bytes: &[u8]) -> io::Result<()> {
            self.0.lock().unwrap().entry(segment).or_default().extend(bytes);
            Ok(())
        }
        fn sync(&mut self, _: u64) -> io::Result<()> {
            Ok(())
        }
        fn truncate(&mut self, segment: u64, bytes: u64) -> io::Result<()> {
            self.0.lock().unwrap().entry(segment).or_default().truncate(bytes as usize);
            Ok(())
        }
        fn remove(&mut self, segment: u64) -> io::Result<()> {
            self.0.lock().unwrap().remove(&segment);
            Ok(())
        }
    }

    /// What is left of "old", "new" and an unsynced "tail" and "more" after the damage, which is
    /// told the time between the two syncs.
    fn left_after(damage: impl Fn(u64) -> Damage) -> Vec<Vec<u8>> {
        let (memory, folder) = (Memory::default(), tempfile::tempdir().unwrap());
        let open = |damage| {
            let (marks, calm) = (folder.path().join("marks"), Surroundings::default());
            FaultyDisk::new(Box::new(memory.clone()), &marks, damage, watch::channel(calm).1)
        };
        let mut disk = open(Damage::None).unwrap();
        disk.append(1, b"old").and_then(|()| disk.sync(1)).unwrap();
        let between = unix_us();
        while unix_us() == between {}
        disk.append(1, b"new").and_then(|()| disk.sync(1)).unwrap();
        disk.append(1, b"tail").and_then(|()| disk.append(2, b"more")).unwrap();
        open(damage(between)).unwrap();
        memory.0.lock().unwrap().values().cloned().collect()
    }

    #[test]
    fn each_kind_of_damage_takes_what_it_should() {
        assert_eq!(left_after(|_| Damage::None), [&b"oldnewtail"[..], b"more"]);
        assert_eq!(left_after(|_| Damage::PowerCut { torn: false }), [b"oldnew"]);
        assert_eq!(left_after(|_| Damage::PowerCut { torn: true }), [b"oldnewta\0\0"]);
        assert_eq!(left_after(|to_unix_us| Damage::RolledBack { to_unix_us }), [b"old"]);
    }
}
