//! How much longer each hop takes than its path explains, because the world's machines are busy.
//!
//! A peer's own ticks show only its own machine, and only once that is starved. Heartbeats show everyone's.
//! Each neighbouring voter gives one figure however often it speaks, and the median counts, so a minority
//! of liars cannot move it. A queue in one direction is a line's, and [the uplink's](crate::net::uplink) business.
//!
//! A peer's own machine delays all its hops, so it tells the world's pace by what its neighbours say of theirs.

use std::time::Duration;

use crate::types::stats::quantile;

/// Few hops are later than this many times the mean.
const MEANS: f64 = 3.0;
/// The other waits allow for this share of a round already, which covers an ordinary network's jitter.
const ALLOWED_ROUNDS: f64 = 0.22;
/// Machines that are half busy give the usual voter less than this many rounds (journal 1402).
const GENERAL_ROUNDS: f64 = 0.12;
/// It is at most this many rounds.
const MOST_ROUNDS: u32 = 2;
/// It follows a rise within the first number of rounds, and a fall within the second.
const FOLLOWING_ROUNDS: (f64, f64) = (2.0, 16.0);

/// A heartbeat gives a delay in this unit.
const DELAY_UNIT: Duration = Duration::from_millis(2);

pub(crate) fn unpack_delay(packed: u8) -> Duration {
    DELAY_UNIT * packed.into()
}

#[derive(Default)]
pub(crate) struct Slack {
    /// The delay that few of this peer's hops exceed.
    delay: Duration,
    /// What to allow for each of them.
    pub per_hop: Duration,
    /// The same for the usual voter. Peers nearly agree on it, however busy their own machines are.
    usual: Duration,
    /// By how much this peer's delay exceeds the usual voter's.
    pub slowness: Duration,
    /// Whether it is over twice that voter's, and by more than jitter explains.
    pub is_outlier: bool,
}

impl Slack {
    /// Takes each voter's mean delays above the least, out and back, and the [delay](Self::packed_delay) that it
    /// gives as its own. Call this once a round.
    pub fn review(&mut self, round: Duration, voters: &[([Duration; 2], u8)]) {
        let [out, back] = [0, 1].map(|way| quantile(voters.iter().map(|it| it.0[way]), 0.5));
        let delay = out.min(back).unwrap_or_default().mul_f64(MEANS);
        let rounds = if delay > self.delay { FOLLOWING_ROUNDS.0 } else { FOLLOWING_ROUNDS.1 };
        self.delay = self.delay.mul_f64(1.0 - 1.0 / rounds) + delay.div_f64(rounds);
        let usual = unpack_delay(quantile(voters.iter().map(|it| it.1), 0.5).unwrap_or(0));
        let allowed = round.max(Duration::from_millis(100)).mul_f64(ALLOWED_ROUNDS);
        [self.per_hop, self.usual] =
            [self.delay, usual].map(|it| it.saturating_sub(allowed).min(round * MOST_ROUNDS));
        self.slowness = self.delay.saturating_sub(usual + DELAY_UNIT);
        // A heartbeat can give only so long a delay, which all peers of a starved world exceed.
        self.is_outlier = unpack_delay(self.packed_delay()) > 2 * usual + allowed;
    }

    /// Whether the world as a whole is slow, and not just some of its machines.
    pub fn is_general(&self, round: Duration) -> bool {
        self.usual > round.mul_f64(GENERAL_ROUNDS)
    }

    /// The same for this peer's own hops.
    pub fn is_large(&self, round: Duration) -> bool {
        self.per_hop > round.mul_f64(GENERAL_ROUNDS)
    }

    /// This peer's delay, as its heartbeats give it.
    pub fn packed_delay(&self) -> u8 {
        self.delay.div_duration_f64(DELAY_UNIT).round() as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settled(voters: &[[u64; 2]], claims: [u8; 5]) -> Slack {
        let delays = voters.iter().map(|it| it.map(Duration::from_millis));
        let (mut slack, voters) = (Slack::default(), Vec::from_iter(delays.zip(claims)));
        (0..50).for_each(|_| slack.review(Duration::from_millis(100), &voters));
        slack
    }

    fn slack_ms(voters: &[[u64; 2]]) -> u128 {
        settled(voters, [0; 5]).per_hop.as_millis()
    }

    #[test]
    fn a_peer_on_a_busy_machine_does_not_take_the_world_for_slow() {
        let alone = settled(&[[30, 30]; 5], [5, 5, 5, 255, 255]);
        assert!(alone.usual.is_zero() && alone.slowness.as_millis() > 70);
        let with_all = settled(&[[30, 30]; 5], [alone.packed_delay(); 5]);
        assert!(with_all.usual.as_millis() > 60 && with_all.slowness.is_zero());
    }

    #[test]
    fn only_delays_that_most_voters_show_in_both_directions_give_slack() {
        assert_eq!(slack_ms(&[[5, 5], [5, 5], [5, 5], [900, 900], [900, 900]]), 0);
        assert_eq!(slack_ms(&[[80, 5]; 5]), 0);
        assert!((67..=68).contains(&slack_ms(&[[30, 30], [30, 30], [30, 30], [0, 0], [0, 0]])));
        assert_eq!(slack_ms(&[[900, 900]; 5]), 200);
    }
}
