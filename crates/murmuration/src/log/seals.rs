//! What a log shows of the snapshots that a game could go on from.

use murmuration_core::{Offer, Position, Record};

use super::Log;
use crate::LogError;

impl Log {
    pub fn retention_bytes(&self) -> u64 {
        self.retention_bytes
    }

    /// The position after which it has every event.
    pub fn whole_after(&self) -> Position {
        let ends = self.holes().chain(self.breaches()).map(|it| it.end);
        ends.fold(self.start(), Ord::max)
    }

    /// The size of the stretches that begin at or after a position.
    pub fn bytes_after(&self, position: Position) -> u64 {
        let later = self.segments.iter().skip_while(|it| it.start() < Some(position));
        later.map(|it| it.bytes).sum()
    }

    /// Whether one of its checkpoints lists a snapshot as sealed.
    pub fn has_sealed(&mut self, offer: Offer) -> Result<bool, LogError> {
        for segment in self.segments.iter().filter(|it| it.start() >= Some(offer.position)) {
            let bytes = segment.checkpoints[0].bytes.clone();
            let records = segment.read(&mut *self.disk, bytes, &mut |_, _| true)?;
            let [Record::Checkpoint(checkpoint)] = &records[..] else { continue };
            let sealed = &checkpoint.ledger().snapshots.sealed;
            // Each seal is past the one before.
            if sealed.last().is_some_and(|it| it.position >= offer.position) {
                return Ok(sealed.contains(&offer));
            }
        }
        Ok(false)
    }
}
