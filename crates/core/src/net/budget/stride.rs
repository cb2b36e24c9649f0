//! How a slow world does less work: its publishers use only every second or fourth round.
//!
//! Much of a large world's work is for each round with events: reports, drafts, two votes, two certificates,
//! three syncs and a parcel from each publisher. Empty rounds [ride along](crate::order::ballot) for nothing.
//! So a *stride* of two halves that work, and adds half a round to the mean wait. No promise needs agreement on it,
//! since the rounds of a longer stride are among those of a shorter one. But a few publishers are enough to keep a
//! round in use, so each takes the stride that most of its neighbours want. Journals 1003, 1205 and 1802 have the runs behind the numbers.

use crate::types::Round;

/// For a stride of one and of two, the [slack](super::slack) in rounds at which it doubles. It may halve again
/// below this share of that.
const SLACK_ROUNDS: [f64; 2] = [0.15, 0.9];
const HYSTERESIS: f64 = 0.5;
pub(crate) const LONGEST_STRIDE: u64 = 1 << SLACK_ROUNDS.len();
/// It takes a seal to show what a change has done.
const SETTLING_ROUNDS: u64 = 10;
/// A stride halves only at a multiple of this, so that all publishers try the shorter one together.
const TRIAL_ROUNDS: u64 = 16;
/// How long a stride is kept at least, after none, one and more tries of a shorter one have failed. Such a try
/// delays events several times as much as the stride does.
const KEPT_ROUNDS: [u64; 3] = [0, 300, 1200];

/// What a peer sees of its world's pace.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// What the usual voter [wants](Stride::wanted).
    pub usual: u8,
    pub slack_rounds: f64,
    /// Its oldest vote has taken far longer than the paths explain.
    pub is_overdue: bool,
    /// What is published in a round, and the most that one round may hold.
    pub bytes: f64,
    pub most_bytes: f64,
}

impl Pace {
    /// Whether a round has room for the events of a stride.
    fn fits(self, doublings: usize) -> bool {
        f64::from(1 << doublings) * self.bytes < self.most_bytes
    }
}

#[derive(Default)]
pub(crate) struct Stride {
    /// The stride that this peer wants is two to the first power, and the one that it takes two to the second.
    doublings: usize,
    taken: usize,
    /// When it last doubled, and what was then published in a round.
    doubled: (Round, f64),
    halved: Round,
    /// When the world was last too slow for a shorter stride, or had just been given one.
    needed: Round,
    failed_trials: usize,
}

impl Stride {
    pub fn rounds(&self) -> u64 {
        1 << self.taken
    }

    /// The logarithm of the stride that this peer wants, as its heartbeats give it.
    pub fn wanted(&self) -> u8 {
        self.doublings as u8
    }

    /// Call this once a round, in the round `now`.
    pub fn review(&mut self, now: Round, pace: Pace) {
        self.review_need(now, pace);
        // Its neighbours have probably just seen the same, and their word takes some rounds.
        let own = if now.since(self.doubled.0) < SETTLING_ROUNDS { self.doublings } else { 0 };
        let most = own.max(pace.usual.into()).min(SLACK_ROUNDS.len());
        let taken = (1..=most).rfind(|&it| pace.fits(it)).unwrap_or(0);
        if taken < std::mem::replace(&mut self.taken, taken) {
            self.halved = now;
        }
    }

    fn review_need(&mut self, now: Round, pace: Pace) {
        let exceeds = |slack: f64| pace.slack_rounds > if pace.is_overdue { 0.0 } else { slack };
        let shorter = self.doublings.checked_sub(1);
        if shorter.is_some_and(|it| exceeds(HYSTERESIS * SLACK_ROUNDS[it])) {
            self.needed = now;
        }
        if 2.0 * pace.bytes < self.doubled.1 {
            self.failed_trials = 0;
        }
        // The longest stride costs nearly as much as a try.
        let kept = KEPT_ROUNDS[self.failed_trials] / if self.doublings > 1 { 4 } else { 1 };
        let earliest = (self.needed + SETTLING_ROUNDS).max(self.doubled.0 + kept);
        let is_trial = earliest < Round(now.0 / TRIAL_ROUNDS * TRIAL_ROUNDS);
        if SLACK_ROUNDS.get(self.doublings).is_some_and(|&slack| exceeds(slack))
            && pace.fits(self.doublings + 1)
            && (shorter.is_none() || now.since(self.doubled.0) >= SETTLING_ROUNDS)
        {
            let has_failed =
                self.halved > self.doubled.0 && now.since(self.halved) < 4 * TRIAL_ROUNDS;
            let failures = (self.failed_trials + 1).min(KEPT_ROUNDS.len() - 1);
            self.failed_trials = if has_failed { failures } else { self.failed_trials / 2 };
            (self.doublings, self.needed) = (self.doublings + 1, now);
            self.doubled = (now, pace.bytes);
        } else if let Some(shorter) = shorter.filter(|_| is_trial || !pace.fits(self.doublings)) {
            (self.doublings, self.needed) = (shorter, now);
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
        Pace { usual: 0, slack_rounds: 0.0, is_overdue: false, bytes: 30e3, most_bytes: 250e3 };

    /// The stride in each of some rounds, in a world whose pace depends on it.
    fn run(stride: &mut Stride, rounds: std::ops::Range<u64>, pace: fn(u64) -> Pace) -> Vec<u64> {
        let review = |round| {
            stride.review(Round(round), Pace { usual: stride.wanted(), ..pace(stride.rounds()) });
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
    fn a_publisher_soon_takes_the_stride_that_most_voters_want() {
        let settled = |pace| {
            let mut stride = Stride::default();
            (1..50).for_each(|round| stride.review(Round(round), pace));
            stride.rounds()
        };
        assert_eq!(settled(Pace { slack_rounds: 1.0, ..CALM }), 1);
        assert_eq!(settled(Pace { usual: 1, ..CALM }), 2);
        assert_eq!(settled(Pace { usual: u8::MAX, ..CALM }), LONGEST_STRIDE);
    }

    #[test]
    fn stretched_times_keep_their_order_and_fall_in_the_rounds_of_the_stride() {
        let stride = Stride { taken: 2, ..Stride::default() };
        let times = (1..=8).flat_map(|round| (0..=255).map(move |it| (Round(round), it)));
        let stretched = Vec::from_iter(times.map(|it| stride.stretch(it)));
        assert!(stretched.is_sorted() && stretched.iter().all(|it| it.0.0 % 4 == 0));
        assert_eq!((stretched[0], stretched[1024]), ((Round(4), 0), (Round(8), 0)));
    }
}
