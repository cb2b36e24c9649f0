//! BLS signatures, of which any number on one message add up to a single one.
//!
//! The scheme is BLS12-381 with signatures in G1 and proofs of possession
//! (draft-irtf-cfrg-bls-signature, section 3.3), as the `blst` library implements it.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::{Arc, LazyLock, OnceLock};

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig::{AggregatePublicKey, AggregateSignature, PublicKey, SecretKey, Signature};
use blst::{MultiPoint, Pairing, blst_p1_affine, blst_p2_affine};
use serde::{Deserialize, Serialize};

const VOTE_SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_SUITE: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// From this many points on, adding them as a batch is quicker. With 1,200 it takes half of the time.
const BATCH_POINTS: usize = 24;

/// A seat remembers this many of its votes. Their certificates come within a few rounds.
const OWN_VOTES: usize = 16;

/// In the lab, a secret that ends like this is the negative of the one that ends in zeros.
#[cfg(feature = "lab")]
const NEGATIVE: [u8; 8] = *b"negative";

/// The secret with which a peer signs its votes.
#[derive(Clone, Copy)]
pub struct VoteSecret(pub [u8; 32]);

/// The public half of a [`VoteSecret`]. Clones share the work of decompressing it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VoteKey(Arc<Key>);

#[derive(Debug, Serialize, Deserialize)]
struct Key {
    bytes: [[u8; 32]; 3],
    #[serde(skip)]
    point: OnceLock<Option<Box<PublicKey>>>,
}

/// One signature, or the sum of several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteSignature(pub [[u8; 16]; 3]);

/// A signature's point, once it has been in a sum. Finding that takes a square root, and twenty times as long as adding it.
#[derive(Default)]
pub struct Addend(OnceLock<Option<Box<Signature>>>);

/// Keys that each signed one message the same number of times.
pub struct Cosigners<'a> {
    pub message: &'a [u8],
    pub keys: Vec<&'a VoteKey>,
    pub times: u8,
}

/// A seat's latest votes, with which it checks sums of the same messages without hashing those to the curve again.
///
/// If its secret is x, it knows x·H and x·G. Then e(sum, x·G) = e(x·H, keys) holds exactly when
/// e(sum, G) = e(H, keys) does, since x is not zero and the groups' order is prime (journal 1640).
#[derive(Clone)]
pub(crate) struct OwnVotes {
    secret_hash: blake3::Hash,
    minus_key: blst_p2_affine,
    votes: VecDeque<(Vec<u8>, Signature)>,
}

/// How votes are signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Scheme {
    /// With BLS.
    #[default]
    Bls,
    /// With the same algebra in 64-bit integers, which anyone could forge. Simulations use it to
    /// save time: a signature has its true size, and a false sum fails as it would.
    #[cfg(feature = "lab")]
    Insecure,
}

impl PartialEq for VoteKey {
    fn eq(&self, other: &Self) -> bool {
        // Councils share their members' keys, and to read 2,048 of them would miss the cache each time.
        Arc::ptr_eq(&self.0, &other.0) || self.0.bytes == other.0.bytes
    }
}

impl Eq for VoteKey {}

impl VoteKey {
    fn from_bytes(bytes: &[u8; 96]) -> Self {
        let bytes = bytes.as_chunks().0.try_into().expect("three thirds");
        Self(Arc::new(Key { bytes, point: OnceLock::new() }))
    }

    fn point(&self) -> Option<&PublicKey> {
        let decompress = || PublicKey::uncompress(self.0.bytes.as_flattened()).ok().map(Box::new);
        self.0.point.get_or_init(decompress).as_deref()
    }
}

impl VoteSignature {
    fn from_bytes(bytes: [u8; 48]) -> Self {
        Self(bytes.as_chunks().0.try_into().expect("three thirds"))
    }

    fn point(&self) -> Option<Signature> {
        Signature::uncompress(self.0.as_flattened()).ok()
    }
}

