//! Whatever is fetched in parts, each of which can be checked by itself against the name of the whole.
//!
//! Part 0 brings a hash for each other part. For a checkpoint or a snapshot it is the [outline](super::snapshot::outline),
//! and the name is the hash of that. A *blob*, such as a module of rules, is named by the plain BLAKE3 hash of its bytes.
//! BLAKE3 is a tree, so a blob's part 0 is its *head*: the number of pieces before the last in two bytes, the tree's value
//! for each of those, and the last piece itself. Without that piece, a liar could pass off a higher level of the tree.

use std::ops::Range;

use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use bytes::Bytes;

use crate::types::codec::Hash;
use crate::types::delta::{Delta, Part};
use crate::types::snapshot::{MAX_SNAPSHOT_BYTES, Offer, PIECE_BYTES};

/// The largest blob.
pub const MAX_BLOB_BYTES: usize = 16 << 20;
/// No part of a blob is larger.
pub const MAX_HEAD_BYTES: usize = PIECE_BYTES + MAX_BLOB_BYTES / PIECE_BYTES * size_of::<Hash>();

/// The start of a blob's hash, which names it in a datagram.
pub type BlobName = [u8; 16];

#[derive(Clone, Copy)]
enum Kind {
    Outlined { most_pieces: usize },
    Blob,
}

/// What has come of a whole.
pub struct Pieces {
    kind: Kind,
    /// Each part's hash, and the part once it has come.
    parts: Vec<(Hash, Option<Bytes>)>,
    delta: Option<Box<Delta>>,
}

impl Pieces {
    /// For a whole whose outline has this hash. The limit bounds what a false name can make a receiver hold.
    pub fn outlined(hash: Hash, most_pieces: usize) -> Self {
        Self { kind: Kind::Outlined { most_pieces }, parts: vec![(hash, None)], delta: None }
    }

    /// For a snapshot. What it shares with the bytes that the receiver `has` is [not fetched](super::delta).
    pub fn of_snapshot(offer: Offer, has: Vec<Bytes>) -> Self {
        let delta = Delta::new(MAX_SNAPSHOT_BYTES.min(offer.bytes as usize), has).map(Box::new);
        Self { delta, ..Self::outlined(offer.hash, MAX_SNAPSHOT_BYTES / PIECE_BYTES) }
    }

    /// For the blob with this hash.
    pub fn of_blob(hash: Hash) -> Self {
        Self { kind: Kind::Blob, parts: vec![(hash, None)], delta: None }
    }

    /// Does a few milliseconds of the work that must come before it asks for pieces. Returns whether there is more.
    pub fn prepare(&mut self) -> bool {
        self.delta.as_mut().is_some_and(|it| it.prepare())
    }

    /// What to ask for, in order.
    pub fn wants(&self) -> impl Iterator<Item = Part> {
        let delta = self.delta.as_deref().filter(|_| self.part(0).is_some());
        let plain = self.missing().filter(move |part| delta.is_none_or(|it| !it.covers(part - 1)));
        delta.into_iter().flat_map(Delta::wants).chain(plain.map(Part::Plain))
    }

    /// Takes the answer for one of those. Returns false if that shows its sender to be a liar.
    pub fn take_part(&mut self, part: Part, bytes: Bytes) -> bool {
        let made = match (part, &mut self.delta) {
            (Part::Plain(part), _) => return self.take(part, bytes),
            (_, Some(delta)) => delta.take(part, &bytes),
            (_, None) => None,
        };
        made.map(|it| it.into_iter().for_each(|(index, piece)| _ = self.take(index + 1, piece)))
            .is_some()
    }

    /// The pieces that have come.
    pub fn into_pieces(self) -> Vec<Bytes> {
        self.parts.into_iter().skip(1).filter_map(|it| it.1).collect()
    }

