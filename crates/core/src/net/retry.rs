//! The timer for repeating a question that brings no useful answer, with exponential backoff.

use std::time::Duration;

use crate::types::Time;

/// The pause between two tries grows from `SHORTEST_PAUSE` to `LONGEST_PAUSE`. Even the shortest is
/// long enough for an answer from the other side of the world.
const SHORTEST_PAUSE: Duration = Duration::from_millis(400);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);

/// A timer with exponential backoff, for repeating a request. Its first try is due at once.
#[derive(Default)]
pub(crate) struct Retry {
    due: Time,
    pause: Duration,
}

impl Retry {
    /// Returns whether it is time for the next try. Each try makes the pause an eighth longer.
    pub fn is_due(&mut self, now: Time) -> bool {
        let is_due = now >= self.due;
        if is_due {
            self.pause = (self.pause * 9 / 8).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
            self.due = now + self.pause;
        }
        is_due
    }

    /// Goes back to the shortest pause, because the situation has changed.
    pub fn shorten(&mut self, now: Time) {
        *self = Self { due: self.due.min(now + SHORTEST_PAUSE), pause: Duration::ZERO };
    }
}
