//! Places within a state's JSON, and how a loss at one is told.

use std::collections::BTreeMap;

use bytes::Bytes;
use murmuration_module::State;

use super::harms::{ANY, Harms};

pub(super) const UNKEYED: &str =
    "would be dropped as a key, so nothing would say whose its values are";

/// The names that lead to a place, and whether each is a key or an index.
pub(super) type Path = Vec<(String, bool)>;

pub(super) fn pattern(path: &Path) -> Vec<String> {
    path.iter().map(|(name, is_key)| if *is_key { ANY.into() } else { name.clone() }).collect()
}

pub(super) fn note(harms: &mut Harms, harm: &'static str, path: &Path) {
    let place = || Vec::from_iter(path.iter().map(|it| &*it.0)).join(".");
    harms.note(pattern(path), harm, || format!("`{:.200}` {harm}", place()));
}

/// The members of an object, or the items of an array by their indices.
pub(super) fn parts(json: Option<&str>) -> Option<BTreeMap<String, &str>> {
    // Half of a surrogate pair must not make two names one.
    let name = |it: Bytes| {
        String::from_utf8(it.into()).unwrap_or_else(|it| it.as_bytes().escape_ascii().to_string())
    };
    Some(State::parts_of(json?)?.into_iter().map(|it| (name(it.0), it.1)).collect())
}

pub(super) fn unquoted(json: &str) -> String {
    serde_json::from_str(json).unwrap_or_else(|_| json.to_owned())
}
