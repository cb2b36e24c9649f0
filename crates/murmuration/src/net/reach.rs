//! Becoming reachable from the internet at the start: by a port that the home router opens, or by a host name.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::port_mapping::PortRequest;
use super::scope::Scope;
use crate::Options;
use crate::roots::look_up;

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
    Router(PortRequest),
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
                Self::Router(PortRequest::new(own))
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
            Self::Router(request) => (Reach::PortOpened, request.ask().await),
        };
        opened.map_or_else(|failure| (failure, None), |addr| (success, Some(addr)))
    }
}
