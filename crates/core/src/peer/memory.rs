//! How far this peer can trust its log to hold its votes, and noticing when it does not.

use serde::Serialize;

use super::Peer;
use crate::chain::sum::Sum;
use crate::council::watermark::{Finding, Watermark};
use crate::types::Round;
use crate::types::codec::{pack, prefix};
use crate::vote::Memory;

impl Peer {
    /// How far it has voted. A driver that can keeps this where it outlives the process but not a reboot,
    /// and so cannot go back with a disk. It stores it after each [`handle_synced`](Self::handle_synced),
    /// before it sends anything, and drops the stored one if that fails.
    pub fn watermark(&self) -> Watermark {
        self.vote_count.watermark(self.fence.whole_from)
    }

    /// Takes the last run's [`watermark`](Self::watermark). Call it before anything else. A peer that
    /// gets none cannot rule out that its log is an old copy, so its council may wait for more seats.
    pub fn check_log(&mut self, watermark: Watermark) {
        match self.vote_count.resume(watermark) {
            Finding::Current => self.fence.on_current(watermark.whole_from),
            Finding::Old => self.on_forgotten_vote(),
            Finding::Nothing => {}
        }
    }

    /// Says that its player has vouched for the log. Call this at that start and at every later one, before
    /// anything else. If the log was a backup, any position may have had another event in some other run.
    pub fn note_trust(&mut self) {
        self.fence.was_trusted = true;
    }

    /// Whether a trusted log, of this peer or of the seats, may have had a position used twice.
    pub fn may_reuse_positions(&self) -> bool {
        self.fence.was_trusted || self.replica.iter().any(|it| it.ledger.may_reuse_positions())
    }

    /// What its votes in a round say of its memory.
    pub(super) fn memory_in(&self, round: Round) -> Memory {
        let memory = |_| self.fence.memory_in(round, self.world.council);
        self.replica.as_ref().map_or(Memory::Blank, memory)
    }

    /// Looks at a checked certificate. A vote is synced before it is sent, so a log that lacks one of
    /// the votes in it is an old copy. Past the fence, so is the memory of this run.
    pub(super) fn look_for_forgotten_vote(&mut self, certificate: &Sum) {
        let Some(replica) = &self.replica else { return };
        let statement = certificate.statement;
        let is_forgotten = |&round: &Round| {
            let Some(seat) = replica.window.open(round).and_then(|it| it.seat.as_ref()) else {
                return false;
            };
            let seats = replica.ledger.term(round).council.len();
            let signers = || certificate.signers.unpack(seats).unwrap_or_default();
            self.fence.memory(round) != Memory::Blank
                && self.heeds_forgotten_votes(seats)
                && !seat.may_have_sent(statement.attempt, statement.step)
                && signers().iter().any(|it| it.seat == seat.number)
        };
        let Some(round) = statement.rounds().find(is_forgotten) else { return };
        if self.fence.memory(round) == Memory::Sure {
            if self.is_liar {
                return;
            }
            self.become_another_run(certificate);
        }
        self.on_forgotten_vote();
    }

    /// This run has gone on once before, as `evidence` shows. Until its new fence it cannot say what became of a key.
    pub(super) fn become_another_run(&mut self, evidence: &impl Serialize) {
        // The same copy may be resumed again, and would draw the same numbers.
        let seed = pack(&(self.fence.nonce, self.net.now.0, evidence));
        self.fence.on_resumed(u64::from_le_bytes(prefix(blake3::hash(&seed).as_bytes())));
        self.publisher.give_up(&mut self.net);
        self.never_ran = false;
    }

    /// A lone seat that is blank stops the world. An owner that has chosen to bear rollbacks lets it
    /// go on from as much as it can fetch.
    pub(super) fn heeds_forgotten_votes(&self, seats: usize) -> bool {
        seats > 1 || self.world.council.rollbacks.is_none_or(|borne| borne == 0)
    }

    pub(super) fn on_forgotten_vote(&mut self) {
        if let Some(note) = self.fence.on_forgotten_vote() {
            self.log.append(&mut self.net.outputs, note.into());
        }
    }
}
