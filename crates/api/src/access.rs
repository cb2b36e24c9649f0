//! Where the API listens, and which web pages may call it.

use std::net::{Ipv4Addr, SocketAddr};
use std::str::FromStr;

use axum::http::HeaderValue;

/// Where the API listens, and which web pages may call it. Every caller needs a token besides.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Access {
    /// The TCP address. Port 0 picks a free one, which is written to `addresses.json` in the data directory.
    /// On any address but loopback the token travels unencrypted.
    pub address: SocketAddr,
    /// The host names to answer to, besides IP addresses and `localhost`.
    pub hosts: Vec<String>,
    /// The [origins](origin) of the pages that may call it, besides its own.
    pub origins: Vec<HeaderValue>,
}

impl Access {
    /// At this address, for no other site's pages.
    pub fn at(address: SocketAddr) -> Self {
        Self { address, hosts: Vec::new(), origins: Vec::new() }
    }
}

/// A free port on loopback.
impl Default for Access {
    fn default() -> Self {
        Self::at((Ipv4Addr::LOCALHOST, 0).into())
    }
}

/// An address, or a port on loopback.
impl FromStr for Access {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let port = text.trim().strip_prefix("localhost:").unwrap_or(text.trim()).parse::<u16>();
        let address =
            port.map(|it| (Ipv4Addr::LOCALHOST, it).into()).or_else(|_| text.trim().parse());
        address.map(Self::at).map_err(|_| "expected a port, or an address such as 127.0.0.1:7701")
    }
}

/// Reads an origin. Browsers send one as scheme and host alone, so anything else would never match.
pub fn origin(text: &str) -> Result<HeaderValue, &'static str> {
    const EXPECTED: &str = "expected SCHEME://HOST[:PORT], with no path or wildcard";
    match text.split_once("://") {
        Some((_, host)) if !host.contains(['/', '*']) => text.parse().map_err(|_| EXPECTED),
        _ => Err(EXPECTED),
    }
}