    /// Keeps a part if it fits, and returns whether it does.
    pub fn take(&mut self, part: u16, bytes: Bytes) -> bool {
        let Some((hash, place)) = self.parts.get_mut(usize::from(part)) else { return false };
        let is_hashed = |most| bytes.len() <= most && blake3::hash(&bytes) == *hash;
        let brought = match (self.kind, part) {
            (Kind::Outlined { most_pieces }, 0) => {
                is_hashed(size_of::<Hash>() * most_pieces).then(|| bytes.as_chunks().0)
            }
            (Kind::Outlined { .. }, _) => is_hashed(PIECE_BYTES).then_some(&[][..]),
            (Kind::Blob, 0) => {
                split_head(&bytes).filter(|it| root(it.0, it.1) == *hash).map(|it| it.0)
            }
            (Kind::Blob, _) => is_piece(part, &bytes, hash).then_some(&[][..]),
        };
        let Some(brought) = brought else { return false };
        if place.replace(bytes.clone()).is_none() {
            self.parts.extend(brought.iter().map(|&hash| (hash, None)));
        }
        true
    }

    /// A part, if it has come.
    pub fn part(&self, part: u16) -> Option<&Bytes> {
        self.parts.get(usize::from(part))?.1.as_ref()
    }

    /// The parts that are known of and have not come, in order.
    pub fn missing(&self) -> impl Iterator<Item = u16> {
        (0..=u16::MAX).zip(&self.parts).filter(|(_, it)| it.1.is_none()).map(|(part, _)| part)
    }

    /// The pieces that have come, in order.
    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        let head = self.part(0).filter(|_| matches!(self.kind, Kind::Blob));
        let last = head.and_then(|it| split_head(it)).map(|it| it.1);
        self.parts[1..].iter().filter_map(|it| it.1.as_deref()).chain(last)
    }

    /// The whole, once no part is missing.
    pub fn whole(&self) -> Option<Bytes> {
        self.missing().next().is_none().then(|| Vec::from_iter(self.pieces()).concat().into())
    }
}

/// What a server needs to know of a blob, to serve any part with one read.
#[derive(Clone, Debug)]
pub struct BlobIndex {
    hash: Hash,
    /// Those of the pieces before the last.
    values: Vec<Hash>,
    bytes: usize,
}

impl BlobIndex {
    /// Hashes all of a blob. `None` if it is over [`MAX_BLOB_BYTES`].
    pub fn of(blob: &[u8]) -> Option<Self> {
        (blob.len() <= MAX_BLOB_BYTES).then(|| {
            let (before, last) =
                blob.split_at(blob.len().saturating_sub(1) / PIECE_BYTES * PIECE_BYTES);
            let pieces = before.chunks(PIECE_BYTES).enumerate();
            let values = Vec::from_iter(pieces.map(|(index, piece)| value(index, piece)));
            Self { hash: root(&values, last), values, bytes: blob.len() }
        })
    }

    /// The blob's hash.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Where the piece of a part lies, if there is such a part.
    pub fn range(&self, part: u16) -> Option<Range<usize>> {
        match usize::from(part) {
            0 => Some(self.values.len() * PIECE_BYTES..self.bytes),
            it => (it <= self.values.len()).then(|| (it - 1) * PIECE_BYTES..it * PIECE_BYTES),
        }
    }

    /// The part to send, from the bytes at its [range](Self::range), unless those are damaged.
    pub fn part(&self, part: u16, piece: &[u8]) -> Option<Bytes> {
        if self.range(part)?.len() != piece.len() {
            None
        } else if part == 0 {
            let count = (self.values.len() as u16).to_le_bytes();
            let head = || [&count, self.values.as_flattened(), piece].concat().into();
            (root(&self.values, piece) == self.hash).then(head)
        } else {
            let is_sound = is_piece(part, piece, &self.values[usize::from(part) - 1]);
            is_sound.then(|| Bytes::copy_from_slice(piece))
        }
    }
}

/// The values and the last piece in a head, if it is well formed.
fn split_head(head: &[u8]) -> Option<(&[Hash], &[u8])> {
    let (&count, rest) = head.split_first_chunk()?;
    let count = usize::from(u16::from_le_bytes(count));
    let (values, last) = rest.split_at_checked(count * size_of::<Hash>())?;
    let fits = count < MAX_BLOB_BYTES / PIECE_BYTES && last.len() <= PIECE_BYTES;
    (fits && (count == 0 || !last.is_empty())).then_some((values.as_chunks().0, last))
}

