//! Which set to prevote in a later attempt: Tendermint's proposal.
//!
//! An attempt succeeds only if a quorum picks the same set, and seats cannot settle each disputed
//! parcel among themselves: cheaters can make a hundred a round. So a lot ranks a few seats for each
//! attempt, and each *suggests* a set: the latest with a certificate of prevotes, or else the one
//! that it has. A suggestion spreads like any parcel. A seat takes the first by rank, unless that
//! does not come in time, goes against its lock, or leaves out a parcel that was plainly punctual.
//!
//! Safety does not rest on suggesters. A silent or lying one costs a wait or one more attempt.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::chain::change::Slot;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::{
    Header, ITEM_ROOM, Item, MAX_LISTED, Parcel, ParcelId, ParcelSet, SUGGESTION_INDEX, Version,
};
use crate::chain::sum::Sum;
use crate::gossip::pool::Pool;
use crate::net::Net;
use crate::types::codec::{pack, prefix, unpack};
use crate::types::{Identity, Round, Time};
use crate::vote::{Attempt, Digest, Voter};

/// The most parcels in one suggestion, and the bytes of it that each carries.
const MAX_PARTS: u32 = 48;
const PART_BYTES: usize = ITEM_ROOM - 8;
const _: () = assert!(9 * (MAX_LISTED + 8) <= MAX_PARTS as usize * PART_BYTES);
/// With a fifth of the seats hostile, dead or behind, none is any good in one attempt of 600.
const SUGGESTERS: usize = 4;
/// From this attempt on the empty set is suggested, which nobody has to fetch. Publishers then stamp
/// the round's events again.
const EMPTY_ATTEMPT: Attempt = 5;
/// Seats differ on a few punctual publishers, but not on over this share of them.
const MOST_SLIGHTED: f64 = 0.5;
/// How many parcels a peer asks for at a time on the word of one suggestion. A liar's may not exist.
const MAX_FETCHED: usize = 32;
/// How often it asks for parcels in vain before it gives that suggestion up.
const MAX_FRUITLESS: u8 = 3;
/// How many suggestions a peer keeps for a round: of one author, and in all. An author moves on only when a
/// quorum has, so its older ones are of no use. A seat takes none past eight attempts after its own.
const MAX_PER_AUTHOR: usize = 3;
const MAX_HEARD: usize = 10 * SUGGESTERS;

/// What a suggestion's parcels say.
#[derive(Serialize, Deserialize)]
enum Content {
    Certified(Arc<Sum>),
    /// A salt, and each parcel's name and its version under that.
    Listed(Digest, u32, Vec<(ParcelId, Version)>),
}

/// A set to prevote.
#[derive(Clone)]
pub(crate) enum Choice {
    /// The one that this certificate of prevotes is for.
    Certified(Arc<Sum>),
    Set(Arc<ParcelSet>),
}

enum State {
    /// Some of its parts have yet to come.
    Partial,
    /// Some parcels that it lists have. It holds how many at the last request, and how many requests
    /// brought none.
    Fetching((Digest, u32), Vec<(ParcelId, Version)>, usize, u8),
    Whole(Choice),
    False,
    /// Its author has signed two versions.
    TwoFaced,
}

struct Suggestion {
    attempt: Attempt,
    author: Slot,
    state: State,
    /// When it became whole, if it is.
    settled: Time,
}

/// The suggestions that a peer has heard for one round.
#[derive(Default)]
pub(crate) struct Suggestions {
    heard: Vec<Suggestion>,
    /// The size of the pool at the last look, and whether it was waiting for parcels that a vote needs.
    looked_at: (usize, bool),
    /// The last attempt whose old suggestions have been taken.
    entered: Attempt,
}

/// The attempt that a parcel is a suggestion for, if it is one.
pub(crate) fn attempt_of(name: ParcelId) -> Option<Attempt> {
    Some(name.index.checked_sub(SUGGESTION_INDEX)? / MAX_PARTS + 1)
}

