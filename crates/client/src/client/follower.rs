//! Checking rounds from anyone, on top of a ledger that is known to be true.
//!
//! A proof takes a browser 10 ms, and a checkpoint may be 4,096 rounds old. So a client that is behind *leaps*: every
//! vote names the chain of a term before its own, and so two late proofs of a council that the client knows stand for
//! all earlier rounds. A member steps over a quiet stretch on the same two proofs. It takes two, since a vote names
//! only 128 bits of the chain. Publishers' signatures are checked either way.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use murmuration_chain::block::Block;
use murmuration_chain::council::Notary;
use murmuration_chain::ledger::Ledger;
use murmuration_chain::memo::Shared;
use murmuration_chain::params::WINDOW;
use murmuration_chain::parcel::ParcelSet;
use murmuration_chain::proof::{Sealed, Unproved};
use murmuration_chain::sum::Sum;
use murmuration_chain::types::codec::Reader;
use murmuration_chain::types::{LedgerVersion, Malformed, Round, Signature};
use murmuration_chain::verifier::Verifier;

use crate::ConnectionId;
use crate::wire::SealedRound;

/// No more is acknowledged while this much waits. An honest gateway then never gets near the second number.
const QUEUE_BYTES: (usize, usize) = (2 << 20, 24 << 20);
/// About what a round and its proof take in memory, besides its parcels.
const ROUND_BYTES: usize = 256;

struct Unchecked {
    from: ConnectionId,
    parcels: Vec<Bytes>,
    proof: Option<Arc<Sum>>,
    bytes: usize,
}

pub(super) struct Follower {
    pub ledger: Arc<Ledger>,
    pub notary: Notary,
    shared: Shared,
    verifier: Verifier,
    /// The rounds after the ledger's head.
    queue: VecDeque<Unchecked>,
    queued_bytes: usize,
    /// A leap has found that the council changes by this round.
    no_leap_before: Round,
}

impl Follower {
    pub fn new(ledger: Ledger, shared: Shared) -> Self {
        let (verifier, queue, queued_bytes, no_leap_before) = Default::default();
        let notary = Notary::new(ledger.world, shared.scheme);
        let ledger = shared.checkpoint(Arc::new(ledger));
        Self { ledger, notary, shared, verifier, queue, queued_bytes, no_leap_before }
    }

    /// The first round that has not come.
    pub fn next(&self) -> Round {
        self.ledger.head + 1 + self.queue.len() as u64
    }

    pub fn has_work(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.queued_bytes > QUEUE_BYTES.0
    }

    /// Keeps a round, if it is the next.
    pub fn take(&mut self, from: ConnectionId, round: SealedRound) -> Result<(), Malformed> {
        if round.round != self.next() {
            return Ok(());
        }
        let (mut input, mut parcels) = (Reader(&round.parcels), Vec::new());
        while !input.0.is_empty() {
            let parcel = Some(input.sized()?).filter(|it| it.len() >= size_of::<Signature>());
            parcels.push(round.parcels.slice_ref(parcel.ok_or(Malformed)?));
        }
        let bytes = round.parcels.len() + ROUND_BYTES;
        self.queued_bytes += bytes;
        self.queue.push_back(Unchecked { from, parcels, proof: round.proof, bytes });
        (self.queued_bytes <= QUEUE_BYTES.1).then_some(()).ok_or(Malformed)
    }

    /// Checks and applies at least one round. If that is false, it drops all that wait, and says who sent it.
    pub fn advance(&mut self) -> Result<Vec<Arc<Block>>, (ConnectionId, Unproved)> {
        if let Some((ledger, blocks)) = self.leap() {
            self.ledger = ledger;
            self.queued_bytes -= self.queue.drain(..blocks.len()).map(|it| it.bytes).sum::<usize>();
            return Ok(blocks);
        }
        let Some(Unchecked { from, parcels, proof, bytes }) = self.queue.pop_front() else {
            return Ok(Vec::new());
        };
        self.queued_bytes -= bytes;
        let tools = (&mut self.notary, &self.shared);
        match self.verifier.check(tools, &self.ledger, parcels.into_iter(), proof.as_ref()) {
            Ok(sealed) => Ok(vec![self.shared.apply(&mut self.ledger, sealed)]),
            Err(why) => {
                (self.queue, self.queued_bytes) = Default::default();
                Err((from, why))
            }
        }
    }

    /// As many rounds as two proofs stand for. If those fail, checking each round will show who has lied.
    fn leap(&mut self) -> Option<(Arc<Ledger>, Vec<Arc<Block>>)> {
        let start = self.ledger.head;
        // It ends at the end of a term, and its proofs are of the end of the second term after, and the next round.
        let has_proofs_for = |end: Round| end + 2 * WINDOW + 1 < self.next();
        let first_end = Round((start.0 + 4).next_multiple_of(WINDOW));
        if start < self.no_leap_before || !has_proofs_for(first_end) {
            return None;
        }
        let council = self.ledger.term(start + 1).council.clone();
        let (mut ahead, mut blocks, mut ends, mut best) =
            (self.ledger.clone(), Vec::new(), [None, None], None);
        for round in &self.queue {
            let next = ahead.head + 1;
            let parcels: Option<Vec<_>> =
                round.parcels.iter().map(|it| ahead.parse(it.clone())).collect();
            let set = parcels.map(|it| Arc::new(ParcelSet::from(it)));
            let Some(set) = set.filter(|it| !ahead.is_dictated(it)) else { break };
            if !has_proofs_for(next - WINDOW - 1)
                || !ahead.councils().take(2).all(|it| it.checks_like(&council))
                || ahead.versions.needed() > LedgerVersion::NEWEST
            {
                break;
            }
            blocks.push((
                ahead.scope(next),
                self.shared.apply(&mut ahead, Sealed { set, proof: None }),
            ));
            if next.0.is_multiple_of(WINDOW) {
                ends = [ends[1].take(), Some(ahead.clone())];
            } else if let Some(end) = ends[0].take() {
                let proved = [next + WINDOW - 1, next + WINDOW];
                best = Some((end, proved.map(|it| (it, ahead.term(it).clone()))));
            }
        }
        self.no_leap_before = ahead.head + WINDOW;
        let (end, terms) = best?;
        for (round, term) in terms {
            let proof = self.queue[round.since(start) as usize - 1].proof.as_ref()?;
            self.notary.prove(&term, round, proof).ok()?;
        }
        blocks.truncate(end.head.since(start) as usize);
        blocks.iter().all(|(scope, it)| self.shared.verify_set(scope, &it.set)).then_some(())?;
        self.no_leap_before = start;
        Some((end, blocks.into_iter().map(|it| it.1).collect()))
    }
}
