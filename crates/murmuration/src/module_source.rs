//! Where a program gives a module of rules from.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use murmuration_chain::types::pieces::MAX_BLOB_BYTES;

use crate::FileError;
use crate::disk::module_store::read_bounded;
use crate::error::ModuleError;

/// The largest module of rules.
pub const MAX_MODULE_BYTES: usize = MAX_BLOB_BYTES;

/// A module of rules, as `murmuration game build` makes it.
#[derive(Clone)]
pub enum ModuleSource {
    /// The file that holds it.
    File(PathBuf),
    /// Its bytes.
    Bytes(Bytes),
}

impl ModuleSource {
    /// Its bytes. This checks only their size and that they begin as WebAssembly does.
    pub fn read(&self) -> Result<Bytes, ModuleError> {
        let bytes = match self {
            Self::File(path) => read_bounded(path).map_err(FileError::at(path))?,
            Self::Bytes(bytes) => bytes.clone(),
        };
        if !bytes.starts_with(b"\0asm") {
            return Err(ModuleError::NotWebAssembly);
        }
        (bytes.len() <= MAX_MODULE_BYTES).then_some(bytes).ok_or(ModuleError::TooLarge)
    }
}

macro_rules! sources {
    ($($from:ty => $variant:ident),*) => {$(
        impl From<$from> for ModuleSource {
            fn from(source: $from) -> Self {
                Self::$variant(source.into())
            }
        }
    )*};
}

sources!(PathBuf => File, &Path => File, &str => File, Vec<u8> => Bytes, Bytes => Bytes, &'static [u8] => Bytes);

impl std::fmt::Debug for ModuleSource {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::File(path) => path.fmt(f),
            Self::Bytes(bytes) => write!(f, "Module({} bytes)", bytes.len()),
        }
    }
}
