//! Keeping the core's [`Watermark`] where it outlives the process, but not a reboot.
//!
//! That is a file in `/dev/shm`, which no backup or snapshot of a disk brings back. Only Linux has such a
//! place. Without it, a restart counts as a reboot, which can cost a small council time and nothing else.
//! A snapshot of a virtual machine's memory does bring it back, so a new [generation](Generations) counts as a reboot too.

use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};

use murmuration_core::{Founding, Peer, Time, Watermark};

use super::generation::Generations;
use crate::FileError;

const HANDED_OVER: &str = "left";

/// The file of one key in one world, and what it holds.
pub(crate) struct WatermarkFile {
    path: PathBuf,
    file: Option<File>,
    stored: Option<(Watermark, Option<Founding>)>,
    /// The device that counts the machine's generations, and the last that it has named.
    generation: Option<(Generations, u64)>,
    /// Whether root is running this peer for the first time, as when it prepares the directory for a service.
    is_roots_setup: bool,
}

impl WatermarkFile {
    /// Shows a peer that has just been made the watermark of its last run, if there is one. The name
    /// follows from the key and not from the directory, so that a run from a copy counts too.
    ///
    /// It fails if the file is there and cannot be used. The peer would otherwise vote without moving the
    /// watermark, which would later vouch for an old log.
    pub fn open(
        peer: &mut Peer,
        (world, secret): ([u8; 32], [u8; 32]),
        (data_dir, vm_clock): (&Path, &Path),
        is_first_run: bool,
    ) -> Result<Self, FileError> {
        let path = path(world, secret);
        let mut open = || {
            let (mut file, mut bytes) = (open_own(&path, data_dir)?, Vec::new());
            file.as_mut().map(|file| file.read_to_end(&mut bytes)).transpose()?;
            let generation = Generations::open(vm_clock).and_then(|it| Some((it.current()?, it)));
            let generation = generation.map(|(count, device)| (device, count));
            let (last, then) = decode(&bytes, peer).unzip();
            let is_restored =
                then.flatten().zip(generation.as_ref()).is_some_and(|(then, now)| then != now.1);
            let check = if is_restored { Peer::check_log_loosely } else { Peer::check_log };
            last.into_iter().for_each(|it| check(peer, it));
            if !last.is_some_and(Watermark::has_votes) {
                let left = handed_over(&path).and_then(|bytes| decode(&bytes, peer));
                left.into_iter().for_each(|it| peer.check_log_loosely(it.0));
            }
            let is_roots_setup = is_first_run && file.as_ref().map_or(Ok(false), is_roots)?;
            let mut this =
                Self { path: path.clone(), file, stored: None, generation, is_roots_setup };
            this.store(peer).map(|()| this)
        };
        open().map_err(FileError::at(&path))
    }

    /// Tells the peer if its machine has been restored. Call this before each turn of inputs.
    pub fn review_generation(&mut self, peer: &mut Peer, now: Time) -> io::Result<()> {
        let Some((device, last)) = &mut self.generation else { return Ok(()) };
        let Some(new) = device.current().filter(|it| it != last) else { return Ok(()) };
        crate::logging::warn!(
            "this machine was restored from a snapshot, which counts as a reboot"
        );
        (*last, self.stored) = (new, None);
        peer.handle_restored(now, crate::random());
        self.store(peer)
    }

    /// Stores a peer's watermark, or else removes the last, which would vouch for an old log. It fails if it
    /// can do neither.
    pub fn store(&mut self, peer: &Peer) -> io::Result<()> {
        let new @ (watermark, founding) = (peer.watermark(), peer.founding());
        let Some(file) = self.file.as_mut().filter(|_| self.stored != Some(new)) else {
            return Ok(());
        };
        let mut bytes = watermark.to_bytes().to_vec();
        bytes.extend(founding.into_iter().flat_map(|it| it.0));
        bytes.extend(
            founding.and(self.generation.as_ref()).into_iter().flat_map(|it| it.1.to_le_bytes()),
        );
        match file.rewind().and_then(|()| file.write_all(&bytes)) {
            Ok(()) => self.stored = Some(new),
            Err(_) => self.remove()?,
        }
        Ok(())
    }

    /// Notes that the peer has left the roster, or else has stopped politely as the world's only member. No other user
    /// could move or remove root's file, so it would keep a service from starting. It therefore gets another name, under
    /// which all can read it. The next start counts as a reboot, but still notices an old log.
    pub fn hand_over(&mut self, is_off_roster: bool) -> io::Result<()> {
        if let Some(file) = &self.file
            && (self.is_roots_setup || (is_off_roster && is_roots(file)?))
        {
            // An earlier one that was handed over shows more.
            if !self.stored.is_some_and(|it| it.0.has_votes()) {
                return self.remove();
            }
            #[cfg(unix)]
            file.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o444))?;
            fs::rename(&self.path, self.path.with_extension(HANDED_OVER))?;
            self.file = None;
        }
        Ok(())
    }

    fn remove(&mut self) -> io::Result<()> {
        if self.file.is_some() {
            fs::remove_file(&self.path)?;
        }
        self.file = None;
        Ok(())
    }
}

