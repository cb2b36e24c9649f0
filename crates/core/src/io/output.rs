//! What a peer asks of its driver.

use std::sync::Arc;

use bytes::Bytes;

use crate::chain::block::Block;
use crate::chain::topics::SignedHead;
use crate::store::record::Record;
use crate::types::delta::Part;
use crate::types::pieces::BlobName;
use crate::types::{Contact, Gap, Hash, Offer, PeerId, Receipt, Refused, Round, Snapshot, Ticket};

/// One request from a peer to its driver.
#[derive(Clone, Debug)]
pub enum Output {
    /// Send a datagram, unreliably. The core paces itself and does all retries.
    Send {
        /// The receiver. Any open connection to it will do, whichever side dialled.
        to: PeerId,
        /// Where to dial if no connection is open.
        route: Option<Contact>,
        /// At most [`MAX_DATAGRAM_BYTES`](crate::MAX_DATAGRAM_BYTES).
        datagram: Bytes,
    },
    /// Write this to the log in order, sync as soon as possible, then call `handle_synced`. A block that has no
    /// parcel and takes no position may be reported as synced at once, and wait for the next record's sync.
    Append(Record),
    /// Read synced records from the log, then call `handle_read` with this ticket.
    Read(Ticket, Read),
    /// Hand these events to the game. The block is already durable, and may be empty.
    Deliver(Arc<Block>),
    /// Report this gap to the game. It is already durable, and in stream order with `Deliver`.
    Gap(Gap),
    /// The broadcast with this ticket was accepted.
    Accepted(Ticket, Receipt),
    /// The broadcast with this ticket found no room after all, and will never be delivered.
    Refused(Ticket, Refused),
    /// The peer can no longer find out whether the broadcast with this ticket is delivered.
    Unknown(Ticket),
    /// Read the [range](Part::range) of this part of an offered snapshot, then call `handle_snapshot_read` with this
    /// ticket and the [answer](Part::answer). That can take milliseconds.
    ReadSnapshot(Ticket, Offer, Box<Part>),
    /// The answer to `fetch_snapshot`: a sealed one, if there is any and a peer within reach holds it.
    Snapshot(Option<Snapshot>),
    /// Read this part of a blob, as its [index](crate::pieces::BlobIndex) gives it, then call `handle_blob_read` with this ticket.
    ReadBlob(Ticket, BlobName, u16),
    /// The answer to `fetch_blob`: the hash, and the bytes that have it.
    Blob(Hash, Bytes),
    /// A peer has shown the owner's offer of a blob. If that is on the disk, call `confirm_blob`. Otherwise, unless it is
    /// being fetched, call `pass_on_offer` and fetch it.
    BlobOffered(PeerId, Box<crate::types::BlobOffer>),
    /// The peer has left the world, and may be dropped.
    Left {
        /// No council will ever count its vote key again. Erase the key, so that whoever steals
        /// the disk cannot use it to forge the past.
        off_roster: bool,
    },
    /// Hand this to the clients of topics. It comes after the `Deliver` of its round, and only if it is wanted.
    SignedHead(Arc<SignedHead>),
}

/// Which records a peer wants back from its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Read {
    /// The blocks of rounds `from..from + count`: fewer at the log's end, and none unless `from`
    /// is retained.
    Blocks {
        /// The first round.
        from: Round,
        /// How many rounds.
        count: u32,
    },
    /// The checkpoint after this round, if it is retained.
    Checkpoint(Round),
    /// The first retained checkpoint of a later round than this.
    NextCheckpoint(Round),
}
