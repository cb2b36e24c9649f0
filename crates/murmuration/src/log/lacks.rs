//! What a log lacks of the history before its head, as its sound segments show that.
//!
//! Each range is of the positions after its start and through its end.

use std::ops::Range;

use murmuration_core::{Position, Round};

use super::{Log, SEGMENTS_RETAINED};

impl Log {
    /// What its peer has skipped.
    pub(super) fn holes(&self) -> impl DoubleEndedIterator<Item = Range<Position>> {
        self.segments.iter().flat_map(|it| it.holes.iter().cloned())
    }

    /// Where its events and its holes begin.
    pub(super) fn start(&self) -> Position {
        let first_hole = self.holes().next().map(|it| it.start);
        let first_block = self.first_block().map(|it| it.after);
        first_hole.into_iter().chain(first_block).min().unwrap_or(self.head())
    }

    /// What damage has taken from between its segments.
    pub(super) fn breaches(&self) -> impl Iterator<Item = Range<Position>> {
        let mut reached = Position(0);
        let pairs = self.segments.iter().zip(self.segments.iter().skip(1));
        pairs.filter_map(move |(segment, next)| {
            reached = segment.spans.last().map_or(reached, |it| it.head.position);
            let end = next.start().filter(|_| next.number > segment.number + 1)?;
            Some(reached..end).filter(|it| !it.is_empty())
        })
    }

    /// Those, and whatever precedes its start that retention has not dropped. An archive also wants what an
    /// earlier and smaller retention has dropped.
    pub(super) fn losses(&self) -> impl Iterator<Item = Range<Position>> {
        let edge = self.edge.filter(|_| !self.is_archive()).map(|it| it.position);
        let first = self.segments.iter().find_map(|it| it.checkpoints.first());
        let least = self.retention_bytes - self.retention_bytes / SEGMENTS_RETAINED;
        let has_room = self.dropped.is_none() && self.bytes() < least;
        let may_lack = has_room && first.is_some_and(|it| it.round > Round(0));
        let before = may_lack.then(|| edge.unwrap_or_default()..self.start());
        before.filter(|it| !it.is_empty()).into_iter().chain(self.breaches())
    }

    /// The last position of each stretch that has events, and whose last rounds the peer has skipped. No other peer
    /// can check those events without the rest.
    pub(super) fn loose_ends(&self) -> impl Iterator<Item = Range<Position>> {
        let mut began = None;
        let pairs = self.segments.iter().zip(self.segments.iter().skip(1));
        pairs.filter_map(move |(segment, next)| {
            began = segment.start().or(began);
            let (head, at) = (segment.spans.last()?.head, next.checkpoints.first()?);
            let is_skip = next.number == segment.number + 1 && head.round < Some(at.round);
            (is_skip && began? < head.position).then(|| head.position - 1..head.position)
        })
    }

    /// The last round that it has, or has skipped to.
    pub(super) fn last_round(&self) -> Option<Round> {
        let checkpoint = self.segments.iter().rev().find_map(|it| it.checkpoints.last());
        self.head.round.max(checkpoint.map(|it| it.round))
    }
}
