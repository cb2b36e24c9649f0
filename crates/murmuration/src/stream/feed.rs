//! The newest deliveries, kept in memory for the readers that keep up.
//!
//! The peer only ever pushes here. A reader that falls behind what is kept goes to the log, so no
//! reader can slow the peer or make it hold more.

use std::collections::{BTreeMap, VecDeque};

use murmuration_core::{Event, Gap, Position, Record};

use crate::stream::bookmark::{checksum_of_block, checksum_of_prefix};
use crate::stream::clock::Moment;
use crate::{Delivery, Presence, Stopped};

/// About three seconds of the reference workload, which is ample for a reader that keeps up.
const RECENT_BYTES: usize = 1 << 20;
/// How much a reader takes at a time, give or take a record.
const BATCH_DELIVERIES: usize = 1024;
const BATCH_PAYLOAD_BYTES: usize = 256 << 10;

/// Each with its world time and its [checksum](crate::Bookmark::checksum). A gap has neither.
pub(crate) type Deliveries = VecDeque<(Delivery, Moment, Option<u32>)>;

/// A reader's place in the stream.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Cursor {
    pub position: Position,
    /// Reports of late events take no position, so this counts those read at `position`.
    pub late_reports: usize,
}

impl Cursor {
    pub fn pass(&mut self, delivery: &Delivery) {
        match *delivery {
            Delivery::Event(Event { position, .. })
            | Delivery::Presence(Presence { position, .. })
            | Delivery::Gap(Gap::Lost { through: position, .. }) => {
                *self = Self { position, late_reports: 0 };
            }
            Delivery::Gap(Gap::Late { .. }) => self.late_reports += 1,
            Delivery::Time(_) => {}
        }
    }
}

/// Turns records, given in order, into what follows a cursor. Positions that the records skip come
/// out as one lost gap.
pub(crate) struct Batch {
    /// The reader's place after `deliveries`, and how many late reports there it has had before.
    cursor: Cursor,
    payload_bytes: usize,
    pub deliveries: Deliveries,
}

impl Batch {
    pub fn after(cursor: Cursor) -> Self {
        Self { cursor, payload_bytes: 0, deliveries: VecDeque::new() }
    }

    pub fn is_full(&self) -> bool {
        self.deliveries.len() >= BATCH_DELIVERIES || self.payload_bytes >= BATCH_PAYLOAD_BYTES
    }

    pub fn add(&mut self, record: &Record) {
        match *record {
            Record::Block(ref block) => {
                self.skip_to(block.after());
                let (position, checksum) = (self.cursor.position, Some(checksum_of_block(block)));
                for presence in Presence::of(block).filter(|it| it.position > position) {
                    self.push(
                        Delivery::Presence(presence),
                        Moment::of(block, presence.timestamp),
                        checksum,
                    );
                }
                let events = block.events();
                let events = &events[events.partition_point(|it| it.position <= position)..];
                self.deliveries.reserve(events.len());
                for event in events {
                    self.payload_bytes += event.payload.len();
                    self.push(
                        Delivery::Event(event.clone()),
                        Moment::of(block, event.id.timestamp),
                        checksum,
                    );
                }
            }
            Record::Gap(Gap::Lost { through, .. }) => self.skip_to(through),
            Record::Gap(gap @ Gap::Late { after, .. }) if after >= self.cursor.position => {
                self.skip_to(after);
                match self.cursor.late_reports.checked_sub(1) {
                    Some(left) => self.cursor.late_reports = left,
                    None => {
                        self.deliveries.push_back((Delivery::Gap(gap), Moment::default(), None))
                    }
                }
            }
            _ => {}
        }
    }

    /// Reports everything through `through` as lost, unless the reader is past it.
    pub fn skip_to(&mut self, through: Position) {
        if through <= self.cursor.position {
            return;
        }
        let mut after = self.cursor.position;
        if let Some(&(Delivery::Gap(Gap::Lost { after: start, .. }), ..)) = self.deliveries.back() {
            after = start;
            self.deliveries.pop_back();
        }
        self.push(Delivery::Gap(Gap::Lost { after, through }), Moment::default(), None);
    }

    fn push(&mut self, delivery: Delivery, moment: Moment, checksum: Option<u32>) {
        self.cursor.pass(&delivery);
        self.deliveries.push_back((delivery, moment, checksum));
    }
}

struct Entry {
    record: Record,
    through: Position,
    bytes: usize,
}

