//! Whether a ban would hold, which a peer asks before it confirms one.

use super::Ledger;
use crate::recovery::Rejected;
use crate::types::{Date, PeerId, Revocation};

impl Ledger {
    /// The date that a ban must have, to void every certificate that a player is known to have.
    pub fn last_certified(&self, player: PeerId) -> Date {
        let listed = self.roster.find(player).and_then(|(_, it)| it.validity);
        self.gate.certified_by(player).max(listed.map(|it| it.issued).unwrap_or_default())
    }

    /// Fails if a ban leaves its player in.
    pub fn check_ban(&self, ban: &Revocation) -> Result<(), Rejected> {
        let certified = self.last_certified(ban.player);
        if certified > ban.issued && Some(certified) > self.gate.revoked_through(ban.player) {
            return Err(Rejected::CertifiedLater(certified));
        }
        let is_last = self.roster.find(ban.player).is_some_and(|it| self.roster.is_last(it.0));
        if is_last { Err(Rejected::LastVoter) } else { Ok(()) }
    }
}
