//! Makes a state from a store. Plain fields are read at once, and tables only as they are used.

use std::sync::Arc;

use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, Error as _, MapAccess, SeqAccess, Visitor,
};
use serde_json::{Error, Result};
use typed_arena::Arena;

use super::{NUMBERS, Source};
use crate::json::{Key, Reader};
use crate::table::{self, Stored};

/// With `is_wary`, each table reads one row, so that a store of other rules is an error here and not a panic later.
pub(crate) fn load<G: DeserializeOwned>(
    source: &Arc<dyn Source>,
    is_wary: bool,
) -> std::result::Result<G, String> {
    let values = Arena::new();
    G::deserialize(Root { source, is_wary, values: &values }).map_err(|it| it.to_string())
}

#[derive(Clone, Copy)]
struct Root<'a> {
    source: &'a Arc<dyn Source>,
    is_wary: bool,
    /// Serde wants all of its input to last as long as the load.
    values: &'a Arena<Vec<u8>>,
}

/// One field, with its value.
struct Field<'a, N>(Root<'a>, N, &'a [u8]);

/// The fields that the store has, of some names.
struct Fields<'a, I: Iterator>(Root<'a>, I, Option<Field<'a, I::Item>>);

/// A table's rows, for a type that wants them all.
struct Rows<'a>(Root<'a>, Stored, Option<String>);

impl<'a> Root<'a> {
    fn field<N: AsRef<str>>(self, name: N) -> Option<Field<'a, N>> {
        self.source.get(name.as_ref(), None).map(|json| Field(self, name, self.values.alloc(json)))
    }

    fn only_field(self) -> Option<Field<'a, &'static str>> {
        self.field(NUMBERS[0])
    }
}

/// The methods of a `Deserializer`, for a macro that says what each does.
macro_rules! all_but_structs {
    ($each:ident) => {
        $each! {
            deserialize_any() deserialize_ignored_any() deserialize_identifier() deserialize_bool()
            deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
            deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
            deserialize_f32() deserialize_f64() deserialize_char() deserialize_str() deserialize_string()
            deserialize_bytes() deserialize_byte_buf() deserialize_unit() deserialize_option()
            deserialize_seq() deserialize_map() deserialize_tuple(length: usize)
            deserialize_unit_struct(name: &'static str)
            deserialize_enum(name: &'static str, variants: &'static [&'static str])
        }
    };
}

/// An enum with a tag writes itself as a struct, and then asks for anything.
macro_rules! whole {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value> {
            match self.only_field() {
                Some(field) => field.$method($($name,)* visitor),
                None => visitor.visit_map(Fields(self, self.source.fields().into_iter(), None)),
            }
        }
    )*};
}

impl<'de> Deserializer<'de> for Root<'de> {
    type Error = Error;

    all_but_structs!(whole);
    whole! { deserialize_newtype_struct(name: &'static str) }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        visitor.visit_map(Fields(self, fields.iter(), None))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: usize,
        visitor: V,
    ) -> Result<V::Value> {
        visitor.visit_seq(Fields(self, NUMBERS.iter(), None))
    }
}

impl<'de, N: AsRef<str>> Field<'de, N> {
    fn read<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        let Self(root, name, json) = self;
        let name = name.as_ref();
        seed.deserialize(Field(root, name, json))
            .map_err(|why| Error::custom(format_args!("in `{name}`: {why}")))
    }

    /// A `Table` takes the store itself, and any other map reads every row.
    fn visit_table<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let stored = Stored { source: self.0.source.clone(), field: self.1.as_ref().into() };
        table::offer(stored.clone(), self.0.is_wary, || {
            visitor.visit_map(Rows(self.0, stored, None))
        })
    }
}

impl<'de, I: Iterator<Item: AsRef<str>>> MapAccess<'de> for Fields<'de, I> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.2 = self.1.find_map(|name| self.0.field(name));
        self.2.as_ref().map(|field| seed.deserialize(Key(field.1.as_ref()))).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        self.2.take().expect("a key comes first").read(seed)
    }
}

impl<'de, I: Iterator<Item: AsRef<str>>> SeqAccess<'de> for Fields<'de, I> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.1.next().and_then(|name| self.0.field(name)).map(|it| it.read(seed)).transpose()
    }
}

impl<'de> MapAccess<'de> for Rows<'de> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        table::take_offer();
        self.2 = self.0.source.next(&self.1.field, self.2.as_deref(), false);
        self.2.as_ref().map(|row| seed.deserialize(Key(row))).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        let json = self.0.source.get(&self.1.field, self.2.as_deref()).unwrap_or_default();
        seed.deserialize(Reader(&mut serde_json::Deserializer::from_slice(
            self.0.values.alloc(json),
        )))
    }
}

macro_rules! one {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value> {
            match self.2.is_empty() {
                true => self.visit_table(visitor),
                false => Reader(&mut serde_json::Deserializer::from_slice(self.2)).$method($($name,)* visitor),
            }
        }
    )*};
}

impl<'de, N: AsRef<str>> Deserializer<'de> for Field<'de, N> {
    type Error = Error;

    all_but_structs!(one);

    one! {
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
        deserialize_tuple_struct(name: &'static str, length: usize)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }
}
