//! The ledger's part in [topics](crate::topics). Version 0 has none.

use super::Ledger;
use crate::block::Block;
use crate::topics::{Head, Index, RoundEnd, Tip};
use crate::types::LedgerVersion;

impl Ledger {
    /// Extends the chain of topics by the next round's block. The round before was of the `last` version.
    pub(super) fn index_topics(&mut self, block: &Block, last: LedgerVersion) {
        if self.version() < LedgerVersion::V1 {
            return;
        } else if last < LedgerVersion::V1 {
            self.topics.tip = Tip::beginning(self.head, self.position);
        }
        if let Some(index) = Index::of(block) {
            self.topics.tip = self.topics.tip.after(&index);
        }
    }

    /// What the sitting trustees sign after the block that it has just applied, if anything.
    pub fn head_to_sign(&self, block: &Block) -> Option<Head> {
        let (tip, snapshot) = (self.topics.tip, self.snapshots.sealed.last().copied());
        self.topics.is_due(self.head).then(|| Head { end: RoundEnd::of(block), tip, snapshot })
    }
}
