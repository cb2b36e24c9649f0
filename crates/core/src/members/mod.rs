//! Joining and leaving the roster, and finding its members.

mod addresses;
mod crowd;
mod eclipse;
pub(crate) mod listing;
pub(crate) mod membership;
pub(crate) mod neighbourhood;
pub(crate) mod next_council;
pub(crate) mod roll_call;
mod slow_relays;
