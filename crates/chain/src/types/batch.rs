//! Checking many Ed25519 signatures at once, by the batch equation of ZIP-215.
//!
//! `ed25519_zebra` has this too, but decompresses every key each time, which is a fifth of the work
//! (journal 1222). The same publishers sign round after round, so their points are remembered here.

use std::cell::RefCell;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::types::codec::prefix;
use crate::types::key::{PeerId, Signature};

/// Each key has one place among so many, and takes 200 bytes there. Keys that share one only cost time, as a quarter of
/// 10,000 do.
const PLACES: usize = 1 << 15;

type Place = Option<Box<(PeerId, EdwardsPoint)>>;

thread_local! {
    /// This changes how long a check takes, and never its result.
    static POINTS: RefCell<Vec<Place>> = RefCell::new(vec![None; PLACES]);
}

/// Appends these keys' points, unless one has none. In a loop with no other work, the waits for cold memory overlap.
fn add_points(keys: impl Iterator<Item = PeerId>, found: &mut Vec<EdwardsPoint>) -> Option<()> {
    POINTS.with_borrow_mut(|points| {
        for key in keys {
            found.push(
                match &mut points[usize::from(u16::from_le_bytes(prefix(&key.0))) % PLACES] {
                    Some(known) if known.0 == key => known.1,
                    place => {
                        place.insert(Box::new((key, CompressedEdwardsY(key.0).decompress()?))).1
                    }
                },
            );
        }
        Some(())
    })
}

/// Whether every one of these signatures is good. By ZIP-215, [`PeerId::signed`] always agrees.
pub(crate) fn all_signed(claims: impl Iterator<Item = (PeerId, Vec<u8>, Signature)>) -> bool {
    weighted_sum(claims).is_some_and(|sum| sum.is_small_order())
}

/// The sum of z·(R + k·A − s·B) over the signatures, unless a point or a scalar is malformed.
fn weighted_sum(
    claims: impl Iterator<Item = (PeerId, Vec<u8>, Signature)>,
) -> Option<EdwardsPoint> {
    let mut claims = Vec::from_iter(claims.map(|(author, message, Signature([r, s]))| {
        let hash = Sha512::new().chain_update(r).chain_update(author.0).chain_update(message);
        (author, r, s, Scalar::from_bytes_mod_order_wide(&hash.finalize().into()))
    }));
    claims.sort_unstable_by_key(|claim| claim.0);
    // The weights must be unforeseeable. They come from a hash of all that is in the sum.
    let mut weights = blake3::Hasher::new_derive_key("murmuration batch");
    for &(author, r, s, k) in &claims {
        weights.update([author.0, r, s, k.to_bytes()].as_flattened());
    }
    let mut drawn = vec![[0; 16]; claims.len()];
    weights.finalize_xof().fill(drawn.as_flattened_mut());

    let (by_author, most) = (claims.chunk_by(|a, b| a.0 == b.0), 2 * claims.len() + 1);
    let (mut points, mut scalars) = (Vec::with_capacity(most), Vec::with_capacity(most));
    add_points(by_author.clone().map(|it| it[0].0), &mut points)?;
    scalars.resize(points.len(), Scalar::ZERO);
    let mut of_base = Scalar::ZERO;
    for (author, by_one) in by_author.enumerate() {
        for &(_, r, s, k) in by_one {
            let z = Scalar::from(u128::from_le_bytes(drawn.pop()?));
            points.push(CompressedEdwardsY(r).decompress()?);
            scalars.push(z);
            of_base -= z * Scalar::from_canonical_bytes(s).into_option()?;
            scalars[author] += z * k;
        }
    }
    points.push(ED25519_BASEPOINT_POINT);
    scalars.push(of_base);
    Some(EdwardsPoint::vartime_multiscalar_mul(&scalars, &points))
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::types::identity::Identity;

    fn claim(n: u8) -> (PeerId, Vec<u8>, Signature) {
        let identity = Identity::from_secret([n / 2; 32]);
        (identity.id(), vec![n], identity.sign(&[n]))
    }

    #[test]
    fn one_bad_claim_anywhere_fails_its_batch() {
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

    #[test]
    fn two_errors_do_not_cancel() {
        let shifted = |(n, by): (u8, Scalar)| {
            let (author, message, Signature([r, s])) = claim(n);
            (author, message, Signature([r, (Scalar::from_bytes_mod_order(s) + by).to_bytes()]))
        };
        for other in [1, 2] {
            assert!(!all_signed(
                [(0, Scalar::ONE), (other, -Scalar::ONE)].into_iter().map(shifted)
            ));
        }
    }

    #[test]
    fn a_key_is_never_taken_for_another_that_had_its_place() {
        let (secret, nonce) = (Scalar::from(5u8), Scalar::from(7u8));
        let [own, r] = [secret, nonce].map(|it| EdwardsPoint::mul_base(&it).compress().0);
        let claimed_for = |key| (PeerId(key), vec![], signature(key, r, secret, nonce));
        for byte in 1..=u8::MAX {
            let mut other = own;
            other[20] ^= byte;
            assert!(all_signed([claimed_for(own)].into_iter()));
            assert!(!all_signed([claimed_for(other)].into_iter()));
        }
    }

    /// A signature of nothing, whatever the bytes of its key and of its R.
    fn signature(key: [u8; 32], r: [u8; 32], secret: Scalar, nonce: Scalar) -> Signature {
        let k = Scalar::from_bytes_mod_order_wide(&Sha512::digest([r, key].concat()).into());
        Signature([r, (nonce + k * secret).to_bytes()])
    }

    /// These are where Ed25519's verifiers differ: points with a part of small order, encodings that are
    /// not canonical or are of no point, and an s that is not reduced.
    #[test]
    fn a_batch_and_a_single_check_agree_on_every_odd_signature() {
        let mut points = Vec::new();
        for (torsion, log) in EIGHT_TORSION.iter().flat_map(|it| [(it, 0u8), (it, 9)]) {
            let point = EdwardsPoint::mul_base(&log.into()) + torsion;
            points.push((point.compress().0, Scalar::from(log)));
        }
        for (low, sign) in (0xec..=0xf1).flat_map(|low| [(low, 0x7f), (low, 0xff)]) {
            let mut bytes = [0xff; 32];
            (bytes[0], bytes[31]) = (low, sign);
            points.push((bytes, Scalar::ZERO));
        }
        let mut order = (-Scalar::ONE).to_bytes();
        order[0] += 1;
        let mut verdicts = [0; 2];
        for (&(key, secret), &(r, nonce)) in
            points.iter().flat_map(|a| points.iter().map(move |r| (a, r)))
        {
            for signature in [signature(key, r, secret, nonce), Signature([r, order])] {
                let (odd, alone) =
                    ((PeerId(key), vec![], signature), PeerId(key).signed(&[], &signature));
                assert_eq!(all_signed([claim(1), odd].into_iter()), alone);
                verdicts[usize::from(alone)] += 1;
            }
        }
        // Sixteen points, and six more encodings of three of them.
        assert_eq!(verdicts, [2 * 28 * 28 - 22 * 22, 22 * 22]);
    }
}
