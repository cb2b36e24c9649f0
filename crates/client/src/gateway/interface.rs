//! What a gateway and its driver tell each other.

use std::sync::Arc;

use bytes::Bytes;
use murmuration_chain::block::Block;
use murmuration_chain::client_event::ClientEvent;
use murmuration_chain::gate::Gate;
use murmuration_chain::ledger::Ledger;
use murmuration_chain::types::delta::Part;
use murmuration_chain::types::{Hash, Offer, Round};
use serde::Serialize;

use crate::ConnectionId;
use crate::wire::Standing;

/// One request from a gateway to its driver.
#[derive(Clone, Debug)]
pub enum Output {
    /// Send these bytes, reliably and in order. Close a connection whose client lets over 8 MiB pile up.
    Send(ConnectionId, Bytes),
    /// Close the connection, once its bytes have been sent.
    Close(ConnectionId),
    /// Ask the member for this, and then call `handle_found`.
    Find(Want),
    /// Have the member carry this event. If it refuses, call `handle_not_carried`.
    Carry(ConnectionId, Box<ClientEvent>),
}

/// What a gateway needs from its member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    /// Up to [`BLOCKS_READ`](super::BLOCKS_READ) blocks of the log, from this round on.
    Blocks(Round),
    /// The log's checkpoint after this round.
    Checkpoint(Round),
    /// The bytes of the page of handovers from this round's trustees.
    Handovers(Round),
    /// A snapshot's outline, or else the [answer](Part::answer) for a part of it.
    Snapshot(Offer, Part),
    /// A part of the blob with this hash, as its [index](murmuration_chain::types::pieces::BlobIndex) gives it.
    Blob(Hash, u16),
}

/// The answer to a [`Want`].
#[derive(Clone, Debug)]
pub enum Found {
    /// The member lacks it.
    Nothing,
    /// Consecutive blocks.
    Blocks(Vec<Arc<Block>>),
    /// A checkpoint's ledger.
    Checkpoint(Arc<Ledger>),
    /// Anything else.
    Bytes(Bytes),
}

/// What a gateway knows of its member.
#[derive(Clone, Debug)]
pub struct Member {
    /// The last round that it has delivered.
    pub head: Round,
    /// Whom the world lets in.
    pub gate: Gate,
    /// What to tell clients.
    pub standing: Standing,
    /// What the gateway may send, with the transport's headers.
    pub budget_bytes_per_s: u64,
}

/// A gateway's account of itself.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Stats {
    /// Its connections.
    pub connections: usize,
    /// Those to which it sends rounds.
    pub followers: usize,
    /// Those that take only some topics. While there are any, the member must ask for signed heads.
    pub of_topics: usize,
    /// What it may send.
    pub budget_bytes_per_s: u64,
    /// What it has sent since it started.
    pub bytes_sent: u64,
    /// The clients that it has refused or dropped for lack of room.
    pub turned_away: u64,
}
