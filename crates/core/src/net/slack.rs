//! How much longer each hop takes than its path explains, because the world's machines are busy.
//!
//! A peer's own ticks show only its own machine, and only once that is starved. Heartbeats show everyone's.
//! Each neighbouring voter gives one figure however often it speaks, and the median counts, so a minority
//! of liars cannot move it. A queue in one direction is a line's, and [the uplink's](super::uplink) business.

use std::time::Duration;

use crate::types::stats::quantile;

/// Few hops are later than this many times the mean.
const MEANS: f64 = 3.0;
/// The other waits allow for this share of a round already, which covers an ordinary network's jitter.
const ALLOWED_ROUNDS: f64 = 0.22;
/// It is at most this many rounds.
const MOST_ROUNDS: u32 = 2;
/// It follows a rise within the first number of rounds, and a fall within the second.
const FOLLOWING_ROUNDS: (f64, f64) = (2.0, 16.0);

#[derive(Default)]
pub(crate) struct Slack {
    mean_delay: Duration,
    /// What to allow for each hop.
    pub per_hop: Duration,
}

impl Slack {
    /// Takes each voter's mean delays above the least, out and back. Call this once a round.
    pub fn review(&mut self, round: Duration, delays: impl Iterator<Item = [Duration; 2]> + Clone) {
        let [out, back] = [0, 1].map(|way| quantile(delays.clone().map(|it| it[way]), 0.5));
        let delay = out.min(back).unwrap_or_default();
        let rounds = if delay > self.mean_delay { FOLLOWING_ROUNDS.0 } else { FOLLOWING_ROUNDS.1 };
        self.mean_delay = self.mean_delay.mul_f64(1.0 - 1.0 / rounds) + delay.div_f64(rounds);
        let allowed = round.max(Duration::from_millis(100)).mul_f64(ALLOWED_ROUNDS);
        self.per_hop =
            self.mean_delay.mul_f64(MEANS).saturating_sub(allowed).min(round * MOST_ROUNDS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slack_ms(voters: &[[u64; 2]]) -> u128 {
        let mut slack = Slack::default();
        (0..50).for_each(|_| {
            slack.review(
                Duration::from_millis(100),
                voters.iter().map(|it| it.map(Duration::from_millis)),
            )
        });
        slack.per_hop.as_millis()
    }

    #[test]
    fn only_delays_that_most_voters_show_in_both_directions_give_slack() {
        assert_eq!(slack_ms(&[[5, 5], [5, 5], [5, 5], [900, 900], [900, 900]]), 0);
        assert_eq!(slack_ms(&[[80, 5]; 5]), 0);
        assert!((67..=68).contains(&slack_ms(&[[30, 30], [30, 30], [30, 30], [0, 0], [0, 0]])));
        assert_eq!(slack_ms(&[[900, 900]; 5]), 200);
    }
}
