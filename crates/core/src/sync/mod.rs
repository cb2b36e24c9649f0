//! Brings a peer that is behind up to date, with rounds, checkpoints and snapshots from others.

pub(crate) mod catchup;
pub(crate) mod checkpoint;
pub(crate) mod fetch;
pub(crate) mod rounds;
pub(crate) mod snapshot;
pub(crate) mod survey;
pub(crate) mod transfer;
pub(crate) mod trust;