impl Addend {
    pub(crate) fn is_known(&self) -> bool {
        self.0.get().is_some()
    }
}

impl VoteSecret {
    /// Two secrets whose BLS keys are k and −k, as two liars can arrange.
    #[cfg(feature = "lab")]
    pub fn cancelling_pair(seed: [u8; 24]) -> [Self; 2] {
        [[0; 8], NEGATIVE].map(|end| Self([&seed[..], &end].concat().try_into().expect("32 bytes")))
    }

    /// The compressed point that `compute` makes with this secret's scalar.
    fn point<const N: usize>(&self, compute: impl Fn(SecretKey) -> [u8; N]) -> [u8; N] {
        #[cfg(feature = "lab")]
        if self.0.ends_with(&NEGATIVE) {
            let mut point = Self::cancelling_pair(super::codec::prefix(&self.0))[0].point(compute);
            point[0] ^= 1 << 5; // The sign.
            return point;
        }
        compute(self.scalar())
    }

    fn scalar(&self) -> SecretKey {
        SecretKey::key_gen(&self.0, &[]).expect("32 bytes are enough")
    }
}

impl OwnVotes {
    fn vote_for(&self, message: &[u8]) -> Option<Signature> {
        self.votes.iter().find(|it| it.0 == message).map(|it| it.1)
    }
}

impl Scheme {
    /// The public half of a secret.
    pub fn key(self, secret: &VoteSecret) -> VoteKey {
        match self {
            Self::Bls => VoteKey::from_bytes(&secret.point(|it| it.sk_to_pk().compress())),
            #[cfg(feature = "lab")]
            Self::Insecure => Integers::key(secret),
        }
    }

    #[doc(hidden)]
    pub fn sign(self, secret: &VoteSecret, message: &[u8]) -> VoteSignature {
        self.sign_as(VOTE_SUITE, secret, message)
    }

    /// The same, and remembers the vote in `own`.
    pub(crate) fn vote(
        self,
        secret: &VoteSecret,
        message: Vec<u8>,
        own: &mut Option<Box<OwnVotes>>,
    ) -> VoteSignature {
        #[cfg(feature = "lab")]
        if self == Self::Insecure || secret.0.ends_with(&NEGATIVE) {
            return self.sign(secret, &message);
        }
        let (scalar, secret_hash) = (secret.scalar(), blake3::hash(&secret.0));
        own.take_if(|it| it.secret_hash != secret_hash);
        let own = own.get_or_insert_with(|| {
            let minus_key = negative(&scalar.sk_to_pk());
            Box::new(OwnVotes { secret_hash, minus_key, votes: VecDeque::new() })
        });
        let vote = scalar.sign(&message, VOTE_SUITE, &[]);
        own.votes.truncate(OWN_VOTES - 1);
        own.votes.push_front((message, vote));
        VoteSignature::from_bytes(vote.compress())
    }

    /// Shows that a key's owner has its secret, so that the key cannot have been chosen to cancel
    /// others in a sum.
    pub(crate) fn prove_possession(self, secret: &VoteSecret) -> VoteSignature {
        self.sign_as(POSSESSION_SUITE, secret, self.key(secret).0.bytes.as_flattened())
    }

    fn sign_as(self, suite: &[u8], secret: &VoteSecret, message: &[u8]) -> VoteSignature {
        match self {
            Self::Bls => VoteSignature::from_bytes(
                secret.point(|it| it.sign(message, suite, &[]).compress()),
            ),
            #[cfg(feature = "lab")]
            Self::Insecure => Integers::sign(secret, message),
        }
    }

    pub(crate) fn is_possessed(self, key: &VoteKey, proof: &VoteSignature) -> bool {
        let message = key.0.bytes.as_flattened();
        match self {
            Self::Bls => key.point().zip(proof.point()).is_some_and(|(key, proof)| {
                proof.verify(true, message, POSSESSION_SUITE, &[], key, true) == BLST_SUCCESS
            }),
            #[cfg(feature = "lab")]
            Self::Insecure => {
                Integers::verify(proof, &[Cosigners { message, keys: vec![key], times: 1 }])
            }
        }
    }

