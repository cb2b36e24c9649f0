//! Rebuilding a snapshot's pieces from bytes that the receiver has, such as an older snapshot.
//!
//! Both ends cut their bytes into *chunks* at places that the content chooses, so an edit changes only the chunks
//! around it. A server's *sketch* names the chunks of some pieces, and the receiver asks for those that it lacks as a
//! *patch*. Neither is believed: a piece counts once it has the hash that the outline gives, and is otherwise fetched whole.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use fastcdc::v2020::FastCDC;
use serde::{Deserialize, Serialize};

use crate::types::codec::{pack, prefix};
use crate::types::snapshot::PIECE_BYTES;

/// How many pieces a sketch has, and a patch at most.
const SKETCH_PIECES: u16 = 16;
/// A patch chooses among so many chunks. One piece has half as many at most.
const PATCH_CHUNKS: usize = 1024;
/// A patch takes no further piece once it has this size.
const PATCH_BYTES: usize = PIECE_BYTES;
/// How much it cuts and hashes in one step, which takes about 3 ms.
const STEP_BYTES: usize = 2 << 20;
/// A smaller snapshot comes as fast whole.
const LEAST_BYTES: usize = 4 * PIECE_BYTES;

/// The start of a chunk's hash. A collision only has a piece fetched whole.
type Name = [u8; 6];

/// What a receiver asks of a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    /// Part 0 is the outline or the head, and the pieces follow.
    Plain(u16),
    /// For each chunk of the pieces from this index on, its length in two bytes and its name.
    Sketch(u16),
    /// A byte of zero, and the chosen chunks.
    Patch(Patch),
}

/// Some chunks of consecutive pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Patch {
    /// The first piece's index.
    first: u16,
    pieces: u8,
    /// A bit for each of their chunks.
    chosen: [u128; PATCH_CHUNKS / 128],
}

/// Sketches take 1.6% of a snapshot, and a small edit about 650 bytes (journal 5601).
fn chunks(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    FastCDC::new(bytes, 128, 512, 2048).map(|it| &bytes[it.offset..it.offset + it.length])
}

fn name(chunk: &[u8]) -> Name {
    prefix(blake3::hash(chunk).as_bytes())
}

impl Patch {
    /// Names it in each datagram of its answer.
    pub fn tag(&self) -> [u8; 8] {
        prefix(blake3::hash(&pack(self)).as_bytes())
    }

    fn has(&self, chunk: usize) -> bool {
        self.chosen.get(chunk / 128).is_some_and(|it| it >> (chunk % 128) & 1 == 1)
    }
}

impl Part {
    /// The bytes that a server must read of a whole of this `size`, if it has such a part. The outline has none.
    pub fn range(&self, size: usize) -> Option<Range<usize>> {
        let (first, pieces) = match *self {
            Self::Plain(part) => (part.checked_sub(1)?, 1),
            Self::Sketch(first) => (first, SKETCH_PIECES),
            Self::Patch(it) => (it.first, SKETCH_PIECES.min(it.pieces.into())),
        };
        let start = usize::from(first).checked_mul(PIECE_BYTES)?;
        let end = start.saturating_add(usize::from(pieces) * PIECE_BYTES).min(size);
        (start < end).then_some(start..end)
    }

    /// What the server sends, from the bytes of that [range](Self::range).
    pub fn answer(&self, read: Bytes) -> Bytes {
        let all = read.chunks(PIECE_BYTES).flat_map(chunks);
        match self {
            Self::Plain(_) => read.clone(),
            Self::Sketch(_) => {
                let entry = |it: &[u8]| (it.len() as u16).to_le_bytes().into_iter().chain(name(it));
                all.flat_map(entry).collect()
            }
            Self::Patch(patch) => {
                let chosen = all.enumerate().filter(|it| patch.has(it.0)).map(|it| it.1);
                Vec::from_iter([&[0][..]].into_iter().chain(chosen)).concat().into()
            }
        }
    }
}

/// A piece's index and its chunks: those that the receiver has, and the lengths of the others.
type Draft = (u16, Vec<Result<Bytes, usize>>);

