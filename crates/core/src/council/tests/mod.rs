//! Exhaustive searches of the shipped vote, fence and handover.
//!
//! They follow the proof in `docs/proof.md`, and each supplies what another assumes:
//!
//! - [`one_round`]: one council seals one set, if each vote tells the truth about its seat's memory.
//!   It is built on [`one_seat`], which is everything that a seat can do in a round.
//! - [`restarts`]: each vote does, in every open round, whatever has happened to the disk.
//! - [`handover`]: each round has one council, which bears the liars that sit on it.
//!
//! The ignored tests are larger. `scripts/plant-vote-bugs` shows that the searches can fail.

mod handover;
mod one_round;
mod one_seat;
mod restarts;

use std::sync::Arc;

use crate::chain::change::{Change, Slot};
use crate::chain::parcel::{Header, Item, Parcel, ParcelId};
use crate::types::{Contact, Hash, Identity, Round};

fn contact(identity: &Identity) -> Contact {
    Contact { id: identity.id(), addr: ([127, 0, 0, 1], 1).into(), relay: None }
}

/// A parcel with one change to the roster.
fn parcel(
    author: &Identity,
    (round, slot, sequence): (Round, Slot, u16),
    change: Change,
) -> Arc<Parcel> {
    let (name, mut items) = (ParcelId { slot, index: u32::from(sequence) }, Vec::new());
    Item::Change(change).write(&mut items);
    let header = Header { round, name, sequence, fraction: 0 };
    Arc::new(Parcel::sign(&Hash::default(), author, header, &items))
}
