//! A map whose rows stay in the store until they are needed.

mod entry;
mod rows;
mod storing;

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Bound, Index, RangeBounds};

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use entry::Entry;
pub use rows::Iter;
use rows::{Cache, Name};
pub(crate) use storing::{NAME, Stored, changes, offer, take_offer};

/// What a table's keys and values can be. `Sync` rules out a `Cell`, whose changes the table would not see.
pub trait Data: Serialize + DeserializeOwned + Sync {}

impl<T: Serialize + DeserializeOwned + Sync> Data for T {}

/// The keys whose order in a table is their own, so that they have [ranges](Table::range).
pub trait Ranged: Serialize {}

macro_rules! ranged {
    ($($type:ty)*) => {$(impl Ranged for $type {})*};
}

ranged!(i8 i16 i32 i64 u8 u16 u32 u64 usize str String crate::PeerId crate::Position);

/// A map that costs a rule only the rows that it touches. It has the everyday methods of a `BTreeMap`.
///
/// That holds for a table that is a field of the state itself. One that is inside another value is stored with it.
///
/// Rows are in the order of their keys' JSON: first whole numbers by value, and then the rest by their bytes. A
/// string that spells a whole number, such as `"10"`, counts as one.
///
/// # Panics
/// Any method panics on a stored row that is not of these types, which takes a patch that has changed them.
pub struct Table<K, V> {
    stored: Option<Stored>,
    read: Cache<(K, V)>,
    /// The rows that may differ from the store's. One that has been removed is `None`.
    changed: BTreeMap<Name, Option<(K, V)>>,
    /// How many more rows it has than the store.
    gained: isize,
}

impl<K, V> Table<K, V> {
    /// A table with no rows.
    pub fn new() -> Self {
        Self { stored: None, read: Cache::default(), changed: BTreeMap::new(), gained: 0 }
    }

    /// How many rows it has. This reads none of them.
    pub fn len(&self) -> usize {
        let stored = self.stored.as_ref().map_or(0, |it| it.source.count(&it.field));
        stored.saturating_add_signed(self.gained)
    }

    /// Whether it has no rows.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Removes all rows. This reads none of them.
    pub fn clear(&mut self) {
        *self = Self::new();
    }
}

