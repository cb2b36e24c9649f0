//! World time: the length of the rounds so far, less those that were jumped over for a leaver's sake.
//!
//! An event's time follows from its block and its timestamp, and so is the same at every peer and never falls
//! along the stream. A sealed round shows that no event from before its end can still come, even if it is empty.

use std::time::Duration;

use crate::Position;

pub(crate) use murmuration_client::stream::Moment;

/// How far a peer has delivered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    pub round_ms: u32,
    /// The end of the last round that was delivered.
    pub moment: Moment,
    /// Whatever follows this position is no earlier than that.
    pub position: Position,
}

impl Clock {
    /// In whole milliseconds.
    pub fn time_of(&self, moment: Moment) -> Duration {
        moment.time(self.round_ms)
    }

    pub fn time(&self) -> Duration {
        self.time_of(self.moment)
    }
}
