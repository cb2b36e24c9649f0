//! Reads what a native game stored before there were modules. It wrote each value in the first of several encodings
//! that gave it back, and marked those other than postcard and JSON.

use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::json;

const CBOR_PREFIX: &[u8] = b"\xffmurmuration cbor\n";
const RON_PREFIX: &[u8] = b"\xffmurmuration ron\n";
/// The host puts this before postcard that may never have been read back.
const UNCHECKED_PREFIX: &[u8] = b"\xffmurmuration unchecked\n";

fn marked<T: DeserializeOwned>(bytes: &[u8]) -> Option<Result<T, String>> {
    if let Some(cbor) = bytes.strip_prefix(CBOR_PREFIX) {
        return Some(ciborium::from_reader(cbor).map_err(|it| it.to_string()));
    }
    Some(ron::de::from_bytes(bytes.strip_prefix(RON_PREFIX)?).map_err(|it| it.code.to_string()))
}

/// Postcard has no names, so bytes that are left over are the only sign of a type that has lost a field.
pub(crate) fn state<T: DeserializeOwned + serde::Serialize>(bytes: &[u8]) -> Result<T, String> {
    let unmarked = || {
        if let Some(bytes) = bytes.strip_prefix(UNCHECKED_PREFIX) {
            return unchecked(bytes);
        }
        let (state, rest) = postcard::take_from_bytes(bytes).map_err(|it| it.to_string())?;
        // A last field that serde writes and never reads leaves bytes too.
        let is_whole = rest.is_empty()
            || postcard::to_stdvec(&state).is_ok_and(|it| it.len() > bytes.len() - rest.len());
        is_whole.then_some(state).ok_or_else(|| format!("{} bytes are left over", rest.len()))
    };
    marked(bytes).unwrap_or_else(unmarked).map_err(|why| {
        format!("the stored game's state is not of this type ({why}); keep its fields as they were, and change them in a Patch")
    })
}

/// A field that serde writes and never reads shifts all later ones, so the state must take as many bytes again.
fn unchecked<T: DeserializeOwned + serde::Serialize>(bytes: &[u8]) -> Result<T, String> {
    let (state, rest) = postcard::take_from_bytes(bytes).map_err(|it| it.to_string())?;
    let is_same =
        rest.is_empty() && postcard::to_stdvec(&state).is_ok_and(|it| it.len() == bytes.len());
    is_same.then_some(state).ok_or_else(|| {
        "it does not read back as it was written; leave out any `skip_deserializing` in this first module".into()
    })
}

/// How the host gives a stored timer that has no JSON.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wrapped<'a> {
    #[serde(rename = "$inherited")]
    hex: &'a str,
}

/// A timer, which a module or a native game has set.
pub(crate) fn timer<T: DeserializeOwned>(text: &str) -> Option<T> {
    let wrapped = text
        .starts_with("{\"$inherited\"")
        .then(|| marked(&hex::decode(serde_json::from_str::<Wrapped>(text).ok()?.hex).ok()?)?.ok());
    wrapped.flatten().or_else(|| json::read(text.as_bytes()).ok())
}
