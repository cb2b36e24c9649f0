//! JSON as text. Numbers and strings are never parsed, so they reach a screen as the rules wrote them.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::IgnoredAny;
use serde::ser::{Error, Serialize, Serializer};
use serde_json::value::RawValue;

use crate::limits::MAX_JSON_DEPTH;

/// The text of `bytes`, if they are one JSON value that any screen can parse.
pub(crate) fn checked(bytes: &[u8]) -> Result<&str, String> {
    let text = std::str::from_utf8(bytes).map_err(|_| "it is not UTF-8")?;
    if Shape::of(bytes).depth > MAX_JSON_DEPTH {
        return Err(format!("it nests more than {MAX_JSON_DEPTH} deep"));
    }
    serde_json::from_str::<IgnoredAny>(text).map_err(|it| format!("it is not JSON: {it}"))?;
    Ok(text)
}

/// How much structure a JSON value has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shape {
    /// How deep its arrays and objects nest.
    pub depth: usize,
    /// Their items and members. An empty one counts as having one.
    pub parts: usize,
    /// The members alone.
    pub keys: usize,
    /// The numbers that have over 15 digits, or an exponent with a sign.
    pub long_numbers: usize,
    /// The bytes that are not ASCII.
    pub wide_bytes: usize,
}

impl Shape {
    /// It takes any bytes.
    pub fn of(json: &[u8]) -> Self {
        let (mut shape, mut now, mut in_string) = (Self::default(), 0_usize, false);
        let (mut bytes, mut digits) = (json.iter(), 0);
        while let Some(byte) = bytes.next() {
            match (byte, in_string) {
                (b'0'..=b'9', false) => {
                    digits += 1;
                    shape.long_numbers += usize::from(digits == 16);
                }
                (b'+' | b'-', false) if (1..16).contains(&digits) => {
                    (shape.long_numbers, digits) = (shape.long_numbers + 1, 16)
                }
                (0x80.., _) => shape.wide_bytes += 1,
                (b'"', _) => in_string = !in_string,
                (b'\\', true) => _ = bytes.next(),
                (b'[' | b'{', false) => {
                    now += 1;
                    (shape.depth, shape.parts) = (shape.depth.max(now), shape.parts + 1);
                }
                (b']' | b'}', false) => now = now.saturating_sub(1),
                (b',', false) => (shape.parts, digits) = (shape.parts + 1, 0),
                (b':', false) => shape.keys += 1,
                _ => {}
            }
        }
        shape
    }
}

/// The members of an object, or the items of an array under their indices, in the order of the text. A name is not UTF-8
/// if it has half of a surrogate pair.
pub(crate) fn parts(json: &str) -> Option<Vec<(Bytes, &str)>> {
    /// Takes one value, and the sign after it.
    fn take<'a>(rest: &mut &'a str) -> Option<&'a str> {
        let mut values = serde_json::Deserializer::from_str(rest).into_iter::<IgnoredAny>();
        values.next()?.ok()?;
        let (value, after) = rest.split_at(values.byte_offset());
        *rest = after.trim_ascii_start().get(1..)?;
        Some(value.trim_ascii_start())
    }
    let json = json.trim_ascii();
    let (mut rest, mut parts) = (json.strip_prefix(['{', '['])?.trim_ascii_start(), Vec::new());
    while rest.len() > 1 {
        let name = match json.starts_with('{') {
            true => serde_json::from_str(take(&mut rest)?).ok()?,
            false => parts.len().to_string().into(),
        };
        parts.push((name, take(&mut rest)?));
    }
    Some(parts)
}

/// JSON that is serialised as it is, even with the one key that `RawValue` refuses. It must be of no more than the usual depth.
pub struct Verbatim<'a>(pub &'a str);

impl Serialize for Verbatim<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if let Ok(raw) = serde_json::from_str::<&RawValue>(self.0) {
            return raw.serialize(out);
        }
        let parts = checked(self.0.as_bytes()).ok().and_then(parts);
        let parts = parts.ok_or_else(|| S::Error::custom("it is not JSON"))?;
        if self.0.trim_ascii_start().starts_with('[') {
            return out.collect_seq(parts.iter().map(|it| Verbatim(it.1)));
        }
        let named = parts.iter().map(|it| Some((str::from_utf8(&it.0).ok()?, Verbatim(it.1))));
        let unfit = || S::Error::custom("a key beside `RawValue`'s has half of a surrogate pair");
        out.collect_map(named.collect::<Option<Vec<_>>>().ok_or_else(unfit)?)
    }
}

/// The same as [`parts`], by name. It gives none if any value has the one key that `RawValue` refuses, and stored patches rest on that.
fn raw_members(json: &str) -> Option<BTreeMap<Bytes, &RawValue>> {
    serde_json::from_str(json).ok().or_else(|| {
        let items: Vec<&RawValue> = serde_json::from_str(json).ok()?;
        Some(items.into_iter().enumerate().map(|(at, it)| (at.to_string().into(), it)).collect())
    })
}

/// The same, if each name is text.
pub(crate) fn members(json: &str) -> Option<BTreeMap<String, &RawValue>> {
    let named = |(name, value): (Bytes, _)| Some((String::from_utf8(name.into()).ok()?, value));
    raw_members(json)?.into_iter().map(named).collect()
}

/// The object with these members, whose values are JSON.
pub(crate) fn object(members: impl Iterator<Item = (impl AsRef<str>, impl AsRef<str>)>) -> String {
    let mut out = String::from("{");
    for (name, value) in members {
        let comma = if out.len() > 1 { "," } else { "" };
        out.extend([comma, &string(name.as_ref()), ":", value.as_ref()]);
    }
    out + "}"
}

pub(crate) fn string(text: &str) -> String {
    serde_json::to_string(text).expect("any text has JSON")
}
