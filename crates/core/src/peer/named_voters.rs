//! The vote key of a peer that its world does not name as a voter.
//!
//! The ledger ignores such a peer's application if it has a vote key, and only the owner's recovery can seat it. So it
//! holds its key back, except to countersign a recovery and for as long as the roster lists it as a voter.
//! Once the named voters can go on alone, it joins again without the key. One that the owner names joins again with it.

use super::Peer;
use crate::chain::ledger::Ledger;
use crate::types::{VoteSecret, Voters};

impl Peer {
    /// Who may vote, as far as this peer has followed its world.
    pub fn voters(&self) -> Voters {
        let founding = || Voters { named: self.cx.world.voters.clone(), ..Voters::default() };
        self.ledger().map_or_else(founding, Ledger::voters)
    }

    pub(super) fn any_vote_secret(&self) -> Option<VoteSecret> {
        self.cx.identity.vote_secret().copied().or(self.cx.spare_vote_secret)
    }

    pub(super) fn review_spare_vote_key(&mut self) {
        let Some((ledger, own)) = self.ledger().zip(self.any_vote_secret()) else { return };
        let is_voter = ledger.may_join_as_voter(self.cx.me)
            || ledger.roster.find(self.cx.me).is_some_and(|(_, me)| me.vote_key.is_some());
        if is_voter != self.cx.identity.vote_secret().is_some() {
            let secret = is_voter.then_some(own);
            self.cx.spare_vote_secret = Some(own);
            self.cx.identity = self.cx.identity.clone().with_vote_secret(secret);
            self.membership.set_vote_key(secret.map(|it| self.cx.notary.scheme.key(&it)));
            self.catchup.set_can_vote(is_voter);
        }
    }
}
