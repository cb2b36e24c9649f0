//! The records of a peer's log.

mod abridged;
pub(crate) mod holes;
pub(crate) mod idempotency;
pub(crate) mod record;
pub(crate) mod rewind;
pub(crate) mod sequences;
