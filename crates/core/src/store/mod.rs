//! The records of a peer's log.

mod abridged;
pub(crate) mod holes;
pub(crate) mod idempotency;
pub(crate) mod record;
mod repeated_keys;
pub(crate) mod rewind;
pub(crate) mod sequences;
pub(crate) mod spent_keys;
mod terse;
