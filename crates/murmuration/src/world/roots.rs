//! Contacts with host names, and keeping the core's roots up to date while the peer runs.
//!
//! The core takes only addresses, so a task beside the driver looks the names up. A false answer from
//! the name service can only make a contact unreachable, since the peer that answers must have its key.

use std::collections::HashMap;
use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;
use std::time::Duration;

use murmuration_core::Roots;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::WeakUnboundedSender;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::driver::Order;
use crate::{CheckpointId, Contact, Node, Options, ParseError, PeerId};

/// How often names are looked up again, and how often while one has no address or the peer is not live.
const REFRESH: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_secs(3);

/// A peer's key and where to find it: a [`Contact`], or `KEY@HOST:PORT` with a host name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NamedContact {
    /// It is unresolved if there is a name.
    pub(crate) contact: Contact,
    pub(crate) name: Option<Name>,
}

/// A host and a port.
pub(crate) type Name = (String, u16);

impl NamedContact {
    /// The key that must answer.
    pub fn id(&self) -> PeerId {
        self.contact.id
    }

    /// The contact, unless it has a name that must be looked up.
    pub(crate) fn literal(&self) -> Option<Contact> {
        self.name.is_none().then_some(self.contact)
    }
}

impl From<Contact> for NamedContact {
    fn from(contact: Contact) -> Self {
        Self { contact, name: None }
    }
}

/// A host name has a letter, so a mistyped IP address is none.
pub(crate) fn is_host_name(text: &str) -> bool {
    text.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
        && text.contains(char::is_alphabetic)
}

impl FromStr for NamedContact {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let named = || {
            let (id, place) = text.split_once('@')?;
            let (host, port) = place.split_once(':')?;
            let name = Some((is_host_name(host).then(|| host.to_owned())?, port.parse().ok()?));
            Some(Self { contact: Contact::unresolved(id.parse().ok()?), name })
        };
        text.parse::<Contact>().map(Self::from).or_else(|error| named().ok_or(error))
    }
}

impl fmt::Display for NamedContact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.name {
            Some((host, port)) => write!(f, "{}@{host}:{port}", self.id()),
            None => self.contact.fmt(f),
        }
    }
}

impl TryFrom<String> for NamedContact {
    type Error = ParseError;

    fn try_from(text: String) -> Result<Self, ParseError> {
        text.parse()
    }
}

impl From<NamedContact> for String {
    fn from(contact: NamedContact) -> Self {
        contact.to_string()
    }
}

/// New roots for a running peer. Each part that is set replaces what the peer had, until it stops.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NewRoots {
    /// A checkpoint to believe, as in [`Options::trust`].
    #[serde(with = "as_text")]
    pub trust: Option<CheckpointId>,
    /// The [mark](crate::Ticket::mark) that goes with that.
    #[serde(with = "as_text", skip_serializing_if = "Option::is_none")]
    pub mark: Option<crate::Mark>,
    /// Whether that is [past the period of trust](Options::expired).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub expired: bool,
    /// Members to join through, as in [`Options::join`].
    pub join: Option<Vec<NamedContact>>,
    /// The [lasting contacts](crate::WorldFile::lasting_contacts) of a newer copy of the world's file.
    pub lasting_contacts: Option<Vec<NamedContact>>,
}

/// A checkpoint in the form that a status shows, or a mark in the like.
mod as_text {
    use std::str::FromStr;

    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

    use crate::ParseError;

    pub fn serialize<S: Serializer>(it: &Option<impl ToString>, out: S) -> Result<S::Ok, S::Error> {
        it.as_ref().map(ToString::to_string).serialize(out)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: FromStr<Err = ParseError>>(
        from: D,
    ) -> Result<Option<T>, D::Error> {
        let text = Option::<String>::deserialize(from)?;
        text.map(|text| text.parse().map_err(de::Error::custom)).transpose()
    }
}

impl NewRoots {
    pub(crate) fn of(options: &Options) -> Self {
        let lasting_contacts = Some(options.world.lasting_contacts.clone());
        let Options { trust, mark, expired, .. } = *options;
        Self { trust, mark, expired, join: Some(options.join.clone()), lasting_contacts }
    }

    fn names(&self) -> Vec<Name> {
        let all = self.join.iter().chain(&self.lasting_contacts).flatten();
        all.filter_map(|it| it.name.clone()).collect()
    }

    fn keys_at(&self, name: &Name) -> impl Iterator<Item = PeerId> {
        let all = self.join.iter().chain(&self.lasting_contacts).flatten();
        all.filter(move |it| it.name.as_ref() == Some(name)).map(NamedContact::id)
    }

    /// The roots for the core, in which a name that has no address yet is an unresolved contact.
    pub(crate) fn resolved(&self, addresses: &HashMap<Name, SocketAddr>) -> Roots {
        let resolve = |NamedContact { contact, name }: &NamedContact| {
            let addr = name.as_ref().and_then(|name| addresses.get(name));
            addr.map_or(*contact, |&addr| Contact { addr, ..*contact })
        };
        Roots {
            checkpoint: self.trust,
            mark: self.mark,
            is_expired: self.expired,
            lasting_contacts: self.lasting_contacts.iter().flatten().map(resolve).collect(),
            contacts: self.join.iter().flatten().map(resolve).collect(),
            nearby: Vec::new(),
        }
    }
}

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
    loop {
        let given = wanted.borrow().clone();
        let (roots, names) = (given.resolved(&addresses), given.names());
        if roots != sent {
            sent = roots.clone();
            if orders.upgrade().is_none_or(|it| it.send(Order::SetRoots(roots)).is_err()) {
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
                let next = choose(found, addresses.get(&name).copied(), stays);
                addresses.extend(next.map(|addr| (name, addr)));
            }
            () = sleep_until(due), if !names.is_empty() => {
                addresses.retain(|name, _| names.contains(name));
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

/// The addresses of this name that a socket at `bound` can send to, the likeliest first.
pub(crate) async fn look_up((host, port): Name, bound: SocketAddr) -> Vec<SocketAddr> {
    let found = tokio::net::lookup_host((host.as_str(), port)).await;
    let usable = usable(found.into_iter().flatten(), bound);
    if usable.is_empty() {
        tracing::debug!(host, "a contact's name has no address that this peer can dial");
    }
    usable
}

/// A socket on every interface has both versions of IP, and prefers the one that it was told to listen on.
fn usable(found: impl Iterator<Item = SocketAddr>, bound: SocketAddr) -> Vec<SocketAddr> {
    let is_other = |it: &SocketAddr| it.is_ipv4() != bound.is_ipv4();
    let mut usable =
        Vec::from_iter(found.filter(|it| bound.ip().is_unspecified() || !is_other(it)));
    usable.sort_by_key(is_other);
    usable
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering};

    use super::*;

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
                let Some(Order::SetRoots(roots)) = sent.recv().await else { panic!("no roots") };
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
            Order::SetRoots(roots) => match roots.contacts[0].addr {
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
