//! Decides which parcels each round holds.

pub(crate) mod fence;
pub(crate) mod jury;
pub(crate) mod round;
pub(crate) mod tiebreak;
pub(crate) mod window;
