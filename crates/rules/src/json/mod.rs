//! The JSON of a state, a timer or a move.
//!
//! It is `serde_json`'s, but for two things. A map's key may be of any type, and is then named by its own JSON, as
//! in `{"[3,4]": "tree"}`. And a value that would load as another is an error, where `serde_json` writes `null`.

mod fingerprint;
mod key;
mod reader;
mod writer;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde::ser::Error as _;
use serde_json::{Error, Result};

pub(crate) use fingerprint::{field_fingerprint, fingerprint};
pub(crate) use key::{Key, key_text};
pub(crate) use reader::Reader;
pub(crate) use writer::Writer;

pub(crate) const CHANGED: &str = "it would load as another value";

/// Room for most keys and rows.
const USUAL_BYTES: usize = 72;

pub(crate) fn write(value: &(impl Serialize + ?Sized)) -> Result<Vec<u8>> {
    let mut writer = Writer { json: Vec::with_capacity(USUAL_BYTES), ..Writer::default() };
    value.serialize(&mut writer).map(|()| writer.json)
}

pub(crate) fn read<T: DeserializeOwned>(json: &[u8]) -> Result<T> {
    let mut input = serde_json::Deserializer::from_slice(json);
    let value = T::deserialize(Reader(&mut input))?;
    input.end().map(|()| value)
}

/// Writes a value, and checks that reading gives it back.
pub(crate) fn write_exactly<T: Serialize + DeserializeOwned>(value: &T) -> Result<Vec<u8>> {
    let json = write(value)?;
    require_same(value, &read(&json)?).map(|()| json)
}

pub(crate) fn require_same<T: Serialize>(value: &T, loaded: &T) -> Result<()> {
    (fingerprint(value)? == fingerprint(loaded)?)
        .then_some(())
        .ok_or_else(|| Error::custom(CHANGED))
}
