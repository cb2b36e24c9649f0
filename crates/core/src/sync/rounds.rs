//! Buffers the sealed rounds that providers have sent, and checks each against its proof.
//!
//! Rounds are fetched ahead and out of order. They are checked in order, because only the ledger at the
//! round before says which council had to sign.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::chain::{Ledger, Notary, ParcelSet, Shared, Sum, Verdict, would_seal};
use crate::net::Net;
use crate::params::WINDOW;
use crate::store::Record;
use crate::sync::fetch::{Fetcher, MAX_PROVIDERS};
use crate::types::{Malformed, PIECE_BYTES, PeerId, Reader, Round, Signature, pack, unpack};
use crate::wire::Object;

/// The most rounds that one request to a provider can ask for.
pub(super) const MAX_SETS: u16 = 1024;
/// The size that a sealed round is assumed to have, until the first round has been downloaded.
const FIRST_ROUND_BYTES: usize = 32 << 10;
/// A peer fetches about this many bytes of rounds ahead of its head, and at most `MAX_AHEAD_ROUNDS`
/// rounds.
const AHEAD_BYTES: usize = 16 << 20;
const MAX_AHEAD_ROUNDS: usize = 8192;

/// The next thing that catching up has brought for the peer to apply.
pub(crate) enum Progress {
    /// The round after the head, and its provider. It has a proof unless the owner's recovery
    /// decided it.
    Round(Arc<ParcelSet>, Option<Arc<Sum>>, PeerId),
    /// A checkpoint to skip to.
    Checkpoint(Arc<Ledger>),
    /// This peer's own council has sealed the round after the head in another history.
    OtherHistory,
}

/// One round, as a provider sends it.
#[derive(Serialize, Deserialize)]
struct ServedRound {
    parcels: Vec<ServedParcel>,
    /// A provider leaves the proof out if the round before has the same one, as in a quiet batch.
    proof: Option<Arc<Sum>>,
}

/// A parcel that has yet to be parsed. Decoding fails if it is too short to hold a signature,
/// because a liar's empty parcels would take 32 times their size in memory.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
struct ServedParcel(Bytes);

impl TryFrom<Bytes> for ServedParcel {
    type Error = Malformed;
    fn try_from(bytes: Bytes) -> Result<Self, Malformed> {
        (bytes.len() >= size_of::<Signature>()).then_some(Self(bytes)).ok_or(Malformed)
    }
}

impl ServedRound {
    /// About how much memory the round takes.
    fn bytes(&self) -> usize {
        self.parcels.iter().map(|it| it.0.len()).sum::<usize>() + size_of::<Sum>()
    }
}

/// Encodes the consecutive blocks that start at `from` as one piece of a download, or returns
/// `None` if there are none. The piece ends early once it is a quarter over the usual size, since
/// it is of no use until it is whole.
pub(super) fn pack_sets(shared: &Shared, from: Round, records: &[Record]) -> Option<Bytes> {
    let (mut rounds, mut bytes, mut name) = (Vec::new(), 0, blake3::Hasher::new());
    let mut last_proof = None;
    for record in records {
        let Record::Block(block) = record else { break };
        if bytes >= PIECE_BYTES * 5 / 4 || block.round() != from + rounds.len() as u64 {
            break;
        }
        let parcels = block.set.parcels().iter().map(|it| ServedParcel(it.bytes.clone())).collect();
        let is_new = last_proof.replace(&block.proof) != Some(&block.proof);
        let round = ServedRound { parcels, proof: block.proof.clone().filter(|_| is_new) };
        name.update(&block.chain).update(&pack(&round.proof));
        bytes += round.bytes();
        rounds.push(round);
    }
    (!rounds.is_empty()).then(|| shared.0.packed(name.finalize().into(), &|| pack(&rounds)))
}

/// Decodes a downloaded piece of history, if it is well formed and has from one to `count` rounds.
fn unpack_sets(count: u16, bytes: &[u8]) -> Option<Vec<ServedRound>> {
    // The number of rounds is checked before decoding, since an empty round takes two bytes on the
    // wire and many more in memory.
    let is_few = Reader(bytes).number().is_ok_and(|rounds| (1..=count).contains(&rounds));
    is_few.then(|| unpack(bytes).ok())?
}

/// Extracts the two proofs from a downloaded piece of two rounds, without checking them.
pub(super) fn two_proofs(bytes: &[u8]) -> Option<[Arc<Sum>; 2]> {
    let [first, second] = <[_; 2]>::try_from(unpack_sets(2, bytes)?).ok()?;
    Some([first.proof?, second.proof?])
}

