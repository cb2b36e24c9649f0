//! Unpacking the events that a round's parcels carry for clients.

use std::collections::BTreeMap;

use crate::change::Slot;
use crate::client_event::ClientEvent;
use crate::parcel::{Item, Parcel};
use crate::types::{EventId, PeerId, Post, Round, Timestamp};

/// An event's ID, its contents and the hash of its key.
pub type Unpacked = (EventId, Post, Option<u64>);

/// A client's event, as a member's parcels held it.
pub(crate) struct Carried {
    pub event: ClientEvent,
    pub gateway: Slot,
    fraction: u8,
}

/// The well-formed events of clients in some parcels of a round, which are in the order of their names.
pub(crate) fn carried_in(parcels: &[&Parcel]) -> Vec<Carried> {
    let mut carried = Vec::new();
    for own in parcels.chunk_by(|a, b| a.header.name.slot == b.header.name.slot) {
        let mut pieces = Vec::new();
        for (parcel, item) in own.iter().flat_map(|it| it.events().map(move |item| (it, item))) {
            let bytes = match item {
                Item::Carried(whole) if pieces.is_empty() => parcel.bytes.slice_ref(whole),
                Item::Carried(last) => [&std::mem::take(&mut pieces), last].concat().into(),
                Item::CarriedPiece(piece) => {
                    pieces.extend_from_slice(piece);
                    continue;
                }
                _ => continue,
            };
            let (gateway, fraction) = (parcel.header.name.slot, parcel.header.fraction);
            let event = ClientEvent::parse(bytes);
            carried.extend(event.map(|event| Carried { event, gateway, fraction }));
        }
    }
    carried
}

/// Gives IDs to clients' events. Whichever members carried them, each client's rise in the order of this list.
pub(crate) fn unpack_carried(round: Round, carried: &[Carried], events: &mut Vec<Unpacked>) {
    let mut next = BTreeMap::<PeerId, (u8, u64)>::new();
    for Carried { event, fraction, .. } in carried {
        let (latest, sequence) = next.entry(event.client).or_default();
        *latest = (*latest).max(*fraction);
        let timestamp = Timestamp(round.0 << 8 | u64::from(*latest));
        let id = EventId { timestamp, broadcaster: event.client, sequence: *sequence };
        events.push((id, event.post.clone(), Some(event.terms.key.number())));
        *sequence += 1;
    }
}
