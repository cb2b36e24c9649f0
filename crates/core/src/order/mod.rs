//! Decides which parcels each round holds: closing by age as in EpTO, then the council's vote.
//!
//! - [`draft`] is how the hubs of a large council agree on what came in time.
//! - [`round`] takes one round from its end to its proof and its set.
//! - [`suggestion`] picks the set for a later attempt, when seats differed in the first.
//! - [`window`] holds the rounds that are open, which are voted on side by side.

pub(crate) mod ballot;
pub(crate) mod draft;
pub(crate) mod round;
pub(crate) mod sharing;
pub(crate) mod suggestion;
pub(crate) mod timing;
pub(crate) mod window;
