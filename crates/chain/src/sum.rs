//! Signed votes, and sums of them. A sum with a quorum of signers is a certificate.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::params::{MAX_SEATS, QUIET_BATCH};
use crate::parcel::ParcelSet;
use crate::types::codec::{Reader, pack, put_number};
use crate::types::{ChainHash, Date, Hash, MAX_DATAGRAM_BYTES, Malformed, Round, VoteSignature};
use crate::vote::{Attempt, Certified, Digest, Memory, Step};

/// Leaves room in a datagram for the statement, the signature and the frame.
const MAX_SIGNERS_BYTES: usize = MAX_DATAGRAM_BYTES - 128;

/// The memories by their codes in a list of signers. A code's third bit is kept apart, where older proofs have a zero.
const MEMORY_CODES: [Memory; 6] = {
    use Memory::*;
    [Sure, Restarted, Doubtful, Blank, Holding, Backing]
};

/// In a group's first byte, says that its gaps leave out the seats that hold the set. Older proofs have a zero there.
const SKIPS_HOLDERS: u8 = 1 << 6;

/// Names the history from which a council was drawn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Anchor {
    /// Its chain.
    pub chain: ChainHash,
    /// When the owner last recovered it. Honest seats sign two histories if the owner gives one up.
    pub recovered: Option<Date>,
}

/// How many rounds a vote speaks of, from one to a whole [batch](QUIET_BATCH).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Span(u8);

impl Span {
    /// A single round.
    pub const ONE: Self = Self(1);
    /// A whole batch.
    pub const BATCH: Self = Self(QUIET_BATCH as u8);

    /// So many rounds, if one vote can speak of them.
    pub fn of(rounds: usize) -> Option<Self> {
        (1..=QUIET_BATCH as usize).contains(&rounds).then_some(Self(rounds as u8))
    }
}

/// Signatures in stored logs cover this byte, where 0 is one round and 1 is a whole batch.
impl From<Span> for u8 {
    fn from(span: Span) -> u8 {
        match span {
            Span::ONE => 0,
            Span::BATCH => 1,
            Span(rounds) => rounds,
        }
    }
}

impl TryFrom<u8> for Span {
    type Error = Malformed;
    fn try_from(byte: u8) -> Result<Self, Malformed> {
        match byte {
            0 => Ok(Self::ONE),
            1 => Ok(Self::BATCH),
            _ => (byte < Self::BATCH.0).then_some(Self(byte)).ok_or(Malformed),
        }
    }
}

/// What a vote says. One for several rounds stands for a vote in each, and has no other meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Statement {
    /// The first round.
    pub round: Round,
    /// How many rounds. All but the last are empty.
    pub span: Span,
    /// The attempt.
    pub attempt: Attempt,
    /// The kind of vote.
    pub step: Step,
    /// The set of the last round; see [`Statement::digest_in`]. A timeout names the empty one.
    pub digest: Digest,
    /// That of the round's council, so that a vote counts in no other history.
    pub anchor: Anchor,
}

impl Statement {
    /// The rounds that it speaks of.
    pub fn rounds(&self) -> impl Iterator<Item = Round> + Clone + use<> {
        let first = self.round;
        (0..u64::from(self.span.0)).map(move |ahead| first + ahead)
    }

    /// The last of them.
    pub fn last_round(&self) -> Round {
        self.round + u64::from(self.span.0 - 1)
    }

    /// The set that it names for one of them.
    pub fn digest_in(&self, round: Round) -> Digest {
        if round == self.last_round() { self.digest } else { ParcelSet::EMPTY }
    }

    /// Whether it says that nothing happened in a whole batch. No event waits for such a vote.
    pub fn is_quiet(&self) -> bool {
        self.span == Span::BATCH && self.digest == ParcelSet::EMPTY
    }

    /// Whether an honest seat could sign it. A batch has one council, so several rounds must be of one.
    pub fn is_sound(&self) -> bool {
        let before = self.round.0.wrapping_sub(1) % QUIET_BATCH;
        let fits_batch = before + u64::from(self.span.0) <= QUIET_BATCH && self.attempt == 0;
        (self.digest == ParcelSet::EMPTY || self.step != Step::Timeout)
            && (self.span == Span::ONE || fits_batch)
            && (self.attempt == 0 || self.step != Step::Fast)
            && (self.span == Span::ONE || self.step != Step::Release)
    }

    /// Whether its signers will never back this set in one of its rounds.
    pub fn dissents_from(&self, round: Round, backed: Digest) -> bool {
        self.rounds().any(|its| its == round)
            && self.step.dissents(self.attempt, self.digest_in(round), backed)
    }

    /// The bytes that a seat with this memory signs.
    #[doc(hidden)]
    pub fn message(&self, world: &Hash, memory: Memory) -> Vec<u8> {
        pack(&("vote", world, Self { step: self.step.signed(), ..*self }, memory))
    }

    #[doc(hidden)]
    /// What a certificate of it shows about one of its rounds.
    pub fn certified(&self, round: Round) -> Certified {
        Certified { attempt: self.attempt, digest: self.digest_in(round) }
    }
}

