//! The ledger's part in [topics](crate::topics). Version 0 has none.

use super::Ledger;
use crate::block::Block;
use crate::parcel::{Item, Parcel};
use crate::topics::{Head, Index, RoundEnd};
use crate::types::LedgerVersion;

impl Ledger {
    /// Whether a parcel names a topic in version 0, which could prove that to no client. No release has sealed one.
    pub(super) fn names_topic_too_soon(&self, parcel: &Parcel) -> bool {
        self.version() < LedgerVersion::V1 && parcel.events().any(|it| matches!(it, Item::Topic(_)))
    }

    /// Extends the chain of topics by the next round's block.
    pub(super) fn index_topics(&mut self, block: &Block) {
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