/// The newest blocks and gaps, all synced.
pub(crate) struct Feed {
    recent: VecDeque<Entry>,
    bytes: usize,
    /// The lowest cursor for which `recent` holds all that follows.
    complete_from: Position,
    /// The last position that the peer has delivered. The log is synced a moment before that moves.
    pub head: Position,
    /// The checksum of that position, if the log has it.
    checksum: Option<u32>,
    /// Those of the later positions that the peer is skipping to.
    skips: BTreeMap<Position, u32>,
    pub stopped: Option<Stopped>,
}

impl Feed {
    /// A feed for a log that ends at `head`, which has this checksum.
    pub fn new(head: Position, checksum: Option<u32>) -> Self {
        Self {
            recent: VecDeque::new(),
            bytes: 0,
            complete_from: head + 1,
            head,
            checksum,
            skips: BTreeMap::new(),
            stopped: None,
        }
    }

    /// The last position and its checksum.
    pub fn last(&self) -> (Position, Option<u32>) {
        (self.head, self.checksum)
    }

    /// The checksum of a position, if it is recent.
    pub fn checksum_at(&self, position: Position) -> Option<u32> {
        let first = self.recent.partition_point(|entry| entry.through < position);
        match self.recent.get(first).map(|entry| &entry.record) {
            Some(Record::Block(block)) if block.after() < position => {
                Some(checksum_of_block(block))
            }
            _ => self.checksum.filter(|_| position == self.head),
        }
    }

    /// Takes a checkpoint that is being appended. If a lost gap ends there, the checkpoint stands in for the block.
    pub fn expect(&mut self, checkpoint: &murmuration_core::Checkpoint) {
        let checksum = checkpoint.last_event().filter(|_| checkpoint.position() > self.head);
        self.skips.extend(checksum.map(|it| (checkpoint.position(), checksum_of_prefix(it))));
    }

    pub fn push(&mut self, record: Record) {
        let (through, events, presence) = match record {
            Record::Block(ref block) => (block.through(), block.events(), block.presence()),
            Record::Gap(Gap::Lost { through, .. } | Gap::Late { after: through, .. }) => {
                (through, &[][..], &[][..])
            }
            Record::Checkpoint(_) | Record::Note(_) => return,
        };
        let payloads: usize = events.iter().map(|event| event.payload.len()).sum();
        // A block holds its parcels whole, whether or not they end an event.
        let parcels = if let Record::Block(block) = &record { block.parcel_bytes() } else { 0 };
        let held = payloads.max(parcels);
        let bytes = size_of::<Entry>() + size_of_val(events) + size_of_val(presence) + held;
        while self.bytes > RECENT_BYTES
            && let Some(oldest) = self.recent.pop_front()
        {
            self.bytes -= oldest.bytes;
            self.complete_from = self.complete_from.max(oldest.through + 1);
        }
        self.bytes += bytes;
        self.recent.push_back(Entry { record, through, bytes });
        if through > self.head {
            let checksum = self.checksum_at(through).or(self.skips.get(&through).copied());
            (self.checksum, self.head) = (checksum, through);
            self.skips.retain(|&position, _| position > through);
        }
    }

    /// Whether something follows a position that only the log has.
    pub fn has_dropped(&self, after: Position) -> bool {
        after < self.complete_from.min(self.head)
    }

    /// What follows `cursor`, or `None` if the log has to be asked.
    pub fn read(&self, cursor: Cursor) -> Option<Deliveries> {
        if cursor.position < self.complete_from {
            return None;
        }
        let first = self.recent.partition_point(|entry| entry.through < cursor.position);
        let mut batch = Batch::after(cursor);
        for entry in self.recent.range(first..) {
            batch.add(&entry.record);
            if batch.is_full() {
                break;
            }
        }
        Some(batch.deliveries)
    }
}

/// A member can fill rounds with parcels that are void, or that end no event.
#[cfg(test)]
#[test]
fn parcels_that_deliver_nothing_count_toward_what_the_feed_keeps() {
    use murmuration_core::{Block, Round};
    let mut feed = Feed::new(Position(0), None);
    for round in 1..=2 * RECENT_BYTES as u64 / 16_000 {
        let block = Block::of_payloads(Round(round), Position(0), &[&[0; 16_000]]).voided();
        feed.push(Record::Block(block.into()));
    }
    assert!(feed.recent.len() <= RECENT_BYTES / 16_000 + 1, "{} rounds", feed.recent.len());
}
