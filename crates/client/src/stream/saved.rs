//! A [`Bookmark`] in serde's formats.
//!
//! Games have saved three fields in formats that name none, where nothing marks a value's end. So the time is a fourth
//! field only if there is one, and in those formats a bit of the position says that it follows.

use std::fmt;

use murmuration_chain::types::{HistoryId, Position};
use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Bookmark;

/// No world gets this far, and a signed number can hold it.
const HAS_TIME: u64 = 1 << 62;

impl Serialize for Bookmark {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let has_time = self.time_ms > 0;
        let bit = if has_time && !to.is_human_readable() { HAS_TIME } else { 0 };
        let mut fields = to.serialize_struct("Bookmark", 3 + usize::from(has_time))?;
        fields.serialize_field("position", &Position(self.position.0 | bit))?;
        fields.serialize_field("history", &self.history)?;
        fields.serialize_field("checksum", &self.checksum)?;
        if has_time {
            fields.serialize_field("time_ms", &self.time_ms)?;
        }
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Bookmark {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        const NAMES: &[&str] = &["position", "history", "checksum", "time_ms"];
        let Fields { mut position, history, checksum, time_ms } =
            from.deserialize_struct("Bookmark", NAMES, Fields::default())?;
        if time_ms > 0 {
            position.0 &= !HAS_TIME;
        }
        Ok(Self { position, history, checksum, time_ms })
    }
}

#[derive(Default, Deserialize)]
struct Fields {
    position: Position,
    history: Option<HistoryId>,
    checksum: Option<u32>,
    #[serde(default)]
    time_ms: u64,
}

impl<'de> Visitor<'de> for Fields {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a bookmark")
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Self, A::Error> {
        Self::deserialize(MapAccessDeserializer::new(map))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut seq: A) -> Result<Self, A::Error> {
        let missing = A::Error::missing_field;
        let position: Position = seq.next_element()?.ok_or_else(|| missing("position"))?;
        let history = seq.next_element()?.ok_or_else(|| missing("history"))?;
        let checksum = seq.next_element()?.flatten();
        let time_ms = match position.0 & HAS_TIME {
            0 => 0,
            _ => seq.next_element()?.ok_or_else(|| missing("time_ms"))?,
        };
        Ok(Self { position, history, checksum, time_ms })
    }
}

#[cfg(test)]
#[test]
fn a_place_keeps_its_time_amid_other_fields_in_a_format_that_names_none() {
    use murmuration_chain::types::codec::{pack, unpack};
    for text in ["0", "0~5", "15@7:9", "15@7:9~5", "15~9000000000"] {
        let state = (text.parse::<Bookmark>().unwrap(), 42_u8);
        assert_eq!(unpack(&pack(&state)), Ok(state));
    }
}
