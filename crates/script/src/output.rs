//! Writes a module where it was asked for, and never over anything else.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use crate::BuildError;

const SOURCE_SUFFIXES: [&str; 6] = ["js", "mjs", "ts", "mts", "json", "rs"];

/// Makes a module, tries it, and only then puts it at `out`, whole. It gives the module and what the trial gave.
///
/// It refuses an `out` that is a source or any other file but a module, and makes the folders that are missing.
pub fn build_into<T, E: From<BuildError>>(
    out: &Path,
    make: impl FnOnce() -> Result<Vec<u8>, E>,
    try_out: impl FnOnce(&[u8]) -> Result<T, E>,
) -> Result<(Vec<u8>, T), E> {
    let unwritable = |cause| BuildError::Write { path: out.into(), cause };
    require_replaceable(out).map_err(unwritable)?;
    let module = make()?;
    let tried = try_out(&module)?;
    write(out, &module).map_err(unwritable)?;
    Ok((module, tried))
}

fn require_replaceable(out: &Path) -> io::Result<()> {
    let suffix = out.extension().unwrap_or_default().to_ascii_lowercase();
    let is_other = || fs::read(out).map(|it| !it.is_empty() && !it.starts_with(b"\0asm"));
    let why = if out.is_dir() {
        "it is a folder"
    } else if out.is_file() && is_other()? {
        "it exists and is no module"
    } else if SOURCE_SUFFIXES.iter().any(|it| suffix == *it) {
        "that is a name for a source"
    } else {
        return Ok(());
    };
    Err(io::Error::other(format!("{why}; choose a file such as game.wasm")))
}

fn write(out: &Path, module: &[u8]) -> io::Result<()> {
    let target = match fs::metadata(out) {
        Ok(facts) if facts.is_file() => out.canonicalize()?,
        Err(error) if error.kind() == ErrorKind::NotFound && !out.is_symlink() => out.into(),
        // A rename would replace the device or the link itself.
        _ => return fs::write(out, module),
    };
    let folder = target.parent().filter(|it| *it != "").unwrap_or(".".as_ref());
    fs::create_dir_all(folder)?;
    // Unlike a temporary file, it has the usual permissions.
    let mut draft = tempfile::Builder::new().make_in(folder, |it| fs::File::create_new(it))?;
    draft.write_all(module)?;
    Ok(draft.persist(target).map(drop)?)
}