fn is_piece(part: u16, bytes: &[u8], expected: &Hash) -> bool {
    bytes.len() == PIECE_BYTES && value(usize::from(part) - 1, bytes) == *expected
}

/// The tree's value for a piece that is not empty, and is not the only one.
fn value(index: usize, piece: &[u8]) -> Hash {
    let offset = (index * PIECE_BYTES) as u64;
    blake3::Hasher::new().set_input_offset(offset).update(piece).finalize_non_root()
}

/// The hash of the blob that has pieces with these values, and then this one.
fn root(before: &[Hash], last: &[u8]) -> Hash {
    fn halves(values: &[Hash]) -> [Hash; 2] {
        let (left, right) = values.split_at(values.len().next_power_of_two() / 2);
        [left, right].map(|half| match half {
            [only] => *only,
            _ => {
                let [left, right] = halves(half);
                merge_subtrees_non_root(&left, &right, Mode::Hash)
            }
        })
    }
    if before.is_empty() {
        return blake3::hash(last).into();
    }
    let [left, right] = halves(&[before, &[value(before.len(), last)]].concat());
    merge_subtrees_root(&left, &right, Mode::Hash).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parts_of(blob: &[u8]) -> Vec<Bytes> {
        let index = BlobIndex::of(blob).unwrap();
        assert_eq!(blake3::hash(blob), index.hash());
        (0..).map_while(|part| index.part(part, &blob[index.range(part)?])).collect()
    }

    #[test]
    fn any_blob_comes_whole_from_parts_in_any_order_and_no_changed_part_is_taken() {
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let near = [0, 1, 1023, 1025, PIECE_BYTES - 1, rng.usize(..PIECE_BYTES)];
            let mut blob = vec![0; rng.usize(..10) * PIECE_BYTES + rng.choice(near).unwrap()];
            rng.fill(&mut blob);
            let (parts, mut pieces) =
                (parts_of(&blob), Pieces::of_blob(blake3::hash(&blob).into()));
            while let Some(part) = rng.choice(Vec::from_iter(pieces.missing())) {
                let sound = &parts[usize::from(part)];
                let (mut flipped, at) = (sound.to_vec(), rng.usize(..sound.len()));
                flipped[at] ^= 1 << rng.u8(..8);
                let other = rng.choice(&parts).filter(|it| *it != sound).cloned();
                let longer = [sound, &[0][..]].concat().into();
                for lie in [flipped.into(), sound.slice(..at), longer].into_iter().chain(other) {
                    assert!(!pieces.take(part, lie), "seed {seed}");
                }
                assert!(pieces.whole().is_none() && pieces.take(part, sound.clone()));
            }
            assert_eq!(pieces.whole().unwrap(), blob, "seed {seed}");
        }
    }

    #[test]
    fn a_head_with_a_higher_level_of_the_tree_is_refused() {
        let blob = vec![7; 2 * PIECE_BYTES + 1];
        let values = BlobIndex::of(&blob).unwrap().values;
        let merged = merge_subtrees_non_root(&values[0], &values[1], Mode::Hash);
        let head = [&[1, 0][..], &merged, &[7]].concat();
        assert!(!Pieces::of_blob(blake3::hash(&blob).into()).take(0, head.into()));
    }

    #[test]
    fn a_blob_over_the_limit_is_neither_served_nor_taken() {
        let blob = vec![7; MAX_BLOB_BYTES + 1];
        assert!(BlobIndex::of(&blob).is_none());
        assert!(
            Pieces::of_blob(blake3::hash(&blob[1..]).into())
                .take(0, parts_of(&blob[1..]).remove(0))
        );
        let values = Vec::from_iter((0..256).map(|index| value(index, &blob[..PIECE_BYTES])));
        assert_eq!(blake3::hash(&blob), root(&values, &[7]));
        let head = [&[0, 1][..], values.as_flattened(), &[7]].concat();
        assert!(!Pieces::of_blob(blake3::hash(&blob).into()).take(0, head.into()));
    }
}
