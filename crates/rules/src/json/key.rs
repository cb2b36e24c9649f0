//! The text that names a map's key or a table's row: a string as it is, and anything else as its JSON.

use serde::Serialize;
use serde::de::{Deserializer, Error as _, IntoDeserializer, Visitor};
use serde_json::{Error, Result};

use super::Reader;

pub(crate) fn key_text(key: &(impl Serialize + ?Sized)) -> Result<String> {
    let json = super::write(key)?;
    if json.starts_with(b"\"") {
        return serde_json::from_slice(&json);
    }
    let text = String::from_utf8(json).expect("JSON is UTF-8");
    // Past `i64`, rows are in the order of their text. With one width, that is the order of a `u64`.
    let needs_zero = text.len() == 19 && text.parse::<u64>().is_ok_and(|it| it > i64::MAX as u64);
    Ok(if needs_zero { format!("0{text}") } else { text })
}

/// Reads a key from its text.
#[derive(Clone, Copy)]
pub(crate) struct Key<'a>(pub &'a str);

macro_rules! parsed {
    ($($method:ident $visit:ident)*) => {$(
        fn $method<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(self.0.parse().map_err(|it| Error::custom(format_args!("the key {:?}: {it}", self.0)))?)
        }
    )*};
}

macro_rules! from_json {
    ($key:expr, $method:ident($($argument:expr),*)) => {{
        // Unlike a slice, a reader need not live as long as the visitor's input.
        let mut input = serde_json::Deserializer::from_reader($key.0.as_bytes());
        let value = Reader(&mut input).$method($($argument),*)?;
        input.end().map(|()| value)
    }};
}

macro_rules! nested {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'a>>(self, $($name: $type,)* visitor: V) -> Result<V::Value> {
            from_json!(self, $method($($name,)* visitor))
        }
    )*};
}

impl<'a> Deserializer<'a> for Key<'_> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_str(self.0)
    }

    serde::forward_to_deserialize_any! { <W: Visitor<'a>> char str string identifier ignored_any }

    parsed! {
        deserialize_bool visit_bool deserialize_f32 visit_f32 deserialize_f64 visit_f64
        deserialize_i8 visit_i8 deserialize_i16 visit_i16 deserialize_i32 visit_i32 deserialize_i64 visit_i64
        deserialize_u8 visit_u8 deserialize_u16 visit_u16 deserialize_u32 visit_u32 deserialize_u64 visit_u64
        deserialize_i128 visit_i128 deserialize_u128 visit_u128
    }

    nested! {
        deserialize_bytes() deserialize_byte_buf() deserialize_unit() deserialize_seq() deserialize_map()
        deserialize_unit_struct(name: &'static str) deserialize_tuple(length: usize)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
    }

    fn deserialize_option<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
        if self.0 == "null" { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'a>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_enum<V: Visitor<'a>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        match self.0.starts_with('{') {
            true => from_json!(self, deserialize_enum(name, variants, visitor)),
            false => visitor.visit_enum(self.0.into_deserializer()),
        }
    }
}
