//! Edits and invents values of any serde type, so that a new message is covered without a line here.
//!
//! A [`Walk`] reads a value's postcard form, and notes the type and the place of each field at every
//! depth. Where the bytes run out, it makes up more. To edit a field is to cut it out, and walk again.

use std::any::type_name;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use fastrand::Rng;
use serde::de::value::Error;
use serde::de::{self, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};
use serde::{Deserialize, Serialize};

/// How many values of each type are remembered.
const REMEMBERED: usize = 24;

/// The source of false values. Most are made of true ones, so that they get past the first checks.
pub struct Forge {
    pub rng: Rng,
    /// The postcard forms of the values that it has seen, by type, the latest first.
    seen: BTreeMap<&'static str, VecDeque<Vec<u8>>>,
}

/// A field's type, and where it lies.
type Field = (&'static str, Range<usize>);

pub fn pack(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

impl Forge {
    pub fn new(rng: Rng) -> Self {
        Self { rng, seen: BTreeMap::new() }
    }

    pub fn one_in(&mut self, count: u32) -> bool {
        self.rng.u32(..count) == 0
    }

    pub fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.rng.usize(..all.len())]
    }

    /// Remembers the postcard form of a true `T`, and of all its fields.
    pub fn learn<T: Deserialize<'static>>(&mut self, packed: Vec<u8>) {
        let (bytes, fields) = self.walk::<T>(packed, None);
        for (name, place) in fields {
            let (seen, value) = (self.seen.entry(name).or_default(), &bytes[place]);
            seen.retain(|it| it != value);
            seen.push_front(value.to_vec());
            seen.truncate(REMEMBERED);
        }
    }

    /// The postcard form of a `T` that begins with these bytes.
    pub fn invent<T: Deserialize<'static>>(&mut self, beginning: &[u8]) -> Vec<u8> {
        self.walk::<T>(beginning.to_vec(), None).0
    }

    /// Changes a few fields in the postcard form of a `T`. Each type among them is as likely to be hit.
    pub fn edit<T: Deserialize<'static>>(&mut self, mut packed: Vec<u8>) -> Vec<u8> {
        for _ in 0..self.pick(&[1, 1, 1, 2, 4]) {
            let (bytes, mut fields) = self.walk::<T>(packed, None);
            if fields.is_empty() {
                return bytes;
            }
            fields.sort_by_key(|&(name, _)| name);
            let types = Vec::from_iter(fields.chunk_by(|a, b| a.0 == b.0));
            let like = self.pick(&types);
            let target = like[self.rng.usize(..like.len())].clone();
            packed = self.walk::<T>(bytes, Some(target)).0;
        }
        packed
    }

    /// Changes bytes whose format serde does not know, mostly near the start, where the counts are.
    pub fn garble(&mut self, bytes: &mut Vec<u8>) {
        let reach = self.pick(&[4, 12, 2000]).min(bytes.len());
        let at = self.rng.usize(..=reach);
        let place = at..bytes.len().min(at + 1);
        let old = bytes.get(at).map_or(0, |&it| it.into());
        match self.rng.u8(..8) {
            0 => bytes.resize(self.length(1100), self.rng.u8(..)),
            1 => {
                let bits = self.pick(&[16, 32, 56, 64]);
                bytes.splice(place, pack(&self.number(old, bits)));
            }
            _ => bytes[place].fill(self.number(old, 8) as u8),
        }
    }

    pub fn length(&mut self, most: usize) -> usize {
        let most = self.pick(&[0, 1, 3, 20, most]);
        if self.rng.bool() { most } else { self.rng.usize(..=most) }
    }

    /// A number of this many bits: small, at a limit, near a power of two, or near the `old` one.
    fn number(&mut self, old: u128, bits: u32) -> u128 {
        let (most, near) = (u128::MAX >> (128 - bits), self.rng.i128(-3..=3));
        most & match self.rng.u8(..8) {
            0 => 0,
            1 => self.rng.u128(..40),
            2 => most - self.rng.u128(..2),
            3 => (1u128 << self.rng.u32(..bits)).wrapping_add_signed(near / 2),
            4 => self.rng.u128(..=most) >> self.rng.u32(..bits),
            5 => old.wrapping_add_signed(self.rng.i128(-70..=70)),
            _ => old.wrapping_add_signed(near),
        }
    }

    fn walk<T: Deserialize<'static>>(
        &mut self,
        bytes: Vec<u8>,
        target: Option<Field>,
    ) -> (Vec<u8>, Vec<Field>) {
        let (is_wild, fields, old) = (self.one_in(8), Vec::new(), None);
        let mut walk = Walk { forge: self, bytes, at: 0, fields, target, old, is_wild };
        // A type may refuse what was made up for it. The bytes then fail to decode for the caller too,
        // and the fields that it cut short cannot be replaced.
        if T::deserialize(&mut walk).is_err() {
            walk.fields.clear();
        }
        (walk.bytes, walk.fields)
    }
}

