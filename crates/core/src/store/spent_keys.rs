//! The hashes of idempotency keys whose receipts a peer has dropped, so that a late retry never passes for a new call.
//!
//! They are too many for a checkpoint, so the driver keeps them beside the log.

use std::collections::BTreeSet;

/// A peer keeps from this many to twice as many, in up to 66 MiB (journal 8217). That is five days of five keys a second.
pub(crate) const SPENT_KEYS: usize = 1 << 21;

pub(crate) struct SpentKeys {
    /// The older is dropped whole once the newer is full.
    generations: [BTreeSet<u64>; 2],
    most: usize,
    /// Those that the driver has yet to take, oldest first.
    unsaved: Vec<u64>,
}

impl Default for SpentKeys {
    fn default() -> Self {
        Self { generations: Default::default(), most: SPENT_KEYS, unsaved: Vec::new() }
    }
}

impl SpentKeys {
    pub fn contains(&self, key: u64) -> bool {
        self.generations.iter().any(|it| it.contains(&key))
    }

    pub fn add(&mut self, key: u64) {
        if self.generations[1].len() >= self.most {
            self.generations = [std::mem::take(&mut self.generations[1]), BTreeSet::new()];
            self.unsaved.drain(..self.unsaved.len().saturating_sub(self.most));
        }
        if self.generations[1].insert(key) {
            self.unsaved.push(key);
        }
    }

    pub fn take_unsaved(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.unsaved)
    }

    /// Takes back what earlier runs have saved, oldest first. The log may have given the last of those again.
    pub fn recall(&mut self, saved: &[u64]) {
        let newer = saved.len().saturating_sub(1) / self.most * self.most;
        let parts = [&saved[newer.saturating_sub(self.most)..newer], &saved[newer..]];
        self.generations = parts.map(|it| it.iter().copied().collect());
        self.take_unsaved().into_iter().for_each(|it| self.add(it));
    }
}

#[cfg(test)]
#[test]
fn the_latest_keys_are_known_through_any_restarts_and_take_bounded_room() {
    for most in 1..6 {
        for restart_every in 1..9 {
            let new = || SpentKeys { most, ..SpentKeys::default() };
            let (mut keys, mut saved) = (new(), Vec::new());
            for key in 0..50 {
                keys.add(key);
                saved.extend(keys.take_unsaved());
                if key % restart_every == 0 {
                    keys = new();
                    keys.add(key);
                    keys.recall(&saved);
                }
                assert!((0..=key).rev().take(most).all(|it| keys.contains(it)));
                assert!((0..99).filter(|it| keys.contains(*it)).count() <= 2 * most);
            }
        }
    }
}
