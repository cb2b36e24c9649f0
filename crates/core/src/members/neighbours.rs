//! The members that a peer keeps links to: its peer sample, in EpTO's terms.
//!
//! A peer gossips with its neighbours, steers its clock by them, and accuses them if they fall silent.
//! Normally they are the members next to it on the roster's rings, topped up by a private random sample.
//!
//! Places on the rings are public, so liars can leave and join until they surround a member, which
//! is an eclipse attack. They cannot choose its private sample. So a member that sees a sign of an
//! eclipse uses only such a sample as its neighbours, for a while. The attackers may hide all signs
//! from their victim, so peers that have an accused member in their own samples also link to that
//! member. Neither defence costs anything in a healthy world.

use crate::chain::Ledger;
use crate::members::addresses::AddressHints;
use crate::members::sample::sample;
use crate::net::{MAX_GUESTS, Net};
use crate::params::{FULL_MESH, NEIGHBOURS, QUIET_BATCH};
use crate::timeouts;
use crate::types::{Contact, Time};

/// How many neighbours a member draws at random, in place of those on the public rings, when
/// attackers may have surrounded it (an eclipse attack). If a tenth of the members lie, liars make
/// up half of such a sample once in a million draws.
const PRIVATE_NEIGHBOURS: usize = 24;

#[derive(Default)]
pub(crate) struct Neighbours {
    /// The seed of the random sample of members that tops up this peer's neighbours on the rings.
    /// No other peer knows it.
    seed: u64,
    /// While this peer suspects an eclipse attack: the seed of the random sample that replaces its
    /// neighbours, and until when that sample is used.
    fallback: Option<(u64, Time)>,
    pub hints: AddressHints,
}

impl Neighbours {
    pub fn new(seed: u64) -> Self {
        Self { seed, ..Self::default() }
    }

    /// Chooses neighbours, notices which links are silent, and closes those that neither end needs. Call this
    /// once a round. This peer `is_hindered` if something keeps it from publishing.
    pub fn review(&mut self, net: &mut Net, ledger: &Ledger, me: Contact, is_hindered: bool) {
        let (roster, is_large) = (&ledger.roster, ledger.members() > FULL_MESH);
        let on_rings = roster.neighbours(roster.find(me.id).map(|it| it.0), ledger.head + 1);
        let on_rings = on_rings.into_iter().filter_map(|slot| Some(roster.member(slot)?.contact));
        let mut contacts = Vec::from_iter(on_rings.take(FULL_MESH));
        let room = if is_large { NEIGHBOURS.saturating_sub(contacts.len()) } else { 0 };
        let private = sample(ledger, me.id, self.seed).filter(|it| !contacts.contains(it));
        contacts.extend(Vec::from_iter(private.take(room)));
        adopt(net, contacts);
        if is_large {
            self.guard_against_eclipse(net, ledger, is_hindered);
        }

        let (now, idle_wait) = (net.now, net.duration(timeouts::IDLE_LINK_SILENCE));
        let busy_wait = net.duration(timeouts::BUSY_LINK_SILENCE) + net.cpu_lag.turns(4);
        // A peer learns that its router uses random ports only from three peers that can be
        // dialled. With fewer, it assumes that its links to other peers behind NAT go through a
        // relay.
        let is_in_doubt =
            !me.can_be_dialled() && ledger.term(ledger.head + 1).council.has_few_hubs();
        let may_need_relay =
            |it: Contact| it.needs_relay_to(me) || (is_in_doubt && !it.can_be_dialled());
        for id in net.places() {
            let Some(link) = net.get_mut(id) else { continue };
            let wait = if link.heartbeat.flags.busy { busy_wait } else { idle_wait };
            link.alive = link.heard.is_some_and(|heard| now.since(heard) < wait);
            // This peer looks up the address of every linked peer, even of one that is no neighbour. Two peers
            // behind NAT have a direct path only if each dials the other.
            link.route = link.route.or_else(|| Some(roster.find(link.peer)?.1.contact));
            link.is_relayed = link.route.is_some_and(may_need_relay);
            let needs_us = link.heartbeat.flags.needs_you && link.silence(now) < idle_wait;
            if !link.is_needed(now) && !needs_us {
                net.close(id);
            }
        }
        self.hints.review(net, roster, me);
    }

    /// Links to accused members, and replaces the neighbours by a secret random sample if there is
    /// a sign that attackers have surrounded this peer (an eclipse attack).
    fn guard_against_eclipse(&mut self, net: &mut Net, ledger: &Ledger, is_hindered: bool) {
        let (me, span) = (net.me, 2 * net.round);
        let is_suspect = |id| ledger.roster.find(id).is_some_and(|(_, it)| it.suspected.is_some());
        let suspects = sample(ledger, me, self.seed).filter(|it| is_suspect(it.id));
        // A peer links to only four accused members. After a large outage it would otherwise dial many
        // dead peers.
        suspects.take(4).for_each(|suspect| _ = net.keep_link(suspect, span));

        // This peer's neighbours may be holding it back (an eclipse attack) if three links that are
        // not neighbours report heads further ahead than a quiet batch explains.
        let guests = || net.links().map(|(_, link)| link).filter(|link| !link.is_neighbour);
        let far = ledger.head + QUIET_BATCH + 4;
        let ahead = guests().filter(|link| link.alive && link.heartbeat.head > far).count();
        // A full table of links to non-neighbours is also a sign of an eclipse attack: attackers
        // can fill it to keep out the honest peers that would reveal the attack.
        let is_besieged = guests().count() >= MAX_GUESTS;
        let has_sign = is_suspect(me) || is_hindered || ahead >= 3 || is_besieged;
        // While the signs of an eclipse attack last, each random sample of neighbours is followed
        // by a new one, since one sample may be unlucky.
        self.fallback.take_if(|(_, until)| *until <= net.now);
        if has_sign && self.fallback.is_none() {
            let until = net.now + net.duration(timeouts::PRIVATE_NEIGHBOURS);
            self.fallback = Some((net.rng.u64(..), until));
        }
        let Some((seed, _)) = self.fallback else { return };
        let private = Vec::from_iter(sample(ledger, me, seed).take(PRIVATE_NEIGHBOURS));
        let links = private.iter().map(|&contact| net.keep_link(contact, span));
        if 3 * Vec::from_iter(links).iter().filter(|&&id| net[id].alive).count() > private.len() {
            // The links to the former neighbours on the rings stay open, so that this peer can
            // still accuse them if they fall silent.
            net.neighbours.clone().into_iter().for_each(|id| net[id].kept_until = net.now + span);
            adopt(net, private);
        }
    }
}

/// Makes `contacts` the peer's neighbours, and opens links to them.
fn adopt(net: &mut Net, contacts: Vec<Contact>) {
    net.links_mut().for_each(|link| link.is_neighbour = false);
    net.neighbours.clear();
    for contact in contacts {
        let id = net.open(contact.id);
        (net[id].route, net[id].is_neighbour) = (Some(contact), true);
        net.neighbours.push(id);
    }
}
