//! Becoming reachable from the internet: by a port that the home router opens (UPnP), or by a host name.
//!
//! Other peers use `port_mapping` once members have shown them where they are. A host has no members yet, and
//! needs the same outside port in every run, which that library does not let it ask for.

use std::net::SocketAddr;
use std::time::Duration;

use igd_next::{Gateway, PortMappingProtocol, SearchOptions};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::scope::Scope;
use crate::Options;
use crate::roots::look_up;

/// A router answers at once or never, and the peer's start waits this long for it.
const SEARCH: Duration = Duration::from_secs(2);
/// A router that answers the search and then hangs is given up on after this.
const PATIENCE: Duration = Duration::from_secs(5);
/// A port is asked for again this often, which also notices a new public address.
pub(crate) const RENEW_EVERY: Duration = Duration::from_secs(60);
/// The port closes this long after the peer has stopped.
const LEASE_SECONDS: u32 = 180;

/// From where a peer can be dialled. Each variant's comment is also its sentence for people.
#[repr(i32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, displaydoc::Display)]
#[serde(rename_all = "snake_case")]
pub enum Reach {
    /// it has a public address, or was told one, so anyone can dial it unless a firewall is in the way
    Public,
    /// the router has opened its port, so anyone can dial it unless a firewall is in the way
    PortOpened,
    /// only this machine can dial it, since it listens on a loopback address or has no network
    ThisMachine,
    /// it is on a private network, and is no relay or may not ask its router for a port, so others find it through a peer that they can dial
    NotAsked,
    /// only the local network can dial it, since no router answered; turn on UPnP there, or forward its UDP port and tell the peer its public address
    NoUpnp,
    /// only the local network can dial it, since the router would not open a port; forward its UDP port there and tell the peer its public address
    RouterRefused,
    /// only the local network can dial it, since the router is itself behind another, often the provider's; let a friend or a server host
    DoubleNat,
    /// only the local network can dial it, since its public name has no address
    NameNotFound,
}

/// How a peer gets a public address, at its start and from time to time afterwards.
pub(crate) enum Opener {
    Settled(Reach),
    Name(String),
    /// It holds the port that the router gave last time.
    Router(Option<u16>),
}

impl Opener {
    /// `own` is the peer's address on its own network.
    pub fn new(options: &Options, own: SocketAddr) -> Self {
        match Scope::of(own) {
            _ if options.advertise.is_some() => Self::Settled(Reach::Public),
            _ if let Some(name) = &options.public_name => Self::Name(name.clone()),
            Some(Scope::Public) => Self::Settled(Reach::Public),
            Some(Scope::Loopback) | None => Self::Settled(Reach::ThisMachine),
            Some(_)
                if options.relay_bytes_per_s.is_some()
                    && !options.no_port_mapping
                    && own.is_ipv4() =>
            {
                Self::Router(None)
            }
            Some(_) => Self::Settled(Reach::NotAsked),
        }
    }

    /// How things stand, and the address to give out if that is not `own`.
    pub async fn open(&mut self, own: SocketAddr) -> (Reach, Option<SocketAddr>) {
        let (success, opened) = match self {
            Self::Settled(reach) => return (*reach, None),
            Self::Name(name) => {
                let found = look_up((name.clone(), own.port()), own).await;
                (Reach::Public, found.ok_or(Reach::NameNotFound))
            }
            Self::Router(port) => {
                let wanted = port.unwrap_or(own.port());
                let asking = spawn_blocking(move || ask_router(own, wanted));
                let answer = tokio::time::timeout(PATIENCE, asking).await;
                let opened = answer.ok().and_then(Result::ok).unwrap_or(Err(Reach::RouterRefused));
                *port = opened.map(|it| it.port()).ok().or(*port);
                (Reach::PortOpened, opened)
            }
        };
        opened.map_or_else(|failure| (failure, None), |addr| (success, Some(addr)))
    }
}

fn ask_router(own: SocketAddr, wanted: u16) -> Result<SocketAddr, Reach> {
    let search = SearchOptions {
        bind_addr: (own.ip(), 0).into(),
        timeout: Some(SEARCH),
        single_search_timeout: Some(SEARCH),
        ..SearchOptions::default()
    };
    let router = igd_next::search_gateway(search).map_err(|_| Reach::NoUpnp)?;
    // A router that has no public address says so by giving a private one, or none.
    let public = router.get_external_ip().ok();
    let public = public.filter(|&ip| Scope::of((ip, wanted).into()) == Some(Scope::Public));
    Ok((public.ok_or(Reach::DoubleNat)?, map(&router, own, wanted).ok_or(Reach::RouterRefused)?)
        .into())
}

/// Asks for the port that old tickets name, and else for any.
fn map(router: &Gateway, own: SocketAddr, wanted: u16) -> Option<u16> {
    let (udp, name) = (PortMappingProtocol::UDP, "Murmuration");
    match router.add_port(udp, wanted, own, LEASE_SECONDS, name) {
        Ok(()) => Some(wanted),
        Err(_) => router.add_any_port(udp, own, LEASE_SECONDS, name).ok(),
    }
}
