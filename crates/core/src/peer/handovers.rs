//! What a driver keeps so that this peer can show others the way in.

use bytes::Bytes;

use super::Peer;
use crate::types::{Mark, Round};

impl Peer {
    /// The name of the sitting trustees, for a ticket. From there any peer can prove the way to a later time.
    pub fn present_mark(&self) -> Option<Mark> {
        self.ledger()?.pin()
    }

    /// The handovers that are new since the last call, each under a round, and the round before which none is needed
    /// any more. A driver keeps them beside the log, since they must outlast its retention.
    pub fn take_handovers(&mut self) -> (Vec<(Round, Bytes)>, Round) {
        self.catchup.archive_mut().take_unsaved()
    }

    /// Gives back a handover that an earlier run has kept.
    pub fn recall_handover(&mut self, bytes: &[u8]) {
        self.catchup.archive_mut().recall(bytes);
    }

    /// Says which is the first checkpoint that the log retains, so that the peer advises nobody to start earlier.
    pub fn set_oldest_checkpoint(&mut self, round: Round) {
        self.server.oldest_checkpoint = round;
    }
}
