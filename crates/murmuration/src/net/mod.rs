//! The real transport: encrypted datagrams on one UDP socket. It contacts only members and its own router.
//!
//! | Module | Its job |
//! |---|---|
//! | `knock`, `backoff`, `scope` | The small exchange before a dial, how often, and at which addresses |
//! | `credentials` | Proof of the invite: a code in the knock, a badge in the handshake |
//! | `certificate_check`, `shared` | The owner's certificates, where a world requires them |
//! | `quic`, `channel`, `connection` | One connection: a QUIC handshake, and datagrams under its keys |
//! | `path`, `links` | Which connection carries whose datagrams, and when to dial |
//! | `relay`, `halves`, `homes` | Carrying packets for members behind NAT, and being such a member |
//! | `witnesses` | This peer's public address, by the word of most of its connections |
//! | `reach`, `opener`, `port_mapping`, `forwarder`, `upnp` | Asking the home router to forward a port |
//! | `detour` | A fresh port, for a host whose router sends the usual one astray |
//! | `router` | All of those together, without I/O |
//! | `socket`, `inbox`, `address_hints` | The socket and the timer, when to read, and what a restart remembers |
//!
//! A peer behind NAT stays connected to two relays, and names one in its contact. Whoever dials it
//! knocks at its public address and through the relay at once. Since both ends of a link knock,
//! their knocks open both routers, and the direct connection takes over.
//! Where they cannot, they try IPv6 if both have it. Otherwise the link stays on the relay, which
//! sees only encrypted QUIC packets.

mod address_hints;
mod backoff;
mod certificate_check;
mod channel;
mod connection;
mod credentials;
mod detour;
pub(crate) mod forwarder;
mod halves;
pub(crate) mod homes;
mod inbox;
mod knock;
pub(crate) mod lan;
mod links;
pub(crate) mod opener;
mod path;
mod port_mapping;
mod quic;
pub(crate) mod reach;
mod relay;
mod router;
mod scope;
pub(crate) mod shared;
mod socket;
#[cfg(test)]
mod tests;
mod upnp;
mod witnesses;

pub(crate) use self::credentials::own_version;
pub(crate) use self::socket::{CHECK_ADDRESS_EVERY, Locator, Socket};
#[cfg(feature = "lab")]
pub use self::{
    address_hints::Sighting,
    backoff::{Backoff, Target},
    homes::Homes,
    knock::KNOCK_BYTES,
    router::Router,
    witnesses::Witness,
};
