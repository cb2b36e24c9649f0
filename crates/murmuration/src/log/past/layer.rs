//! One log of fetched history. It holds no vote and no key, so an unsound end is set aside and fetched again. The rest
//! may be the world's last copy.

use std::io;
use std::ops::Range;

use murmuration_core::{Gap, Position, Record};

use super::{Looked, joined, without};
use crate::LogError;
use crate::disk::secret_file::if_present;
use crate::log::segment::Segment;
use crate::log::{Files, Log};
use crate::seam::Disk;

pub(super) struct Layer {
    files: Files,
    /// It has no folder until there is something to keep.
    pub log: Option<Log>,
}

impl Layer {
    pub fn open(files: Files, first: &Log) -> Result<Self, LogError> {
        let mut layer = Self { files, log: None };
        layer.reopen(first)?;
        Ok(layer)
    }

    /// Opens the longest part that is sound, and that the `first` log reaches.
    fn reopen(&mut self, first: &Log) -> Result<(), LogError> {
        self.log = None;
        while let Some(&last) = self.numbers()?.last() {
            match Log::open(Box::new(self.files.again()), first.writer, u64::MAX) {
                Ok((log, _)) => {
                    // A repair or a restored backup may have taken the first log back.
                    let is_beyond = |it: &&Segment| {
                        it.spans.last().is_some_and(|it| {
                            it.head.position > first.head() || it.head.round > first.last_round()
                        })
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
                    self.set_aside_from(segment.min(last), problem)?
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
    fn cut(
        &mut self,
        first: u64,
        take_out: fn(&mut Files, u64) -> io::Result<()>,
    ) -> Result<(), LogError> {
        self.log = None;
        let mut doomed = self.numbers()?.into_iter().rev().take_while(|&it| it >= first);
        Ok(doomed.try_for_each(|it| take_out(&mut self.files, it))?)
    }

    pub fn remove_from(&mut self, first: u64) -> Result<(), LogError> {
        self.cut(first, Files::remove)
    }

    fn set_aside_from(&mut self, segment: u64, problem: &str) -> Result<(), LogError> {
        crate::logging::warn!(
            segment,
            problem,
            "the end of `log/past` is damaged, and is fetched again"
        );
        self.cut(segment, Files::set_aside)
    }

    pub fn head(&self) -> Position {
        self.log.as_ref().map(Log::head).unwrap_or_default()
    }

    /// The positions whose events it has, in order.
    pub fn runs(&self) -> Vec<Range<Position>> {
        let Some(log) = &self.log else { return Vec::new() };
        without(log.start()..log.head(), &joined(log.holes().chain(log.breaches()))).collect()
    }

    /// Appends a stretch, after a gap if that begins past the head. With no records, the gap goes `through` a position.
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

    /// Reads from it, unless it has nothing. A damaged end goes, and is fetched again.
    pub fn look<T>(
        &mut self,
        first: &Log,
        read: impl Fn(&mut Log) -> Result<T, LogError>,
    ) -> Looked<Option<T>> {
        match self.log.as_mut().map(|log| log.look(read)) {
            None => Ok(Ok(None)),
            Some(Err(LogError::Damaged { segment, problem, .. })) => {
                self.set_aside_from(segment, problem)?;
                self.reopen(first).map(|()| Ok(None))
            }
            Some(looked) => Ok(looked?.map(Some)),
        }
    }
}
