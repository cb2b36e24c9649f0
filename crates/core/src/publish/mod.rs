//! Turns this peer's events into parcels, as fast as the world can carry them.

pub(crate) mod admission;
pub(crate) mod equivocation;
pub(crate) mod flood;
pub(crate) mod publisher;
pub(crate) mod strain;