    /// Decompresses a key ahead of its first use.
    #[doc(hidden)]
    pub fn prepare(self, key: &VoteKey) {
        if self == Self::Bls {
            key.point();
        }
    }

    /// The sum of some signatures, unless there are none or one is malformed.
    pub fn sum(self, signatures: impl Iterator<Item = VoteSignature>) -> Option<VoteSignature> {
        let parts = Vec::from_iter(signatures.map(|it| (it, Addend::default())));
        self.sum_again(parts.iter().map(|(signature, addend)| (*signature, addend)))
    }

    /// The same, with a place for each signature's point that it always comes with.
    pub(crate) fn sum_again<'a>(
        self,
        parts: impl Iterator<Item = (VoteSignature, &'a Addend)>,
    ) -> Option<VoteSignature> {
        match self {
            Self::Bls => {
                let points = parts
                    .map(|(it, known)| known.0.get_or_init(|| it.point().map(Box::new)).as_deref());
                let sum =
                    AggregateSignature::aggregate(&points.collect::<Option<Vec<_>>>()?, false)
                        .ok()?;
                Some(VoteSignature::from_bytes(sum.to_signature().compress()))
            }
            #[cfg(feature = "lab")]
            Self::Insecure => Integers::add(parts.map(|(it, known)| (known.0.set(None), it).1)),
        }
    }

    /// The sum of some keys less some others, unless one is malformed.
    pub(crate) fn add_keys(self, plus: &[&VoteKey], minus: &[&VoteKey]) -> Option<VoteKey> {
        match self {
            Self::Bls => {
                let mut sum = add_points(plus)?;
                sum.sub_aggregate(&add_points(minus)?);
                let point = sum.to_public_key();
                let key = VoteKey::from_bytes(&point.compress());
                key.0.point.get_or_init(|| Some(Box::new(point)));
                Some(key)
            }
            #[cfg(feature = "lab")]
            Self::Insecure => {
                Some(Integers::as_key(Integers::total(plus).wrapping_sub(Integers::total(minus))))
            }
        }
    }

    /// Whether `sum` is exactly what these keys signed. Their possession must have been checked.
    #[doc(hidden)]
    pub fn verify(self, sum: &VoteSignature, groups: &[Cosigners]) -> bool {
        self.verify_with(sum, groups, None)
    }

    /// The same, which is quicker if `own` has all the messages.
    pub(crate) fn verify_with(
        self,
        sum: &VoteSignature,
        groups: &[Cosigners],
        own: Option<&OwnVotes>,
    ) -> bool {
        match self {
            Self::Bls => verify_bls(sum, groups, own).is_some(),
            #[cfg(feature = "lab")]
            Self::Insecure => Integers::verify(sum, groups),
        }
    }

    /// Whether [`verify`](Self::verify) holds for each of these, at about half of the cost. It may deny true sums
    /// in which all keys cancel.
    pub(crate) fn verify_all(self, sums: &[(VoteSignature, Vec<Cosigners>)]) -> bool {
        match self {
            Self::Bls => verify_all_bls(sums).is_some(),
            #[cfg(feature = "lab")]
            Self::Insecure => sums.iter().all(|(sum, groups)| Integers::verify(sum, groups)),
        }
    }
}

fn add_points(keys: &[&VoteKey]) -> Option<AggregatePublicKey> {
    let zero = PublicKey::default();
    let points = keys.iter().map(|key| key.point()).chain([Some(&zero)]);
    match points.collect::<Option<Vec<_>>>()? {
        few if few.len() < BATCH_POINTS => AggregatePublicKey::aggregate(&few, false).ok(),
        many => Some(Vec::from_iter(many.into_iter().copied()).add()),
    }
}