pub(crate) fn path(world: [u8; 32], secret: [u8; 32]) -> PathBuf {
    let name = blake3::derive_key("murmuration watermark", [world, secret].as_flattened());
    let name = blake3::Hash::from(name).to_hex();
    PathBuf::from(format!("/dev/shm/murmuration-{}", &name[..32]))
}

/// The watermark in a file, unless the founding that follows it is not the peer's, as after a second migration.
/// The machine's generation may come last.
fn decode(bytes: &[u8], peer: &Peer) -> Option<(Watermark, Option<u64>)> {
    let (watermark, rest) = bytes.split_at_checked(peer.watermark().to_bytes().len())?;
    let (founding, generation) = rest.split_at(rest.len().min(size_of::<Founding>()));
    let is_own = founding.is_empty() || peer.founding().is_none_or(|it| it.0 == founding);
    Watermark::from_bytes(watermark)
        .filter(|_| is_own)
        .zip(Some(generation.try_into().ok().map(u64::from_le_bytes)))
}

/// What root has [handed over](WatermarkFile::hand_over). Anyone else's file of that name counts for nothing.
fn handed_over(path: &Path) -> Option<Vec<u8>> {
    let path = path.with_extension(HANDED_OVER);
    #[cfg(unix)]
    fs::symlink_metadata(&path).ok().filter(|it| std::os::unix::fs::MetadataExt::uid(it) == 0)?;
    fs::read(path).ok()
}

/// Opens or makes the file. There is none if it is not there and cannot be made.
#[cfg(target_os = "linux")]
fn open_own(path: &Path, data_dir: &Path) -> io::Result<Option<File>> {
    use std::os::unix::fs::{MetadataExt, OpenOptionsExt};

    let mut options = File::options();
    options.read(true).write(true).mode(0o600);
    let Ok(found) = fs::symlink_metadata(path) else {
        let file = options.create_new(true).open(path).ok();
        // Root may be trying a service's directory by hand, and the service must be able to go on.
        if let Some(file) = &file
            && is_roots(file)?
        {
            _ = std::os::unix::fs::fchown(file, Some(fs::metadata(data_dir)?.uid()), None);
        }
        return Ok(file);
    };
    // In that directory only its owner can replace a file.
    let owns = |path: &Path| fs::metadata(path).is_ok_and(|it| it.uid() == found.uid());
    let is_own = owns(data_dir) || owns(Path::new("/proc/self"));
    if !(is_own && found.is_file() && found.nlink() == 1) {
        return Err(io::Error::other("it is not this user's own file; remove it, and start again"));
    }
    options.open(path).map(Some)
}

#[cfg(target_os = "linux")]
fn is_roots(file: &File) -> io::Result<bool> {
    Ok(std::os::unix::fs::MetadataExt::uid(&file.metadata()?) == 0)
}

#[cfg(not(target_os = "linux"))]
fn is_roots(_: &File) -> io::Result<bool> {
    Ok(false)
}

#[cfg(not(target_os = "linux"))]
fn open_own(_: &Path, _: &Path) -> io::Result<Option<File>> {
    Ok(None)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_watermark_from_before_a_restore_does_not_vouch_for_the_log() {
        use murmuration_core::{Config, Identity, Output, World};
        let (dir, secret) = (tempfile::tempdir().unwrap(), crate::random());
        let (identity, device) = (Identity::from_secret(secret), dir.path().join("device"));
        let world = World::new(identity.id());
        let mut log = Vec::new();
        // Says whether a run in this generation knows its log to be whole.
        let mut is_whole_in = |generation: u8| {
            let mut page = [0; 112];
            page[..4].copy_from_slice(b"VCLK");
            (page[25], page[104]) = (1, generation);
            fs::write(&device, page).unwrap();
            let (world, identity, addr) =
                (world.clone(), identity.clone(), ([127, 0, 0, 1], 1).into());
            let (names, roots) = ((world.id(), secret), Default::default());
            let config =
                Config { world, identity, addr, relay: None, roots, found: true, never_ran: false };
            let mut peer = Peer::new(config, log.clone(), crate::random(), Time(0)).unwrap();
            WatermarkFile::open(&mut peer, names, (dir.path(), &device), false).unwrap();
            while let Some(output) = peer.poll_output() {
                if let Output::Append(record) = output {
                    log.push(record);
                }
            }
            !peer.watermark().to_bytes().ends_with(&[0xff; 8])
        };
        let found = [1, 1, 2].map(&mut is_whole_in);
        fs::remove_file(path(world.id(), secret)).unwrap();
        assert_eq!(found, [true, true, false]);
    }

    #[test]
    fn a_file_that_is_there_and_cannot_be_used_is_an_error_and_not_a_reboot() {
        let dir = tempfile::tempdir().unwrap();
        let open = |name| open_own(&dir.path().join(name), dir.path()).map(|it| it.is_some());
        assert!(open("new").unwrap() && open("new").unwrap());
        assert!(!open("nowhere/new").unwrap());
        std::os::unix::fs::symlink("new", dir.path().join("link")).unwrap();
        assert!(open("link").is_err());
    }
}
