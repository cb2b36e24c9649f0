//! Compiled code in the user's cache.
//!
//! Wasmtime's own cache has no checksum, so one flipped bit there was run as machine code. Here a file is the hash of its
//! name and its code, and then the code. One that is damaged or half written is compiled again.
//! Anyone can compute that hash, so the folder and its files count only if no other user can have written them.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use wasmtime::{Engine, Module};

/// The folder keeps what was used last, up to this size: about a hundred games.
const MOST_BYTES: u64 = 512 << 20;
/// Less code than this compiles in a few milliseconds.
const LEAST_CODE_BYTES: usize = 16 << 10;

/// The place of one module's compiled code.
pub(crate) struct Cached {
    folder: PathBuf,
    name: blake3::Hash,
}

impl Cached {
    /// A machine with no home directory has none, and compiles in each process.
    pub fn of(engine: &Engine, code: &[u8]) -> Option<Self> {
        let user = directories_next::BaseDirs::new().filter(|_| code.len() >= LEAST_CODE_BYTES)?;
        Some(Self::within(&user.cache_dir().join("murmuration-code"), engine, code))
    }

    fn within(folder: &Path, engine: &Engine, code: &[u8]) -> Self {
        let mut compiler = DefaultHasher::new();
        engine.precompile_compatibility_hash().hash(&mut compiler);
        let mut name = blake3::Hasher::new();
        name.update(&compiler.finish().to_le_bytes()).update(code);
        Self { folder: folder.into(), name: name.finalize() }
    }

    fn path(&self) -> PathBuf {
        self.folder.join(self.name.to_hex().as_str())
    }

    fn checksum(&self, compiled: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(self.name.as_bytes(), compiled).into()
    }

    pub fn load(&self, engine: &Engine) -> Option<Module> {
        let (mut opened, mut file) =
            (open(&self.path(), File::options().read(true)).ok()?, Vec::new());
        opened.read_to_end(&mut file).ok()?;
        let (_, compiled) = file.split_first_chunk().filter(|it| *it.0 == self.checksum(it.1))?;
        _ = open(&self.path(), File::options().append(true))
            .map(|it| it.set_modified(SystemTime::now()));
        #[expect(
            unsafe_code,
            reason = "the checksum shows that these are the bytes that `store` got from Wasmtime"
        )]
        unsafe { Module::deserialize(engine, compiled) }.ok()
    }

    pub fn store(&self, module: &Module) -> io::Result<()> {
        let compiled = module.serialize().map_err(io::Error::other)?;
        let mut folder = fs::DirBuilder::new();
        #[cfg(unix)]
        std::os::unix::fs::DirBuilderExt::mode(&mut folder, 0o700);
        folder.recursive(true).create(&self.folder)?;
        require_own(&fs::symlink_metadata(&self.folder)?)?;
        _ = fs::remove_file(self.path());
        open(&self.path(), File::options().write(true).create_new(true))?
            .write_all(&[&self.checksum(&compiled)[..], &compiled].concat())?;
        trim(&self.folder, MOST_BYTES)
    }
}

/// Opens a file that is this user's alone.
fn open(path: &Path, options: &mut fs::OpenOptions) -> io::Result<File> {
    require_own(&fs::symlink_metadata(path.parent().unwrap_or(path))?)?;
    #[cfg(unix)]
    {
        use std::os::unix::fs::OpenOptionsExt;
        options.mode(0o600).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
    }
    let file = options.open(path)?;
    require_own(&file.metadata()?).map(|()| file)
}

/// Windows keeps others out of a user's folders by itself.
fn require_own(facts: &fs::Metadata) -> io::Result<()> {
    #[cfg(unix)]
    #[expect(unsafe_code, reason = "`geteuid` has no arguments, and cannot fail")]
    let is_foreign = {
        use std::os::unix::fs::MetadataExt;
        facts.uid() != unsafe { libc::geteuid() } || facts.mode() & 0o022 != 0
    };
    #[cfg(not(unix))]
    let is_foreign = false;
    if is_foreign || facts.is_symlink() {
        Err(io::ErrorKind::PermissionDenied.into())
    } else {
        Ok(())
    }
}

fn trim(folder: &Path, mut room: u64) -> io::Result<()> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let (path, facts) = entry.and_then(|it| Ok((it.path(), it.metadata()?)))?;
        files.push((facts.modified()?, facts.len(), path));
    }
    files.sort();
    for (_, bytes, path) in files.into_iter().rev() {
        match room.checked_sub(bytes) {
            Some(left) => room = left,
            None => fs::remove_file(path)?,
        }
    }
    Ok(())
}

#[cfg(test)]
#[test]
fn damaged_code_is_never_loaded_and_the_folder_has_a_limit() {
    let (folder, engine) = (tempfile::tempdir().unwrap(), Engine::default());
    let [(one, good), (other, others)] = [1, 2].map(|it| {
        let text = format!(r#"(module (func (export "f") (result i32) i32.const {it}))"#);
        let code = wat::parse_str(text).unwrap();
        let cached = Cached::within(folder.path(), &engine, &code);
        cached.store(&Module::new(&engine, &code).unwrap()).unwrap();
        assert!(cached.load(&engine).is_some());
        let file = fs::read(cached.path()).unwrap();
        (cached, file)
    });
    let mut rng = fastrand::Rng::with_seed(1);
    let flipped = (0..200).map(|_| {
        let mut file = good.clone();
        file[rng.usize(..good.len())] ^= 1 << rng.u8(..8);
        file
    });
    for file in flipped.chain([Vec::new(), good[..good.len() / 2].into(), others.clone()]) {
        fs::write(one.path(), file).unwrap();
        assert!(one.load(&engine).is_none());
    }
    File::options()
        .append(true)
        .open(one.path())
        .unwrap()
        .set_modified(SystemTime::UNIX_EPOCH)
        .unwrap();
    trim(folder.path(), others.len() as u64).unwrap();
    assert!(!one.path().exists() && other.load(&engine).is_some());
}

#[cfg(all(test, unix))]
#[test]
fn code_that_another_user_can_have_written_is_never_loaded() {
    use std::os::unix::fs::{PermissionsExt, chown, symlink};
    let (home, engine) = (tempfile::tempdir().unwrap(), Engine::default());
    let code = wat::parse_str("(module)").unwrap();
    let cached = Cached::within(&home.path().join("cache"), &engine, &code);
    cached.store(&Module::new(&engine, &code).unwrap()).unwrap();
    for path in [cached.path(), cached.folder.clone()] {
        let facts = fs::metadata(&path).unwrap();
        for mode in [0o720, 0o702] {
            fs::set_permissions(&path, PermissionsExt::from_mode(mode)).unwrap();
            assert!(cached.load(&engine).is_none());
        }
        fs::set_permissions(&path, facts.permissions()).unwrap();
        let (owner, aside) =
            (std::os::unix::fs::MetadataExt::uid(&facts), home.path().join("aside"));
        // Only root can give a file away.
        if chown(&path, Some(owner + 1), None).is_ok() {
            assert!(cached.load(&engine).is_none());
            chown(&path, Some(owner), None).unwrap();
        }
        fs::rename(&path, &aside).and_then(|()| symlink(&aside, &path)).unwrap();
        assert!(cached.load(&engine).is_none());
        fs::remove_file(&path).and_then(|()| fs::rename(&aside, &path)).unwrap();
        assert!(cached.load(&engine).is_some());
    }
}
