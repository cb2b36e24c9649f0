//! The vote key of a peer that its world does not name as a voter.
//!
//! The ledger ignores such a peer's application if it has a vote key, and only the owner's recovery can seat it. So it
//! holds its key back, except to countersign a recovery and for as long as the roster then lists it as a voter.
//! Once the named voters can go on alone, it leaves and joins again without the key.

use super::Peer;
use crate::types::VoteSecret;

impl Peer {
    pub(super) fn any_vote_secret(&self) -> Option<VoteSecret> {
        self.cx.identity.vote_secret().copied().or(self.cx.spare_vote_secret)
    }

    pub(super) fn review_spare_vote_key(&mut self) {
        let me = self.ledger().and_then(|it| it.roster.find(self.cx.me));
        let is_voter = me.is_some_and(|(_, me)| me.vote_key.is_some());
        if let Some(spare) = self.cx.spare_vote_secret
            && is_voter != self.cx.identity.vote_secret().is_some()
        {
            let secret = is_voter.then_some(spare);
            self.cx.identity = self.cx.identity.clone().with_vote_secret(secret);
            self.membership.set_vote_key(secret.map(|it| self.cx.notary.scheme.key(&it)));
            self.catchup.set_can_vote(is_voter);
        }
    }
}
