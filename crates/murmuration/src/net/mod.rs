//! The real transport: QUIC datagrams on one UDP socket. It contacts members and nobody else.
//!
//! | Module | Its job |
//! |---|---|
//! | `credentials` | Who gets a connection: a pass in the first packet, a badge in the handshake |
//! | `certificate_check` | The owner's certificates, where a world requires them |
//! | `quic`, `connection` | One QUIC connection, driven so that acknowledgements ride on data |
//! | `links` | Which connection carries whose datagrams, and when to dial |
//! | `relay`, `homes` | Carrying packets for members behind NAT, and being such a member |
//! | `router` | All of those together, without I/O |
//! | `socket`, `inbox`, `address_hints` | The socket and the timer, when to read, and what a restart remembers |
//!
//! A peer behind NAT stays connected to two relays, learns its public address from them, and names
//! one in its contact. Whoever dials it tries that address and the relay at once. Since both ends
//! of a link dial, their first packets open both routers, and the direct connection takes over.
//! Where they cannot, the link stays on the relay, which sees only encrypted QUIC packets.

mod address_hints;
mod certificate_check;
mod connection;
mod credentials;
mod homes;
mod inbox;
mod links;
mod quic;
mod relay;
mod router;
mod socket;
#[cfg(test)]
mod tests;

use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;
use murmuration_core::PeerId;

#[cfg(feature = "lab")]
pub use self::router::Router;
pub(crate) use self::socket::Socket;

/// The first bytes of a key: how relays name their clients. A false match only misroutes packets,
/// and forging one takes 2⁶⁴ keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Tag([u8; 8]);

impl From<PeerId> for Tag {
    fn from(id: PeerId) -> Self {
        Self(std::array::from_fn(|at| id.0[at]))
    }
}

/// Who is at the far end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Far {
    /// A peer that the core talks to.
    Peer(PeerId),
    /// The member that relays at this address, whatever its key.
    Relay(SocketAddr),
    /// A member that uses us as a relay.
    Client(Tag),
}

/// The way that a connection's packets go. It never changes: a new way is a new connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Path {
    Direct(SocketAddr),
    Relayed { relay: SocketAddr, peer: Tag },
}

/// A QUIC packet to send.
struct Packet {
    path: Path,
    /// Which of this machine's addresses the far end expects it from.
    source: Option<IpAddr>,
    bytes: Bytes,
}
