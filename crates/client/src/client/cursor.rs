//! A client's place in the stream. Each position is handed out once, and only on top of the events before it.
//!
//! A recovery or a restored backup gives a world a second run of events. All that the reader has had hangs from the
//! *anchor*, which is a position and its checksum. While that is unconfirmed, nothing is handed out.

use std::time::Duration;

use murmuration_chain::histories::{Histories, Lineage};
use murmuration_chain::ledger::Ledger;
use murmuration_chain::topics::{Head, RoundEnd, Topics};
use murmuration_chain::types::codec::prefix;
use murmuration_chain::types::{Gap, Position, Round};

use super::inbox::Inbox;
use super::trail::Trail;
use super::trust::Trust;
use super::{Ended, Item, Reading};
use crate::client::trouble::Trouble;
use crate::stream::Moment;
use crate::stream::bookmark::{checksum_of_checkpoint, checksum_of_gap, checksum_of_prefix};
use crate::{Bookmark, Delivery};

/// Nothing shows where two runs parted, unless a recovery names that.
const OTHER_RUN: Ended = Ended::GivenUp(Position(0));

#[derive(Clone, Copy)]
struct Anchor {
    /// The reader has no event between this and its place.
    position: Position,
    checksum: u32,
    /// This reader has proved it once. Otherwise it came from the game, or from a reader of the other kind.
    is_own: bool,
    is_confirmed: bool,
}

#[derive(Default)]
pub(super) struct Cursor {
    pub place: Bookmark,
    pub time: Duration,
    pub items: Vec<Item>,
    /// The game acts on the time, so a time that is given up counts as an event would.
    pub heeds_time: bool,
    round_ms: u32,
    topics: Option<Topics>,
    anchor: Option<Anchor>,
    /// The game has given a place with no checksum, and no ledger has yet shown that only one run has reached that.
    is_bare: bool,
    /// The rounds whose times it has handed out, if the game heeds those.
    trail: Trail,
    /// The last round that it was shown ends before the time that it has handed out.
    is_early: bool,
    /// The first round at whose end it has seen the world at its place.
    reached: (Round, Position),
    /// Where its run stood after some rounds. These tell another run that is far behind from a gateway that is.
    landmarks: Vec<(Round, Position)>,
    /// It has seen that no voter of its run had gone on from a trusted folder.
    had_no_trusted_start: bool,
}

impl Cursor {
    pub fn new(round_ms: u32, topics: Option<Topics>) -> Self {
        Self { round_ms, topics, heeds_time: true, ..Self::default() }
    }

    /// Forgets all that the reader has had, and goes by the game's word.
    pub fn reset(&mut self, place: Bookmark) {
        let Bookmark { position, checksum, time_ms, .. } = place.normalized();
        let anchor = checksum
            .filter(|&it| position > Position(0) && it != checksum_of_gap(position))
            .map(|checksum| Anchor { position, checksum, is_own: false, is_confirmed: false });
        let blank = Self::new(self.round_ms, self.topics.take());
        let (place, time) = (Bookmark { time_ms: 0, ..place }, Duration::from_millis(time_ms));
        *self = Self { place, time, anchor, heeds_time: self.heeds_time, ..blank };
    }

    /// The same for a place that the game has given, which may be of any run.
    pub fn resume_after(&mut self, place: Bookmark) {
        self.reset(place);
        self.is_bare = place.position > Position(0) && place.normalized().checksum.is_none();
    }

    /// Whether it takes a ledger to judge its place.
    pub fn is_bare(&self) -> bool {
        self.is_bare
    }

    /// Whether the game acts on a time that its gateways have yet to reach.
    pub fn is_ahead_of_time(&self) -> bool {
        self.heeds_time && self.is_early
    }

    /// Takes a ledger of the whole stream, before the events that lead to it.
    pub fn judge_bare_place(&mut self, ledger: &Ledger) -> Result<(), Ended> {
        if self.is_bare && ledger.may_reuse_positions() {
            return Err(Ended::ChecksumNeeded(self.place.position));
        }
        self.is_bare &= ledger.position < self.place.position;
        Ok(())
    }

    /// The anchor's position, while that has yet to be compared with the world's.
    pub fn unconfirmed(&self) -> Option<Position> {
        self.anchor.filter(|it| !it.is_confirmed).map(|it| it.position)
    }

