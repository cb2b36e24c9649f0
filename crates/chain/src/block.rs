//! One sealed round, as events in their final order.

#[cfg(feature = "lab")]
mod lab;

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::carried::{Carried, Unpacked, carried_in, unpack_carried};
use crate::params::MAX_SEATS;
use crate::parcel::{Item, Parcel, ParcelSet};
use crate::proof::Proof;
use crate::types::{
    Event, EventId, Extent, Hash, MAX_PAYLOAD_BYTES, PeerId, Position, Post, Round, Timestamp,
    Topic,
};
use crate::vote::Memory;

/// The events that one round delivered. There may be none.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Stored")]
pub struct Block {
    round: Round,
    after: Position,
    presence: Vec<(PeerId, bool)>,
    /// How many earlier rounds ended no period of world time, and what this one takes of its own.
    #[doc(hidden)]
    pub skips: (u64, Extent),
    #[doc(hidden)]
    pub chain: Hash,
    #[doc(hidden)]
    pub set: Arc<ParcelSet>,
    /// For each parcel of `set`, whether it counted or was void. Then the same for each client's event in those that did.
    #[doc(hidden)]
    pub counted: Arc<[bool]>,
    /// The certificate that sealed it. A round that the owner dictated has none.
    #[doc(hidden)]
    pub proof: Option<Proof>,
    #[serde(skip)]
    events: Arc<[Event]>,
    /// For each event, the hash of its idempotency key.
    #[serde(skip)]
    #[doc(hidden)]
    pub keys: Arc<[Option<u64>]>,
}

/// What is written of a block. Its events follow from this.
#[derive(Deserialize)]
struct Stored(
    Round,
    Position,
    Vec<(PeerId, bool)>,
    (u64, Extent),
    Hash,
    Arc<ParcelSet>,
    Vec<bool>,
    Option<Proof>,
);

impl From<Stored> for Block {
    fn from(Stored(round, after, presence, skips, chain, set, counted, proof): Stored) -> Self {
        Self { skips, chain, proof, ..Self::assemble(round, after, presence, set, counted) }
    }
}

impl Block {
    /// Unpacks the parcels that counted and sorts their events by key, as EpTO does.
    #[doc(hidden)]
    pub fn assemble(
        round: Round,
        after: Position,
        presence: Vec<(PeerId, bool)>,
        set: Arc<ParcelSet>,
        counted: Vec<bool>,
    ) -> Self {
        let mut carried = carried_in(&counting(&set, &counted));
        let mut verdicts = counted.iter().skip(set.parcels().len());
        carried.retain(|_| verdicts.next() == Some(&true));
        Self::assemble_with(round, after, presence, (set, counted), &carried)
    }

    /// The same, given the clients' events that counted.
    pub(crate) fn assemble_with(
        round: Round,
        after: Position,
        presence: Vec<(PeerId, bool)>,
        (set, counted): (Arc<ParcelSet>, Vec<bool>),
        carried: &[Carried],
    ) -> Self {
        let (parcels, mut unpacked) = (counting(&set, &counted), Vec::new());
        unpack_carried(round, carried, &mut unpacked);
        for own in parcels.chunk_by(|a, b| a.header.name.slot == b.header.name.slot) {
            unpack(round, own, &mut unpacked);
        }
        unpacked.sort_unstable_by_key(|&(id, ..)| id);
        let number = |((id, Post { topic, payload }, key), count)| {
            (Event { position: after + count, id, topic, payload }, key)
        };
        let (events, keys): (Vec<_>, Vec<_>) =
            unpacked.into_iter().zip(1 + presence.len() as u64..).map(number).unzip();
        let (counted, events, keys) = (counted.into(), events.into(), keys.into());
        let (skips, chain) = Default::default();
        Self { round, after, presence, skips, chain, set, counted, proof: None, events, keys }
    }

    /// The same block a round later, with the chain that follows from this one.
    #[doc(hidden)]
    pub fn repeated(&self) -> Self {
        Self { round: self.round + 1, chain: chained(&self.chain, &self.set), ..self.clone() }
    }

