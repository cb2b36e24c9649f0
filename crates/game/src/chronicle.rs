//! A stretch of a world's past as JSON lines: its news, and each entry that has changed.
//!
//! The lines that follow a position are numbered from 1: first those of the timers that fire, and then those of the next
//! event. Every peer gets the same, so a position and a number name one line for good.

use std::str::FromStr;
use std::time::Duration;

use murmuration_chain::histories::Recovered;
use murmuration_chain::types::Position;
use murmuration_chain::types::codec::prefix;
use murmuration_client::{Bookmark, Delivery, Item};
use murmuration_module::{Entry, Field, State};

use crate::envelope::pack;
use crate::replica::Head;
use crate::script::{Advance, Passed, Replay};
use crate::{GameError, Line, News};

const OTHER_HISTORY: GameError = GameError::NewsLost(
    "this peer's history has no such cursor. The peer is behind, the cursor is of another world or topic, or the owner's recovery or rescue has replaced what it follows",
);

/// A point in a world's past.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Point {
    /// Just after the event at that position, and the timers up to the place's time.
    Place(Bookmark),
    /// Just after the line with this cursor.
    Line(LineCursor),
}

/// Names one line of a [`Chronicle`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LineCursor {
    after: Position,
    number: u64,
    /// It covers the rules and all the news up to the end of that line's rule.
    checksum: u32,
}

impl Point {
    /// The last position before it.
    pub fn position(self) -> Position {
        match self {
            Self::Place(place) => place.position,
            Self::Line(cursor) => cursor.after,
        }
    }
}

impl std::fmt::Display for LineCursor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}/{}/{:08x}", self.after, self.number, self.checksum)
    }
}

impl FromStr for Point {
    type Err = GameError;

    fn from_str(text: &str) -> Result<Self, GameError> {
        let point = match *Vec::from_iter(text.trim().split('/')) {
            [place] => place.parse().ok().map(Self::Place),
            [after, number, checksum] if checksum.len() == 8 => (|| {
                let (after, number) = (Position(after.parse().ok()?), number.parse().ok()?);
                Some(Self::Line(LineCursor {
                    after,
                    number,
                    checksum: u32::from_str_radix(checksum, 16).ok()?,
                }))
            })(),
            _ => None,
        };
        point.ok_or_else(|| {
            GameError::bad_request(
                "give a position, an event's `place`, or a `cursor` that a replay has printed",
            )
        })
    }
}

/// Plays a world's events, and writes what happens between two points.
pub struct Chronicle {
    replay: Replay,
    /// There is none once it has passed that.
    after: Option<Point>,
    through: Option<Point>,
    /// That of the last line. Right after a position, its number is zero.
    last: LineCursor,
    is_over: bool,
}

impl Chronicle {
    /// `replay` must be at the world's beginning or at a snapshot that is not past `after`, and have foreseen its rescues.
    pub fn open(
        replay: Replay,
        after: Point,
        through: Option<Point>,
        out: &mut Vec<u8>,
    ) -> Result<Self, GameError> {
        if through.is_some_and(|it| it.position() < after.position()) {
            return Err(GameError::bad_request("a replay cannot end before it begins"));
        }
        let mut it = Self {
            replay,
            after: Some(after),
            through,
            last: LineCursor::default(),
            is_over: false,
        };
        let has_begun = it.replay.open()?;
        it.last = it.cursor_here();
        it.tell((has_begun && after.position() == Position(0)).then(State::default), false, out)?;
        Ok(it)
    }

    /// The last position that it has played.
    pub fn position(&self) -> Position {
        self.last.after
    }

    /// The game that the last item has left, if that had a position. Between a rescue's base and its event there is
    /// none, since the snapshots there are of the outcomes that it has replaced.
    pub fn passed(&self) -> Option<Passed> {
        self.replay.passed()
    }

    /// Whether peers take a snapshot of that game.
    pub fn is_snapshot_due(&self) -> bool {
        self.replay.is_snapshot_due == Some(true)
    }

    /// Whether it has reached `through`.
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// Fails unless it has come past the line that it was to go on from.
    pub fn check_cursor(&self) -> Result<(), GameError> {
        if matches!(self.after, Some(Point::Line(_))) { Err(OTHER_HISTORY) } else { Ok(()) }
    }

    /// As [`Replay::follow`].
    pub fn follow(&mut self, recoveries: Vec<Recovered>) -> Result<(), GameError> {
        self.replay.follow(recoveries)
    }

    /// Takes the stream's next item, which is no lost gap.
    pub fn take(&mut self, item: &Item, out: &mut Vec<u8>) -> Result<(), GameError> {
        let end = match self.through {
            Some(Point::Place(it)) if it.position == self.last.after => {
                Some(Duration::from_millis(it.time_ms))
            }
            _ => None,
        };
        match end {
            Some(time) if time <= item.time => {
                self.play(
                    &Item { delivery: Delivery::Time(time), time, place: self.last.after.into() },
                    out,
                )?;
                self.is_over = true;
                Ok(())
            }
            Some(_) if item.place.position > self.last.after => Err(OTHER_HISTORY),
            _ => self.play(item, out),
        }
    }

