//! Random draws that are the same for a seed whatever the size of a word.
//!
//! `fastrand` draws an index differently on 32 bits, so a failing seed would not replay there.

use std::ops::{Deref, DerefMut, RangeBounds};

/// A `fastrand` generator whose indexes are drawn as 64-bit numbers. It is not for secrets.
pub struct Rng(fastrand::Rng);

impl Rng {
    pub fn with_seed(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed))
    }

    pub fn usize(&mut self, range: impl RangeBounds<usize>) -> usize {
        let widen = |&bound: &usize| bound as u64;
        self.0.u64((range.start_bound().map(widen), range.end_bound().map(widen))) as usize
    }

    /// One of `items`, unless there are none.
    pub fn choice<T>(
        &mut self,
        items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
    ) -> Option<T> {
        let mut items = items.into_iter();
        let last = items.len().checked_sub(1)?;
        items.nth(self.usize(..=last))
    }

    /// Up to `count` of `items`, by reservoir sampling.
    pub fn choose_multiple<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        count: usize,
    ) -> Vec<T> {
        let mut kept = Vec::new();
        for (seen, item) in items.into_iter().enumerate() {
            if seen < count {
                kept.push(item);
            } else if let Some(evicted) = kept.get_mut(self.usize(..=seen)) {
                *evicted = item;
            }
        }
        kept
    }

    /// The Fisher-Yates shuffle.
    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        (1..items.len()).for_each(|last| items.swap(last, self.usize(..=last)));
    }
}

/// Draws of a fixed width need no care.
impl Deref for Rng {
    type Target = fastrand::Rng;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Rng {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
