//! What a peer asks of its driver, and what waits until the log is synced.

pub(crate) mod durable;
pub(crate) mod output;
