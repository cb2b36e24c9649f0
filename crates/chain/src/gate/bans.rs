//! What the gate remembers so that a ban is judged by the right date, and can be shown to games.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Gate;
use crate::types::{Date, LedgerVersion, PeerId, Revocation};

/// How many of the latest certificates are remembered, so that a ban of a player who is away can cover them.
/// Each takes 38 bytes of a checkpoint.
const LATEST_CERTIFICATES: usize = 4096;
const LATEST_CERTIFICATES_BEFORE_V4: usize = 64;

/// From version 4.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bans {
    /// No certificate that has been forgotten is dated later.
    forgotten: Date,
    /// The owner's word for each ban in force, unless an earlier version has sealed it.
    pub(super) signed: Arc<BTreeMap<PeerId, Revocation>>,
}

impl Gate {
    /// The bans in force whose signatures it has.
    #[doc(hidden)]
    pub fn signed_bans(&self) -> impl Iterator<Item = &Revocation> {
        self.bans.signed.values()
    }

    /// No certificate that it has let in for a player is dated later than this.
    #[doc(hidden)]
    pub fn certified_by(&self, player: PeerId) -> Date {
        self.latest_certificates.get(&player).copied().unwrap_or_else(|| self.forgotten())
    }

    fn forgotten(&self) -> Date {
        let latest = &self.latest_certificates;
        if self.version >= LedgerVersion::V4 || latest.len() < LATEST_CERTIFICATES_BEFORE_V4 {
            self.bans.forgotten
        } else {
            latest.values().copied().min().unwrap_or_default()
        }
    }

    /// Call this just before it follows version 4, whose longer list does not show that it has been full.
    pub(crate) fn note_forgotten(&mut self) {
        self.bans.forgotten = self.forgotten();
    }

    /// A ban of this player must have this date from now on, or a later one.
    pub(crate) fn outdate_bans(&mut self, player: PeerId, date: Date) {
        if self.version < LedgerVersion::V2 || date <= self.certified_by(player) {
            return;
        }
        let is_v4 = self.version >= LedgerVersion::V4;
        let latest = Arc::make_mut(&mut self.latest_certificates);
        latest.insert(player, date);
        if latest.len() > if is_v4 { LATEST_CERTIFICATES } else { LATEST_CERTIFICATES_BEFORE_V4 }
            && let Some((&earliest, &date)) = latest.iter().min_by_key(|it| it.1)
        {
            latest.remove(&earliest);
            if is_v4 {
                self.bans.forgotten = self.bans.forgotten.max(date);
            }
        }
    }
}
