//! What a call puts in this peer's parcels: an event of its own, or one that it carries for a client.

use crate::chain::client_event::ClientEvent;
use crate::chain::parcel::{ITEM_OVERHEAD, ITEM_ROOM, Item};
use crate::types::Post;

/// The most of an event that goes in one parcel.
const PIECE_BYTES: usize = ITEM_ROOM - ITEM_OVERHEAD;

pub(crate) enum Content {
    /// With the hash of its idempotency key.
    Own(Post, Option<u64>),
    Carried(Box<ClientEvent>),
}

impl Content {
    /// The hash of an idempotency key of this peer's.
    pub fn key(&self) -> Option<u64> {
        if let Self::Own(_, key) = self { *key } else { None }
    }

    pub fn carried(&self) -> Option<&ClientEvent> {
        if let Self::Carried(event) = self { Some(event) } else { None }
    }

    /// Its size in a parcel, without [`ITEM_OVERHEAD`].
    pub fn bytes(&self) -> usize {
        match self {
            Self::Own(Post { topic, payload }, _) => {
                payload.len() + topic.as_ref().map_or(0, |it| it.as_bytes().len() + 3)
            }
            Self::Carried(event) => event.bytes.len(),
        }
    }

    /// Whether it goes in one parcel.
    pub fn is_whole(&self) -> bool {
        self.bytes() <= PIECE_BYTES
    }

    /// Its items, in runs that must each stay in one parcel.
    pub fn runs(&self) -> Vec<Vec<u8>> {
        let cuts = self.bytes().saturating_sub(1) / PIECE_BYTES * PIECE_BYTES;
        match self {
            Self::Own(Post { topic, payload }, key) => {
                let (pieces, last) = payload.split_at(cuts.min(payload.len()));
                let topic = topic.iter().map(|it| Item::Topic(it.as_bytes()));
                let pieces = pieces.chunks(PIECE_BYTES).map(|it| run([Item::Piece(it)]));
                pieces.chain([run(topic.chain([Item::Event(last, *key)]))]).collect()
            }
            Self::Carried(event) => {
                let (pieces, last) = event.bytes.split_at(cuts);
                let pieces = pieces.chunks(PIECE_BYTES).map(|it| run([Item::CarriedPiece(it)]));
                pieces.chain([run([Item::Carried(last)])]).collect()
            }
        }
    }
}

pub(super) fn run<'a>(items: impl IntoIterator<Item = Item<'a>>) -> Vec<u8> {
    let mut bytes = Vec::new();
    items.into_iter().for_each(|item| item.write(&mut bytes));
    bytes
}
