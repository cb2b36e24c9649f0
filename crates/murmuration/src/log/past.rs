//! The rounds that the first log has skipped, and that the peer has fetched since.
//!
//! A log only grows at its end. The first log's *holes* are searched in order, and the first *layer* takes what is found.
//! Its head shows how far that search has got, and its gaps what nobody served then. No such gap is final, since a
//! holder may come back. What turns up later goes in another layer that has not got as far, or in a new one.

mod layer;

use std::ops::Range;

use murmuration_core::{Gap, Position, Read, Record};

use self::layer::Layer;
use super::segment::Segment;
use super::{Files, Log, LogStats};
use crate::stream::feed::{Cursor, Deliveries};
use crate::{Delivery, LogError, Options};

/// It gets what the first log's later rounds leave of the retention, and at least this part.
const LEAST_SHARE: u64 = 4;

/// As of [`Log::look`]: the outer error stops the peer, and the inner one fails one read.
type Looked<T> = Result<Result<T, LogError>, LogError>;

pub(crate) struct Past {
    /// The first layer's. The others have numbered folders in it.
    files: Files,
    layers: Vec<Layer>,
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

/// The same positions in order, with those ranges joined that touch.
fn joined(ranges: impl Iterator<Item = Range<Position>>) -> Vec<Range<Position>> {
    let mut all = Vec::from_iter(ranges.filter(|it| !it.is_empty()));
    all.sort_by_key(|it| it.start);
    all.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        if touches {
            last.end = last.end.max(next.end);
        }
        touches
    });
    all
}

impl Past {
    /// Opens what `files` have of the holes in the `first` log.
    pub fn open(files: Files, first: &Log) -> Result<Self, LogError> {
        let later = (1..).map(|it| files.folder(it)).take_while(Files::exists);
        let layers = [files.again()].into_iter().chain(later).map(|it| Layer::open(it, first));
        Ok(Self { layers: layers.collect::<Result<_, _>>()?, files })
    }

    /// How far the first search has got.
    fn head(&self) -> Position {
        self.layers[0].head()
    }

    /// What precedes this has had to make room for later events.
    fn dropped(&self) -> Position {
        self.layers.iter().map(Layer::dropped).max().unwrap_or_default()
    }

    fn runs(&self) -> Vec<Range<Position>> {
        joined(self.layers.iter().flat_map(Layer::runs))
    }

    /// What is yet to be fetched of the first of some holes that has not been searched.
    fn rest(
        &self,
        mut holes: impl Iterator<Item = Range<Position>>,
    ) -> Option<(Position, Position)> {
        let hole = holes.find(|it| it.end > self.head())?;
        Some((hole.start.max(self.head()), hole.end))
    }

    /// What the peer has searched for in vain, of all holes or of those `for_readers`.
    pub fn unfound(&self, first: &Log, for_readers: bool) -> Vec<Range<Position>> {
        let runs = self.runs();
        let starts = [Position(0)].into_iter().chain(runs.iter().map(|it| it.end));
        let ends = runs.iter().map(|it| it.start).chain([self.head()]);
        let (dropped, head) = (self.dropped(), self.head());
        joined(starts.zip(ends).flat_map(|(start, end)| {
            let holes = first.holes().filter(|it| !for_readers || first.is_awaited(it));
            holes.map(move |it| it.start.max(start).max(dropped)..it.end.min(end).min(head))
        }))
    }

    /// The totals of all logs.
    pub fn stats(&self, first: &Log) -> LogStats {
        let (mut stats, runs) = (first.stats(), self.runs());
        for hole in first.holes().rev() {
            // Readers resume without a gap only after the last hole that is not filled.
            let last = runs.iter().find(|it| it.start < hole.end && hole.end <= it.end);
            let filled_after =
                last.filter(|_| first.is_awaited(&hole)).map_or(hole.end, |it| it.start);
            if filled_after > hole.start || hole.end == stats.retained_after {
                stats.retained_after = filled_after;
                break;
            }
        }
        for log in self.layers.iter().flat_map(|it| &it.log) {
            let own = log.stats();
            stats.retained_bytes += own.retained_bytes;
            if log.segments.iter().any(|it| it.start().is_some()) {
                stats.oldest_checkpoint = stats.oldest_checkpoint.min(own.oldest_checkpoint);
            }
        }
        LogStats {
            missing: self.rest(first.holes()),
            awaited: self.rest(first.holes().filter(|it| first.is_awaited(it))),
            has_unfound: self.head() > Position(0) && !self.unfound(first, false).is_empty(),
            is_archive: first.is_archive(),
            ..stats
        }
    }

