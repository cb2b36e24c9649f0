//! Public keys and their signatures.

use std::fmt;
use std::str::FromStr;

use ed25519_zebra::VerificationKey;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::{Deserialize, Serialize};

use crate::types::codec::ParseError;

/// An Ed25519 public key. It names a peer on links, in the roster and in events.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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

/// Whether every one of these signatures is good. By ZIP-215, [`PeerId::signed`] always agrees.
pub(crate) fn all_signed(claims: impl Iterator<Item = (PeerId, Vec<u8>, Signature)>) -> bool {
    let mut batch = ed25519_zebra::batch::Verifier::new();
    // The batch's weights must be unforeseeable. They come from a hash of all that is in it.
    let mut weights = blake3::Hasher::new_derive_key("murmuration batch");
    for (author, message, Signature([r, s])) in claims {
        weights.update([author.0, r, s, blake3::hash(&message).into()].as_flattened());
        batch.queue((author.0.into(), ed25519_zebra::Signature::from_components(r, s), &message));
    }
    batch.verify(ChaCha20Rng::from_seed(weights.finalize().into())).is_ok()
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
mod tests {
    use super::*;
    use crate::types::identity::Identity;

    #[test]
    fn one_bad_claim_anywhere_fails_its_batch() {
        let claim = |n: u8| {
            let identity = Identity::from_secret([n / 2; 32]);
            (identity.id(), vec![n], identity.sign(&[n]))
        };
        let good: Vec<_> = (0..6).map(claim).collect();
        assert!(all_signed(good.iter().cloned()));
        for at in 0..good.len() {
            let ((author, message, signature), other) = (good[at].clone(), claim(99));
            let bad = [
                (other.0, message.clone(), signature),
                (author, other.1, signature),
                (author, message, other.2),
            ];
            for bad in bad {
                let mut claims = good.clone();
                claims[at] = bad;
                assert!(!all_signed(claims.into_iter()));
            }
        }
    }
}
