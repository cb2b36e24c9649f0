//! What a client and a gateway send each other: each message is four bytes of length and its postcard form.
//!
//! The gateway speaks first. `docs/wire.md` has the exchange.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use murmuration_chain::client_event::{Key, Void};
use murmuration_chain::gate::Barred;
use murmuration_chain::recovery::Countersigned;
use murmuration_chain::sum::Sum;
use murmuration_chain::topics::{SignedHead, Slice, Topics};
use murmuration_chain::types::codec::{pack, unpack};
use murmuration_chain::types::delta::{Part, Patch};
use murmuration_chain::types::{
    Certificate, Hash, HistoryId, Identity, Malformed, Offer, PeerId, Round, Signature,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Address, Pass};

/// The newest version of these messages. A gateway names the first that can follow its world, so as to stop an older client
/// of topics, which has no ledger to tell it. That is 2 from ledger version 2 on, 3 in a world founded with a module,
/// and 4 from ledger version 4 on, where a module may have ABI 2.
pub const VERSION: u32 = 4;
/// A gateway names its head this often. With the client's patience, it sets how soon a stall is noticed.
pub const BEAT: Duration = Duration::from_millis(400);
/// A client replaces a gateway that has missed three beats. One lost packet can hold up two, across the globe.
pub const SILENCE: Duration = BEAT.saturating_mul(3);
/// A gateway starts no round or object while this much is unacknowledged: 100 Mbit/s over 80 ms.
pub const WINDOW_BYTES: u64 = 1 << 20;
/// The most objects that a client may be waiting for.
pub const MAX_FETCHES: usize = 16;
/// The most gateways that one names.
pub const MAX_REFERRALS: usize = 8;
/// The largest message to a gateway: an event, with its terms and its certificate.
pub const MAX_REQUEST_BYTES: usize = 17 << 10;
/// The largest message to a client: a round of 5,000 full parcels.
pub const MAX_REPLY_BYTES: usize = 6 << 20;

/// From a client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The answer to the challenge, and the only topics that the client takes.
    Hello(Box<Hello>, Option<Topics>),
    /// Send every round from this one on, or their slices and the signed heads.
    Follow(Round),
    /// Send only your head.
    StandBy,
    /// Send this object.
    Fetch(Object),
    /// So many of your bytes have been dealt with. This also keeps the connection alive.
    Ack(u64),
    /// Carry this event, which the client has signed.
    Publish(Bytes),
}

/// From a gateway. A client believes none of it without a proof.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The [`VERSION`], and random bytes to sign. No version changes this message.
    Challenge(u32, [u8; 16]),
    /// What the gateway has. It follows a hello, and comes again when it changes.
    Standing(Box<Standing>),
    /// The last round that the gateway would have proved to this client.
    Head(Round),
    /// The next round.
    Round(SealedRound),
    /// The gateway no longer has this round, and has stopped sending.
    Lacks(Round),
    /// An object, if the gateway has it.
    Object(Object, Option<Bytes>),
    /// The gateway is closing the connection.
    Refused(Refusal),
    /// The client's slice of the next round after this one that has any topics.
    Slice(Round, Slice),
    /// The rounds after the first and through the second have no topics.
    NoTopics(Round, Round),
    /// It proves the slices so far.
    SignedHead(Arc<SignedHead>),
    /// The gateway has not carried the client's event with this key. It gives no reason if it had no room.
    NotCarried(Key, Option<Void>),
}

/// Shows that a client has the pass and its own key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub(crate) client: PeerId,
    pub(crate) certificate: Option<Certificate>,
    pass_proof: Hash,
    signature: Signature,
}

impl Hello {
    /// The answer to a challenge.
    pub fn new(pass: &Pass, identity: &Identity, challenge: &[u8; 16]) -> Self {
        let pass_proof = *blake3::keyed_hash(&pass.0, challenge).as_bytes();
        let signature = identity.sign(&Self::statement(&pass_proof));
        Self {
            client: identity.id(),
            certificate: identity.certificate().copied(),
            pass_proof,
            signature,
        }
    }

    fn statement(pass_proof: &Hash) -> Vec<u8> {
        pack(&("client hello", pass_proof))
    }

