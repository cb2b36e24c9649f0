//! The tentative stream: guesses at what the open rounds will deliver. No promise rests on it.
//!
//! Nearly every parcel that reaches a peer is sealed in its round. So an event is shown as soon as
//! its parcel and its publisher's earlier parcels have arrived, which needs no extra messages.

use std::collections::btree_map::{BTreeMap, Entry};

use bytes::Bytes;

use crate::chain::{HELLO_INDEX, Parcel, ParcelId, Slot, unpack};
use crate::io::{Log, Output};
use crate::net::Net;
use crate::order::replica::Replica;
use crate::types::{Event, EventId, Round, Tentative};

#[derive(Default)]
pub(crate) struct Guesses {
    pub is_wanted: bool,
    /// The events that have been shown, and not yet confirmed or withdrawn.
    shown: BTreeMap<EventId, Bytes>,
}

impl Guesses {
    /// Shows the events that have become likely, now that a parcel for `round` has arrived from the
    /// publisher in `slot`. The parcel may also fill a gap in that publisher's sequence, and so
    /// release its parcels of later rounds.
    pub fn on_parcel(&mut self, net: &mut Net, replica: &Replica, round: Round, slot: Slot) {
        let (mut sequence, mut events) = (replica.ledger.account(slot).sequence, Vec::new());
        for open in replica.window.rounds().take_while(|_| self.is_wanted) {
            let here = |index| open.pool.spreadable(ParcelId { slot, index });
            let mut counted: Vec<&Parcel> = Vec::new();
            for parcel in (0..HELLO_INDEX).map_while(here) {
                if parcel.header.sequence == sequence {
                    counted.push(parcel);
                    sequence = sequence.wrapping_add(1);
                }
            }
            if open.round >= round {
                unpack(open.round, &counted, &mut events);
            }
        }
        for (id, payload, _) in events {
            if let Entry::Vacant(entry) = self.shown.entry(id) {
                let payload = entry.insert(payload).clone();
                net.outputs.push_back(Output::Tentative(Tentative::Likely { id, payload }));
            }
        }
    }

    /// Confirms or withdraws every guess up to `round`, whose sealed events are `events`. The game
    /// is told after those events have been delivered.
    pub fn settle(&mut self, net: &mut Net, log: &mut Log, round: Round, events: &[Event]) {
        for (id, payload) in self.shown.extract_if(.., |id, _| id.timestamp.0 >> 8 <= round.0) {
            let found = events.binary_search_by_key(&id, |it| it.id).ok().map(|at| &events[at]);
            let outcome = match found.filter(|event| event.payload == payload) {
                Some(event) => Tentative::Confirmed { id, position: event.position },
                None => Tentative::Withdrawn { id },
            };
            log.then(&mut net.outputs, Output::Tentative(outcome));
        }
    }
}
