//! Finding out that this run has sealed rounds which an earlier run had sealed already.
//!
//! Seats that all go back to backups seal the next rounds anew. One of those holds this run's nonce, so the two
//! histories part no later than there, and the round where they part has one council and one anchor in both.
//! A seat thus keeps what it has sealed with a log that may be old, and names it to whoever calls. A caller
//! whose log has another set for such a round shows its proof.
//!
//! This is kept in memory only. That is what shows this run to be the later one.

use std::sync::Arc;

use super::Restart;
use crate::chain::council::{Term, equivocators};
use crate::chain::histories::Lineage;
use crate::chain::ledger::Ledger;
use crate::chain::proof::Proof;
use crate::chain::sum::Sum;
use crate::context::Context;
use crate::io::output::{Output, Read};
use crate::params::WINDOW;
use crate::replica::Replica;
use crate::store::record::Record;
use crate::sync::catchup::Catchup;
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

impl Restart {
    /// Takes the proof of the round after the head.
    pub fn note_resealed(&mut self, replica: &Replica, proof: &Proof) {
        let (ledger, window) = (replica.ledger(), replica.window());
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

    /// Whether this run knew of a later recovery when it made any parcel for the round after the head. The owner's
    /// history had that round already, so a round with such a parcel is another.
    pub fn is_overtaken(&mut self, head: Round, lineage: Lineage) -> bool {
        let is_overtaken =
            self.fence.is_known() && matches!(lineage, Lineage::Until(it) if head < it.round);
        let since = &mut self.resealed.overtaken_at;
        *since = since.or(Some(head)).filter(|_| is_overtaken);
        since.is_some_and(|it| head >= it + WINDOW)
    }

    fn resealed_rounds(&self, ledger: &Ledger) -> &[(Round, Term, Proof)] {
        let is_current = ledger.history() == self.resealed.history;
        if is_current { &self.resealed.rounds } else { &[] }
    }

    /// What it tells a caller of those rounds, if there are any.
    pub fn resealed_message(&self, ledger: &Ledger) -> Option<Message> {
        let rounds = self.resealed_rounds(ledger);
        let first = rounds.first()?.0;
        let tags =
            rounds.iter().map(|it| (it.0.since(first) as u8, tag(it.2.statement.digest_in(it.0))));
        Some(Message::Resealed(first, tags.collect()))
    }

    /// Has the log read, to compare it with the rounds that another peer has sealed.
    pub fn on_resealed(&mut self, cx: &mut Context, from: PeerId, first: Round, tags: Tags) {
        let (ticket, reads) = (cx.ticket(), &mut self.resealed.reads);
        if let Some(&(last, _)) = tags.last().filter(|it| u64::from(it.0) < SPAN)
            && first <= cx.log.delivered().0
            && reads.len() < MOST_READS
            && reads.iter().all(|it| it.1 != from)
        {
            let read = Read::Blocks { from: first, count: u32::from(last) + 1 };
            cx.net.outputs.push_back(Output::Read(ticket, read));
            reads.push((ticket, from, first, tags));
        }
    }

    /// Takes the answer to a read, and shows the proof of the first round that differs.
    pub fn compare_resealed(&mut self, cx: &mut Context, ticket: Ticket, records: &[Record]) {
        let Some(place) = self.resealed.reads.iter().position(|it| it.0 == ticket) else { return };
        let (_, peer, first, tags) = self.resealed.reads.remove(place);
        let rival = records.iter().find_map(|record| {
            let Record::Block(block) = record else { return None };
            let theirs = tags.iter().find(|it| first + u64::from(it.0) == block.round())?;
            block.proof.clone().filter(|it| tag(it.statement.digest_in(block.round())) != theirs.1)
        });
        if let Some(proof) = rival {
            cx.net.send_message(peer, None, Message::Rival(proof.sum().clone()));
        }
    }

    /// If this is a second proof for one of those rounds, shows both to the round's other seats, and returns the
    /// members that signed both.
    pub fn on_rival(
        &self,
        cx: &mut Context,
        ledger: &Ledger,
        catchup: &Catchup,
        rival: &Arc<Sum>,
    ) -> Option<Vec<PeerId>> {
        let theirs = rival.statement;
        let conflict = self.resealed_rounds(ledger).iter().find(|(round, term, own)| {
            rival.would_seal(*round)
                && theirs.anchor == term.anchor
                && theirs.digest_in(*round) != own.statement.digest_in(*round)
        });
        let (round, term, own) = conflict?;
        let council = &term.council;
        // The others of a council that has ended may all be liars by now, so the proof then needs a vote of
        // this seat's that it cannot have cast if it remembers. One of an earlier attempt it can.
        let signers = rival.signers.unpack(council.len()).unwrap_or_default();
        let has_forgotten = theirs.attempt >= own.statement.attempt
            && signers.iter().any(|it| council.id(it.seat) == cx.me && it.memory != Memory::Blank);
        let sits =
            !catchup.is_wary(ledger) && council.checks_like(&ledger.term(ledger.head + 1).council);
        if !(has_forgotten || sits) || cx.notary.prove(term, *round, rival).is_err() {
            return None;
        }
        let others = (0..council.len() as u16).map(|seat| council.id(seat));
        for seat in others.filter(|&it| it != cx.me) {
            let both = [Message::Rival(rival.clone()), Message::Proof(own.sum().clone())];
            cx.net.send_messages(seat, ledger.roster.address(seat), both.into_iter());
        }
        Some(equivocators(council, [own, rival]))
    }
}
