//! The token bucket that limits rates for peers, gateways and relays.

use std::collections::BTreeMap;
use std::time::Duration;

use super::units::Time;

/// Full buckets are dropped before a table has grown to twice the others, and this many more.
const SPARE_BUCKETS: usize = 256;

/// Earns tokens at a steady rate. It may run into debt, so that a message of any size gets its turn.
#[derive(Clone, Copy)]
pub struct Bucket {
    pub per_s: f64,
    /// It saves up for this long at most.
    burst_s: f64,
    tokens: f64,
    at: Time,
}

impl Bucket {
    /// A full one.
    pub fn new(per_s: f64, burst: Duration) -> Self {
        let burst_s = burst.as_secs_f64();
        Self { per_s, burst_s, tokens: per_s * burst_s, at: Time(0) }
    }

    /// The most that it saves up.
    pub fn size(&self) -> f64 {
        self.per_s * self.burst_s
    }

    /// What it holds, which is negative while it is in debt.
    pub fn tokens(&self, now: Time) -> f64 {
        let earned = self.per_s * now.0.saturating_sub(self.at.0) as f64 / 1e6;
        (self.tokens + earned).min(self.size())
    }

    /// Adds what it has earned, and returns what it then holds.
    pub fn refill(&mut self, now: Time) -> f64 {
        (self.tokens, self.at) = (self.tokens(now), now);
        self.tokens
    }

    pub fn has_tokens(&mut self, now: Time) -> bool {
        self.refill(now) > 0.0
    }

    /// Takes tokens, as of the last refill.
    pub fn spend(&mut self, tokens: usize) {
        self.tokens -= tokens as f64;
    }

    /// Spends, unless it is empty.
    pub fn covers(&mut self, now: Time, tokens: usize) -> bool {
        self.has_tokens(now).then(|| self.spend(tokens)).is_some()
    }

    /// Gives tokens back, as far as they fit.
    pub fn refund(&mut self, tokens: usize) {
        self.tokens = (self.tokens + tokens as f64).min(self.size());
    }

    /// Forgives whatever it owes beyond what it earns in `longest`.
    pub fn cap_debt(&mut self, longest: Duration) {
        self.tokens = self.tokens.max(-self.per_s * longest.as_secs_f64());
    }
}

/// A bucket for each key. Keys may cost nothing to make, so it forgets those whose buckets are full.
pub struct Buckets<K> {
    full: Bucket,
    in_use: BTreeMap<K, Bucket>,
    /// How many were left by the last sweep.
    kept: usize,
}

impl<K: Ord> Buckets<K> {
    pub fn new(per_s: f64, burst: Duration) -> Self {
        Self { full: Bucket::new(per_s, burst), in_use: BTreeMap::new(), kept: 0 }
    }

    pub fn tokens(&self, now: Time, key: &K) -> f64 {
        self.in_use.get(key).unwrap_or(&self.full).tokens(now)
    }

    /// A key's bucket, refilled.
    pub fn of(&mut self, now: Time, key: K) -> &mut Bucket {
        if self.in_use.len() >= 2 * self.kept + SPARE_BUCKETS {
            self.sweep(now);
        }
        let bucket = self.in_use.entry(key).or_insert(self.full);
        bucket.refill(now);
        bucket
    }

    /// Frees the memory of full buckets, which changes no answer.
    pub fn sweep(&mut self, now: Time) {
        self.in_use.retain(|_, it| it.tokens(now) < it.size());
        self.kept = self.in_use.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::rng::Rng;

    const BURST: Duration = Duration::from_millis(250);

    #[test]
    fn no_stretch_of_time_gets_more_than_its_earnings_a_burst_and_one_message() {
        for seed in 0..20 {
            let (mut rng, mut bucket) = (Rng::with_seed(seed), Bucket::new(1e6, BURST));
            let (mut now, mut granted) = (0, Vec::new());
            for _ in 0..500 {
                let longest = if rng.usize(..50) == 0 { 900_000 } else { 2000 };
                now += rng.u64(..longest);
                let tokens = rng.usize(..40_000);
                granted.extend(bucket.covers(Time(now), tokens).then_some((now, tokens as u64)));
            }
            assert!((50..450).contains(&granted.len()), "seed {seed}: {}", granted.len());
            for (first, &(from, _)) in granted.iter().enumerate() {
                let mut before = 0;
                for &(at, tokens) in &granted[first..] {
                    assert!(before < at - from + 250_000, "seed {seed}, from {from} to {at}");
                    before += tokens;
                }
            }
        }
    }

    #[test]
    fn a_table_stays_small_under_fresh_keys_and_forgets_no_debt() {
        let mut table = Buckets::new(1000.0, BURST);
        table.of(Time(0), 0).spend(200_000);
        for key in 1..100_000 {
            table.of(Time(key * 1000), key).spend(10);
            assert!(table.in_use.len() < 2 * SPARE_BUCKETS);
        }
        assert_eq!(table.tokens(Time(100_000_000), &0), -99_750.0);
    }
}
