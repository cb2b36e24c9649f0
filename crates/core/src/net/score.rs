//! A link's score says how well it answers requests for parcels. Gossip prefers the links that answer
//! well.

use std::time::Duration;

/// A link that fails most requests is penalised for this many rounds, in which it is asked only if no
/// other link can be. The figure is a guess.
const PENALTY_ROUNDS: u16 = 300;

#[derive(Default)]
pub(crate) struct Score {
    /// The share of about the last 64 requests that the link left unanswered.
    failure_share: f32,
    /// For how many more rounds the link is penalised.
    penalty_rounds: u16,
}

impl Score {
    /// Notes that the link answered a request, or `failed` to.
    pub fn on_request(&mut self, failed: bool) {
        self.failure_share += (f32::from(failed) - self.failure_share) / 64.0;
    }

    /// Notes that the link has sent a forgery, which counts as failing every request.
    pub fn on_forgery(&mut self) {
        self.failure_share = 1.0;
    }

    /// Lets old failures fade, and starts a penalty or counts one down. Call this once a round.
    pub fn review(&mut self) {
        self.failure_share *= 0.99;
        let served = self.penalty_rounds.saturating_sub(1);
        self.penalty_rounds = if self.failure_share > 0.5 { PENALTY_ROUNDS } else { served };
    }

    /// Whether the link has lately failed most requests, or sent a forgery.
    pub fn is_penalised(&self) -> bool {
        self.penalty_rounds > 0
    }

    /// The expected time of a request, allowing for those that fail. A penalty outweighs any round
    /// trip.
    pub fn cost(&self, round_trip: Duration) -> Duration {
        let penalty = Duration::from_secs(self.penalty_rounds.into());
        round_trip.mul_f32(1.0 + 4.0 * self.failure_share) + penalty
    }
}
