//! Puts a checkpoint or a snapshot together from pieces that many providers send.
//!
//! Both are named by the hash of their [outline](crate::types::snapshot::outline), which lists the hash of
//! each piece. Each part can therefore be checked by itself, and a false one shows at once who sent it.

use bytes::Bytes;

use crate::net::Net;
use crate::sync::fetch::Fetcher;
use crate::types::{Hash, MAX_SNAPSHOT_BYTES, PIECE_BYTES};
use crate::wire::Object;

/// The largest checkpoint that a peer will download, which bounds its memory if it is given a false
/// hash. It is enough for 200,000 members.
const MAX_CHECKPOINT_BYTES: usize = 32 << 20;

pub(super) struct Assembly<Name> {
    /// The caller's name for the checkpoint or snapshot that is being assembled.
    pub name: Name,
    /// The object that is part 0, the outline.
    outline: Object,
    /// The hash of each part, and the part itself once it has come. Until the outline (part 0) has
    /// come, this has only the outline's entry.
    parts: Vec<(Hash, Option<Bytes>)>,
}

impl<Name> Assembly<Name> {
    pub fn new(name: Name, outline: Object, hash: Hash) -> Self {
        Self { name, outline, parts: vec![(hash, None)] }
    }

    /// Stores a downloaded part. Returns false if it belongs to this checkpoint or snapshot, but
    /// has the wrong hash or is too large.
    pub fn take(&mut self, object: Object, bytes: Bytes) -> bool {
        let (outline, part) = object.split();
        let most = match object {
            _ if outline != self.outline => return true,
            Object::Checkpoint(_, 0) => MAX_CHECKPOINT_BYTES / PIECE_BYTES * size_of::<Hash>(),
            Object::Snapshot(_, 0) => MAX_SNAPSHOT_BYTES / PIECE_BYTES * size_of::<Hash>(),
            _ => PIECE_BYTES,
        };
        let fits = |it: &&mut (Hash, _)| bytes.len() <= most && blake3::hash(&bytes) == it.0;
        let Some((_, place)) = self.parts.get_mut(part).filter(fits) else { return false };
        if place.replace(bytes.clone()).is_none() && part == 0 {
            self.parts.extend(bytes.as_chunks().0.iter().map(|&it| (it, None)));
        }
        true
    }

    /// Requests the parts that have neither arrived nor been requested. Returns false if no
    /// provider is left for one.
    pub fn order(&self, net: &mut Net, fetcher: &mut Fetcher) -> bool {
        let missing = (0..).zip(&self.parts).filter(|(_, (_, bytes))| bytes.is_none());
        for object in missing.map(|(part, _)| self.outline.part(part)) {
            if !fetcher.objects().any(|other| other == object) && !fetcher.order(net, object) {
                return fetcher.can_supply(object);
            }
        }
        true
    }

    /// The pieces that have come.
    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        self.parts[1..].iter().filter_map(|(_, piece)| piece.as_deref())
    }

    /// The whole checkpoint or snapshot, once every part has come.
    pub fn whole(&self) -> Option<Vec<u8>> {
        let is_whole = self.parts.iter().all(|(_, bytes)| bytes.is_some());
        is_whole.then(|| Vec::from_iter(self.pieces()).concat())
    }
}
