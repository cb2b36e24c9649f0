//! The checksum of a position, even of the last one that retention has dropped.

use std::sync::Arc;

use murmuration_core::{Checkpoint, Position, Record};
use serde::{Deserialize, Serialize};

use super::frame::{Kind, Label};
use super::{Log, spans_from};
use crate::LogError;
use crate::stream::bookmark::{checksum_of_block, checksum_of_checkpoint, checksum_of_prefix};

/// The last position that was dropped from the start of a log. A reader there has missed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Edge {
    /// That of the segment which followed it. A log of another run has none like it.
    salt: u32,
    pub(super) position: Position,
    checksum: u32,
}

impl Log {
    /// The checksum of a position above zero, if the log has its block or a checkpoint there, or has just dropped those.
    pub fn checksum_at(&mut self, position: Position) -> Result<Option<u32>, LogError> {
        self.settle()?;
        self.settled_checksum_at(position)
    }

    fn settled_checksum_at(&mut self, position: Position) -> Result<Option<u32>, LogError> {
        let is_own = |edge: &Edge| self.segments.iter().any(|it| it.header.salt == edge.salt);
        if let Some(edge) = self.edge.filter(|it| it.position == position).filter(is_own) {
            return Ok(Some(edge.checksum));
        }
        let has_it = |after, through| after < position && position <= through;
        if !self.last_asked.as_ref().is_some_and(|it| has_it(it.after(), it.through())) {
            let first = spans_from(&self.segments, |head| head.position < position).next();
            let Some((segment, span)) = first.filter(|(_, it)| it.delivers) else {
                return self.checksum_in_checkpoint(position);
            };
            let mut wanted = |it: &Label, _| it.kind == Kind::Block && has_it(it.after, it.through);
            let found = segment.read(&mut *self.disk, span.bytes.clone(), &mut wanted)?.pop();
            let Some(Record::Block(block)) = found else {
                return self.checksum_in_checkpoint(position);
            };
            self.last_asked = Some(block);
        }
        Ok(self.last_asked.as_deref().map(checksum_of_block))
    }

    /// A peer that has skipped to a position never had its block.
    fn checksum_in_checkpoint(&mut self, position: Position) -> Result<Option<u32>, LogError> {
        Ok(self.checkpoint_at(position)?.and_then(|it| it.last_event()).map(checksum_of_prefix))
    }

    /// Whether such a peer may have handed out this checksum: that of its checkpoint's name, or in a world that an
    /// earlier release migrated, that of a block which never was.
    pub fn is_checkpoints_checksum(
        &mut self,
        position: Position,
        checksum: u32,
    ) -> Result<bool, LogError> {
        let Some(checkpoint) = self.checkpoint_at(position)? else { return Ok(false) };
        let ledger = checkpoint.ledger();
        Ok(ledger.own_id().map(checksum_of_checkpoint) == Some(checksum)
            || ledger.last_event.map(checksum_of_prefix) == Some(checksum))
    }

    /// The first at a position.
    fn checkpoint_at(&mut self, position: Position) -> Result<Option<Arc<Checkpoint>>, LogError> {
        let Some(segment) = self.segments.iter().find(|it| it.start() == Some(position)) else {
            return Ok(None);
        };
        let bytes = segment.checkpoints[0].bytes.clone();
        Ok(match segment.read(&mut *self.disk, bytes, &mut |_, _| true)?.pop() {
            Some(Record::Checkpoint(it)) => Some(it),
            _ => None,
        })
    }

    /// Notes the edge that there will be once so many of the oldest segments are gone. Damage in those
    /// costs only that.
    pub(super) fn move_edge(&mut self, dropped: usize) {
        let last = self.segments.range(..dropped).rev().find_map(|it| it.spans.last());
        let Some(position) = last.map(|span| span.head.position) else { return };
        let (checksum, salt) =
            (self.settled_checksum_at(position), self.segments[dropped].header.salt);
        self.edge = checksum.unwrap_or_default().map(|checksum| Edge { salt, position, checksum });
    }
}
