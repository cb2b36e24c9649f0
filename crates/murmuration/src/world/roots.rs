//! Contacts with host names, and keeping the core's roots up to date while the peer runs.
//!
//! The core takes only addresses, so a task beside the driver looks the names up. A false answer from
//! the name service can only make a contact unreachable, since the peer that answers must have its key.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use murmuration_core::Roots;
use tokio::sync::mpsc::WeakUnboundedSender;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::order::Order;
use crate::world::contact::Name;
use crate::world::new_roots::NewRoots;
use crate::{Node, PeerId};

/// How often names are looked up again, and how often while one has no address or the peer is not live.
const REFRESH: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_secs(3);

impl Node {
    /// Gives the peer a checkpoint or other contacts while it runs. A peer that lacks a root of trust
    /// says so in its [`Status`](crate::Status), and goes on once it has one.
    pub fn set_roots(&self, new: NewRoots) {
        self.roots.send_modify(|old| {
            if new.trust.is_some() {
                (old.trust, old.mark, old.expired) = (new.trust, new.mark, new.expired);
            }
            old.join = new.join.or(old.join.take());
            old.lasting_contacts = new.lasting_contacts.or(old.lasting_contacts.take());
        });
    }
}

/// Sends the driver the roots whenever they or their addresses change. It ends with the last handle.
/// A name keeps its last address while lookups fail, and a slow one delays no other.
/// The addresses of one name take turns while this peer is not live and has no link to that contact.
/// `sent` is what the core was started with. A handle may have changed that before this first runs.
pub(crate) async fn keep_resolved<F: Future<Output = Vec<SocketAddr>> + Send + 'static>(
    (mut wanted, mut sent): (watch::Receiver<NewRoots>, Roots),
    orders: WeakUnboundedSender<Order>,
    (is_live, is_linked): (impl Fn() -> bool, impl Fn(PeerId) -> bool),
    look_up: impl Fn(Name) -> F,
) {
    let (mut addresses, mut lookups) = (HashMap::new(), JoinSet::new());
    let (mut under_way, mut due, mut stale) = (HashMap::new(), Instant::now(), Instant::now());
    let mut answers = HashMap::<Name, Vec<SocketAddr>>::new();
    loop {
        let given = wanted.borrow().clone();
        let (roots, names) = (given.resolved(&addresses), given.names());
        if roots != sent {
            sent = roots.clone();
            let mut found = Vec::new();
            for (name, all) in &answers {
                found
                    .extend(given.keys_at(name).flat_map(|id| all.iter().map(move |it| (id, *it))));
            }
            if orders.upgrade().is_none_or(|it| it.send(Order::SetRoots(roots, found)).is_err()) {
                return;
            }
        }
        tokio::select! {
            changed = wanted.changed() => match changed {
                Ok(()) => (due, stale) = (Instant::now(), Instant::now()),
                Err(_) => return,
            },
            Some(Ok((task, found))) = lookups.join_next_with_id() => {
                let Some(name) = under_way.remove(&task) else { continue };
                let stays = is_live() || given.keys_at(&name).any(&is_linked);
                answers.insert(name.clone(), Vec::clone(&found));
                let next = choose(found, addresses.get(&name).copied(), stays);
                addresses.extend(next.map(|addr| (name, addr)));
            }
            () = sleep_until(due), if !names.is_empty() => {
                addresses.retain(|name, _| names.contains(name));
                answers.retain(|name, _| names.contains(name));
                let is_complete = names.iter().all(|name| addresses.contains_key(name));
                let now = Instant::now();
                due = now + RETRY;
                if now < stale && is_complete && is_live() {
                    continue;
                }
                stale = now + REFRESH;
                for name in names {
                    if under_way.values().all(|other| *other != name) {
                        under_way.insert(lookups.spawn(look_up(name.clone())).id(), name);
                    }
                }
            }
        }
    }
}

