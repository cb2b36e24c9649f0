//! Finding neighbours that have moved while the roster cannot say so.
//!
//! A new address reaches the roster by being sealed. When many peers come back at new addresses at
//! once, as after a regional power cut, they cannot reach each other and nothing can be sealed. So
//! a peer that is not where the roster says tells its links, and while the world holds they pass
//! that on. It is hearsay: a silent neighbour is tried at the rumoured and the listed address in turn.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::chain::roster::Roster;
use crate::net::Net;
use crate::types::{Contact, PeerId, Time};
use crate::wire::Message;

/// As many contacts as always fit one datagram.
const CONTACTS_PER_MESSAGE: usize = 14;
/// How long each of two addresses is tried. It outlasts a dial.
const TURN_US: u64 = 2_500_000;

#[derive(Default)]
pub(crate) struct AddressHints {
    /// For links alone, which bounds it.
    rumours: BTreeMap<PeerId, Rumour>,
    send_at: Time,
}

struct Rumour {
    contact: Contact,
    /// It came from the peer itself.
    first_hand: bool,
    /// What the roster said when the rumour was first weighed. Any news there ends the rumour.
    listed: Option<Contact>,
}

impl AddressHints {
    /// The contacts that a peer is started with are its first rumours.
    pub fn new(contacts: &[Contact]) -> Self {
        let rumour =
            |&contact: &Contact| (contact.id, Rumour { contact, first_hand: false, listed: None });
        Self { rumours: contacts.iter().map(rumour).collect(), send_at: Time(0) }
    }

    pub fn on_hints(&mut self, net: &Net, from: PeerId, contacts: &[Contact]) {
        for &contact in contacts {
            let first_hand = contact.id == from;
            if net.find(contact.id).is_some_and(|id| first_hand || !net[id].alive) {
                self.rumours.insert(contact.id, Rumour { contact, first_hand, listed: None });
            }
        }
    }

    /// Points links at rumoured addresses, and spreads the news. Call it after choosing neighbours.
    pub fn review(&mut self, net: &mut Net, roster: &Roster, me: Contact, stalled: Duration) {
        let mut news = Vec::new();
        self.rumours.retain(|&peer, rumour| {
            let Some((id, (_, member))) = net.find(peer).zip(roster.find(peer)) else {
                return false;
            };
            let current = *rumour.listed.get_or_insert(member.contact) == member.contact
                && rumour.contact != member.contact;
            let confirmed = current && rumour.first_hand && net[id].alive;
            let its_turn = current && (net.now.0 / TURN_US).is_multiple_of(2);
            net[id].route =
                Some(if confirmed || its_turn { rumour.contact } else { member.contact });
            news.extend(confirmed.then_some(rumour.contact));
            current
        });
        if net.now < self.send_at {
            return;
        }
        let passed_on = if stalled > net.patience(15, 100) { CONTACTS_PER_MESSAGE - 1 } else { 0 };
        let mut news = net.rng.choose_multiple(news, passed_on);
        news.extend(roster.find(me.id).filter(|(_, listed)| listed.contact != me).map(|_| me));
        if news.is_empty() {
            return;
        }
        self.send_at = net.now + net.patience(20, 100);
        let listeners: Vec<_> =
            net.links().filter(|(_, link)| link.alive).map(|(id, _)| id).collect();
        for id in listeners {
            net.send_message(net[id].peer, net[id].route, Message::AddressHints(news.clone()));
        }
    }
}
