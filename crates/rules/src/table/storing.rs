//! How a table meets the store through serde.
//!
//! To any other format a table is a map. Serde has no way to pass a pointer or a list of changes, so this crate's
//! own reader and writer leave those in variables of the thread, for the one call in which the table takes them.

use std::cell::Cell;
use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;

use serde::de::{self, Deserializer, MapAccess, Visitor};
use serde::ser::{self, Serializer};
use serde::{Deserialize, Serialize};

use super::rows::Name;
use super::{Data, Table};
use crate::fields::{Source, Write};
use crate::json;

/// A table writes itself as a newtype of this name.
pub(crate) const NAME: &str = "MurmurationTable";

thread_local! {
    /// The rows for the next table that is read, and whether it is to try one.
    static OFFER: Cell<Option<(Stored, bool)>> = const { Cell::new(None) };
    /// The field of the next table that is written, which then gives only its changes.
    static FIELD: Cell<Option<&'static str>> = const { Cell::new(None) };
    static CHANGES: Cell<Vec<Write>> = const { Cell::new(Vec::new()) };
}

/// Where a table's rows are.
#[derive(Clone)]
pub(crate) struct Stored {
    pub source: Arc<dyn Source>,
    pub field: Arc<str>,
}

impl Stored {
    pub(super) fn next(&self, after: Option<&Name>, backwards: bool) -> Option<Name> {
        self.source.next(&self.field, after.map(Name::text).as_deref(), backwards).map(Name::from)
    }

    pub(super) fn row<K: Data, V: Data>(&self, name: &Name) -> Option<(K, V)> {
        self.try_row(name).unwrap_or_else(|why| panic!("in `{}`: {why}", self.field))
    }

    fn try_row<K: Data, V: Data>(&self, name: &Name) -> Result<Option<(K, V)>, String> {
        let text = name.text();
        let Some(value) = self.source.get(&self.field, Some(&text)) else { return Ok(None) };
        let row = K::deserialize(json::Key(&text)).and_then(|key| Ok((key, json::read(&value)?)));
        row.map(Some).map_err(|why| format!("the row {text:?} is of another type: {why}"))
    }
}

/// Lets a table that `read` finds at once take these rows.
pub(crate) fn offer<T>(stored: Stored, is_wary: bool, read: impl FnOnce() -> T) -> T {
    OFFER.set(Some((stored, is_wary)));
    let value = read();
    take_offer();
    value
}

pub(crate) fn take_offer() -> Option<(Stored, bool)> {
    OFFER.take()
}

/// What must be written for the table that `write` serialises to be in this field.
pub(crate) fn changes(
    field: &'static str,
    write: impl FnOnce() -> serde_json::Result<()>,
) -> serde_json::Result<Vec<Write>> {
    FIELD.set(Some(field));
    write().map(|()| CHANGES.take())
}

impl<K: Data, V: Data> Table<K, V> {
    fn changes(&self, field: &str) -> Result<Vec<Write>, String> {
        let write = |name: &Name, row: Option<(&K, &V)>| {
            let text = name.text();
            let value = row.map(|(key, value)| {
                json::require_same(key, &K::deserialize(json::Key(&text))?)?;
                json::write_exactly(value)
            });
            let value = value.transpose().map_err(|why| format!("the row {text:?}: {why}"))?;
            Ok(([field, "\0", &text].concat(), value))
        };
        if self.stored.as_ref().is_some_and(|it| *it.field == *field) {
            let rows = self.changed.iter();
            return rows
                .map(|(name, row)| write(name, row.as_ref().map(|it| (&it.0, &it.1))))
                .collect();
        }
        let emptied = [None, Some(Vec::new())].map(|value| Ok((field.into(), value)));
        emptied
            .into_iter()
            .chain(self.iter().map(|row| write(&Name::of(row.0), Some(row))))
            .collect()
    }
}

struct Rows<'a, K, V>(&'a Table<K, V>);

impl<K: Data, V: Data> Serialize for Table<K, V> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_newtype_struct(NAME, &Rows(self))
    }
}

impl<K: Data, V: Data> Serialize for Rows<'_, K, V> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        use ser::SerializeMap;

        if let Some(field) = FIELD.take() {
            CHANGES.set(self.0.changes(field).map_err(ser::Error::custom)?);
            return out.serialize_unit();
        }
        let mut map = out.serialize_map(Some(self.0.len()))?;
        self.0.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

/// It reads what a `BTreeMap` wrote, so a stored game's map can become a table.
impl<'a, K: Data, V: Data> Deserialize<'a> for Table<K, V> {
    fn deserialize<D: Deserializer<'a>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_map(TableVisitor(PhantomData))
    }
}

struct TableVisitor<K, V>(PhantomData<(K, V)>);

impl<'a, K: Data, V: Data> Visitor<'a> for TableVisitor<K, V> {
    type Value = Table<K, V>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a table")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut rows: A) -> Result<Table<K, V>, A::Error> {
        let Some((stored, is_wary)) = take_offer() else {
            return std::iter::from_fn(|| rows.next_entry().transpose()).collect();
        };
        if let Some(first) = is_wary.then(|| stored.next(None, false)).flatten() {
            stored.try_row::<K, V>(&first).map_err(de::Error::custom)?;
        }
        Ok(Table { stored: Some(stored), ..Table::new() })
    }
}
