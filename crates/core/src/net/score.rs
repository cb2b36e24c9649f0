//! How well a link answers requests for parcels. Gossip prefers the links that do.

use std::time::Duration;

/// The share of failures is an average over about this many requests. A guess.
const REMEMBERED_REQUESTS: f32 = 64.0;
/// How many rounds a link that fails most requests is used only for want of others. A guess.
const PENALTY_ROUNDS: u16 = 300;

#[derive(Default)]
pub(crate) struct Score {
    /// The recent share of requests that the link left unanswered.
    failure_share: f32,
    /// For how many more rounds it comes last.
    penalty_rounds: u16,
    /// For how many more it is remembered as a forger.
    forger_rounds: u16,
}

impl Score {
    /// A request was answered, or has `failed`.
    pub fn on_request(&mut self, failed: bool) {
        self.failure_share += (f32::from(failed) - self.failure_share) / REMEMBERED_REQUESTS;
    }

    /// The link has sent a forgery, which counts as failing every request.
    pub fn on_forgery(&mut self) {
        (self.failure_share, self.forger_rounds) = (1.0, PENALTY_ROUNDS);
    }

    /// Lets old failures fade, and starts or serves a penalty. Call this once a round.
    pub fn review(&mut self) {
        self.failure_share *= 0.99;
        self.forger_rounds = self.forger_rounds.saturating_sub(1);
        let served = self.penalty_rounds.saturating_sub(1);
        self.penalty_rounds = if self.failure_share > 0.5 { PENALTY_ROUNDS } else { served };
    }

    /// Whether the link has lately failed most requests, or sent a forgery.
    pub fn is_penalised(&self) -> bool {
        self.penalty_rounds > 0
    }

    /// Whether it has lately sent a forgery. No load or loss explains that, so its claims count for nothing.
    pub fn has_forged(&self) -> bool {
        self.forger_rounds > 0
    }

    /// What a request costs in time, allowing for those that fail. A penalty outweighs any distance.
    pub fn cost(&self, round_trip: Duration) -> Duration {
        let penalty = Duration::from_secs(self.penalty_rounds.into());
        round_trip.mul_f32(1.0 + 4.0 * self.failure_share) + penalty
    }
}
