//! How a slow world does less work: its publishers use only every second or fourth round.
//!
//! Much of a large world's work is for each round with events: reports, drafts, two votes, two certificates,
//! three syncs and a parcel from each publisher. Empty rounds [ride along](crate::order::ballot) for nothing.
//! So a *stride* of two halves that work, and adds half a round to the mean wait. Nobody has to agree on it: the
//! rounds of a longer stride are among those of a shorter one, and the saving is whole once all publishers have
//! seen the same slowness. Journals 1003 and 1205 have the runs behind the numbers.

use crate::types::Round;

/// For a stride of one and of two, the [slack](super::slack) in rounds at which it doubles. It may halve again
/// below this share of that.
const SLACK_ROUNDS: [f64; 2] = [0.15, 0.9];
const HYSTERESIS: f64 = 0.5;
pub(crate) const LONGEST_STRIDE: u64 = 1 << SLACK_ROUNDS.len();
/// It takes a seal to show what a change has done.
const SETTLING_ROUNDS: u64 = 10;
/// A stride halves only at a multiple of the first number, so that all publishers try the shorter one together.
/// Each try that fails doubles that, up to the second.
const TRIAL_ROUNDS: (u64, u64) = (16, 256);

/// What a peer sees of its world's pace.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    pub slack_rounds: f64,
    /// Its oldest vote has taken far longer than the paths explain.
    pub is_overdue: bool,
    /// What is published in a round, and the most that one round may hold.
    pub bytes: f64,
    pub most_bytes: f64,
}

#[derive(Default)]
pub(crate) struct Stride {
    /// The stride is two to this power.
    doublings: usize,
    /// When it last doubled, and what was then published in a round.
    doubled: (Round, f64),
    halved: Round,
    /// When the world was last too slow for a shorter stride, or had just been given one.
    needed: Round,
    failed_trials: u32,
}

impl Stride {
    pub fn rounds(&self) -> u64 {
        1 << self.doublings
    }

    /// Call this once a round, in the round `now`.
    pub fn review(&mut self, now: Round, pace: Pace) {
        let exceeds = |slack: f64| pace.slack_rounds > if pace.is_overdue { 0.0 } else { slack };
        let fits = |stride: u64| stride as f64 * pace.bytes < pace.most_bytes;
        let shorter = self.doublings.checked_sub(1);
        if shorter.is_some_and(|it| exceeds(HYSTERESIS * SLACK_ROUNDS[it])) {
            self.needed = now;
        }
        if 2.0 * pace.bytes < self.doubled.1 {
            self.failed_trials = 0;
        }
        let period = (TRIAL_ROUNDS.0 << self.failed_trials).min(TRIAL_ROUNDS.1);
        let is_trial = self.needed + SETTLING_ROUNDS < Round(now.0 / period * period);
        if SLACK_ROUNDS.get(self.doublings).is_some_and(|&slack| exceeds(slack))
            && fits(2 * self.rounds())
            && (shorter.is_none() || now.since(self.doubled.0) >= SETTLING_ROUNDS)
        {
            let has_failed = self.halved > self.doubled.0 && now.since(self.halved) < 2 * period;
            let failures = self.failed_trials + u32::from(period < TRIAL_ROUNDS.1);
            self.failed_trials = if has_failed { failures } else { self.failed_trials / 2 };
            (self.doublings, self.needed) = (self.doublings + 1, now);
            self.doubled = (now, pace.bytes);
        } else if let Some(shorter) = shorter.filter(|_| is_trial || !fits(self.rounds())) {
            (self.doublings, self.halved, self.needed) = (shorter, now, now);
        }
    }

    /// Where a logical time falls in the round that takes its events. Later times stay later.
    pub fn stretch(&self, (round, fraction): (Round, u8)) -> (Round, u8) {
        let stride = self.rounds();
        let passed = (round.0 + stride - 1) % stride * 256 + u64::from(fraction);
        (Round(round.0.next_multiple_of(stride)), (passed / stride) as u8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALM: Pace =
        Pace { slack_rounds: 0.0, is_overdue: false, bytes: 30e3, most_bytes: 250e3 };

    /// The stride in each of some rounds, in a world whose pace depends on it.
    fn run(stride: &mut Stride, rounds: std::ops::Range<u64>, pace: fn(u64) -> Pace) -> Vec<u64> {
        let review = |round| {
            stride.review(Round(round), pace(stride.rounds()));
            stride.rounds()
        };
        rounds.map(review).collect()
    }

    #[test]
    fn a_world_that_needs_a_stride_seldom_tries_without_and_drops_it_soon_after_its_load() {
        let mut stride = Stride::default();
        let needs_four = |stride| Pace { slack_rounds: f64::from(stride < 4), ..CALM };
        let strides = run(&mut stride, 1..2000, needs_four);
        assert!(strides[1000..].iter().filter(|&&it| it < 4).count() <= 4, "{strides:?}");
        let after = run(&mut stride, 2000..2040, |_| Pace { bytes: 3e3, ..CALM });
        assert_eq!(after.last(), Some(&1));
    }

    #[test]
    fn a_stall_alone_gives_no_stride_and_none_overfills_a_round() {
        let last = |pace| *run(&mut Stride::default(), 1..100, pace).last().unwrap();
        assert_eq!(last(|_| Pace { is_overdue: true, ..CALM }), 1);
        assert_eq!(last(|_| Pace { slack_rounds: 1.0, bytes: 100e3, ..CALM }), 2);
    }

    #[test]
    fn stretched_times_keep_their_order_and_fall_in_the_rounds_of_the_stride() {
        let stride = Stride { doublings: 2, ..Stride::default() };
        let times = (1..=8).flat_map(|round| (0..=255).map(move |it| (Round(round), it)));
        let stretched = Vec::from_iter(times.map(|it| stride.stretch(it)));
        assert!(stretched.is_sorted() && stretched.iter().all(|it| it.0.0 % 4 == 0));
        assert_eq!((stretched[0], stretched[1024]), ((Round(4), 0), (Round(8), 0)));
    }
}
