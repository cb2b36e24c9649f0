//! The names of rows, their order, and the rows that have been read.

use std::borrow::Cow;
use std::ops::{Bound, RangeBounds};
use std::sync::OnceLock;

use serde::Serialize;

use super::{Data, Table};
use crate::json;

/// A row's name. Its order is the store's.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Name {
    Number(i64),
    Text(String),
}

impl Name {
    #[track_caller]
    pub fn of(key: &(impl Serialize + ?Sized)) -> Self {
        json::key_text(key).expect("a table's key has JSON").into()
    }

    pub fn text(&self) -> Cow<'_, str> {
        match self {
            Self::Number(number) => itoa::Buffer::new().format(*number).to_owned().into(),
            Self::Text(text) => text.into(),
        }
    }

    /// Any bits that differ between most names.
    fn scatter(&self) -> u64 {
        let mix = |hash: u64, word: u64| (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        match self {
            Self::Number(number) => mix(0, number.cast_unsigned()),
            Self::Text(text) => text.bytes().fold(0, |hash, it| mix(hash, it.into())),
        }
    }
}

impl From<String> for Name {
    fn from(text: String) -> Self {
        let digits = text.strip_prefix('-').unwrap_or(&text);
        let is_canonical = text == "0" || digits.starts_with(|it| matches!(it, '1'..='9'));
        text.parse().ok().filter(|_| is_canonical).map_or(Self::Text(text), Self::Number)
    }
}

/// A map that grows behind a shared reference, and never moves a value. It is a trie of the names' hashes.
pub(super) struct Cache<T>(OnceLock<Box<Cached<T>>>);

struct Cached<T> {
    name: Name,
    row: Option<T>,
    below: [Cache<T>; 4],
}

impl<T> Default for Cache<T> {
    fn default() -> Self {
        Self(OnceLock::new())
    }
}

/// Takes the next two bits of a hash.
fn turn(hash: &mut u64) -> usize {
    *hash = hash.rotate_left(2);
    (*hash & 3) as usize
}

impl<T> Cache<T> {
    pub fn get_or_load(&self, name: &Name, load: impl Fn() -> Option<T>) -> Option<&T> {
        let new =
            || Box::new(Cached { name: name.clone(), row: load(), below: Default::default() });
        let (mut at, mut hash) = (self.0.get_or_init(new), name.scatter());
        while at.name != *name {
            at = at.below[turn(&mut hash)].0.get_or_init(new);
        }
        at.row.as_ref()
    }

    /// The caller must not ask for that row again.
    pub fn take(&mut self, name: &Name) -> Option<T> {
        let (mut at, mut hash) = (self.0.get_mut()?, name.scatter());
        while at.name != *name {
            at = at.below[turn(&mut hash)].0.get_mut()?;
        }
        at.row.take()
    }
}

impl<K: Data, V: Data> Table<K, V> {
    /// The first row from a bound on, or the last up to it.
    pub(super) fn seek(&self, mut from: Bound<Name>, backwards: bool) -> Option<Name> {
        if let Bound::Included(name) = &from
            && self.row(name).is_some()
        {
            return Some(name.clone());
        }
        loop {
            let last = match &from {
                Bound::Included(name) | Bound::Excluded(name) => Some(name),
                Bound::Unbounded => None,
            };
            let past = last.map_or(Bound::Unbounded, Bound::Excluded);
            let own = match backwards {
                true => self.changed.range((Bound::Unbounded, past)).next_back(),
                false => self.changed.range((past, Bound::Unbounded)).next(),
            };
            let stored = self.stored.as_ref().and_then(|it| it.next(last, backwards));
            let both = stored.into_iter().chain(own.map(|it| it.0.clone()));
            let name = if backwards { both.max() } else { both.min() }?;
            match self.changed.get(&name) {
                Some(None) => from = Bound::Excluded(name),
                _ => return Some(name),
            }
        }
    }
}

/// Some rows of a [`Table`], in order.
pub struct Iter<'a, K, V> {
    pub(super) table: &'a Table<K, V>,
    pub(super) ends: [Bound<Name>; 2],
}

impl<'a, K: Data, V: Data> Iter<'a, K, V> {
    fn step(&mut self, backwards: bool) -> Option<(&'a K, &'a V)> {
        let end = usize::from(backwards);
        let name = self.table.seek(self.ends[end].clone(), backwards)?;
        (self.ends[0].as_ref(), self.ends[1].as_ref()).contains(&name).then_some(())?;
        let row = self.table.row(&name).map(|(key, value)| (key, value));
        self.ends[end] = Bound::Excluded(name);
        row
    }
}

impl<K, V> Clone for Iter<'_, K, V> {
    fn clone(&self) -> Self {
        Self { table: self.table, ends: self.ends.clone() }
    }
}

impl<'a, K: Data, V: Data> Iterator for Iter<'a, K, V> {
    type Item = (&'a K, &'a V);

    fn next(&mut self) -> Option<Self::Item> {
        self.step(false)
    }
}

impl<K: Data, V: Data> DoubleEndedIterator for Iter<'_, K, V> {
    fn next_back(&mut self) -> Option<Self::Item> {
        self.step(true)
    }
}
