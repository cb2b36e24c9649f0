//! Where a gateway listens.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const MAX_BYTES: usize = 200;
const PROXIED: &str = "wss://";

/// Where a gateway listens.
///
/// `HOST:PORT` stands for WebTransport on that UDP port and a plain WebSocket on that TCP port.
/// `wss://HOST[:PORT][/PATH]` stands for a proxy that ends TLS and passes the WebSocket on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(String);

/// Text that is no gateway's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a gateway's address like HOST:PORT, [IPV6]:PORT or wss://HOST/PATH")]
pub struct BadAddress;

impl Address {
    /// The URL of its WebTransport, unless it is behind a proxy.
    pub fn web_transport(&self) -> Option<String> {
        (!self.0.starts_with(PROXIED)).then(|| format!("https://{}/", self.0))
    }

    /// The URL of its WebSocket.
    pub fn web_socket(&self) -> String {
        if self.0.starts_with(PROXIED) { self.0.clone() } else { format!("ws://{}/", self.0) }
    }

    /// Whether a gateway here may send a client there. A stranger must not aim it at its own machine or network.
    pub(crate) fn may_refer_to(&self, other: &Self) -> bool {
        other.reach() >= self.reach()
    }

    /// 0 for one machine, 1 for a private network, and 2 for the internet.
    fn reach(&self) -> u8 {
        let host = parts(&self.0).map_or("", |it| it.0).trim_end_matches('.');
        match ip(host) {
            Some(ip) if ip.is_loopback() || ip.is_unspecified() => 0,
            Some(IpAddr::V4(ip)) if ip.is_private() || ip.is_link_local() => 1,
            Some(IpAddr::V6(ip)) if ip.is_unique_local() || ip.is_unicast_link_local() => 1,
            None if host.rsplit('.').next() == Some("localhost") => 0,
            None if !host.contains('.') || host.ends_with(".local") => 1,
            _ => 2,
        }
    }
}

fn ip(host: &str) -> Option<IpAddr> {
    format!("{host}:1").parse::<SocketAddr>().ok().map(|it| it.ip().to_canonical())
}

/// The host and the path, if the rest is well formed.
fn parts(text: &str) -> Option<(&str, &str)> {
    let proxied = text.strip_prefix(PROXIED).map(|it| it.split_once('/').unwrap_or((it, "")));
    let (authority, path) = proxied.unwrap_or((text, ""));
    match authority.rsplit_once(':').filter(|_| !authority.ends_with(']')) {
        Some((host, port)) => {
            let is_port = !port.starts_with('+') && port.parse::<u16>().is_ok_and(|it| it > 0);
            is_port.then_some((host, path))
        }
        None => proxied,
    }
}

impl FromStr for Address {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        let text = text.trim();
        let (host, path) = parts(text).ok_or(BadAddress)?;
        let is_plain = |part: &str, marks: &str| {
            part.chars().all(|it| it.is_ascii_alphanumeric() || marks.contains(it))
        };
        // Browsers read a name whose last label is a number as an IP address.
        let last_label = host.trim_end_matches('.').rsplit('.').next().unwrap_or_default();
        let is_name = is_plain(host, ".-") && last_label.starts_with(char::is_alphabetic);
        let is_sound =
            (is_name || ip(host).is_some()) && is_plain(path, "/.-_") && text.len() <= MAX_BYTES;
        is_sound.then(|| Self(text.replacen(host, &host.to_ascii_lowercase(), 1))).ok_or(BadAddress)
    }
}

impl TryFrom<String> for Address {
    type Error = BadAddress;

    fn try_from(text: String) -> Result<Self, BadAddress> {
        text.parse()
    }
}

impl From<SocketAddr> for Address {
    fn from(addr: SocketAddr) -> Self {
        Self(SocketAddr::new(addr.ip().to_canonical(), addr.port()).to_string())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_host_with_a_port_or_a_secure_websocket_is_an_address() {
        for good in ["a.example:1", "[::1]:7", "wss://a.example", "wss://[::1]", "wss://a:8/b/c"] {
            assert_eq!(good.parse::<Address>().unwrap().to_string(), good);
        }
        for bad in ["", "a", "a:0", "a:1/b", "::1:7", "ws://a:1", "a@b:1", "0x7f.1:1", "wss://a/?"]
        {
            assert_eq!(bad.parse::<Address>(), Err(BadAddress), "{bad}");
        }
    }

    #[test]
    fn a_gateway_on_the_internet_cannot_refer_to_a_private_address() {
        let at = |text: &str| text.parse::<Address>().unwrap();
        for near in ["127.0.0.1:1", "[::ffff:10.0.0.1]:1", "wss://LocalHost./a", "printer:9"] {
            assert!(!at("203.0.113.1:1").may_refer_to(&at(near)), "{near}");
            assert!(at("127.0.0.1:2").may_refer_to(&at(near)));
        }
        assert!(at("203.0.113.1:1").may_refer_to(&at("a.example:1")));
    }
}