    /// The hash of the whole history through its round.
    pub fn chain(&self) -> Hash {
        self.chain
    }

    /// Whether a seat that sealed it had restarted, and had yet to find its fence. If that seat's log was
    /// trusted, only a later round may say so.
    pub fn has_restarted_votes(&self) -> bool {
        let signers = self.proof.iter().flat_map(|it| it.signers.unpack(MAX_SEATS));
        signers.flatten().any(|it| it.memory > Memory::Sure)
    }

    /// The round that it seals.
    pub fn round(&self) -> Round {
        self.round
    }

    /// World time at its start and at its end, in whole periods. A round that ends early, or that clocks jumped over, ends none.
    pub fn time(&self) -> Range<u64> {
        let start = self.round.0.saturating_sub(self.skips.0);
        start..start.saturating_add(self.skips.1.ends_period().into())
    }

    /// The same in 256ths of a period.
    pub fn moments(&self) -> Range<u64> {
        self.skips.1.after(self.time().start)
    }

    /// The last position before it.
    pub fn after(&self) -> Position {
        self.after
    }

    /// Its last position.
    pub fn through(&self) -> Position {
        self.after + (self.presence.len() + self.events.len()) as u64
    }

    /// Who joined (true) or left as the round began, if the world announces that. These take the first
    /// positions.
    pub fn presence(&self) -> &[(PeerId, bool)] {
        &self.presence
    }

    /// Whether no parcel was sealed. A block with no events may still be full of void parcels.
    pub fn is_empty(&self) -> bool {
        self.set.parcels().is_empty()
    }

    /// The size of its parcels, void ones included.
    pub fn parcel_bytes(&self) -> usize {
        self.set.parcels().iter().map(|parcel| parcel.bytes.len()).sum()
    }

    /// How many events of clients its parcels held, void ones included.
    pub fn carried(&self) -> usize {
        self.counted.len().saturating_sub(self.set.parcels().len())
    }

    /// Its events, at consecutive positions.
    pub fn events(&self) -> &[Event] {
        &self.events
    }
}

/// The chain after a round that was sealed with `set`.
pub fn chained(base: &Hash, set: &ParcelSet) -> Hash {
    blake3::keyed_hash(base, set.hash()).into()
}

pub(crate) fn counting<'a>(set: &'a ParcelSet, counted: &[bool]) -> Vec<&'a Parcel> {
    let parcels = set.parcels().iter().zip(counted).filter(|(_, counted)| **counted);
    parcels.map(|(parcel, _)| &**parcel).collect()
}

/// Unpacks one publisher's parcels. Whatever ticks it claims, its keys rise in its own order.
/// Pieces that no event ends are dropped.
pub fn unpack(round: Round, parcels: &[&Parcel], events: &mut Vec<Unpacked>) {
    let mut topic = None;
    let (mut pieces, mut fraction, mut sequence) = (Vec::new(), 0, 0);
    for parcel in parcels {
        fraction = parcel.header.fraction.max(fraction);
        for item in parcel.events() {
            let (payload, key) = match item {
                Item::Change(()) | Item::Carried(_) | Item::CarriedPiece(_) => continue,
                Item::Topic(name) => {
                    topic = Some(name);
                    continue;
                }
                Item::Piece(piece) => {
                    pieces.push(piece);
                    continue;
                }
                Item::Event(payload, key) if pieces.is_empty() => {
                    (parcel.bytes.slice_ref(payload), key)
                }
                Item::Event(last, key) => {
                    pieces.push(last);
                    (std::mem::take(&mut pieces).concat().into(), key)
                }
            };
            let topic = topic.take().and_then(|name| Topic::try_from(name).ok());
            if payload.len() <= MAX_PAYLOAD_BYTES {
                let timestamp = Timestamp(round.0 << 8 | u64::from(fraction));
                let id = EventId { timestamp, broadcaster: parcel.author, sequence };
                events.push((id, Post { topic, payload }, key));
                sequence += 1;
            }
        }
    }
}
