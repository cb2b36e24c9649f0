//! Compares values of a type that need not have `==`, by a hash of all that they tell serde.
//!
//! Any encoding leaves something out, such as the names of fields or a `Some`, so its own bytes cannot show that
//! it has changed a value. The order within a collection does not count, since a move may hold a `HashSet`.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use serde::de::value::Error;
use serde::ser::{self, Serialize, Serializer};

/// It may differ between builds, so it is never stored.
pub(crate) fn fingerprint(value: &(impl Serialize + ?Sized)) -> Result<u64, Error> {
    value.serialize(Printer)
}

fn hash(parts: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(parts)
}

struct Printer;

/// The hash of a value's parts so far.
struct Parts(u64);

macro_rules! leaves {
    ($($method:ident($($name:ident: $type:ty),*);)*) => {$(
        fn $method(self, $($name: $type),*) -> Result<u64, Error> {
            Ok(hash((stringify!($method), $($name),*)))
        }
    )*};
}

macro_rules! wrappers {
    ($($method:ident($($name:ident: $type:ty),*);)*) => {$(
        fn $method<T: Serialize + ?Sized>(self, $($name: $type,)* value: &T) -> Result<u64, Error> {
            Ok(hash((stringify!($method), $($name,)* fingerprint(value)?)))
        }
    )*};
}

macro_rules! containers {
    ($($method:ident($($name:ident: $type:ty),*; $length:ty);)*) => {$(
        fn $method(self, $($name: $type,)* _: $length) -> Result<Parts, Error> {
            Ok(Parts(hash((stringify!($method), $($name),*))))
        }
    )*};
}

impl Serializer for Printer {
    type Ok = u64;
    type Error = Error;
    type SerializeSeq = Parts;
    type SerializeTuple = Parts;
    type SerializeTupleStruct = Parts;
    type SerializeTupleVariant = Parts;
    type SerializeMap = Entries;
    type SerializeStruct = Parts;
    type SerializeStructVariant = Parts;

    leaves! {
        serialize_bool(it: bool); serialize_char(it: char); serialize_str(it: &str); serialize_bytes(it: &[u8]);
        serialize_i8(it: i8); serialize_i16(it: i16); serialize_i32(it: i32); serialize_i64(it: i64);
        serialize_u8(it: u8); serialize_u16(it: u16); serialize_u32(it: u32); serialize_u64(it: u64);
        serialize_i128(it: i128); serialize_u128(it: u128);
        serialize_none(); serialize_unit(); serialize_unit_struct(name: &'static str);
        serialize_unit_variant(name: &'static str, index: u32, variant: &'static str);
    }

    wrappers! {
        serialize_some();
        serialize_newtype_struct(name: &'static str);
        serialize_newtype_variant(name: &'static str, index: u32, variant: &'static str);
    }

    containers! {
        serialize_seq(; Option<usize>);
        serialize_tuple(; usize);
        serialize_tuple_struct(name: &'static str; usize);
        serialize_tuple_variant(name: &'static str, index: u32, variant: &'static str; usize);
        serialize_struct(name: &'static str; usize);
        serialize_struct_variant(name: &'static str, index: u32, variant: &'static str; usize);
    }

    fn serialize_f32(self, it: f32) -> Result<u64, Error> {
        self.serialize_f64(it.into())
    }

    /// Processors differ in the bits of a NaN.
    fn serialize_f64(self, it: f64) -> Result<u64, Error> {
        Ok(hash(("float", (!it.is_nan()).then(|| it.to_bits()))))
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Entries, Error> {
        Ok(Entries { sum: hash("map"), key: 0 })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! parts {
    ($($kind:ident::$method:ident($($key:ident)?) by $join:expr;)*) => {$(
        impl ser::$kind for Parts {
            type Ok = u64;
            type Error = Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $($key: &'static str,)? value: &T) -> Result<(), Error> {
                self.0 = $join(self.0, hash((fingerprint(value)?, $($key)?)));
                Ok(())
            }

            fn end(self) -> Result<u64, Error> {
                Ok(self.0)
            }
        }
    )*};
}

fn in_order(before: u64, next: u64) -> u64 {
    hash((before, next))
}

parts! {
    SerializeSeq::serialize_element() by u64::wrapping_add;
    SerializeTuple::serialize_element() by in_order;
    SerializeTupleStruct::serialize_field() by in_order;
    SerializeTupleVariant::serialize_field() by in_order;
    SerializeStruct::serialize_field(key) by in_order;
    SerializeStructVariant::serialize_field(key) by in_order;
}

struct Entries {
    sum: u64,
    key: u64,
}

impl ser::SerializeMap for Entries {
    type Ok = u64;
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Error> {
        self.key = fingerprint(key)?;
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        self.sum = self.sum.wrapping_add(hash((self.key, fingerprint(value)?)));
        Ok(())
    }

    fn end(self) -> Result<u64, Error> {
        Ok(self.sum)
    }
}
