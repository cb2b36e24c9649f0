//! Which set to try next, when an attempt at the vote ends with nobody bound to any.
//!
//! Any set is safe then, but the next attempt succeeds only if most voters pick the same. They
//! cannot settle each disputed parcel among themselves: cheaters can make a hundred a round. So a
//! lot that all peers draw alike picks a few voters for each attempt, and each *suggests* the set
//! that it has. A suggestion spreads like any parcel. A voter takes the first of them by lot, unless
//! it does not come in time or leaves out a parcel that was plainly punctual.
//!
//! Nothing rests on those voters. A silent or lying one costs a wait or one more attempt.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::chain::change::Slot;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{
    Header, Item, MAX_PARTS, Parcel, ParcelId, ParcelSet, SUGGESTION_INDEX, attempt_of,
};
use crate::gossip::pool::Pool;
use crate::net::Net;
use crate::types::codec::{pack, prefix, unpack};
use crate::types::{Hash, Identity, Round, Time};
use crate::vote::Digest;

/// As many entries as always fit one parcel.
const ENTRIES_PER_PART: usize = 200;
/// The last attempt that has suggestions. Later ones make do with the vote's coin.
const LAST_ATTEMPT: usize = (256 - SUGGESTION_INDEX as usize) / MAX_PARTS;
/// With a fifth of the voters hostile, dead or behind, none is any good in one attempt of 600.
const SUGGESTERS: usize = 4;
/// Enough draws to find that many who are not muted.
const MAX_DRAWS: usize = 16;
/// From this attempt on a voter takes a suggestion whatever it leaves out. Such a parcel has been
/// in dispute twice, or else three liars were drawn in a row.
const UNCRITICAL_ATTEMPT: usize = 3;
/// The share of the punctual publishers that it may leave out while bars are still spreading.
const EXCUSED_SHARE: f64 = 1.0 / 3.0;
/// How many parcels a peer fetches on the word of one suggestion. A liar's may not exist.
const MAX_FETCHED: usize = 32;

/// The contents of one parcel of a suggestion.
#[derive(Serialize, Deserialize)]
struct Part {
    digest: Digest,
    parts: u8,
    /// Each parcel's name, and a byte of its hash that is salted with the digest.
    entries: Vec<(ParcelId, u8)>,
}

/// One peer's view of the suggestions for its next attempt.
#[derive(Default)]
pub(crate) struct Tiebreak {
    attempt: usize,
    /// In the order of the lot.
    suggestions: Vec<Suggestion>,
    /// When it first had one in full, and when it began to need one.
    first_ready: Option<Time>,
    needed_since: Option<Time>,
    /// The size of the pool at the last look.
    looked_at: usize,
}

struct Suggestion {
    author: Slot,
    /// Its digest and entries, once all its parts are here.
    list: Option<(Digest, Vec<(ParcelId, u8)>)>,
    /// The set, once all its parcels are here too. Nothing if it turned out to be false.
    set: Option<Option<Arc<ParcelSet>>>,
}

fn name_of(slot: Slot, attempt: usize, part: usize) -> ParcelId {
    ParcelId { slot, index: SUGGESTION_INDEX + ((attempt - 1) * MAX_PARTS + part) as u8 }
}

/// Who may suggest a set for an attempt at an open round, in order.
pub(crate) fn suggesters(ledger: &Ledger, round: Round, attempt: usize) -> Vec<Slot> {
    let Some(terms) = ledger.terms(round).filter(|_| attempt <= LAST_ATTEMPT) else {
        return Vec::new();
    };
    let lot = blake3::keyed_hash(&terms.salt, &pack(&("tiebreak", round, attempt)));
    let mut drawn = Vec::new();
    for slot in
        ledger.roster.draw(u64::from_le_bytes(prefix(lot.as_bytes())), round).take(MAX_DRAWS)
    {
        if !drawn.contains(&slot) && !ledger.mutes.covers(slot, round) {
            drawn.push(slot);
        }
        if drawn.len() == SUGGESTERS {
            break;
        }
    }
    drawn
}

fn version_salt(digest: Digest) -> u32 {
    u32::from_le_bytes(digest.0.as_chunks().0[0])
}

impl Tiebreak {
    pub fn new(ledger: &Ledger, round: Round, attempt: usize) -> Self {
        let unheard = |author| Suggestion { author, list: None, set: None };
        let suggestions = suggesters(ledger, round, attempt).into_iter().map(unheard).collect();
        Self { attempt, suggestions, ..Self::default() }
    }

