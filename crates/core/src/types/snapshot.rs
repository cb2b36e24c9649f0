//! A game's own state at a position, and the hashes by which peers compare and check it.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::types::{Hash, Position, prefix};

/// The largest snapshot.
pub const MAX_SNAPSHOT_BYTES: usize = 256 << 20;
/// How many snapshots a peer offers at once.
pub const MAX_SNAPSHOTS: usize = 4;
/// Checkpoints and snapshots are fetched in pieces of this size, so that many servers share the work.
pub(crate) const PIECE_BYTES: usize = 64 << 10;

/// Computes the *outline* of a checkpoint or a snapshot: the list of its pieces' hashes. The whole is named
/// by the hash of its outline, so that each piece can be checked by itself.
pub(crate) fn outline(whole: &[u8]) -> Vec<u8> {
    whole.chunks(PIECE_BYTES).flat_map(|piece| *blake3::hash(piece).as_bytes()).collect()
}

/// A game's state after the event at `position`.
#[derive(Clone, derive_more::Debug, PartialEq, Eq)]
#[debug("Snapshot({} bytes at {position})", bytes.len())]
pub struct Snapshot {
    /// The position of the last event that the state includes.
    pub position: Position,
    /// The state, in the game's own encoding.
    pub bytes: Bytes,
}

/// Names a snapshot by its position, its size and its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Offer {
    /// The position of the last event that the snapshot includes.
    pub position: Position,
    /// The snapshot's size.
    pub bytes: u32,
    /// The hash of the list of the hashes of the snapshot's pieces.
    pub hash: Hash,
}

/// A game's state differs from the world's. Load the sealed snapshot, and go on from there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this game's state at position {} differs from the world's; load a snapshot and go on from there, \
     and check that every copy of the game computes and encodes the same state",
    own.position
)]
pub struct Desync {
    /// The snapshot that this game handed over.
    pub own: Offer,
    /// The snapshot that the world has sealed at the same position.
    pub sealed: Offer,
}

/// A snapshot's name and the hashes of its pieces. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    offer: Offer,
    pub(crate) outline: Bytes,
}

impl Manifest {
    /// Hashes a whole snapshot, so a driver should call this off its event loop. Returns `None` if the
    /// snapshot is over [`MAX_SNAPSHOT_BYTES`].
    pub fn of(snapshot: &Snapshot) -> Option<Self> {
        let Snapshot { position, ref bytes } = *snapshot;
        (bytes.len() <= MAX_SNAPSHOT_BYTES).then(|| {
            let outline = Bytes::from(outline(bytes));
            let hash = blake3::hash(&outline).into();
            Self { offer: Offer { position, bytes: bytes.len() as u32, hash }, outline }
        })
    }

    /// The snapshot's position, size and hash, which are what peers compare.
    pub fn offer(&self) -> Offer {
        self.offer
    }
}

impl Offer {
    /// The first bytes of the hash. They name the snapshot in each datagram of a download, where
    /// the whole hash would not fit.
    pub(crate) fn name(&self) -> [u8; 8] {
        prefix(&self.hash)
    }

    /// The range of the snapshot's bytes that a part of a download holds. It is `None` for part 0,
    /// which is the outline.
    pub(crate) fn piece(&self, part: u16) -> Option<Range<usize>> {
        let start = usize::from(part.checked_sub(1)?).checked_mul(PIECE_BYTES)?;
        Some(start..(self.bytes as usize).min(start.saturating_add(PIECE_BYTES)))
            .filter(|range| !range.is_empty())
    }
}
