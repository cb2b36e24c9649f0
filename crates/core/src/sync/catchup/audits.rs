//! When a peer has its history [audited](crate::sync::audit).

use super::Catchup;
use crate::chain::ledger::Ledger;
use crate::context::Context;
use crate::replica::Replica;
use crate::store::record::NoteKind;
use crate::sync::rule::Grounds;
use crate::types::{CheckpointId, Mark};
use crate::wire::MarkAnswer;

impl Catchup {
    /// The peer has fetched a checkpoint to skip to.
    pub(super) fn doubt_unless_witnessed(
        &mut self,
        id @ CheckpointId { round, hash, .. }: CheckpointId,
    ) {
        let of_skip = self.skip.as_ref().map(|it| it.grounds(&self.roots, id));
        let Some(grounds) = of_skip.or_else(|| self.leap.as_ref()?.grounds(id)) else { return };
        self.vetting.on_skip((grounds > Grounds::Witnesses).then_some(Mark { round, hash }));
        self.audit.require(round, grounds);
    }

    /// Asks about what the peer has taken unwitnessed. `is_joining` says that this run has yet to be seen in it.
    pub(super) fn review_audit(&mut self, cx: &mut Context, own: &Ledger, is_joining: bool) {
        if is_joining {
            self.audit.require(own.head, self.vetting.grounds());
        }
        if self.audit.is_open() {
            let auditors = self.audit.auditors(self.rule(false), own);
            self.audit.ask(&mut cx.net, &auditors, own, &self.bootstrap);
        }
        // Other contacts may not be the same at the next start.
        if self.roots.lists_contacts_that_stay(self.origin) {
            self.audit.log(cx);
        }
    }

    /// Takes a witness's answer as a word on what it has delivered. Returns whether the peer has been misled.
    pub fn is_refuted_by(&mut self, own: &Replica, answer: &MarkAnswer) -> bool {
        self.audit.is_open()
            && self.audit.on_answer(
                &self.audit.auditors(self.rule(false), own.ledger()),
                own,
                answer,
            )
    }

    /// What a checkpoint must carry on.
    pub fn note(&self) -> Option<NoteKind> {
        self.audit.note()
    }

    /// Takes back a note from the log, if it is that one.
    pub fn recover(&mut self, own: &Ledger, note: &NoteKind) {
        if let NoteKind::Unaudited(is_open) = *note {
            self.audit.recover(is_open, own.head);
        }
    }
}
