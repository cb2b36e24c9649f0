//! A game's own state at a position, and the hashes by which peers compare and check it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::types::codec::{Hash, prefix};
use crate::types::units::Position;

/// The largest snapshot.
pub const MAX_SNAPSHOT_BYTES: usize = 256 << 20;
/// How many snapshots a peer offers at once.
pub const MAX_SNAPSHOTS: usize = 4;
/// What a false server can waste before it is found out. The largest manifest is then 32 KiB.
const PIECE_BYTES: usize = 256 << 10;

/// A game's state after the event at `position`.
#[derive(Clone, PartialEq, Eq)]
pub struct Snapshot {
    /// The last event that it includes.
    pub position: Position,
    /// The game's own encoding.
    pub bytes: Bytes,
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Snapshot({} bytes at {})", self.bytes.len(), self.position)
    }
}

/// What a peer says of a snapshot that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Offer {
    /// The last event that it includes.
    pub position: Position,
    /// Its size.
    pub bytes: u32,
    /// The hash of its pieces' hashes.
    pub hash: Hash,
}

/// A peer's answer to the question of which snapshots it holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offers {
    /// At most [`MAX_SNAPSHOTS`].
    pub held: Vec<Offer>,
    /// Its own game is waiting for a snapshot, and so cannot make any.
    pub seeking: bool,
}

/// A snapshot's hashes, by which each piece can be checked alone. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub(crate) offer: Offer,
    pub(crate) pieces: Arc<[Hash]>,
}

impl Manifest {
    /// Hashes all of a snapshot, so a driver does this off its event loop. `None` if it is over
    /// [`MAX_SNAPSHOT_BYTES`].
    pub fn of(snapshot: &Snapshot) -> Option<Self> {
        let Snapshot { position, ref bytes } = *snapshot;
        (bytes.len() <= MAX_SNAPSHOT_BYTES).then(|| {
            let pieces: Arc<[Hash]> = bytes.chunks(PIECE_BYTES).map(hash).collect();
            let hash = hash(pieces.as_flattened());
            Self { offer: Offer { position, bytes: bytes.len() as u32, hash }, pieces }
        })
    }

    /// What peers compare.
    pub fn offer(&self) -> Offer {
        self.offer
    }

    /// The manifest of `offer`, if these bytes are it.
    pub(crate) fn checked(offer: Offer, bytes: &[u8]) -> Option<Self> {
        let (pieces, []) = bytes.as_chunks() else { return None };
        let fits = pieces.len() == offer.pieces() && hash(bytes) == offer.hash;
        fits.then(|| Self { offer, pieces: pieces.into() })
    }

    /// What a server sends for [`Object::Manifest`](crate::wire::Object::Manifest).
    pub(crate) fn bytes(&self) -> &[u8] {
        self.pieces.as_flattened()
    }
}

impl Offer {
    /// Names it in each chunk, where the whole hash would not fit.
    pub(crate) fn name(&self) -> [u8; 8] {
        prefix(&self.hash)
    }

    pub(crate) fn pieces(&self) -> usize {
        (self.bytes as usize).div_ceil(PIECE_BYTES)
    }

    /// Where a piece lies, if there is such a piece.
    pub(crate) fn piece(&self, index: u16) -> Option<Range<usize>> {
        let start = usize::from(index).checked_mul(PIECE_BYTES)?;
        Some(start..(self.bytes as usize).min(start.saturating_add(PIECE_BYTES)))
            .filter(|range| !range.is_empty())
    }
}

pub(crate) fn hash(bytes: &[u8]) -> Hash {
    blake3::derive_key("murmuration snapshot", bytes)
}
