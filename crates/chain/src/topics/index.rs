//! A round's events by topic, in a binary Merkle trie.
//!
//! The hash of a topic is its *path*. Its leaf is where no other topic of the round shares that path. A path that
//! ends at nothing, or at another topic's leaf, thus proves that the round has no event in the topic.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::Block;
use crate::types::codec::{pack, prefix, unpack};
use crate::types::{Event, EventId, Extent, Malformed, PeerId, Position, Round, Timestamp, Topic};

/// How many topics a client may take.
pub const MAX_TOPICS: usize = 64;

/// These are most of what a client of quiet topics is sent. To find two that match takes 2⁹⁶ tries.
type Digest = [u8; 24];
const NOTHING: Digest = [0; 24];

#[derive(Clone, Copy)]
enum Kind {
    Path,
    Events,
    Leaf,
    Fork,
    Link,
}

fn digest(kind: Kind, bytes: &[u8]) -> Digest {
    prefix(blake3::keyed_hash(&[kind as u8; 32], bytes).as_bytes())
}

fn pair(kind: Kind, first: Digest, second: Digest) -> Digest {
    digest(kind, [first, second].as_flattened())
}

/// Splits a list that is in the order of its paths, all of which begin with the same `depth` bits, by their next.
fn halves<T>(list: &[(Digest, T)], depth: usize) -> [&[(Digest, T)]; 2] {
    list.split_at(list.partition_point(|it| it.0[depth / 8] << (depth % 8) < 0x80)).into()
}

/// The topics that a client takes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "Vec<Topic>", into = "Vec<Topic>")]
pub struct Topics(Vec<(Digest, Topic)>);

impl Topics {
    /// Fails if there are over [`MAX_TOPICS`].
    pub fn new(topics: impl IntoIterator<Item = Topic>) -> Result<Self, Malformed> {
        let by_path = topics.into_iter().map(|it| (digest(Kind::Path, it.as_bytes()), it));
        let list = Vec::from_iter(BTreeMap::from_iter(by_path));
        (list.len() <= MAX_TOPICS).then_some(Self(list)).ok_or(Malformed)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Topic> {
        self.0.iter().map(|it| &it.1)
    }

    pub fn contains(&self, topic: &Topic) -> bool {
        self.iter().any(|it| it == topic)
    }
}

impl TryFrom<Vec<Topic>> for Topics {
    type Error = Malformed;
    fn try_from(topics: Vec<Topic>) -> Result<Self, Malformed> {
        Self::new(topics)
    }
}

impl From<Topics> for Vec<Topic> {
    fn from(topics: Topics) -> Self {
        topics.iter().cloned().collect()
    }
}

/// Where the stream stands after a round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundEnd {
    pub round: Round,
    pub position: Position,
    /// The start of the [chain](Block::chain).
    pub checksum: [u8; 4],
    /// World time at its start, in whole periods, and what it took of the next.
    time: (u64, Taken),
}

/// An [`Extent`] as tips are hashed: 1 is a whole period, and 0 is none of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u32", into = "u32")]
struct Taken(Extent);

impl Default for Taken {
    fn default() -> Self {
        0.into()
    }
}

impl From<u32> for Taken {
    fn from(bits: u32) -> Self {
        Self((bits ^ 1).into())
    }
}

impl From<Taken> for u32 {
    fn from(taken: Taken) -> u32 {
        u32::from(taken.0) ^ 1
    }
}

impl RoundEnd {
    pub fn of(block: &Block) -> Self {
        let (round, position) = (block.round(), block.through());
        let time = (block.time().start, Taken(block.skips.1));
        Self { round, position, checksum: prefix(&block.chain), time }
    }

    /// As [`Block::moments`].
    pub fn moments(&self) -> Range<u64> {
        self.time.1.0.after(self.time.0)
    }
}

/// The last round that had topics, and the hash of all such rounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub end: RoundEnd,
    hash: Digest,
}

impl Tip {
    /// The tip after the next round that has topics.
    pub fn after(&self, index: &Index) -> Self {
        self.linked(index.end, index.root.digest)
    }

    fn linked(&self, end: RoundEnd, root: Digest) -> Self {
        Self { end, hash: digest(Kind::Link, &pack(&(self, root))) }
    }
}

/// An event, less what its round and its leaf say.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Entry {
    /// How many of the round's positions come after it.
    before_end: u64,
    fraction: u8,
    broadcaster: PeerId,
    sequence: u64,
    key: Option<[u8; 8]>,
    payload: Bytes,
}

/// A round's events by topic.
pub struct Index {
    end: RoundEnd,
    root: Node,
}

struct Node {
    digest: Digest,
    shape: Shape,
}

enum Shape {
    Empty,
    /// A path, the hash of the topic's entries, and those in their postcard form.
    Leaf(Digest, Digest, Bytes),
    Fork(Box<[Node; 2]>),
}

impl Node {
    fn of(leaves: &[(Digest, Bytes)], depth: usize) -> Self {
        match leaves {
            [] => Self { digest: NOTHING, shape: Shape::Empty },
            [(path, entries)] => {
                let hash = digest(Kind::Events, entries);
                let shape = Shape::Leaf(*path, hash, entries.clone());
                Self { digest: pair(Kind::Leaf, *path, hash), shape }
            }
            _ => {
                let both = halves(leaves, depth).map(|half| Self::of(half, depth + 1));
                let digest = pair(Kind::Fork, both[0].digest, both[1].digest);
                Self { digest, shape: Shape::Fork(both.into()) }
            }
        }
    }