fn name_of(slot: Slot, attempt: Attempt, part: u32) -> ParcelId {
    let first = (attempt - 1).saturating_mul(MAX_PARTS).saturating_add(SUGGESTION_INDEX);
    ParcelId { slot, index: first.saturating_add(part) }
}

/// Who may suggest a set for an attempt at an open round, by rank.
pub(crate) fn suggesters(ledger: &Ledger, round: Round, attempt: Attempt) -> Vec<Slot> {
    let term = ledger.term(round);
    let mut lot =
        blake3::Hasher::new().update(&pack(&(term.anchor, round, attempt))).finalize_xof();
    let (slots, mut drawn) = (term.council.slots(), Vec::new());
    while drawn.len() < SUGGESTERS.min(slots.len()) {
        let mut number = [0; 4];
        lot.fill(&mut number);
        let slot = slots[u32::from_le_bytes(number) as usize % slots.len()];
        drawn.extend((!drawn.contains(&slot)).then_some(slot));
    }
    drawn
}

/// Whether an honest seat's set can have these names: each once and in order, and no suggestion's.
pub(crate) fn may_list(mut names: impl Iterator<Item = ParcelId> + Clone) -> bool {
    names.clone().is_sorted_by(|a, b| a < b) && !names.any(ParcelId::is_suggestion)
}

/// A salt that nobody else can foresee, and so grind two versions for. It is the same in every run.
fn version_salt(identity: &Identity, digest: Digest) -> u32 {
    let secret = pack(&identity.sign(&pack(&("salt", digest))));
    u32::from_le_bytes(prefix(blake3::hash(&secret).as_bytes()))
}

/// Signs the parcels that suggest `choice`.
pub(crate) fn sign(
    ledger: &Ledger,
    identity: &Identity,
    (round, attempt, slot): (Round, Attempt, Slot),
    choice: &Choice,
) -> Vec<Arc<Parcel>> {
    let bytes = pack(&match choice {
        Choice::Certified(certificate) => Content::Certified(certificate.clone()),
        Choice::Set(set) => {
            let salt = version_salt(identity, set.digest());
            Content::Listed(set.digest(), salt, set.entries(salt))
        }
    });
    let parts = bytes.len().div_ceil(PART_BYTES) as u8;
    let sign = |(piece, part): (&[u8], u32)| {
        let mut items = Vec::new();
        Item::Piece(&[&[parts], piece].concat()).write(&mut items);
        let header = Header { round, name: name_of(slot, attempt, part), sequence: 0, fraction: 0 };
        Arc::new(Parcel::sign(&ledger.generation(), identity, header, &items))
    };
    bytes.chunks(PART_BYTES).zip(0..MAX_PARTS).map(sign).collect()
}

/// The parcels of a suggestion that are in the pool, up to the first that is lacking.
pub(crate) fn parts(
    pool: &Pool,
    author: Slot,
    attempt: Attempt,
) -> impl Iterator<Item = &Arc<Parcel>> {
    (0..MAX_PARTS).map_while(move |part| pool.versions(name_of(author, attempt, part)).next())
}

/// What a suggestion says: nothing while a part is lacking, and `Some(None)` if it is malformed.
fn read(pool: &Pool, author: Slot, attempt: Attempt) -> Option<Option<Content>> {
    let pieces = parts(pool, author, attempt).map_while(|parcel| match parcel.items().next()? {
        Item::Piece(bytes) => bytes.split_first(),
        _ => None,
    });
    let (counts, pieces): (Vec<u8>, Vec<&[u8]>) = pieces.unzip();
    Some(unpack(&pieces.get(..usize::from(*counts.first()?))?.concat()).ok())
}

/// Leaves the busiest publishers' last parcels out of a set, until its events take no more than `room` bytes.
fn cut_to(set: ParcelSet, room: u64) -> ParcelSet {
    let (mut parcels, mut bytes) = (set.parcels().to_vec(), 0);
    parcels.sort_by_key(|it| (it.header.name.index, it.bytes.len()));
    parcels.retain(|it| {
        bytes += it.bytes.len() as u64;
        bytes <= room || !it.header.name.is_ordinary()
    });
    parcels.into()
}

