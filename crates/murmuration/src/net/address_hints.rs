//! Where a peer was when it last ran.
//!
//! A new contact reaches the roster through the order, which takes a world that can seal. If most
//! of a world restarts at once it cannot, so a peer goes back to its port and its relay if it can.

use std::net::SocketAddr;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::FileError;
use crate::disk::secret_file::{if_present, write_whole};

/// How a peer behind NAT is reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// The home that its contact names.
    pub relay: SocketAddr,
    /// Its public address.
    pub addr: SocketAddr,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressHints {
    /// The port that the socket was bound to.
    pub port: u16,
    /// The address that it had on its own network.
    pub own: SocketAddr,
    /// The addresses in the contacts that its player last gave, since a restart needs none.
    #[serde(default)]
    pub given: Vec<SocketAddr>,
    pub home: Option<Sighting>,
}

impl AddressHints {
    /// It is only a hint, so a file that is missing or damaged is none.
    pub fn load(path: &Path) -> Result<Option<Self>, FileError> {
        let bytes = if_present(std::fs::read(path)).map_err(FileError::at(path))?;
        Ok(bytes.and_then(|bytes| toml::from_str(&String::from_utf8_lossy(&bytes)).ok()))
    }

    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        write_whole(path, toml::to_string(self).expect("they are plain values").as_bytes(), true)
    }
}

#[cfg(test)]
#[test]
fn the_old_hints_are_never_written_over_so_a_crash_leaves_the_old_or_the_new() {
    let dir = tempfile::tempdir().unwrap();
    let [path, old] = ["address", "old"].map(|name| dir.path().join(name));
    let at = |port| AddressHints {
        port,
        own: ([10, 0, 0, 1], port).into(),
        given: Vec::new(),
        home: None,
    };
    at(1).save(&path).unwrap();
    std::fs::hard_link(&path, &old).unwrap();
    at(2).save(&path).unwrap();
    assert_eq!([old, path].map(|it| AddressHints::load(&it).unwrap()), [Some(at(1)), Some(at(2))]);
}