    /// Whether it waits to be shown again what it has proved before.
    pub fn is_in_doubt(&self) -> bool {
        self.anchor.is_some_and(|it| it.is_own && !it.is_confirmed)
    }

    /// What it is shown next may be of another run.
    pub fn doubt(&mut self, trust: &Trust) {
        if let Some(anchor) = self.anchor.as_mut().filter(|it| it.is_own && it.is_confirmed) {
            anchor.is_confirmed = false;
            let all = trust.sure_checkpoints().map(|it| (it.round, it.position));
            let passed = all.filter(|it| it.1 <= self.place.position);
            self.landmarks = passed.chain([self.reached]).collect();
        }
    }

    /// A reader of topics takes over, which may never be shown the anchor's round.
    pub fn disown(&mut self) {
        self.anchor.iter_mut().for_each(|it| it.is_own = false);
    }

    /// Whether it takes more recoveries to judge its place.
    pub fn is_of_unknown_history(&self, histories: &Histories) -> bool {
        self.place.history.is_some_and(|it| matches!(histories.lineage(it), Lineage::Unknown(_)))
    }

    /// Fails if a recovery is known to have given up any event that the reader has had.
    pub fn survives(&self, histories: &Histories) -> Result<(), Ended> {
        let stands = match self.place.history.map(|it| histories.lineage(it)) {
            Some(Lineage::Latest | Lineage::Unknown(_)) => None,
            Some(Lineage::Until(branch)) => Some(branch.position),
            None => histories.first_branch(),
        };
        stands.filter(|&it| it < self.place.position).map_or(Ok(()), |it| Err(Ended::GivenUp(it)))
    }

    fn anchor_at(&mut self, position: Position, checksum: Option<u32>) {
        self.anchor = checksum.map(|checksum| Anchor {
            position,
            checksum,
            is_own: true,
            is_confirmed: true,
        });
    }

    /// Takes the checkpoint from which the whole stream is read, which is no later than the place.
    pub fn begin_at(&mut self, ledger: &Ledger) -> Result<(), Ended> {
        if ledger.position == self.place.position && ledger.position > Position(0) {
            // The checkpoint lacks the checksum of an event of version 0, so it can contradict none.
            let differs = |it: Anchor| !checksums_of(ledger).any(|own| own == it.checksum);
            if ledger.last_event.is_some() && self.anchor.is_some_and(differs) {
                return Err(OTHER_RUN);
            }
            self.anchor_at(ledger.position, checksums_of(ledger).next());
        }
        Ok(())
    }

    /// Takes a head of topics, before the events that it proves. `first` is the first round with topics that
    /// reaches the anchor.
    pub fn confirm_by(&mut self, head: &Head, first: Option<RoundEnd>) -> Result<(), Trouble> {
        let Some(anchor) = self.anchor.as_mut().filter(|it| !it.is_confirmed) else {
            return Ok(());
        };
        let end = first.unwrap_or(head.end);
        if end.position < anchor.position {
            return Ok(());
        }
        anchor.is_confirmed = checksum_of_prefix(end.checksum) == anchor.checksum;
        match *anchor {
            Anchor { is_confirmed: true, .. } => Ok(()),
            Anchor { is_own: true, .. } => Err(OTHER_RUN.into()),
            // It may be a true place in a round that has no topics.
            _ => Err(Trouble::NeedsWholeStream),
        }
    }

    /// Takes what the world has at a position. Positions must rise, but may start before the place.
    pub fn pass(
        &mut self,
        place: Bookmark,
        moment: Moment,
        delivery: Delivery,
    ) -> Result<(), Ended> {
        let is_new = place.position > self.place.position;
        let contradicts = |it: Anchor| match place.position.cmp(&it.position) {
            std::cmp::Ordering::Less => false,
            std::cmp::Ordering::Equal => !it.is_confirmed && place.checksum != Some(it.checksum),
            std::cmp::Ordering::Greater => !it.is_confirmed || !is_new,
        };
        if self.anchor.is_some_and(contradicts) {
            return Err(OTHER_RUN);
        }
        if is_new {
            let time = moment.time(self.round_ms);
            // A time promises a reader of topics nothing about other events.
            let goes_back = time < self.time && is_wanted(&self.topics, &delivery);
            if goes_back && self.heeds_time {
                return Err(Ended::GivenUp(self.place.position));
            } else if goes_back {
                self.tell_time(time);
            }
            self.time = self.time.max(time);
            self.items.push(Item { delivery, time, place });
        }
        if place.position >= self.place.position {
            self.place = place;
            self.anchor_at(place.position, place.checksum);
        }
        Ok(())
    }

