//! A second log, with the rounds that the first has skipped and that the peer has fetched since.
//!
//! The first log's *holes* are filled in order, so this one only grows at its end too. Up to its head each hole is
//! settled: it has the events, or nobody retained them. It holds no vote and no key, so an unsound end is dropped
//! and fetched again. The rest may be the world's last copy.

use std::ops::Range;

use murmuration_core::{Gap, Position, Read, Record};

use super::segment::Segment;
use super::{Files, Log, LogStats};
use crate::disk::secret_file::if_present;
use crate::seam::Disk;
use crate::stream::feed::{Cursor, Deliveries};
use crate::{Delivery, LogError, Options};

/// It gets what the first log's later rounds leave of the retention, and at least this part.
const LEAST_SHARE: u64 = 4;

/// As of [`Log::look`]: the outer error stops the peer, and the inner one fails one read.
type Looked<T> = Result<Result<T, LogError>, LogError>;

pub(crate) struct Past {
    files: Files,
    /// It has no folder until there is something to keep.
    log: Option<Log>,
}

impl Log {
    /// The positions that the peer has skipped, each after a start and through an end.
    fn holes(&self) -> impl DoubleEndedIterator<Item = Range<Position>> {
        self.segments.iter().flat_map(|it| it.holes.iter().cloned())
    }

    /// Whoever asks for more log than the default wants history.
    pub fn is_archive(&self) -> bool {
        self.retention_bytes > Options::RETENTION_BYTES
    }

    /// Whether readers are given a hole's events. They are not given what precedes the start that the peer was given, since a
    /// game that reads from 0 counts on that gap to load a snapshot.
    fn is_awaited(&self, hole: &Range<Position>) -> bool {
        let first = self.segments.iter().find_map(Segment::start);
        self.is_archive() || hole.start > Position(0) || first != Some(hole.end)
    }
}

impl Past {
    /// Opens what `files` have of the holes in the `first` log.
    pub fn open(files: Files, first: &Log) -> Result<Self, LogError> {
        let mut past = Self { files, log: None };
        past.reopen(first)?;
        Ok(past)
    }

