//! The bytes of a Rust game's state and timers.
//!
//! A state is postcard and a timer is JSON, unless those would not give the value back. Postcard writes neither
//! names nor types, which serde's `tag`, `untagged`, `flatten` and `skip_serializing_if` need, and JSON has no
//! infinity. Such a value is CBOR.

use serde::Serialize;
use serde::de::DeserializeOwned;

const CBOR_PREFIX: &[u8] = b"\xffmurmuration cbor\n";

pub(crate) fn to_cbor(value: &impl Serialize) -> Result<Vec<u8>, String> {
    let mut bytes = CBOR_PREFIX.to_vec();
    ciborium::into_writer(value, &mut bytes).map(|()| bytes).map_err(|it| it.to_string())
}

pub(crate) fn load_state<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<T> {
    match bytes.strip_prefix(CBOR_PREFIX) {
        Some(cbor) => ciborium::from_reader(cbor).map_err(|_| postcard::Error::SerdeDeCustom),
        None => postcard::from_bytes(bytes),
    }
}

pub(crate) fn load_timer<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    match bytes.strip_prefix(CBOR_PREFIX) {
        Some(cbor) => ciborium::from_reader(cbor).ok(),
        None => serde_json::from_slice(bytes).ok(),
    }
}

/// There are none if the timer could never fire.
pub(crate) fn save_timer<T: Serialize + DeserializeOwned>(timer: &T) -> Option<Vec<u8>> {
    let loads = |bytes: &Vec<u8>| load_timer::<T>(bytes).is_some();
    serde_json::to_vec(timer).ok().filter(loads).or_else(|| to_cbor(timer).ok().filter(loads))
}
