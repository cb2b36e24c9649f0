//! A session that was opened after a cursor reads ahead for rescues, so that it tells no news that one has replaced.
//!
//! It reads from its newest snapshot to the present. If it must then go back to an earlier one, it reads ahead only as
//! far as that snapshot's last rescue, and so not at all in a world that has had none.
//!
//! Any other session does so only before it first reports an outcome from before it was ready.

use std::collections::VecDeque;
use std::time::Duration;

use murmuration_chain::types::Position;
use murmuration_client::{Bookmark, Delivery, Item};

use super::stuck::Rescue;
use super::{Engine, Held, Link, Mode, Reached, Start};
use crate::terms::Terms;
use crate::turns::Turns;
use crate::{GameError, lock};

/// It keeps so much of what it reads ahead. More than that is read twice.
const KEPT_BYTES: usize = 16 << 20;
/// If its peer has no more events for this long, it tells what it has, and reads ahead again when there are some.
const PATIENCE: Duration = Duration::from_secs(10);
const PRESENT: Position = Position(u64::MAX);

#[derive(Default)]
pub(super) struct Foresight {
    /// It has looked for the rescues after this position.
    from: Option<Position>,
    /// The latest rescue that a snapshot has named.
    rescued_at: Position,
    /// Where it stopped short of the present.
    stopped_at: Option<Position>,
    /// An outcome waits until it has read ahead.
    is_wanted: bool,
    /// What it has read ahead, and the game has yet to take.
    pub items: VecDeque<Item>,
}

pub(super) struct Scan {
    before: Box<Mode>,
    until: Position,
    seen: Position,
    /// When it got there.
    seen_at: Duration,
    /// The serial number of the last activation up to there.
    serial: u64,
    found: Vec<Rescue>,
    kept: VecDeque<Item>,
    bytes: usize,
}

impl Engine {
    /// Whether the outcomes that these turns give must wait, since a rescue that it has yet to read may replace them.
    pub(super) fn withholds_outcomes(&mut self, turns: &Turns) -> bool {
        let mut outbox = lock(&self.desk.player.outbox);
        let it = &mut self.foresight;
        it.is_wanted |= !self.was_ready && outbox.has_outcome(turns);
        let is_early = it.is_wanted && it.from.is_none();
        if is_early {
            outbox.judged_at = None;
        }
        is_early
    }

    /// The game is ready, so its player hears outcomes as they come.
    pub(super) fn note_ready(&mut self) {
        (self.was_ready, self.foresight.is_wanted) = (true, false);
    }

    /// Begins to read ahead, if it must before it tells any more. Returns whether it has.
    pub(super) fn begin_foresight(&mut self, link: &dyn Link) -> bool {
        let is_needed = self.feed.last.is_some() || self.foresight.is_wanted;
        let (Held::Game(game), true) = (&self.held, is_needed) else { return false };
        let (it, position) = (&mut self.foresight, self.place.position);
        it.rescued_at = it.rescued_at.max(game.clock.rescued_at);
        let next = self.item.as_ref().map(|it| it.place.position);
        let until = match it.from.map(|from| from.min(it.rescued_at)) {
            None => PRESENT,
            // A rescue has an event in each topic, and a snapshot names only the first.
            Some(until) if position < until && self.manner.has_one_topic => PRESENT,
            Some(until) if position < until => until,
            _ if it.stopped_at.is_some() && next > it.stopped_at => PRESENT,
            _ => return false,
        };
        it.from = Some(it.from.unwrap_or(position).min(position));
        self.mode = Mode::Foreseeing(Scan {
            before: std::mem::replace(&mut self.mode, Mode::Opening).into(),
            until,
            seen: position,
            seen_at: link.now(),
            serial: game.activation(),
            found: Vec::new(),
            kept: VecDeque::new(),
            bytes: 0,
        });
        true
    }

    /// Reads one item ahead.
    pub(super) fn foresee(&mut self, link: &mut dyn Link) -> Result<bool, GameError> {
        if self.item.is_none() && self.read(link)? {
            return Ok(true);
        }
        let Mode::Foreseeing(scan) = &mut self.mode else { unreachable!("the caller has looked") };
        let is_idle = self.item.is_none();
        if let Some(item) = self.item.take() {
            if item.place.position > scan.seen {
                (scan.seen, scan.seen_at) = (item.place.position, link.now());
            }
            if let Delivery::Event(event) = &item.delivery {
                let said = (&event.payload, item.place.history);
                let terms = Terms::in_event(&self.desk.player.world, said, scan.serial)
                    .filter(|_| self.held.heeds(event));
                scan.serial = terms.map_or(scan.serial, |it| it.serial);
                scan.found.extend(terms.and_then(|it| Rescue::of(it, event.position)));
                scan.bytes += event.payload.len();
            }
            scan.bytes += size_of::<Item>();
            scan.kept.push_back(item);
            if scan.bytes > KEPT_BYTES {
                scan.kept.clear();
            }
        }
        let reached = Reached { position: scan.seen, time: Duration::MAX };
        let is_whole = match scan.until {
            PRESENT => link.has_caught_up(reached, is_idle),
            until => scan.seen >= until,
        };
        let is_overdue = scan.until == PRESENT && link.now() >= scan.seen_at + PATIENCE;
        if !(is_whole || (is_idle && is_overdue)) {
            return Ok(!is_idle);
        }
        let Mode::Foreseeing(scan) = std::mem::replace(&mut self.mode, Mode::Opening) else {
            unreachable!("that has not changed")
        };
        if scan.until == PRESENT {
            self.foresight.stopped_at = (!is_whole).then_some(scan.seen);
        }
        self.end_foresight(link, scan);
        if self.foresight.is_wanted {
            self.settle(link)?;
            self.end_step();
        }
        Ok(true)
    }

    /// Goes back to the base of any rescue that it has found, or else on from where it was.
    fn end_foresight(&mut self, link: &mut dyn Link, mut scan: Scan) {
        let is_known = |it: &Rescue| self.rescues.iter().any(|old| old.terms == it.terms);
        scan.found.retain(|it| !is_known(it));
        if let Some(first) = scan.found.iter().map(|it| it.base.position).min() {
            scan.found.append(&mut self.rescues);
            scan.found.sort_by_key(|it| it.position);
            scan.found.into_iter().for_each(|it| it.join(&mut self.rescues));
            return self.restart(link, Start::Before(first + 1));
        }
        self.mode = *scan.before;
        if scan.bytes <= KEPT_BYTES {
            scan.kept.append(&mut self.foresight.items);
            self.foresight.items = scan.kept;
        } else {
            self.read_again(link);
        }
    }

    /// Has the link give again what follows the game's place.
    pub(super) fn read_again(&mut self, link: &mut dyn Link) {
        self.foresight.items.clear();
        (self.item, self.awaited) = (None, None);
        // An earlier time than that of its timers would look like a recovery.
        let time_ms = if let Held::Game(game) = &self.held { game.time_ms } else { 0 };
        link.restart(Start::After(Bookmark { time_ms, ..self.place }));
    }
}
