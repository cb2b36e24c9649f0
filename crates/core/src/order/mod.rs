//! Decides which parcels each round holds: closing by age as in EpTO, then the council's vote.
//!
//! - [`round`] takes one round from its end to its proof and its set.
//! - [`suggestion`] picks the set for a later attempt, when seats differed in the first.
//! - [`window`] holds the rounds that are open, which are voted on side by side.

pub(crate) mod round;
pub(crate) mod suggestion;
pub(crate) mod window;
