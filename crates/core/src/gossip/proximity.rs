//! Finding near peers to listen to, for a peer that has too few near neighbours.
//!
//! Neighbours are drawn from the whole world, so a peer in a small region has only about two
//! neighbours there. Each parcel that it fetches from another region takes three long trips: the
//! announcement, the request and the answer. Such a peer therefore tries random members, and keeps
//! its links to those that become its sources of announcements. A peer behind a NAT with random
//! ports does the same, because it reaches most neighbours only through a relay.

use std::time::Duration;

use crate::chain::Ledger;
use crate::net::{Link, Net};
use crate::params::{FULL_MESH, NEIGHBOURS, SOURCES};
use crate::types::{Contact, Time, quantile};

/// The shortest and the longest pause between searches. The pause doubles after each search that
/// finds no near peer.
const PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(64));
/// A link to a random member stays open for this long while its round trip is measured. That allows
/// a handshake and a few round trips even in an idle world.
const TRIAL: Duration = Duration::from_secs(3);
/// How many random members are dialled in one search for near peers.
const TRIES: usize = SOURCES + 1;

#[derive(Default)]
pub(crate) struct Proximity {
    searched: Time,
    pause: Duration,
    /// How many near links this peer had when it last searched for near peers.
    near: usize,
}

impl Proximity {
    /// Keeps open the links that have become sources, and searches for more near peers if that is
    /// due. Call this once a round. A peer that `is_replaying` old rounds needs its uplink for
    /// them, and does not search.
    pub fn review(&mut self, net: &mut Net, ledger: &Ledger, me: Contact, is_replaying: bool) {
        let now = net.now;
        for link in net.links_mut().filter(|link| link.source && link.is_needed(now)) {
            link.kept_until = now + TRIAL;
        }
        let is_due = now.since(self.searched.max(net.schedule.started)) >= self.pause.max(PAUSE.0);
        if !is_due || is_replaying || net.is_leaf || ledger.members() <= FULL_MESH {
            return;
        }
        let direct = net.links().map(|(_, link)| link).filter(|link| !link.is_relayed);
        let needs_direct =
            TRIES.saturating_sub(direct.clone().filter(|it| it.is_needed(now)).count());
        let trips = direct.filter(|link| link.alive).map(Link::distance);
        let [least, far] =
            [0.0, 0.8].map(|share| quantile(trips.clone(), share).unwrap_or_default());
        let bound = (least * 3 / 2 + net.round / 5).min(far * 2 / 5);
        let near = trips.filter(|&trip| trip <= bound).count();
        // A search for nearer peers gains nothing if every link is quick, or if most members are
        // links already.
        let needs_near = near < SOURCES && far >= net.round && ledger.members() > 2 * NEIGHBOURS;
        let is_in_vain = needs_near && near <= self.near && needs_direct == 0;
        self.pause = if is_in_vain { (2 * self.pause).clamp(PAUSE.0, PAUSE.1) } else { PAUSE.0 };
        (self.searched, self.near) = (now, near);

        // Sixteen times as many members are drawn as are needed, which is enough even if only one
        // in 16 can be dialled directly.
        let slots = ledger.roster.draw(net.rng.u64(..), ledger.head + 1).take(16 * TRIES);
        let members = slots.filter_map(|slot| Some(ledger.roster.member(slot)?.contact));
        let new = members
            .filter(|it| it.id != me.id && !it.needs_relay_to(me) && net.find(it.id).is_none());
        let tries = if needs_direct == 0 && needs_near { TRIES } else { needs_direct };
        Vec::from_iter(new.take(tries)).into_iter().for_each(|it| _ = net.keep_link(it, TRIAL));
    }
}
