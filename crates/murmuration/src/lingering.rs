//! A peer that is told to leave first lets others finish what they are fetching from it, since it may have the only copy.
//!
//! It keeps its seat meanwhile. If it is killed, the world then waits for it, and does not go on without its state.

use std::time::{Duration, Instant};

use murmuration_core::PeerId;

/// Enough for 75 MB at 10 Mbit/s. With the leave itself, it is within the 90 s that systemd usually allows.
const PATIENCE: Duration = Duration::from_secs(60);
/// How often it looks whether they have finished.
const LOOK: Duration = Duration::from_millis(100);

pub(crate) struct Lingering {
    /// Those who were fetching when it was told. Later ones could keep it for ever.
    awaited: Vec<PeerId>,
    until: Instant,
}

impl Lingering {
    pub fn new(now: Instant, takers: impl Iterator<Item = PeerId>) -> Self {
        let awaited = Vec::from_iter(takers);
        if !awaited.is_empty() {
            tracing::info!("waiting up to {PATIENCE:?} for peers that are fetching from this one");
        }
        Self { awaited, until: now + PATIENCE }
    }

    /// Forgets those who have finished, given all that are still fetching.
    pub fn review(&mut self, takers: impl Iterator<Item = PeerId>) {
        self.awaited = takers.filter(|it| self.awaited.contains(it)).collect();
    }

    /// When to review it next, unless the leave may begin.
    pub fn next_look(&self, now: Instant) -> Option<Instant> {
        (self.has_unfinished() && now < self.until).then_some(now + LOOK)
    }

    pub fn has_unfinished(&self) -> bool {
        !self.awaited.is_empty()
    }
}

#[cfg(test)]
#[test]
fn a_leaver_waits_a_bounded_time_and_only_for_those_who_had_begun() {
    let (now, [early, late]) = (Instant::now(), [1, 2].map(|it| PeerId([it; 32])));
    let mut lingering = Lingering::new(now, [early].into_iter());
    lingering.review([early, late].into_iter());
    assert!(lingering.next_look(now + PATIENCE / 2).is_some());
    assert!(lingering.next_look(now + PATIENCE).is_none() && lingering.has_unfinished());
    lingering.review([late].into_iter());
    assert!(lingering.next_look(now).is_none() && !lingering.has_unfinished());
}

#[cfg(test)]
#[test]
#[should_panic(expected = "it has been forgotten")]
fn known_issue_a_leaver_forgets_a_taker_whose_line_drops_for_a_few_seconds() {
    let friend = PeerId([1; 32]);
    let mut lingering = Lingering::new(Instant::now(), [friend].into_iter());
    lingering.review(std::iter::empty());
    lingering.review([friend].into_iter());
    assert!(lingering.has_unfinished(), "it has been forgotten");
}
