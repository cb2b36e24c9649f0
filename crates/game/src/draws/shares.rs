//! Dealers' keys and shares, and the value that the shares of a draw make.
//!
//! A share is a BLS signature (BLS12-381, signatures in G1), so a dealer has exactly one for each message. If dealer i
//! has the secret xᵢ and the message hashes to H, the value of three or more dealers is e(H, G) to the power of the sum
//! of xᵢxⱼ over all pairs. A pair's factor is e(shareᵢ, keyⱼ), and is also e(shareⱼ, keyᵢ), as in Joux's key agreement. So
//! all shares but any one give the same value, and the dealers need no joint key. To compute a factor with neither share
//! is the bilinear Diffie-Hellman problem, so two honest dealers keep the value secret until one of them signs.

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig::{AggregatePublicKey, PublicKey, SecretKey, Signature};
use blst::{MultiPoint, blst_fp12, blst_p2_affine};
use serde::{Deserialize, Serialize};

use crate::envelope::pack;

const SHARE_SUITE: &[u8] = b"MURMURATION_DRAW_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_SUITE: &[u8] = b"MURMURATION_DEALER_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// A false share passes a check of several at once with the chance 2⁻¹²⁸.
const WEIGHT_BYTES: usize = 16;

pub(crate) struct Secret(SecretKey);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Key(pub [[u8; 32]; 3]);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Share(pub [[u8; 16]; 3]);

fn in_thirds<const N: usize>(bytes: &[u8]) -> [[u8; N]; 3] {
    bytes.as_chunks().0.try_into().expect("three thirds")
}

impl Secret {
    pub fn new(seed: [u8; 32]) -> Self {
        Self(SecretKey::key_gen(&seed, &[]).expect("32 bytes are enough"))
    }

    pub fn key(&self) -> Key {
        Key(in_thirds(&self.0.sk_to_pk().compress()))
    }

    pub fn share(&self, message: &[u8]) -> Share {
        Share(in_thirds(&self.0.sign(message, SHARE_SUITE, &[]).compress()))
    }

    /// Shows that `owner` knows the secret, so that its key cannot be made from other dealers' keys.
    pub fn prove(&self, owner: &[u8]) -> Share {
        let key = self.key();
        Share(in_thirds(&self.0.sign(owner, POSSESSION_SUITE, key.0.as_flattened()).compress()))
    }
}

impl Key {
    fn point(&self) -> Option<PublicKey> {
        PublicKey::uncompress(self.0.as_flattened()).ok()
    }

    /// Every other use of a key relies on this check.
    pub fn is_proved(&self, owner: &[u8], proof: &Share) -> bool {
        self.point().zip(proof.point()).is_some_and(|(key, proof)| {
            let prefix = self.0.as_flattened();
            proof.verify(true, owner, POSSESSION_SUITE, prefix, &key, true) == BLST_SUCCESS
        })
    }
}

impl Share {
    fn point(&self) -> Option<Signature> {
        Signature::uncompress(self.0.as_flattened()).ok()
    }
}

/// Whether each of these is its key's share. It checks one sum, whose weights nobody can choose.
pub(crate) fn are_true(message: &[u8], given: &[(Key, Share)]) -> bool {
    let points = given.iter().map(|(key, share)| {
        Some((key.point()?, share.point().filter(|it| it.validate(true).is_ok())?))
    });
    let Some((keys, shares)) = points.collect::<Option<(Vec<_>, Vec<_>)>>() else { return false };
    if given.is_empty() {
        return true;
    }
    let mut weights = vec![0; WEIGHT_BYTES * given.len()];
    let mut hasher = blake3::Hasher::new_derive_key("murmuration weights of shares");
    hasher.update(&pack(&(message, given))).finalize_xof().fill(&mut weights);
    let key = keys.mult(&weights, 8 * WEIGHT_BYTES).to_public_key();
    let sum = shares.mult(&weights, 8 * WEIGHT_BYTES).to_signature();
    sum.verify(false, message, SHARE_SUITE, &[], &key, false) == BLST_SUCCESS
}

/// How many shares a draw of so many dealers needs. Of two, either could compute their pair's factor alone.
pub(crate) fn needed(dealers: usize) -> usize {
    if dealers > 2 { dealers - 1 } else { dealers }
}