impl Suggestions {
    /// The latest attempt that it has heard a suggestion for.
    pub fn latest(&self) -> Attempt {
        self.heard.iter().map(|suggestion| suggestion.attempt).max().unwrap_or(0)
    }

    /// Notes a parcel that is new in the pool, and drops a suggestion if there are then too many. A seat
    /// gives its `own` attempt.
    pub fn on_parcel(&mut self, pool: &mut Pool, name: ParcelId, own: Option<Attempt>) {
        let Some(attempt) = attempt_of(name).filter(|&it| self.state(it, name.slot).is_none())
        else {
            return;
        };
        self.heard.push(Suggestion {
            attempt,
            author: name.slot,
            state: State::Partial,
            settled: Time(0),
        });
        let places = self.heard.iter().enumerate();
        let its = places.clone().filter(|(_, it)| it.author == name.slot);
        let surplus = if its.clone().count() > MAX_PER_AUTHOR {
            its.min_by_key(|(_, it)| it.attempt)
        } else {
            let mut past = places.filter(|(_, it)| own.is_none_or(|own| it.attempt < own));
            past.next().filter(|_| self.heard.len() > MAX_HEARD)
        };
        if let Some((place, _)) = surplus {
            let Suggestion { attempt, author, .. } = self.heard.remove(place);
            (0..MAX_PARTS).for_each(|part| pool.forget(name_of(author, attempt, part)));
        }
    }

    /// Notes a second version of a parcel. A suggestion that has two would divide the seats, so it is
    /// passed over. Returns whether that is news.
    pub fn on_equivocation(&mut self, name: ParcelId) -> bool {
        let is_it =
            |it: &&mut Suggestion| (Some(it.attempt), it.author) == (attempt_of(name), name.slot);
        let state = self.heard.iter_mut().find(is_it).map(|it| &mut it.state);
        state.is_some_and(|it| !matches!(std::mem::replace(it, State::TwoFaced), State::TwoFaced))
    }

    /// The parcels of the suggestions for an attempt that have been whole for over a `spread`, once for each attempt.
    pub fn take_old(
        &mut self,
        attempt: Attempt,
        pool: &Pool,
        (now, spread): (Time, Duration),
    ) -> Vec<Arc<Parcel>> {
        if std::mem::replace(&mut self.entered, attempt) == attempt {
            return Vec::new();
        }
        let whole = self.heard.iter().filter(|it| matches!(it.state, State::Whole(_)));
        let old = whole.filter(|it| it.attempt == attempt && now.since(it.settled) > spread);
        old.flat_map(|it| parts(pool, it.author, attempt)).cloned().collect()
    }

    fn state(&self, attempt: Attempt, author: Slot) -> Option<&State> {
        let found = self.heard.iter().find(|it| (it.attempt, it.author) == (attempt, author));
        found.map(|suggestion| &suggestion.state)
    }

