//! Doing without the links that a relay on a slow line would have to carry.
//!
//! Heartbeats between friends behind NAT grow with the square of their number, and all go through the relay's uplink,
//! which the vote needs too. So where they would take much of it, a peer drops its relayed neighbours, and keeps the
//! relay and those that it reaches directly. If the vote goes through that relay too, it hands each parcel to everyone,
//! and all wait longer and vote on several rounds at once. Journal 1861 has the runs.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::chain::ledger::Ledger;
use crate::chain::roster::{ACCUSATION_ROUNDS, Member};
use crate::net::Net;
use crate::net::uplink::unpack_rate;
use crate::params::{FULL_MESH, SLOW_HEARTBEAT_ROUNDS};
use crate::types::{Contact, PeerId, Time};

/// About what a relay sends for one heartbeat that it carries.
const RELAYED_HEARTBEAT_BYTES: f64 = 115.0;
/// A relay is slow once heartbeats could take the first share of its uplink, and until they take under the second.
const SHARES: (f64, f64) = (0.25, 0.1);
/// What each client may be due at once: a few parcels and certificates. Waits grow by the time for that, up to the most.
const BURST_BYTES: f64 = 1200.0;
const MOST_DELAY_S: f64 = 0.4;
/// A new link has this long to find a direct path, which often begins as a relayed one. A dial takes up to 2 s.
const TRIAL: Duration = Duration::from_secs(3);
/// No hole can be punched to random ports, so such a link has only this long, for IPv6 or a local network. Its
/// handshakes would otherwise fill the relay's line as a world starts (journal 2423).
const SHORT_TRIAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct SlowRelays {
    /// The links between two homes, by the member at the far end.
    paths: BTreeMap<PeerId, Path>,
    /// Since when some relay has seemed slow. Every line does until it is measured.
    slow_since: Option<Time>,
}

struct Path {
    /// The contacts of both ends. With others, it may be another path.
    ends: [Contact; 2],
    since: Time,
    is_direct: bool,
}

impl SlowRelays {
    /// Takes the peers that the transport reaches, and whether that is through a relay.
    pub fn note_paths(&mut self, paths: &[(PeerId, bool)]) {
        for (peer, is_relayed) in paths {
            self.paths.get_mut(peer).into_iter().for_each(|it| it.is_direct = !is_relayed);
        }
    }

    /// Whether it reaches some member only through a relay, however fast that is.
    pub fn has_relayed_path(&self) -> bool {
        self.paths.values().any(|it| !it.is_direct)
    }

    /// Chooses the members to do without, and how much longer to wait for all that the relay sends.
    pub fn review(&mut self, net: &mut Net, ledger: &Ledger, me: Contact) {
        let share =
            if net.has_slow_relay() || !net.spared.is_empty() { SHARES.1 } else { SHARES.0 };
        (net.spared, net.relay_delay, net.is_slow_relay) = Default::default();
        if net.has_hubs || ledger.members() > FULL_MESH {
            return *self = Self::default();
        }
        let (roster, now) = (&ledger.roster, net.now);
        let members = roster.members().map(|it| it.1);
        let homes = Vec::from_iter(members.filter(|it| !it.contact.can_be_dialled()));
        let each = RELAYED_HEARTBEAT_BYTES / (net.round * SLOW_HEARTBEAT_ROUNDS).as_secs_f64();
        let delay_if_slow = |relay: Contact, bytes_per_s: f64| {
            let clients =
                homes.iter().filter(|it| it.contact.relay == Some(relay.addr)).count() as f64;
            let is_slow = clients * homes.len() as f64 * each > share * bytes_per_s;
            is_slow.then(|| {
                Duration::from_secs_f64((clients * BURST_BYTES / bytes_per_s).min(MOST_DELAY_S))
            })
        };
        let links = net.links().map(|it| it.1);
        let heard = links.filter(|it| it.heard.is_some() && it.silence(now) < TRIAL);
        let slow = Vec::from_iter(heard.filter_map(|link| {
            let delay = delay_if_slow(link.route?, unpack_rate(link.heartbeat.uplink))?;
            Some((Some(link.route?.addr), delay))
        }));
        let own = delay_if_slow(me, net.uplink.offered_bytes_per_s());
        self.slow_since =
            (own.is_some() || !slow.is_empty()).then(|| self.slow_since.unwrap_or(now));
        // Where so few can be dialled, the vote goes through the relay too.
        if self.slow_since.is_some_and(|it| now.since(it) > TRIAL)
            && ledger.term(ledger.head + 1).council.has_few_hubs()
        {
            net.relay_delay = slow.iter().map(|it| it.1).chain(own).max().unwrap_or_default();
            net.is_slow_relay = own.is_some();
        }
        if me.can_be_dialled() {
            return self.paths.clear();
        }
        self.paths
            .retain(|&id, path| roster.find(id).is_some_and(|it| path.ends == [it.1.contact, me]));
        for member @ &Member { contact, .. } in
            homes.into_iter().filter(|it| it.contact.id != me.id)
        {
            let new = Path { ends: [contact, me], since: now, is_direct: false };
            let path = self.paths.entry(contact.id).or_insert(new);
            // It takes a quarter of the members to evict one, so each must see for itself once the relay has accused it.
            let is_watched = member
                .last_accused()
                .is_some_and(|it| ledger.head.since(it) < ACCUSATION_ROUNDS / 2);
            let has_random_ports =
                path.ends.iter().any(|it| it.addr.port() == Contact::RANDOM_PORTS);
            let is_costly = !path.is_direct
                && now.since(path.since) > if has_random_ports { SHORT_TRIAL } else { TRIAL }
                && slow.iter().any(|it| [contact.relay, me.relay].contains(&it.0));
            net.spared.extend((is_costly && !is_watched).then_some(contact.id));
        }
        net.spared.sort_unstable();
    }
}
