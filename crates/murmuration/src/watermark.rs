//! Keeping the core's [`Watermark`] where it outlives the process, but not a reboot.
//!
//! That is a file in `/dev/shm`, which no backup or snapshot of a disk brings back. Only Linux has such a
//! place. Without it, a restart counts as a reboot, which can cost a small council time and nothing else.

use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};

use murmuration_core::{Peer, Watermark};

/// The file of one key in one world, and what it holds.
pub(crate) struct WatermarkFile {
    path: PathBuf,
    file: Option<File>,
    stored: Option<Watermark>,
}

impl WatermarkFile {
    /// Shows a peer that has just been made the watermark of its last run, if there is one. The name
    /// follows from the key and not from the directory, so that a run from a copy counts too.
    pub fn open(peer: &mut Peer, (world, secret): ([u8; 32], [u8; 32]), data_dir: &Path) -> Self {
        let name = blake3::derive_key("murmuration watermark", [world, secret].as_flattened());
        let name = blake3::Hash::from(name).to_hex();
        let path = PathBuf::from(format!("/dev/shm/murmuration-{}", &name[..32]));
        let (mut file, mut bytes) = (open_own(&path, data_dir), Vec::new());
        if let Some(file) = &mut file
            && file.read_to_end(&mut bytes).is_ok()
            && let Some(last) = Watermark::from_bytes(&bytes)
        {
            peer.check_log(last);
        }
        let mut this = Self { path, file, stored: None };
        _ = this.store(peer.watermark());
        this
    }

    /// Stores a watermark, or else removes the last, which would vouch for an old log. It fails if it
    /// can do neither.
    pub fn store(&mut self, watermark: Watermark) -> io::Result<()> {
        let Some(file) = self.file.as_mut().filter(|_| self.stored != Some(watermark)) else {
            return Ok(());
        };
        match file.rewind().and_then(|()| file.write_all(&watermark.to_bytes())) {
            Ok(()) => self.stored = Some(watermark),
            Err(_) => self.remove()?,
        }
        Ok(())
    }

    pub fn remove(&mut self) -> io::Result<()> {
        if self.file.is_some() {
            fs::remove_file(&self.path)?;
        }
        self.file = None;
        Ok(())
    }
}

/// Opens or makes the file, unless another user has put something there.
#[cfg(target_os = "linux")]
fn open_own(path: &Path, data_dir: &Path) -> Option<File> {
    use std::os::unix::fs::{MetadataExt, OpenOptionsExt};

    let mut options = File::options();
    options.read(true).write(true).mode(0o600);
    if let Ok(new) = options.clone().create_new(true).open(path) {
        return Some(new);
    }
    // In that directory only its owner can replace a file.
    let (found, owner) = (fs::symlink_metadata(path).ok()?, fs::metadata(data_dir).ok()?.uid());
    let is_own = found.is_file() && found.nlink() == 1 && [owner, 0].contains(&found.uid());
    options.open(is_own.then_some(path)?).ok()
}

#[cfg(not(target_os = "linux"))]
fn open_own(_: &Path, _: &Path) -> Option<File> {
    None
}
