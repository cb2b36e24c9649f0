//! Stretches that are fetched for a reader, and that the disk does not keep.
//!
//! A slow reader can need what has already had to make room for later events. To store that again would push it out
//! again, so it is fetched one stretch at a time, as the reader gets there.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use murmuration_core::{Position, Record};

use crate::stream::bookmark::{checksum_of_block, checksum_of_prefix};
use crate::stream::feed::{Batch, Cursor, Deliveries};

/// So many readers at different places are served without fetching any stretch twice.
const MOST: usize = 4;
/// One that nobody has read for this long is dropped. A guess.
const LIFE: Duration = Duration::from_secs(60);

struct Loan {
    positions: Range<Position>,
    records: Vec<Record>,
    used: Instant,
}

/// The one that was last used comes last.
#[derive(Default)]
pub(super) struct Loans(VecDeque<Loan>);

impl Loans {
    pub fn add(&mut self, records: Vec<Record>) {
        if let [Record::Checkpoint(first), .., Record::Block(last)] = &records[..] {
            let positions = first.position()..last.through();
            self.0.drain(..(self.0.len() + 1).saturating_sub(MOST));
            self.0.push_back(Loan { positions, records, used: Instant::now() });
        }
    }

    pub fn expire(&mut self) {
        self.0.retain(|it| it.used.elapsed() < LIFE);
    }

    pub fn runs(&self) -> impl Iterator<Item = Range<Position>> {
        self.0.iter().map(|it| it.positions.clone())
    }

    /// A batch of what follows `cursor`, if it has that.
    pub fn deliveries(&mut self, cursor: Cursor) -> Option<Deliveries> {
        let index = self.runs().position(|it| it.contains(&cursor.position))?;
        let (loan, mut batch) = (self.0.remove(index)?, Batch::after(cursor));
        for record in &loan.records {
            batch.add(record);
            if batch.is_full() {
                break;
            }
        }
        self.0.push_back(Loan { used: Instant::now(), ..loan });
        Some(batch.deliveries)
    }

    pub fn checksum_at(&self, position: Position) -> Option<u32> {
        self.0.iter().flat_map(|it| &it.records).find_map(|record| match record {
            Record::Block(it) if it.after() < position && position <= it.through() => {
                Some(checksum_of_block(it))
            }
            Record::Checkpoint(it) if it.position() == position => {
                it.last_event().map(checksum_of_prefix)
            }
            _ => None,
        })
    }
}
