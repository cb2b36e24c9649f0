//! A snapshot with a section for each topic, of which a client fetches only its own.
//!
//! It is sealed like any other. A snapshot's name is the hash of its pieces' hashes, so the pieces that hold
//! the table and some sections can be checked without the rest.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::index::Topics;
use crate::types::snapshot::PIECE_BYTES;
use crate::types::{Malformed, Manifest, Offer, Topic};

/// The first line has this and the table's size, in nine digits. The table has a line for each topic, with its
/// section's size and its name. Then come the sections, and the rest. A game in any language can write that.
const MAGIC: &str = "murmuration-sections-1 ";
const TABLE_AT: usize = MAGIC.len() + 10;

/// A game's state, by topic.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sections {
    /// The state of each topic.
    pub topics: BTreeMap<Topic, Bytes>,
    /// What belongs to no topic.
    pub rest: Bytes,
}

impl Sections {
    /// The bytes of a snapshot.
    pub fn join(&self) -> Bytes {
        let lines = self.topics.iter().map(|(topic, it)| format!("{} {topic}\n", it.len()));
        let table = String::from_iter(lines);
        let start = format!("{MAGIC}{:09}\n{table}", table.len());
        let sections = self.topics.values().chain([&self.rest]).map(|it| &it[..]);
        Vec::from_iter([start.as_bytes()].into_iter().chain(sections)).concat().into()
    }

    /// The reverse. A snapshot that [`join`](Self::join) did not make belongs to no topic.
    pub fn split(snapshot: &Bytes) -> Self {
        let read = |range| Some(snapshot.slice(range));
        let places = table(snapshot.len(), read).unwrap_or_default();
        let topics = places.topics.into_iter().map(|(topic, range)| (topic, snapshot.slice(range)));
        Self { topics: topics.collect(), rest: snapshot.slice(places.rest..) }
    }
}

#[derive(Default)]
struct Places {
    topics: Vec<(Topic, Range<usize>)>,
    rest: usize,
}

/// Where the sections lie in a snapshot of this `size`. It fails only if `read` does.
fn table(size: usize, mut read: impl FnMut(Range<usize>) -> Option<Bytes>) -> Option<Places> {
    let mut at = 0usize;
    let mut next = |bytes| {
        let end = at.checked_add(bytes).filter(|&it| it <= size)?;
        Some(std::mem::replace(&mut at, end)..end)
    };
    let start = read(next(TABLE_AT).unwrap_or_default())?;
    let table_size = || str::from_utf8(&start).ok()?.strip_prefix(MAGIC)?.trim_end().parse().ok();
    let Some(table) = table_size().and_then(&mut next) else { return Some(Places::default()) };
    let table = read(table)?;
    let mut places = || {
        let place = |line: &str| {
            let (bytes, topic) = line.split_once(' ')?;
            Some((topic.parse().ok()?, next(bytes.parse().ok()?)?))
        };
        let topics = str::from_utf8(&table).ok()?.lines().map(place).collect::<Option<_>>()?;
        Some(Places { topics, rest: next(0)?.start })
    };
    Some(places().unwrap_or_default())
}

fn pieces_of(range: &Range<usize>) -> Range<usize> {
    if range.is_empty() { 0..0 } else { range.start / PIECE_BYTES..range.end.div_ceil(PIECE_BYTES) }
}

/// The pieces of a snapshot that a client of some topics needs, and the hashes of all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    outline: Bytes,
    pieces: BTreeMap<usize, Bytes>,
}

impl Excerpt {
    /// That of a stored snapshot, unless `read` fails to give some range of its bytes.
    pub fn of(
        manifest: &Manifest,
        topics: &Topics,
        mut read: impl FnMut(Range<usize>) -> Option<Bytes>,
    ) -> Option<Self> {
        let mut excerpt = Self { outline: manifest.outline.clone(), pieces: BTreeMap::new() };
        let add_and_read = |range: Range<usize>| {
            for index in pieces_of(&range) {
                if let Entry::Vacant(place) = excerpt.pieces.entry(index) {
                    place.insert(read(manifest.offer().piece(index as u16)?)?);
                }
            }
            excerpt.read(range)
        };
        select(&manifest.offer(), topics, add_and_read).map(|_| excerpt)
    }

    /// The sections that the snapshot of this name has for some topics.
    pub fn open(
        &self,
        offer: &Offer,
        topics: &Topics,
    ) -> Result<BTreeMap<Topic, Bytes>, Malformed> {
        let hashes = self.outline.as_chunks().0;
        let is_true = blake3::hash(&self.outline) == offer.hash
            && self
                .pieces
                .iter()
                .all(|(&at, it)| hashes.get(at) == Some(blake3::hash(it).as_bytes()));
        is_true.then(|| select(offer, topics, |range| self.read(range))).flatten().ok_or(Malformed)
    }

    fn read(&self, range: Range<usize>) -> Option<Bytes> {
        let part = |index: usize| {
            let (piece, start) = (self.pieces.get(&index)?, index * PIECE_BYTES);
            piece.get(range.start.saturating_sub(start)..(range.end - start).min(PIECE_BYTES))
        };
        Some(pieces_of(&range).map(part).collect::<Option<Vec<_>>>()?.concat().into())
    }
}

/// The sections that a snapshot has for some topics, unless `read` fails to give some range of its bytes.
pub fn select(
    offer: &Offer,
    topics: &Topics,
    mut read: impl FnMut(Range<usize>) -> Option<Bytes>,
) -> Option<BTreeMap<Topic, Bytes>> {
    let places = table(offer.bytes as usize, &mut read)?.topics.into_iter();
    places
        .filter(|it| topics.contains(&it.0))
        .map(|(topic, range)| Some((topic, read(range)?)))
        .collect()
}
