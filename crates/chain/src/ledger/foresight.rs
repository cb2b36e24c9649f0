//! The councils that a change would bring, worked out by the ledger's own rules before anyone publishes it.

use std::sync::Arc;

use super::Ledger;
use crate::change::Application;
use crate::council::Council;
use crate::params::WINDOW;
use crate::types::{CouncilSettings, PeerId, Round};

/// A council that is to come.
pub struct Foreseen {
    pub council: Arc<Council>,
    /// It will be drawn by a lot that is not known yet, so only its size and its thresholds are certain.
    pub is_by_unknown_lot: bool,
}

impl Ledger {
    /// The councils that the end of this term would fix, if these members were `coming` and `going`, and it had these `settings`.
    pub fn councils_after(
        &self,
        (coming, going): (&[Application], &[PeerId]),
        settings: CouncilSettings,
    ) -> Vec<Foreseen> {
        let (mut roster, mut succession) = ((*self.roster).clone(), self.succession.clone());
        let end = Round((self.head.0 + 1).next_multiple_of(WINDOW));
        coming.iter().for_each(|it| roster.suppose_joined(it, end));
        roster.dismiss_all(end, |_, member| going.contains(&member.contact.id));
        succession.amend(settings);
        succession.nominated_liars = self.nominated_liars();
        succession.put_off(self.tempo.early_in_term());
        succession.count(&roster, { self.tempo }.end_term(end), 0);
        let next = succession.next(&roster, &self.terms[1].council, end, &self.chain);
        let is_new =
            |council: &Council| succession.is_by_lot(&roster) && council.seed == self.chain;
        // Successors that are yet to be drawn wait for two terms, in which the silent are evicted.
        let successors = succession.successors.clone().filter(|it| !is_new(it));
        let all = [next].into_iter().chain(successors);
        all.map(|council| Foreseen { is_by_unknown_lot: is_new(&council), council }).collect()
    }
}