/// The value that true shares make, if there are enough.
pub(crate) fn value(dealers: &[(Key, Option<Share>)]) -> Option<[u8; 32]> {
    let given = Vec::from_iter(dealers.iter().filter_map(|it| Some((it.0, it.1?))));
    if given.len() < needed(dealers.len()) {
        return None;
    } else if dealers.len() <= 2 {
        return Some(blake3::derive_key("murmuration value of few shares", &pack(&given)));
    }
    // Each share is paired with the sum of the keys before it, of which the silent dealer's is the first.
    let silent = dealers.iter().find(|it| it.1.is_none());
    let first = silent.map_or(Some(PublicKey::default()), |it| it.0.point())?;
    let (mut before, mut product) =
        (AggregatePublicKey::from_public_key(&first), blst_fp12::default());
    for (key, share) in given {
        let sum = blst_p2_affine::from(before.to_public_key());
        if sum != blst_p2_affine::default() {
            product *= blst_fp12::miller_loop(&sum, &share.point()?.into());
        }
        before.add_public_key(&key.point()?, false).ok()?;
    }
    Some(blake3::derive_key("murmuration value of shares", &product.final_exp().to_bendian()))
}

/// What the true shares of a whole list make. Each three give their value, so that one who keeps silent has no choice of lots.
/// Three who have no value give their shares, so that silence never takes an honest secret out of the lot.
pub(crate) fn lot(list: &[(Key, Option<Share>)]) -> Vec<Vec<u8>> {
    list.chunks(3).map(|three| value(three).map_or_else(|| pack(&three), Vec::from)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn signed(seeds: impl IntoIterator<Item = u8>, message: &[u8]) -> Vec<(Key, Share)> {
        let secrets = seeds.into_iter().map(|it| Secret::new([it; 32]));
        secrets.map(|it| (it.key(), it.share(message))).collect()
    }

    fn value_without(given: &[(Key, Share)], silent: &[usize]) -> Option<[u8; 32]> {
        let heard = |(at, it): (_, &(Key, Share))| (it.0, (!silent.contains(&at)).then_some(it.1));
        value(&Vec::from_iter(given.iter().enumerate().map(heard)))
    }

    /// The dealer whose secret is the negative of this one's.
    fn negative((mut key, mut share): (Key, Share)) -> (Key, Share) {
        (key.0[0][0], share.0[0][0]) = (key.0[0][0] ^ 1 << 5, share.0[0][0] ^ 1 << 5);
        (key, share)
    }

    #[test]
    fn no_silent_dealer_changes_a_value_and_two_leave_none() {
        let mut cancelling = signed(1..=4, b"x");
        cancelling.insert(1, negative(cancelling[0]));
        let mut values = std::collections::BTreeSet::new();
        let panels = (1..=5).flat_map(|it| [signed(1..=it, b"x"), signed(1..=it, b"y")]);
        for given in panels.chain([cancelling]) {
            let whole = value_without(&given, &[]);
            assert!(values.insert(whole.unwrap()));
            for one in 0..given.len() {
                assert_eq!(value_without(&given, &[one]), whole.filter(|_| given.len() > 2));
                (0..one).for_each(|it| assert_eq!(value_without(&given, &[one, it]), None));
            }
        }
    }

    #[test]
    fn a_lot_is_the_same_without_one_of_each_three_and_keeps_a_lone_share() {
        let lot_without = |message: &[u8], silent: &[usize]| {
            let given = signed(1..=12, message).into_iter().enumerate();
            lot(&Vec::from_iter(
                given.map(|(at, it)| (it.0, (!silent.contains(&at)).then_some(it.1))),
            ))
        };
        assert_eq!(lot_without(b"x", &[0, 4, 8, 9]), lot_without(b"x", &[]));
        let others = Vec::from_iter(1..12);
        assert_ne!(lot_without(b"x", &others), lot_without(b"y", &others));
    }

    #[test]
    fn false_shares_fail_even_if_their_sum_is_true() {
        let given = signed(1..=4, b"x");
        assert!(are_true(b"x", &given) && are_true(b"x", &given[..1]) && !are_true(b"y", &given));
        assert!(are_true(b"x", &[given[0], negative(given[0])]));
        let mut infinity = Share([[0; 16]; 3]);
        infinity.0[0][0] = 0xc0;
        assert!(!are_true(b"x", &[(given[0].0, given[1].1), (given[1].0, given[0].1)]));
        for junk in [infinity, Share([[0xff; 16]; 3]), negative(given[1]).1] {
            assert!(!are_true(b"x", &[given[0], (given[1].0, junk)]));
        }
    }

    #[test]
    fn a_proof_is_for_one_key_and_owner_and_is_no_share() {
        let [secret, other] = [1, 2].map(|it| Secret::new([it; 32]));
        let (key, proof) = (secret.key(), secret.prove(b"ann"));
        assert!(key.is_proved(b"ann", &proof) && !key.is_proved(b"bob", &proof));
        assert!(!other.key().is_proved(b"ann", &proof));
        assert!(!are_true(&[key.0.as_flattened(), b"ann"].concat(), &[(key, proof)]));
    }
}