impl<K: Data, V: Data> Table<K, V> {
    /// The value of a key.
    #[track_caller]
    pub fn get<Q: Serialize + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.row(&Name::of(key)).map(|it| &it.1)
    }

    /// Whether it has a key.
    #[track_caller]
    pub fn contains_key<Q: Serialize + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.get(key).is_some()
    }

    /// The value of a key, to change.
    #[track_caller]
    pub fn get_mut<Q: Serialize + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        self.slot(Name::of(key)).0.as_mut().map(|it| &mut it.1)
    }

    /// Sets a key's value, and returns the last.
    #[track_caller]
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let (slot, gained) = self.slot(Name::of(&key));
        *gained += isize::from(slot.is_none());
        slot.replace((key, value)).map(|it| it.1)
    }

    /// Removes a key, and returns its value.
    #[track_caller]
    pub fn remove<Q: Serialize + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.take(Name::of(key)).map(|it| it.1)
    }

    /// A key's row, to fill or to change.
    #[track_caller]
    pub fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        let (slot, gained) = self.slot(Name::of(&key));
        Entry { key, slot, gained }
    }

    /// The rows in order. Each is read when the iterator reaches it.
    pub fn iter(&self) -> Iter<'_, K, V> {
        Iter { table: self, ends: [Bound::Unbounded, Bound::Unbounded] }
    }

    /// The rows whose keys are in a range.
    pub fn range<Q: Ranged + ?Sized>(&self, range: impl RangeBounds<Q>) -> Iter<'_, K, V>
    where
        K: Borrow<Q>,
    {
        let ends = [range.start_bound(), range.end_bound()].map(|end| end.map(Name::of));
        Iter { table: self, ends }
    }

    /// The keys in order.
    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> + Clone {
        self.iter().map(|it| it.0)
    }

    /// The values, in the order of their keys.
    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + Clone {
        self.iter().map(|it| it.1)
    }

    /// The first row.
    pub fn first_key_value(&self) -> Option<(&K, &V)> {
        self.iter().next()
    }

    /// The last row.
    pub fn last_key_value(&self) -> Option<(&K, &V)> {
        self.iter().next_back()
    }

    /// Removes the first row.
    pub fn pop_first(&mut self) -> Option<(K, V)> {
        self.take(self.seek(Bound::Unbounded, false)?)
    }

    /// Removes the last row.
    pub fn pop_last(&mut self) -> Option<(K, V)> {
        self.take(self.seek(Bound::Unbounded, true)?)
    }

    /// The rows in order, to change. This reads all of them first.
    pub fn iter_mut(&mut self) -> impl DoubleEndedIterator<Item = (&K, &mut V)> {
        self.read_all();
        self.changed.values_mut().flatten().map(|(key, value)| (&*key, value))
    }

    /// The values, to change. This reads all of them first.
    pub fn values_mut(&mut self) -> impl DoubleEndedIterator<Item = &mut V> {
        self.iter_mut().map(|it| it.1)
    }

    /// Removes the rows that `keep` refuses. This reads all of them.
    pub fn retain(&mut self, mut keep: impl FnMut(&K, &mut V) -> bool) {
        self.read_all();
        for slot in self.changed.values_mut() {
            self.gained -= isize::from(slot.take_if(|(key, value)| !keep(key, value)).is_some());
        }
    }

    fn row(&self, name: &Name) -> Option<&(K, V)> {
        match self.changed.get(name) {
            Some(own) => own.as_ref(),
            None => {
                let stored = self.stored.as_ref()?;
                self.read.get_or_load(name, || stored.row(name))
            }
        }
    }

    /// A row's place among the changed ones.
    fn slot(&mut self, name: Name) -> (&mut Option<(K, V)>, &mut isize) {
        let load = |name: &Name| self.read.take(name).or_else(|| self.stored.as_ref()?.row(name));
        (self.changed.entry(name).or_insert_with_key(load), &mut self.gained)
    }

    fn take(&mut self, name: Name) -> Option<(K, V)> {
        let (slot, gained) = self.slot(name);
        slot.take().inspect(|_| *gained -= 1)
    }

    fn read_all(&mut self) {
        let mut last = None;
        while let Some(name) = self.stored.as_ref().and_then(|it| it.next(last.as_ref(), false)) {
            self.slot(name.clone());
            last = Some(name);
        }
    }
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self::new()
    }
}

/// It copies only the rows that have changed.
impl<K: Clone, V: Clone> Clone for Table<K, V> {
    fn clone(&self) -> Self {
        let (stored, changed) = (self.stored.clone(), self.changed.clone());
        Self { stored, read: Cache::default(), changed, gained: self.gained }
    }
}

impl<K: Data + fmt::Debug, V: Data + fmt::Debug> fmt::Debug for Table<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self).finish()
    }
}

impl<K: Data + PartialEq, V: Data + PartialEq> PartialEq for Table<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other)
    }
}

impl<K: Data + Eq, V: Data + Eq> Eq for Table<K, V> {}

impl<K: Data + Borrow<Q>, Q: Serialize + ?Sized, V: Data> Index<&Q> for Table<K, V> {
    type Output = V;

    #[track_caller]
    fn index(&self, key: &Q) -> &V {
        self.get(key).expect("the table has that key")
    }
}

impl<K: Data, V: Data> Extend<(K, V)> for Table<K, V> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, rows: I) {
        rows.into_iter().for_each(|(key, value)| _ = self.insert(key, value));
    }
}

impl<K: Data, V: Data> FromIterator<(K, V)> for Table<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(rows: I) -> Self {
        let mut table = Self::new();
        table.extend(rows);
        table
    }
}

impl<K: Data, V: Data, const N: usize> From<[(K, V); N]> for Table<K, V> {
    fn from(rows: [(K, V); N]) -> Self {
        Self::from_iter(rows)
    }
}

impl<'a, K: Data, V: Data> IntoIterator for &'a Table<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = Iter<'a, K, V>;

    fn into_iter(self) -> Iter<'a, K, V> {
        self.iter()
    }
}

impl<K: Data, V: Data> IntoIterator for Table<K, V> {
    type Item = (K, V);
    type IntoIter = std::vec::IntoIter<(K, V)>;

    fn into_iter(mut self) -> Self::IntoIter {
        self.read_all();
        Vec::from_iter(self.changed.into_values().flatten()).into_iter()
    }
}
