//! What a seat's hub has told it of one round.

use crate::chain::parcel::{MAX_LISTED, ParcelId, ParcelSet};
use crate::gossip::pool::Pool;
use crate::vote::Digest;
use crate::wire::DraftPart;

/// A draft does not say which version of a parcel it means, so a seat tries them. It hashes at most this many
/// entries in a round, which takes about a millisecond, and must otherwise ask for the set's list.
const MAX_TRIED_ENTRIES: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Drafted {
    /// The draft, with the names of all the parts that have come.
    parts: Option<DraftPart>,
    /// The hub had nothing to draft.
    pub is_empty: bool,
    /// How many choices of versions the pool had when they were last tried, and how many entries all tries have hashed.
    choices: usize,
    tried_entries: usize,
}

impl Drafted {
    pub fn add(&mut self, part: DraftPart) {
        let draft = self.parts.get_or_insert(DraftPart { names: Vec::new(), ..part });
        if draft.digest == part.digest && draft.names.len() + part.names.len() <= MAX_LISTED {
            draft.names.extend(part.names);
            draft.names.sort_unstable();
            draft.names.dedup();
        }
    }

    pub fn digest(&self) -> Option<Digest> {
        self.parts.as_ref().map(|it| it.digest)
    }

    pub fn names(&self) -> &[ParcelId] {
        self.parts.as_ref().map_or(&[], |it| &it.names)
    }

    pub fn lists(&self, name: ParcelId) -> bool {
        self.names().binary_search(&name).is_ok()
    }

    /// The drafted set, if the pool has it.
    pub fn gather(&mut self, pool: &Pool) -> Option<ParcelSet> {
        let DraftPart { digest, count, names, .. } = self.parts.as_ref()?;
        let times = |all: usize, &name| {
            Some(all.saturating_mul(pool.versions(name).count())).filter(|&it| it > 0)
        };
        let choices = names.iter().try_fold(1, times)?;
        if names.len() != usize::from(*count)
            || std::mem::replace(&mut self.choices, choices) == choices
        {
            return None;
        }
        // Each digit of the number picks one name's version.
        let set_of = |mut number: usize| {
            self.tried_entries += names.len();
            let pick = |&name| {
                let versions = pool.versions(name).count();
                let digit = number % versions;
                number /= versions;
                pool.versions(name).nth(digit).cloned()
            };
            (self.tried_entries <= MAX_TRIED_ENTRIES)
                .then(|| ParcelSet::from(Vec::from_iter(names.iter().filter_map(pick))))
        };
        (0..choices).map_while(set_of).find(|set| set.digest() == *digest)
    }
}
