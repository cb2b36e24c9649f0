//! The calls that a driver makes for blobs: bytes that are named by their BLAKE3 hash, such as a module of rules.

use bytes::Bytes;

use super::Peer;
use crate::types::{Hash, Ticket, Time};

impl Peer {
    /// Fetches a blob from any peers that have it. The answer is one [`Output::Blob`](crate::Output::Blob), and
    /// until then the search goes on. The driver should store it, so that it can serve others.
    pub fn fetch_blob(&mut self, now: Time, hash: Hash) {
        self.wake(now);
        self.blobs.fetch(self.cx.net.now, hash);
        self.cx.tick_soon();
    }

    /// Ends the search for a blob. The last search that was ended resumes if its blob is asked for again.
    pub fn give_up_blob(&mut self, hash: Hash) {
        self.blobs.give_up(hash);
    }

    /// Answers an [`Output::ReadBlob`](crate::Output::ReadBlob), with the part if the driver holds the blob.
    pub fn handle_blob_read(&mut self, now: Time, ticket: Ticket, part: Option<Bytes>) {
        let part = part.or_else(|| self.blobs.part(self.server.object_of(ticket)?));
        self.handle_snapshot_read(now, ticket, part.unwrap_or_default());
    }
}
