//! What a peer must not forget, and what waits until it cannot.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::keys::{OpenKey, Remembered};
use crate::ledger::Ledger;
use crate::net::Net;
use crate::parcel::Set;
use crate::vote::Voter;
use crate::{Gap, LogIndex, Output, Position, Record, Round};

/// A peer stops applying rounds while this many records wait for a slow disk.
const MAX_UNSYNCED: u64 = 1024;

/// A peer's ballots for one round, with the parcels that it newly said it holds. Were those lost in
/// a power cut everywhere, a set could be sealed that nobody has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ballots {
    pub round: Round,
    pub voter: Voter,
    pub sets: Vec<Arc<Set>>,
}

/// Something that a peer must not forget until its next checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note(pub(crate) Memo);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Memo {
    Ballots(Ballots),
    /// The log holds all of the peer's ballots after this round.
    Memory(Round),
    /// An event with this key may be on its way.
    Key(OpenKey),
}

impl From<Memo> for Record {
    fn from(memo: Memo) -> Self {
        Self::Note(Arc::new(Note(memo)))
    }
}

/// All that a restart needs of the records before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    #[serde(deserialize_with = "validated")]
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) notes: Vec<Memo>,
    pub(crate) keys: Vec<Remembered>,
    /// The gap that the next record reports, if the peer skipped to here.
    pub(crate) lost: Option<Gap>,
}

fn validated<'de, D: serde::Deserializer<'de>>(input: D) -> Result<Arc<Ledger>, D::Error> {
    Ledger::deserialize(input)?.validated().map(Arc::new).map_err(serde::de::Error::custom)
}

impl Checkpoint {
    /// The first record of a peer that founds the world.
    pub(crate) fn bare(ledger: Arc<Ledger>) -> Self {
        Self { ledger, notes: vec![Memo::Memory(Round(0))], keys: Vec::new(), lost: None }
    }

    /// The same but for its position, for tests of a log.
    #[cfg(feature = "lab")]
    pub fn moved_to(&self, position: Position) -> Self {
        let mut moved = self.clone();
        Arc::make_mut(&mut moved.ledger).position = position;
        moved
    }

    /// The part that is still read once a later checkpoint follows it.
    #[cfg(feature = "lab")]
    pub fn superseded(&self) -> Self {
        Self { ledger: self.ledger.clone(), notes: Vec::new(), keys: Vec::new(), lost: self.lost }
    }

    /// The last round before it.
    pub fn round(&self) -> Round {
        self.ledger.head
    }

    /// The last position before it.
    pub fn position(&self) -> Position {
        self.ledger.position
    }
}

/// Something that may happen only once the records before it are synced.
pub(crate) enum Sequel {
    Output(Output),
    /// The peer may act on this.
    Noted(Arc<Note>),
}

#[derive(Default)]
pub(crate) struct Log {
    appended: LogIndex,
    synced: LogIndex,
    waiting: VecDeque<(LogIndex, Sequel)>,
    /// The round and position that the game has been given.
    delivered: (Round, Position),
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
    pub fn append(&mut self, net: &mut Net, record: Record) {
        self.appended = self.appended + 1;
        let sequel = match &record {
            Record::Checkpoint(_) => None,
            Record::Note(note) => Some(Sequel::Noted(note.clone())),
            Record::Block(block) => Some(Sequel::Output(Output::Deliver(block.clone()))),
            Record::Gap(gap) => Some(Sequel::Output(Output::Gap(*gap))),
        };
        self.waiting.extend(sequel.map(|sequel| (self.appended, sequel)));
        net.outputs.push_back(Output::Append(record));
    }

    /// Puts out `output` once all that has been appended is synced.
    pub fn then(&mut self, net: &mut Net, output: Output) {
        if self.is_synced() {
            net.outputs.push_back(output);
        } else {
            self.waiting.push_back((self.appended, Sequel::Output(output)));
        }
    }

    pub fn is_synced(&self) -> bool {
        self.synced == self.appended
    }

    pub fn is_backed_up(&self) -> bool {
        self.appended.since(self.synced) >= MAX_UNSYNCED
    }

    /// Takes the news of a sync. Call it until it returns nothing.
    pub fn release(&mut self, through: LogIndex) -> Option<Sequel> {
        assert!(through <= self.appended, "a driver syncs only what was appended");
        self.synced = self.synced.max(through);
        let (_, sequel) = self.waiting.pop_front_if(|(index, _)| *index <= through)?;
        if let Sequel::Output(Output::Deliver(block)) = &sequel {
            self.delivered = (block.round(), block.after() + block.events().len() as u64);
        }
        Some(sequel)
    }
}