    /// Reads the suggestions that have come, and fetches what they list. Every peer does, so that
    /// those parcels follow the suggestion on its way. Returns the suggestions that are now whole.
    pub fn look(
        &mut self,
        net: &mut Net,
        pool: &mut Pool,
        mut is_certificate: impl FnMut(&Sum) -> bool,
    ) -> Vec<Choice> {
        let (mut whole, now) = (Vec::new(), (pool.count(), pool.awaits_needed()));
        if std::mem::replace(&mut self.looked_at, now) == now {
            return whole;
        }
        for Suggestion { attempt, author, state, settled } in &mut self.heard {
            if !matches!(state, State::Whole(_)) {
                *settled = net.now;
            }
            if let State::Partial = state {
                *state = match read(pool, *author, *attempt) {
                    None => continue,
                    Some(Some(Content::Certified(it))) if is_certificate(&it) => {
                        whole.push(Choice::Certified(it.clone()));
                        State::Whole(Choice::Certified(it))
                    }
                    Some(Some(Content::Listed(digest, salt, entries)))
                        if may_list(entries.iter().map(|&(name, _)| name)) =>
                    {
                        State::Fetching((digest, salt), entries, usize::MAX, 0)
                    }
                    Some(_) => State::False,
                };
            }
            let State::Fetching((digest, salt), entries, lacked, fruitless) = state else {
                continue;
            };
            let salt = *salt;
            if let Some(set) = pool.gather(entries, salt) {
                let choice = (set.digest() == *digest).then(|| Choice::Set(Arc::new(set)));
                whole.extend(choice.clone());
                *state = choice.map_or(State::False, State::Whole);
            } else if (*lacked == usize::MAX || !now.1) && *fruitless < MAX_FRUITLESS {
                let lacking = Vec::from_iter(pool.lacking(entries, salt));
                *fruitless += u8::from(std::mem::replace(lacked, lacking.len()) == lacking.len());
                let mut holders = pool.holders(name_of(*author, *attempt, 0)).to_vec();
                holders.retain(|&id| net.get(id).is_some());
                for &entry in lacking.iter().take(MAX_FETCHED).filter(|_| !holders.is_empty()) {
                    pool.need(net, entry, salt, &holders);
                }
            }
        }
        self.looked_at.1 = pool.awaits_needed();
        whole
    }

    /// What a suggester that knows no certificate should suggest. One that is late seconds another,
    /// or seats would differ on whether its own came in time. Its own set takes no more bytes than there is `room` for.
    pub fn worth_suggesting(
        &self,
        attempt: Attempt,
        pool: &Pool,
        (excused, room): (f64, u64),
    ) -> Arc<ParcelSet> {
        let mut heard = self.heard.iter().filter(|it| it.attempt == attempt);
        let seconded = heard.find_map(|it| match &it.state {
            State::Whole(Choice::Set(set)) if pool.slighted_share(set) <= excused => Some(set),
            _ => None,
        });
        let most = if attempt < EMPTY_ATTEMPT { MAX_LISTED } else { 0 };
        let own = || cut_to(pool.snapshot(), room).truncated(most);
        seconded.filter(|_| most > 0).cloned().unwrap_or_else(|| Arc::new(own()))
    }

