//! The rounds that the first log [lacks](super::lacks), and that the peer has fetched since.
//!
//! A log only grows at its end. The first log's *holes* are searched in order, and the first *layer* takes what is found.
//! Its head shows how far that search has got, and its gaps what nobody served then. No such gap is final, since a
//! holder may come back. What turns up later goes in another layer that has not got as far, or in a new one.
//!
//! Later searches also look for what damage has taken from any of these logs. Only retention deletes a sound layer.

mod layer;
mod loans;

use std::ops::Range;

use murmuration_core::{Gap, Position, Read, Record};

use self::layer::Layer;
use self::loans::Loans;
use super::segment::Segment;
use super::{Files, Log, LogStats};
use crate::stream::feed::{Cursor, Deliveries};
use crate::{Bookmark, Delivery, LogError, Options};

/// It gets what the first log's later rounds leave of the retention, and at least this part.
const LEAST_SHARE: u64 = 4;

/// As of [`Log::look`]: the outer error stops the peer, and the inner one fails one read.
type Looked<T> = Result<Result<T, LogError>, LogError>;

/// Which search has found something.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Search {
    First,
    Later,
    /// It is for one stretch, which is only [lent](loans) to a reader.
    Loan,
}

/// Who wants history.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Asker {
    /// The peer, so that the world keeps it.
    Keeper,
    /// A reader at the beginning, or at a bare position.
    Reader,
    /// A reader whose place has a checksum, and which has therefore read this world before.
    Resumer,
}

impl Asker {
    pub fn at(place: Bookmark) -> Self {
        if place.checksum.is_some() { Self::Resumer } else { Self::Reader }
    }
}

pub(crate) struct Past {
    /// The first layer's. The others have numbered folders in it.
    files: Files,
    layers: Vec<Layer>,
    loans: Loans,
}

impl Log {
    /// Whoever asks for more log than the default wants history.
    pub fn is_archive(&self) -> bool {
        self.retention_bytes > Options::RETENTION_BYTES
    }

    /// Whether every reader is given a hole's events. Only one that [resumes](Asker::Resumer) is given what precedes the start
    /// that the peer was given, since a game counts on that gap to load a snapshot.
    fn is_awaited(&self, hole: &Range<Position>) -> bool {
        let first = self.segments.iter().find_map(Segment::start);
        self.is_archive() || hole.start > Position(0) || first != Some(hole.end)
    }

