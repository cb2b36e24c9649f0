//! Turns this peer's events into parcels, as fast as the world can carry them.

pub(crate) mod admission;
pub(crate) mod publisher;
pub(crate) mod stamping;
pub(crate) mod strain;
