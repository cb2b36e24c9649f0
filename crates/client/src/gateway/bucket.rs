//! A token bucket that may run into debt, so that a message of any size gets its turn.

use std::time::Duration;

use murmuration_chain::types::Time;

pub(super) struct Bucket {
    pub per_s: f64,
    /// It saves up for this long at most.
    burst: Duration,
    tokens: f64,
    at: Time,
}

impl Bucket {
    /// A full one.
    pub fn new(now: Time, per_s: f64, burst: Duration) -> Self {
        Self { per_s, burst, tokens: per_s * burst.as_secs_f64(), at: now }
    }

    pub fn has_tokens(&mut self, now: Time) -> bool {
        let earned = self.per_s * now.since(self.at).as_secs_f64();
        self.tokens = (self.tokens + earned).min(self.per_s * self.burst.as_secs_f64());
        self.at = now;
        self.tokens > 0.0
    }

    pub fn spend(&mut self, tokens: usize) {
        self.tokens -= tokens as f64;
    }

    /// Spends, unless it is in debt.
    pub fn covers(&mut self, now: Time, tokens: usize) -> bool {
        self.has_tokens(now).then(|| self.spend(tokens)).is_some()
    }
}