    pub(crate) fn has_pass(&self, pass: &Pass, challenge: &[u8; 16]) -> bool {
        blake3::keyed_hash(&pass.0, challenge) == self.pass_proof
    }

    pub(crate) fn is_signed(&self) -> bool {
        self.client.signed(&Self::statement(&self.pass_proof), &self.signature)
    }
}

/// What a gateway says that it has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    /// The history that it is in.
    pub history: HistoryId,
    /// The owner's recoveries that it has heard of.
    pub recoveries: Vec<Countersigned>,
    /// The round of the first checkpoint that it retains.
    pub oldest: Round,
    /// The newest sealed snapshot that it holds.
    pub snapshot: Option<Offer>,
    /// Up to [`MAX_REFERRALS`] other gateways.
    pub others: Vec<Address>,
    /// Its member is a hub, whose uplink every round waits for. It serves all the same, since it may be the only gateway.
    pub is_hub: bool,
}

/// One round, unchecked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealedRound {
    /// Its number.
    pub round: Round,
    /// Its parcels, each after its length.
    pub parcels: Bytes,
    /// Left out if it is that of the round before.
    pub proof: Option<Arc<Sum>>,
}

/// Something that a client fetches. Part 0 of a whole is its outline, and its pieces follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Object {
    /// The way from the trustees of this round toward the present.
    Handovers(Round),
    /// A part of the checkpoint after this round.
    Checkpoint(Round, u16),
    /// A part of a game's snapshot.
    Snapshot(Offer, u16),
    /// The tip of the topics at the checkpoint after this round.
    Tip(Round),
    /// A part of the blob with this hash, such as a module of rules.
    Blob(Hash, u16),
    /// The [sketch](murmuration_chain::types::delta) of a snapshot's pieces from this index on. From ledger version 3.
    Sketch(Offer, u16),
    /// Some chunks of a snapshot. From ledger version 3.
    Patch(Offer, Patch),
}

impl Object {
    pub(crate) fn of_snapshot(offer: Offer, part: Part) -> Self {
        match part {
            Part::Plain(part) => Self::Snapshot(offer, part),
            Part::Sketch(first) => Self::Sketch(offer, first),
            Part::Patch(patch) => Self::Patch(offer, patch),
        }
    }

    /// The reverse.
    pub(crate) fn in_snapshot(self) -> Option<(Offer, Part)> {
        match self {
            Self::Snapshot(offer, part) => Some((offer, Part::Plain(part))),
            Self::Sketch(offer, first) => Some((offer, Part::Sketch(first))),
            Self::Patch(offer, patch) => Some((offer, Part::Patch(patch))),
            _ => None,
        }
    }
}

/// Why a gateway will not serve a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// It has no room.
    #[error("it has no room for another client")]
    Full,
    /// The pass is not its world's.
    #[error("it serves another world; ask for a new link")]
    OtherWorld,
    /// The world does not admit this player.
    #[error(transparent)]
    Barred(Barred),
    /// The client has broken the protocol, or sent too much.
    #[error("it says that this client has sent too much, or broken the protocol")]
    Misbehaved,
}

/// A message as it is sent.
pub fn frame(message: &impl Serialize) -> Bytes {
    let mut bytes = postcard::to_extend(message, vec![0; 4]).expect("our own types always encode");
    let length = bytes.len() as u32 - 4;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    bytes.into_boxed_slice().into()
}

/// Cuts a stream of bytes into messages.
#[derive(Default)]
pub struct Frames(BytesMut);

impl Frames {
    /// Takes the next bytes.
    pub fn push(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    /// The next message, if all of it is here. It may have up to `most` bytes.
    pub fn pop<T: DeserializeOwned>(&mut self, most: usize) -> Result<Option<T>, Malformed> {
        let Some((&length, rest)) = self.0.split_first_chunk() else {
            // A large message must not keep its room for good.
            self.0 = BytesMut::from(&self.0[..]);
            return Ok(None);
        };
        let length = u32::from_le_bytes(length) as usize;
        if length > most {
            return Err(Malformed);
        }
        let Some(message) = rest.get(..length).map(unpack) else { return Ok(None) };
        self.0.advance(4 + length);
        message.map(Some)
    }

    /// Whether no message is under way.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