    /// Reports everything through a position as lost, unless the reader is past it.
    pub fn skip_to(&mut self, through: Position, trust: &Trust) {
        let after = self.place.position;
        if through > after {
            (self.place, self.anchor, self.is_bare) =
                (trust.place(through, Some(checksum_of_gap(through))), None, false);
            let delivery = Delivery::Gap(Gap::Lost { after, through });
            self.items.push(Item { delivery, time: self.time, place: self.place });
        }
    }

    pub fn hand_out(&mut self, inbox: &mut Inbox) {
        let wanted = self.items.drain(..).filter(|it| is_wanted(&self.topics, &it.delivery));
        wanted.for_each(|it| inbox.push(Reading::Item(it)));
    }

    /// It has been shown the whole stream up to this ledger's head.
    pub fn reach_ledger(&mut self, ledger: &Ledger) -> Result<(), Ended> {
        if !self.is_in_doubt() {
            self.had_no_trusted_start = !ledger.may_reuse_positions();
        } else if self.had_no_trusted_start && ledger.may_reuse_positions() {
            return Err(OTHER_RUN);
        }
        self.retrace(ledger.head, prefix(&ledger.chain))?;
        self.reach(ledger.head, ledger.position, Moment::at(ledger.moment()))
    }

    /// It has been shown its topics up to this head.
    pub fn reach_head(&mut self, Head { end, tip, .. }: &Head, trust: &Trust) -> Result<(), Ended> {
        self.retrace(end.round, end.checksum)?;
        if end.position >= self.place.position {
            let checksum = Some(checksum_of_prefix(tip.end.checksum));
            self.anchor_at(tip.end.position, checksum);
            // A reader of quiet topics should not have to go back to their last event.
            if tip.end.position >= self.place.position.max(Position(1)) {
                self.place = trust.place(tip.end.position, checksum);
            }
        }
        self.reach(end.round, end.position, Moment::at(end.moments().end))
    }

    /// Fails if the game has acted on the time of another round with this number.
    fn retrace(&mut self, round: Round, chain: [u8; 4]) -> Result<(), Ended> {
        match !self.heeds_time || self.trail.admits(round, chain) {
            true => Ok(()),
            false if self.unconfirmed().is_some() => Err(OTHER_RUN),
            false => Err(Ended::GivenUp(self.place.position)),
        }
    }

    /// A round has ended at this position, and nothing after it is earlier than this moment.
    fn reach(&mut self, round: Round, position: Position, moment: Moment) -> Result<(), Ended> {
        let (own, time) = (self.place.position, moment.time(self.round_ms));
        let contradicts = |&(then, there): &(Round, Position)| {
            (round >= then && position < there) || (round <= then && position.min(own) > there)
        };
        if self.is_in_doubt() && self.landmarks.iter().any(contradicts) {
            return Err(OTHER_RUN);
        }
        if position >= own && self.reached.1 != own {
            self.reached = (round, own);
        }
        self.is_early = time < self.time;
        if position >= own && time > self.time {
            self.tell_time(time);
        }
        Ok(())
    }

    fn tell_time(&mut self, time: Duration) {
        self.time = time;
        let place = Bookmark { time_ms: time.as_millis() as u64, ..self.place };
        self.items.push(Item { delivery: Delivery::Time(time), time, place });
    }
}

fn is_wanted(topics: &Option<Topics>, delivery: &Delivery) -> bool {
    match (delivery, topics) {
        (Delivery::Event(it), Some(own)) => it.topic.iter().any(|it| own.contains(it)),
        (Delivery::Presence(_), Some(_)) => false,
        _ => true,
    }
}

/// The checksums that a checkpoint's position may have, the best first.
pub(super) fn checksums_of(ledger: &Ledger) -> impl Iterator<Item = u32> {
    let there = ledger.checkpoints().filter(|it| it.position == ledger.position);
    ledger.last_event.map(checksum_of_prefix).into_iter().chain(there.map(checksum_of_checkpoint))
}
