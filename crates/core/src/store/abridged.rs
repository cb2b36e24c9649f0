//! A block written without the parcels that a note of its round has already put on the disk.
//!
//! A seat syncs a round's parcels before it prevotes them, and nearly all of them are then
//! sealed. Writing them again in the block would double what a player's disk has to take.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::chain::block::Block;
use crate::chain::parcel::{Parcel, ParcelSet};
use crate::chain::proof::Proof;
use crate::store::record::{DecodeError, Note, NoteKind};
use crate::types::{Extent, Hash, PeerId, Position, Round};

/// After this comes a byte for each client's event, which says whether it counted.
#[derive(Serialize, Deserialize)]
struct Abridged {
    round: Round,
    after: Position,
    presence: Vec<(PeerId, bool)>,
    skips: (u64, Extent),
    chain: Hash,
    /// The hash of the set, which shows that the right note was used.
    set: Hash,
    /// Each parcel, and whether it counted.
    parcels: Vec<(Entry, bool)>,
    proof: Option<Proof>,
}

#[derive(Serialize, Deserialize)]
enum Entry {
    /// The parcel at this place in the note's first set.
    Noted(usize),
    Whole(Arc<Parcel>),
}

impl Note {
    /// The round whose parcels it holds, if it holds any.
    pub fn round_held(&self) -> Option<Round> {
        let NoteKind::Votes(votes) = &self.0 else { return None };
        (!self.parcels().is_empty()).then_some(votes.round)
    }

    fn parcels(&self) -> &[Arc<Parcel>] {
        let NoteKind::Votes(votes) = &self.0 else { return &[] };
        votes.sets.first().map_or(&[], |set| set.parcels())
    }

    /// A note that holds the parcels of `block`, for testing logs.
    #[cfg(feature = "lab")]
    pub fn holding(block: &Block) -> Self {
        let (round, sets) = (block.round(), vec![block.set.clone()]);
        Self(NoteKind::Votes(super::record::Votes {
            round,
            voter: Default::default(),
            sets,
            certificates: Vec::new(),
        }))
    }

    /// Appends bytes from which [`restore`](Self::restore) can make `block` again, given this same note.
    pub fn abridge(&self, block: &Block, out: &mut Vec<u8>) {
        let (noted, key) =
            (self.parcels(), |parcel: &Arc<Parcel>| (parcel.header.name, parcel.hash));
        let entry = |parcel: &Arc<Parcel>| match noted.binary_search_by_key(&key(parcel), key) {
            Ok(place) if noted[place].author == parcel.author => Entry::Noted(place),
            _ => Entry::Whole(parcel.clone()),
        };
        let abridged = Abridged {
            round: block.round(),
            after: block.after(),
            presence: block.presence().to_vec(),
            skips: block.skips,
            chain: block.chain,
            set: *block.set.hash(),
            parcels: block
                .set
                .parcels()
                .iter()
                .map(entry)
                .zip(block.counted.iter().copied())
                .collect(),
            proof: block.proof.clone(),
        };
        postcard::to_io(&abridged, &mut *out).expect("blocks always encode into memory");
        out.extend(block.counted.iter().skip(abridged.parcels.len()).map(|&it| u8::from(it)));
    }

    /// The block that `abridge` wrote as exactly these bytes.
    pub fn restore(&self, bytes: &[u8]) -> Result<Block, DecodeError> {
        let Ok((abridged, verdicts)) = postcard::take_from_bytes::<Abridged>(bytes) else {
            return Err(DecodeError);
        };
        let parcel = |(entry, counted)| match entry {
            Entry::Noted(place) => Some((self.parcels().get(place)?.clone(), counted)),
            Entry::Whole(parcel) => Some((parcel, counted)),
        };
        let parcels: Option<(Vec<_>, Vec<_>)> = abridged.parcels.into_iter().map(parcel).collect();
        let (parcels, mut counted) = parcels.ok_or(DecodeError)?;
        counted.extend(verdicts.iter().map(|&it| it == 1));
        let set = ParcelSet::from(parcels);
        if *set.hash() != abridged.set {
            return Err(DecodeError);
        }
        let Abridged { round, after, presence, .. } = abridged;
        let mut block = Block::assemble(round, after, presence, Arc::new(set), counted);
        (block.skips, block.chain, block.proof) = (abridged.skips, abridged.chain, abridged.proof);
        Ok(block)
    }
}
