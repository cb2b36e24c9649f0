//! The bytes of a Rust game's state, timers and moves. Each is written in the first encoding that gives it back.
//!
//! Postcard writes neither names nor types, which serde's `tag`, `untagged`, `flatten` and `skip_serializing_if`
//! need. JSON has no infinity, and neither it nor CBOR has `Some(None)`. RON has all that, and is the slowest.

use std::error::Error;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::fingerprint::fingerprint;
use crate::shallow;

const CBOR_PREFIX: &[u8] = b"\xffmurmuration cbor\n";
const RON_PREFIX: &[u8] = b"\xffmurmuration ron\n";
/// For a type whose own code reads it in another shape than it writes.
const SPARE_LEVELS: usize = 128;

#[derive(Clone, Copy)]
enum Encoding {
    Postcard,
    Json,
    Cbor,
    Ron,
}

impl Encoding {
    /// The encoding that these bytes name, or else this one.
    fn unless_named_by(self, bytes: &[u8]) -> Self {
        let named = [(Self::Cbor, CBOR_PREFIX), (Self::Ron, RON_PREFIX)];
        named.into_iter().find(|it| bytes.starts_with(it.1)).map_or(self, |it| it.0)
    }

    fn write(self, value: &impl Serialize) -> Result<Vec<u8>, Box<dyn Error>> {
        Ok(match self {
            Self::Postcard => postcard::to_stdvec(value)?,
            Self::Json => serde_json::to_vec(value)?,
            Self::Cbor => {
                let mut bytes = CBOR_PREFIX.to_vec();
                ciborium::into_writer(value, &mut bytes)?;
                bytes
            }
            Self::Ron => [RON_PREFIX, ron::to_string(value)?.as_bytes()].concat(),
        })
    }

    fn read<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, Box<dyn Error>> {
        Ok(match self {
            Self::Postcard => postcard::from_bytes(bytes)?,
            Self::Json => serde_json::from_slice(bytes)?,
            Self::Cbor => ciborium::from_reader(&bytes[CBOR_PREFIX.len()..])?,
            Self::Ron => ron::de::from_bytes(&bytes[RON_PREFIX.len()..]).map_err(|it| it.code)?,
        })
    }

    /// The bytes of a value of so many `levels`, and the fingerprint of what they load as.
    fn trial<T: Serialize + DeserializeOwned>(
        self,
        value: &T,
        levels: usize,
    ) -> Result<(Vec<u8>, u64), Box<dyn Error>> {
        let bytes = self.write(value)?;
        // A type's own code may not expect what a misreading gives it.
        let loaded = catch_unwind(AssertUnwindSafe(|| {
            let loaded: T = match self {
                // Reading counts two levels for some variants, and one for `None`.
                Self::Postcard => {
                    match shallow::take_from_bytes(&bytes, 2 * levels + SPARE_LEVELS)? {
                        (loaded, []) => loaded,
                        // The rest may be only a last field that is never read. If not, items may have changed places.
                        (loaded, _) => {
                            let right: T = Self::Ron.read(&Self::Ron.write(value)?)?;
                            (self.write(&loaded)? == self.write(&right)?)
                                .then_some(loaded)
                                .ok_or("postcard misreads it")?
                        }
                    }
                }
                _ => self.read(&bytes)?,
            };
            Ok::<_, Box<dyn Error>>(fingerprint(&loaded)?.hash)
        }));
        Ok((bytes, loaded.map_err(|_| "loading it panics")??))
    }
}

fn save<T: Serialize + DeserializeOwned>(
    value: &T,
    encodings: &[Encoding],
) -> Result<Vec<u8>, Box<dyn Error>> {
    let own = fingerprint(value)?;
    let mut trials = Vec::new();
    // Postcard would take later bytes for a skipped field.
    let fits = |it: &&Encoding| !(own.has_skipped && matches!(it, Encoding::Postcard));
    for encoding in encodings.iter().filter(fits) {
        match encoding.trial(value, own.levels) {
            Ok((bytes, loaded)) if loaded == own.hash => return Ok(bytes),
            trial => trials.push(trial),
        }
    }
    // What even RON does not give back, the type itself drops, as with `skip_deserializing`.
    let wanted = Encoding::Ron.trial(value, own.levels).ok().map(|it| it.1);
    let mut fault = "it would load as another value".into();
    for trial in trials {
        match trial {
            Ok((bytes, loaded)) if Some(loaded) == wanted => return Ok(bytes),
            Ok(_) => {}
            Err(error) => fault = error,
        }
    }
    Err(fault)
}

pub(crate) fn save_state<T: Serialize + DeserializeOwned>(state: &T) -> Result<Vec<u8>, String> {
    save(state, &[Encoding::Postcard, Encoding::Cbor, Encoding::Ron])
        .map_err(|error| format!("cannot save its state: {error}"))
}

pub(crate) fn load_state<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    (Encoding::Postcard.unless_named_by(bytes).read(bytes))
        .map_err(|error| format!("cannot load its state: {error}"))
}

/// There are none if the timer could never fire with its value.
pub(crate) fn save_timer<T: Serialize + DeserializeOwned>(timer: &T) -> Option<Vec<u8>> {
    save(timer, &[Encoding::Json, Encoding::Cbor, Encoding::Ron]).ok()
}

pub(crate) fn load_timer<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    Encoding::Json.unless_named_by(bytes).read(bytes).ok()
}

pub(crate) fn save_move<T: Serialize + DeserializeOwned>(action: &T) -> Result<Vec<u8>, String> {
    save(action, &[Encoding::Json]).map_err(|error| format!("JSON cannot carry this move: {error}"))
}

#[cfg(test)]
#[test]
fn a_deep_state_stays_in_postcard() {
    #[derive(Serialize, serde::Deserialize)]
    enum Tree {
        Leaf(Option<u8>),
        Pair(u8, Box<Tree>),
        Named { parts: std::collections::BTreeMap<u8, Tree> },
    }

    let grow = |tree, level| match level % 8 {
        0 => Tree::Named { parts: [(0, tree)].into() },
        _ => Tree::Pair(1, Box::new(tree)),
    };
    let state = (0..400).fold(Tree::Leaf(None), grow);
    assert_eq!(save_state(&state).unwrap(), postcard::to_stdvec(&state).unwrap());
}

#[cfg(test)]
#[test]
#[should_panic(expected = "it loads as another state")]
fn known_issue_a_skipped_field_that_release_427adc4f_saved_loads_as_it_was() {
    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    struct Plot {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        rent: Option<u32>,
        level: u32,
    }

    let state = (Plot { rent: None, level: 0 }, vec![2u32, 5, 9, 7]);
    let released = postcard::to_stdvec(&state).unwrap();
    assert_eq!(state, load_state(&released).unwrap(), "it loads as another state");
}
