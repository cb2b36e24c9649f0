//! Becoming reachable from the internet: by a port that the home router opens (UPnP), or by a host name.
//!
//! Other peers use `port_mapping` once members have shown them where they are. A host has no members yet, and
//! needs the same outside port in every run.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::task::spawn_blocking;

use crate::net::forwarder::Forwarder;
use crate::net::reach::Reach;
use crate::net::scope::Scope;
use crate::world::contact::look_up;
use crate::{Options, lock};

/// A port is asked for again this often, which also notices a new public address.
pub(crate) const RENEW_EVERY: Duration = Duration::from_secs(60);

/// How a peer gets a public address, at its start and from time to time afterwards.
pub(crate) struct Opener {
    /// Whether it was told the address to give out.
    pub is_told: bool,
    pub name: Option<String>,
    /// Present if others are to dial this peer, and it may ask its router for that.
    pub forwarder: Option<Arc<Mutex<Forwarder>>>,
}

impl Opener {
    pub fn new(options: &Options, forwarder: Forwarder) -> Self {
        let is_dialled = options.relay_bytes_per_s.is_some() || options.public_name.is_some();
        Self {
            is_told: options.advertise.is_some(),
            name: options.public_name.clone(),
            forwarder: (is_dialled && !options.no_port_mapping).then(|| Arc::new(forwarder.into())),
        }
    }

    /// For a gateway's UDP port, which clients must always be able to dial.
    pub fn for_gateway(options: &Options, forwarder: Forwarder) -> Self {
        Self {
            is_told: options.advertise.is_some() || options.gateway_address.is_some(),
            name: None,
            forwarder: (!options.no_port_mapping).then(|| Arc::new(forwarder.into())),
        }
    }

    /// Whether there is anything to ask again while the peer's own address stays the same.
    pub fn has_work(&self) -> bool {
        !self.is_told && (self.name.is_some() || self.forwarder.is_some())
    }

    /// How things stand for a peer at `own` on its own network, and the address to give out if that is another.
    pub async fn open(&self, own: SocketAddr) -> (Reach, Option<SocketAddr>) {
        let (reach, opened) = match (Scope::of(own), self.forwarder.clone()) {
            _ if self.is_told => return (Reach::Public, None),
            (Some(Scope::Public), _) => (Reach::Public, None),
            (Some(Scope::Loopback) | None, _) => (Reach::ThisMachine, None),
            (_, Some(forwarder)) if own.is_ipv4() => {
                let opened = spawn_blocking(move || lock(&forwarder).ask(own)).await;
                let opened = opened.unwrap_or(Err(Reach::RouterRefused));
                (opened.err().unwrap_or(Reach::PortOpened), opened.ok())
            }
            _ => (Reach::NotAsked, None),
        };
        let Some(name) = self.name.clone() else { return (reach, opened) };
        let known = opened.unwrap_or(own);
        let named = look_up((name, known.port()), own).await;
        let named = named.into_iter().min_by_key(|&it| it != known);
        let Some(named) = named else { return (Reach::NameNotFound, opened) };
        // This machine or its router may know the name by an address that is of no use outside.
        let named = Some(named).filter(|it| Scope::of(*it) >= Scope::of(known)).or(opened);
        match reach {
            Reach::NoUpnp | Reach::RouterRefused => (Reach::NameOnly, named),
            // Whoever forbids asking the router has seen to the port.
            Reach::NotAsked => (Reach::Public, named),
            reach => (reach, named),
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_public_host_does_not_give_out_the_loopback_address_that_it_has_for_its_name() {
    let opener = Opener { is_told: false, name: Some("localhost".into()), forwarder: None };
    assert_eq!(opener.open("192.0.2.1:7700".parse().unwrap()).await, (Reach::Public, None));
}