/// The address to use after the `last`. The turns do not go by the order of the answer, which may differ each time.
fn choose(found: Vec<SocketAddr>, last: Option<SocketAddr>, stays: bool) -> Option<SocketAddr> {
    match last.filter(|last| found.contains(last)) {
        None => found.first().copied(),
        Some(last) if stays => Some(last),
        Some(last) => found.into_iter().min_by_key(|&it| (it <= last, it)),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering};

    use super::*;
    use crate::world::contact::{NamedContact, usable};

    #[test]
    fn a_contact_has_an_address_or_a_host_name() {
        let key = PeerId([7; 32]);
        for place in ["10.0.0.1:7700", "[::1]:7700", "10.0.0.1:1~10.0.0.2:2", "a.example:7700"] {
            let text = format!("{key}@{place}");
            assert_eq!(text.parse::<NamedContact>().unwrap().to_string(), text);
        }
        for place in ["a.example", "10.0.0.300:7700", ":7700", "a b:1", "a.example:1~10.0.0.2:2"] {
            assert!(format!("{key}@{place}").parse::<NamedContact>().is_err(), "{place}");
        }
    }

    #[test]
    fn a_socket_on_every_interface_can_use_a_name_that_has_only_ipv6() {
        let [six, four, any, one] = ["[2001:db8::1]:1", "192.0.2.1:1", "0.0.0.0:1", "10.0.0.1:1"]
            .map(|it| it.parse().unwrap());
        assert_eq!([any, one].map(|it| usable([six].into_iter(), it)), [vec![six], vec![]]);
        assert_eq!(usable([six, four].into_iter(), any), [four, six]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_name_is_followed_to_a_new_address_and_sooner_by_a_peer_that_is_not_live() {
        for (is_live, pause) in [(true, REFRESH), (false, RETRY)] {
            let named = format!("{}@a.example:7700", PeerId([7; 32])).parse().unwrap();
            let given = NewRoots { lasting_contacts: Some(vec![named]), ..NewRoots::default() };
            let first = given.resolved(&HashMap::new());
            let ((_given, wanted), (orders, mut sent)) =
                (watch::channel(given), tokio::sync::mpsc::unbounded_channel());
            // The second lookup fails, and each other one finds another port.
            let lookups = AtomicU16::new(1);
            let look_up = move |_| {
                let port = lookups.fetch_add(1, Ordering::Relaxed);
                std::future::ready(Vec::from_iter(
                    (port != 2).then_some(([10, 0, 0, 1], port).into()),
                ))
            };
            tokio::spawn(keep_resolved(
                (wanted, first),
                orders.downgrade(),
                (move || is_live, |_| false),
                look_up,
            ));
            let start = Instant::now();
            for (port, after) in [(1, Duration::ZERO), (3, 2 * pause)] {
                let Some(Order::SetRoots(roots, _)) = sent.recv().await else { panic!("no roots") };
                assert_eq!((roots.lasting_contacts[0].addr.port(), start.elapsed()), (port, after));
            }
        }
    }

    /// The hosts that a name with three addresses is given in 11 s. Each answer has them in another order.
    async fn turns(is_live: bool, is_linked: bool) -> Vec<u8> {
        let key = PeerId([7; 32]);
        let named = format!("{key}@a.example:7700").parse().unwrap();
        let given = NewRoots { join: Some(vec![named]), ..NewRoots::default() };
        let first = given.resolved(&HashMap::new());
        let ((given, wanted), (orders, mut sent)) =
            (watch::channel(given), tokio::sync::mpsc::unbounded_channel());
        let lookups = AtomicU16::new(0);
        let look_up = move |_| {
            let mut hosts = [2, 1, 3];
            hosts.rotate_right(usize::from(lookups.fetch_add(1, Ordering::Relaxed)) % 2);
            std::future::ready(hosts.map(|it| ([10, 0, 0, it], 7700).into()).to_vec())
        };
        let state = (move || is_live, move |id| is_linked && id == key);
        tokio::spawn(keep_resolved((wanted, first), orders.downgrade(), state, look_up));
        tokio::time::sleep(Duration::from_secs(10)).await;
        // This has a live peer look the name up again too.
        given.send_modify(|_| {});
        tokio::time::sleep(Duration::from_secs(1)).await;
        let host = |order| match order {
            // No refusal may be believed before each address has had its turn.
            Order::SetRoots(roots, found) if found.len() == 3 => match roots.contacts[0].addr {
                SocketAddr::V4(addr) => addr.ip().octets()[3],
                SocketAddr::V6(_) => 0,
            },
            _ => 0,
        };
        std::iter::from_fn(|| sent.try_recv().ok()).map(host).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn the_addresses_of_a_name_take_turns_until_its_peer_is_reached() {
        assert_eq!(turns(false, false).await, [2, 3, 1, 2, 3]);
        assert_eq!([turns(false, true).await, turns(true, false).await], [[2], [2]]);
    }
}
