//! Joining and leaving the roster, and finding its members.

pub(crate) mod addresses;
pub(crate) mod eclipse;
pub(crate) mod membership;
pub(crate) mod roll_call;
