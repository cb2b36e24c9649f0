//! Reads postcard with a limit on nesting, which it has none of by itself.
//!
//! If a type does not write all that it reads, postcard takes later bytes for the missing field. In a recursive
//! type those can nest until the stack is full.

use std::fmt;

use serde::de::{
    Deserialize, DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

/// A value of at most so many `levels`, and the bytes after it.
pub(crate) fn take_from_bytes<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    levels: usize,
) -> postcard::Result<(T, &'a [u8])> {
    let mut input = postcard::Deserializer::from_bytes(bytes);
    let value = T::deserialize(Shallow(&mut input, levels))?;
    Ok((value, input.finalize()?))
}

/// Any of serde's helpers, with the levels that are left.
struct Shallow<T>(T, usize);

/// Postcard gives a visitor just the kind that it has asked for, so these nest no further.
macro_rules! leaves {
    ($($method:ident($($name:ident: $type:ty)?))*) => {$(
        fn $method<V: Visitor<'a>>(self, $($name: $type,)? visitor: V) -> Result<V::Value, Self::Error> {
            self.0.$method($($name,)? visitor)
        }
    )*};
}

macro_rules! containers {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'a>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            let levels = self.1.checked_sub(1).ok_or_else(|| Error::custom("it nests too deeply"))?;
            self.0.$method($($name,)* Shallow(visitor, levels))
        }
    )*};
}

impl<'a, D: Deserializer<'a>> Deserializer<'a> for Shallow<D> {
    type Error = D::Error;

    leaves! {
        deserialize_any() deserialize_ignored_any() deserialize_identifier() deserialize_bool()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_f32() deserialize_f64() deserialize_char() deserialize_str() deserialize_string()
        deserialize_bytes() deserialize_byte_buf() deserialize_unit() deserialize_unit_struct(name: &'static str)
    }

    containers! {
        deserialize_option() deserialize_seq() deserialize_map() deserialize_tuple(length: usize)
        deserialize_newtype_struct(name: &'static str)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }

    fn is_human_readable(&self) -> bool {
        self.0.is_human_readable()
    }
}

macro_rules! visits {
    ($($method:ident($kind:ident))*) => {$(
        fn $method<A: $kind<'a>>(self, parts: A) -> Result<V::Value, A::Error> {
            self.0.$method(Shallow(parts, self.1))
        }
    )*};
}

impl<'a, V: Visitor<'a>> Visitor<'a> for Shallow<V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.expecting(f)
    }

    fn visit_none<E: Error>(self) -> Result<V::Value, E> {
        self.0.visit_none()
    }

    visits! {
        visit_some(Deserializer) visit_newtype_struct(Deserializer)
        visit_seq(SeqAccess) visit_map(MapAccess) visit_enum(EnumAccess)
    }
}

impl<'a, S: DeserializeSeed<'a>> DeserializeSeed<'a> for Shallow<S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'a>>(self, input: D) -> Result<S::Value, D::Error> {
        self.0.deserialize(Shallow(input, self.1))
    }
}

impl<'a, A: SeqAccess<'a>> SeqAccess<'a> for Shallow<A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'a>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.0.next_element_seed(Shallow(seed, self.1))
    }

    fn size_hint(&self) -> Option<usize> {
        self.0.size_hint()
    }
}

impl<'a, A: MapAccess<'a>> MapAccess<'a> for Shallow<A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'a>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.0.next_key_seed(Shallow(seed, self.1))
    }

    fn next_value_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.0.next_value_seed(Shallow(seed, self.1))
    }

    fn size_hint(&self) -> Option<usize> {
        self.0.size_hint()
    }
}

impl<'a, A: EnumAccess<'a>> EnumAccess<'a> for Shallow<A> {
    type Error = A::Error;
    type Variant = Shallow<A::Variant>;

    fn variant_seed<S: DeserializeSeed<'a>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), A::Error> {
        self.0.variant_seed(seed).map(|(name, variant)| (name, Shallow(variant, self.1)))
    }
}

impl<'a, A: VariantAccess<'a>> VariantAccess<'a> for Shallow<A> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        self.0.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'a>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.0.newtype_variant_seed(Shallow(seed, self.1))
    }

    containers! { tuple_variant(length: usize) struct_variant(fields: &'static [&'static str]) }
}
