//! Fetching a checkpoint from many servers at once.
//!
//! One server gives its *outline*, which has a hash for each piece, and any server can then give any
//! piece. The whole must have the hash that was asked for.

use bytes::Bytes;

use crate::chain::ledger::Ledger;
use crate::chain::memo::Shared;
use crate::net::Net;
use crate::sync::fetch::Fetcher;
use crate::types::codec::{pack, prefix, unpack};
use crate::types::{CheckpointId, PeerId};
use crate::wire::Object;

/// Small enough that the roster of 10,000 members is shared among all servers.
const PIECE_BYTES: usize = 64 << 10;
/// Bounds what servers can make a receiver hold: a checkpoint of 200,000 members.
const MAX_PIECES: usize = (32 << 20) / PIECE_BYTES;
/// When this many pieces do not fit an outline, the fault is more likely the outline's.
const MAX_MISFITS: u8 = 4;

fn hash(piece: &[u8]) -> [u8; 16] {
    prefix(blake3::hash(piece).as_bytes())
}

/// What a server has to offer: the outline, and then the pieces.
pub(super) fn checkpoint_parts(shared: &Shared, ledger: &Ledger) -> Vec<Bytes> {
    let whole = shared.packed(ledger.base, || pack(ledger));
    let outline = Vec::from_iter(whole.chunks(PIECE_BYTES).flat_map(hash));
    let pieces = whole.chunks(PIECE_BYTES).map(|piece| whole.slice_ref(piece));
    [outline.into()].into_iter().chain(pieces).collect()
}

pub(super) struct Assembly {
    pub id: CheckpointId,
    /// Who gave the outline.
    pub outliner: Option<PeerId>,
    /// Each piece's hash, and the piece once it has come.
    pieces: Vec<([u8; 16], Option<Bytes>)>,
    misfits: u8,
}

impl Assembly {
    pub fn new(id: CheckpointId) -> Self {
        Self { id, outliner: None, pieces: Vec::new(), misfits: 0 }
    }

    /// Takes the outline, which is part 0, or a piece. Returns whether it fits.
    pub fn take(&mut self, server: PeerId, part: u16, bytes: Bytes) -> bool {
        let Some(index) = usize::from(part).checked_sub(1) else {
            let (hashes, rest) = bytes.as_chunks();
            let fits = rest.is_empty() && (1..=MAX_PIECES).contains(&hashes.len());
            if fits {
                (self.outliner, self.pieces) =
                    (Some(server), hashes.iter().map(|&it| (it, None)).collect());
            }
            return fits;
        };
        let fits = |it: &&mut (_, _)| bytes.len() <= PIECE_BYTES && it.0 == hash(&bytes);
        let place = self.pieces.get_mut(index).filter(fits);
        self.misfits += u8::from(place.is_none());
        place.map(|place| place.1 = Some(bytes)).is_some()
    }

    /// Asks for what is neither here nor on its way. Returns false if there is no hope of it.
    pub fn order(&self, net: &mut Net, fetcher: &mut Fetcher) -> bool {
        let pieces = (1..).zip(&self.pieces).filter(|(_, (_, piece))| piece.is_none());
        let outline = self.outliner.is_none().then_some(0);
        for part in outline.into_iter().chain(pieces.map(|(part, _)| part)) {
            let object = Object::Checkpoint(self.id.round, part);
            if !fetcher.objects().any(|other| other == object) && !fetcher.order(net, object) {
                return fetcher.can_supply(object) && self.misfits < MAX_MISFITS;
            }
        }
        self.misfits < MAX_MISFITS
    }

    pub fn is_whole(&self) -> bool {
        self.outliner.is_some() && self.pieces.iter().all(|(_, piece)| piece.is_some())
    }

    /// The ledger, if it is the one that was asked for.
    pub fn finish(&self) -> Option<Ledger> {
        let whole =
            Vec::from_iter(self.pieces.iter().filter_map(|(_, piece)| piece.clone())).concat();
        let ledger = (blake3::hash(&whole) == self.id.hash).then(|| unpack::<Ledger>(&whole))?;
        ledger.and_then(Ledger::validated).ok().filter(|ledger| ledger.own_id() == Some(self.id))
    }
}
