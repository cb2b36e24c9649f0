//! The pass over all the segments with which every use of a log begins.

use std::collections::VecDeque;
use std::sync::Arc;

use murmuration_chain::block::chained;
use murmuration_core::{Block, Record, Round};

use super::frame::{Kind, Label, Writer};
use super::segment::{Head, Segment, damage};
use super::{bridge, retention};
use crate::LogError;
use crate::seam::Disk;

/// What the pass found.
#[derive(Default)]
pub struct Scan {
    pub segments: VecDeque<Segment>,
    pub head: Head,
    /// The last file, and how much of its end a crash tore.
    pub last: Option<u64>,
    pub torn_bytes: u64,
    /// The sound bytes of the last file, as they were checked.
    pub last_bytes: Vec<u8>,
    /// The files that damage has cut off from `segments`, oldest first.
    pub cut_off: Vec<u64>,
    /// The last segment that has no link, and whose records do not tie it to the events before it.
    pub unlinked: Option<u64>,
}

impl Scan {
    /// Fails on any damage.
    pub fn strict(disk: &mut dyn Disk) -> Result<Self, LogError> {
        let mut files = disk.segments()?;
        files.sort_unstable();
        Self::of(disk, &files)
    }

    /// Goes past damage that has a sound checkpoint after it, and only sound segments after that. What
    /// precedes the damage stays [if it is of the same run](bridge).
    pub fn lenient(disk: &mut dyn Disk) -> Result<Self, LogError> {
        let mut files = disk.segments()?;
        files.sort_unstable();
        let mut damaged = Vec::new();
        let (mut scan, error) = Self::of_last_run(disk, &files, &mut damaged)?;
        let Some(error) = error else { return Ok(scan) };
        if !scan.begin_at_checkpoint() {
            return Err(error);
        }
        let (last_run, mut earlier) = (scan.segments[0].number, VecDeque::new());
        while let Some(end) = damaged.pop() {
            let after = damaged.last().copied();
            let run = files.iter().copied().filter(|it| after < Some(it.0) && it.0 < end);
            let (mut run, _) = Self::of_last_run(disk, &Vec::from_iter(run), &mut damaged)?;
            if !damaged.is_empty() {
                run.begin_at_checkpoint();
            }
            let later = if earlier.is_empty() { &mut scan.segments } else { &mut earlier };
            let count =
                bridge::lasting(disk, run.segments.make_contiguous(), later.make_contiguous())?;
            run.segments.drain(..count).rev().for_each(|it| earlier.push_front(it));
        }
        let stays = |it: &(u64, u64)| {
            it.0 >= last_run || earlier.binary_search_by_key(&it.0, |it| it.number).is_ok()
        };
        if !earlier.is_empty() {
            match Self::of(disk, &Vec::from_iter(files.iter().copied().filter(stays))) {
                Ok(whole) => scan = whole,
                Err(LogError::Damaged { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        let is_kept = |it: &u64| scan.segments.binary_search_by_key(it, |it| it.number).is_ok();
        let numbers = files.iter().map(|it| it.0);
        scan.cut_off = numbers.filter(|it| *it < last_run && !is_kept(it)).collect();
        Ok(scan)
    }

    /// Of the files that follow the last damage among some, and that damage. It adds each that it meets to `damaged`.
    fn of_last_run(
        disk: &mut dyn Disk,
        mut files: &[(u64, u64)],
        damaged: &mut Vec<u64>,
    ) -> Result<(Self, Option<LogError>), LogError> {
        let mut last_damage = None;
        loop {
            match Self::of(disk, files) {
                Err(error @ LogError::Damaged { segment, .. }) => {
                    files = &files[files.partition_point(|&(number, _)| number <= segment)..];
                    damaged.push(segment);
                    last_damage = Some(error);
                }
                scan => return Ok((scan?, last_damage)),
            }
        }
    }

    /// Leaves out the segments before its first checkpoint. Returns whether any are left.
    fn begin_at_checkpoint(&mut self) -> bool {
        let start = self.segments.iter().position(|it| it.start().is_some());
        self.segments.drain(..start.unwrap_or(self.segments.len()));
        start.is_some()
    }

    fn of(disk: &mut dyn Disk, files: &[(u64, u64)]) -> Result<Self, LogError> {
        let mut scan = Self { last: files.last().map(|&(number, _)| number), ..Self::default() };
        let bytes = &mut scan.last_bytes;
        for &(number, length) in files {
            bytes.resize(length as usize, 0);
            let before = scan.head;
            let mut read = || {
                disk.read(number, 0, bytes)?;
                scan.head = before;
                Segment::scan(number, bytes, scan.last == Some(number), &mut scan.head)
            };
            // Nothing is cut off or set aside on the word of one read.
            let segment = match read() {
                Ok(Some(whole)) if whole.bytes == length => Some(whole),
                Ok(_) | Err(LogError::Damaged { .. }) => read()?,
                Err(error) => return Err(error),
            };
            bytes.truncate(segment.as_ref().map_or(0, |segment| segment.bytes as usize));
            scan.torn_bytes = length - bytes.len() as u64;
            scan.segments.extend(segment);
        }
        // Retention leaves holes, but only before a checkpoint, and none that would have held an event or begun a lineage.
        // Damage leaves any.
        let segments = scan.segments.make_contiguous();
        let mut link = None;
        for (index, segment) in segments.iter().enumerate() {
            let later = &segments[index + 1..];
            let next = later.first().map(|it| it.number).or(scan.last);
            let (earlier, is_apart) = (&segments[..=index], next > Some(segment.number + 1));
            let is_missing = is_apart && !retention::may_leave_hole(segment, later);
            let missing = || damage(segment.number + 1, 0, "the segment is missing");
            let Some(next) = later.first() else {
                return if is_missing { Err(missing()) } else { Ok(scan) };
            };
            link = segment.spans.last().map_or(segment.link, |span| span.head.link).or(link);
            if is_missing {
                bridge::is_proved(disk, earlier, later)?.then_some(()).ok_or_else(missing)?;
                link = None;
                continue;
            }
            let goes_on =
                if next.link.is_none() { follows(disk, earlier, next) } else { Some(true) };
            if goes_on.is_none() && earlier.iter().flat_map(|it| &it.spans).any(|it| it.delivers) {
                scan.unlinked = Some(next.number);
            }
            if (!is_apart && !next.header.may_follow(segment.header))
                || link.zip(next.link).is_some_and(|(own, named)| own != named)
                || goes_on == Some(false)
            {
                return Err(damage(segment.number, 0, "it is of another run than the next"));
            }
        }
        Ok(scan)
    }

    /// A log holds one peer's votes and idempotency keys, and would mislead any other.
    pub fn check_writer(&self, writer: Writer) -> Result<(), LogError> {
        let is_foreign = |it: &&Segment| it.header.writer != writer && !it.spans.is_empty();
        let foreign = self.segments.iter().find(is_foreign);
        foreign.map_or(Ok(()), |it| Err(LogError::OtherPeer { segment: it.number }))
    }
}

/// Whether a segment goes on from the `earlier` ones, if the records show that. This stands in for the link
/// that earlier versions did not write, and shows nothing across a hole or a skip.
fn follows(disk: &mut dyn Disk, earlier: &[Segment], next: &Segment) -> Option<bool> {
    let has_round = |it: &&Segment| it.first_block.is_some() || it.start().is_some();
    if !has_round(&next) {
        // The next one that has a round is judged in its place.
        return Some(true);
    }
    let numbers = (0..next.number).rev();
    let adjacent =
        earlier.iter().rev().zip(numbers).take_while(|(it, number)| it.number == *number);
    let last = adjacent.map(|(it, _)| it).find(has_round).filter(|it| it.first_block.is_some())?;
    let end = last.spans.last()?.head.round?;
    let is_cut_short = |round: Round| round > end + 1;
    let jumps = next.first_block.is_some_and(|it| is_cut_short(it.round));
    let Some(at) = next.checkpoints.first() else {
        if jumps {
            return Some(false);
        }
        let (before, first) = (block_in(disk, last, end)?, block_in(disk, next, end + 1)?);
        return (chained(&before.chain(), &first.set) == first.chain()).then_some(true);
    };
    // Damage is for the read that needs the record to report.
    let read = next.read(disk, at.bytes.clone(), &mut |_, _| true);
    let Ok([Record::Checkpoint(checkpoint)]) = read.as_deref() else { return None };
    if at.round != end {
        let parts = (jumps || is_cut_short(at.round + 1)) && !checkpoint.may_end_a_skip();
        return parts.then_some(false);
    }
    Some(block_in(disk, last, end)?.chain() == checkpoint.chain())
}

fn block_in(disk: &mut dyn Disk, segment: &Segment, round: Round) -> Option<Arc<Block>> {
    let span = segment.spans.iter().find(|it| it.head.round >= Some(round))?;
    let mut wanted = |label: &Label, _| label.kind == Kind::Block && label.round == round;
    match segment.read(disk, span.bytes.clone(), &mut wanted).ok()?.pop()? {
        Record::Block(block) => Some(block),
        _ => None,
    }
}
