//! Signed votes, and *sums* of them: BLS aggregate signatures with the list of their signers.

use bitstream_io::{BitRead, BitReader, BitWrite, BitWriter, LittleEndian};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::chain::ParcelSet;
use crate::params::{MAX_SEATS, QUIET_BATCH};
use crate::types::{
    ChainHash, Date, Hash, MAX_DATAGRAM_BYTES, Malformed, Reader, Round, VoteSignature, pack, put,
};
use crate::vote::{Attempt, Certified, Digest, Memory, Step};

/// The longest packed list of signers. It leaves room in a datagram for the statement, the signature and the
/// frame.
const MAX_SIGNERS_BYTES: usize = MAX_DATAGRAM_BYTES - 128;

/// Names the history from which a council was drawn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Anchor {
    /// The first bytes of that history's hash chain.
    pub chain: ChainHash,
    /// When the owner last recovered that history. Honest seats may vote in two histories that
    /// differ in this date, because a recovery discards one of them.
    pub recovered: Option<Date>,
}

/// What a vote says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Statement {
    /// The round that is being voted on.
    pub round: Round,
    /// Whether the vote also stands for every other round of the quiet batch that `round` begins.
    pub whole_batch: bool,
    /// Which attempt at sealing the round the vote belongs to.
    pub attempt: Attempt,
    /// The kind of vote.
    pub step: Step,
    /// The set that is voted for. A timeout names the empty set.
    pub digest: Digest,
    /// The anchor of the round's council, so that the vote counts in no other history.
    pub anchor: Anchor,
}

impl Statement {
    /// The rounds that the statement is about.
    pub fn rounds(&self) -> impl Iterator<Item = Round> + Clone + use<> {
        let first = self.round;
        (0..if self.whole_batch { QUIET_BATCH } else { 1 }).map(move |ahead| first + ahead)
    }

    /// Whether an honest seat could sign this statement.
    pub(crate) fn is_sound(&self) -> bool {
        let is_empty = self.digest == ParcelSet::EMPTY;
        let begins_batch = self.round.0 % QUIET_BATCH == 1 && self.attempt == 0;
        (is_empty || self.step != Step::Timeout)
            && (!self.whole_batch || (is_empty && begins_batch))
    }

    /// The bytes that a seat signs to vote for this statement. They include `memory`, which says
    /// how well the seat remembers its earlier votes.
    pub(crate) fn message(&self, world: &Hash, memory: Memory) -> Vec<u8> {
        pack(&("vote", world, self, memory))
    }

    pub(crate) fn certified(&self) -> Certified {
        Certified { attempt: self.attempt, digest: self.digest }
    }
}

/// Some seats' votes for one statement, under one signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    /// The statement that all the signers voted for.
    pub statement: Statement,
    /// The seats that signed.
    pub signers: Signers,
    /// The sum of their signatures.
    pub signature: VoteSignature,
}

/// One seat's part in a [`Sum`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Signer {
    /// How well the seat said that it remembers its earlier votes.
    pub memory: Memory,
    /// How many times the seat's signature is in the sum. Counting this lets sums that overlap be added.
    pub times: u8,
    /// The seat's number in the council.
    pub seat: u16,
}

impl Signer {
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        (self.memory, self.times) == (other.memory, other.times)
    }
}

/// A list of [`Signer`]s, kept in packed form because most copies of a proof that reach a peer are never
/// checked.
///
/// Signers with equal `memory` and `times` form a group. The gaps between a group's seats are in
/// Rice's code, which is a plain bitmap for a quorum and about a byte a seat for a few.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signers(Bytes);

impl Signers {
    /// Packs a list of signers, merging repeats. Returns `None` if the list would not fit a datagram.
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
            let low_bits = mean_gap.max(1).ilog2();
            put(&mut out, &(group[0].memory as u8 | (low_bits as u8) << 2, group[0].times));
            put(&mut out, &group.len());
            let (mut bits, mut next) = (BitWriter::endian(&mut out, LittleEndian), 0);
            for signer in group {
                let gap = signer.seat - std::mem::replace(&mut next, signer.seat.checked_add(1)?);
                bits.write_unary::<1>((gap >> low_bits).into()).ok()?;
                bits.write_var(low_bits, gap % (1 << low_bits)).ok()?;
            }
            bits.byte_align().ok()?;
        }
        (out.len() <= MAX_SIGNERS_BYTES).then(|| Self(out.into()))
    }

    /// Unpacks the signers in sorted order. Fails if one is not among the `seats`, or is listed
    /// twice with the same `memory`.
    pub fn unpack(&self, seats: usize) -> Result<Vec<Signer>, Malformed> {
        let packed = (self.0.len() <= MAX_SIGNERS_BYTES).then_some(&self.0).ok_or(Malformed)?;
        let (mut input, mut signers) = (Reader(packed), Vec::<Signer>::new());
        let mut listed = [[false; MAX_SEATS]; 3];
        while !input.0.is_empty() {
            let [kind, times]: [u8; 2] = input.value()?;
            let memories = [Memory::Sure, Memory::Restarted, Memory::Blank];
            let memory = *memories.get(usize::from(kind & 3)).ok_or(Malformed)?;
            let (low_bits, count) = (u32::from(kind >> 2), input.number::<usize>()?);
            let rises =
                signers.last().is_none_or(|last| (last.memory, last.times) < (memory, times));
            if !rises || times == 0 || count == 0 || low_bits > MAX_SEATS.ilog2() {
                return Err(Malformed);
            }
            let (mut bits, mut next) = (BitReader::endian(&mut input.0, LittleEndian), 0);
            for _ in 0..count {
                next += (bits.read_unary::<1>().map_err(|_| Malformed)? as usize) << low_bits;
                next += usize::from(bits.read_var::<u16>(low_bits).map_err(|_| Malformed)?);
                if next >= seats.min(MAX_SEATS)
                    || std::mem::replace(&mut listed[memory as usize][next], true)
                {
                    return Err(Malformed);
                }
                signers.push(Signer { memory, times, seat: next as u16 });
                next += 1;
            }
        }
        Ok(signers)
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
