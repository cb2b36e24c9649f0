//! Finds members that have changed their addresses while the roster cannot say so.
//!
//! A new address reaches the roster by being sealed. When many peers come back at new addresses at
//! once, as after a regional power cut, they cannot reach each other and nothing can be sealed. So a
//! peer that has moved or is stalled gives its address to whomever it can reach, and stalled peers
//! gossip the addresses that they have heard. Any one address that still works thus becomes a meeting
//! point.
//!
//! A rumoured address may be false, so it and the roster's address are tried in turn.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::chain::Roster;
use crate::net::Net;
use crate::params::NEIGHBOURS;
use crate::timeouts;
use crate::types::{Contact, PeerId, Time};
use crate::wire::Message;

/// As many contacts as always fit one datagram.
const CONTACTS_PER_MESSAGE: usize = 14;
/// When a member is rumoured to have moved, its rumoured address and its address on the roster are
/// dialled alternately, each for this many microseconds. That outlasts one attempt to dial.
const TURN_US: u64 = 2_500_000;
/// How long a report of a member's new address counts as fresh. A peer that has moved or is stalled
/// repeats its address several times within this.
const FRESH: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct AddressHints {
    /// The latest report of each peer's address. Only members and former members are kept, which
    /// bounds the table.
    rumours: BTreeMap<PeerId, Rumour>,
    send_at: Time,
}

struct Rumour {
    contact: Contact,
    /// Whether the address came from the peer that it belongs to.
    first_hand: bool,
    heard: Time,
}

impl Rumour {
    fn is_confirmed(&self, now: Time) -> bool {
        self.first_hand && now.since(self.heard) < FRESH
    }
}

impl AddressHints {
    /// Takes the addresses that a peer has sent. Its own is always believed, and others' only while
    /// this peer is stalled.
    pub fn on_hints(&mut self, net: &Net, roster: &Roster, from: PeerId, contacts: &[Contact]) {
        for &contact in contacts.iter().filter(|it| roster.address(it.id).is_some()) {
            let first_hand = contact.id == from;
            let is_known = self.rumours.get(&contact.id).is_some_and(|it| it.is_confirmed(net.now));
            if first_hand || (net.is_stalled() && !is_known) {
                self.rumours.insert(contact.id, Rumour { contact, first_hand, heard: net.now });
            }
        }
    }

    /// Has the transport dial the addresses that members are said to have moved to, and passes
    /// those addresses on. Call this once a round.
    pub fn review(&mut self, net: &mut Net, roster: &Roster, me: Contact) {
        let is_stalled = net.is_stalled();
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
