//! A peer that is told to leave first lets others finish what they are fetching from it, since it may have the only copy.
//!
//! It keeps its seat meanwhile. If it is killed, the world then waits for it, and does not go on without its state.

use std::time::{Duration, Instant};

use murmuration_core::PeerId;

use crate::Stopped;

/// Enough for 75 MB at 10 Mbit/s. With the leave itself, it is within the 90 s that systemd usually allows.
const PATIENCE: Duration = Duration::from_secs(60);
/// How often it looks whether they have finished.
const LOOK: Duration = Duration::from_millis(100);

pub(crate) struct Lingering {
    /// Those who were fetching when it was told. Later ones could keep it for ever.
    awaited: Vec<PeerId>,
    has_unfinished: bool,
    /// Whether no member that stays has the game's state, once they have said.
    is_only_holder: Option<bool>,
    until: Instant,
}

impl Lingering {
    pub fn new(now: Instant, takers: impl Iterator<Item = PeerId>) -> Self {
        let awaited = Vec::from_iter(takers);
        let has_unfinished = !awaited.is_empty();
        if has_unfinished {
            crate::logging::info!(
                "waiting up to {PATIENCE:?} for peers that are fetching from this one"
            );
        }
        Self { awaited, has_unfinished, is_only_holder: None, until: now + PATIENCE }
    }

    /// Takes the core's word on its state, and all that are still fetching.
    pub fn review(
        &mut self,
        is_only_holder: Option<bool>,
        mut takers: impl Iterator<Item = PeerId>,
    ) {
        self.has_unfinished = takers.any(|it| self.awaited.contains(&it));
        self.is_only_holder = is_only_holder;
    }

    /// When to review it next, unless the leave may begin.
    pub fn next_look(&self, now: Instant) -> Option<Instant> {
        let waits = self.has_unfinished || self.is_only_holder.is_none();
        (waits && now < self.until).then_some(now + LOOK)
    }

    /// What to say of a leave that has gone through.
    pub fn outcome(&self) -> Stopped {
        match self.is_only_holder {
            _ if self.has_unfinished => Stopped::StillSending,
            Some(true) => Stopped::OnlyHolder,
            _ => Stopped::Left,
        }
    }
}

#[cfg(test)]
#[test]
fn a_leaver_waits_a_bounded_time_and_only_for_those_who_had_begun() {
    let (now, [early, late]) = (Instant::now(), [1, 2].map(|it| PeerId([it; 32])));
    let mut lingering = Lingering::new(now, [early].into_iter());
    lingering.review(Some(false), [early, late].into_iter());
    assert!(lingering.next_look(now + PATIENCE / 2).is_some());
    assert!(lingering.next_look(now + PATIENCE).is_none());
    assert!(matches!(lingering.outcome(), Stopped::StillSending));
    lingering.review(Some(false), [late].into_iter());
    assert!(lingering.next_look(now).is_none() && matches!(lingering.outcome(), Stopped::Left));
}

#[cfg(test)]
#[test]
fn a_leaver_remembers_a_taker_that_has_paused() {
    let friend = PeerId([1; 32]);
    let mut lingering = Lingering::new(Instant::now(), [friend].into_iter());
    lingering.review(Some(false), std::iter::empty());
    lingering.review(Some(false), [friend].into_iter());
    assert!(matches!(lingering.outcome(), Stopped::StillSending), "it has been forgotten");
}