/// The receiver's side.
#[derive(Default)]
pub(super) struct Delta {
    size: usize,
    uncut: VecDeque<Bytes>,
    known: BTreeMap<Name, Bytes>,
    /// The first pieces of the sketches that have yet to come.
    sketches: BTreeSet<u16>,
    patches: BTreeMap<Patch, Vec<Draft>>,
    /// The pieces that those patches will make.
    drafted: BTreeSet<u16>,
}

impl Delta {
    /// For a whole of this `size`, unless that or what it `has` is too little to be worth it.
    pub fn new(size: usize, has: Vec<Bytes>) -> Option<Self> {
        let slices = |it: Bytes| {
            let starts = (0..it.len()).step_by(STEP_BYTES);
            starts.map(move |start| it.slice(start..it.len().min(start + STEP_BYTES)))
        };
        let is_worth_it = size.min(has.iter().map(Bytes::len).sum()) >= LEAST_BYTES;
        is_worth_it.then(|| Self {
            size,
            uncut: has.into_iter().flat_map(slices).collect(),
            sketches: (0..size.div_ceil(PIECE_BYTES) as u16)
                .step_by(SKETCH_PIECES.into())
                .collect(),
            ..Self::default()
        })
    }

    /// Cuts some of what it has. Returns whether there is more to do.
    pub fn prepare(&mut self) -> bool {
        let mut done = 0;
        while done < STEP_BYTES
            && let Some(bytes) = self.uncut.pop_front()
        {
            self.known.extend(chunks(&bytes).map(|it| (name(it), bytes.slice_ref(it))));
            done += bytes.len();
        }
        !self.uncut.is_empty()
    }

    pub fn wants(&self) -> impl Iterator<Item = Part> {
        let sketches = self.sketches.iter().filter(|_| self.uncut.is_empty());
        sketches.copied().map(Part::Sketch).chain(self.patches.keys().copied().map(Part::Patch))
    }

    /// Whether it may yet make the piece with this index.
    pub fn covers(&self, piece: u16) -> bool {
        self.sketches.contains(&(piece - piece % SKETCH_PIECES)) || self.drafted.contains(&piece)
    }

    /// Takes an answer, unless that is malformed. Returns the pieces that it has made, which are not checked.
    pub fn take(&mut self, part: Part, bytes: &Bytes) -> Option<Vec<(u16, Bytes)>> {
        let (drafts, mut rest) = match part {
            Part::Sketch(first) if self.sketches.contains(&first) => {
                let drafts = self.read_sketch(first, bytes)?;
                self.sketches.remove(&first);
                (self.plan(drafts), &[][..])
            }
            Part::Patch(patch) => (
                self.patches.remove(&patch).unwrap_or_default(),
                bytes.get(1..).unwrap_or_default(),
            ),
            _ => return Some(Vec::new()),
        };
        // A patch that does not fit may be an honest answer to a false sketch.
        let fill = |(piece, chunks): Draft| {
            self.drafted.remove(&piece);
            let chunks = chunks.iter().map(|it| match it {
                Ok(known) => &known[..],
                Err(length) => rest.split_off(..*length).unwrap_or_default(),
            });
            (piece, Vec::from_iter(chunks).concat().into())
        };
        Some(drafts.into_iter().map(fill).collect())
    }

    fn read_sketch(&self, first: u16, sketch: &[u8]) -> Option<Vec<Draft>> {
        let (entries, []) = sketch.as_chunks::<8>() else { return None };
        let (range, mut entries) = (Part::Sketch(first).range(self.size)?, entries.iter());
        let mut drafts = Vec::new();
        for (piece, start) in (first..).zip(range.clone().step_by(PIECE_BYTES)) {
            let (mut left, mut chunks) = (PIECE_BYTES.min(range.end - start), Vec::new());
            while left > 0 {
                let &[low, high, ref name @ ..] = entries.next()?;
                let length = usize::from(u16::from_le_bytes([low, high]));
                left = left.checked_sub(length).filter(|_| chunks.len() < PATCH_CHUNKS)?;
                let known = self.known.get(name).filter(|it| it.len() == length);
                chunks.push(known.cloned().ok_or(length));
            }
            drafts.push((piece, chunks));
        }
        entries.next().is_none().then_some(drafts)
    }

