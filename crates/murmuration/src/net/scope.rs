//! What kind of network an address belongs to.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

/// How far an address keeps its meaning, narrowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    Loopback,
    LinkLocal,
    /// RFC 1918, a carrier's shared range (RFC 6598), or IPv6's local ranges.
    Private,
    Public,
}

impl Scope {
    /// `None` if no peer can be there: port 0, or an unspecified, multicast or reserved address.
    pub fn of(addr: SocketAddr) -> Option<Self> {
        match addr.ip().to_canonical() {
            _ if addr.port() == 0 => None,
            ip if ip.is_loopback() => Some(Self::Loopback),
            IpAddr::V4(ip) => match ip.octets() {
                [0 | 224.., ..] => None,
                [169, 254, ..] => Some(Self::LinkLocal),
                [10, ..] | [172, 16..32, ..] | [192, 168, ..] => Some(Self::Private),
                [100, 64..128, ..] | [198, 18..20, ..] | [192, 0, 0, _] => Some(Self::Private),
                _ => Some(Self::Public),
            },
            IpAddr::V6(ip) => match ip.segments()[0] {
                0x2000..0x4000 => Some(Self::Public),
                0xfe80..0xfec0 => Some(Self::LinkLocal),
                0xfc00..0xfe00 | 0xfec0..0xff00 => Some(Self::Private),
                _ => None,
            },
        }
    }
}

/// The part of an address that one subscriber cannot vary. A home may have a whole IPv6 /56.
pub fn host(addr: SocketAddr) -> IpAddr {
    match addr.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 72 << 72).into(),
        ip => ip,
    }
}