    /// Keeps the next stretch that a search for some positions has found. With no records, it has found no more.
    pub fn fill(
        &mut self,
        first: &Log,
        wanted: Range<Position>,
        records: Vec<Record>,
    ) -> Result<(), LogError> {
        if wanted.end > self.head() {
            return self.layers[0].fill(first, wanted.end, records);
        } else if records.is_empty() {
            return Ok(());
        }
        let count = self.layers.len();
        let index = (1..count).find(|&it| self.layers[it].head() <= wanted.start).unwrap_or(count);
        if index == count {
            self.layers.push(Layer::open(self.files.folder(index), first)?);
        }
        self.layers[index].fill(first, wanted.end, records)
    }

    /// Keeps all logs within the retention. A layer goes altogether once the `first` log has dropped the holes that it fills.
    pub fn trim(&mut self, first: &Log) -> Result<(), LogError> {
        // A replay would have pushed out what precedes the hole, so that does not count.
        let later = first.segments.iter().rev().take_while(|it| it.holes.is_empty());
        let (all, later) = (first.retention_bytes, later.map(|it| it.bytes).sum());
        let mut room = all.saturating_sub(later).max(all / LEAST_SHARE);
        let dropped = self.layers[0].dropped();
        for (index, layer) in self.layers.iter_mut().enumerate() {
            let Some(log) = &mut layer.log else { continue };
            let is_outdated = index > 0 && log.head() <= dropped;
            if is_outdated || first.holes().all(|it| it.start >= log.head()) {
                layer.remove_from(0)?;
            } else {
                log.retention_bytes = room;
                log.trim(Some(Position(u64::MAX)))?;
                room = room.saturating_sub(log.bytes());
            }
        }
        Ok(())
    }

    /// The first answer that a layer has.
    fn look<T>(
        &mut self,
        first: &Log,
        read: impl Fn(&mut Log) -> Result<Option<T>, LogError>,
    ) -> Looked<Option<T>> {
        for layer in &mut self.layers {
            match layer.look(first, &read)?.map(Option::flatten) {
                Ok(None) => {}
                answer => return Ok(answer),
            }
        }
        Ok(Ok(None))
    }

    /// Answers one of the core's reads, given what the `first` log has `found`.
    pub fn read(&mut self, first: &Log, read: Read, found: Vec<Record>) -> Looked<Vec<Record>> {
        let round = |records: &[Record]| match records.first()? {
            Record::Checkpoint(it) => Some(it.round()),
            Record::Block(it) => Some(it.round()),
            _ => None,
        };
        let is_answer = |records: &[Record]| match read {
            Read::Blocks { from, .. } => round(records) == Some(from),
            Read::Checkpoint(_) => !records.is_empty(),
            Read::NextCheckpoint(_) => {
                round(records).is_some_and(|own| round(&found).is_none_or(|it| own < it))
            }
        };
        if is_answer(&found) {
            return Ok(Ok(found));
        }
        let own = self.look(first, |log| Ok(Some(log.read(read)?).filter(|it| is_answer(it))))?;
        Ok(own.map(|it| it.unwrap_or(found)))
    }

    pub fn checksum_at(&mut self, first: &Log, position: Position) -> Looked<Option<u32>> {
        if !first
            .holes()
            .any(|it| it.start < position && position <= it.end && first.is_awaited(&it))
        {
            return Ok(Ok(None));
        }
        self.look(first, |log| log.checksum_at(position))
    }

    /// What a reader at `cursor` gets in place of the `first` log's lost gap `through` a position: events, or else one
    /// gap. There is no answer until that has been searched for.
    pub fn deliveries(
        &mut self,
        first: &Log,
        cursor: Cursor,
        mut through: Position,
    ) -> Looked<Option<Deliveries>> {
        let after = cursor.position;
        let hole = first.holes().find(|it| after < it.end && it.end <= through);
        if let Some(hole) = hole.filter(|it| first.is_awaited(it)) {
            let has_it = |layer: &&mut Layer| layer.runs().any(|it| it.contains(&after));
            if let Some(layer) = self.layers.iter_mut().find(has_it) {
                let mut passed = Cursor { late_reports: 0, ..cursor };
                let mut batch = match layer.look(first, |log| log.deliveries(passed))? {
                    Ok(Some(batch)) => batch,
                    none => return Ok(none),
                };
                let within = batch.iter().take_while(|(delivery, ..)| {
                    let is_within = passed.position < through;
                    passed.pass(delivery);
                    is_within && !matches!(delivery, Delivery::Gap(_))
                });
                batch.truncate(within.count());
                // Damage may have taken them just now.
                return Ok(Ok(Some(batch).filter(|it| !it.is_empty())));
            } else if self.head() <= after.max(hole.start) {
                return Ok(Ok(None));
            }
            let next = self.runs().into_iter().map(|it| it.start).find(|&it| it > after);
            through = through.min(self.head()).min(next.unwrap_or(through));
        }
        let gap = Delivery::Gap(Gap::Lost { after, through });
        Ok(Ok(Some([(gap, Default::default(), None)].into())))
    }
}
