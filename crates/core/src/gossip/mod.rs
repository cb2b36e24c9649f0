//! Brings each parcel, and each proof, to every peer.
//!
//! [`spread`] is the state machine that the peer drives. Gossip always runs: peers [`push`] a
//! parcel as in EpTO, then announce its name, and request any announced parcel that they lack.
//! [`proximity`] finds near peers to hear announcements from. In a large world with strong lines,
//! most copies take a quicker and cheaper way: through the hubs ([`ingress`]) and down a broadcast
//! [`tree`]. [`flood`] and [`equivocation`] keep cheaters' parcels from spreading, and [`proofs`]
//! spreads the council's decisions.

mod equivocation;
mod flood;
mod ingress;
pub(crate) mod proofs;
mod proximity;
mod push;
mod spread;
mod tree;

pub(crate) use self::flood::{FloodGuard, rounds_to_turn};
pub(crate) use self::push::{Stream, own_time};
pub(crate) use self::spread::{Arrival, Received, Spread};
pub(crate) use self::tree::pack_lag;

#[cfg(test)]
mod tests;