/// With this, both sides of the pairing's equation share one Miller loop.
static MINUS_GENERATOR: LazyLock<blst_p2_affine> = LazyLock::new(|| {
    let one = SecretKey::from_bytes(&[&[0; 31][..], &[1]].concat()).expect("1 is a scalar");
    negative(&one.sk_to_pk())
});

fn negative(key: &PublicKey) -> blst_p2_affine {
    let mut point = AggregatePublicKey::from_public_key(&PublicKey::default());
    point.sub_aggregate(&AggregatePublicKey::from_public_key(key));
    point.to_public_key().into()
}

/// Each message, with the sum of the keys that signed it.
fn summed_keys<'a>(groups: &[Cosigners<'a>]) -> Option<Vec<(&'a [u8], PublicKey)>> {
    let mut summed = Vec::new();
    for groups in groups.chunk_by(|a, b| a.message == b.message) {
        // Liars choose the times, so the work must not grow with their sum.
        let [mut total, mut at_least] = [add_points(&[])?; 2];
        for times in (1..=groups.iter().map(|group| group.times).max()?).rev() {
            for group in groups.iter().filter(|group| group.times == times) {
                at_least.add_aggregate(&add_points(&group.keys)?);
            }
            total.add_aggregate(&at_least);
        }
        // Two liars' keys may cancel, and then so do their signatures. That must not spoil the rest.
        let key = total.to_public_key();
        if blst_p2_affine::from(key) != blst_p2_affine::default() {
            summed.push((groups[0].message, key));
        }
    }
    Some(summed)
}

/// Multiplies the sums' equations, each raised to an unforeseeable weight, so that errors cannot cancel (Bellare, Garay
/// and Rabin, 1998). They then share the squarings of their Miller loops, and one final exponentiation.
fn verify_all_bls(sums: &[(VoteSignature, Vec<Cosigners>)]) -> Option<()> {
    let summed: Vec<_> = sums.iter().map(|it| summed_keys(&it.1)).collect::<Option<_>>()?;
    let mut weights = blake3::Hasher::new_derive_key("murmuration sums");
    for ((sum, _), keys) in sums.iter().zip(&summed) {
        weights.update(sum.0.as_flattened()).update(&(keys.len() as u64).to_le_bytes());
        for (message, key) in keys {
            weights.update(blake3::hash(message).as_bytes()).update(&key.compress());
        }
    }
    let (mut weights, mut pairing) = (weights.finalize_xof(), Pairing::new(true, VOTE_SUITE));
    for ((sum, _), keys) in sums.iter().zip(summed) {
        let (sum, mut weight) = (sum.point().filter(|_| !keys.is_empty())?, [0; 16]);
        sum.validate(true).ok()?;
        weights.fill(&mut weight);
        for (place, (message, key)) in keys.into_iter().enumerate() {
            let (key, sum) = (blst_p2_affine::from(key), blst_p1_affine::from(sum));
            let sum: &dyn Any = if place == 0 { &sum } else { &() };
            let added =
                pairing.mul_n_aggregate(&key, false, sum, false, &weight, 128, message, &[]);
            (added == BLST_SUCCESS).then_some(())?;
        }
    }
    pairing.commit();
    pairing.finalverify(None).then_some(())
}

fn verify_bls(sum: &VoteSignature, groups: &[Cosigners], own: Option<&OwnVotes>) -> Option<()> {
    let own = own.filter(|own| groups.iter().all(|group| own.vote_for(group.message).is_some()));
    let (mut pairing, keys) = (Pairing::new(true, VOTE_SUITE), summed_keys(groups)?);
    for &(message, key) in &keys {
        let key = blst_p2_affine::from(key);
        if let Some(own) = own {
            pairing.raw_aggregate(&key, &own.vote_for(message)?.into());
        } else if pairing.aggregate(&key, false, &(), false, message, &[]) != BLST_SUCCESS {
            return None;
        }
    }
    let sum = sum.point()?;
    // If all the keys cancel, the true sum is the point at infinity.
    if keys.is_empty() {
        let infinity = Signature::uncompress(&[&[0xc0][..], &[0; 47]].concat()).ok()?;
        return (sum == infinity && !groups.is_empty()).then_some(());
    }
    sum.validate(true).ok()?;
    pairing.raw_aggregate(own.map_or(&MINUS_GENERATOR, |own| &own.minus_key), &sum.into());
    pairing.commit();
    pairing.finalverify(None).then_some(())
}