    /// How many bytes its layers may take. A replay would have pushed out what precedes the hole, so that does not count.
    fn room(&self) -> u64 {
        let later = self.segments.iter().rev().take_while(|it| it.holes.is_empty());
        let (all, later) = (self.retention_bytes, later.map(|it| it.bytes).sum());
        all.saturating_sub(later).max(all / LEAST_SHARE)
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

/// The parts of a range that are in none of some [joined] ones.
fn without(
    range: Range<Position>,
    others: &[Range<Position>],
) -> impl Iterator<Item = Range<Position>> {
    let Range { start, end } = range;
    let starts = [start].into_iter().chain(others.iter().map(|it| it.end));
    let ends = others.iter().map(|it| it.start).chain([end]);
    starts.zip(ends).map(move |it| it.0.max(start)..it.1.min(end)).filter(|it| !it.is_empty())
}

fn count(ranges: &[Range<Position>]) -> u64 {
    ranges.iter().map(|it| it.end.since(it.start)).sum()
}

/// Checks the logs in `files`, and changes nothing.
pub(crate) fn verify_past(files: &Files) -> Result<(), LogError> {
    for index in 0.. {
        let mut layer = if index == 0 { files.again() } else { files.folder(index) };
        if !layer.exists()? {
            break;
        }
        match super::verify(&mut layer, None, None) {
            Err(
                LogError::OldHistoryDamaged { through: segment }
                | LogError::Damaged { segment, .. },
            ) => {
                return Err(LogError::FetchedHistoryDamaged { path: layer.path(segment) });
            }
            outcome => _ = outcome?,
        }
    }
    Ok(())
}

impl Past {
    /// Opens what `files` have of the holes in the `first` log.
    pub fn open(files: Files, first: &Log) -> Result<Self, LogError> {
        let mut layers = vec![Layer::open(files.again(), first)?];
        while files.folder(layers.len()).exists()? {
            layers.push(Layer::open(files.folder(layers.len()), first)?);
        }
        Ok(Self { files, layers, loans: Loans::default() })
    }

    fn logs(&self) -> impl Iterator<Item = &Log> {
        self.layers.iter().flat_map(|it| &it.log)
    }

    /// How far the first search has got.
    fn head(&self) -> Position {
        self.layers[0].head()
    }

    /// What precedes this has had to make room for later events. While there is room, only damage can have taken them.
    fn dropped(&self, first: &Log) -> Position {
        let bytes: u64 = self.logs().map(Log::bytes).sum();
        let is_full = bytes > 0 && bytes >= first.room() / 4 * 3;
        let dropped = |it: &Log| if is_full { Some(it.start()) } else { it.dropped };
        self.logs().filter_map(dropped).max().unwrap_or_default()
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

    /// What a later search would be made for.
    pub fn wanted(&self, first: &Log, asker: Asker) -> Vec<(Search, Range<Position>)> {
        let kept = self.unfound(first, asker != Asker::Keeper);
        let mut wanted = Vec::from_iter(kept.into_iter().map(|it| (Search::Later, it)));
        if asker == Asker::Keeper {
            return wanted;
        }
        let (awaited, hidden): (Vec<_>, Vec<_>) =
            first.holes().partition(|it| first.is_awaited(it));
        let (dropped, held) = (self.dropped(first), self.readable());
        let gaps =
            awaited.into_iter().chain(first.losses()).map(|it| it.start..it.end.min(dropped));
        let gaps = joined(gaps.chain(hidden.into_iter().filter(|_| asker == Asker::Resumer)));
        wanted.extend(
            gaps.into_iter().flat_map(|it| without(it, &held)).map(|it| (Search::Loan, it)),
        );
        wanted.sort_by_key(|it| it.1.start);
        wanted
    }

    fn readable(&self) -> Vec<Range<Position>> {
        joined(self.runs().into_iter().chain(self.loans.runs()))
    }

    /// What the peer lacks, has room for, and no first search will bring: all of it, or what is `for_readers`.
    fn unfound(&self, first: &Log, for_readers: bool) -> Vec<Range<Position>> {
        let holes = first.holes().filter(|it| !for_readers || first.is_awaited(it));
        let mut lacks = Vec::from_iter(holes.map(|it| it.start..it.end.min(self.head())));
        if !for_readers {
            // A first search brings the whole of the stretch in which its hole begins, if that goes on with events.
            let next = self.rest(first.holes()).map(|it| it.0);
            lacks.extend(first.loose_ends().filter(|it| next.is_none_or(|next| it.end < next)));
        }
        let (dropped, runs) = (self.dropped(first), self.runs());
        let lacks = lacks.into_iter().chain(first.losses());
        joined(lacks.flat_map(|it| without(it.start.max(dropped)..it.end, &runs)))
    }

    /// The totals of all logs.
    pub fn stats(&self, first: &Log) -> LogStats {
        let (mut stats, runs) = (first.stats(), self.runs());
        let holes = first.holes().map(|it| (first.is_awaited(&it), it));
        let mut gaps = Vec::from_iter(holes.chain(first.losses().map(|it| (true, it))));
        gaps.sort_by_key(|it| it.1.end);
        for (is_awaited, gap) in gaps.into_iter().rev() {
            // Readers resume without a gap only after the last one that is not filled.
            let last = runs.iter().find(|it| it.start < gap.end && gap.end <= it.end);
            let filled_after = last.filter(|_| is_awaited).map_or(gap.end, |it| it.start);
            if filled_after > gap.start || gap.end == stats.retained_after {
                stats.retained_after = filled_after;
                break;
            }
        }
        for log in self.logs() {
            let own = log.stats();
            stats.retained_bytes += own.retained_bytes;
            if log.segments.iter().any(|it| it.start().is_some()) {
                stats.oldest_checkpoint = stats.oldest_checkpoint.min(own.oldest_checkpoint);
            }
        }
        LogStats {
            missing: self.rest(first.holes()),
            awaited: self.rest(first.holes().filter(|it| first.is_awaited(it))),
            unfound: count(&self.unfound(first, false)),
            fetched: count(&runs),
            is_archive: first.is_archive(),
            ..stats
        }
    }

    /// Keeps the next stretch that a search for some positions has found. With no records, it has found no more.
    pub fn fill(
        &mut self,
        first: &Log,
        (search, wanted): (Search, Range<Position>),
        records: Vec<Record>,
    ) -> Result<(), LogError> {
        if search == Search::First && wanted.end > self.head() {
            return self.layers[0].fill(first, wanted.end, records);
        } else if search == Search::Loan || records.is_empty() {
            self.loans.add(records);
            return Ok(());
        }
        let count = self.layers.len();
        let index = (1..count).find(|&it| self.layers[it].head() <= wanted.start).unwrap_or(count);
        if index == count {
            self.layers.push(Layer::open(self.files.folder(index), first)?);
        }
        self.layers[index].fill(first, wanted.end, records)
    }

    /// Keeps all logs within the retention. A layer goes altogether once retention has dropped what follows it.
    pub fn trim(&mut self, first: &Log) -> Result<(), LogError> {
        self.loans.expire();
        let (mut room, mut dropped) = (first.room(), first.dropped);
        for (index, layer) in self.layers.iter_mut().enumerate() {
            let Some(log) = &mut layer.log else { continue };
            if Some(log.head()) <= dropped {
                layer.remove_from(0)?;
            } else {
                log.retention_bytes = room;
                log.trim(Some(Position(u64::MAX)))?;
                room = room.saturating_sub(log.bytes());
                dropped = dropped.max(log.dropped.filter(|_| index == 0));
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
    pub fn read(&mut self, first: &Log, read: Read, mut found: Vec<Record>) -> Looked<Vec<Record>> {
        let round = |records: &[Record]| match records.first()? {
            Record::Checkpoint(it) => Some(it.round()),
            Record::Block(it) => Some(it.round()),
            _ => None,
        };
        let is_answer = |records: &[Record]| match read {
            Read::Blocks { from: asked, .. } | Read::Checkpoint(asked) => {
                round(records) == Some(asked)
            }
            Read::NextCheckpoint(_) => false,
        };
        let is_sooner = |own: &[Record], found: &[Record]| {
            matches!(read, Read::NextCheckpoint(_))
                && round(own).is_some_and(|own| round(found).is_none_or(|it| own < it))
        };
        for layer in &mut self.layers {
            if is_answer(&found) {
                break;
            }
            match layer.look(first, |log| log.read(read))? {
                Ok(Some(own)) if is_answer(&own) || is_sooner(&own, &found) => found = own,
                Ok(_) => {}
                Err(error) => return Ok(Err(error)),
            }
        }
        Ok(Ok(found))
    }

    pub fn checksum_at(&mut self, first: &Log, position: Position) -> Looked<Option<u32>> {
        let mut gaps = first.holes().chain(first.losses());
        if !gaps.any(|it| it.start < position && position <= it.end) {
            return Ok(Ok(None));
        }
        let stored = self.look(first, |log| log.checksum_at(position))?;
        Ok(stored.map(|it| it.or_else(|| self.loans.checksum_at(position))))
    }

    /// What a reader at `cursor` gets in place of the `first` log's lost gap `through` a position: events, or else one
    /// gap. There is no answer until the first search has got there.
    pub fn deliveries(
        &mut self,
        first: &Log,
        (asker, cursor): (Asker, Cursor),
        mut through: Position,
    ) -> Looked<Option<Deliveries>> {
        let after = cursor.position;
        let is_met = |it: &Range<Position>| after < it.end && it.end <= through;
        let met = first.holes().find(is_met);
        let hole = met.clone().filter(|it| first.is_awaited(it));
        let meets_loss = first.losses().any(|it| is_met(&it));
        if hole.is_some() || meets_loss || (met.is_some() && asker == Asker::Resumer) {
            let mut passed = Cursor { late_reports: 0, ..cursor };
            let has_it = |layer: &&mut Layer| layer.runs().iter().any(|it| it.contains(&after));
            let batch = match self.layers.iter_mut().find(has_it) {
                Some(layer) => match layer.look(first, |log| log.deliveries(passed))? {
                    Ok(Some(batch)) => Some(batch),
                    none => return Ok(none),
                },
                None => self.loans.deliveries(passed),
            };
            if let Some(mut batch) = batch {
                let within = batch.iter().take_while(|(delivery, ..)| {
                    let is_within = passed.position < through;
                    passed.pass(delivery);
                    is_within && !matches!(delivery, Delivery::Gap(_))
                });
                batch.truncate(within.count());
                // Damage may have taken them just now.
                return Ok(Ok(Some(batch).filter(|it| !it.is_empty())));
            }
            if let Some(hole) = hole {
                let searched = self.head().max(hole.start);
                if searched <= after || (searched == hole.start && !meets_loss) {
                    return Ok(Ok(None));
                }
                through = through.min(searched);
            }
            let next = self.readable().into_iter().map(|it| it.start).find(|&it| it > after);
            through = through.min(next.unwrap_or(through));
        }
        let gap = Delivery::Gap(Gap::Lost { after, through });
        Ok(Ok(Some([(gap, Default::default(), None)].into())))
    }
}
