//! Fetching a checkpoint or a snapshot from many servers at once.
//!
//! The hash of either is that of its [`outline`], which has a hash for each piece. So any server can
//! give any part, and a false part shows at once who sent it.

use bytes::Bytes;

use crate::chain::ledger::Ledger;
use crate::chain::memo::Shared;
use crate::net::Net;
use crate::sync::fetch::Fetcher;
use crate::types::codec::{pack, unpack};
use crate::types::snapshot::{PIECE_BYTES, outline};
use crate::types::{CheckpointId, Hash, MAX_SNAPSHOT_BYTES};
use crate::wire::Object;

/// What a server has to offer: the outline, and then the pieces.
pub(super) fn checkpoint_parts(shared: &Shared, ledger: &Ledger) -> Vec<Bytes> {
    let whole = shared.packed(ledger.base, || pack(ledger));
    let pieces = whole.chunks(PIECE_BYTES).map(|piece| whole.slice_ref(piece));
    [outline(&whole).into()].into_iter().chain(pieces).collect()
}

/// The name of something that is fetched by its outline.
pub(crate) trait Outlined {
    /// Bounds what a false name can make a receiver hold.
    const MAX_PIECES: usize = MAX_SNAPSHOT_BYTES / PIECE_BYTES;

    /// The hash of the outline.
    fn hash(&self) -> Hash;

    /// What to ask a server for. Part 0 is the outline, and the pieces follow.
    fn part(&self, part: u16) -> Object;
}

impl Outlined for CheckpointId {
    /// Enough for 200,000 members.
    const MAX_PIECES: usize = (32 << 20) / PIECE_BYTES;

    fn hash(&self) -> Hash {
        self.hash
    }

    fn part(&self, part: u16) -> Object {
        Object::Checkpoint(self.round, part)
    }
}

pub(crate) struct Assembly<Id = CheckpointId> {
    pub id: Id,
    /// Each part's hash, and the part once it has come. The outline is first, and brings the rest.
    parts: Vec<(Hash, Option<Bytes>)>,
}

impl<Id: Outlined> Assembly<Id> {
    pub fn new(id: Id) -> Self {
        Self { parts: vec![(id.hash(), None)], id }
    }

    /// Takes the outline, which is part 0, or a piece. Returns whether it fits.
    pub fn take(&mut self, part: u16, bytes: Bytes) -> bool {
        let most = if part == 0 { size_of::<Hash>() * Id::MAX_PIECES } else { PIECE_BYTES };
        let fits = |it: &&mut (Hash, _)| bytes.len() <= most && blake3::hash(&bytes) == it.0;
        let Some((_, place)) = self.parts.get_mut(usize::from(part)).filter(fits) else {
            return false;
        };
        if place.replace(bytes.clone()).is_none() && part == 0 {
            self.parts.extend(bytes.as_chunks().0.iter().map(|&it| (it, None)));
        }
        true
    }

    /// Asks for what is neither here nor on its way. Returns false if there is no hope of it.
    pub fn order(&self, net: &mut Net, fetcher: &mut Fetcher) -> bool {
        self.order_up_to(net, fetcher, usize::MAX)
    }

    /// The same, for only the first `width` parts that are lacking.
    pub fn order_up_to(&self, net: &mut Net, fetcher: &mut Fetcher, width: usize) -> bool {
        let lacking = (0..).zip(&self.parts).filter(|(_, (_, bytes))| bytes.is_none());
        for object in lacking.take(width).map(|(part, _)| self.id.part(part)) {
            if !fetcher.objects().any(|other| other == object) && !fetcher.order(net, object) {
                return fetcher.can_supply(object);
            }
        }
        true
    }

    pub fn has_outline(&self) -> bool {
        self.parts[0].1.is_some()
    }

    pub fn is_whole(&self) -> bool {
        self.parts.iter().all(|(_, bytes)| bytes.is_some())
    }

    /// The pieces that have come.
    pub fn pieces(&self) -> impl Iterator<Item = &Bytes> {
        self.parts[1..].iter().filter_map(|(_, piece)| piece.as_ref())
    }

    pub fn bytes(&self) -> Vec<u8> {
        Vec::from_iter(self.pieces().cloned()).concat()
    }
}

impl Assembly {
    /// The ledger, unless the hash that was believed is of something else.
    pub fn finish(&self) -> Option<Ledger> {
        let ledger = unpack(&self.bytes()).and_then(Ledger::validated).ok();
        ledger.filter(|it| it.own_id() == Some(self.id))
    }
}
