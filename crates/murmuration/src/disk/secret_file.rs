//! Files that only their owner may read, and the rule for all files.
//!
//! An I/O error is no fact about a file. It fails the start or the call, and names the file. Nothing is
//! deleted or noted because of it, and no check is left out. Only "not found" means that a file is absent,
//! so `Path::exists`, which is false on any error, is never used.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::FileError;

/// Writes a new file with mode 0600. After a crash it is either whole or absent.
pub fn write_secret(path: &Path, contents: &[u8]) -> Result<(), FileError> {
    write_whole(path, contents, false)
}

/// The same, but it replaces an old file if `may_replace`. After a crash that is then the old or the new.
pub fn write_whole(path: &Path, contents: &[u8], may_replace: bool) -> Result<(), FileError> {
    let write = || {
        let path = if may_replace { &link_target(path)? } else { path };
        let dir = path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
        // Temporary files are created with mode 0600.
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        if may_replace { file.persist(path) } else { file.persist_noclobber(path) }?;
        sync_dir(dir)
    };
    write().map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => FileError::Exists(path.to_owned()),
        _ => FileError::at(path)(error),
    })
}

/// Where a path's symbolic links end, whether or not a file is there. A rename onto the path itself would replace the
/// link, and leave the file that it leads to as it was.
pub fn link_target(path: &Path) -> io::Result<PathBuf> {
    /// As many as Linux follows.
    const MAX_LINKS: usize = 40;
    let mut path = path.to_owned();
    for _ in 0..MAX_LINKS {
        if !if_present(fs::symlink_metadata(&path))?.is_some_and(|it| it.is_symlink()) {
            return Ok(path);
        }
        path = path.with_file_name(fs::read_link(&path)?);
    }
    Err(io::Error::other("its symbolic links form a loop"))
}

/// Removes a secret, if it is there, and overwrites it as far as the file system and the disk allow.
pub(crate) fn erase_secret(path: &Path) -> Result<(), FileError> {
    let erase = || {
        let Some(mut file) = if_present(File::options().write(true).open(path))? else {
            return Ok(());
        };
        // The name goes first, so that no crash leaves a blank key to be read.
        fs::remove_file(path)?;
        sync_dir(&path.with_file_name("."))?;
        file.write_all(&vec![0; file.metadata()?.len() as usize])?;
        file.sync_all()
    };
    erase().map_err(FileError::at(path))
}

/// Puts a file's name in an error's message.
pub(crate) fn naming(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// Whether a file is there.
pub(crate) fn is_present(path: &Path) -> Result<bool, FileError> {
    path.try_exists().map_err(FileError::at(path))
}

/// The outcome of using a file that may be absent.
pub(crate) fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// The extension of a file that is no longer used, and that only a person may delete.
pub(crate) const ASIDE: &str = "aside";

/// Gives a file a name that is free and ends in [`ASIDE`].
pub(crate) fn set_aside(path: &Path) -> io::Result<()> {
    let (mut name, mut count) = (path.with_added_extension(ASIDE), 1);
    while name.try_exists()? {
        count += 1;
        name = path.with_added_extension(format!("{count}.{ASIDE}"));
    }
    fs::rename(path, name)
}

/// Makes the names in a directory durable.
pub(crate) fn sync_dir(dir: &Path) -> io::Result<()> {
    // Windows cannot open a directory as a file, and journals names by itself.
    if cfg!(unix) { File::open(dir)?.sync_all() } else { Ok(()) }
}

/// Writes 32 bytes as a line of hex.
pub(crate) fn write_key(path: &Path, key: &[u8; 32]) -> Result<(), FileError> {
    write_secret(path, format!("{}\n", hex::encode(key)).as_bytes())
}

/// Reads what [`write_key`] wrote.
pub(crate) fn read_key(path: &Path) -> Result<[u8; 32], FileError> {
    let text = fs::read(path).map_err(FileError::at(path))?;
    hex::FromHex::from_hex(text.trim_ascii()).map_err(|_| FileError::Invalid {
        path: path.to_owned(),
        problem: "it should hold a key of 64 hex digits; restore it from a backup".into(),
    })
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_file_is_replaced_behind_its_links() {
        let dir = tempfile::tempdir().unwrap();
        let at = |name| dir.path().join(name);
        fs::create_dir(at("volume")).unwrap();
        symlink(at("volume/near"), at("link")).unwrap();
        symlink("../volume/file", at("volume/near")).unwrap();
        for contents in ["first", "second"] {
            write_whole(&at("link"), contents.as_bytes(), true).unwrap();
            assert_eq!(fs::read_to_string(at("volume/file")).unwrap(), contents);
        }
        symlink("loop", at("loop")).unwrap();
        assert!(write_whole(&at("loop"), b"", true).is_err());
    }
}

/// Makes a folder and any that it is in, with mode 0700 and durable names.
#[doc(hidden)]
pub fn create_private_dir(path: &Path) -> Result<(), FileError> {
    create_synced_dir(path).map_err(FileError::at(path))
}

pub(crate) fn create_synced_dir(path: &Path) -> io::Result<()> {
    let missing = path.ancestors().take_while(|dir| !matches!(dir.try_exists(), Ok(true))).count();
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(path)?;
    let mut parents = path.ancestors().skip(1).take(missing);
    parents.try_for_each(|dir| sync_dir(&Path::new(".").join(dir)))
}

/// A path that names the same file after the program has changed its working directory.
pub(crate) fn anchored(path: &Path) -> Result<PathBuf, crate::FileError> {
    std::path::absolute(Path::new(".").join(path)).map_err(crate::FileError::at(path))
}