    /// Notes the patches that some drafts need, and returns those that need none. It leaves out any that is mostly new.
    fn plan(&mut self, drafts: Vec<Draft>) -> Vec<Draft> {
        let lacks = |it: &Draft| it.1.iter().filter_map(|it| it.as_ref().err()).sum::<usize>();
        let (mut whole, mut drafts) = (Vec::new(), drafts.into_iter().peekable());
        while let Some(&(first, _)) = drafts.peek() {
            let mut patch = Patch { first, pieces: 0, chosen: Default::default() };
            let (mut its, mut count, mut bytes) = (Vec::new(), 0, 0);
            while let Some(draft) =
                drafts.next_if(|it| count + it.1.len() <= PATCH_CHUNKS && bytes < PATCH_BYTES)
            {
                let (chunks, lacking) = (draft.1.len(), lacks(&draft));
                if lacking == 0 {
                    whole.push(draft);
                } else if lacking < PIECE_BYTES / 8 * 7 {
                    for (_, bit) in draft.1.iter().zip(count..).filter(|it| it.0.is_err()) {
                        patch.chosen[bit / 128] |= 1 << (bit % 128);
                    }
                    self.drafted.insert(draft.0);
                    its.push(draft);
                    bytes += lacking;
                }
                (patch.pieces, count) = (patch.pieces + 1, count + chunks);
            }
            self.patches.extend((!its.is_empty()).then_some((patch, its)));
        }
        whole
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::pieces::Pieces;
    use crate::types::{Manifest, Position, Snapshot};

    /// Fetches `new` with the help of `old`, and returns how many bytes were sent. One answer in `lies` is changed.
    fn fetch(rng: &mut fastrand::Rng, old: &Bytes, new: &Bytes, lies: usize) -> usize {
        let manifest =
            Manifest::of(&Snapshot { position: Position(1), bytes: new.clone() }).unwrap();
        let (mut pieces, mut sent) = (Pieces::of_snapshot(manifest.offer(), vec![old.clone()]), 0);
        while pieces.prepare() {}
        while let Some(part) = rng.choice(Vec::from_iter(pieces.wants())) {
            let sound = match part.range(new.len()) {
                Some(range) => part.answer(new.slice(range)),
                None => manifest.outline.clone(),
            };
            let (mut answer, is_lie) = (sound.to_vec(), rng.usize(..lies) == 0);
            match (rng.usize(..answer.len()), rng.u8(..3)) {
                _ if !is_lie => {}
                (at, 0) => answer.truncate(at),
                (at, 1) => answer.insert(at, 7),
                (at, _) => answer[at] ^= 1 << rng.u8(..8),
            }
            sent += answer.len();
            assert!(pieces.take_part(part, answer.into()) || is_lie, "an honest server is blamed");
        }
        assert!(pieces.whole().unwrap() == new);
        sent
    }

    #[test]
    fn a_snapshot_is_rebuilt_from_little_more_than_its_edits_and_lies_cost_only_bytes() {
        for seed in 0..24 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut new = vec![0; rng.usize(LEAST_BYTES + 100_000..3 << 20)];
            rng.fill(&mut new);
            // A run of one byte has no natural cuts.
            new[..rng.usize(..100_000)].fill(0);
            let (old, edits) = (Bytes::from(new.clone()), rng.usize(..200));
            for _ in 0..edits {
                let at = rng.usize(..new.len() - 50);
                new.splice(at..at + rng.usize(..50), vec![rng.u8(..); rng.usize(..50)]);
            }
            let new = Bytes::from(new);
            let sent = fetch(&mut rng, &old, &new, usize::MAX);
            assert!(
                sent < new.len() / 20 + 4000 + 1200 * edits,
                "seed {seed}: {sent} of {}",
                new.len()
            );
            assert!(fetch(&mut rng, &old, &new, 3) < 3 * new.len(), "seed {seed}");
        }
    }

    #[test]
    fn a_snapshot_that_shares_nothing_costs_only_its_sketches_more() {
        let mut rng = fastrand::Rng::with_seed(1);
        let [old, new] = [(); 2].map(|()| Bytes::from_iter((0..1 << 20).map(|_| rng.u8(..))));
        assert!(fetch(&mut rng, &old, &new, usize::MAX) < new.len() * 103 / 100);
    }
}
