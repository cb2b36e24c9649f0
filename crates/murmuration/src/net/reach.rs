//! From where a peer can be dialled, as its status says.

use serde::{Deserialize, Serialize};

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
    /// its public name has no address, so the tickets that hold that name do not lead to it
    NameNotFound,
    /// it has a public name, but no router has opened its port, so others can dial it only if that port is forwarded by hand
    NameOnly,
    /// only the local network can dial it, since the router says that it has no connection to the internet
    RouterOffline,
    /// its links fail, since its network refuses packets of full size; raise the MTU of the interface or the VPN to 1,280 or more
    SmallMtu,
}
