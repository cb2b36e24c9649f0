//! Holds back each vote, delivery and acceptance until the log records behind it are synced to the disk.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::chain::Ledger;
use crate::io::output::Output;
use crate::store::{Note, Record};
use crate::types::{LogIndex, Position, Round};

/// A peer stops applying rounds while this many records wait for a slow disk.
const MAX_UNSYNCED: u64 = 1024;

/// Something that may happen only once the records before it are synced.
pub(crate) enum AfterSync {
    Output(Output),
    /// This note is durable, so the peer may act on it, for example by sending the votes in it.
    Noted(Arc<Note>),
}

#[derive(Default)]
pub(crate) struct Log {
    appended: LogIndex,
    synced: LogIndex,
    waiting: VecDeque<(LogIndex, AfterSync)>,
    /// The last round and position that the game has been given.
    delivered: (Round, Position),
}

impl Log {
    /// Notes that the log which was recovered at the start already reaches the head of `ledger`.
    pub fn resume(&mut self, ledger: &Ledger) {
        self.delivered = (ledger.head, ledger.position);
    }

    pub fn delivered(&self) -> (Round, Position) {
        self.delivered
    }

    /// Asks the driver to append a record, and queues whatever must follow once that record is synced.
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

    /// Emits `output` as soon as all the records that have been appended so far are synced.
    pub fn then(&mut self, outputs: &mut VecDeque<Output>, output: Output) {
        if self.is_synced() {
            outputs.push_back(output);
        } else {
            self.waiting.push_back((self.appended, AfterSync::Output(output)));
        }
    }

    pub fn is_synced(&self) -> bool {
        self.synced == self.appended
    }

    pub fn is_backed_up(&self) -> bool {
        self.appended.since(self.synced) >= MAX_UNSYNCED
    }

    /// Notes that the records up to `through` are synced, and returns the next thing that waited for that.
    /// Call this until it returns `None`.
    pub fn release(&mut self, through: LogIndex) -> Option<AfterSync> {
        assert!(through <= self.appended, "a driver syncs only what was appended");
        self.synced = self.synced.max(through);
        let (_, after_sync) = self.waiting.pop_front_if(|(index, _)| *index <= through)?;
        if let AfterSync::Output(Output::Deliver(block)) = &after_sync {
            self.delivered = (block.round(), block.through());
        }
        Some(after_sync)
    }
}