    /// The suggestion to prevote: `None` to wait, and `Some(None)` if none will do. The seat has
    /// `waited` this long since suggestions were due, and one takes about `spread` to reach everyone.
    /// They `are_hasty` if they left while hubs gathered the timeouts, which takes over half of their way.
    pub fn choose(
        &mut self,
        (voter, ranked): (&Voter, &[Slot]),
        ((now, waited, spread), are_hasty): ((Time, Duration, Duration), bool),
        pool: &Pool,
        excused: f64,
    ) -> Option<Option<Choice>> {
        let attempt = voter.attempt();
        let is_whole =
            |it: &&Suggestion| it.attempt == attempt && matches!(it.state, State::Whole(_));
        let first_whole = self.heard.iter().filter(is_whole).map(|it| it.settled).min();
        // A liar can suggest before the others are due, and that must not cut the wait for them short.
        let since_due = waited + spread * u32::from(are_hasty) / 2;
        let lead = first_whole.map(|first| now.since(first).min(since_due));
        let overdue = lead >= Some(spread.saturating_mul(attempt.saturating_add(1)) / 2);
        // A suggestion's parcels take longer than it does. If none has come, all the suggesters may be dead.
        let halves = if self.heard.iter().any(|it| it.attempt == attempt) { 5 } else { 2 };
        let given_up = waited >= spread.saturating_mul(attempt.saturating_add(halves)) / 2;
        let mut unfair = Vec::new();
        for &author in ranked {
            match self.state(attempt, author) {
                Some(State::Whole(choice @ Choice::Certified(it)))
                    if voter.accepts(
                        it.statement.digest_in(pool.round()),
                        Some(it.statement.attempt),
                    ) =>
                {
                    return Some(Some(choice.clone()));
                }
                Some(State::Whole(choice @ Choice::Set(set)))
                    if voter.accepts(set.digest(), None) =>
                {
                    let slighted = pool.slighted_share(set);
                    if slighted <= excused {
                        return Some(Some(choice.clone()));
                    }
                    unfair.push((slighted > MOST_SLIGHTED, choice));
                }
                Some(State::Fetching(.., fruitless)) if !given_up && *fruitless < MAX_FRUITLESS => {
                    return None;
                }
                Some(State::Partial) | None if !given_up && !overdue => return None,
                _ => {}
            }
        }
        // If two slight someone, it is more likely this peer that is mistaken. One that slights most publishers comes
        // last, since they would all stamp again at once.
        let first = unfair.iter().min_by_key(|it| it.0).filter(|_| unfair.len() > 1);
        Some(first.map(|it| it.1.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Contact, Scheme, World};

    const ROUND: Round = Round(1);
    const SPREAD: Duration = Duration::from_millis(300);

    /// A seat in attempt 1 that has one parcel from each of 12 members, of which the last came late.
    struct Chooser {
        net: Net,
        ledger: Ledger,
        pool: Pool,
        suggestions: Suggestions,
    }

    fn identity(slot: Slot) -> Identity {
        Identity::from_secret([slot.0 as u8; 32])
    }

    impl Chooser {
        fn new() -> Self {
            let (addr, slots) = (([127, 0, 0, 1], 1).into(), (0..12).map(Slot));
            let founder = |it: Identity| {
                let key = Scheme::Bls.key(it.vote_secret().unwrap());
                (Contact { id: it.id(), addr, relay: None }, key)
            };
            let founders = Vec::from_iter(slots.clone().map(identity).map(founder));
            let ledger = Ledger::founded(&World::new(founders[0].0.id), &founders, &[0; 32]);
            let (mut net, mut pool) = (Net::new(Time(0), SPREAD, 0), Pool::new(ROUND, 1 << 20, 0));
            for slot in slots {
                let name = ParcelId { slot, index: 0 };
                let header = Header { round: ROUND, name, sequence: 0, fraction: 0 };
                let parcel = Parcel::sign(&ledger.generation(), &identity(slot), header, &[]);
                pool.closing = slot.0 == 11;
                pool.insert(&mut net, parcel.into(), None);
            }
            Self { net, ledger, pool, suggestions: Suggestions::default() }
        }

        /// Hears the suggester of this `rank` list the first `count` parcels.
        fn hear(&mut self, rank: usize, count: usize, false_digest: Option<Digest>) {
            let set = ParcelSet::from(self.pool.snapshot().parcels()[..count].to_vec());
            let digest = false_digest.unwrap_or(set.digest());
            let content = pack(&Content::Listed(digest, 7, set.entries(7)));
            let mut items = Vec::new();
            Item::Piece(&[&[1], &content[..]].concat()).write(&mut items);
            let slot = suggesters(&self.ledger, ROUND, 1)[rank];
            let name = name_of(slot, 1, 0);
            let header = Header { round: ROUND, name, sequence: 0, fraction: 0 };
            let parcel = Parcel::sign(&self.ledger.generation(), &identity(slot), header, &items);
            self.pool.insert(&mut self.net, parcel.into(), None);
            self.suggestions.on_parcel(&mut self.pool, name, Some(1));
            self.suggestions.look(&mut self.net, &mut self.pool, |_| false);
        }

        /// The size of the set that it would prevote after this many spreads.
        fn choice(&mut self, spreads: u32, excused: f64) -> Option<usize> {
            let (mut voter, ranked) = (Voter::default(), suggesters(&self.ledger, ROUND, 1));
            voter.on_timeouts(0);
            let times = (Time(0) + SPREAD * spreads, SPREAD * spreads, SPREAD);
            Some(
                match self.suggestions.choose(
                    (&voter, &ranked),
                    (times, false),
                    &self.pool,
                    excused,
                )? {
                    Some(Choice::Set(set)) => set.parcels().len(),
                    Some(Choice::Certified(_)) => unreachable!("none was suggested"),
                    None => self.pool.snapshot().parcels().len(),
                },
            )
        }
    }

    #[test]
    fn a_seat_waits_a_while_for_the_first_by_lot() {
        let mut seat = Chooser::new();
        seat.hear(1, 11, None);
        assert_eq!([0, 1].map(|spreads| seat.choice(spreads, 0.0)), [None, Some(11)]);
        seat.hear(0, 12, None);
        assert_eq!(seat.choice(1, 0.0), Some(12));
    }

    /// A follower sees no timeouts, so suggesters can lead it on through any number of attempts.
    #[test]
    fn a_peer_keeps_only_so_many_suggestions_however_many_attempts_there_are() {
        for (authors, most) in [(1, MAX_PER_AUTHOR), (100, MAX_HEARD)] {
            let Chooser { mut net, mut pool, mut suggestions, .. } = Chooser::new();
            for (attempt, part) in (1..2000).flat_map(|it| [(it, 0), (it, 47)]) {
                let name = name_of(Slot(attempt % authors), attempt, part);
                let header = Header { round: ROUND, name, sequence: 0, fraction: 0 };
                let parcel = Parcel::sign(&[0; 32], &identity(Slot(0)), header, &[]);
                pool.insert(&mut net, parcel.into(), None);
                suggestions.on_parcel(&mut pool, name, None);
            }
            assert_eq!((suggestions.heard.len(), pool.parcels().count()), (most, 12 + 2 * most));
        }
    }

    #[test]
    fn with_no_suggestion_it_prevotes_what_it_has_in_the_end() {
        let mut seat = Chooser::new();
        assert_eq!([0, 1, 2].map(|spreads| seat.choice(spreads, 0.0)), [None, None, Some(12)]);
    }

    #[test]
    fn a_censor_and_a_false_digest_are_passed_over() {
        let mut seat = Chooser::new();
        seat.hear(0, 10, None);
        seat.hear(1, 12, Some(Digest([7; 32])));
        seat.hear(2, 11, None);
        assert_eq!(seat.choice(0, 0.0), Some(11));
    }

    #[test]
    fn if_all_slight_someone_the_first_is_taken_that_keeps_most_publishers() {
        let mut seat = Chooser::new();
        [2, 9, 10, 10].into_iter().enumerate().for_each(|(rank, it)| seat.hear(rank, it, None));
        assert_eq!(seat.choice(0, 0.0), Some(9));
    }

    #[test]
    fn while_bars_spread_a_few_may_be_left_out_but_not_many() {
        let mut seat = Chooser::new();
        seat.hear(0, 7, None);
        seat.hear(1, 10, None);
        assert_eq!(seat.choice(0, 1.0 / 3.0), Some(10));
    }

    /// By chance one of twelve ranks first three times running in one round of 1,728.
    #[test]
    #[should_panic(expected = "the liar ranks first")]
    fn known_issue_whoever_publishes_last_in_a_term_can_grind_the_lot_for_suggesters() {
        let (mut ledger, liar) = (Chooser::new().ledger, Slot(0));
        (1..32).for_each(|_| drop(ledger.apply(Arc::default(), Scheme::Bls)));
        for sequence in 0..10_000 {
            let name = ParcelId { slot: liar, index: 0 };
            let header = Header { round: Round(32), name, sequence, fraction: 0 };
            let parcel = Parcel::sign(&ledger.generation(), &identity(liar), header, &[]);
            let mut tried = ledger.clone();
            tried.apply(Arc::new(vec![Arc::new(parcel)].into()), Scheme::Bls);
            tried.apply(Arc::default(), Scheme::Bls);
            let is_first = |attempt| suggesters(&tried, Round(65), attempt)[0] == liar;
            assert!(!(1..=3).all(is_first), "the liar ranks first in three attempts running");
        }
    }
}
