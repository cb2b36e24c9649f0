//! Divides a gateway's share of the world among its clients.
//!
//! Keys cost nothing to make, so a client's events come out of the share of the member that carries them. A crowd
//! of strangers can thus take no more from the other members than its gateways could.

use std::collections::BTreeMap;

use crate::chain::ledger::Usage;
use crate::chain::shares::fair_share;
use crate::types::{PeerId, Round};

/// The busiest clients are held to a max-min fair share of so much of the gateway's ration. Those within that
/// share may go on up to the second figure, and the rest is kept for the gateway's own game.
const DIVIDED_SHARE: f64 = 0.5;
pub(super) const MOST_SHARE: f64 = 0.75;

#[derive(Default)]
pub(crate) struct ClientShares {
    usages: BTreeMap<PeerId, Usage>,
    all: Usage,
    /// The usage that one client may have, and that all may.
    limits: (u64, u64),
}

impl ClientShares {
    /// Call this once a round, with the usage that this peer may have.
    pub fn review(&mut self, round: Round, ration: f64) {
        self.usages.retain(|_, usage| usage.at(round) > 0);
        let demands = self.usages.values().map(|it| it.at(round)).collect();
        let divided = (DIVIDED_SHARE * ration) as u64;
        self.limits = (fair_share(demands, divided).min(divided), (MOST_SHARE * ration) as u64);
    }

    pub fn has_room(&self, client: PeerId, round: Round) -> bool {
        self.usages.get(&client).is_none_or(|it| it.at(round) <= self.limits.0)
            && self.all.at(round) <= self.limits.1
    }

    pub fn charge(&mut self, client: PeerId, round: Round, bytes: usize) {
        self.usages.entry(client).or_default().add(round, bytes);
        self.all.add(round, bytes);
    }
}
