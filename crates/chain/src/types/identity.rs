//! Who a peer is: its secret key, and the certificate and revocation that the owner signs for it.
//!
//! Votes are counted, so identities must be scarce. A world can therefore require each key to be
//! certified. [`Gate`](crate::gate::Gate) has the rules for honouring these.

use std::time::Duration;

use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use serde::{Deserialize, Serialize};

use crate::types::account::AccountProof;
use crate::types::bls::VoteSecret;
use crate::types::codec::{Hash, ParseError, from_text, pack, to_text, unpack};
use crate::types::date::Date;
use crate::types::key::{PeerId, Signature};
use crate::types::world::World;

/// A peer's secret keys, and its certificate if it has one.
#[derive(Clone)]
pub struct Identity {
    key: SigningKey,
    vote_secret: Option<VoteSecret>,
    certificate: Option<Certificate>,
}

impl Identity {
    /// The key with this 32-byte Ed25519 seed, and a vote key that follows from it.
    pub fn from_secret(secret: [u8; 32]) -> Self {
        let vote_secret = Some(VoteSecret(blake3::derive_key("murmuration vote key", &secret)));
        Self { key: SigningKey::from(secret), vote_secret, certificate: None }
    }

    /// The same key with a vote key of its own, which can be erased when the peer has left. A peer
    /// with none follows the world and publishes, and never sits on its council.
    pub fn with_vote_secret(self, vote_secret: Option<VoteSecret>) -> Self {
        Self { vote_secret, ..self }
    }

    /// The same key, to be shown with this certificate.
    pub fn with_certificate(self, certificate: Option<Certificate>) -> Self {
        Self { certificate, ..self }
    }

    /// Its certificate.
    pub fn certificate(&self) -> Option<&Certificate> {
        self.certificate.as_ref()
    }

    /// What it signs votes with.
    pub fn vote_secret(&self) -> Option<&VoteSecret> {
        self.vote_secret.as_ref()
    }

    /// The public half.
    pub fn id(&self) -> PeerId {
        PeerId(VerificationKeyBytes::from(&self.key).into())
    }

    /// Signs `message`, which should begin with something that says what it is for.
    pub fn sign(&self, message: &[u8]) -> Signature {
        let signature = self.key.sign(message);
        Signature([*signature.r_bytes(), *signature.s_bytes()])
    }
}

impl std::fmt::Debug for Identity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Identity").field(&self.id()).finish()
    }
}

/// The longest that a certificate lasts, so that a revocation need not be remembered for ever.
pub const MAX_CERTIFICATE_LIFE: Duration = Duration::from_secs(400 * 24 * 3600);

/// When a certificate holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validity {
    /// When it was signed.
    pub issued: Date,
    /// When it no longer holds.
    pub expires: Date,
}

/// The owner's word that one key may be a member of one world, for a time. It is no secret, since
/// it is useless without that key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The key.
    pub player: PeerId,
    /// The time.
    pub validity: Validity,
    signature: Signature,
    /// Whose key it is, if the owner has said. Only the text form has this, so other peers are not shown it.
    #[serde(skip)]
    pub account: Option<AccountProof>,
}

const CERTIFICATE_PREFIX: &str = "murmuration-certificate-1:";

impl std::fmt::Display for Certificate {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&to_text(CERTIFICATE_PREFIX, self))?;
        self.account.map_or(Ok(()), |proof| write!(f, "+{proof}"))
    }
}

impl std::str::FromStr for Certificate {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let mut parts = text.splitn(2, '+');
        let plain = parts.next().and_then(|it| from_text::<Self>(CERTIFICATE_PREFIX, it));
        let whole = plain.zip(parts.next().map(str::parse).transpose().ok());
        let expected = ParseError("a whole line that starts with murmuration-certificate-1:");
        whole.map(|(plain, account)| Self { account, ..plain }).ok_or(expected)
    }
}

impl Certificate {
    /// Certifies `player` from `now` for `life`, which is cut to [`MAX_CERTIFICATE_LIFE`].
    pub fn sign(
        world: &World,
        owner: &Identity,
        player: PeerId,
        now: Date,
        life: Duration,
    ) -> Self {
        let validity = Validity { issued: now, expires: now + life.min(MAX_CERTIFICATE_LIFE) };
        let signature = owner.sign(&Self::statement(&world.id(), player, validity));
        Self { player, validity, signature, account: None }
    }

    /// The same certificate, which also names the player's account.
    pub fn with_account(
        self,
        world: &World,
        owner: &Identity,
        name: &str,
    ) -> Result<Self, ParseError> {
        // The rules see a key with no account under that very name.
        if name.parse().is_ok_and(|key: PeerId| key != self.player && key.to_string() == name) {
            return Err(ParseError(
                "an account's name that is not 64 hex digits, as a key is; add a prefix",
            ));
        }
        let dated = (name, self.validity.issued);
        let proof = AccountProof::new((&world.id(), self.player), dated, |it| owner.sign(it));
        let proof = proof.ok_or(ParseError("an account's name of 1 to 64 bytes"))?;
        Ok(Self { account: Some(proof), ..self })
    }

    /// Its bytes, for a handshake.
    pub fn encode(&self) -> Vec<u8> {
        pack(self)
    }

    /// The certificate that is exactly these bytes. Its signature is not checked.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        unpack(bytes).ok()
    }

    #[doc(hidden)]
    pub fn is_authentic(&self, world: &Hash, owner: PeerId) -> bool {
        owner.signed(&Self::statement(world, self.player, self.validity), &self.signature)
    }

    /// The same, to be checked in a batch.
    pub(crate) fn claim(&self, world: &Hash, owner: PeerId) -> (PeerId, Vec<u8>, Signature) {
        (owner, Self::statement(world, self.player, self.validity), self.signature)
    }

    fn statement(world: &Hash, player: PeerId, validity: Validity) -> Vec<u8> {
        pack(&("certificate", world, player, validity))
    }
}

/// The owner's word that a key is banned, and that every certificate issued so far for it is void.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The key.
    pub player: PeerId,
    /// When it was signed. A certificate issued later lets the player back in.
    pub issued: Date,
    signature: Signature,
}

impl Revocation {
    /// Revokes what was issued for `player` up to `now`.
    pub fn sign(world: &World, owner: &Identity, player: PeerId, now: Date) -> Self {
        let signature = owner.sign(&Self::statement(&world.id(), player, now));
        Self { player, issued: now, signature }
    }

    #[doc(hidden)]
    pub fn is_authentic(&self, world: &Hash, owner: PeerId) -> bool {
        owner.signed(&Self::statement(world, self.player, self.issued), &self.signature)
    }

    fn statement(world: &Hash, player: PeerId, issued: Date) -> Vec<u8> {
        pack(&("revocation", world, player, issued))
    }
}
