//! Working out this peer's public address from what others see.
//!
//! Whoever answers a knock says where it came from. Any one of them may lie, so an address is
//! believed only if most of the peer's working connections give it, with at least two votes. A
//! contact that the player gave has two votes, so that a world of two works.

use std::collections::HashSet;
use std::net::SocketAddr;

use murmuration_core::{Contact, PeerId};

use super::scope::{Scope, host};

const LEAST_VOTES: usize = 2;
/// It takes this many different ports to show a router with random ones, since one may be a lie.
const LEAST_PORTS: usize = 3;

/// The far end of a direct connection that works.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Observer {
    /// The key that it has proved to hold.
    pub key: PeerId,
    /// Its own address.
    pub at: SocketAddr,
    /// What it answered our knock with. `None` if it dialled us, which shows that our contact
    /// works, and so counts against any change.
    pub sees_us_at: Option<SocketAddr>,
}

/// The address that the observers agree on, if they do. `believed` is the last that they agreed on.
pub fn agreed_address(
    own: SocketAddr,
    believed: Option<SocketAddr>,
    given: &[SocketAddr],
    mut observers: Vec<Observer>,
) -> Option<SocketAddr> {
    // A peer on the same machine, or on the other version of IP, cannot tell where `own` is seen.
    let can_tell = |addr: SocketAddr| {
        addr.is_ipv4() == own.is_ipv4()
            && Scope::of(addr).is_some()
            && Scope::of(addr) >= Scope::of(own)
    };
    observers.retain(|it| it.at.is_ipv4() == own.is_ipv4() && it.sees_us_at.is_none_or(can_tell));
    let is_public = |it: &Observer| Scope::of(it.at) == Some(Scope::Public);
    let weight = |it: &Observer| if given.contains(&it.at) { LEAST_VOTES } else { 1 };

    // Each key votes once, and so does each machine but this peer's own, since keys cost nothing.
    observers.sort_unstable_by_key(|it| (it.sees_us_at.is_none(), !given.contains(&it.at), *it));
    let (mut keys, mut hosts) = (HashSet::new(), HashSet::new());
    observers.retain(|it| {
        keys.insert(it.key) && (it.at.ip().is_loopback() || hosts.insert(host(it.at)))
    });
    let votes = |observers: &[Observer], agrees: &dyn Fn(&Observer) -> bool| -> usize {
        observers.iter().filter(|it| agrees(it)).map(weight).sum()
    };
    // Peers on the home's own network see no router, so those outside it decide if they are enough.
    if votes(&observers, &|it| is_public(it) && it.sees_us_at.is_some()) >= LEAST_VOTES {
        observers.retain(is_public);
    }

    let needed = LEAST_VOTES.max(votes(&observers, &|_| true) / 2 + 1);
    let winner = |same: fn(SocketAddr, SocketAddr) -> bool| {
        observers.iter().filter_map(|it| it.sees_us_at).find(|&addr| {
            votes(&observers, &|it| it.sees_us_at.is_some_and(|seen| same(seen, addr))) >= needed
        })
    };
    // A router with random ports shows each observer another port, and none is any use to others.
    winner(|a, b| a == b).or_else(|| {
        let ip = winner(|a, b| a.ip() == b.ip())?.ip();
        let seen = observers.iter().filter_map(|it| it.sees_us_at).filter(|it| it.ip() == ip);
        let ports = seen.clone().collect::<HashSet<_>>().len();
        if ports >= LEAST_PORTS && 2 * ports > seen.count() {
            return Some((ip, Contact::RANDOM_PORTS).into());
        }
        Some(believed.filter(|old| old.ip() == ip).unwrap_or((ip, own.port()).into()))
    })
}
