//! What waits for the game. A client must keep up for the sake of its own events, however slowly the game reads.
//! So once too much waits, it drops what follows, and fetches that again when the game has got there.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Item, Reading};
use crate::{Bookmark, Delivery};

const MOST_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(super) struct Inbox {
    readings: VecDeque<Reading>,
    bytes: usize,
    /// The place after which it has dropped all, and the time there.
    pub cut: Option<(Bookmark, Duration)>,
}

fn size(reading: &Reading) -> usize {
    match reading {
        Reading::Item(Item { delivery: Delivery::Event(it), .. }) => {
            size_of::<Reading>() + it.payload.len()
        }
        _ => size_of::<Reading>(),
    }
}

fn is_time(reading: &Reading) -> bool {
    matches!(reading, Reading::Item(Item { delivery: Delivery::Time(_), .. }))
}

impl Inbox {
    pub fn push(&mut self, reading: Reading) {
        if self.cut.is_some() {
            return;
        }
        if self.readings.pop_back_if(|last| is_time(last) && is_time(&reading)).is_none() {
            self.bytes += size(&reading);
        }
        let end = match reading {
            Reading::Item(Item { place, time, .. }) => (place, time),
            Reading::Snapshot { place, .. } => (place, Duration::ZERO),
        };
        self.cut = (self.bytes > MOST_BYTES).then_some(end);
        self.readings.push_back(reading);
    }

    pub fn pop(&mut self) -> Option<Reading> {
        self.readings.pop_front().inspect(|it| self.bytes -= size(it))
    }
}
