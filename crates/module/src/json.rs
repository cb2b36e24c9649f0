//! JSON as text. Numbers and strings are never parsed, so they reach a screen as the rules wrote them.

use std::collections::BTreeMap;

use serde::de::IgnoredAny;
use serde_json::value::RawValue;

use crate::limits::MAX_JSON_DEPTH;

/// The text of `bytes`, if they are one JSON value that any screen can parse.
pub(crate) fn checked(bytes: &[u8]) -> Result<&str, String> {
    let text = std::str::from_utf8(bytes).map_err(|_| "it is not UTF-8")?;
    if depth(bytes) > MAX_JSON_DEPTH {
        return Err(format!("it nests more than {MAX_JSON_DEPTH} deep"));
    }
    serde_json::from_str::<IgnoredAny>(text).map_err(|it| format!("it is not JSON: {it}"))?;
    Ok(text)
}

fn depth(json: &[u8]) -> usize {
    let (mut now, mut most, mut in_string, mut bytes) = (0_usize, 0, false, json.iter());
    while let Some(byte) = bytes.next() {
        match (byte, in_string) {
            (b'"', _) => in_string = !in_string,
            (b'\\', true) => _ = bytes.next(),
            (b'[' | b'{', false) => (now, most) = (now + 1, most.max(now + 1)),
            (b']' | b'}', false) => now = now.saturating_sub(1),
            _ => {}
        }
    }
    most
}

/// The members of an object, or the items of an array under their indices.
pub(crate) fn members(json: &str) -> Option<BTreeMap<String, &RawValue>> {
    serde_json::from_str(json).ok().or_else(|| {
        let items: Vec<&RawValue> = serde_json::from_str(json).ok()?;
        Some(items.into_iter().enumerate().map(|(index, it)| (index.to_string(), it)).collect())
    })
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
