//! What a peer must not forget, and what waits until it cannot.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::chain::ledger::Ledger;
use crate::io::output::Output;
use crate::store::record::{Note, Record};
use crate::types::{Gap, LogIndex, Position, Round, Time};

/// A peer stops applying rounds while this many records wait for a slow disk.
const MAX_UNSYNCED: u64 = 1024;

/// Something that may happen only once the records before it are synced.
pub(crate) enum AfterSync {
    Output(Output),
    /// The peer may act on this.
    Noted(Arc<Note>),
}

#[derive(Default)]
pub(crate) struct Log {
    appended: LogIndex,
    synced: LogIndex,
    waiting: VecDeque<(LogIndex, AfterSync)>,
    /// The round and position that the game has been given.
    delivered: (Round, Position),
    /// A record whose sync is being timed, and a time by which it had been appended.
    timed: (LogIndex, Time),
}

impl Log {
    /// A log that already reaches to the head of `ledger`.
    pub fn resume(&mut self, ledger: &Ledger) {
        self.delivered = (ledger.head, ledger.position);
    }

    pub fn delivered(&self) -> (Round, Position) {
        self.delivered
    }

    /// Appends a record, and arranges what follows from it.
    pub fn append(&mut self, outputs: &mut VecDeque<Output>, record: Record) {
        self.appended = self.appended + 1;
        let after_sync = match &record {
            Record::Checkpoint(_) => None,
            Record::Note(note) => Some(AfterSync::Noted(note.clone())),
            Record::Block(block) => Some(AfterSync::Output(Output::Deliver(block.clone()))),
            Record::Gap(gap) => Some(AfterSync::Output(Output::Gap(*gap))),
        };
        self.waiting.extend(after_sync.map(|after_sync| (self.appended, after_sync)));
        outputs.push_back(Output::Append(record));
    }

    /// Puts out `output` once all that has been appended is synced.
    pub fn then(&mut self, outputs: &mut VecDeque<Output>, output: Output) {
        if self.is_synced() {
            outputs.push_back(output);
        } else {
            self.waiting.push_back((self.appended, AfterSync::Output(output)));
        }
    }

    pub fn appended(&self) -> LogIndex {
        self.appended
    }

    pub fn has_synced(&self, index: LogIndex) -> bool {
        index <= self.synced
    }

    pub fn is_synced(&self) -> bool {
        self.synced == self.appended
    }

    /// Times the latest record, once the last one that was timed is synced. Call this once a round.
    pub fn review(&mut self, now: Time) {
        if self.timed.0 <= self.synced {
            self.timed = (self.appended, now);
        }
    }

    /// How long some record has been waiting for the disk, at least.
    pub fn wait(&self, now: Time) -> Duration {
        if self.timed.0 > self.synced { now.since(self.timed.1) } else { Duration::ZERO }
    }

    pub fn is_backed_up(&self) -> bool {
        self.appended.since(self.synced) >= MAX_UNSYNCED
    }

    /// Takes the news of a sync. Call it until it returns nothing.
    pub fn release(&mut self, through: LogIndex) -> Option<AfterSync> {
        assert!(through <= self.appended, "a driver syncs only what was appended");
        self.synced = self.synced.max(through);
        let (_, after_sync) = self.waiting.pop_front_if(|(index, _)| *index <= through)?;
        match &after_sync {
            AfterSync::Output(Output::Deliver(block)) => {
                self.delivered = (block.round(), block.through());
            }
            AfterSync::Output(Output::Gap(Gap::Lost { through, .. })) => {
                self.delivered.1 = *through
            }
            _ => {}
        }
        Some(after_sync)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_gap_counts_as_delivered_once_it_is_synced() {
        let (mut log, through) = (Log::default(), Position(64));
        log.append(&mut VecDeque::new(), Record::Gap(Gap::Lost { after: Position(0), through }));
        assert_eq!(log.delivered().1, Position(0));
        while log.release(LogIndex(1)).is_some() {}
        assert_eq!(log.delivered().1, through);
    }
}
