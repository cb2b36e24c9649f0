//! A client's place in the stream. Each position is handed out once, and only on top of the events before it.

use murmuration_chain::histories::{Histories, Lineage};
use murmuration_chain::types::{Gap, HistoryId, Position};

use super::inbox::Inbox;
use super::reader::Trouble;
use super::{Ended, Fault, Item, Reading};
use crate::stream::Moment;
use crate::stream::bookmark::checksum_of_gap;
use crate::{Bookmark, Delivery};

pub(super) struct Cursor {
    pub place: Bookmark,
    /// The place came from the game, and has yet to be compared with the world's.
    pub is_unconfirmed: bool,
    pub time: std::time::Duration,
    pub round_ms: u32,
    pub items: Vec<Item>,
}

impl Cursor {
    pub fn new(place: Bookmark, round_ms: u32) -> Self {
        let Bookmark { position, checksum, .. } = place.normalized();
        let is_unconfirmed =
            position > Position(0) && checksum.is_some_and(|it| it != checksum_of_gap(position));
        Self { place, is_unconfirmed, time: Default::default(), round_ms, items: Vec::new() }
    }

    /// Fails if a recovery has given up any event that the reader has had, or if it takes more recoveries to tell.
    pub fn survives(&self, histories: &Histories) -> Result<(), Trouble> {
        let stands = match self.place.history.map(|it| histories.lineage(it)) {
            Some(Lineage::Latest) => None,
            Some(Lineage::Until(branch)) => Some(branch.position),
            Some(Lineage::Unknown(_)) => return Err(Fault::Lacks.into()),
            None => histories.first_branch(),
        };
        stands
            .filter(|&it| it < self.place.position)
            .map_or(Ok(()), |it| Err(Ended::GivenUp(it).into()))
    }

    /// Takes what the world has at a position. Positions must rise, but may start before the place.
    pub fn pass(
        &mut self,
        place: Bookmark,
        moment: Moment,
        delivery: Delivery,
    ) -> Result<(), Ended> {
        if place.position == self.place.position {
            if std::mem::take(&mut self.is_unconfirmed) && place.checksum != self.place.checksum {
                // Nothing shows where the two parted.
                return Err(Ended::GivenUp(Position(0)));
            }
            self.place = place;
        } else if place.position > self.place.position {
            (self.place, self.is_unconfirmed) = (place, false);
            self.time = self.time.max(moment.time(self.round_ms));
            self.items.push(Item { delivery, time: self.time, place });
        }
        Ok(())
    }

    /// Reports everything through a position as lost, unless the reader is past it.
    pub fn skip_to(&mut self, through: Position, history: HistoryId) {
        let after = self.place.position;
        if through > after {
            let checksum = Some(checksum_of_gap(through));
            (self.place, self.is_unconfirmed) =
                (Bookmark { checksum, ..Bookmark::new(through, history) }, false);
            let delivery = Delivery::Gap(Gap::Lost { after, through });
            self.items.push(Item { delivery, time: self.time, place: self.place });
        }
    }

    pub fn hand_out(&mut self, inbox: &mut Inbox) {
        self.items.drain(..).for_each(|it| inbox.push(Reading::Item(it)));
    }

    /// Nothing after this position is earlier than this moment.
    pub fn reach(&mut self, position: Position, moment: Moment) {
        let time = moment.time(self.round_ms);
        if position >= self.place.position && time > self.time {
            self.time = time;
            self.items.push(Item { delivery: Delivery::Time(time), time, place: self.place });
        }
    }
}
