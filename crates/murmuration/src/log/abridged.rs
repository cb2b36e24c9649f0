//! Writes a block without the parcels that a note of its round has already put on the disk.
//!
//! A seat syncs a round's parcels before it votes for them, and nearly all of them are then sealed.
//! Writing them again in the block would double what a player's disk has to take.

use std::sync::Arc;

use murmuration_core::{Block, Note, Parcel};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Abridged {
    /// The block with none of its parcels.
    bare: Block,
    /// A hash of the parcels, which shows whether the right note was used to restore them.
    hash: [u8; 32],
    /// Each parcel, and whether it counted.
    parcels: Vec<(Entry, bool)>,
}

#[derive(Serialize, Deserialize)]
enum Entry {
    /// The parcel at this place in the note.
    Noted(usize),
    Whole(Arc<Parcel>),
}

fn hash(block: &Block) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    block.parcels().for_each(|(parcel, _)| _ = hasher.update(&parcel.hash));
    hasher.finalize().into()
}

/// Appends bytes from which [`restore`] can make the block again, given the same note.
pub fn abridge(block: &Block, note: &Note, out: &mut Vec<u8>) {
    let (noted, key) = (note.parcels(), |parcel: &Arc<Parcel>| (parcel.header.name, parcel.hash));
    let entry = |parcel: &Arc<Parcel>| match noted.binary_search_by_key(&key(parcel), key) {
        Ok(place) if noted[place].author == parcel.author => Entry::Noted(place),
        _ => Entry::Whole(parcel.clone()),
    };
    let parcels = block.parcels().map(|(parcel, counted)| (entry(parcel), counted)).collect();
    let abridged = Abridged { bare: block.with_parcels([]), hash: hash(block), parcels };
    postcard::to_io(&abridged, out).expect("blocks always encode into memory");
}

/// Returns the block that [`abridge`] wrote as exactly these bytes, with this note.
pub fn restore(bytes: &[u8], note: &Note) -> Option<Block> {
    let Ok((abridged, [])) = postcard::take_from_bytes::<Abridged>(bytes) else { return None };
    let parcel = |(entry, counted)| match entry {
        Entry::Noted(place) => Some((note.parcels().get(place)?.clone(), counted)),
        Entry::Whole(parcel) => Some((parcel, counted)),
    };
    let parcels: Vec<_> = abridged.parcels.into_iter().map(parcel).collect::<Option<_>>()?;
    Some(abridged.bare.with_parcels(parcels)).filter(|block| hash(block) == abridged.hash)
}