/// The arithmetic of [`Scheme::Insecure`].
#[cfg(feature = "lab")]
struct Integers;

#[cfg(feature = "lab")]
impl Integers {
    fn number(bytes: &[u8]) -> u64 {
        u64::from_le_bytes(*bytes.first_chunk().expect("every value here has eight bytes"))
    }

    fn hash(message: &[u8]) -> u64 {
        Self::number(blake3::hash(message).as_bytes()) | 1
    }

    fn signature(number: u64) -> VoteSignature {
        VoteSignature([u128::from(number).to_le_bytes(), [0; 16], [0; 16]])
    }

    fn as_key(number: u64) -> VoteKey {
        let mut bytes = [0; 96];
        bytes[..8].copy_from_slice(&number.to_le_bytes());
        VoteKey::from_bytes(&bytes)
    }

    fn key(secret: &VoteSecret) -> VoteKey {
        Self::as_key(Self::hash(&secret.0))
    }

    fn total(keys: &[&VoteKey]) -> u64 {
        keys.iter().map(|key| Self::number(&key.0.bytes[0])).fold(0, u64::wrapping_add)
    }

    fn sign(secret: &VoteSecret, message: &[u8]) -> VoteSignature {
        Self::signature(Self::hash(&secret.0).wrapping_mul(Self::hash(message)))
    }

    fn add(signatures: impl Iterator<Item = VoteSignature>) -> Option<VoteSignature> {
        signatures.map(|it| Self::number(&it.0[0])).reduce(u64::wrapping_add).map(Self::signature)
    }

