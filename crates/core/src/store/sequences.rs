//! Numbered idempotency keys, of which a peer takes any amount in bounded memory.
//!
//! A program that makes up its keys writes them `seq.RUN.N`, with a random run and a count. The hash of
//! such a key is that of its run plus N, so a run's hashes lie side by side, where no other key's does
//! but by a chance of 2⁻²⁹. Sealed history thus shows which keys belong together, and the ledger treats them like any other.
//!
//! The latest events keep their receipts. Of the earlier ones only the range of each run's hashes stays,
//! which is enough never to send one again.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::chain::keys::KeyedEvent;
use crate::types::Position;

/// So many events keep their receipts: half a minute's at a publisher's default limit, and ten minutes'
/// at 218 a second.
const MAX_RECEIPTS: usize = 1 << 17;
/// So many spans stay, and so many ranges, however old they are.
const ALWAYS_KEPT: usize = 1 << 10;
/// Hashes that differ by no more than this are of one run. The numbers between may have been refused.
const NEAR: u64 = 1 << 16;

/// The hashes that would be of the same run as this one.
pub(crate) fn around(key: u64) -> std::ops::RangeInclusive<u64> {
    key.saturating_sub(NEAR)..=key.saturating_add(NEAR)
}

/// Events of one timestamp whose keys and positions both count up by one, as those of a parcel do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Span {
    pub first: KeyedEvent,
    /// The fingerprints of the payloads after the first.
    later: Vec<[u8; 4]>,
}

impl Span {
    fn last(&self) -> KeyedEvent {
        self.nth(self.later.len(), *self.later.last().unwrap_or(&self.first.payload))
    }

    fn nth(&self, index: usize, payload: [u8; 4]) -> KeyedEvent {
        let KeyedEvent { key, sequence, position, .. } = self.first;
        let (key, sequence) = (key.saturating_add(index as u64), sequence + index as u32);
        KeyedEvent { key, payload, sequence, position: position + index as u64, ..self.first }
    }

    fn get(&self, key: u64) -> Option<KeyedEvent> {
        match usize::try_from(key.checked_sub(self.first.key)?).ok()? {
            0 => Some(self.first),
            index => Some(self.nth(index, *self.later.get(index - 1)?)),
        }
    }

    fn leads_to(&self, event: &KeyedEvent) -> bool {
        let next = self.nth(self.later.len() + 1, event.payload);
        (next.key, next.timestamp, next.position) == (event.key, event.timestamp, event.position)
    }
}

/// The end of a range of hashes that may have had events, and the position and world time of the latest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Forgotten {
    last_key: u64,
    position: Position,
    time: u64,
}

/// What a checkpoint carries on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SavedSequences {
    /// Oldest first, so by position. No two have a key in common.
    pub(super) spans: VecDeque<Span>,
    /// By the first hash of each range. No two overlap.
    forgotten: BTreeMap<u64, Forgotten>,
}

#[derive(Default)]
pub(crate) struct Sequences {
    saved: SavedSequences,
    /// The first position of each span, by its first key.
    starts: BTreeMap<u64, Position>,
    receipts: usize,
}

impl From<SavedSequences> for Sequences {
    fn from(saved: SavedSequences) -> Self {
        let starts = saved.spans.iter().map(|it| (it.first.key, it.first.position)).collect();
        let receipts = saved.spans.iter().map(|it| 1 + it.later.len()).sum();
        Self { saved, starts, receipts }
    }
}

impl Sequences {
    /// What to save, if there is anything.
    pub fn saved(&self) -> Option<SavedSequences> {
        (self.receipts > 0).then(|| self.saved.clone())
    }

    pub fn ranges(&self) -> usize {
        self.saved.forgotten.len()
    }

    /// Whether a key is of a run that it knows.
    pub fn has_run_of(&self, key: u64) -> bool {
        let (least, most) = around(key).into_inner();
        self.span_from(most).is_some_and(|it| it.last().key >= least)
            || self.range_within(least, most).is_some()
    }

    /// Whether a key that has no receipt may have had an event.
    pub fn may_have_forgotten(&self, key: u64) -> bool {
        self.range_within(key, key).is_some()
    }

    pub fn get(&self, key: u64) -> Option<KeyedEvent> {
        self.span_from(key)?.get(key)
    }

    pub fn remember(&mut self, event: KeyedEvent) {
        // Two copies of a peer can each send a key. Its first event stands for both.
        if self.get(event.key).is_some() {
            return;
        }
        match self.saved.spans.back_mut().filter(|it| it.leads_to(&event)) {
            Some(span) => span.later.push(event.payload),
            None => {
                self.starts.insert(event.key, event.position);
                self.saved.spans.push_back(Span { first: event, later: Vec::new() });
            }
        }
        self.receipts += 1;
    }

