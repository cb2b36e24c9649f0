//! Distinct types for the kinds of number that must not be mixed up.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(derive_more::Display, Serialize, Deserialize)]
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
            /// How far this number is past `earlier`, or zero if it is not.
            pub fn since(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }
        }
    };
}

counter! {
    /// The number of a round.
    Round
}
counter! {
    /// An event's logical time, which is the first part of its sort key.
    Timestamp
}
counter! {
    /// An event's place in the stream, counted from 1. Zero is "before the first event".
    Position
}
counter! {
    /// Names one of a world's histories. The first is zero, and each later one has the date of the
    /// owner's recovery that began it. Of two histories, the one with the greater ID supersedes the
    /// other.
    HistoryId
}
counter! {
    /// How many records a peer has asked to append since it started.
    LogIndex
}

/// The last point that a discarded history shares with the world's latest history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Branch {
    /// The last round that the two histories share.
    pub round: Round,
    /// The last position that the two histories share.
    pub position: Position,
}

/// Microseconds on the driver's monotonic timer, from any origin. Never the wall clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    /// The time that has passed since `earlier`, or zero if that is in the future.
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
