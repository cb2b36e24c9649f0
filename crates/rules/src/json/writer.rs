//! Writes JSON.

use serde::ser::{self, Error as _, Serialize, Serializer};
use serde_json::{Error, Result};

use super::key_text;
use crate::fields::Write;
use crate::table;

#[derive(Default)]
pub(crate) struct Writer {
    pub json: Vec<u8>,
    /// The state's field that is being written, as long as the value may yet turn out to be a table.
    pub field: Option<&'static str>,
    /// What has changed in it, if it did.
    pub table: Option<Vec<Write>>,
}

/// A list or an object that is open.
pub(crate) struct Open<'a> {
    writer: &'a mut Writer,
    is_empty: bool,
    end: &'static str,
}

impl Writer {
    fn raw(&mut self, text: &str) -> Result<()> {
        self.json.extend_from_slice(text.as_bytes());
        Ok(())
    }

    fn leaf(&mut self, value: &(impl Serialize + ?Sized)) -> Result<()> {
        serde_json::to_writer(&mut self.json, value)
    }

    fn float(&mut self, value: impl Serialize + Copy + Into<f64>) -> Result<()> {
        match value.into() {
            it if it.is_finite() => self.leaf(&value),
            it => Err(Error::custom(format_args!("JSON has no {it}"))),
        }
    }

    fn open(&mut self, start: &str, end: &'static str) -> Result<Open<'_>> {
        self.field = None;
        self.raw(start).map(|()| Open { writer: self, is_empty: true, end })
    }

    fn variant(&mut self, name: &str) -> Result<&mut Self> {
        self.open("{", "")?.key(name)?;
        Ok(self)
    }
}

impl Open<'_> {
    fn next(&mut self) -> &mut Writer {
        if !std::mem::take(&mut self.is_empty) {
            self.writer.json.push(b',');
        }
        self.writer
    }

    fn key(&mut self, name: &str) -> Result<()> {
        self.next().leaf(name)?;
        self.writer.raw(":")
    }
}

macro_rules! leaves {
    ($($method:ident($type:ty) $how:ident)*) => {$(
        fn $method(self, value: $type) -> Result<()> {
            self.$how(value)
        }
    )*};
}

macro_rules! borrowed {
    ($($method:ident($type:ty))*) => {$(
        fn $method(self, value: $type) -> Result<()> {
            self.leaf(&value)
        }
    )*};
}

type Name = &'static str;

impl<'a> Serializer for &'a mut Writer {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Open<'a>;
    type SerializeTuple = Open<'a>;
    type SerializeTupleStruct = Open<'a>;
    type SerializeTupleVariant = Open<'a>;
    type SerializeMap = Open<'a>;
    type SerializeStruct = Open<'a>;
    type SerializeStructVariant = Open<'a>;

    leaves! { serialize_f32(f32) float serialize_f64(f64) float serialize_str(&str) leaf serialize_bytes(&[u8]) leaf }

    borrowed! {
        serialize_bool(bool) serialize_char(char)
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
    }

    fn serialize_none(self) -> Result<()> {
        self.raw("null")
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        let start = self.json.len();
        self.field = None;
        value.serialize(&mut *self)?;
        match &self.json[start..] {
            b"null" => {
                Err(Error::custom("JSON cannot tell `Some(None)` or `Some(())` from `None`"))
            }
            _ => Ok(()),
        }
    }

    fn serialize_unit(self) -> Result<()> {
        self.raw("null")
    }

    fn serialize_unit_struct(self, _: Name) -> Result<()> {
        self.raw("null")
    }

    fn serialize_unit_variant(self, _: Name, _: u32, variant: Name) -> Result<()> {
        self.leaf(variant)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Result<()> {
        match self.field.filter(|_| name == table::NAME) {
            Some(field) => {
                self.table = Some(table::changes(field, || value.serialize(&mut *self))?);
                self.json.clear();
                Ok(())
            }
            None => value.serialize(self),
        }
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        _: u32,
        variant: Name,
        value: &T,
    ) -> Result<()> {
        value.serialize(self.variant(variant)?)?;
        self.raw("}")
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Open<'a>> {
        self.open("[", "]")
    }

    fn serialize_tuple(self, _: usize) -> Result<Open<'a>> {
        self.open("[", "]")
    }

    fn serialize_tuple_struct(self, _: Name, _: usize) -> Result<Open<'a>> {
        self.open("[", "]")
    }

    fn serialize_tuple_variant(self, _: Name, _: u32, variant: Name, _: usize) -> Result<Open<'a>> {
        self.variant(variant)?.open("[", "]}")
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Open<'a>> {
        self.open("{", "}")
    }

    fn serialize_struct(self, _: Name, _: usize) -> Result<Open<'a>> {
        self.open("{", "}")
    }

    fn serialize_struct_variant(
        self,
        _: Name,
        _: u32,
        variant: Name,
        _: usize,
    ) -> Result<Open<'a>> {
        self.variant(variant)?.open("{", "}}")
    }
}

macro_rules! parts {
    ($($kind:ident { $($method:ident($open:ident, $value:ident $(, $key:ident)?) $body:block)* })*) => {$(
        impl ser::$kind for Open<'_> {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($key: Name,)? $value: &T) -> Result<()> {
                let $open = self;
                $($open.key($key)?;)?
                $body
            })*

            fn end(self) -> Result<()> {
                self.writer.raw(self.end)
            }
        }
    )*};
}

parts! {
    SerializeSeq { serialize_element(open, value) { value.serialize(open.next()) } }
    SerializeTuple { serialize_element(open, value) { value.serialize(open.next()) } }
    SerializeTupleStruct { serialize_field(open, value) { value.serialize(open.next()) } }
    SerializeTupleVariant { serialize_field(open, value) { value.serialize(open.next()) } }
    SerializeStruct { serialize_field(open, value, key) { value.serialize(&mut *open.writer) } }
    SerializeStructVariant { serialize_field(open, value, key) { value.serialize(&mut *open.writer) } }
    SerializeMap {
        serialize_key(open, key) { open.key(&key_text(key)?) }
        serialize_value(open, value) { value.serialize(&mut *open.writer) }
    }
}
