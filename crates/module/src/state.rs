//! A game's state: one JSON object, whose large fields have an entry for each row.
//!
//! In the store, a field's key is its name. A row's key goes on with a zero, and then either a one and eight bytes
//! that sort as the row's number does, or a two and the row's name.

use std::borrow::Cow;

use crate::json;
use crate::limits::{MAX_ENTRIES, MAX_KEY_BYTES, MAX_STATE_BYTES};
use crate::store::{Damaged, Store};

const NUMBERED: u8 = 1;
const NAMED: u8 = 2;

/// A game's state. A clone shares all of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State(Store);

/// What a field holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field<'a> {
    /// One JSON value.
    Plain(&'a str),
    /// Rows, each with a JSON value.
    Table,
}

/// Names an entry. As JSON it is `["turn"]` or `["land", "7"]`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    /// The field's name.
    pub field: String,
    /// The row's name, unless the entry is the field's own.
    pub row: Option<String>,
}

impl serde::Serialize for Entry {
    fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(std::iter::once(&self.field).chain(&self.row))
    }
}

/// Why an entry cannot be written. The state is as it was.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unwritable(pub(crate) String);

pub(crate) fn key(field: &str, row: Option<&str>) -> Vec<u8> {
    let field = field.as_bytes();
    let Some(row) = row else { return field.into() };
    let digits = row.strip_prefix('-').unwrap_or(row);
    let is_canonical = row == "0" || digits.starts_with(|it| matches!(it, '1'..='9'));
    match row.parse::<i64>().ok().filter(|_| is_canonical) {
        Some(number) => [field, &[0, NUMBERED], &(number ^ i64::MIN).to_be_bytes()].concat(),
        None => [field, &[0, NAMED], row.as_bytes()].concat(),
    }
}

/// The field and the row that a key names, if it is well formed.
fn names(key: &[u8]) -> Option<(&str, Option<Cow<'_, str>>)> {
    let (field, rest) = key.split_at(key.iter().position(|it| *it == 0).unwrap_or(key.len()));
    let row = match rest {
        [] => None,
        [_, NUMBERED, number @ ..] => {
            Some((i64::from_be_bytes(number.try_into().ok()?) ^ i64::MIN).to_string().into())
        }
        [_, NAMED, name @ ..] => Some(std::str::from_utf8(name).ok()?.into()),
        _ => return None,
    };
    Some((std::str::from_utf8(field).ok()?, row))
}

fn rows_prefix(field: &str) -> Vec<u8> {
    [field.as_bytes(), &[0]].concat()
}

fn text(bytes: &[u8]) -> &str {
    std::str::from_utf8(bytes).expect("a state's names and values were checked")
}

fn as_field(value: &[u8]) -> Field<'_> {
    if value.is_empty() { Field::Table } else { Field::Plain(text(value)) }
}

fn as_row<'a>((key, value): (&'a [u8], &'a [u8])) -> (Cow<'a, str>, &'a str) {
    (names(key).and_then(|it| it.1).expect("a state's keys were checked"), text(value))
}

pub(crate) fn is_field_name(name: &str) -> bool {
    !name.is_empty() && !name.contains('\0')
}

fn full() -> String {
    format!("the state is full, at {MAX_ENTRIES} entries or {} MiB", MAX_STATE_BYTES >> 20)
}

impl State {
    /// A state with nothing but these tables, all empty.
    pub fn with_tables(tables: &[String]) -> Self {
        let mut state = Self::default();
        state.add_tables(tables);
        state
    }

    /// The state whose fields are the members of a JSON object. They are all plain until it is
    /// [reshaped](Self::reshape). The limits on what rules write do not apply.
    pub fn from_json(object: &str) -> Result<Self, Unwritable> {
        let fields = json::members(object).filter(|_| object.trim_start().starts_with('{'));
        let mut state = Self::default();
        for (field, value) in fields.ok_or(Unwritable("a state must be a JSON object".into()))? {
            if !is_field_name(&field) {
                return Err(Unwritable(format!("no field can be called {field:?}")));
            }
            state.0.put(field.as_bytes(), value.get().as_bytes());
        }
        Ok(state)
    }

    /// Its entries.
    pub fn store(&self) -> &Store {
        &self.0
    }

