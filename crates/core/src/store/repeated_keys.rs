//! Lets a log leave out of a checkpoint the idempotency keys that the checkpoint before it has.
//!
//! Both lists of keys only grow at their ends and shrink at their starts. So a checkpoint can say how many of the
//! last entries of its predecessor come before its own, and that one may do the same.

use std::collections::VecDeque;

use crate::store::record::{Checkpoint, NoteKind};
use crate::store::sequences::SavedSequences;
use crate::types::{LedgerVersion, Position, Round};

/// Fewer entries than this are repeated. They take a sixteenth of the shortest stretch that has any new ones.
const WORTHWHILE: usize = 2048;

/// How many entries at the start of a list are the last of an `earlier` one.
fn overlap<T: PartialEq>(earlier: &VecDeque<T>, later: &VecDeque<T>) -> usize {
    let start = later.front().and_then(|first| earlier.iter().position(|it| it == first));
    let shared = earlier.range(start.unwrap_or(earlier.len())..);
    let count = shared.len();
    if shared.eq(later.iter().take(count)) { count } else { 0 }
}

/// Puts up to `count` of the last entries of an `earlier` list before a later one, and takes those off the count.
fn prepend<T: Clone>(earlier: &VecDeque<T>, later: &mut VecDeque<T>, count: &mut usize) {
    let taken = earlier.iter().rev().take(*count);
    *count -= taken.len();
    taken.for_each(|it| later.push_front(it.clone()));
}

impl Checkpoint {
    fn sequences_mut(&mut self) -> Option<&mut SavedSequences> {
        self.notes.iter_mut().find_map(|note| match note {
            NoteKind::Sequences(saved) => Some(saved),
            _ => None,
        })
    }

    /// The round of the checkpoint that has the rest of its keys, and how many plain keys and spans of numbered ones those are.
    fn left_out(&self) -> Option<(Round, [usize; 2])> {
        self.notes.iter().find_map(|note| match *note {
            NoteKind::EarlierKeys(round, counts) => Some((round, counts)),
            _ => None,
        })
    }

    /// The same without the keys that the whole checkpoint before it has, if those are many. It also gives the
    /// position of the first of those. Earlier releases open the logs of earlier ledger versions, so those keep all.
    pub fn without_keys_of(&self, earlier: &Self) -> Option<(Self, Position)> {
        let spans = earlier.sequences().zip(self.sequences());
        let counts @ [plain, numbered] = [
            overlap(&earlier.keys.events, &self.keys.events),
            spans.map_or(0, |(earlier, own)| overlap(&earlier.spans, &own.spans)),
        ];
        let is_due = plain + numbered >= WORTHWHILE && self.ledger.version() >= LedgerVersion::V3;
        let mut short = is_due.then(|| self.clone())?;
        let first = short.keys.events.drain(..plain).next().map(|it| it.position);
        let first_span = short.sequences_mut().and_then(|it| it.spans.drain(..numbered).next());
        short.notes.push(NoteKind::EarlierKeys(earlier.round(), counts));
        Some((short, first.into_iter().chain(first_span.map(|it| it.first.position)).min()?))
    }

    /// Whether it has left any out.
    pub fn lacks_keys(&self) -> bool {
        self.left_out().is_some()
    }

    /// Takes them back from the checkpoints that `read` gives by their rounds. If one of those is gone, the peer
    /// treats the keys as it does those of rounds that it has skipped.
    pub fn restore_keys(&mut self, mut read: impl FnMut(Round) -> Option<std::sync::Arc<Self>>) {
        let Some((round, [mut plain, mut numbered])) = self.left_out() else { return };
        self.notes.retain(|it| !matches!(it, NoteKind::EarlierKeys(..)));
        let (mut next, mut last) = (Some(round), self.ledger.clone());
        while plain + numbered > 0 {
            let Some(earlier) = next.and_then(&mut read) else {
                self.keys.complete_after = self.keys.complete_after.max(last.position);
                self.keys.blind_until = self.keys.blind_until.max(last.time + last.keys.life());
                return;
            };
            prepend(&earlier.keys.events, &mut self.keys.events, &mut plain);
            if let Some((its, own)) = earlier.sequences().zip(self.sequences_mut()) {
                prepend(&its.spans, &mut own.spans, &mut numbered);
            }
            next = earlier.left_out().map(|it| it.0).filter(|&it| it < earlier.round());
            last = earlier.ledger.clone();
        }
    }
}
