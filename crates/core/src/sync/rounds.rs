//! Sealed rounds that servers have sent, and checking each against its proof.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::chain::council::{CHECKED_TOGETHER, Notary};
use crate::chain::ledger::Ledger;
use crate::chain::memo::Shared;
use crate::chain::parcel::Parcel;
use crate::chain::proof::{Sealed, Unproved};
use crate::chain::sum::Sum;
use crate::chain::verifier::Verifier;
use crate::council::window::Window;
use crate::net::Net;
use crate::params::WINDOW;
use crate::store::record::Record;
use crate::sync::fetch::Fetcher;
use crate::types::codec::{Reader, pack, unpack};
use crate::types::{Malformed, PeerId, Round, Signature};
use crate::wire::Object;

/// About how much is asked of a server at a time. It sends fewer rounds when they pass twice that.
const PIECE_BYTES: u64 = 64 << 10;
/// An asker of so many rounds takes them for quiet ones. If they overflow a piece, it is sent only about this much.
/// It must ask for the rest in any case, and in a large world it can share that out once it knows their size.
const MISJUDGED: (usize, u64) = (WINDOW as usize / 2, PIECE_BYTES / 4);
pub(super) const MAX_SETS: u16 = 1024;
/// What a round is taken to hold until one has shown it.
const FIRST_ROUND_BYTES: u64 = 32 << 10;
/// About how much is fetched ahead of the round that is next.
const AHEAD_BYTES: u64 = 16 << 20;
const MAX_AHEAD_ROUNDS: u64 = 8192;

/// One round, as a server sends it.
#[derive(Serialize, Deserialize)]
struct ServedRound {
    parcels: Vec<ServedParcel>,
    /// On the wire it is left out if it is that of the round before, as in a quiet batch.
    proof: Option<Arc<Sum>>,
}

/// A parcel that has yet to be parsed. A liar's empty ones would take 32 times their size in memory.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
struct ServedParcel(Bytes);

impl TryFrom<Bytes> for ServedParcel {
    type Error = Malformed;
    fn try_from(bytes: Bytes) -> Result<Self, Malformed> {
        (bytes.len() >= size_of::<Signature>()).then_some(Self(bytes)).ok_or(Malformed)
    }
}

/// About the size of a round with these parcels.
fn size<'a>(parcels: impl Iterator<Item = &'a ServedParcel>) -> u64 {
    (parcels.map(|it| it.0.len()).sum::<usize>() + size_of::<Sum>()) as u64
}

/// What a server sends for consecutive blocks from `from`; nothing if there are none.
pub(super) fn pack_sets(
    shared: &Shared,
    from: Round,
    records: &[Record],
    is_one_of_many: bool,
) -> Option<Bytes> {
    let (mut rounds, mut bytes, mut name) = (Vec::new(), 0, blake3::Hasher::new());
    let mut last_proof = None;
    let blocks =
        records.iter().map_while(|it| if let Record::Block(it) = it { Some(it) } else { None });
    let asked = blocks.clone().flat_map(|it| it.set.parcels()).map(|it| it.bytes.len() as u64);
    let is_misjudged = records.len() >= MISJUDGED.0 && asked.sum::<u64>() >= 2 * PIECE_BYTES;
    let enough = if is_misjudged && is_one_of_many { MISJUDGED.1 } else { 2 * PIECE_BYTES };
    for block in blocks {
        if bytes >= enough || block.round() != from + rounds.len() as u64 {
            break;
        }
        let parcels =
            Vec::from_iter(block.set.parcels().iter().map(|it| ServedParcel(it.bytes.clone())));
        bytes += size(parcels.iter());
        let is_new = last_proof.replace(&block.proof) != Some(&block.proof);
        let proof = block.proof.as_ref().filter(|_| is_new).map(|it| it.sum().clone());
        name.update(&block.chain).update(&pack(&proof));
        rounds.push(ServedRound { parcels, proof });
    }
    (!rounds.is_empty()).then(|| shared.packed(name.finalize().into(), || pack(&rounds)))
}

/// The proofs in a piece of two rounds. They are not checked.
pub(super) fn two_proofs(bytes: &[u8]) -> Option<[Arc<Sum>; 2]> {
    let [first, second] = <[_; 2]>::try_from(unpack_sets(2, bytes)?).ok()?;
    Some([first.proof?, second.proof?])
}

/// The rounds of a piece, if it is well formed and has up to `count`.
fn unpack_sets(count: u16, bytes: &[u8]) -> Option<Vec<ServedRound>> {
    // The count is read first, since an empty round takes two bytes, and many more in memory.
    let is_few = Reader(bytes).number().is_ok_and(|rounds| (1..=count).contains(&rounds));
    is_few.then(|| unpack(bytes).ok())?
}

pub(super) struct Rounds {
    served: BTreeMap<Round, (PeerId, ServedRound)>,
    held_bytes: u64,
    /// The size of the rounds that came last.
    round_bytes: u64,
    verifier: Verifier,
    /// The proofs up to this round have had their one check together.
    checked_through: Round,
    /// Who sent the round that was checked last.
    pub last_server: Option<PeerId>,
}