struct Walk<'a> {
    forge: &'a mut Forge,
    bytes: Vec<u8>,
    at: usize,
    fields: Vec<Field>,
    /// The field to replace, and then its old bytes until the new ones have begun.
    target: Option<Field>,
    old: Option<Vec<u8>>,
    /// Every number that it makes up is drawn from its whole range, and so takes the most room.
    is_wild: bool,
}

impl Walk<'_> {
    fn field<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        let (name, start, mut rest) = (type_name::<T>(), self.at, Vec::new());
        if let Some((_, place)) = self.target.take_if(|it| (it.0, it.1.start) == (name, start)) {
            rest = self.bytes.split_off(place.end);
            self.old = Some(self.bytes.split_off(start));
        }
        let is_copied = self.forge.one_in(3) == self.old.is_some() && !self.is_wild;
        if let Some(seen) = self.forge.seen.get(name).filter(|_| is_copied && self.is_at_end()) {
            let among = if self.forge.rng.bool() { 1 } else { seen.len() };
            self.bytes.extend(&seen[self.forge.rng.usize(..among)]);
        }
        let (before, value) = (self.fields.len(), read(self));
        // A hash's bytes would crowd out the fields that are one byte each.
        if name.starts_with("[u8;") {
            self.fields.truncate(before);
        }
        self.fields.push((name, start..self.at));
        self.bytes.extend(rest);
        value
    }

    fn is_at_end(&self) -> bool {
        self.at == self.bytes.len()
    }

    /// Reads a number, after writing one if the bytes have run out. `invent` gets the old one.
    fn read(&mut self, is_byte: bool, invent: impl FnOnce(&mut Forge, u128) -> u128) -> u128 {
        let decode = |bytes: &[u8]| match postcard::take_from_bytes::<u128>(bytes) {
            Ok((number, rest)) if !is_byte => (number, bytes.len() - rest.len()),
            _ => (bytes.first().map_or(0, |&it| it.into()), 1),
        };
        let old = self.old.take();
        if self.is_at_end() {
            let new = invent(self.forge, decode(&old.unwrap_or_default()).0);
            self.bytes.extend(if is_byte { vec![new as u8] } else { pack(&new) });
        }
        let (number, length) = decode(&self.bytes[self.at..]);
        self.at += length;
        number
    }

    fn number(&mut self, bits: u32) -> u128 {
        let is_wild = self.is_wild;
        self.read(bits == 8, |forge, old| match is_wild {
            true => forge.rng.u128(..) >> (128 - bits),
            false => forge.number(old, bits),
        })
    }

    fn choice(&mut self, among: usize) -> usize {
        self.read(false, |forge, _| forge.rng.usize(..among) as u128) as usize
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $number:ident)+) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            // A `usize` is a size that the liar's own encoder would allocate.
            let bits = if type_name::<V::Value>() == "usize" { 10 } else { $number::BITS };
            self.field(|it| visitor.$visit(it.number(bits) as $number))
        }
    )+};
}

impl Deserializer<'static> for &mut Walk<'_> {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8
        deserialize_u16 visit_u16 u16
        deserialize_u32 visit_u32 u32
        deserialize_u64 visit_u64 u64
        deserialize_u128 visit_u128 u128
    }

    serde::forward_to_deserialize_any! {
        <V: Visitor<'static>>
        i8 i16 i32 i64 i128 f32 f64 char str unit unit_struct map identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        panic!("teach the forge to read a {}", type_name::<V::Value>())
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.field(|it| visitor.visit_bool(it.choice(2) == 1))
    }

    fn deserialize_bytes<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.field(|it| {
            if it.is_at_end() {
                let old = it.old.take().and_then(|old| postcard::from_bytes(&old).ok());
                let mut bytes = old.unwrap_or_default();
                it.forge.garble(&mut bytes);
                it.bytes.extend(pack(&bytes));
            }
            let length = it.number(64) as usize;
            it.at += length;
            // Only the walk's bytes are kept, and never the value that it builds.
            visitor.visit_borrowed_bytes(&[])
        })
    }

    fn deserialize_byte_buf<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_string<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.field(
            |it| if it.choice(2) == 1 { visitor.visit_some(it) } else { visitor.visit_none() },
        )
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.field(|it| {
            let count = it.read(false, |forge, _| forge.length(100) as u128);
            visitor.visit_seq(Elements(it, count as usize))
        })
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.field(|it| visitor.visit_seq(Elements(it, count)))
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        _: &str,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(names.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        _: &str,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.field(|it| {
            let variant = it.choice(names.len());
            visitor.visit_enum(Elements(it, variant))
        })
    }
}

/// The contents of a sequence and how many are left, or those of an enum and its variant.
struct Elements<'a, 'b>(&'a mut Walk<'b>, usize);

impl de::SeqAccess<'static> for Elements<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl de::EnumAccess<'static> for Elements<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(self.1.into_deserializer())?, self))
    }
}

impl de::VariantAccess<'static> for Elements<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'static>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements(self.0, count))
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.tuple_variant(names.len(), visitor)
    }
}
