//! Wraps `serde_json`'s reader, and all that it hands out, to read every map's keys as [`Key`]s.

use std::fmt;

use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess, Visitor,
};

use super::Key;

pub(crate) struct Reader<T>(pub T);

/// Methods that end in a visitor, and give it on as `$wrap` makes it.
macro_rules! forward {
    ($wrap:path: $($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'a>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            self.0.$method($($name,)* $wrap(visitor))
        }
    )*};
}

impl<'a, D: Deserializer<'a>> Deserializer<'a> for Reader<D> {
    type Error = D::Error;

    forward! { std::convert::identity:
        deserialize_ignored_any() deserialize_identifier() deserialize_bool()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_f32() deserialize_f64() deserialize_char() deserialize_str() deserialize_string()
        deserialize_bytes() deserialize_byte_buf() deserialize_unit() deserialize_unit_struct(name: &'static str)
    }

    forward! { Reader:
        deserialize_any() deserialize_option() deserialize_seq() deserialize_map() deserialize_tuple(length: usize)
        deserialize_newtype_struct(name: &'static str)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }
}

macro_rules! visits {
    (values $($leaf:ident($($value:ident: $type:ty)?))*; parts $($method:ident($kind:ident))*) => {
        $(fn $leaf<E: Error>(self $(, $value: $type)?) -> Result<V::Value, E> {
            self.0.$leaf($($value)?)
        })*

        $(fn $method<A: $kind<'a>>(self, parts: A) -> Result<V::Value, A::Error> {
            self.0.$method(Reader(parts))
        })*
    };
}

impl<'a, V: Visitor<'a>> Visitor<'a> for Reader<V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.expecting(f)
    }

    visits! {
        values visit_none() visit_unit() visit_bool(it: bool) visit_i64(it: i64) visit_u64(it: u64) visit_f64(it: f64)
        visit_str(it: &str) visit_borrowed_str(it: &'a str);
        parts visit_some(Deserializer) visit_newtype_struct(Deserializer)
        visit_seq(SeqAccess) visit_map(MapAccess) visit_enum(EnumAccess)
    }
}

impl<'a, S: DeserializeSeed<'a>> DeserializeSeed<'a> for Reader<S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'a>>(self, input: D) -> Result<S::Value, D::Error> {
        self.0.deserialize(Reader(input))
    }
}

impl<'a, A: SeqAccess<'a>> SeqAccess<'a> for Reader<A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'a>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.0.next_element_seed(Reader(seed))
    }
}

impl<'a, A: MapAccess<'a>> MapAccess<'a> for Reader<A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'a>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.0.next_key_seed(AsKey(seed))
    }

    fn next_value_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.0.next_value_seed(Reader(seed))
    }
}

impl<'a, A: EnumAccess<'a>> EnumAccess<'a> for Reader<A> {
    type Error = A::Error;
    type Variant = Reader<A::Variant>;

    fn variant_seed<S: DeserializeSeed<'a>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), A::Error> {
        self.0.variant_seed(seed).map(|(name, variant)| (name, Reader(variant)))
    }
}

impl<'a, A: VariantAccess<'a>> VariantAccess<'a> for Reader<A> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        self.0.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'a>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.0.newtype_variant_seed(Reader(seed))
    }

    forward! { Reader: tuple_variant(length: usize) struct_variant(fields: &'static [&'static str]) }
}

/// Reads a string, and then a key from that.
struct AsKey<S>(S);

impl<'a, S: DeserializeSeed<'a>> DeserializeSeed<'a> for AsKey<S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'a>>(self, input: D) -> Result<S::Value, D::Error> {
        input.deserialize_str(self)
    }
}

impl<'a, S: DeserializeSeed<'a>> Visitor<'a> for AsKey<S> {
    type Value = S::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a key")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<S::Value, E> {
        self.0.deserialize(Key(text)).map_err(E::custom)
    }
}
