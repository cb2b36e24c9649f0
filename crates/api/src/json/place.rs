//! A place in the stream as JSON and queries have it: one opaque string.

use std::fmt;

use murmuration::{BadPlace, Bookmark, ErrorCode, HistoryId, Position};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::Problem;

/// A [`Bookmark`], written as its text. It is read from that, or from the number of a bare position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place(pub Bookmark);

impl Place {
    /// The whole place, with the parts that a reader gave beside it.
    pub fn with(
        self,
        history: Option<HistoryId>,
        checksum: Option<u32>,
    ) -> Result<Bookmark, Problem> {
        Ok(self.0.with(history, checksum)?)
    }
}

impl From<BadPlace> for Problem {
    fn from(error: BadPlace) -> Self {
        Self::new(ErrorCode::BadRequest, error)
    }
}

impl Serialize for Place {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for Place {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(TextOrNumber)
    }
}

struct TextOrNumber;

impl de::Visitor<'_> for TextOrNumber {
    type Value = Place;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a place or a position")
    }

    fn visit_u64<E>(self, position: u64) -> Result<Place, E> {
        Ok(Place(Position(position).into()))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Place, E> {
        text.parse().map(Place).map_err(E::custom)
    }
}