    /// Opens the longest part that is sound, and that the `first` log reaches.
    fn reopen(&mut self, first: &Log) -> Result<(), LogError> {
        self.log = None;
        while let Some(&last) = self.numbers()?.last() {
            match Log::open(Box::new(self.files.again()), first.writer, u64::MAX) {
                Ok((log, _)) => {
                    // A repair or a restored backup may have taken the first log back.
                    let is_beyond = |it: &&Segment| {
                        it.spans.last().is_some_and(|it| it.head.position > first.head())
                    };
                    let Some(from) = log.segments.iter().find(is_beyond).map(|it| it.number) else {
                        self.log = Some(log);
                        break;
                    };
                    drop(log);
                    self.remove_from(from)?;
                }
                Err(LogError::OtherPeer { .. }) => self.remove_from(0)?,
                Err(LogError::Damaged { segment, problem, .. }) => {
                    tracing::warn!(
                        segment,
                        problem,
                        "`log/past` is damaged, so its end is fetched again"
                    );
                    self.remove_from(segment.min(last))?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn numbers(&mut self) -> Result<Vec<u64>, LogError> {
        let files = if_present(self.files.segments())?.unwrap_or_default();
        let mut numbers = Vec::from_iter(files.into_iter().map(|(number, _)| number));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Newest first, so that a crash leaves no hole.
    fn remove_from(&mut self, first: u64) -> Result<(), LogError> {
        self.log = None;
        let mut doomed = self.numbers()?.into_iter().rev().take_while(|&it| it >= first);
        Ok(doomed.try_for_each(|it| self.files.remove(it))?)
    }

    fn head(&self) -> Position {
        self.log.as_ref().map(Log::head).unwrap_or_default()
    }

    /// What is yet to be fetched of the first of some holes that is not settled.
    fn rest(
        &self,
        mut holes: impl Iterator<Item = Range<Position>>,
    ) -> Option<(Position, Position)> {
        let hole = holes.find(|it| it.end > self.head())?;
        Some((hole.start.max(self.head()), hole.end))
    }

    /// The totals of both logs.
    pub fn stats(&self, first: &Log) -> LogStats {
        let mut stats = first.stats();
        let own = self.log.as_ref().map(|it| (it, it.stats()));
        for hole in first.holes().rev() {
            // Readers resume without a gap only after the last hole that is not filled.
            let filled_after = own
                .filter(|it| it.0.head() >= hole.end && first.is_awaited(&hole))
                .map_or(hole.end, |it| {
                    let lost = it.0.holes().rfind(|it| it.start < hole.end).map(|it| it.end);
                    lost.unwrap_or_default().max(it.1.retained_after).min(hole.end)
                });
            if filled_after > hole.start || hole.end == stats.retained_after {
                stats.retained_after = filled_after;
                break;
            }
        }
        if let Some((log, own)) = own {
            stats.retained_bytes += own.retained_bytes;
            if log.segments.iter().any(|it| it.start().is_some()) {
                stats.oldest_checkpoint = stats.oldest_checkpoint.min(own.oldest_checkpoint);
            }
        }
        let awaited = self.rest(first.holes().filter(|it| first.is_awaited(it)));
        LogStats {
            missing: self.rest(first.holes()),
            awaited,
            is_archive: first.is_archive(),
            ..stats
        }
    }

    /// Keeps a stretch that was fetched for the hole which ends `through` a position. With no records, the rest of that is lost.
    pub fn fill(
        &mut self,
        first: &Log,
        through: Position,
        mut records: Vec<Record>,
    ) -> Result<(), LogError> {
        let log = match &mut self.log {
            Some(log) => log,
            none => {
                self.files.create_dir()?;
                none.insert(Log::open(Box::new(self.files.again()), first.writer, u64::MAX)?.0)
            }
        };
        let (after, reached) = (log.head(), log.head.round);
        let start = match records.first() {
            Some(Record::Checkpoint(it)) => it.position(),
            _ => through,
        };
        // A crash may have left the start of this very stretch.
        records.retain(|it| match it {
            Record::Checkpoint(it) => Some(it.round()) >= reached,
            Record::Block(it) => Some(it.round()) > reached,
            _ => false,
        });
        if start > after {
            records.insert(0, Record::Gap(Gap::Lost { after, through: start }));
        }
        log.commit(&records)?;
        log.settle()
    }

    /// Keeps both logs within the retention. It goes altogether once the `first` has dropped the holes that it fills.
    pub fn trim(&mut self, first: &Log) -> Result<(), LogError> {
        let Some(log) = &mut self.log else { return Ok(()) };
        if first.holes().all(|it| it.start >= log.head()) {
            return self.remove_from(0);
        }
        // A replay would have pushed out what precedes the hole, so that does not count.
        let later = first.segments.iter().rev().take_while(|it| it.holes.is_empty());
        let (all, later) = (first.retention_bytes, later.map(|it| it.bytes).sum());
        log.retention_bytes = all.saturating_sub(later).max(all / LEAST_SHARE);
        log.trim(Some(Position(u64::MAX)))
    }

    /// Reads from it, unless it has nothing. A damaged end goes, and is fetched again.
    fn look<T>(
        &mut self,
        first: &Log,
        read: impl Fn(&mut Log) -> Result<T, LogError>,
    ) -> Looked<Option<T>> {
        match self.log.as_mut().map(|log| log.look(read)) {
            None => Ok(Ok(None)),
            Some(Err(LogError::Damaged { segment, .. })) => {
                self.remove_from(segment)?;
                self.reopen(first).map(|()| Ok(None))
            }
            Some(looked) => Ok(looked?.map(Some)),
        }
    }

    /// Answers one of the core's reads, given what the `first` log has `found`.
    pub fn read(&mut self, first: &Log, read: Read, found: Vec<Record>) -> Looked<Vec<Record>> {
        let is_answer = |records: &[Record]| match (read, records.first()) {
            (Read::Blocks { from, .. }, Some(Record::Block(it))) => it.round() == from,
            (_, first) => first.is_some(),
        };
        if is_answer(&found) || matches!(read, Read::NextCheckpoint(_)) {
            return Ok(Ok(found));
        }
        let own = self.look(first, |log| log.read(read))?;
        Ok(own.map(|it| it.filter(|it| is_answer(it)).unwrap_or(found)))
    }

    pub fn checksum_at(&mut self, first: &Log, position: Position) -> Looked<Option<u32>> {
        if !first
            .holes()
            .any(|it| it.start < position && position <= it.end && first.is_awaited(&it))
        {
            return Ok(Ok(None));
        }
        Ok(self.look(first, |log| log.checksum_at(position))?.map(Option::flatten))
    }

    /// What a reader at `cursor` gets in place of the `first` log's lost gap `through` a position. There is no
    /// answer while that is being fetched.
    pub fn deliveries(
        &mut self,
        first: &Log,
        cursor: Cursor,
        through: Position,
    ) -> Looked<Option<Deliveries>> {
        let mut batch = Deliveries::new();
        let hole = first.holes().find(|it| cursor.position < it.end && it.end <= through);
        if let Some(hole) = hole.filter(|it| first.is_awaited(it)) {
            let cursor = Cursor { late_reports: 0, ..cursor };
            if self.head() <= cursor.position.max(hole.start) {
                return Ok(Ok(None));
            }
            batch = match self.look(first, |log| log.deliveries(cursor))? {
                Ok(Some(batch)) => batch,
                none => return Ok(none),
            };
            let mut passed = cursor;
            batch.retain(|(delivery, ..)| {
                let is_within = passed.position < through;
                passed.pass(delivery);
                is_within
            });
        } else {
            let gap = Gap::Lost { after: cursor.position, through };
            batch.push_back((Delivery::Gap(gap), Default::default(), None));
        }
        if let Some((Delivery::Gap(Gap::Lost { through: end, .. }), ..)) = batch.back_mut() {
            *end = through.min(*end);
        }
        Ok(Ok(Some(batch)))
    }
}
