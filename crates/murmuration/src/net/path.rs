//! Who is at the far end of a link, and how packets get there.

use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;
use murmuration_core::PeerId;

use super::scope;

/// The first bytes of a key: how relays name their clients. A false match only misroutes packets,
/// and forging one takes 2⁶⁴ keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Tag(pub [u8; 8]);

impl From<PeerId> for Tag {
    fn from(id: PeerId) -> Self {
        Self(std::array::from_fn(|at| id.0[at]))
    }
}

/// Who is at the far end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Far {
    /// A peer that the core talks to.
    Peer(PeerId),
    /// The member that relays at this address, whatever its key.
    Relay(SocketAddr),
    /// A member that uses us as a relay.
    Client(Tag),
}

/// The way that a connection's packets go. It never changes: a new way is a new connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Path {
    Direct(SocketAddr),
    Relayed { relay: SocketAddr, peer: Tag },
}

/// The machine at the end of a path: a subscriber's address, or one client of the relay there.
pub(super) type Host = (IpAddr, Option<Tag>);

impl Path {
    /// Where its packets go first.
    pub fn first_hop(self) -> SocketAddr {
        let (Self::Direct(addr) | Self::Relayed { relay: addr, .. }) = self;
        addr
    }

    pub fn is_relayed(self) -> bool {
        matches!(self, Self::Relayed { .. })
    }

    pub fn host(self) -> Host {
        let client = if let Self::Relayed { peer, .. } = self { Some(peer) } else { None };
        (scope::host(self.first_hop()), client)
    }
}

/// A packet to send.
pub(super) struct Packet {
    pub path: Path,
    /// Which of this machine's addresses the far end expects it from.
    pub source: Option<IpAddr>,
    pub bytes: Bytes,
}