impl Default for Rounds {
    fn default() -> Self {
        Self {
            served: BTreeMap::new(),
            held_bytes: 0,
            round_bytes: FIRST_ROUND_BYTES,
            verifier: Verifier::default(),
            checked_through: Round(0),
            last_server: None,
        }
    }
}

impl Rounds {
    /// Takes a piece of up to `count` rounds. Returns whether it is well formed.
    pub fn take(&mut self, server: PeerId, from: Round, count: u16, bytes: &[u8]) -> bool {
        let Some(rounds) = unpack_sets(count, bytes) else { return false };
        self.round_bytes = (bytes.len() / rounds.len()) as u64;
        let mut proof = None;
        for (round, mut served) in (from.0..).map(Round).zip(rounds) {
            proof = served.proof.or(proof);
            served.proof = proof.clone();
            self.remove(round);
            self.held_bytes += size(served.parcels.iter());
            self.served.insert(round, (server, served));
        }
        true
    }

    fn remove(&mut self, round: Round) -> Option<(PeerId, ServedRound)> {
        self.served.remove(&round).inspect(|(_, it)| self.held_bytes -= size(it.parcels.iter()))
    }

    pub fn forget(&mut self, goes: impl Fn(Round, PeerId) -> bool) {
        self.served.retain(|&round, &mut (server, _)| !goes(round, server));
        self.held_bytes = self.served.values().map(|(_, it)| size(it.parcels.iter())).sum();
    }

    pub fn has(&self, round: Round) -> bool {
        self.served.contains_key(&round)
    }

    /// Asks for the rounds that are neither here nor on their way, as far as there is room, and for none that `is_spared`.
    pub fn order(
        &self,
        net: &mut Net,
        fetcher: &mut Fetcher,
        (after, through): (Round, Round),
        is_spared: impl Fn(Round) -> bool,
    ) {
        let through =
            through.min(after + (AHEAD_BYTES / self.round_bytes).clamp(1, MAX_AHEAD_ROUNDS));
        // Every server gets a share, since quiet rounds say nothing about those that follow.
        let share = through.since(after).div_ceil(fetcher.width() as u64).max(WINDOW);
        let most = (PIECE_BYTES / self.round_bytes).min(share).clamp(1, MAX_SETS.into()) as usize;
        fetcher.piece_rounds = most as u16;
        let mut round = after + 1;
        while round <= through && (round == after + 1 || self.held_bytes < AHEAD_BYTES) {
            let rounds = (round.0..=through.0).take(most).map(Round);
            let count = rounds
                .take_while(|&it| !self.has(it) && !fetcher.brings(it) && !is_spared(it))
                .count() as u16;
            if count > 0 && !fetcher.order(net, Object::Sets(round, count)) {
                return;
            }
            round = round + u64::from(count.max(1));
        }
    }

    /// Checks the round after the ledger's head, if it is here, and says who sent it. What a `window`
    /// of that ledger holds is not checked again.
    pub fn check_next(
        &mut self,
        (ledger, window): (&Ledger, Option<&Window>),
        notary: &mut Notary,
        shared: &Shared,
    ) -> Option<(PeerId, Result<Sealed, Unproved>)> {
        let round = ledger.head + 1;
        while let Some(&old) = self.served.keys().next().filter(|&&first| first < round) {
            self.remove(old);
        }
        let window = window.filter(|_| ledger.term(round).council.is_large());
        if self.has(round) && round > self.checked_through && ledger.term(round).council.is_large()
        {
            self.check_proofs_ahead((ledger, window), notary);
        }
        let (server, ServedRound { parcels, proof }) = self.remove(round)?;
        self.last_server = Some(server);
        let served = (parcels.into_iter().map(|it| it.0), proof.as_ref());
        let pool = window.and_then(|it| it.open(round)).map(|it| &it.pool);
        let is_pooled = |parcel: &Parcel| {
            let mut versions = pool.iter().flat_map(|it| it.versions(parcel.header.name));
            versions.any(|it| (it.author, &it.bytes) == (parcel.author, &parcel.bytes))
        };
        let known = (window.and_then(|it| it.proof(round)), is_pooled);
        Some((server, self.verifier.check_knowing((notary, shared), ledger, served, known)))
    }

    /// Has the next few proofs that are here checked together. The ledger knows the councils of a window of rounds.
    fn check_proofs_ahead(
        &mut self,
        (ledger, window): (&Ledger, Option<&Window>),
        notary: &mut Notary,
    ) {
        let mut proofs = Vec::new();
        for (&round, (_, served)) in self.served.range(..=ledger.head + WINDOW) {
            if proofs.len() == CHECKED_TOGETHER {
                break;
            }
            // A proof of several rounds is checked in its first.
            let is_new = |it: &&Arc<Sum>| {
                it.statement.round == round && window.is_none_or(|own| own.proof(round).is_none())
            };
            proofs.extend(served.proof.as_ref().filter(is_new).map(|it| (ledger.term(round), it)));
            self.checked_through = round;
        }
        notary.check_together(proofs.into_iter());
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
