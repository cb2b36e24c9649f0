//! Compares a client's game of one topic with the world's sealed snapshots.
//!
//! Such a client learns where a snapshot fell only once it has played on. So a second copy of the game stays behind.
//! When a sealed section comes, that copy plays up to it and must equal it. It then plays on, and must equal what the
//! player's own was when the section came. The first comparison finds other rules, and the second a state that no rule
//! has made. The player's game goes on meanwhile.

use std::collections::VecDeque;

use murmuration_chain::topics::Sections;
use murmuration_chain::types::{Event, Position};
use murmuration_client::{Client, SealedSections};

use crate::GameError;
use crate::host::Host;
use crate::record::Record;
use crate::replica::{Replica, split_section};

/// The copy stays no further behind than this, even if no snapshot is sealed.
const MOST_BYTES: usize = 16 << 20;

pub(crate) struct Audit {
    pub copy: Replica,
    /// Its topic's place among the game's.
    place: usize,
    /// The events that the copy has yet to play, with their times in milliseconds.
    events: VecDeque<(u64, Event)>,
    bytes: usize,
    /// The copy can still stop at any position past this.
    after: Position,
    goals: VecDeque<Goal>,
}

/// The record and the state that the copy must have after a position, and the timers up to a time.
struct Goal {
    snapshot: Position,
    through: Position,
    time_ms: u64,
    contents: Vec<u8>,
}

pub(crate) enum Step {
    Idle,
    Worked,
    /// The game needs the snapshot of this position, or a later one.
    Differs(Position),
}

fn size(event: &Event) -> usize {
    size_of::<Event>() + event.payload.len()
}

impl Audit {
    /// Starts a copy with the same `load` that has just started the player's `own`.
    pub fn new(
        (own, place): (&Replica, usize),
        host: &mut dyn Host,
        load: impl FnOnce(&mut Replica, &mut dyn Host) -> Result<(), GameError>,
    ) -> Result<Self, GameError> {
        let copy = Replica { topic: own.topic.clone(), ..Replica::new(own.world.clone()) };
        let mut audit = Self {
            copy,
            place,
            events: VecDeque::new(),
            bytes: 0,
            after: own.passed,
            goals: VecDeque::new(),
        };
        audit.with_copy(host, load).map(|()| audit)
    }

    fn with_copy<T>(
        &mut self,
        host: &mut dyn Host,
        work: impl FnOnce(&mut Replica, &mut dyn Host) -> T,
    ) -> T {
        self.copy.aside(host, self.place, work)
    }

    /// The player's game has played this event.
    pub fn note(&mut self, time_ms: u64, event: &Event) {
        self.bytes += size(event);
        self.events.push_back((time_ms, event.clone()));
    }

    /// Begins a comparison, if the client has a snapshot for one. The game must have read all that the client has.
    pub fn begin(
        &mut self,
        client: &mut Client,
        own: &Replica,
        host: &mut dyn Host,
    ) -> Result<(), GameError> {
        if !self.goals.is_empty() {
            return Ok(());
        }
        let Some(SealedSections { position, bytes, reached }) = client.sealed_sections(self.after)
        else {
            return Ok(());
        };
        let section = Sections::split(&bytes).topics.into_values().next().unwrap_or_default();
        let contents = split_section(&section).map_or(&[][..], |it| it.1);
        let time_ms = Record::restore(contents).map_or(0, |it| it.0.time_ms);
        let goal =
            |through, time_ms, contents| Goal { snapshot: position, through, time_ms, contents };
        let present = goal(own.passed, own.record.time_ms, own.contents(host)?);
        (self.goals, self.after) =
            ([goal(position, time_ms, contents.into()), present].into(), reached);
        Ok(())
    }

    /// Runs one rule, or makes one comparison.
    pub fn step(&mut self, host: &mut dyn Host) -> Result<Step, GameError> {
        let (through, end_ms) = match (self.goals.front(), self.events.front()) {
            (Some(goal), _) => (goal.through, goal.time_ms),
            (None, Some((time_ms, oldest))) if self.bytes > MOST_BYTES => {
                self.after = oldest.position;
                (oldest.position, *time_ms)
            }
            (None, _) => return Ok(Step::Idle),
        };
        let next = self.events.front().filter(|it| it.1.position <= through);
        if self.copy.due(next.map_or(end_ms, |it| it.0)).is_some() {
            self.with_copy(host, |it, host| it.fire(host))?;
        } else if let Some((time_ms, event)) =
            self.events.pop_front_if(|it| it.1.position <= through)
        {
            self.bytes -= size(&event);
            self.with_copy(host, |it, host| it.event(host, time_ms, &event))?;
        } else if let Some(goal) = self.goals.pop_front()
            && self.with_copy(host, |it, host| it.contents(host))? != goal.contents
        {
            return Ok(Step::Differs(goal.snapshot));
        }
        Ok(Step::Worked)
    }
}
