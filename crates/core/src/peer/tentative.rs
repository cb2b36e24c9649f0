//! What the open rounds will probably deliver. No promise rests on it, and it costs nothing until it is asked for.
//!
//! Nearly every parcel that reaches a peer is sealed in its round. So an event is likely once its parcel and
//! its publisher's earlier ones have come. Clients' events are left out, since their signatures are not checked until
//! their round is sealed.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Peer;
use crate::chain::block::unpack;
use crate::chain::parcel::Parcel;
use crate::types::{EventId, Position, Round};

/// The events that have reached a peer, and are not final. Any of them may never be delivered.
#[derive(Clone, Debug, Default)]
pub struct Tentative {
    /// The last round that the peer has applied. Every event here is of a later one.
    pub head: Round,
    /// The last position of that round.
    pub position: Position,
    /// Each one's ID and payload, in the order that they would have.
    pub events: Vec<(EventId, Bytes)>,
    parcels: usize,
}

impl Tentative {
    /// Whether an event's round has been applied. If it is not in the stream up to `position`, it never will be.
    pub fn is_decided(&self, event: EventId) -> bool {
        event.timestamp.0 >> 8 <= self.head.0
    }
}

impl Peer {
    /// Brings a list up to date, and says whether it may have changed.
    pub fn update_tentative(&self, list: &mut Tentative) -> bool {
        let Some(replica) = &self.replica else { return false };
        let (ledger, window) = (replica.ledger(), replica.window());
        let parcels = window.rounds().map(|open| open.pool.count()).sum();
        if (list.head, list.parcels) == (ledger.head, parcels) {
            return false;
        }
        let (mut sequences, mut events) = (BTreeMap::new(), Vec::new());
        for open in window.rounds().filter(|open| open.pool.count() > 0) {
            let is_next = |parcel: &&Parcel| {
                let name = parcel.header.name;
                let next = sequences
                    .entry(name.slot)
                    .or_insert_with(|| ledger.account(name.slot).sequence);
                let is_next = name.is_ordinary() && parcel.header.sequence == *next;
                *next = next.wrapping_add(is_next.into());
                is_next
            };
            let set = open.pool.snapshot();
            let counted = Vec::from_iter(set.parcels().iter().map(|it| &**it).filter(is_next));
            for parcels in counted.chunk_by(|one, other| one.author == other.author) {
                unpack(open.pool.round(), parcels, &mut events);
            }
        }
        events.sort_unstable_by_key(|it| it.0);
        let events = events.into_iter().map(|(id, post, _)| (id, post.payload)).collect();
        *list = Tentative { head: ledger.head, position: ledger.position, events, parcels };
        true
    }
}
