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

/// Names the history from which a council was drawn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Anchor {
    /// Its chain.
    pub chain: ChainHash,
    /// When the owner last recovered it. Honest seats sign two histories if the owner gives one up.
    pub recovered: Option<Date>,
}

/// What a vote says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Statement {
    /// The round.
    pub round: Round,
    /// It says the same of every round in the quiet batch that `round` begins.
    pub whole_batch: bool,
    /// The attempt.
    pub attempt: Attempt,
    /// The kind of vote.
    pub step: Step,
    /// The set. A timeout names the empty one.
    pub digest: Digest,
    /// That of the round's council, so that a vote counts in no other history.
    pub anchor: Anchor,
}

impl Statement {
    /// The rounds that it speaks of.
    pub fn rounds(&self) -> impl Iterator<Item = Round> + Clone + use<> {
        let first = self.round;
        (0..if self.whole_batch { QUIET_BATCH } else { 1 }).map(move |ahead| first + ahead)
    }

    /// Whether an honest seat could sign it.
    #[doc(hidden)]
    pub fn is_sound(&self) -> bool {
        let is_empty = self.digest == ParcelSet::EMPTY;
        let begins_batch = self.round.0 % QUIET_BATCH == 1 && self.attempt == 0;
        (is_empty || self.step != Step::Timeout)
            && (!self.whole_batch || (is_empty && begins_batch))
    }

    /// The bytes that a seat with this memory signs.
    #[doc(hidden)]
    pub fn message(&self, world: &Hash, memory: Memory) -> Vec<u8> {
        pack(&("vote", world, self, memory))
    }

    #[doc(hidden)]
    pub fn certified(&self) -> Certified {
        Certified { attempt: self.attempt, digest: self.digest }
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
/// Rice's code, which is a plain bitmap for a quorum and about a byte a seat for a few.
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
        for group in added.chunk_by(Signer::is_like) {
            let mean_gap = (usize::from(group[group.len() - 1].seat) + 1) / group.len();
            let low_bits = mean_gap.max(1).ilog2() as u8;
            out.extend([group[0].memory as u8 | low_bits << 2, group[0].times]);
            put_number(&mut out, group.len() as u64);
            let (mut bits, mut next) = (Vec::new(), 0);
            for signer in group {
                let gap = signer.seat - std::mem::replace(&mut next, signer.seat.checked_add(1)?);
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
            let memory = Memory::ALL[usize::from(kind & 3)];
            let (low_bits, count) = (u32::from(kind >> 2), input.number::<usize>()?);
            let rises =
                signers.last().is_none_or(|last| (last.memory, last.times) < (memory, times));
            if !rises || times == 0 || count == 0 || low_bits > MAX_SEATS.ilog2() {
                return Err(Malformed);
            }
            let (mut read, mut next) = (0, 0);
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
    fn a_quorum_takes_a_bit_a_seat() {
        let packed = Signers::pack((0..2048).filter(|seat| seat % 5 < 3).map(sure)).unwrap();
        assert_eq!(packed.0.len(), 2048 / 8 + 4);
    }
}
