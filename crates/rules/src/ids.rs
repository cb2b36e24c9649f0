//! A player's key and an event's position. A peer's own types of these names come with its cryptography, which a
//! module has no use for.

use std::fmt;
use std::str::FromStr;

use serde::de::{self, Deserializer, SeqAccess, Visitor};
use serde::{Deserialize, Serialize, Serializer};

/// An event's place in the world's stream, counted from 1.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position(pub u64);

/// The key of a player's peer. Its JSON is 64 hex digits, as in the HTTP API.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub [u8; 32]);

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl PeerId {
    fn with_text<T>(&self, then: impl FnOnce(&str) -> T) -> T {
        let mut digits = [0; 64];
        hex::encode_to_slice(self.0, &mut digits).expect("two digits for each byte");
        then(str::from_utf8(&digits).expect("hex digits are ASCII"))
    }
}

impl fmt::Display for PeerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.with_text(|text| f.write_str(text))
    }
}

impl fmt::Debug for PeerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.with_text(|text| f.write_str(&text[..8]))
    }
}

impl FromStr for PeerId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut key = [0; 32];
        hex::decode_to_slice(text, &mut key).map(|()| Self(key))
    }
}

impl Serialize for PeerId {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match out.is_human_readable() {
            true => self.with_text(|text| out.serialize_str(text)),
            false => out.serialize_newtype_struct("PeerId", &self.0),
        }
    }
}

/// It also reads a list of 32 bytes, which is what stored games and their timers have.
impl<'a> Deserialize<'a> for PeerId {
    fn deserialize<D: Deserializer<'a>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_newtype_struct("PeerId", KeyVisitor)
    }
}

struct KeyVisitor;

impl<'a> Visitor<'a> for KeyVisitor {
    type Value = PeerId;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a key of 64 hex digits")
    }

    fn visit_newtype_struct<D: Deserializer<'a>>(self, input: D) -> Result<PeerId, D::Error> {
        match input.is_human_readable() {
            true => input.deserialize_any(self),
            false => input.deserialize_tuple(32, self),
        }
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<PeerId, E> {
        text.parse().map_err(|_| E::invalid_value(de::Unexpected::Str(text), &self))
    }

    fn visit_seq<A: SeqAccess<'a>>(self, bytes: A) -> Result<PeerId, A::Error> {
        Deserialize::deserialize(de::value::SeqAccessDeserializer::new(bytes)).map(PeerId)
    }
}
