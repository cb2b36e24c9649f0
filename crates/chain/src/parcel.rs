//! The unit that spreads: some of one publisher's events of one round, under one signature.
//!
//! A parcel fits one datagram, so a relay can check it and pass it on without waiting for anything
//! else. A larger event is cut into pieces, which travel in consecutive parcels of the same round.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::change::{Change, Slot};
use crate::types::codec::{Reader, pack, prefix, put_number, unpack};
use crate::types::{
    Hash, Identity, LedgerVersion, MAX_DATAGRAM_BYTES, Malformed, PeerId, Round, Signature,
    all_signed,
};
use crate::vote::Digest;

/// Leaves room in a datagram for the frame around it.
pub const MAX_PARCEL_BYTES: usize = MAX_DATAGRAM_BYTES - 8;
const SIGNATURE_BYTES: usize = 64;
const MAX_HEADER_BYTES: usize = 16;
/// How many signatures of a set are checked together. One odd parcel has so many checked twice.
const BATCH: usize = 64;
/// About what a parcel's signature, header and frame add to an event that has one to itself.
pub const PARCEL_OVERHEAD_BYTES: usize = 76;
/// How many bytes of items always fit one parcel.
pub const ITEM_ROOM: usize = MAX_PARCEL_BYTES - SIGNATURE_BYTES - MAX_HEADER_BYTES;
/// The most that an item's kind, length and key add to its payload.
pub const ITEM_OVERHEAD: usize = 10;
/// An event with no key is padded to this size. Unpacked, even an empty one takes about 100 bytes.
const LEAST_EVENT_BYTES: usize = 8;
/// The index of a parcel that holds a [`Change::Hello`], and no event. Those of events are below it.
pub const HELLO_INDEX: u32 = 128;
/// No such parcel is larger.
pub const MAX_HELLO_BYTES: usize = SIGNATURE_BYTES + MAX_HEADER_BYTES + 24;
/// Parcel indices from this one up name the parts of suggestions, which are never sealed.
pub const SUGGESTION_INDEX: u32 = 256;

/// Tells two parcels of one name apart in a list. It must be wide enough that liars can neither grind two
/// that match under a suggestion's salt, nor make so many pairs that some match under every salt.
pub type Version = [u8; 4];

/// The most that a parcel adds to its items.
const ENVELOPE_BYTES: usize = MAX_PARCEL_BYTES - ITEM_ROOM;

/// The most that an event takes if it has its parcels to itself.
pub fn stamped_bytes(payload: usize) -> usize {
    let parcels = payload.div_ceil(ITEM_ROOM - ITEM_OVERHEAD).max(1);
    payload + parcels * (ENVELOPE_BYTES + ITEM_OVERHEAD)
}

/// What a parcel is called within its round. Only its own publisher can make two with one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ParcelId {
    /// The publisher.
    pub slot: Slot,
    /// How many parcels it had already stamped for this round.
    pub index: u32,
}

impl ParcelId {
    /// Whether the parcel may hold events, and so counts against its publisher's limits.
    pub fn is_ordinary(self) -> bool {
        self.index < HELLO_INDEX
    }

    /// Whether the parcel is part of a suggestion.
    pub fn is_suggestion(self) -> bool {
        self.index >= SUGGESTION_INDEX
    }

    /// About how much the publisher has stamped for the round, if this parcel has so many `bytes`.
    #[doc(hidden)]
    pub fn claim(self, bytes: usize) -> u64 {
        bytes as u64 * if self.is_ordinary() { u64::from(self.index) + 1 } else { 1 }
    }
}

/// What a parcel says about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// The only round that can deliver it.
    pub round: Round,
    /// Its name there.
    pub name: ParcelId,
    /// Counts the publisher's parcels, so that none is delivered after a missing one.
    pub sequence: u16,
    /// When in the round it was published, in 256ths.
    pub fraction: u8,
}

impl Header {
    /// Reads the header of an encoded parcel, checking nothing else.
    pub fn peek(bytes: &[u8]) -> Result<Self, Malformed> {
        Self::read(&mut Reader(bytes))
    }

    /// How many bytes of items fit behind it.
    pub fn room(self) -> usize {
        MAX_PARCEL_BYTES - SIGNATURE_BYTES - self.to_bytes().len()
    }

