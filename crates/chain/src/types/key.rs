//! Public keys and their signatures.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use ed25519_zebra::VerificationKey;
use serde::{Deserialize, Serialize};

use crate::types::codec::ParseError;

/// An Ed25519 public key. It names a peer on links, in the roster and in events.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PeerId(pub [u8; 32]);

/// An Ed25519 signature, in its two halves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

impl PeerId {
    /// Checks a signature by the ZIP-215 rules, on which every peer gives the same answer.
    pub fn signed(&self, message: &[u8], signature: &Signature) -> bool {
        let signature = ed25519_zebra::Signature::from_components(signature.0[0], signature.0[1]);
        VerificationKey::try_from(self.0).is_ok_and(|key| key.verify(&signature, message).is_ok())
    }
}

/// The order of the bytes. Comparing them as numbers saves a call to `memcmp` at each step of a search.
impl Ord for PeerId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let half = |id: &Self, at: usize| u128::from_be_bytes(id.0.as_chunks().0[at]);
        half(self, 0).cmp(&half(other, 0)).then_with(|| half(self, 1).cmp(&half(other, 1)))
    }
}

impl PartialOrd for PeerId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl FromStr for PeerId {
    type Err = ParseError;
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let mut key = [0; 32];
        hex::decode_to_slice(text, &mut key).map_err(|_| ParseError("a key of 64 hex digits"))?;
        Ok(Self(key))
    }
}

impl fmt::Display for PeerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Every event of a stream shows a key twice, so this does not allocate.
        let mut digits = [0; 64];
        hex::encode_to_slice(self.0, &mut digits).expect("two digits for each byte");
        f.write_str(str::from_utf8(&digits).expect("hex digits are ASCII"))
    }
}

impl fmt::Debug for PeerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..4]))
    }
}

#[cfg(test)]
#[test]
fn keys_sort_as_their_bytes_do() {
    let key = |at: usize, byte| PeerId(std::array::from_fn(|it| if it == at { byte } else { 7 }));
    let keys = Vec::from_iter((0..32).flat_map(|at| [0, 7, 0x80].map(|byte| key(at, byte))));
    for a in &keys {
        keys.iter().for_each(|b| assert_eq!(a.cmp(b), a.0.cmp(&b.0)));
    }
}