#[derive(Default)]
pub(super) struct Rounds {
    /// Each downloaded round that has yet to be applied, with its provider and its size.
    waiting: BTreeMap<Round, (PeerId, usize, ServedRound)>,
    /// The mean size of a round in the piece that came last.
    round_bytes: Option<usize>,
    /// The last proof that was found valid. All the rounds of a quiet batch share one.
    checked: Option<Arc<Sum>>,
}

impl Rounds {
    /// Takes a piece of up to `count` rounds. Returns whether it is well formed.
    pub fn take(&mut self, provider: PeerId, from: Round, count: u16, bytes: &[u8]) -> bool {
        let Some(rounds) = unpack_sets(count, bytes) else { return false };
        self.round_bytes = Some(bytes.len() / rounds.len());
        let mut proof = None;
        for (round, mut served) in (from.0..).map(Round).zip(rounds) {
            proof = served.proof.or(proof);
            served.proof = proof.clone();
            self.waiting.insert(round, (provider, served.bytes(), served));
        }
        true
    }

    /// Drops all the rounds that came from a provider.
    pub fn forget(&mut self, provider: PeerId) {
        self.waiting.retain(|_, (from, ..)| *from != provider);
    }

    /// Whether a round has been downloaded, or is being downloaded.
    pub fn expects(&self, fetcher: &Fetcher, round: Round) -> bool {
        self.waiting.contains_key(&round) || fetcher.objects().any(|it| it.brings(round))
    }

    /// Requests the rounds from `next` to `last` that have neither arrived nor been requested, as
    /// far as the buffer has room.
    pub fn order(&self, net: &mut Net, fetcher: &mut Fetcher, next: Round, last: Round) {
        let round_bytes = self.round_bytes.unwrap_or(FIRST_ROUND_BYTES);
        let is_full = self.waiting.values().map(|it| it.1).sum::<usize>() >= AHEAD_BYTES;
        let ahead = (AHEAD_BYTES / round_bytes).clamp(1, MAX_AHEAD_ROUNDS) as u64;
        let end = (last + 1).min(next + ahead);
        // The rounds are divided among all providers, since later rounds may be larger than those
        // so far, and a short replay is as slow as its largest piece. But no piece is made very
        // small.
        let shares = 2 * fetcher.providers.len().clamp(1, MAX_PROVIDERS) as u64;
        let most = (PIECE_BYTES / round_bytes).clamp(1, MAX_SETS.into()) as u64;
        let most =
            end.since(next).div_ceil(shares).clamp((most / 2).clamp(1, WINDOW), most) as usize;
        let mut round = next;
        while round < end && (round == next || !is_full) {
            let rounds = (round.0..end.0).take(most).map(Round);
            let count = rounds.take_while(|&it| !self.expects(fetcher, it)).count() as u16;
            if count > 0 && !fetcher.order(net, Object::Sets(round, count)) {
                return;
            }
            round = round + u64::from(count.max(1));
        }
    }

    /// Checks the round after the ledger's head, if it has come. If it is false, the error is its
    /// provider's ID. The parcels' signatures need no check, since the council has vouched for them
    /// in the proof.
    pub fn next(&mut self, own: &Ledger, notary: &mut Notary) -> Option<Result<Progress, PeerId>> {
        let round = own.head + 1;
        let (_, (provider, _, served)) =
            self.waiting.extract_if(..=round, |_, _| true).last().filter(|it| it.0 == round)?;
        let parcels: Option<Vec<_>> =
            served.parcels.into_iter().map(|it| own.parse(it.0)).collect();
        let Some(set) = parcels.map(ParcelSet::from).map(Arc::new) else {
            return Some(Err(provider));
        };
        if own.is_dictated(&set) {
            return Some(Ok(Progress::Round(set, None, provider)));
        }
        let fits = |it: &Arc<Sum>| would_seal(it, round) && it.statement.digest == set.digest();
        let proof = served.proof.filter(|it| fits(it) && !own.is_recovering());
        let verdict = match &proof {
            Some(_) if proof == self.checked => Verdict::Certificate,
            Some(proof) => notary.judge(own.term(round), proof),
            None => Verdict::False,
        };
        Some(match verdict {
            Verdict::Certificate => {
                self.checked.clone_from(&proof);
                Ok(Progress::Round(set, proof, provider))
            }
            Verdict::OtherHistory => Ok(Progress::OtherHistory),
            Verdict::False => Err(provider),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_of_parcels_that_are_too_short_to_be_signed_is_not_held() {
        for (length, fits) in [(0, false), (70, true)] {
            let round = (vec![Bytes::from(vec![0; length]); 1000], None::<Sum>);
            let (mut rounds, piece) = (Rounds::default(), pack(&vec![round]));
            assert_eq!(rounds.take(PeerId([0; 32]), Round(9), 1, &piece), fits);
        }
    }
}
