//! Decides what may move the head next: an open round, a replayed round, a recovery or a
//! checkpoint.
//!
//! The owner's recovery can fork the world's history, and the branch that the latest recovery
//! continues is said to *stand*. The head moves only along that branch. A peer whose head is on a
//! discarded branch stops, until a later recovery makes that branch stand again.

use std::sync::Arc;

use super::{End, Peer};
use crate::chain::{Countersigned, Ledger, Lineage, ParcelSet};
use crate::council::hub;
use crate::sync::Progress;
use crate::types::{Gap, Position};

/// A tick spends about this long checking the proofs of replayed rounds, so that the peer stays
/// responsive.
const REPLAY_TICK_US: u64 = 20_000;

impl Peer {
    /// How this peer's history relates to the history of the latest known recovery.
    pub(super) fn lineage(&self) -> Lineage {
        self.histories().lineage(self.ledger().map(Ledger::history).unwrap_or_default())
    }

    pub(super) fn learn_recovery(&mut self, recovery: &Countersigned) {
        if self.recoveries.learn(&mut self.net, &mut self.log, recovery) {
            self.review_head();
        }
    }

    /// Stops the peer if a recovery has discarded its head, and resumes the peer if a later
    /// recovery has restored that head.
    pub(super) fn review_head(&mut self) {
        let head = self.ledger().map(|ledger| ledger.head);
        let is_given_up = matches!(self.lineage(), Lineage::Until(it) if head > Some(it.round));
        match (self.end, is_given_up) {
            (None, true) => self.stop(End::Overruled),
            (Some(End::Overruled), false) => self.end = None,
            _ => {}
        }
    }

    /// The next round's set, if no vote decides it: either the parcel with the owner's recovery, or
    /// the empty set in the rounds that follow a recovery.
    pub(super) fn dictated_round(&self) -> Option<Arc<ParcelSet>> {
        let ledger = self.ledger()?;
        match self.histories().due(ledger.history(), ledger.head) {
            Some(recovery) => Some(Arc::new(vec![recovery.parcel.clone()].into())),
            None => ledger.is_recovering().then(Arc::default),
        }
    }

    /// Whether this peer may apply its next round now. The check can make the peer ask others about recoveries,
    /// so call it only when a next round may be ready.
    fn may_advance(&mut self) -> bool {
        let latest = self.histories().latest();
        self.end.is_none()
            && !self.log.is_backed_up()
            && !matches!(self.lineage(), Lineage::Unknown(_))
            && self.catchup.has_heard_the_news(&mut self.net, latest)
    }

    /// Delivers the open rounds after the head that are sealed and here in full.
    pub(super) fn deliver_sealed(&mut self) {
        while let Some(next) = self.replica.as_ref().map(|it| it.window.next())
            && let voted = next.outcome().map(|set| (set.clone(), next.proof.clone()))
            && let Some((set, proof)) = self.dictated_round().map(|set| (set, None)).or(voted)
            && self.may_advance()
        {
            if proof.is_none() && self.ledger().is_some_and(|it| !it.is_dictated(&set)) {
                // The owner's recovery continues from this peer's history and round, but names a
                // different chain hash than this peer has. So this peer has diverged.
                return self.stop(End::Diverged);
            }
            self.replica.iter_mut().for_each(|it| hub::judge(&self.net, it));
            self.deliver(set, proof);
        }
    }

    /// Requests the next rounds of a replay, and applies the rounds or the checkpoint that have
    /// arrived.
    pub(super) fn replay(&mut self) {
        if !self.catchup.is_busy() {
            return;
        }
        self.catchup.fetch(&mut self.net, self.replica.as_ref().map(|it| &*it.ledger));
        let enough_us = self.voting.notary.spent_us + REPLAY_TICK_US;
        while self.voting.notary.spent_us < enough_us
            && self.may_advance()
            && let own = self.replica.as_ref().map(|it| &*it.ledger)
            && let Some(progress) = self.catchup.next(&mut self.net, own, &mut self.voting.notary)
        {
            match progress {
                Progress::Round(set, proof, provider) => {
                    let recovery = own.and_then(|ledger| ledger.recovery_in(&set));
                    recovery.iter().for_each(|recovery| self.learn_recovery(recovery));
                    let dictated = self.dictated_round();
                    if dictated
                        .as_ref()
                        .map_or(recovery.is_some(), |it| it.digest() != set.digest())
                    {
                        self.catchup.refuse_round(&mut self.net, provider);
                        continue;
                    }
                    self.catchup.accept_round(self.net.now);
                    self.deliver(set, proof.filter(|_| dictated.is_none()));
                }
                Progress::Checkpoint(ledger) if self.may_skip_to(&ledger) => self.skip_to(ledger),
                Progress::Checkpoint(_) => self.catchup.refuse_checkpoint(self.net.now),
                Progress::OtherHistory => self.stop(End::Diverged),
            }
            (self.catchup.has_replayed, self.voting.fence.needed) = (true, false);
        }
    }

    /// Whether a checkpoint is ahead of this peer's head, and both are known to be in the history
    /// that the latest recovery continues.
    fn may_skip_to(&mut self, ledger: &Ledger) -> bool {
        if ledger.world != self.world.id() || self.ledger().is_some_and(|it| it.head >= ledger.head)
        {
            return false;
        }
        ledger.recoveries.iter().for_each(|it| self.learn_recovery(&it.recovery));
        self.ledger().into_iter().chain([ledger]).all(|it| self.histories().stands(it))
    }

    /// Makes a checkpoint the head, and reports the events before it as lost.
    fn skip_to(&mut self, ledger: Arc<Ledger>) {
        let own = self.ledger().map(|own| own.position);
        let (after, through) = (own.unwrap_or(Position(0)), ledger.position);
        // The peer forgets its votes and its parcels for the rounds that were open.
        self.voting.fence.on_skip(ledger.head);
        self.publisher.give_up(&mut self.net);
        self.publisher.keys.skip(own, &ledger.keys);
        self.adopt(ledger);
        self.write_checkpoint((through > after).then_some(Gap::Lost { after, through }));
        self.catchup.note_advance(&mut self.net);
        self.net.hurry();
    }
}
