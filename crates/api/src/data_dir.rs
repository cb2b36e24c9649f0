//! The files that the daemon adds to a peer's data directory.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

pub(crate) const TOKEN: &str = "api-token";
pub(crate) const READ_TOKEN: &str = "api-read-token";
const ADDRESSES: &str = "addresses.json";
const MIN_TOKEN_CHARS: usize = 16;

/// Where a running peer listens. It writes this to `DIR/addresses.json` once its API answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Addresses {
    /// The HTTP API.
    pub api: SocketAddr,
    /// What `--join` takes.
    pub contact: String,
    /// The process. A crash leaves the file behind, and this tells its runs apart.
    pub pid: u32,
    /// The world's file, beside which its owner's commands look for the owner's key.
    #[serde(default)]
    pub world: Option<PathBuf>,
}

impl Addresses {
    /// Reads the file of the peer in `dir`.
    pub fn read(dir: &Path) -> io::Result<Self> {
        Ok(serde_json::from_slice(&fs::read(dir.join(ADDRESSES))?)?)
    }

    /// The same, if the process that wrote it still runs. Otherwise anyone may have taken its port.
    pub fn read_current(dir: &Path) -> Option<Self> {
        // NFS locks only a file that is open for writing.
        let path = dir.join(ADDRESSES);
        let file = File::options().read(true).write(true).open(&path);
        let file = file.or_else(|_| File::open(&path)).ok()?;
        let is_held = matches!(file.try_lock(), Err(fs::TryLockError::WouldBlock));
        serde_json::from_reader(file).ok().filter(|_| is_held)
    }

    /// The file counts as current until the result is dropped.
    pub(crate) fn write(&self, dir: &Path) -> anyhow::Result<File> {
        let path = dir.join(ADDRESSES);
        let write = || -> io::Result<File> {
            let path = murmuration::link_target(&path)?;
            let draft = path.with_added_extension("new");
            fs::write(&draft, serde_json::to_vec(self)?)?;
            let file = File::open(&draft)?;
            file.lock_shared()?;
            fs::rename(&draft, &path).map(|()| file)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    pub(crate) fn remove(dir: &Path) {
        let _ = murmuration::link_target(&dir.join(ADDRESSES)).and_then(fs::remove_file);
    }
}

/// Whether `dir` is a peer's, and no daemon has run there.
pub(crate) fn has_had_no_api(dir: &Path) -> bool {
    let has = |name| dir.join(name).try_exists().ok();
    (has("world-id"), has(TOKEN)) == (Some(true), Some(false))
}

/// The API token of the peer in `dir`.
pub(crate) fn read_token(dir: &Path) -> anyhow::Result<String> {
    token_in(&dir.join(TOKEN))
}

/// Checks the API's tokens in a data directory, as far as they are there.
pub fn check_tokens(dir: &Path) -> anyhow::Result<()> {
    let paths = [TOKEN, READ_TOKEN].map(|name| dir.join(name));
    paths.iter().filter(|path| path.exists()).try_for_each(|path| token_in(path).map(drop))
}

fn token_in(path: &Path) -> anyhow::Result<String> {
    let token = fs::read_to_string(path).with_context(|| {
        format!("cannot read {}; is that a peer's data directory, and yours?", path.display())
    })?;
    let token = token.trim();
    ensure!(
        token.len() >= MIN_TOKEN_CHARS && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "{} must hold {MIN_TOKEN_CHARS} or more printable characters; delete it and restart the \
         peer to get a new token",
        path.display()
    );
    Ok(token.to_owned())
}

/// The token in a file, which is drawn on the first start.
pub(crate) fn read_or_create_token(path: &Path) -> anyhow::Result<String> {
    if !path.try_exists().with_context(|| format!("cannot look for {}", path.display()))? {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret).context("the system has no randomness for an API token")?;
        murmuration::write_secret(path, hex::encode(secret).as_bytes())?;
    }
    token_in(path)
}

/// Replaces a file durably. After a power cut it holds the old contents or the new.
pub(crate) fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = &murmuration::link_target(path)?;
    let draft = path.with_added_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    #[cfg(unix)]
    File::open(path.with_file_name("."))?.sync_all()?;
    Ok(())
}

#[cfg(all(test, unix))]
#[test]
fn replacing_a_file_behind_a_link_touches_none_beside_it() {
    let dir = tempfile::tempdir().unwrap();
    let [link, target, other] =
        ["link", "cursors.old", "cursors.new"].map(|it| dir.path().join(it));
    std::os::unix::fs::symlink(&target, &link).unwrap();
    fs::write(&other, "another peer's").unwrap();
    replace(&link, b"its own").unwrap();
    assert_eq!(
        [target, other].map(|it| fs::read_to_string(it).unwrap()),
        ["its own", "another peer's"]
    );
}
