//! Clients' events whose signatures are checked before their round is applied.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::Ledger;
use crate::carried::{Carried, carried_in};
use crate::client_event::ClientEvent;
use crate::parcel::ParcelSet;
use crate::types::{Hash, PeerId};

/// Events whose signatures have been checked, which spares a ledger that work and changes none of its results.
#[derive(Default)]
pub struct Authentic {
    /// The scope and the owner of the ledger that checked them.
    checker: Option<(Hash, PeerId)>,
    events: BTreeSet<Bytes>,
}

impl Authentic {
    fn checker(ledger: &Ledger) -> Option<(Hash, PeerId)> {
        Some((ledger.client_scope(), ledger.gate.owner))
    }

    /// Adds some events, unless any of them is forged.
    pub fn check(&mut self, ledger: &Ledger, events: Vec<ClientEvent>) {
        if self.checker != Self::checker(ledger) {
            *self = Self { checker: Self::checker(ledger), events: BTreeSet::new() };
        }
        if ledger.are_signed(&events) {
            self.events.extend(events.into_iter().map(|it| it.bytes));
        }
    }

    /// Whether all these events are signed for a ledger.
    pub(super) fn covers(&self, ledger: &Ledger, carried: &[Carried]) -> bool {
        let is_its_own = self.checker == Self::checker(ledger);
        let events = carried.iter().map(|it| &it.event);
        ledger.are_signed(events.filter(|it| !(is_its_own && self.events.contains(&it.bytes))))
    }
}

/// The well-formed events of clients in a set.
pub fn clients_events_in(set: &ParcelSet) -> impl Iterator<Item = ClientEvent> + use<> {
    let parcels = Vec::from_iter(set.parcels().iter().map(|it| &**it));
    carried_in(&parcels).into_iter().map(|it| it.event)
}
