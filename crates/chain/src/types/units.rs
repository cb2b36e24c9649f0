//! Numbers that must not be mixed up.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl Add<u64> for $name {
            type Output = Self;
            fn add(self, steps: u64) -> Self {
                Self(self.0.saturating_add(steps))
            }
        }

        impl Sub<u64> for $name {
            type Output = Self;
            fn sub(self, steps: u64) -> Self {
                Self(self.0.saturating_sub(steps))
            }
        }

        impl $name {
            /// How far this is past `earlier`; zero if it is not.
            pub fn since(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

counter! {
    /// The number of a round.
    Round
}
counter! {
    /// An event's logical time: the first part of its key.
    Timestamp
}
counter! {
    /// An event's place in the stream, counted from 1. Zero is "before the first event".
    Position
}
counter! {
    /// Names one of a world's histories: zero for the first, and else a number that grows with the
    /// date of the owner's recovery that began it. Of two histories the one with the greater name stands.
    HistoryId
}
counter! {
    /// How many records a peer has asked to append since it started.
    LogIndex
}

/// The last point that a history shares with the one that stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Branch {
    /// The last round that stands.
    pub round: Round,
    /// The last position that stands.
    pub position: Position,
}

/// Microseconds on the driver's monotonic timer, from any origin. Never the wall clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    /// The time that has passed since `earlier`; zero if none has.
    pub fn since(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Time {
    type Output = Time;
    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(u64::try_from(span.as_micros()).unwrap_or(u64::MAX)))
    }
}