/// Some seats' votes for one statement, under one signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    /// What they say.
    pub statement: Statement,
    /// Who says it.
    pub signers: Signers,
    /// The sum of their signatures.
    pub signature: VoteSignature,
}

/// One seat's part in a [`Sum`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Signer {
    /// What it signed about its memory.
    pub memory: Memory,
    /// How often its signature is in the sum. Sums that overlap can be added all the same.
    pub times: u8,
    /// Its place in the council.
    pub seat: u16,
}

impl Signer {
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        (self.memory, self.times) == (other.memory, other.times)
    }
}

/// A list of [`Signer`]s, packed. Most copies of a proof that reach a peer are never unpacked.
///
/// Signers with the same memory and times form a group. The gaps between a group's seats are in
/// Rice's code, which is a plain bitmap for a quorum and about a byte a seat for a few. Backers are most of the
/// seats that are not holders, so they are counted among those alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signers(Bytes);

impl Signers {
    /// Packs the signers of some sums that are added, unless they would not fit a datagram.
    pub fn pack(signers: impl Iterator<Item = Signer>) -> Option<Self> {
        let mut all = Vec::from_iter(signers);
        all.sort_unstable_by_key(|signer| (signer.seat, signer.memory));
        let added = all.chunk_by(|a, b| (a.seat, a.memory) == (b.seat, b.memory)).map(|same| {
            let times =
                same.iter().try_fold(0u8, |times, signer| times.checked_add(signer.times))?;
            Some(Signer { times, ..same[0] })
        });
        let mut added: Vec<Signer> = added.collect::<Option<_>>()?;
        added.sort_unstable();
        let mut out = Vec::new();
        let holders = added.iter().take_while(|it| it.memory == Memory::Holding);
        let mut holders = Vec::from_iter(holders.map(|it| it.seat));
        holders.sort_unstable();
        for group in added.chunk_by(Signer::is_like) {
            let among_others =
                |it: &Signer| Some(it.seat - holders.binary_search(&it.seat).err()? as u16);
            let may_skip = group[0].memory == Memory::Backing && !holders.is_empty();
            let places = may_skip
                .then(|| group.iter().map(among_others).collect::<Option<Vec<_>>>())
                .flatten();
            let skips = SKIPS_HOLDERS * u8::from(places.is_some());
            let places = places.unwrap_or_else(|| group.iter().map(|it| it.seat).collect());
            let mean_gap = (usize::from(places[group.len() - 1]) + 1) / group.len();
            let low_bits = mean_gap.max(1).ilog2() as u8;
            let code = MEMORY_CODES.iter().position(|&it| it == group[0].memory)? as u8;
            out.extend([code & 3 | low_bits << 2 | skips | code >> 2 << 7, group[0].times]);
            put_number(&mut out, group.len() as u64);
            let (mut bits, mut next) = (Vec::new(), 0);
            for place in places {
                let gap = place - std::mem::replace(&mut next, place.checked_add(1)?);
                bits.extend((0..gap >> low_bits).map(|_| false).chain([true]));
                bits.extend((0..low_bits).map(|bit| gap >> bit & 1 == 1));
            }
            let byte = |bits: &[bool]| bits.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit));
            out.extend(bits.chunks(8).map(byte));
        }
        (out.len() <= MAX_SIGNERS_BYTES).then(|| Self(out.into()))
    }

    /// The signers, in their order, if each is one of this many seats and is listed once for its memory.
    pub fn unpack(&self, seats: usize) -> Result<Vec<Signer>, Malformed> {
        let (mut input, mut signers) = (Reader(&self.0), Vec::<Signer>::new());
        let mut listed = [[false; MAX_SEATS]; Memory::ALL.len()];
        while let Ok([kind, times]) = input.array() {
            let memory =
                *MEMORY_CODES.get(usize::from(kind & 3 | kind >> 7 << 2)).ok_or(Malformed)?;
            let (low_bits, count) = (u32::from(kind >> 2 & 15), input.number::<usize>()?);
            let rises =
                signers.last().is_none_or(|last| (last.memory, last.times) < (memory, times));
            let skips = kind & SKIPS_HOLDERS != 0;
            if !rises
                || (skips && memory != Memory::Backing)
                || times == 0
                || count == 0
                || low_bits > MAX_SEATS.ilog2()
            {
                return Err(Malformed);
            }
            // A hub unpacks hundreds of short lists in each round, so those do not walk through every seat.
            let skipped = signers.iter().take_while(|it| skips && it.memory == Memory::Holding);
            let mut skipped = Vec::from_iter(skipped.map(|it| usize::from(it.seat)));
            skipped.sort_unstable();
            let (mut skipped, mut read, mut next) = (skipped.into_iter().peekable(), 0, 0);
            let mut bit = || {
                read += 1;
                let byte = input.0.get((read - 1) / 8).ok_or(Malformed)?;
                Ok(usize::from(byte >> ((read - 1) % 8) & 1))
            };
            for _ in 0..count {
                while bit()? == 0 {
                    next += 1 << low_bits;
                }
                for place in 0..low_bits {
                    next += bit()? << place;
                }
                while skipped.next_if(|&holder| holder <= next).is_some() {
                    next += 1;
                }
                if next >= seats.min(MAX_SEATS)
                    || std::mem::replace(&mut listed[memory as usize][next], true)
                {
                    return Err(Malformed);
                }
                signers.push(Signer { memory, times, seat: next as u16 });
                next += 1;
            }
            input.take(read.div_ceil(8))?;
        }
        (input.0.is_empty() && self.0.len() <= MAX_SIGNERS_BYTES)
            .then_some(signers)
            .ok_or(Malformed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sure(seat: u16) -> Signer {
        Signer { memory: Memory::Sure, times: 1, seat }
    }

    #[test]
    fn signers_survive_packing_and_overlaps_add_up() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in [1, 2, 30, 700, 2048] {
            let mut signers =
                Vec::from_iter(rng.choose_multiple(0..2048, count).into_iter().map(sure));
            signers.iter_mut().step_by(7).for_each(|signer| signer.memory = Memory::Restarted);
            signers.iter_mut().step_by(3).for_each(|signer| signer.memory = Memory::Holding);
            signers.iter_mut().step_by(5).for_each(|signer| signer.memory = Memory::Backing);
            let again = signers[0];
            let packed = Signers::pack(signers.iter().copied().chain([again])).unwrap();
            signers[0].times = 2;
            signers.sort_unstable();
            assert_eq!(packed.unpack(2048), Ok(signers.clone()));
            let last = signers.iter().map(|signer| signer.seat).max().unwrap();
            assert_eq!(packed.unpack(last.into()), Err(Malformed));
        }
    }

    /// Otherwise anyone could add a proof to itself until it took many times as long to check.
    #[test]
    fn a_seat_is_listed_once_for_each_memory() {
        let group = |signer| Signers::pack([signer].into_iter()).unwrap().0;
        let with = |other| Signers([group(sure(3)), group(other)].concat().into()).unpack(8);
        assert_eq!(with(Signer { times: 2, ..sure(3) }), Err(Malformed));
        assert!(with(Signer { times: 2, ..sure(4) }).is_ok());
        assert!(with(Signer { memory: Memory::Blank, ..sure(3) }).is_ok());
    }

    #[test]
    fn a_vote_spans_rounds_of_one_batch_and_names_a_set_for_the_last_alone() {
        let (step, digest, anchor) = (Step::Precommit, Digest([7; 32]), Anchor::default());
        let vote = |first, rounds| {
            let span = Span::of(rounds).unwrap();
            Statement { round: Round(first), span, attempt: 0, step, digest, anchor }
        };
        let sets = Vec::from_iter(vote(19, 3).rounds().map(|it| vote(19, 3).digest_in(it)));
        assert_eq!(sets, [ParcelSet::EMPTY, ParcelSet::EMPTY, digest]);
        assert!(vote(17, 16).is_sound() && vote(31, 2).is_sound() && vote(32, 1).is_sound());
        assert!(!vote(18, 16).is_sound() && !vote(32, 2).is_sound() && !vote(0, 2).is_sound());
        assert!(!Statement { attempt: 1, ..vote(17, 2) }.is_sound());
        for byte in 0..=u8::MAX {
            assert_eq!(Span::try_from(byte).ok().map(u8::from), (byte < 16).then_some(byte));
        }
    }

    #[test]
    fn backers_take_a_bit_for_each_seat_that_is_no_holder_and_survive_any_overlap() {
        let mut rng = fastrand::Rng::with_seed(1);
        let with = |memory| move |&seat: &u16| Signer { memory, ..sure(seat) };
        let mut pack = |seats, holders, backers: std::ops::Range<usize>| {
            let mut order = Vec::from_iter(0..seats);
            rng.shuffle(&mut order);
            let (holders, backers) = (order[..holders].iter(), order[backers].iter());
            let signers =
                holders.map(with(Memory::Holding)).chain(backers.map(with(Memory::Backing)));
            let mut signers = Vec::from_iter(signers);
            signers.iter_mut().filter(|_| seats < 100).for_each(|it| it.times = rng.u8(1..3));
            let packed = Signers::pack(signers.iter().copied()).unwrap();
            signers.sort_unstable();
            assert_eq!(packed.unpack(seats.into()), Ok(signers));
            packed.0.len()
        };
        assert!(pack(2048, 1400, 1400..1801) <= (2048 + 648) / 8 + 8);
        assert!(pack(2048, 1400, 1399..1801) > 400);
        for (holders, first, last) in (0..27_000).map(|it| (it / 900, it / 30 % 30, it % 30)) {
            pack(30, holders, first.min(last)..last + 1);
        }
    }

    #[test]
    fn a_quorum_takes_a_bit_a_seat() {
        let packed = Signers::pack((0..2048).filter(|seat| seat % 5 < 3).map(sure)).unwrap();
        assert_eq!(packed.0.len(), 2048 / 8 + 4);
    }
}
