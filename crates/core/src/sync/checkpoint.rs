//! Fetching a checkpoint from many servers at once.
//!
//! A checkpoint's hash is that of its [`outline`], which has a hash for each piece. So any server can
//! give any part, and a false part shows at once who sent it.

use bytes::Bytes;

use crate::chain::ledger::{Ledger, PIECE_BYTES, outline};
use crate::chain::memo::Shared;
use crate::net::Net;
use crate::sync::fetch::Fetcher;
use crate::types::codec::{pack, unpack};
use crate::types::{CheckpointId, Hash};
use crate::wire::Object;

/// Bounds what servers can make a receiver hold: a checkpoint of 200,000 members.
const MAX_PIECES: usize = (32 << 20) / PIECE_BYTES;

/// What a server has to offer: the outline, and then the pieces.
pub(super) fn checkpoint_parts(shared: &Shared, ledger: &Ledger) -> Vec<Bytes> {
    let whole = shared.packed(ledger.base, || pack(ledger));
    let pieces = whole.chunks(PIECE_BYTES).map(|piece| whole.slice_ref(piece));
    [outline(&whole).into()].into_iter().chain(pieces).collect()
}

pub(super) struct Assembly {
    pub id: CheckpointId,
    /// Each part's hash, and the part once it has come. The outline is first, and brings the rest.
    parts: Vec<(Hash, Option<Bytes>)>,
}

impl Assembly {
    pub fn new(id: CheckpointId) -> Self {
        Self { id, parts: vec![(id.hash, None)] }
    }

    /// Takes the outline, which is part 0, or a piece. Returns whether it fits.
    pub fn take(&mut self, part: u16, bytes: Bytes) -> bool {
        let fits = |it: &&mut (Hash, _)| bytes.len() <= PIECE_BYTES && blake3::hash(&bytes) == it.0;
        let Some((_, place)) = self.parts.get_mut(usize::from(part)).filter(fits) else {
            return false;
        };
        if place.replace(bytes.clone()).is_none() && part == 0 {
            self.parts.extend(bytes.as_chunks().0.iter().take(MAX_PIECES).map(|&it| (it, None)));
        }
        true
    }

    /// Asks for what is neither here nor on its way. Returns false if there is no hope of it.
    pub fn order(&self, net: &mut Net, fetcher: &mut Fetcher) -> bool {
        for (part, _) in (0..).zip(&self.parts).filter(|(_, (_, bytes))| bytes.is_none()) {
            let object = Object::Checkpoint(self.id.round, part);
            if !fetcher.objects().any(|other| other == object) && !fetcher.order(net, object) {
                return fetcher.can_supply(object);
            }
        }
        true
    }

    pub fn is_whole(&self) -> bool {
        self.parts.iter().all(|(_, bytes)| bytes.is_some())
    }

    /// The ledger, unless the hash that was believed is of something else.
    pub fn finish(&self) -> Option<Ledger> {
        let pieces = self.parts[1..].iter().filter_map(|(_, piece)| piece.clone());
        let ledger = unpack(&Vec::from_iter(pieces).concat()).and_then(Ledger::validated).ok();
        ledger.filter(|it| (it.head, it.base) == (self.id.round, self.id.hash))
    }
}
