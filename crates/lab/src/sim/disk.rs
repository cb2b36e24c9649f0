//! A log in memory that syncs, loses and forgets records as one on a disk does.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use murmuration_core::params::QUIET_BATCH;
use murmuration_core::{LogIndex, Position, Read, Record, Round, rewind};
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::schedule::Exit;
use crate::schedule::Micros;

/// Sync times are log-normal. With this sigma, one in 100 takes five times the median and one in
/// 10,000 takes thirteen times.
const SYNC_SIGMA: f64 = 0.7;

/// One peer's log.
pub struct Disk {
    /// The median time of a sync.
    pub sync_us: f64,
    /// Whether it may be repaired, and so needs its older checkpoints and notes whole.
    pub may_rewind: bool,
    /// What the peer keeps beside its log.
    pub handovers: BTreeMap<Round, Bytes>,
    /// Each record that has reached the medium, and when it did.
    durable: Vec<(Micros, Record)>,
    /// Appended and not yet durable. The first `syncing` are in the sync that is under way.
    pending: VecDeque<Record>,
    syncing: usize,
    sync_ends: Micros,
    synced: LogIndex,
    /// How many blocks it keeps, or `None` for a disk that keeps even dead notes, to be rolled back.
    retained_blocks: Option<usize>,
    rng: Xoshiro256PlusPlus,
}