    fn verify(sum: &VoteSignature, groups: &[Cosigners]) -> bool {
        let signed = groups.iter().map(|group| {
            let key = Self::total(&group.keys);
            Self::signature(
                key.wrapping_mul(Self::hash(group.message)).wrapping_mul(group.times.into()),
            )
        });
        Self::add(signed) == Some(*sum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict on a sum, which must not depend on what the checker has signed, or with which secrets.
    fn verdict(sum: &VoteSignature, groups: &[Cosigners]) -> bool {
        static CHECKERS: LazyLock<[Option<Box<OwnVotes>>; 4]> = LazyLock::new(|| {
            let mut own = None;
            [(1, b"x"), (1, b"y"), (9, b"y"), (9, b"x")].map(|(by, message)| {
                let secret = VoteSecret([by; 32]);
                let vote = Scheme::Bls.vote(&secret, message.to_vec(), &mut own);
                assert_eq!(vote, Scheme::Bls.sign(&secret, message));
                own.clone()
            })
        });
        let verdict = Scheme::Bls.verify(sum, groups);
        let copy = groups.iter().map(|it| Cosigners { keys: it.keys.clone(), ..*it }).collect();
        assert!(verdict || !Scheme::Bls.verify_all(&[(*sum, copy)]));
        for own in &*CHECKERS {
            assert_eq!(Scheme::Bls.verify_with(sum, groups, own.as_deref()), verdict);
        }
        verdict
    }

    #[test]
    fn a_sum_holds_only_for_exactly_those_who_signed() {
        let scheme = Scheme::Bls;
        let secrets = [1, 2, 3].map(|byte| VoteSecret([byte; 32]));
        let [a, b, c] = &secrets.map(|secret| scheme.key(&secret));
        let signed = [(0, b"x"), (1, b"x"), (1, b"x"), (2, b"y")];
        let sum = scheme.sum(signed.iter().map(|&(by, text)| scheme.sign(&secrets[by], text)));
        let holds = |claims: &[(&[u8; 1], &VoteKey, u8)]| {
            let groups = claims.iter().map(|&(message, key, times)| Cosigners {
                message,
                keys: vec![key],
                times,
            });
            verdict(&sum.unwrap(), &Vec::from_iter(groups))
        };
        assert!(holds(&[(b"x", a, 1), (b"x", b, 2), (b"y", c, 1)]));
        assert!(!holds(&[(b"x", a, 1), (b"x", b, 1), (b"y", c, 1)]));
        assert!(!holds(&[(b"x", a, 1), (b"x", b, 2), (b"x", c, 1)]));
        assert!(!holds(&[(b"x", a, 1), (b"x", b, 2)]));
        assert!(!holds(&[]));
    }

    #[test]
    fn sums_hold_together_only_if_each_does_even_where_their_errors_cancel() {
        let (scheme, secrets) = (Scheme::Bls, [1, 2].map(|byte| VoteSecret([byte; 32])));
        let keys = secrets.map(|secret| scheme.key(&secret));
        let messages = Vec::from_iter((0..20).map(|it| [it]));
        let vote = |it: usize| scheme.sign(&secrets[it % 2], &messages[it]);
        let holds = |signed: &dyn Fn(usize) -> [usize; 2]| {
            let group = |it: usize| Cosigners {
                message: &messages[it],
                keys: vec![&keys[it % 2]],
                times: 1,
            };
            let sum = |it| scheme.sum(signed(it).map(vote).into_iter()).unwrap();
            let sums = (0..10).map(|it| (sum(it), vec![group(2 * it), group(2 * it + 1)]));
            scheme.verify_all(&Vec::from_iter(sums))
        };
        assert!(holds(&|it| [2 * it, 2 * it + 1]));
        for bad in 0..10 {
            assert!(!holds(&|it| [2 * it, 2 * it + usize::from(it != bad)]));
        }
        assert!(!holds(&|it| [2 * it, (2 * it + 3) % 20]));
    }

    /// A collector passes on a sum of votes that it has checked one by one, so every such sum must hold.
    #[test]
    fn a_true_sum_holds_whichever_keys_cancel_in_it_and_a_false_one_never_does() {
        let (scheme, [k, minus_k]) = (Scheme::Bls, VoteSecret::cancelling_pair([7; 24]));
        let secrets = [k, minus_k, VoteSecret([1; 32])];
        let keys = secrets.map(|secret| scheme.key(&secret));
        assert!(scheme.is_possessed(&keys[1], &scheme.prove_possession(&minus_k)));
        let claims = [(b"x", 0), (b"x", 1), (b"x", 2), (b"y", 0), (b"y", 1)];
        let signatures = claims.map(|(message, by)| scheme.sign(&secrets[by], message));
        let infinity = scheme.sum(signatures[..2].iter().copied()).unwrap();
        assert_eq!(infinity.0[0][0], 0xc0);
        // Each signature is in the sum up to twice.
        for digits in 1..3u8.pow(5) {
            let times = [1, 3, 9, 27, 81].map(|place| digits / place % 3);
            let parts = (0..5).flat_map(|it| std::iter::repeat_n(signatures[it], times[it].into()));
            let groups = claims.iter().zip(times).filter(|&(_, times)| times > 0);
            let groups = Vec::from_iter(groups.map(|(&(message, by), times)| Cosigners {
                message,
                keys: vec![&keys[by]],
                times,
            }));
            let sum = scheme.sum(parts).unwrap();
            assert!(verdict(&sum, &groups), "{times:?}");
            let other = if sum == infinity { signatures[0] } else { infinity };
            assert!(!verdict(&other, &groups), "{times:?}");
        }
    }

    /// The source of the times in [`crate::params`]. Run it with `--release`, `--ignored` and
    /// `--nocapture`.
    #[test]
    #[ignore = "measures, and checks no speed"]
    #[expect(clippy::disallowed_methods, reason = "it times the library")]
    fn print_how_long_signatures_take() {
        fn time<T>(what: &str, each: u32, work: impl Fn() -> T) {
            let once = |_| {
                let start = std::time::Instant::now();
                std::hint::black_box(work());
                start.elapsed() / each
            };
            let mut times = Vec::from_iter((0..201).map(once));
            times.sort_unstable();
            println!("{what}: least {:?}, median {:?}", times[0], times[100]);
        }
        let (scheme, message) = (Scheme::Bls, &[7; 100]);
        let secret = |seat: u16| VoteSecret(blake3::hash(&seat.to_le_bytes()).into());
        let keys = Vec::from_iter((0..1201).map(|seat| scheme.key(&secret(seat))));
        let votes = Vec::from_iter((0..1201).map(|seat| scheme.sign(&secret(seat), message)));
        time("sign", 1, || scheme.sign(&secret(0), message));
        time("add", 32, || scheme.sum(votes[..32].iter().copied()));
        let known = [(); 32].map(|()| Addend::default());
        time("add again", 32, || scheme.sum_again(votes.iter().copied().zip(&known)));
        let texts = [message, &[8; 100]];
        let both = scheme.sum([votes[0], scheme.sign(&secret(1), texts[1])].into_iter()).unwrap();
        let groups =
            [0, 1].map(|it| Cosigners { message: texts[it], keys: vec![&keys[it]], times: 1 });
        time("check two messages", 1, || assert!(scheme.verify(&both, &groups)));
        let one = || vec![Cosigners { message, keys: vec![&keys[0]], times: 1 }];
        let two = || Vec::from([0, 1].map(|it| Cosigners { keys: vec![&keys[it]], ..groups[it] }));
        for count in [2, 4, 8] {
            let sums = Vec::from_iter((0..count).map(|_| (votes[0], one())));
            time(&format!("check {count} together"), 1, || assert!(scheme.verify_all(&sums)));
            let sums = Vec::from_iter((0..count).map(|_| (both, two())));
            time("of two messages each", 1, || assert!(scheme.verify_all(&sums)));
        }
        for signers in [1, 130, 1201] {
            let sum = scheme.sum(votes[..signers].iter().copied()).unwrap();
            let group = [Cosigners { message, keys: keys[..signers].iter().collect(), times: 1 }];
            time(&format!("check {signers}"), 1, || assert!(scheme.verify(&sum, &group)));
            let mut own = None;
            scheme.vote(&secret(0), message.to_vec(), &mut own);
            time("and after voting", 1, || {
                assert!(scheme.verify_with(&sum, &group, own.as_deref()))
            });
        }
        // The worst that liars can make: each of 255 is in the sum a different number of times.
        let many = |times: u8| std::iter::repeat_n(votes[usize::from(times)], times.into());
        let sum = scheme.sum((1..=255).flat_map(many)).unwrap();
        let group = |times| Cosigners { message, keys: vec![&keys[usize::from(times)]], times };
        let groups = Vec::from_iter((1..=255).map(group));
        time("check 255, padded", 1, || assert!(scheme.verify(&sum, &groups)));
    }

    #[test]
    fn a_proof_of_possession_is_for_one_key_and_is_no_vote() {
        let (scheme, secret) = (Scheme::Bls, VoteSecret([1; 32]));
        let (key, proof) = (scheme.key(&secret), scheme.prove_possession(&secret));
        assert!(scheme.is_possessed(&key, &proof));
        assert!(!scheme.is_possessed(&scheme.key(&VoteSecret([2; 32])), &proof));
        assert!(!scheme.is_possessed(&key, &scheme.sign(&secret, key.0.bytes.as_flattened())));
    }
}
