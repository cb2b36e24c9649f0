//! Keeping the same ports open on the home router, by UPnP, since old tickets name them.

use std::net::{IpAddr, SocketAddr, SocketAddrV4};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use super::reach::Reach;
use super::scope::Scope;
use super::upnp::{self, Gateway, Refusal};
use crate::disk::secret_file::{if_present, write_whole};
use crate::{FileError, PeerId, lock, random};

/// The port closes this long after the peer has stopped.
const LEASE: Duration = Duration::from_secs(180);
/// How many ports are tried at random if the router will not give any that is wanted.
const OTHER_PORTS: usize = 8;
/// How many of the ports that it has given out a peer goes on asking for.
const REMEMBERED_PORTS: usize = 4;

/// Asks the router for ports. Its calls block.
pub(crate) struct Forwarder {
    routers: SocketAddrV4,
    /// What the router lists beside this peer's ports.
    label: String,
    /// The outside ports that this peer has given out, the latest first.
    ports: Vec<u16>,
    /// Where a host keeps those, and the ports that it must close itself. Any other peer has relays to fall
    /// back on, so it takes no port that would stay open after it.
    host: Option<(PathBuf, Leases)>,
}

/// The ports that a router keeps open until it is told otherwise. It is `None` once they have been closed.
#[derive(Clone)]
pub(crate) struct Leases(Arc<Mutex<Option<Vec<Lease>>>>);

type Lease = (Gateway, u16);

impl Leases {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Some(Vec::new()))))
    }

    /// Blocks for a second at most for each port.
    pub fn close(&self) {
        lock(&self.0).take().into_iter().flatten().for_each(|(router, port)| router.close(port));
    }
}

impl Forwarder {
    pub fn for_guest() -> Self {
        Self { routers: upnp::ROUTERS, label: "Murmuration".into(), ports: Vec::new(), host: None }
    }

    /// `memory` is the file for its ports. They are only hints, so one that is damaged is passed over.
    pub fn for_host(id: PeerId, memory: PathBuf, leases: Leases) -> Result<Self, FileError> {
        let bytes = if_present(std::fs::read(&memory)).map_err(FileError::at(&memory))?;
        let text = String::from_utf8_lossy(bytes.as_deref().unwrap_or_default());
        let ports = text.split_whitespace().filter_map(|it| it.parse().ok()).filter(|&it| it > 0);
        Ok(Self {
            routers: upnp::ROUTERS,
            label: format!("Murmuration {}", hex::encode(&id.0[..4])),
            ports: ports.take(REMEMBERED_PORTS).collect(),
            host: Some((memory, leases)),
        })
    }

    /// Opens or renews `own`'s port and each that was given out before, or else any other. Returns the address to
    /// give out now.
    pub fn ask(&mut self, own: SocketAddr) -> Result<SocketAddr, Reach> {
        let mut failure = Reach::NoUpnp;
        // A router may list a service for each kind of line that it could have.
        for router in Gateway::find(own.ip(), self.routers) {
            match public_address(&router).and_then(|ip| Ok((ip, self.open(&router, own)?))) {
                Ok(opened) => return Ok(opened.into()),
                Err(Reach::RouterOffline) if failure != Reach::NoUpnp => {}
                Err(reach) => failure = reach,
            }
        }
        Err(failure)
    }

    fn open(&mut self, router: &Gateway, own: SocketAddr) -> Result<u16, Reach> {
        let mut wanted = self.ports.clone();
        wanted.retain(|&port| port != own.port());
        wanted.insert(0, own.port());
        wanted.retain(|&port| self.forward(router, port, own));
        let mut others = (0..OTHER_PORTS).map(|_| u16::from_le_bytes(random()) | 1 << 15);
        let port =
            wanted.first().copied().or_else(|| others.find(|&it| self.forward(router, it, own)));
        port.inspect(|&port| self.remember(port)).ok_or(Reach::RouterRefused)
    }

    fn forward(&self, router: &Gateway, port: u16, own: SocketAddr) -> bool {
        let ask = || match (router.forward(port, own, LEASE, &self.label), &self.host) {
            (Err(Refusal::OnlyPermanent), Some((_, Leases(leases)))) => {
                let mut leases = lock(leases);
                let leases = leases.as_mut().ok_or(Refusal::Other)?;
                router.forward(port, own, Duration::ZERO, &self.label)?;
                leases.retain(|it| it.1 != port);
                leases.push((router.clone(), port));
                Ok(())
            }
            (outcome, _) => outcome,
        };
        match ask() {
            // It still leads to the address that this machine had before.
            Err(Refusal::Taken)
                if self.host.is_some() && router.label_of(port).as_ref() == Some(&self.label) =>
            {
                router.close(port);
                ask().is_ok()
            }
            outcome => outcome.is_ok(),
        }
    }

    fn remember(&mut self, port: u16) {
        if self.ports.first() == Some(&port) {
            return;
        }
        self.ports.retain(|&it| it != port);
        self.ports.insert(0, port);
        self.ports.truncate(REMEMBERED_PORTS);
        let text = String::from_iter(self.ports.iter().map(|port| format!("{port}\n")));
        if let Some((memory, _)) = &self.host
            && let Err(error) = write_whole(memory, text.as_bytes(), true)
        {
            crate::logging::warn!(%error, "cannot note this peer's outside port for its next start");
        }
    }
}

/// A router behind another gives a private address, or none although its line is up.
fn public_address(router: &Gateway) -> Result<IpAddr, Reach> {
    match router.outside_address().and_then(|ip| Some((ip, Scope::of((ip, 1).into())?))) {
        Some((ip, Scope::Public)) => Ok(ip),
        None if !router.is_connected() => Err(Reach::RouterOffline),
        _ => Err(Reach::DoubleNat),
    }
}

#[cfg(test)]
mod tests;
