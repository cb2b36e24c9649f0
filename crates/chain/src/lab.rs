//! What only tests and the lab's liars need.

use std::sync::Arc;

use crate::block::Block;
use crate::change::{Abdication, Change, Slot};
use crate::ledger::Ledger;
use crate::parcel::{Header, Item, Parcel, ParcelId};
use crate::sum::Sum;
use crate::types::{Contact, Hash, Identity, Position, Round, Scheme, VoteSecret, World};

impl Ledger {
    /// The first checkpoint of a world of so many founders, who share one vote key.
    pub fn of(members: u32) -> Self {
        let key = Scheme::Bls.key(&VoteSecret([0; 32]));
        let contact = |number: u32| Contact {
            id: Identity::from_secret(blake3::hash(&number.to_le_bytes()).into()).id(),
            addr: ([127, 0, 0, 1], 1).into(),
            relay: None,
        };
        let founders = Vec::from_iter((0..members).map(|it| (contact(it), key.clone())));
        Self::founded(&World::new(contact(0).id), &founders, &[0; 32])
    }
}

impl Block {
    /// A block of one made-up publisher's events, for testing logs.
    pub fn of_payloads(round: Round, after: Position, payloads: &[&[u8]]) -> Self {
        let identity = Identity::from_secret([7; 32]);
        let mut items = Vec::new();
        for payload in payloads {
            let (pieces, last) = payload.as_chunks::<1000>();
            items.extend(pieces.iter().map(|piece| Item::Piece(piece)));
            items.push(Item::Event(last, None));
        }
        let parcel = |(item, index): (&Item, u32)| {
            let (name, mut bytes) = (ParcelId { slot: Slot(0), index }, Vec::new());
            item.write(&mut bytes);
            let header = Header { round, name, sequence: index as u16, fraction: 0 };
            Arc::new(Parcel::sign(&Hash::default(), &identity, header, &bytes))
        };
        let parcels: Vec<_> = items.iter().zip(0..).map(parcel).collect();
        Self::assemble(round, after, Vec::new(), Arc::new(parcels.into()), vec![true; items.len()])
    }

    /// The abdications that it has sealed, which any member can show again.
    pub fn abdications(&self) -> Vec<Abdication> {
        let items = self.set.parcels().iter().flat_map(|parcel| parcel.items());
        let word =
            |item| if let Item::Change(Change::Abdicate(it)) = item { Some(*it) } else { None };
        items.filter_map(word).collect()
    }

    /// The proof that sealed it, which any member can show again.
    pub fn proof(&self) -> Option<Arc<Sum>> {
        Some(self.proof.as_ref()?.sum().clone())
    }
}
