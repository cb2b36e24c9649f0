//! Cutting the end off a log. Only a repair does this.

use murmuration_core::Round;

use super::frame::{FORMAT, FRAME_BYTES, HEADER_BYTES, Header, Kind, Label, Place};
use super::scan::Scan;
use crate::LogError;
use crate::seam::Disk;

/// Drops the first block or checkpoint that is past `round`, and all after it. It works back from the
/// end, so a crash leaves a sound log. Empty rounds that share a frame with that block go too.
pub(crate) fn cut_after(disk: &mut dyn Disk, round: Round) -> Result<(), LogError> {
    cut(disk, Some(round))
}

/// Drops every record, in the same way.
pub(crate) fn cut_all(disk: &mut dyn Disk) -> Result<(), LogError> {
    cut(disk, None)
}

fn cut(disk: &mut dyn Disk, round: Option<Round>) -> Result<(), LogError> {
    let scan = Scan::strict(disk)?;
    let is_past = |label: Label| {
        let is_round = matches!(label.kind, Kind::Block | Kind::Checkpoint);
        round.is_none_or(|round| is_round && label.last_round() > round)
    };
    let Some(segment) = scan.segments.iter().find(|segment| {
        segment.spans.last().is_some_and(|span| round.is_none() || span.head.round > round)
            || segment.checkpoints.iter().any(|at| Some(at.round) > round)
    }) else {
        return Ok(());
    };
    let mut bytes = vec![0; segment.bytes as usize];
    disk.read(segment.number, 0, &mut bytes)?;
    let (mut kept, mut has_record) = (HEADER_BYTES, false);
    while let Some(body) =
        (Place { salt: segment.header.salt, offset: kept as u64 }).body(&bytes[kept..])
        && !Label::split(body).is_some_and(|(label, _)| is_past(label))
    {
        kept += FRAME_BYTES + body.len();
        has_record |= !body.is_empty();
    }
    // A segment with no record left goes too, since only a checkpoint may follow a hole. The first stays.
    let earlier = scan.segments.iter().rfind(|it| it.number < segment.number);
    let last = earlier.filter(|_| !has_record).unwrap_or(segment);
    if last.header.format < FORMAT {
        // Earlier programs must refuse the log at every step. A header lies within one sector.
        disk.rewrite(last.number, 0, &Header { format: FORMAT, ..last.header }.encode())?;
    }
    let mut files = disk.segments()?;
    files.sort_unstable();
    for (number, _) in files.into_iter().rev().take_while(|&(number, _)| number > last.number) {
        disk.remove(number)?;
    }
    if last.number == segment.number {
        let kept = if has_record { kept } else { HEADER_BYTES };
        disk.truncate(segment.number, kept as u64)?;
    }
    Ok(())
}
