//! What a gateway has ready to send. Each round and object is read and encoded once, however many clients want it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::block::Block;
use murmuration_chain::topics::Index;
use murmuration_chain::types::codec::{pack, put_sized};
use murmuration_chain::types::delta::Part;
use murmuration_chain::types::snapshot::{PIECE_BYTES, outline};
use murmuration_chain::types::{Round, Time};

use super::{Found, Want};
use crate::wire::{Object, Reply, SealedRound, frame};

/// It has room for the largest checkpoint, and half a minute of the reference workload.
const MOST_BYTES: usize = 48 << 20;
const ENTRY_BYTES: usize = 256;
/// How long it keeps what cannot change, and what can.
const LIFE: (Duration, Duration) = (Duration::from_secs(20), Duration::from_millis(500));

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Name {
    Round(Round),
    Object(Object),
}

impl Name {
    /// What to ask the member for.
    pub fn want(self) -> Want {
        match self {
            Self::Round(round) => Want::Blocks(round),
            Self::Object(Object::Handovers(round)) => Want::Handovers(round),
            Self::Object(Object::Checkpoint(round, _) | Object::Tip(round)) => {
                Want::Checkpoint(round)
            }
            Self::Object(Object::Snapshot(offer, part)) => Want::Snapshot(offer, Part::Plain(part)),
            Self::Object(Object::Sketch(offer, first)) => {
                Want::Snapshot(offer, Part::Sketch(first))
            }
            Self::Object(Object::Patch(offer, patch)) => Want::Snapshot(offer, Part::Patch(patch)),
            Self::Object(Object::Blob(hash, part)) => Want::Blob(hash, part),
        }
    }
}

pub(super) enum Entry {
    Round(Box<Served>),
    Object(Bytes),
    Missing,
}

pub(super) struct Served {
    pub frame: Bytes,
    /// The same for a client that has just been sent the round before, which may have had the same proof.
    pub sequel: Bytes,
    pub index: Option<Index>,
}

impl Served {
    fn of(block: &Block) -> Self {
        let (round, mut parcels) = (block.round(), Vec::new());
        block.set.parcels().iter().for_each(|it| put_sized(&mut parcels, &it.bytes));
        let (parcels, proof) =
            (Bytes::from(parcels), block.proof.as_ref().map(|it| it.sum().clone()));
        let is_shared = proof.as_ref().is_some_and(|it| it.statement.round < round);
        let with =
            |proof| frame(&Reply::Round(SealedRound { round, parcels: parcels.clone(), proof }));
        let frame = with(proof);
        Self {
            sequel: if is_shared { with(None) } else { frame.clone() },
            frame,
            index: Index::of(block),
        }
    }
}

#[derive(Default)]
pub(super) struct Store {
    /// Each with its size, and the time when it expires.
    entries: BTreeMap<Name, (Entry, usize, Time)>,
    /// Oldest first.
    names: VecDeque<Name>,
    bytes: usize,
}

impl Store {
    pub fn get(&self, name: Name) -> Option<&Entry> {
        self.entries.get(&name).map(|it| &it.0)
    }

    fn insert(&mut self, now: Time, name: Name, entry: Entry) {
        let (bytes, life) = match (&entry, name) {
            (Entry::Missing, _) => (0, LIFE.1),
            (Entry::Object(it), Name::Object(Object::Handovers(_))) => (it.len(), LIFE.1),
            (Entry::Object(it), _) => (it.len(), LIFE.0),
            (Entry::Round(it), _) => (3 * it.frame.len(), LIFE.0),
        };
        self.bytes += bytes + ENTRY_BYTES;
        match self.entries.insert(name, (entry, bytes + ENTRY_BYTES, now + life)) {
            Some((_, replaced, _)) => self.bytes -= replaced,
            None => self.names.push_back(name),
        }
        while self.bytes > MOST_BYTES
            && let Some(oldest) = self.names.pop_front()
        {
            self.bytes -= self.entries.remove(&oldest).map_or(0, |it| it.1);
        }
    }

    /// Returns what the round adds to a client's stream. Rounds of one batch need not have the same proof in a log.
    pub fn add_block(&mut self, now: Time, block: &Block, before: Option<&Arc<Block>>) -> usize {
        let mut served = Served::of(block);
        if before.is_none_or(|it| it.proof != block.proof) {
            served.sequel = served.frame.clone();
        }
        let bytes = served.sequel.len();
        self.insert(now, Name::Round(block.round()), Entry::Round(Box::new(served)));
        bytes
    }

    /// Takes what the member has found for a name, and returns its size.
    pub fn fill(&mut self, now: Time, name: Name, found: Found) -> usize {
        let mut objects = Vec::new();
        let mut bytes = 0;
        match (found, name) {
            (Found::Blocks(blocks), _) => {
                for (block, before) in
                    blocks.iter().zip([None].into_iter().chain(blocks.iter().map(Some)))
                {
                    bytes += self.add_block(now, block, before);
                }
            }
            (Found::Checkpoint(ledger), _) => {
                objects.push((Object::Tip(ledger.head), pack(&ledger.topics.tip).into()));
                let whole = Bytes::from(pack(&ledger));
                let pieces = whole.chunks(PIECE_BYTES).map(|it| whole.slice_ref(it));
                let parts = [outline(&whole).into()].into_iter().chain(pieces);
                objects.extend(
                    (0..=u16::MAX).map(|it| Object::Checkpoint(ledger.head, it)).zip(parts),
                );
            }
            (Found::Bytes(it), Name::Object(object)) => objects.push((object, it)),
            (Found::Bytes(_) | Found::Nothing, _) => {}
        }
        for (object, part) in objects {
            // A sketch or a patch is small beside what is read for it.
            let read = object.in_snapshot().and_then(|(offer, it)| it.range(offer.bytes as usize));
            bytes += part.len().max(read.unwrap_or_default().len() / 8);
            let entry = Entry::Object(frame(&Reply::Object(object, Some(part))));
            self.insert(now, Name::Object(object), entry);
        }
        if self.get(name).is_none() {
            self.insert(now, name, Entry::Missing);
        }
        bytes
    }

    pub fn expire(&mut self, now: Time) {
        self.entries.retain(|_, it| now < it.2);
        self.names.retain(|it| self.entries.contains_key(it));
        self.bytes = self.entries.values().map(|it| it.1).sum();
    }
}
