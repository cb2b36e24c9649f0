//! Ways to sign votes that no player's peer uses. The core's unit tests compile this file too.

use murmuration_core::VoteSecret;
use murmuration_core::internals::{Bls, Cosigners, Signatures};
use murmuration_core::wire::{VoteKey, VoteSignature};

/// The algebra of BLS in 64-bit integers, which anyone could forge. Simulations use this to save time. A
/// signature still has its true size, and a false sum still fails.
pub struct Insecure;

fn number(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("every value here has eight bytes"))
}

fn hash(message: &[u8]) -> u64 {
    number(blake3::hash(message).as_bytes()) | 1
}

fn signature(number: u64) -> VoteSignature {
    VoteSignature([u128::from(number).to_le_bytes(), [0; 16], [0; 16]])
}

impl Signatures for Insecure {
    fn key(&self, secret: &VoteSecret) -> VoteKey {
        let mut bytes = [0; 96];
        bytes[..8].copy_from_slice(&hash(&secret.0).to_le_bytes());
        VoteKey::from_bytes(&bytes)
    }

    fn sign(&self, secret: &VoteSecret, message: &[u8]) -> VoteSignature {
        signature(hash(&secret.0).wrapping_mul(hash(message)))
    }

    fn prove_possession(&self, secret: &VoteSecret, key: &VoteKey) -> VoteSignature {
        self.sign(secret, key.bytes())
    }

    fn is_possessed(&self, key: &VoteKey, proof: &VoteSignature) -> bool {
        self.verify(proof, &[Cosigners { message: key.bytes(), keys: vec![key], times: 1 }])
    }

    fn prepare(&self, _: &VoteKey) {}

    fn sum(&self, signatures: &[VoteSignature]) -> Option<VoteSignature> {
        signatures.iter().map(|it| number(&it.0[0])).reduce(u64::wrapping_add).map(signature)
    }

    fn verify(&self, sum: &VoteSignature, groups: &[Cosigners]) -> bool {
        let signed = groups.iter().flat_map(|group| {
            let factor = hash(group.message).wrapping_mul(group.times.into());
            group.keys.iter().map(move |key| number(key.bytes()).wrapping_mul(factor))
        });
        signed.reduce(u64::wrapping_add).map(signature) == Some(*sum)
    }
}

/// Real BLS, in which the second secret of a [`cancelling_pair`] stands for the negative of the first.
pub struct Cancelling;

const NEGATIVE: [u8; 8] = *b"negative";
/// The bit of a compressed point's first byte that holds its sign.
const SIGN: u8 = 1 << 5;

/// Returns two secrets whose keys under [`Cancelling`] are k and −k. Two liars can arrange that, so that
/// their keys cancel in a sum.
pub fn cancelling_pair(seed: [u8; 24]) -> [VoteSecret; 2] {
    [[0; 8], NEGATIVE]
        .map(|end| VoteSecret([&seed[..], &end].concat().try_into().expect("32 bytes")))
}

/// The secret that BLS is given for this one, and the bit to flip in each point that it makes.
fn magnitude_and_sign(secret: &VoteSecret) -> (VoteSecret, u8) {
    let [positive, negative] = cancelling_pair(secret.0.as_chunks().0[0]);
    if secret.0 == negative.0 { (positive, SIGN) } else { (*secret, 0) }
}

fn signed_with(secret: &VoteSecret, sign: impl Fn(&VoteSecret) -> VoteSignature) -> VoteSignature {
    let (magnitude, flip) = magnitude_and_sign(secret);
    let mut signature = sign(&magnitude);
    signature.0[0][0] ^= flip;
    signature
}

impl Signatures for Cancelling {
    fn key(&self, secret: &VoteSecret) -> VoteKey {
        let (magnitude, flip) = magnitude_and_sign(secret);
        let mut bytes: [u8; 96] = Bls.key(&magnitude).bytes().try_into().expect("a key's size");
        bytes[0] ^= flip;
        VoteKey::from_bytes(&bytes)
    }

    fn sign(&self, secret: &VoteSecret, message: &[u8]) -> VoteSignature {
        signed_with(secret, |it| Bls.sign(it, message))
    }

    fn prove_possession(&self, secret: &VoteSecret, key: &VoteKey) -> VoteSignature {
        signed_with(secret, |it| Bls.prove_possession(it, key))
    }

    fn is_possessed(&self, key: &VoteKey, proof: &VoteSignature) -> bool {
        Bls.is_possessed(key, proof)
    }

    fn prepare(&self, key: &VoteKey) {
        Bls.prepare(key);
    }

    fn sum(&self, signatures: &[VoteSignature]) -> Option<VoteSignature> {
        Bls.sum(signatures)
    }

    fn verify(&self, sum: &VoteSignature, groups: &[Cosigners]) -> bool {
        Bls.verify(sum, groups)
    }
}
