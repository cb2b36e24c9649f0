//! Taking JSON apart with no change to its text, so that no number is rounded.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

/// The members of an object in the order of their names, or the elements of an array under their indices.
#[doc(hidden)]
pub fn parts_of(json: &str) -> Option<Vec<(String, &str)>> {
    if let Ok(members) = serde_json::from_str::<BTreeMap<String, &RawValue>>(json) {
        return Some(members.into_iter().map(|(name, it)| (name, it.get())).collect());
    }
    let elements: Vec<&RawValue> = serde_json::from_str(json).ok()?;
    Some(elements.into_iter().enumerate().map(|(at, it)| (at.to_string(), it.get())).collect())
}
