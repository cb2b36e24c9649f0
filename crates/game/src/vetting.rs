//! Languages differ in what JSON they can parse, so whatever comes from a peer is judged here.

use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

const MAX_DEPTH: usize = 32;

/// Bytes from any peer, if they are JSON with finite numbers, whole characters and little nesting.
pub(crate) fn vetted(json: &[u8]) -> Option<&RawValue> {
    let read = || Levels(MAX_DEPTH).deserialize(&mut serde_json::Deserializer::from_slice(json));
    murmuration_module::with_default_floats(read).ok()?;
    serde_json::from_slice(json).ok()
}

/// Reads a value of at most so many levels. `serde_json::Value` would parse the text under one special key
/// again, and so let a peer nest without limit.
#[derive(Clone, Copy)]
struct Levels(usize);

impl<'a> DeserializeSeed<'a> for Levels {
    type Value = ();

    fn deserialize<D: Deserializer<'a>>(self, input: D) -> Result<(), D::Error> {
        input.deserialize_any(Self(self.0.checked_sub(1).ok_or_else(|| Error::custom("too deep"))?))
    }
}

macro_rules! accept {
    ($($visit:ident($($kind:ty)?)),*) => {
        $(fn $visit<E>(self $(, _: $kind)?) -> Result<(), E> { Ok(()) })*
    };
}

impl<'a> Visitor<'a> for Levels {
    type Value = ();

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("any JSON")
    }

    accept!(visit_unit(), visit_bool(bool), visit_str(&str));
    accept!(visit_i64(i64), visit_u64(u64), visit_f64(f64));

    fn visit_seq<A: SeqAccess<'a>>(self, mut items: A) -> Result<(), A::Error> {
        while items.next_element_seed(self)?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'a>>(self, mut fields: A) -> Result<(), A::Error> {
        while fields.next_entry_seed(self, self)?.is_some() {}
        Ok(())
    }
}

#[cfg(test)]
#[test]
fn json_that_languages_read_differently_is_refused() {
    let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
    for good in [r#" ["a", -1, 2.5, null, {"b": true}] "#, &nested(MAX_DEPTH)] {
        assert_eq!(vetted(good.as_bytes()).unwrap().get(), good.trim());
    }
    for bad in [
        "",
        "[1e999]",
        "[NaN]",
        r#"["\ud800"]"#,
        "[1] [2]",
        &"9".repeat(5000),
        &nested(MAX_DEPTH + 1),
    ] {
        assert!(vetted(bad.as_bytes()).is_none(), "{bad}");
    }
}