    fn play(&mut self, item: &Item, out: &mut Vec<u8>) -> Result<(), GameError> {
        while !self.is_over {
            let is_near = self.after.is_none_or(|it| it.position() <= self.last.after);
            let before = is_near.then(|| self.replay.own().state.clone());
            let advance = self.replay.advance(item)?;
            self.tell(before, advance == Advance::Fired, out)?;
            if self.replay.position() > self.last.after {
                let is_passed = |it: Option<Point>| matches!(it, Some(Point::Line(it)) if it.after <= self.last.after);
                if !self.is_over && (is_passed(self.after) || is_passed(self.through)) {
                    return Err(OTHER_HISTORY);
                }
                self.last = self.cursor_here();
                self.compare()?;
            }
            if advance == Advance::Applied {
                break;
            }
        }
        Ok(())
    }

    fn cursor_here(&self) -> LineCursor {
        let Head { module, cursor, position, time_ms, .. } = self.replay.own().head;
        let checksum = u32::from_le_bytes(prefix(
            blake3::hash(&pack(&(module, cursor, position, time_ms))).as_bytes(),
        ));
        LineCursor { after: self.replay.position(), number: 0, checksum }
    }

    /// Writes the lines of one step, given the state `before` it. With none, they are of no interest.
    /// A timer `is_timed`, and so is a rescue.
    fn tell(
        &mut self,
        before: Option<State>,
        is_timed: bool,
        out: &mut Vec<u8>,
    ) -> Result<(), GameError> {
        let news = Vec::from_iter(self.replay.take_news());
        let Some(before) = before else { return self.compare() };
        let (replica, here) = (self.replay.own(), self.cursor_here());
        let (state, time_ms) = (&replica.state, replica.head.time_ms);
        let news = news.iter().map(|it| {
            (
                serde_json::to_string(&it.news).expect("news has JSON"),
                matches!(it.news, News::Move { .. }),
            )
        });
        // A table's rows go before the line that replaces the table, or their deletions would be taken for its value's.
        let (of_replaced, others): (Vec<_>, Vec<_>) = state
            .changed(&before)
            .partition(|it| it.row.is_some() && state.field(&it.field) != Some(Field::Table));
        let changes = of_replaced.into_iter().chain(others).map(|it| (change(state, it), false));
        for (json, has_position) in news.chain(changes) {
            self.last = LineCursor { after: self.last.after, number: self.last.number + 1, ..here };
            let is_early = match self.after {
                Some(Point::Place(it)) => {
                    is_timed
                        && it.time_ms > 0
                        && self.last.after == it.position
                        && time_ms <= it.time_ms
                }
                Some(Point::Line(it)) => {
                    self.last.number <= it.number || it.checksum != here.checksum
                }
                None => false,
            };
            let is_late = matches!(self.through, Some(Point::Line(it)) if it.after == self.last.after && it.number < self.last.number);
            if !is_early && !is_late {
                let position = if has_position {
                    String::new()
                } else {
                    format!(r#","position":{}"#, here.after)
                };
                let (members, cursor) = (&json[..json.len() - 1], self.last);
                let rest = format!(r#"{position},"time_ms":{time_ms},"cursor":"{cursor}"}}"#);
                Line::from_json([members, &rest].concat()).write(out);
            }
        }
        self.compare()
    }

    /// Notes whether it has reached either point.
    fn compare(&mut self) -> Result<(), GameError> {
        let last = self.last;
        let has_reached = |point| match point {
            Some(Point::Line(it)) if it.after == last.after && it.number <= last.number => {
                (it.checksum == last.checksum).then_some(true).ok_or(OTHER_HISTORY)
            }
            Some(Point::Place(it)) => Ok(it.position < last.after),
            _ => Ok(false),
        };
        if has_reached(self.after)? {
            self.after = None;
        }
        let is_at_bare_place = matches!(self.through, Some(Point::Place(it)) if it.position == last.after && it.time_ms == 0);
        self.is_over = self.is_over || is_at_bare_place || has_reached(self.through)?;
        Ok(())
    }

    /// What the state has at a path, with its position, time, hash and cursor, as JSON.
    pub fn state_at(&mut self, path: &[String]) -> Option<Line> {
        let view = self.replay.view();
        let (position, hash, time_ms) =
            (view.position(), hex::encode(view.hash()), self.replay.own().head.time_ms);
        let (value, cursor) = (view.state().value_at(path)?, self.last);
        Some(Line::from_json(format!(
            r#"{{"position":{position},"hash":"{hash}","time_ms":{time_ms},"cursor":"{cursor}","value":{value}}}"#
        )))
    }
}

/// The line of an entry that has changed. It has no value if the entry is gone.
fn change(state: &State, entry: Entry) -> String {
    let value = match (state.field(&entry.field), &entry.row) {
        (_, Some(row)) => state.row(&entry.field, row),
        (Some(Field::Plain(json)), None) => Some(json),
        (Some(Field::Table), None) => Some("{}"),
        (None, None) => None,
    };
    let value = value.map(|it| format!(r#","value":{it}"#)).unwrap_or_default();
    format!(r#"{{"type":"changed","entries":[{}]{value}}}"#, serde_json::json!(entry))
}
