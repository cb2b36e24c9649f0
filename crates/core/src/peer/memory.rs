//! How far this peer can trust its log to hold its votes, and noticing when it does not.

use std::sync::Arc;

use serde::Serialize;

use super::{End, Peer};
use crate::chain::change::Abdication;
use crate::chain::sum::Sum;
use crate::council::watermark::Watermark;
use crate::replica::Replica;
use crate::restart::Forgetful;
use crate::types::{Round, Time};
use crate::vote::Memory;

impl Peer {
    /// How far it has voted. A driver that can keeps this where it outlives the process but not a reboot,
    /// and so cannot go back with a disk. It stores it after each [`handle_synced`](Self::handle_synced),
    /// before it sends anything, and drops the stored one if that fails.
    pub fn watermark(&self) -> Watermark {
        self.restart.watermark()
    }

    /// Takes the last run's [`watermark`](Self::watermark). Call it before anything else. A peer that
    /// gets none cannot rule out that its log is an old copy, so its council may wait for more seats.
    pub fn check_log(&mut self, watermark: Watermark) {
        self.restart.check_log(&mut self.cx, watermark);
    }

    /// The same for a watermark that later runs may not have moved. It can show the log to be old, and never vouches for it.
    pub fn check_log_loosely(&mut self, watermark: Watermark) {
        self.restart.check_log_loosely(&mut self.cx, watermark);
    }

    /// Says that its machine has been restored from a snapshot of its memory, so that this run may have gone on
    /// before. It then goes on as after a reboot. Call this before any other input, with a new random `seed`.
    pub fn handle_restored(&mut self, now: Time, seed: [u8; 32]) {
        self.wake(now);
        self.become_another_run(&seed);
        self.cx.hurry();
    }

    /// Says that its player has vouched for the log. Call this at that start and at every later one, before
    /// anything else. If the log was a backup, any position may have had another event in some other run.
    pub fn note_trust(&mut self) {
        self.restart.note_trust();
    }

    /// Whether a trusted log, of this peer or of the seats, may have had a position used twice.
    pub fn may_reuse_positions(&self) -> bool {
        self.restart.fence().was_trusted
            || self.replica.iter().any(|it| it.ledger().may_reuse_positions())
    }

    /// What its votes in a round say of its memory.
    pub(super) fn memory_in(&self, round: Round) -> Memory {
        let memory = |doubts| self.restart.fence().memory_in(round, doubts);
        self.ledger().map(|it| it.doubts_logs()).map_or(Memory::Blank, memory)
    }

    /// Acts on a checked certificate that has a vote which this peer does not remember.
    pub(super) fn look_for_forgotten_vote(&mut self, certificate: &Sum) {
        let Some(replica) = &self.replica else { return };
        let Some(forgetful) = self.restart.find_forgotten_vote(replica, certificate) else {
            return;
        };
        if forgetful == Forgetful::Run {
            self.become_another_run(certificate);
        }
        self.restart.on_forgotten_vote(&mut self.cx);
    }

    pub(super) fn become_another_run(&mut self, evidence: &impl Serialize) {
        self.restart.become_another_run(&self.cx, evidence);
        self.publishing.give_up(&mut self.cx.net);
    }

    /// Takes what may be this peer's own word that its council has ended.
    pub(super) fn on_abdication(&mut self, abdication: &Abdication) {
        let Some(ledger) = self.replica.as_ref().map(Replica::ledger) else { return };
        let seats = ledger.term(ledger.head + 1).council.len();
        if self.restart.on_abdication(&mut self.cx, ledger, abdication) {
            self.stop_if_forked();
            if let Some(replica) = self.replica.as_ref().filter(|_| self.end.is_none()) {
                self.restart.doubt_log(&mut self.cx, replica.ledger(), seats);
            }
        }
    }

    /// Takes what may be a second proof for a round that this run has sealed.
    pub(super) fn on_rival(&mut self, rival: &Arc<Sum>) {
        if let Some(replica) = &self.replica
            && let Some(equivocators) =
                self.restart.on_rival(&mut self.cx, replica.ledger(), &self.catchup, rival)
        {
            self.diverge(equivocators);
        }
    }

    /// Even a peer that has diverged does this, once a round.
    pub(super) fn review_small_councils(&mut self) {
        self.stop_if_forked();
        let Some(replica) = &self.replica else { return };
        let (me, is_running) = (self.membership.contact(), self.end.is_none());
        let word =
            self.restart.review_small_councils(&mut self.cx, replica.ledger(), me, is_running);
        self.publishing.change(&self.cx, replica, word);
    }

    fn stop_if_forked(&mut self) {
        if self.end.is_none()
            && self.ledger().is_some_and(|it| self.restart.has_forked(it, &self.catchup))
        {
            self.stop(End::Diverged);
        }
    }
}
