//! Which stretches a log may drop from its middle: those that a returning peer can step over.
//!
//! Such a peer proves the checkpoint that ends the hole with two later certificates of its own council,
//! and works out what they must say from empty rounds. Retention and catching up both go by this file.

use std::ops::Range;
use std::sync::Arc;

use crate::chain::ledger::Ledger;
use crate::params::WINDOW;
use crate::store::record::Checkpoint;
use crate::types::{Round, Scheme};

/// The two rounds that prove a checkpoint end this long after it, with the first of the fourth term.
pub(crate) const PROOF_AFTER: u64 = 3 * WINDOW + 1;

/// Whether a log may drop the `stretch` between two checkpoints, in which there is no event. The second has
/// this [`steady_from`](Checkpoint::steady_from), and the log shows no parcel from it through `empty_through`.
pub fn may_drop(stretch: Range<Round>, steady_from: Round, empty_through: Round) -> bool {
    steady_from <= stretch.start && empty_through >= stretch.end + PROOF_AFTER
}

impl Checkpoint {
    /// The earliest head whose council also signs this checkpoint's proofs, if no parcel comes before those.
    ///
    /// It is zero where councils are drawn by lot. They change in every stretch, so keeping one helps nobody.
    pub fn steady_from(&self) -> Round {
        let ledger = &*self.ledger;
        let last = ledger.checkpoints().nth_back(1);
        if last.is_some_and(|it| it.position < ledger.position) {
            return ledger.head;
        }
        if ledger.succession.is_by_lot(&ledger.roster) {
            return Round(0);
        }
        let mut later = Ledger::clone(ledger);
        (0..2 * WINDOW).for_each(|_| drop(later.apply(Arc::default(), Scheme::Bls)));
        later.council_since
    }
}
