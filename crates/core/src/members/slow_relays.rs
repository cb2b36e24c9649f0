//! Doing without the links that a relay on a slow line would have to carry.
//!
//! Heartbeats between friends behind NAT grow with the square of their number, and all go through the relay's uplink,
//! which the vote needs too. So where they would take much of it, a peer drops its relayed neighbours, and keeps the
//! relay and those that it reaches directly. Journal 1861 has the runs.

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
/// A new link has this long to find a direct path, which often begins as a relayed one. A dial takes up to 2 s.
const TRIAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct SlowRelays {
    /// The links between two homes, by the member at the far end.
    paths: BTreeMap<PeerId, Path>,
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

    /// The members to do without, in order.
    pub fn review(&mut self, net: &Net, ledger: &Ledger, me: Contact) -> Vec<PeerId> {
        if net.has_hubs || me.can_be_dialled() || ledger.members() > FULL_MESH {
            self.paths.clear();
            return Vec::new();
        }
        let (roster, now) = (&ledger.roster, net.now);
        let homes = Vec::from_iter(
            roster.members().map(|it| it.1).filter(|it| !it.contact.can_be_dialled()),
        );
        self.paths
            .retain(|&id, path| roster.find(id).is_some_and(|it| path.ends == [it.1.contact, me]));
        let each = RELAYED_HEARTBEAT_BYTES / (net.round * SLOW_HEARTBEAT_ROUNDS).as_secs_f64();
        let heard =
            net.links().map(|it| it.1).filter(|it| it.heard.is_some() && it.silence(now) < TRIAL);
        let share = if net.spared.is_empty() { SHARES.0 } else { SHARES.1 };
        let slow = Vec::from_iter(heard.filter_map(|link| {
            let relay = Some(link.route?.addr);
            let links = homes.iter().filter(|it| it.contact.relay == relay).count() * homes.len();
            (links as f64 * each > share * unpack_rate(link.heartbeat.uplink)).then_some(relay)
        }));
        let mut spared = Vec::new();
        for member @ &Member { contact, .. } in
            homes.into_iter().filter(|it| it.contact.id != me.id)
        {
            let new = Path { ends: [contact, me], since: now, is_direct: false };
            let path = self.paths.entry(contact.id).or_insert(new);
            // It takes a quarter of the members to evict one, so each must see for itself once the relay has accused it.
            let is_watched = member
                .last_accused()
                .is_some_and(|it| ledger.head.since(it) < ACCUSATION_ROUNDS / 2);
            let is_costly =
                !path.is_direct && [contact.relay, me.relay].iter().any(|it| slow.contains(it));
            spared.extend(
                (is_costly && !is_watched && now.since(path.since) > TRIAL).then_some(contact.id),
            );
        }
        spared.sort_unstable();
        spared
    }
}
