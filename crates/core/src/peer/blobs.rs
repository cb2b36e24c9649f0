//! The calls that a driver makes for blobs: bytes that are named by their BLAKE3 hash, such as a module of rules.

use bytes::Bytes;

use super::Peer;
use crate::sync::offers::Offers;
use crate::types::{BlobOffer, Hash, PeerId, Ticket, Time};
use crate::wire::Message;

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

    /// Offers the world a blob that the driver holds, and says whether most of a sample of the voters have it on their
    /// disks. Call it a few times a second until they have, for one blob at a time.
    pub fn spread_blob(&mut self, now: Time, offer: BlobOffer) -> bool {
        self.wake(now);
        self.cx.tick_soon();
        self.replica.as_ref().is_some_and(|it| self.offers.spread(&mut self.cx, it.ledger(), offer))
    }

    /// Shows its links an offer that is news to the driver.
    pub fn pass_on_offer(&mut self, offer: BlobOffer) {
        Offers::pass_on(&mut self.cx, offer);
        self.cx.tick_soon();
    }

    /// Tells a peer that the blob which it has offered is on the disk.
    pub fn confirm_blob(&mut self, to: PeerId, hash: Hash) {
        self.cx.net.send_message(to, None, Message::HoldsBlob(hash));
        self.cx.tick_soon();
    }

    /// Answers an [`Output::ReadBlob`](crate::Output::ReadBlob), with the part if the driver holds the blob.
    pub fn handle_blob_read(&mut self, now: Time, ticket: Ticket, part: Option<Bytes>) {
        let part = part.or_else(|| self.blobs.part(self.server.object_of(ticket)?));
        self.handle_snapshot_read(now, ticket, part.unwrap_or_default());
    }
}
