//! Finding out that this run has sealed rounds which an earlier run had sealed already.
//!
//! Seats that all go back to backups seal the next rounds anew. One of those holds this run's nonce, so the two
//! histories part no later than there, and the round where they part has one council and one anchor in both.
//! A seat thus keeps what it has sealed with a log that may be old, and names it to whoever calls. A caller
//! whose log has another set for such a round shows its proof.
//!
//! This is kept in memory only. That is what shows this run to be the later one.

use std::sync::Arc;

use super::{End, Peer, Replica};
use crate::chain::council::{Term, equivocators};
use crate::chain::histories::Lineage;
use crate::chain::parcel::ParcelSet;
use crate::chain::proof::Proof;
use crate::chain::sum::Sum;
use crate::io::output::{Output, Read};
use crate::params::WINDOW;
use crate::store::record::Record;
use crate::types::codec::prefix;
use crate::types::{HistoryId, PeerId, Round, Ticket};
use crate::vote::{Digest, Memory, Step};
use crate::wire::Message;

/// It keeps rounds within this many of the first. A nonce is sealed in a window or two, and this fits a datagram.
const SPAN: u64 = 128;
/// How many callers' questions may wait for the log.
const MOST_READS: usize = 8;

/// Some rounds, by their distance from a first, each with the first bytes of its set's digest.
type Tags = Vec<(u8, u32)>;

fn tag(digest: Digest) -> u32 {
    u32::from_le_bytes(prefix(&digest.0))
}

#[derive(Default)]
pub(super) struct Resealed {
    /// The rounds that this run has helped to seal before it found its fence, oldest first.
    rounds: Vec<(Round, Term, Proof)>,
    /// The history that they are in. If the owner recovers the world from them, they stand.
    history: HistoryId,
    /// The head from which this run has known its fence, and that the owner has gone on from a later round.
    overtaken_at: Option<Round>,
    reads: Vec<(Ticket, PeerId, Round, Tags)>,
}

impl Peer {
    /// Takes the proof of the round after the head.
    pub(super) fn note_resealed(&mut self, proof: &Proof) {
        let Some(Replica { ledger, window, .. }) = &self.replica else { return };
        let round = ledger.head + 1;
        let term = ledger.term(round);
        let is_in_doubt = self.fence.needed
            && !(self.fence.is_known() || self.fence.is_trusted || term.council.is_large())
            && self.fence.memory(round) >= Memory::Doubtful;
        let seat = window.next().seat.as_ref().filter(|_| is_in_doubt);
        if !seat.is_some_and(|it| it.may_have_sent(proof.statement.attempt, Step::Precommit)) {
            return;
        }
        let Resealed { rounds, history, .. } = &mut self.resealed;
        if std::mem::replace(history, ledger.history()) != *history {
            rounds.clear();
        }
        if rounds.first().is_none_or(|first| round.since(first.0) < SPAN) {
            rounds.push((round, term.clone(), proof.clone()));
        }
    }

    /// Whether the round after the head has a parcel that this run made when it knew of a later recovery. The
    /// owner's history had that round already, so this is another. Its key is not enough: a machine that is
    /// resumed with its old memory finds parcels there that it has forgotten.
    pub(super) fn is_resealed_before_recovery(&mut self, set: &ParcelSet) -> bool {
        let Some(head) = self.replica.as_ref().map(|it| it.ledger.head) else { return false };
        let is_overtaken = self.fence.is_known()
            && matches!(self.lineage(), Lineage::Until(it) if head < it.round);
        let since = &mut self.resealed.overtaken_at;
        *since = since.or(Some(head)).filter(|_| is_overtaken);
        since.is_some_and(|it| head >= it + WINDOW)
            && set.parcels().iter().any(|it| self.publisher.has_in_flight(&it.hash))
    }

    fn resealed_rounds(&self) -> &[(Round, Term, Proof)] {
        let is_current = self.replica.iter().any(|it| it.ledger.history() == self.resealed.history);
        if is_current { &self.resealed.rounds } else { &[] }
    }

    /// What it tells a caller of those rounds, if there are any.
    pub(super) fn resealed_message(&self) -> Option<Message> {
        let rounds = self.resealed_rounds();
        let first = rounds.first()?.0;
        let tags = rounds.iter().map(|it| (it.0.since(first) as u8, tag(it.2.statement.digest)));
        Some(Message::Resealed(first, tags.collect()))
    }

    /// Has the log read, to compare it with the rounds that another peer has sealed.
    pub(super) fn on_resealed(&mut self, from: PeerId, first: Round, tags: Tags) {
        let (ticket, reads) = (self.ticket(), &mut self.resealed.reads);
        if let Some(&(last, _)) = tags.last().filter(|it| u64::from(it.0) < SPAN)
            && first <= self.log.delivered().0
            && reads.len() < MOST_READS
            && reads.iter().all(|it| it.1 != from)
        {
            let read = Read::Blocks { from: first, count: u32::from(last) + 1 };
            self.net.outputs.push_back(Output::Read(ticket, read));
            reads.push((ticket, from, first, tags));
        }
    }

    /// Takes the answer to a read, and shows the proof of the first round that differs.
    pub(super) fn compare_resealed(&mut self, ticket: Ticket, records: &[Record]) {
        let Some(place) = self.resealed.reads.iter().position(|it| it.0 == ticket) else { return };
        let (_, peer, first, tags) = self.resealed.reads.remove(place);
        let rival = records.iter().find_map(|record| {
            let Record::Block(block) = record else { return None };
            let theirs = tags.iter().find(|it| first + u64::from(it.0) == block.round())?;
            block.proof.clone().filter(|it| tag(it.statement.digest) != theirs.1)
        });
        if let Some(proof) = rival {
            self.net.send_message(peer, None, Message::Rival(proof.sum().clone()));
        }
    }

    /// Stops if this is a second proof for one of those rounds, and shows it to the round's other seats.
    pub(super) fn on_rival(&mut self, rival: &Arc<Sum>) {
        let theirs = rival.statement;
        let conflict = self.resealed_rounds().iter().find(|(round, term, own)| {
            rival.would_seal(*round)
                && theirs.anchor == term.anchor
                && theirs.digest != own.statement.digest
        });
        let (Some((round, term, own)), Some(replica)) = (conflict.cloned(), &self.replica) else {
            return;
        };
        let (ledger, council) = (&replica.ledger, &term.council);
        // The others of a council that has ended may all be liars by now, so the proof then needs a vote of
        // this seat's that it cannot have cast if it remembers. One of an earlier attempt it can.
        let signers = rival.signers.unpack(council.len()).unwrap_or_default();
        let has_forgotten = theirs.attempt >= own.statement.attempt
            && signers
                .iter()
                .any(|it| council.id(it.seat) == self.me && it.memory != Memory::Blank);
        let sits = !self.catchup.is_wary(ledger)
            && council.checks_like(&ledger.term(ledger.head + 1).council);
        if !(has_forgotten || sits) || self.notary.prove(&term, round, rival).is_err() {
            return;
        }
        let others = (0..council.len() as u16).map(|seat| council.id(seat));
        for seat in others.filter(|&it| it != self.me) {
            self.net.send_message(seat, ledger.roster.address(seat), Message::Rival(rival.clone()));
        }
        self.equivocators = equivocators(council, [&own, rival]);
        self.stop(End::Diverged);
    }
}
