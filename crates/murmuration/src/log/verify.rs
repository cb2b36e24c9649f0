//! A thorough check of a log that is not in use.

use murmuration_core::{EventId, Gap, Position, Record};
use serde::Serialize;

use super::scan::Scan;
use super::segment::damage;
use super::{Progress, Writer};
use crate::LogError;
use crate::seam::Disk;

/// What a sound log holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct LogSummary {
    /// Its files.
    pub segments: u64,
    /// Their size, without a torn tail.
    pub bytes: u64,
    /// Records of every kind.
    pub records: u64,
    /// Delivered events.
    pub events: u64,
    /// Reported gaps, and those that damage has left.
    pub gaps: u64,
    /// The position before its first event.
    pub after: Position,
    /// The last position that it reaches.
    pub through: Position,
    /// Bytes of a write that a crash cut short. The next start drops them.
    pub torn_bytes: u64,
}

/// Follows the stream through the records.
#[derive(Default)]
struct Audit {
    summary: LogSummary,
    first: Option<Position>,
    /// Where the next block must start, once that is known.
    position: Option<Position>,
    last_id: Option<EventId>,
}

impl Audit {
    fn pass(&mut self, record: &Record) -> Result<(), &'static str> {
        self.summary.records += 1;
        match record {
            Record::Block(block) => {
                self.first.get_or_insert(block.after());
                let position = self.position.get_or_insert(block.after());
                *position = *position + block.presence().len() as u64;
                for event in block.events() {
                    *position = *position + 1;
                    if event.position != *position {
                        return Err("positions skip without a gap");
                    } else if self.last_id.replace(event.id) >= Some(event.id) {
                        return Err("an event sorts before the one that it follows");
                    }
                }
                self.summary.events += block.events().len() as u64;
            }
            Record::Gap(gap) => {
                self.summary.gaps += 1;
                if let Gap::Lost { through, .. } = gap {
                    self.position = Some(*through);
                }
            }
            Record::Checkpoint(_) | Record::Note(_) => {}
        }
        Ok(())
    }
}

/// Checks the log of `writer`, whose stamp says that it was `synced` so far.
pub(crate) fn verify(
    disk: &mut dyn Disk,
    writer: Option<Writer>,
    synced: Option<Progress>,
) -> Result<LogSummary, LogError> {
    let scan = Scan::lenient(disk)?;
    if let Some(&through) = scan.cut_off.last() {
        return Err(LogError::OldHistoryDamaged { through });
    }
    writer.map_or(Ok(()), |writer| scan.check_writer(writer))?;
    if let Some(end) = scan.segments.back().map(Progress::of)
        && synced.is_some_and(|synced| synced.lineage == end.lineage && !end.includes(synced))
    {
        return Err(LogError::Shortened { segment: end.segment, offset: end.bytes });
    }
    if let Some(synced) = synced.filter(|it| scan.segments.is_empty() && it.has_records()) {
        return Err(LogError::Shortened { segment: synced.segment, offset: 0 });
    }
    let mut audit = Audit::default();
    let mut next_number = None;
    for (segment, span) in super::spans_from(&scan.segments, |_| false) {
        // The scan has checked what lies on both sides of the segments that were set aside.
        let is_apart =
            next_number.replace(segment.number + 1).is_some_and(|it| it < segment.number);
        if is_apart && audit.position.is_some_and(|it| Some(it) < segment.start()) {
            (audit.position, audit.summary.gaps) = (segment.start(), audit.summary.gaps + 1);
        }
        for record in segment.read(disk, span.bytes.clone(), &mut |_, _| true)? {
            audit
                .pass(&record)
                .map_err(|problem| damage(segment.number, span.bytes.start, problem))?;
        }
    }
    Ok(LogSummary {
        segments: scan.segments.len() as u64,
        bytes: scan.segments.iter().map(|segment| segment.bytes).sum(),
        after: audit.first.unwrap_or(scan.head.position),
        through: scan.head.position,
        torn_bytes: scan.torn_bytes,
        ..audit.summary
    })
}
