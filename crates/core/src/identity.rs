//! Who a peer is, and where to find it.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::{Deserialize, Serialize};

use crate::Certificate;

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

/// A secret signing key, and its certificate if it has one.
#[derive(Clone)]
pub struct Identity(SigningKey, Option<Certificate>);

impl Identity {
    /// The key with this 32-byte Ed25519 seed.
    pub fn from_secret(secret: [u8; 32]) -> Self {
        Self(SigningKey::from(secret), None)
    }

    /// The same key, to be shown with this certificate.
    pub fn with_certificate(self, certificate: Option<Certificate>) -> Self {
        Self(self.0, certificate)
    }

    /// Its certificate.
    pub fn certificate(&self) -> Option<&Certificate> {
        self.1.as_ref()
    }

    /// The public half.
    pub fn id(&self) -> PeerId {
        PeerId(VerificationKeyBytes::from(&self.0).into())
    }

    /// Signs `message`, which should begin with something that says what it is for.
    pub fn sign(&self, message: &[u8]) -> Signature {
        let signature = self.0.sign(message);
        Signature([*signature.r_bytes(), *signature.s_bytes()])
    }
}

/// How to reach a peer. Written `KEY@ADDRESS` or `KEY@ADDRESS~RELAY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// The key that must answer.
    pub id: PeerId,
    /// Where it listens.
    pub addr: SocketAddr,
    /// A relay that reaches it when `addr` does not.
    pub relay: Option<SocketAddr>,
}

/// Text that is not a key, a contact or an event ID.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {0}")]
pub struct ParseError(pub(crate) &'static str);

impl FromStr for PeerId {
    type Err = ParseError;
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let mut key = [0; 32];
        hex::decode_to_slice(text, &mut key).map_err(|_| ParseError("a key of 64 hex digits"))?;
        Ok(Self(key))
    }
}

impl FromStr for Contact {
    type Err = ParseError;
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let error = || ParseError("a contact like KEY@IP:PORT, as `murmuration status` prints it");
        let (id, route) = text.split_once('@').ok_or_else(error)?;
        let (addr, relay) = route.split_once('~').map_or((route, None), |(a, r)| (a, Some(r)));
        Ok(Self {
            id: id.parse().map_err(|_| error())?,
            addr: addr.parse().map_err(|_| error())?,
            relay: relay.map(str::parse).transpose().map_err(|_| error())?,
        })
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

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Identity").field(&self.id()).finish()
    }
}

impl fmt::Display for Contact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.id, self.addr)?;
        self.relay.map_or(Ok(()), |relay| write!(f, "~{relay}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
