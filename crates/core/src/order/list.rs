//! The list of a set's parcels, by which one peer describes the set to another in three bytes a
//! parcel.
//!
//! An entry is a parcel's name and one salted byte of its hash, which tells apart the versions that
//! a cheating publisher may have signed. A list can be checked only by assembling its set and
//! comparing the digest. Drafts, suggestions and the answers to [repair](super::repair) requests
//! are all lists.

use crate::chain::{ParcelId, ParcelSet};
use crate::order::pool::{MAX_PARCELS, Pool};
use crate::types::{Round, prefix};
use crate::vote::Digest;
use crate::wire::ListPart;

/// This many entries always fit in one datagram.
const ENTRIES_PER_PART: usize = 180;
/// The most parcels in a set that seats vote for. The list of such a set fits in one suggestion.
pub(crate) const MAX_LISTED: usize = 5000;

/// A parcel's name, and one salted byte of its hash, which tells apart two parcels that were signed
/// under that name.
pub(crate) type Entry = (ParcelId, u8);

pub(crate) struct List {
    pub digest: Digest,
    salt: u32,
    parts: Vec<Option<Vec<Entry>>>,
}

/// The salt for the hash bytes in the list of a draft or a suggestion. It comes from the set's
/// digest, because no requester has chosen one.
pub(crate) fn salt_of(digest: Digest) -> u32 {
    u32::from_le_bytes(prefix(&digest.0))
}

/// Cuts a list into parts that each fit a datagram.
pub(crate) fn parts(round: Round, digest: Digest, salt: u32, entries: &[Entry]) -> Vec<ListPart> {
    let parts = entries.len().div_ceil(ENTRIES_PER_PART) as u8;
    let part =
        |(it, part): (&[_], _)| ListPart { round, digest, salt, part, parts, entries: it.into() };
    entries.chunks(ENTRIES_PER_PART).zip(0..parts).map(part).collect()
}

impl List {
    /// Makes a complete list, whose salt is derived from its digest.
    pub fn new(digest: Digest, entries: Vec<Entry>) -> Self {
        Self { digest, salt: salt_of(digest), parts: vec![Some(entries)] }
    }

    /// Adds a received part to a list. The first part to arrive fixes the digest and the salt, and
    /// parts that disagree with it are ignored.
    pub fn add(list: &mut Option<Self>, received: ListPart) {
        let ListPart { digest, salt, part, parts, entries, .. } = received;
        if usize::from(parts) <= (2 * MAX_PARCELS).div_ceil(ENTRIES_PER_PART) && part < parts {
            let list = list.get_or_insert(Self { digest, salt, parts: vec![None; parts.into()] });
            if (list.digest, list.salt, list.parts.len()) == (digest, salt, parts.into()) {
                list.parts[usize::from(part)].get_or_insert(entries);
            }
        }
    }

    pub fn is_whole(&self) -> bool {
        self.parts.iter().all(Option::is_some)
    }

    /// The parcel names in the parts that have arrived.
    pub fn names(&self) -> impl Iterator<Item = ParcelId> + Clone {
        self.parts.iter().flatten().flatten().map(|&(name, _)| name)
    }

    /// Builds the listed set from the pool, or else returns the names that the pool lacks. If a
    /// complete list fails with no name lacking, the list is false.
    pub fn assemble(&self, pool: &Pool) -> Result<ParcelSet, Vec<ParcelId>> {
        let (mut parcels, mut lacking) = (Vec::new(), Vec::new());
        for &(name, version) in self.parts.iter().flatten().flatten() {
            match pool.versions(name).find(|parcel| parcel.version(self.salt) == version) {
                Some(parcel) => parcels.push(parcel.clone()),
                None => lacking.push(name),
            }
        }
        let set = lacking.is_empty().then(|| ParcelSet::from(parcels));
        set.filter(|set| set.digest() == self.digest).ok_or(lacking)
    }
}
