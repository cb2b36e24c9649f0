//! Where a peer was when it last ran.
//!
//! A new contact reaches the roster through the order, which takes a world that can seal. If most
//! of a world restarts at once it cannot, so a peer goes back to its port and its relay if it can.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::Path;

use serde::{Deserialize, Serialize};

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
    pub fn load(path: &Path) -> Option<Self> {
        toml::from_str(&std::fs::read_to_string(path).ok()?).ok()
    }

    pub fn save(&self, path: &Path) -> io::Result<()> {
        let mut file = std::fs::File::create(path)?;
        file.write_all(toml::to_string(self).map_err(io::Error::other)?.as_bytes())?;
        file.sync_data()
    }
}