    fn prune(&self, wanted: &[(Digest, Topic)], depth: usize, out: &mut Vec<Part>) {
        match &self.shape {
            Shape::Empty => out.push(Part::Empty),
            _ if wanted.is_empty() => out.push(Part::Hidden(self.digest)),
            Shape::Leaf(path, hash, entries) => {
                out.push(match wanted.iter().position(|it| it.0 == *path) {
                    Some(which) => Part::Shown(which, entries.clone()),
                    None => Part::Other(*path, *hash),
                })
            }
            Shape::Fork(both) => {
                out.push(Part::Fork);
                for (node, wanted) in both.iter().zip(halves(wanted, depth)) {
                    node.prune(wanted, depth + 1, out);
                }
            }
        }
    }
}

impl Index {
    /// That of a block, if any of its events names a topic.
    pub fn of(block: &Block) -> Option<Self> {
        let (end, mut topics) = (RoundEnd::of(block), BTreeMap::<&Topic, Vec<Entry>>::new());
        for (Event { position, id, topic, payload }, key) in block.events().iter().zip(&*block.keys)
        {
            if let Some(topic) = topic {
                topics.entry(topic).or_default().push(Entry {
                    before_end: end.position.since(*position),
                    fraction: id.timestamp.0 as u8,
                    broadcaster: id.broadcaster,
                    sequence: id.sequence,
                    key: key.map(u64::to_le_bytes),
                    payload: payload.clone(),
                });
            }
        }
        let leaves = topics
            .iter()
            .map(|(it, entries)| (digest(Kind::Path, it.as_bytes()), pack(entries).into()));
        let leaves = Vec::from_iter(BTreeMap::from_iter(leaves));
        (!leaves.is_empty()).then(|| Self { end, root: Node::of(&leaves, 0) })
    }

    pub fn end(&self) -> RoundEnd {
        self.end
    }

    /// What a client of these topics is sent, even if the round has no event in them.
    pub fn slice(&self, topics: &Topics) -> Slice {
        let mut parts = Vec::new();
        self.root.prune(&topics.0, 0, &mut parts);
        Slice { end: self.end, parts }
    }
}

/// A round's events in some topics, and enough of its index to work out the root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    pub end: RoundEnd,
    /// The pruned trie. A fork comes before its two halves.
    parts: Vec<Part>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Part {
    Empty,
    Fork,
    /// A subtree into which none of the client's paths leads.
    Hidden(Digest),
    /// Another topic's path, and the hash of its entries.
    Other(Digest, Digest),
    /// Which of the client's paths that lead here this is, and its entries.
    Shown(usize, Bytes),
}

/// What a round delivered in a client's topics.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TopicRound {
    pub end: RoundEnd,
    /// In order, each with the hash of its idempotency key.
    pub events: Vec<(Event, Option<u64>)>,
}

impl Slice {
    pub fn has_events(&self) -> bool {
        self.parts.iter().any(|it| matches!(it, Part::Shown(..)))
    }

    /// What it says of its round, and the tip that then follows the `last`.
    pub(super) fn open(&self, topics: &Topics, last: &Tip) -> Result<(Tip, TopicRound), Malformed> {
        let (mut parts, mut round) =
            (&self.parts[..], TopicRound { end: self.end, events: Vec::new() });
        let root = round.read(&mut parts, &topics.0, 0)?;
        round.events.sort_by_key(|it| it.0.position);
        parts.is_empty().then(|| (last.linked(self.end, root), round)).ok_or(Malformed)
    }
}

impl TopicRound {
    /// Takes the events of the next subtree, into which the `wanted` paths lead. Returns its digest.
    fn read(
        &mut self,
        parts: &mut &[Part],
        wanted: &[(Digest, Topic)],
        depth: usize,
    ) -> Result<Digest, Malformed> {
        match parts.split_off_first().ok_or(Malformed)? {
            Part::Empty => Ok(NOTHING),
            Part::Fork if depth < 8 * size_of::<Digest>() => {
                let [left, right] = halves(wanted, depth);
                let left = self.read(parts, left, depth + 1)?;
                Ok(pair(Kind::Fork, left, self.read(parts, right, depth + 1)?))
            }
            Part::Hidden(digest) if wanted.is_empty() => Ok(*digest),
            Part::Other(path, entries) if wanted.iter().all(|it| it.0 != *path) => {
                Ok(pair(Kind::Leaf, *path, *entries))
            }
            Part::Shown(which, entries) => {
                let (path, topic) = wanted.get(*which).ok_or(Malformed)?;
                let event = |it: Entry| {
                    let timestamp = Timestamp(self.end.round.0 << 8 | u64::from(it.fraction));
                    let id =
                        EventId { timestamp, broadcaster: it.broadcaster, sequence: it.sequence };
                    let position = Position(self.end.position.0.saturating_sub(it.before_end));
                    let event =
                        Event { position, id, topic: Some(topic.clone()), payload: it.payload };
                    (event, it.key.map(u64::from_le_bytes))
                };
                self.events.extend(unpack::<Vec<Entry>>(entries)?.into_iter().map(event));
                Ok(pair(Kind::Leaf, *path, digest(Kind::Events, entries)))
            }
            _ => Err(Malformed),
        }
    }
}
