//! A peer's secret keys, and the permits and revocations that the owner signs for players.
//!
//! Votes are counted by the member, so identities must be scarce. A world can therefore require the owner to
//! give each key a permit. [`Gate`](crate::Gate) has the rules for accepting those permits.

use std::ops::Add;
use std::time::Duration;

use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use serde::{Deserialize, Serialize};

use crate::types::{Hash, PeerId, Signature, VoteSecret, World, pack, text_form};

/// A peer's secret keys, and its permit if it has one.
#[derive(Clone, derive_more::Debug)]
#[debug("Identity({:?})", self.id())]
pub struct Identity {
    key: SigningKey,
    vote_secret: Option<VoteSecret>,
    permit: Option<Permit>,
}

impl Identity {
    /// Makes an identity from a 32-byte Ed25519 seed, and derives its vote key from the same seed.
    pub fn from_secret(secret: [u8; 32]) -> Self {
        let vote_secret = Some(VoteSecret(blake3::derive_key("murmuration vote key", &secret)));
        Self { key: SigningKey::from(secret), vote_secret, permit: None }
    }

    /// The same identity with a separate vote key, which can be erased when the peer has left. A peer with
    /// `None` follows the world and publishes, but never sits on the council.
    pub fn with_vote_secret(self, vote_secret: Option<VoteSecret>) -> Self {
        Self { vote_secret, ..self }
    }

    /// The same identity, with a permit to show when it joins.
    pub fn with_permit(self, permit: Option<Permit>) -> Self {
        Self { permit, ..self }
    }

    /// The permit that the owner issued for this identity, if any.
    pub fn permit(&self) -> Option<&Permit> {
        self.permit.as_ref()
    }

    /// The secret with which this peer signs its votes, if it votes.
    pub fn vote_secret(&self) -> Option<&VoteSecret> {
        self.vote_secret.as_ref()
    }

    /// The public key, which names this peer.
    pub fn id(&self) -> PeerId {
        PeerId(VerificationKeyBytes::from(&self.key).into())
    }

    /// Signs `message`. The message should begin with a tag that says what it is for.
    pub fn sign(&self, message: &[u8]) -> Signature {
        let signature = self.key.sign(message);
        Signature([*signature.r_bytes(), *signature.s_bytes()])
    }
}

/// The longest that a permit lasts. With this limit, a revocation need not be remembered for ever.
pub const MAX_PERMIT_LIFE: Duration = Duration::from_secs(400 * 24 * 3600);

/// Milliseconds since 1970, by the owner's clock. A date never comes from a peer's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Date(pub u64);

impl Add<Duration> for Date {
    type Output = Self;
    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

/// The period in which a permit is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validity {
    /// When the permit was signed.
    pub issued: Date,
    /// When the permit stops being valid.
    pub expires: Date,
}

/// The owner's signed statement that one key may be a member of one world for a time. It need not be kept
/// secret, since it is useless without that key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit {
    /// The key of the player that is admitted.
    pub player: PeerId,
    /// The period in which the permit is valid.
    pub validity: Validity,
    signature: Signature,
}

text_form!(Permit, "permit");

impl Permit {
    /// Gives `player` a permit from `now` for `life`, which is cut to [`MAX_PERMIT_LIFE`].
    pub fn sign(
        world: &World,
        owner: &Identity,
        player: PeerId,
        now: Date,
        life: Duration,
    ) -> Self {
        let validity = Validity { issued: now, expires: now + life.min(MAX_PERMIT_LIFE) };
        let signature = owner.sign(&Self::statement(&world.id(), player, validity));
        Self { player, validity, signature }
    }

    pub(crate) fn is_authentic(&self, world: &Hash, owner: PeerId) -> bool {
        owner.signed(&Self::statement(world, self.player, self.validity), &self.signature)
    }

    fn statement(world: &Hash, player: PeerId, validity: Validity) -> Vec<u8> {
        pack(&("permit", world, player, validity))
    }
}

/// The owner's signed statement that every permit issued so far for one key is void.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The key of the player that is barred.
    pub player: PeerId,
    /// When the revocation was signed. A permit that is issued later lets the player back in.
    pub issued: Date,
    signature: Signature,
}

impl Revocation {
    /// Revokes the permits that were issued for `player` up to `now`.
    pub fn sign(world: &World, owner: &Identity, player: PeerId, now: Date) -> Self {
        let signature = owner.sign(&Self::statement(&world.id(), player, now));
        Self { player, issued: now, signature }
    }

    pub(crate) fn is_authentic(&self, world: &Hash, owner: PeerId) -> bool {
        owner.signed(&Self::statement(world, self.player, self.issued), &self.signature)
    }

    fn statement(world: &Hash, player: PeerId, issued: Date) -> Vec<u8> {
        pack(&("revocation", world, player, issued))
    }
}
