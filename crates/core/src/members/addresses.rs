//! Finding members that have moved while the roster cannot say so.
//!
//! A new address reaches the roster by being sealed. When many peers come back at new addresses at
//! once, as after a regional power cut, they cannot reach each other and nothing can be sealed. So
//! a peer that has moved or holds gives its address to whomever it can reach, and peers that hold
//! gossip what they have heard. Any one address that still works thus becomes a meeting point.
//!
//! Hearsay may be false, so the rumoured and the listed address are tried in turn.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::chain::roster::Roster;
use crate::net::Net;
use crate::params::NEIGHBOURS;
use crate::timeouts;
use crate::types::{Contact, PeerId, Time};
use crate::wire::Message;

/// As many contacts as always fit one datagram.
const CONTACTS_PER_MESSAGE: usize = 14;
/// How long each of two addresses is tried. It outlasts a dial.
const TURN_US: u64 = 2_500_000;
/// How long a rumour is fresh. A peer that has moved or holds repeats its word several times in this.
const FRESH: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct AddressHints {
    /// Of members and former members alone, which bounds it.
    rumours: BTreeMap<PeerId, Rumour>,
    send_at: Time,
}

struct Rumour {
    contact: Contact,
    /// It came from the peer itself.
    first_hand: bool,
    heard: Time,
}

impl Rumour {
    fn is_confirmed(&self, now: Time) -> bool {
        self.first_hand && now.since(self.heard) < FRESH
    }
}

impl AddressHints {
    /// Takes a peer's word on its own address and, if this peer `is_stalled`, on others'.
    pub fn on_hints(
        &mut self,
        (now, is_stalled): (Time, bool),
        roster: &Roster,
        from: PeerId,
        contacts: &[Contact],
    ) {
        for &contact in contacts.iter().filter(|it| roster.address(it.id).is_some()) {
            let first_hand = contact.id == from;
            let is_known = self.rumours.get(&contact.id).is_some_and(|it| it.is_confirmed(now));
            if first_hand || (is_stalled && !is_known) {
                self.rumours.insert(contact.id, Rumour { contact, first_hand, heard: now });
            }
        }
    }

    /// Points dials at rumoured addresses, and spreads the news. Call this once a round.
    pub fn review(&mut self, net: &mut Net, roster: &Roster, me: Contact, is_stalled: bool) {
        let (now, is_turn) = (net.now, (net.now.0 / TURN_US).is_multiple_of(2));
        let has_moved =
            |contact: Contact| roster.address(contact.id).is_some_and(|it| it != contact);
        self.rumours.retain(|&id, it| {
            id != me.id && (now.since(it.heard) < FRESH || (is_stalled && has_moved(it.contact)))
        });
        let moved = self.rumours.values().filter(|it| has_moved(it.contact));
        let tried = moved.clone().filter(|it| is_turn || it.is_confirmed(now));
        net.detours = tried.map(|it| (it.contact.id, it.contact)).collect();
        if now < self.send_at {
            return;
        }
        let news = Vec::from_iter(moved.filter(|_| is_stalled).map(|it| it.contact));
        if news.is_empty() && !has_moved(me) {
            return;
        }
        self.send_at = now + net.duration(timeouts::RESEND_ADDRESSES);
        let callers = self.rumours.values().filter(|it| it.is_confirmed(now));
        let mut listeners = net.rng.choose_multiple(callers.map(|it| it.contact.id), NEIGHBOURS);
        listeners.extend(net.links().filter(|(_, link)| link.alive).map(|(_, link)| link.peer));
        listeners.sort_unstable();
        listeners.dedup();
        for listener in listeners {
            let mut hints = net.rng.choose_multiple(news.iter().copied(), CONTACTS_PER_MESSAGE - 1);
            hints.push(me);
            net.send_message(listener, None, Message::AddressHints(hints));
        }
    }
}
