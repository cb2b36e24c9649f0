//! Compares values of a type that need not have `==`, by a hash of all that they tell serde.
//!
//! Any encoding leaves something out, such as the names of fields or a `Some`, so its own bytes cannot show that
//! it has changed a value. The order within a collection does not count, since a move may hold a `HashSet`.

use std::cell::Cell;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use serde::de::value::Error;
use serde::ser::{self, Serialize, Serializer};

pub(crate) struct Fingerprint {
    /// It may differ between builds, so it is never stored.
    pub hash: u64,
    /// Whether `skip_serializing_if` has left out a field.
    pub has_skipped: bool,
    /// How deeply its parts nest.
    pub levels: usize,
}

pub(crate) fn fingerprint(value: &(impl Serialize + ?Sized)) -> Result<Fingerprint, Error> {
    let (has_skipped, deepest) = (&Cell::new(false), &Cell::new(0));
    let hash = value.serialize(Printer { has_skipped, deepest, level: 0 })?;
    Ok(Fingerprint { hash, has_skipped: has_skipped.get(), levels: deepest.get() })
}

fn hash(parts: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(parts)
}

#[derive(Clone, Copy)]
struct Printer<'a> {
    has_skipped: &'a Cell<bool>,
    deepest: &'a Cell<usize>,
    level: usize,
}

impl Printer<'_> {
    fn deeper(self) -> Self {
        let level = self.level + 1;
        self.deepest.set(self.deepest.get().max(level));
        Self { level, ..self }
    }
}

/// The hash of a value's parts so far.
struct Parts<'a>(u64, Printer<'a>);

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
            Ok(hash((stringify!($method), $($name,)* value.serialize(self.deeper())?)))
        }
    )*};
}

macro_rules! containers {
    ($($method:ident($($name:ident: $type:ty),*; $length:ty);)*) => {$(
        fn $method(self, $($name: $type,)* _: $length) -> Result<Parts<'a>, Error> {
            Ok(Parts(hash((stringify!($method), $($name),*)), self.deeper()))
        }
    )*};
}

impl<'a> Serializer for Printer<'a> {
    type Ok = u64;
    type Error = Error;
    type SerializeSeq = Parts<'a>;
    type SerializeTuple = Parts<'a>;
    type SerializeTupleStruct = Parts<'a>;
    type SerializeTupleVariant = Parts<'a>;
    type SerializeMap = Entries<'a>;
    type SerializeStruct = Parts<'a>;
    type SerializeStructVariant = Parts<'a>;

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

    fn serialize_map(self, _: Option<usize>) -> Result<Entries<'a>, Error> {
        Ok(Entries { sum: hash("map"), key: 0, printer: self.deeper() })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! parts {
    ($($kind:ident::$method:ident($($key:ident)?) by $join:expr;)*) => {$(
        impl ser::$kind for Parts<'_> {
            type Ok = u64;
            type Error = Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $($key: &'static str,)? value: &T) -> Result<(), Error> {
                self.0 = $join(self.0, hash((value.serialize(self.1)?, $($key)?)));
                Ok(())
            }

            $(fn skip_field(&mut self, $key: &'static str) -> Result<(), Error> {
                _ = $key;
                self.1.has_skipped.set(true);
                Ok(())
            })?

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

struct Entries<'a> {
    printer: Printer<'a>,
    sum: u64,
    key: u64,
}

impl ser::SerializeMap for Entries<'_> {
    type Ok = u64;
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Error> {
        self.key = key.serialize(self.printer)?;
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        self.sum = self.sum.wrapping_add(hash((self.key, value.serialize(self.printer)?)));
        Ok(())
    }

    fn end(self) -> Result<u64, Error> {
        Ok(self.sum)
    }
}
