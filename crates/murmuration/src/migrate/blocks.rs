//! The blocks of the old logs, as today's. They keep their events, with the same IDs, and lose their proofs.

use bytes::Bytes;
use murmuration_chain::block::Block;
use murmuration_chain::parcel::{Item, Parcel};
use murmuration_chain::types::codec::{Reader, put_number};
use murmuration_chain::types::{Hash, Malformed, PeerId, Position, Round};
use serde::Deserialize;

const SIGNATURE_BYTES: usize = 64;
const OWNERS_SLOT: u32 = u32::MAX;
/// So much of an event always fits a parcel.
const PIECE_BYTES: usize = 1000;

type OldParcel<'a> = (PeerId, &'a [u8]);

/// What a seat has said in one attempt, in format 3. A stance is a digest or nothing, and is written like a `Result`.
type Ballot = (Option<[u8; 16]>, Option<Result<[u8; 16], ()>>, bool, Option<Result<[u8; 16], ()>>);
/// A seat's attempt, prevote and lock, in formats 5 and 6.
type Voter = (u32, Option<Hash>, Option<(u32, Hash)>);

#[derive(Deserialize)]
enum Entry<'a> {
    /// The parcel at this place in the note's first set.
    Noted(usize),
    Whole(#[serde(borrow)] OldParcel<'a>),
}

fn take<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(input).ok()?;
    *input = rest;
    Some(value)
}

/// A block of today, and the old one's only parcel if that is the owner's recovery.
pub(super) type Read<'a> = (Block, Option<&'a [u8]>);

/// The block in a whole record.
pub(super) fn whole(format: u32, record: &[u8]) -> Option<Read<'_>> {
    read(format, record.get(1..)?, |input| {
        let (parcels, counted): (Vec<OldParcel>, Vec<bool>) = take(input)?;
        Some(parcels.into_iter().zip(counted).collect())
    })
}

/// The block that leaves out the parcels of this `note`.
pub(super) fn abridged<'a>(format: u32, block: &'a [u8], mut note: &'a [u8]) -> Option<Read<'a>> {
    take::<(u8, u8, Round)>(&mut note)?;
    match format {
        3 => drop(take::<(Vec<Ballot>, Ballot)>(&mut note)?),
        _ => drop(take::<Voter>(&mut note)?),
    }
    let sets: Vec<Vec<OldParcel>> = take(&mut note)?;
    let parcel = |(entry, counted)| match entry {
        Entry::Noted(place) => Some((*sets.first()?.get(place)?, counted)),
        Entry::Whole(parcel) => Some((parcel, counted)),
    };
    read(format, block, |input| take::<(Hash, Vec<_>)>(input)?.1.into_iter().map(parcel).collect())
}

/// `parcels` reads what follows the chain: each parcel, and whether it counted.
fn read<'a>(
    format: u32,
    mut input: &'a [u8],
    parcels: impl FnOnce(&mut &'a [u8]) -> Option<Vec<(OldParcel<'a>, bool)>>,
) -> Option<Read<'a>> {
    let (round, after): (Round, Position) = take(&mut input)?;
    let (presence, skips) = if format >= 6 { take(&mut input)? } else { Default::default() };
    let (chain, mut repacked) = (take(&mut input)?, Vec::new());
    let parcels = parcels(&mut input)?;
    let recovery = parcels.first().map(|&((_, it), _)| it).filter(|&(mut it)| {
        take::<(Round, u32)>(&mut it).is_some_and(|(_, slot)| slot == OWNERS_SLOT)
    });
    for (parcel, _) in parcels.into_iter().filter(|&(_, counted)| counted) {
        repack(format, parcel, &mut repacked).ok()?;
    }
    let counted = vec![true; repacked.len()];
    let set = Vec::from_iter(repacked.into_iter().map(Into::into));
    let mut block =
        Block::assemble(round, after, presence, std::sync::Arc::new(set.into()), counted);
    (block.chain, block.skips) = (chain, skips);
    Some((block, recovery))
}

/// Adds parcels of today with an old one's events. Short events are now padded, so they may take several.
fn repack(
    format: u32,
    (author, old): OldParcel,
    parcels: &mut Vec<Parcel>,
) -> Result<(), Malformed> {
    let mut input = Reader(&old[..old.len().checked_sub(SIGNATURE_BYTES).ok_or(Malformed)?]);
    let (round, slot): (u64, u64) = (input.number()?, input.number()?);
    let _index: u32 = if format == 3 { input.byte()?.into() } else { input.number()? };
    let (sequence_and_fraction, mut items) = (input.take(3)?, Vec::new());
    while !input.0.is_empty() {
        let head: usize = input.number()?;
        let (payload, kind) = (input.take(head >> 2)?, head & 3);
        let key = if kind == 1 { Some(u64::from_le_bytes(input.array()?)) } else { None };
        if kind == 0 && format >= 6 {
            input.take(8usize.saturating_sub(payload.len()))?;
        }
        let (piece, last) = payload.split_at(payload.len().saturating_sub(PIECE_BYTES));
        if kind != 3 {
            items.extend((!piece.is_empty()).then_some(Item::Piece(piece)));
            items.push(if kind == 2 { Item::Piece(last) } else { Item::Event(last, key) });
        }
    }
    let mut contents = Vec::<Vec<u8>>::new();
    for item in items {
        let mut bytes = Vec::new();
        item.write(&mut bytes);
        match contents.last_mut().filter(|it| it.len() + bytes.len() <= PIECE_BYTES) {
            Some(last) => last.extend(bytes),
            None => contents.push(bytes),
        }
    }
    for items in contents {
        // Its place in the block serves as its index, and keeps a publisher's parcels in their order.
        let mut header = Vec::new();
        [round, slot, parcels.len() as u64].into_iter().for_each(|it| put_number(&mut header, it));
        let bytes = [&header, sequence_and_fraction, &items, &[0; SIGNATURE_BYTES]].concat();
        parcels.push(Parcel::parse(author, Bytes::from(bytes))?);
    }
    Ok(())
}
