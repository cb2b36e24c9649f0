//! Whether a ban would hold, which a peer asks before it confirms one.

use super::Ledger;
use crate::recovery::Rejected;
use crate::types::{Date, LedgerVersion, PeerId, Revocation};

impl Ledger {
    /// The date that a ban must have, to void every certificate that a player is known to have. From version 4 it
    /// must also be no older than the last recovery, which may have given it up.
    pub fn last_certified(&self, player: PeerId) -> Date {
        let recovered = (self.version() >= LedgerVersion::V4).then(|| self.history().signed());
        self.last_certificate(player).max(recovered.unwrap_or_default())
    }

    fn last_certificate(&self, player: PeerId) -> Date {
        let listed = self.roster.find(player).and_then(|(_, it)| it.validity);
        self.gate.certified_by(player).max(listed.map(|it| it.issued).unwrap_or_default())
    }

    /// Fails if a ban leaves its player in.
    pub fn check_ban(&self, ban: &Revocation) -> Result<(), Rejected> {
        if self.roster.find(ban.player).is_some_and(|it| self.roster.is_last(it.0)) {
            return Err(Rejected::LastVoter);
        }
        let certified = match self.gate.has_revoked(ban) {
            // No recovery has given it up.
            true => self.last_certificate(ban.player),
            false => self.last_certified(ban.player),
        };
        let is_outdated =
            certified > ban.issued && Some(certified) > self.gate.revoked_through(ban.player);
        if is_outdated { Err(Rejected::CertifiedLater(certified)) } else { Ok(()) }
    }

    /// Whether a ban can do nothing more, whoever publishes it from now on.
    pub fn is_spent(&self, ban: &Revocation) -> bool {
        self.version() >= LedgerVersion::V3 && self.gate.certified_by(ban.player) > ban.issued
    }

    /// Returns whether a sealed ban is void. It then stays so, as if its player had a certificate of just after it.
    pub(super) fn spend_if_void(&mut self, ban: &Revocation) -> bool {
        let is_void = self.version() >= LedgerVersion::V3
            && self.check_ban(ban).is_err()
            && !self.gate.has_revoked(ban);
        if is_void && ban.is_authentic(&self.world, self.gate.owner) {
            self.gate.outdate_bans(ban.player, Date(ban.issued.0.saturating_add(1)));
        }
        is_void
    }
}
