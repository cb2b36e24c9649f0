//! Who gives way when a gateway is full. Keys cost nothing, so its room is shared equally among networks.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};

/// What limits by address go by: an IPv4 address, or the first 64 bits of an IPv6 one. The machine itself has none.
pub fn source_of(addr: IpAddr) -> Option<IpAddr> {
    Some(addr.to_canonical()).filter(|it| !it.is_loopback()).map(|it| shorten(it, 64))
}

fn shorten(addr: IpAddr, bits: u32) -> IpAddr {
    let IpAddr::V6(addr) = addr else { return addr };
    Ipv6Addr::from_bits(addr.to_bits() & !(u128::MAX >> bits)).into()
}

/// The holder that must go to make room for a newcomer from this source, if any.
///
/// The `holders` come oldest first, with their sources and what each takes, and include the newcomer. It is the newest
/// of the network that has most, if that keeps as much as the newcomer's then has. So no two networks take turns.
pub fn who_yields<T>(
    holders: impl Iterator<Item = (T, Option<IpAddr>, f64)>,
    newcomer: Option<IpAddr>,
) -> Option<T> {
    // One subscriber may be given all IPv6 addresses that share 48 bits.
    let network = |source: Option<IpAddr>| source.map(|it| shorten(it, 48));
    let mut networks = BTreeMap::<_, (f64, f64, T)>::new();
    for (holder, source, takes) in holders {
        let before = networks.get(&network(source)).map_or(0.0, |it| it.1);
        networks.insert(network(source), (before, before + takes, holder));
    }
    let (_, own, _) = networks.remove(&network(newcomer))?;
    // A proxy on the gateway's machine stands for many players, and limits them itself.
    networks.remove(&None);
    let (kept, _, newest) = networks.into_values().max_by(|a, b| a.0.total_cmp(&b.0))?;
    (kept >= own).then_some(newest)
}
