//! Brings each parcel and each proof to every peer.
//!
//! [`spread`] is the part that a peer calls: it checks what arrives, and chooses among the ways below.
//!
//! Gossip always runs: a push after EpTO's balls and bins ([`push`]), then a pull of the rest
//! ([`pool`]). In a large world with strong lines, most copies take a quicker and cheaper way: to
//! the hubs ([`ingress`]), on to the feeders ([`sharing`]) and down a [`tree`]. Whatever both miss is fetched by [`repair`].

pub(crate) mod batches;
pub(crate) mod children;
pub(crate) mod ingress;
pub(crate) mod introductions;
pub(crate) mod pool;
pub(crate) mod proximity;
pub(crate) mod push;
pub(crate) mod repair;
pub(crate) mod sharing;
pub(crate) mod spread;
pub(crate) mod surge;
pub(crate) mod tree;
