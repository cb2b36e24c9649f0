//! Where to find a peer.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::types::{ParseError, PeerId};

/// How to reach a peer. Written `KEY@ADDRESS` or `KEY@ADDRESS~RELAY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// The peer's public key, which whoever answers at the address must prove that it holds.
    pub id: PeerId,
    /// The address at which the peer listens.
    pub addr: SocketAddr,
    /// A relay that reaches the peer when `addr` does not.
    pub relay: Option<SocketAddr>,
}

impl Contact {
    /// The port number that is listed in the contact of a peer behind a symmetric NAT, which uses a
    /// different port for each destination. As in WebRTC, the discard port (9) stands for an
    /// unknown one.
    pub const RANDOM_PORTS: u16 = 9;

    /// Whether the peer can be reached without a relay. A peer that names itself as its relay is a relay, so
    /// it can.
    pub(crate) fn can_be_dialled(self) -> bool {
        self.relay.is_none_or(|relay| relay == self.addr)
    }

    /// Whether a link between these two contacts is likely to need a relay for good: both are
    /// behind NAT, and hole punching fails because one router uses random ports.
    pub(crate) fn needs_relay_to(self, other: Self) -> bool {
        [self, other].iter().all(|it| !it.can_be_dialled())
            && [self, other].iter().any(|it| it.addr.port() == Self::RANDOM_PORTS)
    }

    /// A peer whose address is not known. It can be reached only over a connection that is open.
    pub fn unresolved(id: PeerId) -> Self {
        Self { id, addr: ([0; 4], 0).into(), relay: None }
    }
}

impl FromStr for Contact {
    type Err = ParseError;
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let error = || ParseError("a contact like KEY@HOST:PORT, as a peer's status gives it");
        let (id, route) = text.split_once('@').ok_or_else(error)?;
        let (addr, relay) = route.split_once('~').map_or((route, None), |(a, r)| (a, Some(r)));
        Ok(Self {
            id: id.parse().map_err(|_| error())?,
            addr: addr.parse().map_err(|_| error())?,
            relay: relay.map(str::parse).transpose().map_err(|_| error())?,
        })
    }
}

impl fmt::Display for Contact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.id, self.addr)?;
        self.relay.map_or(Ok(()), |relay| write!(f, "~{relay}"))
    }
}
