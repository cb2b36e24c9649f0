//! Fetching a checkpoint from many servers at once.
//!
//! One server gives its *outline*, which has a hash for each piece, and any server can then give any
//! piece. That proves nothing about the checkpoint: only a stage that builds on it does.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::chain::ledger::Ledger;
use crate::chain::memo::Shared;
use crate::net::Net;
use crate::sync::fetch::Crew;
use crate::types::codec::{pack, prefix, unpack};
use crate::types::{PeerId, Position, Round};
use crate::wire::Object;

/// Small enough that the roster of 10,000 members is shared among ten servers.
const PIECE_BYTES: usize = 64 << 10;
/// Bounds what servers can make a receiver hold: a checkpoint of half a million members.
const MAX_PIECES: usize = (32 << 20) / PIECE_BYTES;
/// When this many pieces do not fit an outline, the fault is more likely the outline's.
const MAX_MISFITS: u8 = 4;

#[derive(Serialize, Deserialize)]
struct Outline {
    head: Round,
    position: Position,
    hashes: Vec<[u8; 16]>,
}

impl Outline {
    fn is_sound(&self) -> bool {
        (1..=MAX_PIECES).contains(&self.hashes.len()) && self.head < Round(1 << 40)
    }
}

fn hash(piece: &[u8]) -> [u8; 16] {
    prefix(blake3::hash(piece).as_bytes())
}

/// What a server has to offer: the outline and then, if it is at the position `asked` for, the pieces.
pub(crate) fn checkpoint_parts(shared: &Shared, ledger: &Ledger, asked: Position) -> Vec<Bytes> {
    let whole = shared.packed(ledger.base, || pack(ledger));
    let pieces = whole.chunks(PIECE_BYTES);
    let hashes = pieces.clone().map(hash).collect();
    let outline = Outline { head: ledger.head, position: ledger.position, hashes };
    let pieces = pieces.filter(|_| ledger.position == asked).map(|piece| whole.slice_ref(piece));
    [pack(&outline).into()].into_iter().chain(pieces).collect()
}

pub(super) struct Assembly {
    /// It is to be the last checkpoint at or before this.
    pub at_most: Position,
    outline: Option<Outline>,
    /// Who gave the outline.
    pub author: Option<PeerId>,
    pieces: Vec<Option<Bytes>>,
    misfits: u8,
}

impl Assembly {
    pub fn new(at_most: Position) -> Self {
        Self { at_most, outline: None, author: None, pieces: Vec::new(), misfits: 0 }
    }

    /// The round and position that the outline claims.
    pub fn place(&self) -> Option<(Round, Position)> {
        self.outline.as_ref().map(|outline| (outline.head, outline.position))
    }

    /// Takes the outline, which is part 0, or a piece. Returns whether it fits.
    pub fn take(&mut self, server: PeerId, part: u16, bytes: Bytes) -> bool {
        let Some(index) = usize::from(part).checked_sub(1) else {
            self.outline = unpack::<Outline>(&bytes).ok().filter(Outline::is_sound);
            self.pieces = vec![None; self.outline.as_ref().map_or(0, |it| it.hashes.len())];
            self.author = Some(server);
            self.misfits += u8::from(self.outline.is_none());
            return self.outline.is_some();
        };
        let expected = self.outline.as_ref().and_then(|outline| outline.hashes.get(index));
        let fits = bytes.len() <= PIECE_BYTES && expected == Some(&hash(&bytes));
        if fits {
            self.pieces[index] = Some(bytes);
        }
        self.misfits += u8::from(!fits);
        fits
    }

    /// Asks for what is neither here nor on its way. Returns false if there is no hope of it.
    pub fn order(&self, net: &mut Net, crew: &mut Crew) -> bool {
        let lacking: Vec<Object> = match self.place() {
            None => vec![Object::Checkpoint(self.at_most, 0)],
            Some((_, position)) => {
                let parts = (1..).zip(&self.pieces).filter(|(_, piece)| piece.is_none());
                parts.map(|(part, _)| Object::Checkpoint(position, part)).collect()
            }
        };
        for object in lacking {
            if !crew.objects().any(|other| other == object) && !crew.order(net, object) {
                return crew.can_supply(object) && self.misfits < MAX_MISFITS;
            }
        }
        self.misfits < MAX_MISFITS
    }

    pub fn is_whole(&self) -> bool {
        self.outline.is_some() && self.pieces.iter().all(Option::is_some)
    }

    /// The ledger, if it is well formed and the one that was outlined.
    pub fn finish(&self) -> Option<Ledger> {
        let whole = self.pieces.iter().flatten().cloned().collect::<Vec<_>>().concat();
        let ledger = unpack::<Ledger>(&whole).and_then(Ledger::validated).ok()?;
        (self.place() == Some((ledger.head, ledger.position))).then_some(ledger)
    }
}
