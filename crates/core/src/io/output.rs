//! What a peer asks of its driver, which is the daemon or the simulator that runs it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::chain::Block;
use crate::store::Record;
use crate::types::{
    Contact, Gap, Offer, PeerId, Receipt, Refused, Round, Snapshot, Tentative, Ticket,
};

/// One request from a peer to its driver.
#[derive(Clone, Debug)]
pub enum Output {
    /// Send a datagram, unreliably. The core paces itself and does all retries.
    Send {
        /// The receiver. Any open connection to it will do, whichever side dialled.
        to: PeerId,
        /// Where to dial if no connection is open.
        route: Option<Contact>,
        /// The datagram, of at most [`MAX_DATAGRAM_BYTES`](crate::MAX_DATAGRAM_BYTES).
        datagram: Bytes,
    },
    /// Write this to the log in order, sync as soon as possible, then call `handle_synced`. A block
    /// with no parcels and no positions may be reported as synced at once, and be written to disk
    /// with the next record.
    Append(Record),
    /// Read synced records from the log, then call `handle_read` with this ticket.
    Read(Ticket, Read),
    /// Hand these events to the game. The block is already durable, and may be empty.
    Deliver(Arc<Block>),
    /// Report this gap to the game. It is already durable, and in stream order with `Deliver`.
    Gap(Gap),
    /// An item of the tentative stream, if [the game wants that stream](crate::Peer::want_tentative).
    Tentative(Tentative),
    /// The broadcast with this ticket was accepted.
    Accepted(Ticket, Receipt),
    /// The broadcast with this ticket was refused after it had been queued, and will never be delivered.
    Refused(Ticket, Refused),
    /// The peer can no longer find out whether the broadcast with this ticket is delivered.
    Unknown(Ticket),
    /// Read these bytes of an offered snapshot, then call `handle_snapshot_read` with this ticket.
    ReadSnapshot(Ticket, Offer, Range<usize>),
    /// The answer to `fetch_snapshot`. It is `None` if no snapshot is sealed, or no peer within reach holds
    /// it.
    Snapshot(Option<Snapshot>),
    /// The peer has left the world, and may be dropped.
    Left {
        /// If this is true, no council will ever count the peer's vote key again. The driver should erase the
        /// key, so that whoever steals the disk cannot use it to forge the past.
        off_roster: bool,
    },
}

/// Which records a peer wants back from its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Read {
    /// The blocks of rounds `from..from + count`. There are fewer at the log's end, and none unless `from` is
    /// retained.
    Blocks {
        /// The first round.
        from: Round,
        /// How many rounds to read.
        count: u32,
    },
    /// The checkpoint after this round, if it is retained.
    Checkpoint(Round),
}
