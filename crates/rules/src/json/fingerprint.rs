//! Compares values of a type that need not have `==`, by a hash of all that they tell serde.
//!
//! JSON leaves something out, such as which integer type a number has, so its own text cannot show that it has
//! changed a value. The order within a collection does not count, since a `HashSet` loads in another.

use std::hash::{Hash, Hasher};

use serde::ser::{self, Serialize, Serializer};
use serde_json::{Error, Result};

use crate::table;

/// It may differ between builds, so it is never stored.
pub(crate) fn fingerprint(value: &(impl Serialize + ?Sized)) -> Result<u64> {
    value.serialize(Printer { is_field: false })
}

/// That of a state's field. A table there has its rows checked one by one, so they are left out.
pub(crate) fn field_fingerprint(value: &(impl Serialize + ?Sized)) -> Result<u64> {
    value.serialize(Printer { is_field: true })
}

/// Every rule hashes all that it stores twice, and SipHash would take longer than the JSON does.
struct Mixer(u64);

impl Hasher for Mixer {
    fn write(&mut self, bytes: &[u8]) {
        let (words, rest) = bytes.as_chunks();
        words.iter().for_each(|it| self.write_u64(u64::from_le_bytes(*it)));
        self.write_u64(rest.iter().fold(1, |word, &it| word << 8 | u64::from(it)));
    }

    /// The odd constant is 2^64 over the golden ratio.
    fn write_u64(&mut self, word: u64) {
        let product = (self.0 ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.0 = product ^ product >> 29;
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

#[inline]
fn hash(parts: impl Hash) -> u64 {
    let mut mixer = Mixer(1);
    parts.hash(&mut mixer);
    mixer.write_u64(0);
    mixer.finish()
}

struct Printer {
    is_field: bool,
}

/// The hash of a value's parts so far, and that of a map's last key.
struct Parts(u64, u64);

/// Each method's line tells its kind of value from the others.
macro_rules! kinds {
    ($($kind:literal $method:ident($($name:ident: $type:ty),* $(; $length:ty)?) -> $result:ty = $make:expr;)*) => {$(
        fn $method(self, $($name: $type,)* $(_: $length)?) -> Result<$result> {
            Ok($make(hash(($kind as u64, $($name),*))))
        }
    )*};
}

macro_rules! leaves {
    ($($kind:literal $method:ident($($name:ident: $type:ty),*))*) => {
        kinds! { $($kind $method($($name: $type),*) -> u64 = std::convert::identity;)* }
    };
}

macro_rules! containers {
    ($($kind:literal $method:ident($($name:ident: $type:ty),*; $length:ty))*) => {
        kinds! { $($kind $method($($name: $type),*; $length) -> Parts = Parts::new;)* }
    };
}

type Name = &'static str;

impl Serializer for Printer {
    type Ok = u64;
    type Error = Error;
    type SerializeSeq = Parts;
    type SerializeTuple = Parts;
    type SerializeTupleStruct = Parts;
    type SerializeTupleVariant = Parts;
    type SerializeMap = Parts;
    type SerializeStruct = Parts;
    type SerializeStructVariant = Parts;

    leaves! {
        0 serialize_bool(it: bool) 1 serialize_char(it: char) 2 serialize_str(it: &str) 3 serialize_bytes(it: &[u8])
        4 serialize_i8(it: i8) 5 serialize_i16(it: i16) 6 serialize_i32(it: i32) 7 serialize_i64(it: i64)
        8 serialize_u8(it: u8) 9 serialize_u16(it: u16) 10 serialize_u32(it: u32) 11 serialize_u64(it: u64)
        12 serialize_i128(it: i128) 13 serialize_u128(it: u128)
        14 serialize_none() 15 serialize_unit() 16 serialize_unit_struct(name: Name)
        17 serialize_unit_variant(name: Name, index: u32, variant: Name)
    }

    containers! {
        18 serialize_seq(; Option<usize>) 19 serialize_map(; Option<usize>) 20 serialize_tuple(; usize)
        21 serialize_tuple_struct(name: Name; usize) 22 serialize_struct(name: Name; usize)
        23 serialize_tuple_variant(name: Name, index: u32, variant: Name; usize)
        24 serialize_struct_variant(name: Name, index: u32, variant: Name; usize)
    }

    fn serialize_f32(self, it: f32) -> Result<u64> {
        Ok(hash((25u64, it.to_bits())))
    }

    fn serialize_f64(self, it: f64) -> Result<u64> {
        Ok(hash((26u64, it.to_bits())))
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<u64> {
        Ok(hash((27u64, fingerprint(value)?)))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Result<u64> {
        let is_table = self.is_field && name == table::NAME;
        Ok(hash((28u64, name, if is_table { 0 } else { value.serialize(self)? })))
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        index: u32,
        _: Name,
        value: &T,
    ) -> Result<u64> {
        Ok(hash((29u64, name, index, fingerprint(value)?)))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl Parts {
    fn new(start: u64) -> Self {
        Self(start, 0)
    }

    fn in_order(&mut self, next: impl Hash) {
        self.0 = hash((self.0, next));
    }

    fn in_any_order(&mut self, next: u64) {
        self.0 = self.0.wrapping_add(hash((self.1, next)));
    }

    fn key(&mut self, key: u64) {
        self.1 = key;
    }
}

macro_rules! parts {
    ($($kind:ident { $($method:ident($($key:ident)?) $add:ident)* })*) => {$(
        impl ser::$kind for Parts {
            type Ok = u64;
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($key: Name,)? value: &T) -> Result<()> {
                $(self.in_order($key);)?
                fingerprint(value).map(|it| self.$add(it))
            })*

            fn end(self) -> Result<u64> {
                Ok(self.0)
            }
        }
    )*};
}

parts! {
    SerializeSeq { serialize_element() in_any_order }
    SerializeTuple { serialize_element() in_order }
    SerializeTupleStruct { serialize_field() in_order }
    SerializeTupleVariant { serialize_field() in_order }
    SerializeStruct { serialize_field(key) in_order }
    SerializeStructVariant { serialize_field(key) in_order }
    SerializeMap { serialize_key() key serialize_value() in_any_order }
}