    /// Drops the receipts that are too many, and what is from before the world time `honoured`. Returns the
    /// latest position whose key it has thereby ceased to know of.
    pub fn expire(&mut self, honoured: u64) -> Option<Position> {
        while let count = self.saved.spans.len()
            && let Some(old) = self.saved.spans.pop_front_if(|old| {
                self.receipts - old.later.len() > MAX_RECEIPTS
                    || (count > ALWAYS_KEPT && old.first.time < honoured)
            })
        {
            self.starts.remove(&old.first.key);
            self.receipts -= 1 + old.later.len();
            self.forget(old.first.key, old.last());
        }
        let surplus = self.ranges().saturating_sub(ALWAYS_KEPT);
        let expired = self.saved.forgotten.extract_if(.., |_, it| it.time < honoured);
        expired.take(surplus).map(|(_, it)| it.position).max()
    }

    /// Widens the range of a run to cover the keys from one through that of its `last` event.
    pub fn forget(&mut self, mut first_key: u64, last: KeyedEvent) {
        let KeyedEvent { key: mut last_key, mut position, mut time, .. } = last;
        while let Some((start, end)) =
            self.range_within(*around(first_key).start(), *around(last_key).end())
        {
            let old = self.saved.forgotten.remove(&start).expect("it was just found");
            (position, time) = (position.max(old.position), time.max(old.time));
            (first_key, last_key) = (first_key.min(start), last_key.max(end));
        }
        self.saved.forgotten.insert(first_key, Forgotten { last_key, position, time });
    }

    /// The span that starts with this key, or nearest below it.
    fn span_from(&self, key: u64) -> Option<&Span> {
        let (position, spans) = (*self.starts.range(..=key).next_back()?.1, &self.saved.spans);
        spans.get(spans.partition_point(|it| it.first.position < position))
    }

    /// The ends of a range that has a hash in `least..=most`.
    fn range_within(&self, least: u64, most: u64) -> Option<(u64, u64)> {
        let (&first_key, range) = self.saved.forgotten.range(..=most).next_back()?;
        (range.last_key >= least).then_some((first_key, range.last_key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::keys::numbered;
    use crate::types::Timestamp;

    #[test]
    fn only_one_spelling_makes_a_key_numbered() {
        let run = "seq.0123456789abcdef0123456789abcdef.";
        assert_eq!(numbered(format!("{run}17").as_bytes()), Some((run.as_bytes(), 17)));
        for rest in ["", "017", "+17", "17 ", "1.7", "18446744073709551616"] {
            assert_eq!(numbered(format!("{run}{rest}").as_bytes()), None, "{rest}");
        }
        assert_eq!(numbered(b"seq.trades.17"), None);
    }

    /// Three runs take turns at random. They skip numbers, and send some of those later.
    #[test]
    fn every_key_has_its_own_receipt_or_is_known_to_be_forgotten() {
        let (mut table, mut all) = (Sequences::default(), Vec::new());
        let (mut next, mut skipped) = ([1u64 << 40, 2 << 40, 3 << 40], Vec::new());
        let (mut run, mut position) = (0, Position(0));
        for step in 0..3 * MAX_RECEIPTS as u64 {
            let dice = *blake3::hash(&step.to_le_bytes()).as_bytes();
            run = if dice[0] < 20 { usize::from(dice[1] % 3) } else { run };
            if dice[2] < 3 {
                skipped.push(next[run]);
                next[run] += 1;
            }
            let key = skipped.pop_if(|_| dice[3] < 2).unwrap_or_else(|| {
                next[run] += 1;
                next[run] - 1
            });
            position = position + 1 + u64::from(dice[4] < 5);
            let (timestamp, payload) = (Timestamp(step / 50), [dice[5]; 4]);
            let sequence = position.0 as u32;
            let event = KeyedEvent { key, payload, timestamp, sequence, position, time: step / 50 };
            table.remember(event);
            all.push(event);
            assert_eq!(table.expire(0), None);
        }
        let table = Sequences::from(table.saved().unwrap());
        assert!(table.receipts < MAX_RECEIPTS + 50 && table.ranges() == 3);
        for (age, event) in all.iter().rev().enumerate() {
            match table.get(event.key) {
                Some(found) => assert_eq!(format!("{found:?}"), format!("{event:?}")),
                None => assert!(age >= MAX_RECEIPTS && table.may_have_forgotten(event.key)),
            }
        }
        assert!(skipped.iter().all(|&key| table.get(key).is_none()));
        assert!(next.iter().all(|&key| table.has_run_of(key) && !table.may_have_forgotten(key)));
    }
}
