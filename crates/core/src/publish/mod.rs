//! Turns this peer's events into parcels, as fast as the world can carry them.

pub(crate) mod admission;
mod client_shares;
pub(crate) mod content;
pub(crate) mod publisher;
pub(crate) mod stamping;
pub(crate) mod strain;
pub(crate) mod tempo;
mod tenders;
