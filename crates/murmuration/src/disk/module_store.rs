//! The modules of rules on a peer's disk. Everything here blocks.
//!
//! Each is the file `modules/HASH.wasm`. Its name vouches for it in any history, so no log lists it, and neither a repair
//! nor the log's retention removes it. One that is damaged is set aside, and is fetched again when it is needed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use murmuration_chain::types::Hash;
use murmuration_chain::types::codec::prefix;
use murmuration_chain::types::pieces::{BlobIndex, BlobName, MAX_BLOB_BYTES};

use crate::disk::secret_file::{create_private_dir, if_present, set_aside, sync_dir, write_whole};
use crate::disk::snapshot_store::read_at;
use crate::{FileError, lock};

const FOLDER: &str = "modules";

/// A file's hash, and its index once it has been read.
type Held = (Hash, Option<Arc<BlobIndex>>);

pub(crate) struct ModuleStore {
    data_dir: PathBuf,
    /// It is never locked across I/O.
    held: Mutex<BTreeMap<BlobName, Held>>,
    /// Held while a file is written or set aside, so that a sound one is never taken for the damaged one before it.
    change: Mutex<()>,
}

fn path_of(data_dir: &Path, hash: Hash) -> PathBuf {
    data_dir.join(FOLDER).join(format!("{}.wasm", hex::encode(hash)))
}

/// Reads a file, up to one byte more than a module may have.
pub(crate) fn read_bounded(path: &Path) -> io::Result<Bytes> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_BLOB_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    Ok(bytes.into())
}

/// The module with this hash, if a data directory holds a sound copy. Its peer need not be running.
pub fn stored_module(data_dir: &Path, hash: [u8; 32]) -> Result<Option<Bytes>, FileError> {
    let path = path_of(data_dir, hash);
    let bytes = if_present(read_bounded(&path)).map_err(FileError::at(&path))?;
    Ok(bytes.filter(|it| blake3::hash(it) == hash))
}

/// Whether a data directory has ever kept a module.
#[doc(hidden)]
pub fn has_modules(data_dir: &Path) -> bool {
    data_dir.join(FOLDER).exists()
}

impl ModuleStore {
    /// The caller holds the lock on the data directory.
    pub fn open(data_dir: &Path) -> Result<Self, FileError> {
        let folder = data_dir.join(FOLDER);
        let files = fs::read_dir(&folder).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let files = if_present(files).map_err(FileError::at(&folder))?.unwrap_or_default();
        let hashes = files.iter().filter_map(|file| {
            hex::FromHex::from_hex(file.file_name().to_str()?.strip_suffix(".wasm")?).ok()
        });
        let held = hashes.map(|hash: Hash| (prefix(&hash), (hash, None))).collect();
        Ok(Self { data_dir: data_dir.into(), held: Mutex::new(held), change: Mutex::default() })
    }

    /// Stores a module durably, and returns its hash.
    pub fn keep(&self, bytes: &[u8]) -> Result<Hash, FileError> {
        let (hash, _turn) = (blake3::hash(bytes).into(), lock(&self.change));
        let folder = self.data_dir.join(FOLDER);
        create_private_dir(&folder)?;
        // A second copy would need room, which a peer that starts in order to trim its log may lack.
        match stored_module(&self.data_dir, hash) {
            Ok(Some(_)) => sync_dir(&folder).map_err(FileError::at(&folder))?,
            _ => write_whole(&path_of(&self.data_dir, hash), bytes, true)?,
        }
        sync_dir(&self.data_dir).map_err(FileError::at(&self.data_dir))?;
        lock(&self.held).insert(prefix(&hash), (hash, None));
        Ok(hash)
    }

    /// A module, unless it is absent or damaged.
    pub fn read(&self, hash: Hash) -> Result<Option<Bytes>, FileError> {
        let (path, _turn) = (path_of(&self.data_dir, hash), lock(&self.change));
        let bytes = stored_module(&self.data_dir, hash)?;
        if let Some(index) = bytes.as_deref().and_then(BlobIndex::of) {
            lock(&self.held).insert(prefix(&hash), (hash, Some(Arc::new(index))));
        } else {
            lock(&self.held).retain(|_, it| it.0 != hash);
            if if_present(set_aside(&path)).map_err(FileError::at(&path))?.is_some() {
                crate::logging::warn!(path = %path.display(), "set aside a damaged module");
            }
        }
        Ok(bytes)
    }

    /// The hash of each module that is held.
    pub fn hashes(&self) -> Vec<Hash> {
        lock(&self.held).values().map(|it| it.0).collect()
    }

    /// The hash of the module that has this name, if it is held.
    pub fn find(&self, name: BlobName) -> Option<Hash> {
        lock(&self.held).get(&name).map(|it| it.0)
    }

    /// A sound part of a module, for another peer or a client.
    pub fn serve(&self, hash: Hash, part: u16) -> Option<Bytes> {
        let index_now = || lock(&self.held).get(&prefix(&hash)).filter(|it| it.0 == hash).cloned();
        let index = index_now()?.1.or_else(|| self.read(hash).ok().and(index_now()?.1))?;
        let (range, file) = (index.range(part)?, File::open(path_of(&self.data_dir, hash)));
        let piece = file.and_then(|it| read_at(&it, 0, range)).ok();
        piece.and_then(|it| index.part(part, &it)).or_else(|| self.read(hash).ok().and(None))
    }
}
