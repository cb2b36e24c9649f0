//! Whom a peer fetches history from, so that a crowd of newcomers does not fall on the few peers that all of them know.
//!
//! Journal 1262 has the runs.

use std::time::Duration;

use super::Catchup;
use crate::chain::ledger::Ledger;
use crate::gossip::push::bulk_cost;
use crate::net::Net;
use crate::net::links::unrouted;
use crate::net::neighbours::votes;
use crate::sync::fetch::{MAX_SERVERS, Source};
use crate::types::{Contact, Round};

/// With so many voters of a large world to fetch from, it spares the lasting contacts. A guess.
const ENOUGH_VOTERS: usize = 3;
/// A peer with no roster knows no voters. It spares them for this long, if it has been told of many others. A guess.
const STRANGERS_TIME: Duration = Duration::from_secs(5);

impl Catchup {
    /// All who claim to be past `head`, the best first, and how many at the front are links.
    pub(super) fn sources(&self, net: &Net, head: Option<Round>) -> (Vec<Source>, usize) {
        let links = net.links().map(|(_, link)| link);
        let mut links =
            Vec::from_iter(links.filter(|it| it.alive && Some(it.heartbeat.head) > head));
        links.sort_by_key(|link| bulk_cost(link));
        let mut sources = Vec::from_iter(links.iter().map(|link| Source {
            contact: link.route.unwrap_or(unrouted(link.peer)),
            head: link.heartbeat.head,
            is_heard: true,
        }));
        // Strangers cost a handshake each, so they are used only for want of links.
        let wants_more = sources.len() < MAX_SERVERS / 2 || self.needs_all();
        let is_wanted = |&Source { contact: Contact { id, .. }, .. }: &Source| {
            wants_more || self.roots.names(id) || self.fetcher.supplier == Some(id)
        };
        for source in self.bootstrap.sources(head).filter(is_wanted) {
            if sources.iter().all(|known| known.contact.id != source.contact.id) {
                sources.push(source);
            }
        }
        (sources, links.len())
    }

    /// Who may know of rounds after `head`: those that the roots name, and all who claim some.
    pub fn informants(&self, net: &Net, head: Round) -> Vec<Contact> {
        let (sources, _) = self.sources(net, Some(head));
        self.roots.named().chain(sources.iter().map(|it| it.contact)).collect()
    }

    /// Keeps the load of a replay off the lasting contacts, whose word every newcomer needs, and off relays for NAT.
    pub(super) fn spread_load(
        &mut self,
        net: &mut Net,
        own: Option<&Ledger>,
        sources: &mut Vec<Source>,
    ) {
        let me = self.bootstrap.me;
        let is_lasting = |it: &Source| self.roots.is_lasting(it.contact.id);
        // The few pieces of a start should not wait for a handshake through a relay.
        let is_far = |it: &Source| own.is_none() && me.needs_relay_to(it.contact);
        sources.sort_by_key(|it| (!it.is_heard, is_lasting(it), is_far(it)));
        let large = own.filter(|own| own.councils().all(|it| it.is_large()));
        let others = sources.iter().filter(|it| it.is_heard && !is_lasting(it));
        let voters = others.filter(|it| large.is_some_and(|own| votes(own, it.contact.id)));
        let is_arriving = own.is_none()
            && self.skip.as_ref().is_some_and(|it| net.now.since(it.began) < STRANGERS_TIME);
        let has_strangers =
            is_arriving && sources.iter().filter(|it| !is_lasting(it)).count() >= MAX_SERVERS / 2;
        if (has_strangers || voters.count() >= ENOUGH_VOTERS) && !self.needs_all() {
            sources.retain(|it| !is_lasting(it));
        }
        self.fetcher.me = Some(me);
        if own.is_none_or(|own| own.roster.find(me.id).is_none()) {
            let servers = sources.iter().take(MAX_SERVERS).map(|it| it.contact);
            let links = net.neighbours.iter().map(|&id| &net[id]);
            let greeted =
                links.filter(|it| it.heartbeat_sent_at.is_some()).filter_map(|it| it.route);
            self.bootstrap.invite_dials(net, servers.chain(greeted).collect());
        }
    }

    /// Whether the best sources have not been enough.
    fn needs_all(&self) -> bool {
        self.fetcher.failures > 0 || self.dearth.is_some()
    }
}
