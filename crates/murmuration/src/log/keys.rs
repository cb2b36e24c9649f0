//! Writes each of a publisher's idempotency keys in one checkpoint, and not in all until it expires.

use std::collections::VecDeque;
use std::sync::Arc;

use murmuration_core::{Checkpoint, Record};

use super::Log;
use super::segment::Segment;
use crate::seam::Disk;

/// What the log knows of its last checkpoint's keys.
#[derive(Default)]
pub(super) struct Keys {
    /// That checkpoint in full, if this run has written it.
    pub last: Option<Arc<Checkpoint>>,
    /// The first segment that a restart must read for them, unless that checkpoint has them all.
    pub needed_from: Option<u64>,
}

impl Log {
    /// What to write for a checkpoint. It has all its keys if they would otherwise tie up over half of the retention.
    pub(super) fn shorten(&mut self, whole: &Arc<Checkpoint>) -> Record {
        let Keys { last, needed_from } = std::mem::take(&mut self.keys);
        let short = last.and_then(|it| whole.without_keys_of(&it)).and_then(|(short, first)| {
            let mut starts = self.segments.iter().filter(|it| it.start().is_some());
            let least = needed_from.or(starts.clone().next_back().map(|it| it.number))?;
            let from = starts.find(|it| it.number >= least && it.start() >= Some(first))?.number;
            let tied = self.segments.iter().filter(|it| it.number >= from).map(|it| it.bytes);
            (tied.sum::<u64>() <= self.retention_bytes / 2).then(|| (Arc::new(short), from))
        });
        self.keys = Keys { last: Some(whole.clone()), needed_from: short.as_ref().map(|it| it.1) };
        Record::Checkpoint(short.map_or_else(|| whole.clone(), |it| it.0))
    }
}

/// Gives the checkpoint at the start of some records all its keys, as far as the `segments` have them.
pub(super) fn restore(
    segments: &VecDeque<Segment>,
    disk: &mut dyn Disk,
    records: &mut [Record],
) -> Keys {
    let mut keys = Keys::default();
    if let Some(Record::Checkpoint(first)) = records.first_mut()
        && first.lacks_keys()
    {
        Arc::make_mut(first).restore_keys(|round| {
            let all = segments.iter().flat_map(|it| it.checkpoints.iter().map(move |at| (it, at)));
            let (segment, at) = all.rev().skip(1).find(|it| it.1.round == round)?;
            keys.needed_from = Some(segment.number);
            match segment.read(disk, at.bytes.clone(), &mut |_, _| true).ok()?.pop()? {
                Record::Checkpoint(it) => Some(it),
                _ => None,
            }
        });
    }
    keys
}
