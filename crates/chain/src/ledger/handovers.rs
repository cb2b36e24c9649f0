//! What the ledger tells its [trustees](crate::trusteeship). Version 0 has none.

use std::collections::VecDeque;
use std::sync::Arc;

use super::Ledger;
use crate::change::Work;
use crate::parcel::Parcel;
use crate::recovery::Countersigned;
use crate::trusteeship::{TermEnd, Trusteeship};
use crate::types::{CheckpointId, LedgerVersion, Mark, Round, Scheme, VoteSignature};

impl Ledger {
    /// The name of the sitting trustees.
    pub fn pin(&self) -> Option<Mark> {
        self.trusteeship.sitting().map(|it| it.mark())
    }

    /// The checkpoints before the head.
    pub(crate) fn earlier_checkpoints(&self) -> &Arc<VecDeque<CheckpointId>> {
        &self.checkpoints
    }

    fn term_end(&self) -> Option<TermEnd<'_>> {
        (self.version() >= LedgerVersion::V1).then(|| TermEnd {
            round: self.head,
            history: self.history(),
            chain: self.chain,
            roster: &self.roster,
            council: (!self.succession.is_by_lot(&self.roster)).then_some(&self.terms[1].council),
            liars_percent: self.succession.settings().liars_percent,
            early_since_proposal: self.tempo.early.saturating_sub(self.tempo.early_by_proposal),
        })
    }

    pub(super) fn seat_first_trustees(&mut self) {
        self.trusteeship =
            self.term_end().map(|it| Trusteeship::founded(&it).into()).unwrap_or_default();
    }

    pub(super) fn seat_trustee_of(&mut self, recovery: &Countersigned) {
        if self.version() >= LedgerVersion::V1 {
            self.trusteeship = Arc::new(Trusteeship::recovered(recovery));
        }
    }

    pub(super) fn propose_to_trustees(&mut self) {
        let mut trusteeship = std::mem::take(&mut self.trusteeship);
        if let Some(end) = self.term_end() {
            Arc::make_mut(&mut trusteeship).end_term(&end, self.checkpoints.iter().copied());
        }
        if trusteeship.was_asked_in(self.head) {
            self.tempo.early_by_proposal = self.tempo.early;
        }
        self.trusteeship = trusteeship;
    }

    /// Trustees sign even in a world with no events, whose history must not count as long for that.
    pub(super) fn endorse(
        &mut self,
        parcel: &Parcel,
        endorsement: (Round, VoteSignature),
        scheme: Scheme,
        work: &mut Work,
    ) {
        let (rules, trusteeship) = ((&self.world, scheme), Arc::make_mut(&mut self.trusteeship));
        if let Some(author) = self.roster.member(parcel.header.name.slot)
            && trusteeship.on_endorsement(rules, author, endorsement)
            && parcel.placed_items().count() == 1
        {
            work.trustees_bytes += parcel.bytes.len() as u64;
        }
    }
}
