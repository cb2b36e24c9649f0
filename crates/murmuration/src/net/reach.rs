//! Becoming reachable from the internet: by a port that the home router opens (UPnP), or by a host name.
//!
//! Other peers use `port_mapping` once members have shown them where they are. A host has no members yet, and
//! needs the same outside port in every run.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::scope::Scope;
use super::upnp::{self, Gateway};
use crate::Options;
use crate::roots::look_up;

/// A port is asked for again this often, which also notices a new public address.
pub(crate) const RENEW_EVERY: Duration = Duration::from_secs(60);
/// The port closes this long after the peer has stopped.
const LEASE: Duration = Duration::from_secs(180);
/// How many ports are tried at random if the router will not give the one that is wanted.
const OTHER_PORTS: usize = 8;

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
                let opened = ask_router(own, port.unwrap_or(own.port())).await;
                *port = opened.map(|it| it.port()).ok().or(*port);
                (Reach::PortOpened, opened)
            }
        };
        opened.map_or_else(|failure| (failure, None), |addr| (success, Some(addr)))
    }
}

/// Asks the router to forward the `wanted` port, which old tickets may name, and else any other.
pub(super) async fn ask_router(own: SocketAddr, wanted: u16) -> Result<SocketAddr, Reach> {
    let ask = move || {
        let router = Gateway::find(own.ip(), upnp::ROUTERS).ok_or(Reach::NoUpnp)?;
        // A router that has no public address says so by giving a private one, or none.
        let is_public = |&ip: &_| Scope::of((ip, wanted).into()) == Some(Scope::Public);
        let public = router.outside_address().filter(is_public).ok_or(Reach::DoubleNat)?;
        let others = (0..OTHER_PORTS).filter_map(|_| Some(getrandom::u32().ok()? as u16 | 1 << 15));
        let mut ports = std::iter::once(wanted).chain(others);
        let port = ports.find(|&port| router.forwards(port, own, LEASE));
        Ok((public, port.ok_or(Reach::RouterRefused)?).into())
    };
    spawn_blocking(ask).await.unwrap_or(Err(Reach::RouterRefused))
}
