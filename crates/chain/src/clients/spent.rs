//! The idempotency keys whose receipts the ledger has had no room for, while they are under ten minutes old.
//!
//! A retry with such a key cannot be answered, but it must make no second event.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{GENERATIONS, Name};

/// Ten minutes of 3,500 keyed events a second, which take 12 MiB of a checkpoint.
const ROOM: usize = 1 << 21;

/// The start of a [`Name`]. A new key matches one of a full table once in 2²⁷ times, and its call then ends as unknown.
type Stub = [u8; 6];

fn stub([start @ .., _, _]: Name) -> Stub {
    start
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Batch {
    /// In order.
    stubs: Vec<Stub>,
    /// The world time of the first and of the last addition.
    times: (u64, u64),
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SpentKeys(VecDeque<Arc<Batch>>);

impl SpentKeys {
    pub fn contains(&self, name: Name) -> bool {
        self.0.iter().any(|it| it.stubs.binary_search(&stub(name)).is_ok())
    }

    fn len(&self) -> usize {
        self.0.iter().map(|it| it.stubs.len()).sum()
    }

    pub fn bytes(&self) -> u64 {
        (self.len() * size_of::<Stub>()) as u64
    }

    /// Adds keys whose events are no later than this world time.
    pub fn add(&mut self, names: impl Iterator<Item = Name>, time: u64, life: u64) {
        let is_closed = |it: &Arc<Batch>| {
            it.stubs.len() >= ROOM / GENERATIONS
                || time.saturating_sub(it.times.0) > life / GENERATIONS as u64
        };
        if self.0.back().is_none_or(is_closed) {
            self.0.push_back(Batch { stubs: Vec::new(), times: (time, time) }.into());
        }
        let newest = Arc::make_mut(self.0.back_mut().expect("there is one by now"));
        newest.stubs.extend(names.map(stub));
        newest.stubs.sort();
        newest.times.1 = time;
    }

    pub fn forget(&mut self, time: u64, life: u64) {
        while self.0.pop_front_if(|it| time.saturating_sub(it.times.1) > life).is_some() {}
    }

    pub fn is_full(&self) -> bool {
        self.len() >= ROOM
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_stays_spent_for_its_life_however_full_the_table_gets() {
        let (mut spent, life) = (SpentKeys::default(), 6000);
        for time in 0..512 {
            assert!(!spent.is_full());
            spent.add((0..4096).map(|it: u64| ((time << 12 | it) << 16).to_be_bytes()), time, life);
        }
        spent.forget(life, life);
        assert!(spent.is_full() && spent.contains([0; 8]) && !spent.contains([1; 8]));
        spent.forget(life + 100, life);
        assert!(!spent.is_full() && !spent.contains([0; 8]));
        assert!(spent.contains((100u64 << 28).to_be_bytes()));
    }
}