    /// The hash of its entries.
    pub fn root(&self) -> [u8; 32] {
        self.0.root()
    }

    /// Equal states give equal bytes.
    pub fn encode(&self) -> Vec<u8> {
        self.0.encode()
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, Damaged> {
        Store::decode(bytes)?.try_into()
    }

    /// Every field, in the order of their names' bytes.
    pub fn fields(&self) -> impl Iterator<Item = (&str, Field<'_>)> {
        let mut next = self.0.iter().next();
        std::iter::from_fn(move || {
            let (name, value) = next?;
            next = self.0.range(&[name, &[1]].concat()[..]..).next();
            Some((text(name), as_field(value)))
        })
    }

    /// What a field holds.
    pub fn field(&self, name: &str) -> Option<Field<'_>> {
        self.0.get(name.as_bytes()).filter(|_| is_field_name(name)).map(as_field)
    }

    /// The JSON of a table's row.
    pub fn row(&self, table: &str, row: &str) -> Option<&str> {
        self.0.get(&key(table, Some(row))).filter(|_| is_field_name(table)).map(text)
    }

    /// The number of a table's rows.
    pub fn count(&self, table: &str) -> usize {
        if is_field_name(table) { self.0.count(&rows_prefix(table)) } else { 0 }
    }

    /// The names and JSON of a table's rows: first those with whole numbers for names, by number, and then the others,
    /// by their bytes.
    pub fn rows<'a>(
        &'a self,
        table: &str,
    ) -> impl DoubleEndedIterator<Item = (Cow<'a, str>, &'a str)> + ExactSizeIterator + use<'a>
    {
        self.rows_between(table, None, None)
    }

    /// The [rows](Self::rows) between two names, without those two. Neither has to exist.
    pub fn rows_between<'a>(
        &'a self,
        table: &str,
        after: Option<&str>,
        before: Option<&str>,
    ) -> impl DoubleEndedIterator<Item = (Cow<'a, str>, &'a str)> + ExactSizeIterator + use<'a>
    {
        let end = before.map_or_else(|| [table.as_bytes(), &[1]].concat(), |_| key(table, before));
        let ranks = self.0.rank(&key(table, after), true)..self.0.rank(&end, false);
        self.0.ranked(if is_field_name(table) { ranks } else { 0..0 }).map(as_row)
    }

    /// The JSON at a path of fields, rows, members and indices. The empty path gives the whole state.
    pub fn value_at(&self, path: &[impl AsRef<str>]) -> Option<String> {
        let mut path = path.iter().map(AsRef::as_ref);
        let Some(field) = path.next() else {
            let whole = |name| (name, self.value_at(&[name]).expect("the field was just listed"));
            return Some(json::object(self.fields().map(|it| whole(it.0))));
        };
        let value = match self.field(field)? {
            Field::Plain(value) => value,
            Field::Table => match path.next() {
                Some(row) => self.row(field, row)?,
                None => return Some(json::object(self.rows(field))),
            },
        };
        path.try_fold(value, |value, name| {
            Some(json::parts(value)?.into_iter().rfind(|it| it.0 == name)?.1)
        })
        .map(Into::into)
    }

    /// The members or the items of one of its values, with no change to their text.
    #[doc(hidden)]
    pub fn parts_of(json: &str) -> Option<Vec<(bytes::Bytes, &str)>> {
        json::parts(json)
    }

    /// The entries that were added, changed or removed since `older`, in order. It costs as much as they do.
    pub fn changed<'a>(&'a self, older: &'a State) -> impl Iterator<Item = Entry> {
        self.0.diff(&older.0).map(|key| {
            let (field, row) = names(key).expect("a state's keys were checked");
            Entry { field: field.into(), row: row.map(Into::into) }
        })
    }

    /// Writes an entry, whose value is JSON. The empty value makes a field a table, and so does its first row.
    /// JSON in place of a table removes its rows.
    pub fn put(&mut self, field: &str, row: Option<&str>, value: &[u8]) -> Result<(), Unwritable> {
        self.write(field, row, value, true)
    }

    /// Why a rule may not leave this state, if it has added to something that is over its limit.
    pub(crate) fn outgrows(&self, before: &State) -> Option<String> {
        let is_too_large = self.0.len() > before.0.len().max(MAX_ENTRIES)
            || self.0.bytes() > before.0.bytes().max(MAX_STATE_BYTES);
        is_too_large.then(full)
    }

    pub(crate) fn write(
        &mut self,
        field: &str,
        row: Option<&str>,
        value: &[u8],
        is_bounded: bool,
    ) -> Result<(), Unwritable> {
        let refuse = |why: &str| {
            let name: String = [field].into_iter().chain(row).collect::<Vec<_>>().join(".");
            Err(Unwritable(format!("{name:.80} cannot be stored: {why}")))
        };
        let key = key(field, row);
        if !is_field_name(field) {
            return refuse("a field's name must not be empty or hold a zero byte");
        }
        // A row that was once a member of a plain object may have a longer name.
        if field.len() + row.map_or(0, str::len) > MAX_KEY_BYTES && self.0.get(&key).is_none() {
            return refuse(&format!("its name is longer than {MAX_KEY_BYTES} bytes"));
        }
        if let Some(why) =
            (row.is_some() || !value.is_empty()).then(|| json::checked(value).err()).flatten()
        {
            return refuse(&why);
        }
        let is_near_full = self.0.len() + 2 > MAX_ENTRIES
            || self.0.bytes() + (2 * key.len() + value.len()) as u64 > MAX_STATE_BYTES;
        if is_bounded && is_near_full && self.0.get(&key).is_none_or(|old| old.len() < value.len())
        {
            return refuse(&full());
        }
        match (row, self.0.get(field.as_bytes())) {
            (Some(_), None) => self.0.put(field.as_bytes(), &[]),
            (Some(_), Some([_, ..])) => return refuse("that field is not a table"),
            (None, Some([])) if !value.is_empty() => self.0.delete_prefix(&rows_prefix(field)),
            _ => {}
        }
        self.0.put(&key, value);
        Ok(())
    }

    /// Removes an entry. A table's rows go with its own entry.
    pub fn delete(&mut self, field: &str, row: Option<&str>) {
        if is_field_name(field) && self.0.delete(&key(field, row)) && row.is_none() {
            self.0.delete_prefix(&rows_prefix(field));
        }
    }

    /// Makes those fields tables that are named, and all others plain. An object's members and an array's items become rows, and
    /// rows become an object. A field with any other value stays plain, so that nothing is lost.
    pub fn reshape(&mut self, tables: &[String]) {
        let old = self.clone();
        for (name, field) in old.fields() {
            match (field, tables.iter().any(|it| it == name)) {
                (Field::Table, false) => {
                    self.0.delete_prefix(&rows_prefix(name));
                    self.0.put(name.as_bytes(), json::object(old.rows(name)).as_bytes());
                }
                (Field::Plain(value), true) => {
                    let Some(rows) = json::members(value) else { continue };
                    self.0.put(name.as_bytes(), &[]);
                    for (row, value) in rows {
                        self.0.put(&key(name, Some(&row)), value.get().as_bytes());
                    }
                }
                _ => {}
            }
        }
    }

    /// Adds those of these tables that it lacks. A migration comes first, so that it can tell a new table from an
    /// empty one.
    pub fn add_tables(&mut self, tables: &[String]) {
        for name in tables.iter().filter(|it| is_field_name(it)) {
            if self.field(name).is_none() {
                self.0.put(name.as_bytes(), &[]);
            }
        }
    }
}

impl TryFrom<Store> for State {
    type Error = Damaged;

    fn try_from(store: Store) -> Result<Self, Damaged> {
        let mut table = None;
        for (stored, value) in store.iter() {
            let (field, row) = names(stored).filter(|it| is_field_name(it.0)).ok_or(Damaged)?;
            let is_json = || {
                std::str::from_utf8(value)
                    .is_ok_and(|it| serde_json::from_str::<serde::de::IgnoredAny>(it).is_ok())
            };
            match row {
                None if value.is_empty() => table = Some(field),
                None if is_json() => {}
                Some(row)
                    if table == Some(field) && key(field, Some(&row)) == stored && is_json() => {}
                _ => return Err(Damaged),
            }
        }
        Ok(Self(store))
    }
}
