//! A game's own state at a position, and the hashes by which peers compare and check it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::types::codec::{Hash, prefix};
use crate::types::units::Position;

/// The largest snapshot.
pub const MAX_SNAPSHOT_BYTES: usize = 256 << 20;
/// How many snapshots a peer offers at once.
pub const MAX_SNAPSHOTS: usize = 4;
/// Checkpoints and snapshots are fetched in pieces of this size, so that many servers share the work.
pub const PIECE_BYTES: usize = 64 << 10;

/// The hashes of the pieces of a checkpoint or a snapshot. The whole is named by the hash of this, so
/// that each piece can be checked by itself.
pub fn outline(whole: &[u8]) -> Vec<u8> {
    whole.chunks(PIECE_BYTES).flat_map(|piece| *blake3::hash(piece).as_bytes()).collect()
}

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

/// Names a snapshot by its position, its size and its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Offer {
    /// The last event that it includes.
    pub position: Position,
    /// Its size.
    pub bytes: u32,
    /// The hash of its pieces' hashes.
    pub hash: Hash,
}

/// A game's state differs from other games'. Load the sealed snapshot once there is one, and go on from there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this game's state at position {} differs from {}, and check that every copy of the game \
     computes and encodes the same state",
    own.position,
    if *is_settled {
        "the world's; load a snapshot and go on from there"
    } else {
        "that of as many other games or more, and no state is sealed; there is a snapshot to load \
         once most games agree, so have the wrong ones leave"
    }
)]
pub struct Desync {
    /// The snapshot that this game handed over.
    pub own: Offer,
    /// The one that the world has sealed at the same position, or else the one that other games reported.
    pub sealed: Offer,
    /// Whether the world has sealed a snapshot there or later. Until then the games are split, nobody
    /// knows which is right, and there is none to load.
    pub is_settled: bool,
}

/// A snapshot's name and the hashes of its pieces. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    offer: Offer,
    #[doc(hidden)]
    pub outline: Bytes,
}

impl Manifest {
    /// Hashes all of a snapshot, so a driver does this off its event loop. `None` if it is over
    /// [`MAX_SNAPSHOT_BYTES`].
    pub fn of(snapshot: &Snapshot) -> Option<Self> {
        let Snapshot { position, ref bytes } = *snapshot;
        (bytes.len() <= MAX_SNAPSHOT_BYTES).then(|| {
            let outline = Bytes::from(outline(bytes));
            let hash = blake3::hash(&outline).into();
            Self { offer: Offer { position, bytes: bytes.len() as u32, hash }, outline }
        })
    }

    /// What peers compare.
    pub fn offer(&self) -> Offer {
        self.offer
    }
}

impl Offer {
    /// Names it in each chunk, where the whole hash would not fit.
    #[doc(hidden)]
    pub fn name(&self) -> [u8; 8] {
        prefix(&self.hash)
    }
}
