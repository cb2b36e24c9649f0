//! Brings each parcel to every peer: a push after EpTO's balls and bins, then a pull of the rest.

pub(crate) mod ingress;
pub(crate) mod neighbours;
pub(crate) mod pool;
pub(crate) mod proximity;
pub(crate) mod push;
pub(crate) mod repair;
pub(crate) mod tree;
