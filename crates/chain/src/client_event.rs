//! An event that a client has signed. A client is not on the roster, so a member carries this in a parcel of its own.
//!
//! It names no gateway and no single round, so a client may hand the same bytes to any number of members.
//! [`clients`](crate::clients) has the rules by which at most one copy counts.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::params::WINDOW;
pub use crate::types::Void;
use crate::types::codec::{pack, prefix};
use crate::types::{
    Certificate, Founding, Hash, HistoryId, Identity, MAX_PAYLOAD_BYTES, Malformed, PeerId, Post,
    Round, Signature, Topic,
};

/// For how many rounds after its first an event with a [fresh key](Key::Fresh) can count.
pub const LIFE_ROUNDS: u64 = 2 * WINDOW;

/// What clients sign for: a world and its founding.
pub fn scope(world: &Hash, founding: Founding) -> Hash {
    blake3::keyed_hash(world, &founding.0).into()
}

/// Names one of a client's events. The ledger delivers one event for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    /// A random number, which is remembered for [`LIFE_ROUNDS`].
    Fresh(#[serde(with = "postcard::fixint::le")] u64),
    /// The [hash](crate::keys::hash) of the game's idempotency key, which is remembered for ten minutes.
    Chosen(#[serde(with = "postcard::fixint::le")] u64),
}

impl Key {
    pub fn number(self) -> u64 {
        let (Self::Fresh(number) | Self::Chosen(number)) = self;
        number
    }
}

/// When a client's event may be delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub history: HistoryId,
    pub key: Key,
    /// It counts only after the client's event with this key, or with this [alias](Self::alias).
    pub follows: Option<Key>,
    /// The first round that may deliver it. A retry keeps that of the first try, unless that is known to have failed.
    pub from: Round,
    /// The last.
    pub until: Round,
}

impl Terms {
    /// A second key under which the ledger remembers the event, from version 2 on. Another run of the same client may
    /// deliver a chosen key out of turn, but this one also shows that the event's forerunner is delivered.
    pub fn alias(&self) -> Option<Key> {
        let follows = self.follows.filter(|_| matches!(self.key, Key::Chosen(_)))?;
        let hash = blake3::hash(&pack(&("alias", self.key, follows)));
        Some(Key::Fresh(u64::from_le_bytes(prefix(hash.as_bytes()))))
    }
}

#[derive(Serialize, Deserialize)]
enum Signer {
    Key(PeerId),
    Certified(Box<Certificate>),
}

/// A well-formed event of a client's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientEvent {
    pub client: PeerId,
    pub certificate: Option<Certificate>,
    pub terms: Terms,
    pub post: Post,
    /// All of that, and the signature.
    pub bytes: Bytes,
}

impl ClientEvent {
    /// Signs an event for a [`scope`]. Nobody takes one whose payload is over the limit.
    pub fn sign(scope: &Hash, identity: &Identity, terms: Terms, post: Post) -> Self {
        let (client, certificate) = (identity.id(), identity.certificate().copied());
        let signer = certificate.map_or(Signer::Key(client), |it| Signer::Certified(it.into()));
        let mut bytes = pack(&(signer, terms, &post.topic));
        bytes.extend_from_slice(&post.payload);
        let signature = identity.sign(&statement(scope, &bytes));
        bytes.extend_from_slice(signature.0.as_flattened());
        Self { client, certificate, terms, post, bytes: bytes.into() }
    }

    /// Checks the form of an event, but not its signature.
    pub fn parse(bytes: Bytes) -> Result<Self, Malformed> {
        let (body, _) = split(&bytes).ok_or(Malformed)?;
        let ((signer, terms, topic), payload): ((Signer, Terms, Option<Topic>), _) =
            postcard::take_from_bytes(body).map_err(|_| Malformed)?;
        let (client, certificate) = match signer {
            Signer::Key(client) => (client, None),
            Signer::Certified(it) => (it.player, Some(*it)),
        };
        let post = Post { topic, payload: bytes.slice_ref(payload) };
        let fits = post.payload.len() <= MAX_PAYLOAD_BYTES;
        fits.then_some(Self { client, certificate, terms, post, bytes }).ok_or(Malformed)
    }

    /// Whether its client signed it for this scope.
    pub fn is_authentic(&self, scope: &Hash) -> bool {
        let (client, statement, signature) = self.claim(scope);
        client.signed(&statement, &signature)
    }

    pub(crate) fn claim(&self, scope: &Hash) -> (PeerId, Vec<u8>, Signature) {
        let (body, signature) = split(&self.bytes).expect("parsed before");
        (self.client, statement(scope, body), signature)
    }
}

fn split(bytes: &[u8]) -> Option<(&[u8], Signature)> {
    let (rest, s) = bytes.split_last_chunk()?;
    let (body, r) = rest.split_last_chunk()?;
    Some((body, Signature([*r, *s])))
}

fn statement(scope: &Hash, body: &[u8]) -> Vec<u8> {
    [b"client event", &scope[..], body].concat()
}