    /// The attempt that it is for, or zero if no tie needs breaking.
    pub fn attempt(&self) -> usize {
        self.attempt
    }

    pub fn has_drawn(&self, slot: Slot) -> bool {
        self.suggestions.iter().any(|suggestion| suggestion.author == slot)
    }

    /// The first suggestion that it has in full and that slights nobody.
    pub fn first_fair(&self, pool: &Pool, unsettled: bool) -> Option<Arc<ParcelSet>> {
        self.sets().find(|set| self.is_fair(set, pool, unsettled))
    }

    fn sets(&self) -> impl Iterator<Item = Arc<ParcelSet>> {
        self.suggestions.iter().filter_map(|suggestion| suggestion.set.clone().flatten())
    }

    /// Peers are `unsettled` while they may differ on who is barred.
    fn is_fair(&self, set: &ParcelSet, pool: &Pool, unsettled: bool) -> bool {
        let excused = if unsettled { EXCUSED_SHARE } else { 0.0 };
        self.attempt >= UNCRITICAL_ATTEMPT || pool.slighted_share(set) <= excused
    }

    /// Signs a suggestion of `set`, which is no parcels at all if the set is too large.
    pub fn sign(
        &self,
        ledger: &Ledger,
        identity: &Identity,
        (round, slot): (Round, Slot),
        (digest, set): (Digest, &ParcelSet),
    ) -> Vec<Arc<Parcel>> {
        let entries = set.entries(version_salt(digest));
        let parts = entries.len().div_ceil(ENTRIES_PER_PART).max(1);
        let mut runs = entries.chunks(ENTRIES_PER_PART);
        let sign = |part| {
            let entries = runs.next().unwrap_or_default().to_vec();
            let mut items = Vec::new();
            Item::Piece(&pack(&Part { digest, parts: parts as u8, entries })).write(&mut items);
            let name = name_of(slot, self.attempt, part);
            let header = Header { round, name, sequence: 0, fraction: 0 };
            Arc::new(Parcel::sign(&ledger.world, identity, header, &items))
        };
        (0..parts).filter(|_| parts <= MAX_PARTS).map(sign).collect()
    }

    /// Reads the suggestions that have come, and fetches what they name.
    pub fn look(&mut self, net: &mut Net, pool: &mut Pool, digest_salt: &Hash) {
        if std::mem::replace(&mut self.looked_at, pool.count()) == pool.count() {
            return;
        }
        for suggestion in self.suggestions.iter_mut().filter(|it| it.set.is_none()) {
            let is_new = suggestion.list.is_none();
            if is_new {
                suggestion.list = read(pool, suggestion.author, self.attempt);
            }
            let Some((digest, entries)) = &suggestion.list else { continue };
            let salt = version_salt(*digest);
            if let Some(set) = pool.gather(entries, salt) {
                suggestion.set = Some((set.digest(digest_salt) == *digest).then(|| Arc::new(set)));
                self.first_ready.get_or_insert(net.now);
            } else if is_new {
                let mut holders =
                    pool.holders(name_of(suggestion.author, self.attempt, 0)).to_vec();
                holders.retain(|&id| net.get(id).is_some());
                let most = if holders.is_empty() { 0 } else { MAX_FETCHED };
                for name in Vec::from_iter(pool.lacking(entries, salt).take(most)) {
                    pool.need(net, name, &holders);
                }
            }
        }
    }

    /// The set to hold, or `None` to wait. A suggestion takes about `spread` to reach everyone.
    pub fn choose(
        &mut self,
        now: Time,
        pool: &Pool,
        spread: Duration,
        unsettled: bool,
    ) -> Option<Arc<ParcelSet>> {
        let needed_since = *self.needed_since.get_or_insert(now);
        let overdue = self.first_ready.is_some_and(|first| now.since(first) >= spread);
        let given_up = now.since(needed_since) >= spread * (2 + self.attempt as u32);
        for suggestion in &self.suggestions {
            match &suggestion.set {
                Some(Some(set)) if self.is_fair(set, pool, unsettled) => return Some(set.clone()),
                None if !given_up && (!overdue || suggestion.list.is_some()) => return None,
                _ => {}
            }
        }
        // If two slight someone, it is more likely this peer that is mistaken.
        let mut sets = self.sets();
        Some(
            sets.next().filter(|_| sets.next().is_some()).unwrap_or_else(|| pool.snapshot().into()),
        )
    }
}

