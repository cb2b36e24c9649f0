//! Joining and leaving the roster, and finding its members.

pub(crate) mod addresses;
pub(crate) mod membership;
pub(crate) mod neighbours;
pub(crate) mod revocations;
pub(crate) mod roll_call;
pub(crate) mod sample;

#[cfg(test)]
mod tests;
