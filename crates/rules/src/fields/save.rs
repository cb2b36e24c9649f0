//! Finds what a rule has changed in a state, and checks that the store would give that state back.

use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde::ser::{self, Error as _, Impossible, Serializer};
use serde_json::Error;

use super::{NUMBERS, Source, Write, load};
use crate::json::{CHANGED, Writer, field_fingerprint};

/// One field of a state.
struct Field {
    name: &'static str,
    fingerprint: u64,
    /// It is empty for a table.
    json: Vec<u8>,
    /// What has changed, if it is a table.
    table: Option<Vec<Write>>,
}

/// The writes that turn `source` into `state`. They are to be made in order, and only once all are known, since a
/// table that has changed fields still reads its old one.
pub(crate) fn save<G: Serialize + DeserializeOwned>(
    state: &G,
    source: &dyn Source,
) -> Result<Vec<Write>, String> {
    let fields = split(state, true)?;
    // A table has checked its own rows.
    if fields.iter().any(|it| it.table.is_none()) {
        require_loadable::<G>(&fields)?;
    }
    let gone = source.fields().into_iter().filter(|name| fields.iter().all(|it| it.name != name));
    let mut writes = Vec::from_iter(gone.map(|name| (name, None)));
    for Field { name, json, table, .. } in fields {
        match table {
            Some(changes) => writes.extend(changes),
            None if source.get(name, None).as_ref() == Some(&json) => {}
            None => writes.push((name.into(), Some(json))),
        }
    }
    Ok(writes)
}

fn require_loadable<G: Serialize + DeserializeOwned>(fields: &[Field]) -> Result<(), String> {
    let plain = Arc::new(Plain(fields.iter().map(|it| (it.name, it.json.clone())).collect()));
    let loaded = split(&load::<G>(&(plain as _), false)?, false)?;
    let identity = |it: &Field| (it.name, it.fingerprint);
    let differs = |&at: &usize| fields.get(at).map(identity) != loaded.get(at).map(identity);
    match (0..fields.len().max(loaded.len())).find(differs) {
        Some(at) => {
            Err(format!("in `{}`: {CHANGED}", fields.get(at).unwrap_or_else(|| &loaded[at]).name))
        }
        None => Ok(()),
    }
}

/// The names of a state's fields.
pub(crate) fn names(state: &impl Serialize) -> Result<Vec<&'static str>, String> {
    Ok(split(state, false)?.into_iter().map(|it| it.name).collect())
}

/// The names of a state's tables.
pub(crate) fn tables(state: &impl Serialize) -> Result<Vec<&'static str>, String> {
    Ok(split(state, true)?.into_iter().filter(|it| it.table.is_some()).map(|it| it.name).collect())
}

fn split(state: &impl Serialize, writes: bool) -> Result<Vec<Field>, String> {
    let mut splitter = Splitter { fields: Vec::new(), writes, is_struct: false };
    let outcome = match state.serialize(&mut splitter) {
        Err(_) if !splitter.is_struct => splitter.add(NUMBERS[0], state),
        outcome => outcome,
    };
    outcome.map(|()| splitter.fields).map_err(|it| it.to_string())
}

/// A state's fields, with no rows in its tables.
struct Plain(Vec<(&'static str, Vec<u8>)>);

impl Source for Plain {
    fn get(&self, field: &str, row: Option<&str>) -> Option<Vec<u8>> {
        self.0.iter().find(|it| it.0 == field && row.is_none()).map(|it| it.1.clone())
    }

    fn next(&self, _: &str, _: Option<&str>, _: bool) -> Option<String> {
        None
    }

    fn count(&self, _: &str) -> usize {
        0
    }

    fn fields(&self) -> Vec<String> {
        self.0.iter().map(|it| it.0.into()).collect()
    }
}

/// Takes a struct's fields, and fails on any other value.
struct Splitter {
    fields: Vec<Field>,
    /// Whether more than their fingerprints is wanted.
    writes: bool,
    is_struct: bool,
}

impl Splitter {
    fn add(&mut self, name: &'static str, value: &(impl Serialize + ?Sized)) -> Result<(), Error> {
        let mut writer = Writer { field: Some(name), ..Writer::default() };
        let written = if self.writes { value.serialize(&mut writer) } else { Ok(()) };
        let fingerprint = (written.and_then(|()| field_fingerprint(value)))
            .map_err(|why| Error::custom(format_args!("in `{name}`: {why}")))?;
        self.fields.push(Field { name, fingerprint, json: writer.json, table: writer.table });
        Ok(())
    }
}

macro_rules! others {
    ($($method:ident$(<$value:ident>)?($($type:ty),*) -> $result:ty;)*) => {$(
        fn $method$(<$value: Serialize + ?Sized>)?(self, $(_: $type),*) -> Result<$result, Error> {
            Err(Error::custom(""))
        }
    )*};
}

type Name = &'static str;
type Never = Impossible<(), Error>;

impl Serializer for &mut Splitter {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Never;
    type SerializeTuple = Never;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Never;
    type SerializeMap = Never;
    type SerializeStruct = Self;
    type SerializeStructVariant = Never;

    others! {
        serialize_bool(bool) -> (); serialize_char(char) -> (); serialize_str(&str) -> (); serialize_bytes(&[u8]) -> ();
        serialize_i8(i8) -> (); serialize_i16(i16) -> (); serialize_i32(i32) -> (); serialize_i64(i64) -> ();
        serialize_u8(u8) -> (); serialize_u16(u16) -> (); serialize_u32(u32) -> (); serialize_u64(u64) -> ();
        serialize_f32(f32) -> (); serialize_f64(f64) -> ();
        serialize_none() -> (); serialize_some<T>(&T) -> (); serialize_unit() -> (); serialize_unit_struct(Name) -> ();
        serialize_unit_variant(Name, u32, Name) -> (); serialize_newtype_struct<T>(Name, &T) -> ();
        serialize_newtype_variant<T>(Name, u32, Name, &T) -> ();
        serialize_seq(Option<usize>) -> Never; serialize_map(Option<usize>) -> Never; serialize_tuple(usize) -> Never;
        serialize_tuple_variant(Name, u32, Name, usize) -> Never; serialize_struct_variant(Name, u32, Name, usize) -> Never;
    }

    fn serialize_struct(self, _: Name, _: usize) -> Result<Self, Error> {
        self.is_struct = true;
        Ok(self)
    }

    fn serialize_tuple_struct(self, name: Name, length: usize) -> Result<Self, Error> {
        self.serialize_struct(name, length)
    }
}

impl ser::SerializeStruct for &mut Splitter {
    type Ok = ();
    type Error = Error;

    fn serialize_field<T: Serialize + ?Sized>(
        &mut self,
        name: Name,
        value: &T,
    ) -> Result<(), Error> {
        self.add(name, value)
    }

    fn end(self) -> Result<(), Error> {
        Ok(())
    }
}

impl ser::SerializeTupleStruct for &mut Splitter {
    type Ok = ();
    type Error = Error;

    fn serialize_field<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        let too_many = || Error::custom("a state with over 16 fields must name them");
        self.add(NUMBERS.get(self.fields.len()).ok_or_else(too_many)?, value)
    }

    fn end(self) -> Result<(), Error> {
        Ok(())
    }
}