/// The digest and entries of a suggestion, if all its parts are in the pool.
fn read(pool: &Pool, author: Slot, attempt: usize) -> Option<(Digest, Vec<(ParcelId, u8)>)> {
    let part = |index| {
        let parcel = pool.versions(name_of(author, attempt, index)).next()?;
        let Item::Piece(bytes) = parcel.items().next()? else { return None };
        unpack::<Part>(bytes).ok()
    };
    let Part { digest, parts, mut entries } = part(0)?;
    for index in 1..usize::from(parts).min(MAX_PARTS) {
        entries.extend(part(index)?.entries);
    }
    entries.iter().all(|&(name, _)| attempt_of(name).is_none()).then_some((digest, entries))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Contact, World};

    const ROUND: Round = Round(1);
    const SPREAD: Duration = Duration::from_millis(300);

    /// A voter that has one parcel from each of 12 members, of which the last came late.
    struct Voter {
        net: Net,
        ledger: Ledger,
        pool: Pool,
        tiebreak: Tiebreak,
    }

    fn identity(slot: Slot) -> Identity {
        Identity::from_secret([slot.0 as u8; 32])
    }

    impl Voter {
        fn new() -> Self {
            let (addr, slots) = (([127, 0, 0, 1], 1).into(), (0..12).map(Slot));
            let contact = |slot| Contact { id: identity(slot).id(), addr, relay: None };
            let founders = Vec::from_iter(slots.clone().map(contact));
            let ledger = Ledger::founded(&World::new(founders[0].id), &founders, &[0; 32]);
            let (mut net, mut pool) = (Net::new(Time(0), SPREAD, 0), Pool::new(ROUND, 1 << 20, 0));
            for slot in slots {
                let header = Header {
                    round: ROUND,
                    name: ParcelId { slot, index: 0 },
                    sequence: 0,
                    fraction: 0,
                };
                pool.closing = slot.0 == 11;
                pool.insert(
                    &mut net,
                    Parcel::sign(&ledger.world, &identity(slot), header, &[]).into(),
                    None,
                );
            }
            Self { tiebreak: Tiebreak::new(&ledger, ROUND, 1), net, ledger, pool }
        }

        /// Hears the one drawn in this `place` suggest the first `count` parcels.
        fn on_suggestion(&mut self, place: usize, count: usize, false_digest: Option<Digest>) {
            let salt = self.ledger.terms(ROUND).unwrap().salt;
            let set = ParcelSet::from(self.pool.snapshot().parcels()[..count].to_vec());
            let slot = self.tiebreak.suggestions[place].author;
            let named = (false_digest.unwrap_or(set.digest(&salt)), &set);
            for parcel in self.tiebreak.sign(&self.ledger, &identity(slot), (ROUND, slot), named) {
                self.pool.insert(&mut self.net, parcel, None);
            }
            self.tiebreak.look(&mut self.net, &mut self.pool, &salt);
        }

        /// The size of the set that it would hold after this many spreads.
        fn choice(&mut self, spreads: u32, unsettled: bool) -> Option<usize> {
            let set =
                self.tiebreak.choose(Time(0) + SPREAD * spreads, &self.pool, SPREAD, unsettled);
            set.map(|set| set.parcels().len())
        }
    }

    #[test]
    fn a_voter_waits_a_while_for_the_first_by_lot() {
        let mut voter = Voter::new();
        voter.on_suggestion(1, 11, None);
        assert_eq!([0, 1].map(|spreads| voter.choice(spreads, false)), [None, Some(11)]);
        voter.on_suggestion(0, 12, None);
        assert_eq!(voter.choice(1, false), Some(12));
    }

    #[test]
    fn with_no_suggestion_it_holds_what_it_has_in_the_end() {
        let mut voter = Voter::new();
        assert_eq!([0, 2, 3].map(|spreads| voter.choice(spreads, false)), [None, None, Some(12)]);
    }

    #[test]
    fn a_censor_and_a_false_digest_are_passed_over() {
        let mut voter = Voter::new();
        voter.on_suggestion(0, 10, None);
        voter.on_suggestion(1, 12, Some(Digest([7; 16])));
        voter.on_suggestion(2, 11, None);
        assert_eq!(voter.choice(0, false), Some(11));
    }

    #[test]
    fn while_bars_spread_a_few_may_be_left_out_but_not_many() {
        let mut voter = Voter::new();
        voter.on_suggestion(0, 7, None);
        voter.on_suggestion(1, 10, None);
        assert_eq!(voter.choice(0, true), Some(10));
    }
}
