//! The Murmuration protocol, without I/O.
//!
//! The core never opens a socket, reads a clock, starts a thread or draws its own entropy. The
//! daemon and the simulator drive the same code.

#![forbid(unsafe_code)]

mod chain;
mod council;
pub mod forecast;
mod gossip;
mod io;
mod members;
mod net;
mod order;
pub mod params;
mod peer;
mod publish;
mod store;
mod sync;
mod types;

// The lab plays liars, so it needs the votes and the frames.
#[cfg(feature = "lab")]
pub mod vote;
#[cfg(not(feature = "lab"))]
mod vote;
#[cfg(feature = "lab")]
pub mod wire;
#[cfg(not(feature = "lab"))]
mod wire;

pub use chain::block::Block;
pub use chain::change::Recovery;
pub use chain::gate::{Barred, Gate};
#[cfg(feature = "lab")]
pub use chain::memo::Shared;
pub use chain::recovery::{OwnerCommand, Rejected};
pub use io::output::{Output, Read};
#[cfg(feature = "lab")]
pub use net::clock::ClockJump;
pub use peer::Peer;
pub use peer::config::{Config, RecoverError};
#[cfg(feature = "lab")]
pub use peer::lab::Bearings;
pub use store::record::{Checkpoint, DecodeError, Note, Record};
pub use sync::trust::Trust;
#[cfg(feature = "lab")]
pub use types::Scheme;
pub use types::{
    Certificate, CheckpointId, Contact, CouncilSettings, CouncilStatus, Counters, Date, Event,
    EventId, Gap, Identity, KeyFate, LinkStatus, LogIndex, MAX_CERTIFICATE_LIFE,
    MAX_DATAGRAM_BYTES, MAX_PAYLOAD_BYTES, MAX_SNAPSHOT_BYTES, MAX_SNAPSHOTS, Manifest, Offer,
    ParseError, PeerId, Phase, Position, Receipt, Refused, Revocation, Roll, Round, Shortfall,
    Signature, Snapshot, Status, Survivor, Ticket, Time, Timestamp, Validity, VoteSecret, World,
};
