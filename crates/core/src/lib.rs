//! The Murmuration protocol, without I/O.
//!
//! The core never opens a socket, reads a clock, starts a thread or draws its own entropy. The
//! daemon and the simulator drive the same code.

#![forbid(unsafe_code)]

mod abridged;
mod admission;
mod block;
mod catchup;
mod certificate;
mod clock;
mod codec;
mod conduct;
mod config;
mod durable;
mod event;
mod fence;
pub mod forecast;
mod gate;
mod identity;
mod io;
mod jury;
mod keys;
mod ledger;
mod link;
mod lists;
mod membership;
mod mutes;
mod net;
mod output;
mod panel;
mod parcel;
mod peer;
pub mod plan;
mod pool;
mod publisher;
mod ration;
mod record;
mod restart;
mod roll;
mod roster;
mod scout;
mod seal;
mod shared;
mod snapshot;
mod spread;
mod strain;
mod tiebreak;
mod transfer;
mod units;
mod uplink;
pub mod vote;
mod whereabouts;
mod window;
pub mod wire;
mod world;

pub use block::Block;
pub use certificate::{Certificate, Date, MAX_CERTIFICATE_LIFE, Revocation, Validity};
#[cfg(feature = "lab")]
pub use config::ClockJump;
pub use config::{Config, RecoverError};
pub use durable::{Checkpoint, Note};
pub use event::{Event, EventId, Gap, MAX_PAYLOAD_BYTES};
pub use gate::{Barred, Gate};
pub use identity::{Contact, Identity, ParseError, PeerId, Signature};
pub use io::{Counters, LinkStatus, MAX_DATAGRAM_BYTES, Phase, Receipt, Refused, Status, Ticket};
pub use output::{Output, Read};
pub use peer::Peer;
#[cfg(feature = "lab")]
pub use peer::lab::Bearings;
pub use record::{DecodeError, Record};
pub use restart::{Decree, Rejected, Restart};
pub use roll::{Roll, Survivor};
pub use shared::Shared;
pub use snapshot::{MAX_SNAPSHOT_BYTES, MAX_SNAPSHOTS, Manifest, Offer, Snapshot};
pub use units::{LogIndex, Position, Round, Time, Timestamp};
pub use world::World;
