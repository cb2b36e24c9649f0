//! A snapshot with a section for each topic, of which a client fetches only its own.
//!
//! It is sealed like any other. A snapshot's name is the hash of its pieces' hashes, so the pieces that hold
//! the table and some sections can be checked without the rest.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use super::index::Topics;
use crate::types::{Offer, Topic};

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

/// The sections that a snapshot has for some topics, unless `read` fails to give some range of its bytes.
pub fn select_sections(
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
