//! The client of one peer: it waits for answers, tries again, and reads the stream.

use std::collections::BTreeSet;

use murmuration_core::{Gap, Position, Record, Ticket};
use rustc_hash::FxHashMap;

use super::disk::Disk;
use crate::history::What;
use crate::schedule::{Call, Micros};

/// What a game remembers. It outlives its peer's crashes.
#[derive(Default)]
pub struct Game {
    /// The calls that await an answer.
    pub calls: FxHashMap<Ticket, Call>,
    /// The calls that it is backing off from, by the simulation's time of their next try.
    pub retries: BTreeSet<(Micros, Call)>,
    /// The last position that it has read.
    position: Position,
}

impl Game {
    /// Reads a record of the stream.
    pub fn read(&mut self, record: Record) -> Option<What> {
        match record {
            Record::Block(block) => {
                self.position = block.events().last()?.position;
                Some(What::DeliveredShared(block))
            }
            Record::Gap(gap) => {
                if let Gap::Lost { through, .. } = gap {
                    self.position = through;
                }
                Some(What::Gap(gap))
            }
            _ => None,
        }
    }

    /// Subscribes again after its last position, and reads what the log has beyond it.
    pub fn resume(&mut self, disk: &Disk) -> Vec<What> {
        let position = self.position;
        let unread =
            disk.records().skip_while(|record| end_of(record).is_none_or(|end| end <= position));
        let mut unread = unread.cloned().peekable();
        // The library reports what retention has taken in the same way.
        let lost = match unread.peek() {
            Some(Record::Block(block)) if block.after() > position => {
                Some(Record::Gap(Gap::Lost { after: position, through: block.after() }))
            }
            Some(&Record::Gap(Gap::Lost { through, .. })) => {
                unread.next();
                Some(Record::Gap(Gap::Lost { after: position, through }))
            }
            _ => None,
        };
        lost.into_iter().chain(unread).filter_map(|record| self.read(record)).collect()
    }

    /// Goes back to the end of a disk that has lost some or all of its log. Returns its position.
    pub fn forget(&mut self, disk: &Disk) -> Position {
        let end = disk.records().rev().find_map(end_of).unwrap_or_default();
        self.position = self.position.min(end);
        self.position
    }
}

/// The last position that a record accounts for.
fn end_of(record: &Record) -> Option<Position> {
    match record {
        Record::Block(block) => block.events().last().map(|event| event.position),
        Record::Gap(Gap::Lost { through, .. }) => Some(*through),
        _ => None,
    }
}
