//! A client's check of what a gateway sends it for some topics.

use std::collections::VecDeque;
use std::sync::Arc;

use super::head::{Head, SignedHead};
use super::index::{Slice, Tip, TopicRound, Topics};
use crate::council::Notary;
use crate::handover::Trustees;
use crate::types::{Event, Hash, Malformed, Position, Scheme};

/// The most that waits for a signed head. This is over an hour of a hundredth of the reference workload.
const MAX_UNPROVED_BYTES: usize = 64 << 20;

/// Gives out the events of some topics once they are proved to be all. An error means that the gateway has lied,
/// or is in another history, and changes nothing.
pub struct TopicReader {
    notary: Notary,
    trustees: Arc<Trustees>,
    topics: Topics,
    /// The events up to here have been given out.
    after: Position,
    /// Until there is a head, this is only a gateway's word.
    tip: Tip,
    head: Option<Head>,
    unproved: VecDeque<(Tip, TopicRound)>,
    unproved_bytes: usize,
}

fn bytes_of(round: &TopicRound) -> usize {
    let events = round.events.iter().map(|it| size_of::<Event>() + it.0.payload.len());
    size_of::<(Tip, TopicRound)>() + events.sum::<usize>()
}

impl TopicReader {
    /// Reads the events `after` a position. The `tip` is any that is no later, and need not be trusted.
    pub fn new(
        world: Hash,
        scheme: Scheme,
        trustees: Arc<Trustees>,
        topics: Topics,
        tip: Tip,
        after: Position,
    ) -> Result<Self, Malformed> {
        let (notary, (head, unproved, unproved_bytes)) =
            (Notary::new(world, scheme), Default::default());
        let reader = Self { notary, trustees, topics, after, tip, head, unproved, unproved_bytes };
        (tip.end.position <= after).then_some(reader).ok_or(Malformed)
    }

    /// The tip before the slices that are not proved yet.
    pub fn tip(&self) -> Tip {
        self.tip
    }

    /// The latest head. Every event of the topics up to its end has been given out.
    pub fn head(&self) -> Option<&Head> {
        self.head.as_ref()
    }

    /// Takes its slice of the next round that has any topics.
    pub fn take_slice(&mut self, slice: &Slice) -> Result<(), Malformed> {
        let last = self.unproved.back().map_or(&self.tip, |it| &it.0);
        let next = slice.open(&self.topics, last)?;
        let bytes = self.unproved_bytes + bytes_of(&next.1);
        let fits = slice.end.round > last.end.round && bytes <= MAX_UNPROVED_BYTES;
        fits.then_some(()).ok_or(Malformed)?;
        self.unproved.push_back(next);
        self.unproved_bytes = bytes;
        Ok(())
    }

    /// Takes a head that comes after all the slices up to its round. Returns the rounds with events that it proves.
    /// One that is no news, or is of earlier trustees, does nothing.
    pub fn take_head(&mut self, signed: &SignedHead) -> Result<Vec<TopicRound>, Malformed> {
        let Head { end, tip, .. } = signed.head;
        let is_old = self.head.is_some_and(|it| end.round <= it.end.round);
        if is_old || end.round < self.tip.end.round || signed.trustees < self.trustees.since {
            return Ok(Vec::new());
        }
        let later = self.unproved.iter().map(|it| it.0);
        let count =
            [self.tip].into_iter().chain(later).position(|it| it == tip).ok_or(Malformed)?;
        signed.is_by(&mut self.notary, &self.trustees).then_some(()).ok_or(Malformed)?;
        let mut proved = Vec::new();
        for (_, mut round) in self.unproved.drain(..count) {
            self.unproved_bytes -= bytes_of(&round);
            round.events.retain(|it| it.0.position > self.after);
            proved.extend((!round.events.is_empty()).then_some(round));
        }
        (self.tip, self.head, self.after) = (tip, Some(signed.head), self.after.max(end.position));
        Ok(proved)
    }
}