    fn to_bytes(self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(MAX_HEADER_BYTES);
        put_number(&mut bytes, self.round.0);
        put_number(&mut bytes, self.name.slot.0.into());
        put_number(&mut bytes, self.name.index.into());
        bytes.extend_from_slice(&self.sequence.to_le_bytes());
        bytes.push(self.fraction);
        bytes
    }

    fn read(input: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            round: Round(input.number()?),
            name: ParcelId { slot: Slot(input.number()?), index: input.number()? },
            sequence: input.short()?,
            fraction: input.byte()?,
        })
    }
}

/// One thing in a parcel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item<'a, C = Change> {
    /// An event, or the last piece of one, with the hash of its idempotency key.
    Event(&'a [u8], Option<u64>),
    /// A piece of an event that goes on in the next parcel.
    Piece(&'a [u8]),
    /// A change to the roster.
    Change(C),
    /// The topic of the event that ends next.
    Topic(&'a [u8]),
    /// A [client's event](crate::client_event), or the last piece of one.
    Carried(&'a [u8]),
    /// A piece of one that goes on in the next parcel.
    CarriedPiece(&'a [u8]),
}

/// The last three kinds of item are written like changes that begin with these bytes, as no [`Change`] does.
const TOPIC: u8 = 120;
const CARRIED: u8 = 121;
const CARRIED_PIECE: u8 = 122;

impl<'a> Item<'a> {
    /// Appends the item to the contents of a parcel.
    pub fn write(&self, out: &mut Vec<u8>) {
        let packed;
        let (kind, tag, bytes) = match *self {
            Self::Event(payload, key) => (u64::from(key.is_some()), None, payload),
            Self::Piece(payload) => (2, None, payload),
            Self::Change(ref change) => {
                packed = pack(change);
                (3, None, &packed[..])
            }
            Self::Topic(name) => (3, Some(TOPIC), name),
            Self::Carried(last) => (3, Some(CARRIED), last),
            Self::CarriedPiece(piece) => (3, Some(CARRIED_PIECE), piece),
        };
        put_number(out, (bytes.len() as u64 + u64::from(tag.is_some())) << 2 | kind);
        out.extend(tag);
        out.extend_from_slice(bytes);
        match self {
            Self::Event(_, Some(key)) => out.extend_from_slice(&key.to_le_bytes()),
            Self::Event(_, None) => out.extend((bytes.len()..LEAST_EVENT_BYTES).map(|_| 0)),
            _ => {}
        }
    }
}

impl<'a, C> Item<'a, C> {
    fn read_with(
        input: &mut Reader<'a>,
        change: impl Fn(&'a [u8]) -> Result<C, Malformed>,
    ) -> Result<Self, Malformed> {
        let head: usize = input.number()?;
        let bytes = input.take(head >> 2)?;
        Ok(match head & 3 {
            0 => {
                input.take(LEAST_EVENT_BYTES.saturating_sub(bytes.len()))?;
                Self::Event(bytes, None)
            }
            1 => Self::Event(bytes, Some(u64::from_le_bytes(input.array()?))),
            2 => Self::Piece(bytes),
            _ => match bytes {
                [TOPIC, name @ ..] => Self::Topic(name),
                [CARRIED, last @ ..] => Self::Carried(last),
                [CARRIED_PIECE, piece @ ..] => Self::CarriedPiece(piece),
                _ => Self::Change(change(bytes)?),
            },
        })
    }
}

/// What the parcels of a round are signed for.
#[derive(Clone, Copy)]
pub struct Scope {
    /// The world and its last recovery.
    pub generation: Hash,
    /// The same, mixed with the round's anchor.
    pub history: Hash,
}

impl Scope {
    /// What an honest peer signs a parcel of this name for. Its events and changes count in no other history.
    pub fn of(&self, name: ParcelId) -> &Hash {
        if name.is_ordinary() { &self.history } else { &self.generation }
    }

    /// Whether its author signed a parcel for this round. Logs from before `murmuration/8` have parcels that
    /// name no history. Nobody but its author can make such a one.
    pub fn covers(&self, parcel: &Parcel) -> bool {
        let name = parcel.header.name;
        parcel.is_authentic(self.of(name))
            || (name.is_ordinary() && parcel.is_authentic(&self.generation))
    }

    /// Whether that holds of them all.
    pub fn covers_all(&self, parcels: &[Arc<Parcel>]) -> bool {
        parcels.chunks(BATCH).all(|some| {
            Parcel::are_authentic(some, |_| *self) || some.iter().all(|parcel| self.covers(parcel))
        })
    }
}

/// A well-formed parcel.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "(PeerId, Bytes)", into = "(PeerId, Bytes)")]
pub struct Parcel {
    /// What it says about itself.
    pub header: Header,
    /// The hash of `bytes`.
    pub hash: Hash,
    /// The header, the items and the signature.
    pub bytes: Bytes,
    /// The key that its slot stands for in its round.
    pub author: PeerId,
}

impl Parcel {
    /// Signs `items`, which [`Item::write`] wrote and which fit one parcel.
    pub fn sign(world: &Hash, identity: &Identity, header: Header, items: &[u8]) -> Self {
        let mut bytes = header.to_bytes();
        bytes.reserve_exact(items.len() + SIGNATURE_BYTES);
        bytes.extend_from_slice(items);
        let signature = identity.sign(&statement(world, &bytes));
        bytes.extend_from_slice(signature.0.as_flattened());
        Self::parse(identity.id(), bytes.into()).expect("a publisher packs parcels that fit")
    }

    /// Checks the form of a parcel, but not its signature.
    pub fn parse(author: PeerId, bytes: Bytes) -> Result<Self, Malformed> {
        if !(SIGNATURE_BYTES..=MAX_PARCEL_BYTES).contains(&bytes.len()) {
            return Err(Malformed);
        }
        let mut input = Reader(&bytes[..bytes.len() - SIGNATURE_BYTES]);
        let header = Header::read(&mut input)?;
        while !input.0.is_empty() {
            Item::read_with(&mut input, Ok)?;
        }
        Ok(Self { header, hash: blake3::hash(&bytes).into(), bytes, author })
    }

    /// Whether its author signed it for this world.
    pub fn is_authentic(&self, world: &Hash) -> bool {
        let (author, statement, signature) = self.claim(world);
        author.signed(&statement, &signature)
    }

    /// Whether all are signed as honest peers sign, in about half the time.
    #[doc(hidden)]
    pub fn are_authentic(parcels: &[Arc<Self>], scope: impl Fn(Round) -> Scope) -> bool {
        all_signed(parcels.iter().map(|it| it.claim(scope(it.header.round).of(it.header.name))))
    }

    fn claim(&self, world: &Hash) -> (PeerId, Vec<u8>, Signature) {
        let body = &self.bytes[..self.bytes.len() - SIGNATURE_BYTES];
        (self.author, statement(world, body), self.signature())
    }

    /// Its author's signature.
    pub fn signature(&self) -> Signature {
        let halves = self.bytes[self.bytes.len() - SIGNATURE_BYTES..].as_chunks().0;
        Signature([halves[0], halves[1]])
    }

    /// The items of an encoded parcel under another header and signature. Nothing is checked.
    pub fn readdressed(bytes: &[u8], header: Header, signature: Signature) -> Option<Vec<u8>> {
        let mut input = Reader(&bytes[..bytes.len().checked_sub(SIGNATURE_BYTES)?]);
        Header::read(&mut input).ok()?;
        Some([&header.to_bytes(), input.0, signature.0.as_flattened()].concat())
    }

    /// What it carries, but for changes that this release cannot read. A later one may seal such a parcel.
    pub fn items(&self) -> impl Iterator<Item = Item<'_>> {
        let mut input = self.contents();
        std::iter::from_fn(move || Item::read_with(&mut input, Ok).ok()).filter_map(|item| {
            match item {
                Item::Event(payload, key) => Some(Item::Event(payload, key)),
                Item::Piece(piece) => Some(Item::Piece(piece)),
                Item::Change(bytes) => unpack(bytes).ok().map(Item::Change),
                Item::Topic(name) => Some(Item::Topic(name)),
                Item::Carried(last) => Some(Item::Carried(last)),
                Item::CarriedPiece(piece) => Some(Item::CarriedPiece(piece)),
            }
        })
    }

    /// Its items as ledger version 3 reads them. Rules that go by an item's place or by their number use these, so that
    /// a later kind of change cannot alter what an earlier round did.
    pub(crate) fn placed_items(&self) -> impl Iterator<Item = Item<'_>> {
        self.items().filter(|it| !matches!(it, Item::Change(it) if it.since() > LedgerVersion::V3))
    }

    /// All its items, without decoding the changes, of which a liar can pack hundreds into one parcel.
    #[doc(hidden)]
    pub fn events(&self) -> impl Iterator<Item = Item<'_, ()>> {
        let mut input = self.contents();
        std::iter::from_fn(move || Item::read_with(&mut input, |_| Ok(())).ok())
    }

    fn contents(&self) -> Reader<'_> {
        let mut input = Reader(&self.bytes[..self.bytes.len() - SIGNATURE_BYTES]);
        Header::read(&mut input).expect("parsed before");
        input
    }

    #[doc(hidden)]
    pub fn event_count(&self) -> u64 {
        self.events().filter(|item| matches!(item, Item::Event(..) | Item::Carried(_))).count()
            as u64
    }

    /// Tells two parcels of one name apart, but for one `salt` in 2³².
    pub fn version(&self, salt: u32) -> Version {
        version(&self.hash, salt)
    }
}

/// The [version](Parcel::version) of the parcel with this hash.
pub fn version(hash: &Hash, salt: u32) -> Version {
    prefix(blake3::keyed_hash(hash, &salt.to_le_bytes()).as_bytes())
}

fn statement(world: &Hash, body: &[u8]) -> Vec<u8> {
    [b"parcel", &world[..], body].concat()
}

impl TryFrom<(PeerId, Bytes)> for Parcel {
    type Error = Malformed;
    fn try_from((author, bytes): (PeerId, Bytes)) -> Result<Self, Malformed> {
        Self::parse(author, bytes)
    }
}

impl From<Parcel> for (PeerId, Bytes) {
    fn from(parcel: Parcel) -> Self {
        (parcel.author, parcel.bytes)
    }
}

/// The most parcels in a set that seats vote for. Its list then fits a suggestion.
pub const MAX_LISTED: usize = 5000;

/// Parcels of one round, in their one canonical order. This is what peers vote on.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<Arc<Parcel>>", into = "Vec<Arc<Parcel>>")]
pub struct ParcelSet {
    parcels: Vec<Arc<Parcel>>,
    hash: Hash,
}

impl ParcelSet {
    /// The digest of the empty set.
    pub const EMPTY: Digest = Digest([0; 32]);

    pub fn parcels(&self) -> &[Arc<Parcel>] {
        &self.parcels
    }

    pub fn hash(&self) -> &Hash {
        &self.hash
    }

    /// What votes call this set.
    pub fn digest(&self) -> Digest {
        if self.parcels.is_empty() { Self::EMPTY } else { Digest(self.hash) }
    }

    /// Whether it may lack a parcel that every seat had: it is the last resort, or had no room.
    pub fn is_empty_or_full(&self) -> bool {
        !(1..MAX_LISTED).contains(&self.parcels.len())
    }

    /// The set of its first parcels, up to this many.
    pub fn truncated(self, most: usize) -> Self {
        if self.parcels.len() <= most { self } else { self.parcels[..most].to_vec().into() }
    }

    /// The digest of the set whose parcels have these hashes, in its order. There must be some.
    pub fn digest_of(hashes: &[Hash]) -> Digest {
        Digest(blake3::hash(hashes.as_flattened()).into())
    }

    /// Each parcel's name, and its version under `salt`.
    pub fn entries(&self, salt: u32) -> Vec<(ParcelId, Version)> {
        self.parcels.iter().map(|parcel| (parcel.header.name, parcel.version(salt))).collect()
    }

    /// The parcels with this name: one at most, unless their publisher cheats.
    pub fn named(&self, name: ParcelId) -> impl Iterator<Item = &Arc<Parcel>> {
        let start = self.parcels.partition_point(|parcel| parcel.header.name < name);
        self.parcels[start..].iter().take_while(move |parcel| parcel.header.name == name)
    }
}

impl Default for ParcelSet {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl From<Vec<Arc<Parcel>>> for ParcelSet {
    fn from(mut parcels: Vec<Arc<Parcel>>) -> Self {
        parcels.sort_unstable_by(|a, b| (a.header.name, &a.hash).cmp(&(b.header.name, &b.hash)));
        parcels.dedup_by(|a, b| a.hash == b.hash);
        let hashes: Vec<Hash> = parcels.iter().map(|parcel| parcel.hash).collect();
        Self { hash: Self::digest_of(&hashes).0, parcels }
    }
}

impl From<ParcelSet> for Vec<Arc<Parcel>> {
    fn from(set: ParcelSet) -> Self {
        set.parcels
    }
}
