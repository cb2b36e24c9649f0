//! Where to find a peer.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::types::codec::ParseError;
use crate::types::key::PeerId;

/// How to reach a peer. Written `KEY@ADDRESS` or `KEY@ADDRESS~RELAY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// The key that must answer.
    pub id: PeerId,
    /// Where it listens.
    pub addr: SocketAddr,
    /// A relay that reaches it when `addr` does not.
    pub relay: Option<SocketAddr>,
}

impl Contact {
    /// The port in the contact of a peer whose router shows each far end another. As in WebRTC, the
    /// discard port stands for one that is not known.
    pub const RANDOM_PORTS: u16 = 9;

    /// Whether it needs no relay. A peer that names itself is one.
    #[doc(hidden)]
    pub fn can_be_dialled(self) -> bool {
        self.relay.is_none_or(|relay| relay == self.addr)
    }

    /// Whether a link between the two is likely to stay on a relay: both are behind NAT, and no
    /// hole can be punched, because a router has random ports.
    #[doc(hidden)]
    pub fn needs_relay_to(self, other: Self) -> bool {
        [self, other].iter().all(|it| !it.can_be_dialled())
            && [self, other].iter().any(|it| it.addr.port() == Self::RANDOM_PORTS)
    }

    /// Whether another can have a direct path to this one, but only if this one dials it.
    #[doc(hidden)]
    pub fn must_dial(self, other: Self) -> bool {
        !self.can_be_dialled() && !self.needs_relay_to(other)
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