impl Disk {
    pub fn new(records: Vec<Record>, retained_blocks: Option<usize>, seed: u64) -> Self {
        Self {
            sync_us: 0.0,
            may_rewind: false,
            handovers: BTreeMap::new(),
            durable: records.into_iter().map(|record| (0, record)).collect(),
            pending: VecDeque::new(),
            syncing: 0,
            sync_ends: Micros::MAX,
            synced: LogIndex(0),
            retained_blocks,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    pub fn append(&mut self, now: Micros, record: Record) {
        self.pending.push_back(record);
        // The writer takes all that one call of the core appends as one batch.
        if self.syncing == 0 {
            self.sync_ends = self.sync_ends.min(now);
        }
    }

    /// When [`Self::work`] has something to do.
    pub fn due(&self) -> Micros {
        self.sync_ends
    }

    /// Holds back what fell due while the process was paused.
    pub fn defer(&mut self, now: Micros) {
        self.sync_ends = self.sync_ends.max(now);
    }

    /// Ends the sync that is under way, if any, and begins the next. Returns what is now durable.
    pub fn work(&mut self, now: Micros) -> Option<LogIndex> {
        let done = self.syncing;
        self.persist(now, done);
        self.synced = self.synced + done as u64;
        self.syncing = self.pending.len();
        self.sync_ends = if self.syncing == 0 {
            Micros::MAX
        } else {
            let spread = (SYNC_SIGMA * self.rng.sample::<f64, _>(StandardNormal)).exp();
            now + (self.sync_us * spread) as Micros
        };
        (done > 0).then_some(self.synced)
    }

    /// The process ends. What it had handed to the kernel outlives a crash, but not a power loss.
    pub fn stop(&mut self, now: Micros, how: Exit) {
        let survivors = match how {
            Exit::Leave => self.pending.len(),
            Exit::Crash => self.rng.random_range(0..=self.pending.len()),
            Exit::PowerLoss { torn: true } => self.rng.random_range(0..=self.syncing),
            Exit::PowerLoss { torn: false } => 0,
        };
        self.persist(now, survivors);
        self.pending.clear();
        if !matches!(how, Exit::Leave) {
            // Of a run of empty rounds with no vote between, the library writes only the first batch at once.
            let is_idle = |it: &&Record| matches!(it, Record::Block(it) if it.is_empty() && it.through() == it.after());
            let idle = self.records().rev().take_while(is_idle).count();
            self.durable.truncate(self.durable.len() - idle.saturating_sub(QUIET_BATCH as usize));
        }
        (self.syncing, self.sync_ends, self.synced) = (0, Micros::MAX, LogIndex(0));
    }

    /// Puts the disk back as it was at `then`.
    pub fn roll_back(&mut self, then: Micros) {
        self.durable.retain(|(at, _)| *at <= then);
    }

    /// Drops what a recovery gave up, as the library's repair does. Returns the last position that stands.
    pub fn repair(&mut self, now: Micros) -> Option<Position> {
        let (branch, notes) = rewind(&self.recover())?;
        let is_past = |(_, record): &(Micros, Record)| match record {
            Record::Block(block) => block.round() > branch.round,
            Record::Checkpoint(checkpoint) => checkpoint.round() > branch.round,
            _ => false,
        };
        self.durable.truncate(self.durable.iter().position(is_past)?);
        if !self.records().any(is_checkpoint) {
            self.erase();
        }
        self.durable.extend(notes.into_iter().map(|note| (now, note)));
        Some(branch.position)
    }

    pub fn erase(&mut self) {
        self.durable.clear();
        self.handovers.clear();
    }

    pub fn oldest_checkpoint(&self) -> Round {
        let round = |record: &Record| match record {
            Record::Checkpoint(it) => Some(it.round()),
            _ => None,
        };
        self.records().find_map(round).unwrap_or_default()
    }

    /// The durable records, oldest first.
    pub fn records(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.durable.iter().map(|(_, record)| record)
    }

    /// What a restart reads: the last checkpoint and all after it.
    pub fn recover(&self) -> Vec<Record> {
        let first = self.durable.iter().rposition(|(_, record)| is_checkpoint(record));
        self.records().skip(first.unwrap_or(0)).cloned().collect()
    }

    pub fn read(&self, read: Read) -> Vec<Record> {
        match read {
            Read::Blocks { from, count } => {
                let mut blocks = self
                    .records()
                    .filter_map(|record| match record {
                        Record::Block(block) => Some((block.round(), record)),
                        _ => None,
                    })
                    .peekable();
                if blocks.peek().is_none_or(|(oldest, _)| *oldest > from) {
                    return Vec::new();
                }
                let wanted = from..from + count.into();
                blocks
                    .filter(|(round, _)| wanted.contains(round))
                    .map(|(_, block)| block.clone())
                    .collect()
            }
            Read::NextCheckpoint(round) => {
                let fits = |record: &&Record| matches!(record, Record::Checkpoint(it) if it.round() > round);
                self.records().find(fits).into_iter().cloned().collect()
            }
            Read::Checkpoint(round) => {
                let fits = |record: &&Record| matches!(record, Record::Checkpoint(it) if it.round() == round);
                self.records().rfind(fits).into_iter().cloned().collect()
            }
        }
    }

    fn persist(&mut self, now: Micros, count: usize) {
        for record in self.pending.drain(..count) {
            match (&record, self.retained_blocks) {
                (Record::Checkpoint(_), Some(_)) if !self.may_rewind => {
                    supersede(&mut self.durable)
                }
                (Record::Block(block), Some(count))
                    if block.round().0.is_multiple_of(BLANK_ROUNDS) =>
                {
                    trim(&mut self.durable, block.round(), count)
                }
                _ => {}
            }
            self.durable.push((now, record));
        }
    }
}

/// Drops what a new checkpoint makes needless: all notes, and most of the last checkpoint.
fn supersede(durable: &mut Vec<(Micros, Record)>) {
    durable.retain(|(_, record)| !matches!(record, Record::Note(_)));
    if let Some((_, Record::Checkpoint(last))) = durable.iter_mut().rfind(|it| is_checkpoint(&it.1))
    {
        *last = Arc::new(last.superseded());
    }
}

/// The two terms that come with a checkpoint. Like the library's log, this drops nothing for it until they are over.
const BLANK_ROUNDS: u64 = 64;

/// Drops all but the newest blocks before the last checkpoint that is that old at `head`.
fn trim(durable: &mut Vec<(Micros, Record)>, head: Round, retained_blocks: usize) {
    let is_old = |it: &Record| matches!(it, Record::Checkpoint(it) if head.since(it.round()) >= BLANK_ROUNDS);
    let end = durable.iter().rposition(|it| is_old(&it.1)).unwrap_or(0);
    let blocks = (0..end).filter(|&index| matches!(durable[index].1, Record::Block(_)));
    if let Some(last_dropped) = blocks.rev().nth(retained_blocks) {
        durable.drain(..=last_dropped);
    }
}

fn is_checkpoint(record: &Record) -> bool {
    matches!(record, Record::Checkpoint(_))
}

#[cfg(test)]
mod tests {
    use murmuration_core::Gap;

    use super::*;

    /// A disk with one record synced, one being synced and one waiting.
    fn busy_disk(seed: u64) -> Disk {
        let record = |count| Record::Gap(Gap::Late { after: Position(0), count });
        let mut disk = Disk::new(Vec::new(), None, seed);
        disk.sync_us = 2000.0;
        disk.append(10, record(1));
        assert_eq!(disk.work(disk.due()), None);
        disk.append(11, record(2));
        assert_eq!(disk.work(disk.due()), Some(LogIndex(1)));
        disk.append(disk.due() - 1, record(3));
        disk
    }

    fn survivors(how: Exit) -> Vec<usize> {
        let counts = (0..50).map(|seed| {
            let mut disk = busy_disk(seed);
            disk.stop(disk.due(), how);
            disk.recover().len()
        });
        counts.collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }

    #[test]
    fn only_synced_records_are_sure_to_survive() {
        assert_eq!(survivors(Exit::PowerLoss { torn: false }), [1]);
        assert_eq!(survivors(Exit::PowerLoss { torn: true }), [1, 2]);
        assert_eq!(survivors(Exit::Crash), [1, 2, 3]);
        assert_eq!(survivors(Exit::Leave), [3]);
    }

    #[test]
    fn a_rolled_back_disk_loses_synced_records() {
        let mut disk = busy_disk(1);
        disk.stop(1_000_000, Exit::Leave);
        disk.roll_back(999_999);
        assert_eq!(disk.recover().len(), 1);
    }
}
