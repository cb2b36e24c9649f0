//! Proving to a client, who has no ledger, that it has every event of some topics.
//!
//! The events of a round that name topics go in a Merkle trie, its [`Index`]. The ledger chains the roots, and
//! the end of that chain is the [`Tip`]. After a round is sealed, most [trustees](crate::handover) sign the tip in a
//! [`Head`]. A gateway sends a client its [`Slice`] of each index, and a [`TopicReader`] works out the chain from
//! those. If that ends in a signed head, nothing was left out, added or moved.

mod head;
mod index;
mod reader;
mod sections;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use self::head::{Head, HeadTally, HeadVote, SignedHead};
pub use self::index::{Index, MAX_TOPICS, RoundEnd, Slice, Tip, TopicRound, Topics};
pub use self::reader::TopicReader;
pub use self::sections::{Sections, select_sections};
use crate::params::QUIET_BATCH;
use crate::types::Round;

/// Trustees sign heads for this many rounds after a member has asked for that.
pub const SIGNING_ROUNDS: u64 = 6000;

/// What the ledger keeps of topics. It does not grow with their number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TopicChain {
    pub tip: Tip,
    /// The first round after which nobody signs a head.
    pub signed_until: Round,
}

impl TopicChain {
    /// Whether trustees sign a head after the round that has just been applied. A client must be able to tell a
    /// quiet world from a stalled gateway, so they also sign each batch of empty rounds.
    pub(crate) fn is_due(&self, round: Round) -> bool {
        let is_asked = self.signed_until == round + SIGNING_ROUNDS;
        round < self.signed_until
            && (self.tip.end.round == round || round.0.is_multiple_of(QUIET_BATCH) || is_asked)
    }
}
