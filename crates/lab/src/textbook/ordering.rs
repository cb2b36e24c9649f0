//! The paper's ordering component (Algorithm 2), with two changes.
//!
//! The paper compares only timestamps with the last delivery, which lets a late event that ties
//! slip in out of order. Here the whole key is compared. And late events are counted for a report.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::ball::Ball;
use murmuration_core::{Event, EventId, Gap, Position, Record};

/// How long a delivered or late event is recognised. No copy is relayed for nearly as long.
const MEMORY_ROUNDS: usize = 200;
/// The most events that may be ageing at once. Further ones are missed.
const MAX_AGEING: usize = 1 << 17;

/// How far a peer has delivered.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Frontier {
    pub position: Position,
    pub last: Option<EventId>,
}

impl Frontier {
    /// Where a log ends.
    pub fn after(records: &[Record]) -> Self {
        records.iter().fold(Self::default(), |before, record| match record {
            Record::Gap(Gap::Lost { through, .. }) => Self { position: *through, ..before },
            Record::Block(block) => (block.events().last())
                .map_or(before, |event| Self { position: event.position, last: Some(event.id) }),
            _ => before,
        })
    }
}

/// Holds events until they are stable.
pub struct Ordering {
    frontier: Frontier,
    /// Where this run began. Of earlier events it cannot tell which were delivered and which late.
    floor: Option<EventId>,
    received: Ball,
    settled: BTreeSet<EventId>,
    settled_by_round: VecDeque<Vec<EventId>>,
}

impl Ordering {
    pub fn new(frontier: Frontier) -> Self {
        Self {
            frontier,
            floor: frontier.last,
            received: Ball::new(),
            settled: BTreeSet::new(),
            settled_by_round: VecDeque::from(vec![Vec::new(); MEMORY_ROUNDS]),
        }
    }

    pub fn frontier(&self) -> Frontier {
        self.frontier
    }

    /// Gives up on everything through `frontier`.
    pub fn skip_to(&mut self, frontier: Frontier) {
        assert!(frontier.last > self.frontier.last, "a stream never goes back");
        (self.frontier, self.floor) = (frontier, frontier.last);
        self.received.retain(|&id, _| Some(id) > frontier.last);
    }

    /// Ages what is held by one round and takes in `ball`. Returns how many events came too late.
    pub fn absorb(&mut self, ball: Ball) -> u64 {
        for id in self.settled_by_round.pop_front().into_iter().flatten() {
            self.settled.remove(&id);
        }
        self.settled_by_round.push_back(Vec::new());
        self.received.values_mut().for_each(|event| event.ttl = event.ttl.saturating_add(1));
        let mut late = 0;
        for (id, event) in ball {
            if Some(id) <= self.frontier.last {
                late += u64::from(Some(id) > self.floor && self.settle(id));
            } else if let Some(known) = self.received.get_mut(&id) {
                known.ttl = known.ttl.max(event.ttl);
            } else if self.received.len() < MAX_AGEING {
                self.received.insert(id, event);
            }
        }
        late
    }

    /// The events that are older than `time_to_live` and have nothing still ageing before them.
    pub fn take_stable(&mut self, time_to_live: u8) -> Vec<Event> {
        let mut events = Vec::new();
        while let Some(first) = self.received.first_entry().filter(|e| e.get().ttl > time_to_live) {
            let (id, event) = first.remove_entry();
            assert!(Some(id) > self.frontier.last, "a stream never goes back");
            self.frontier = Frontier { position: self.frontier.position + 1, last: Some(id) };
            self.settle(id);
            events.push(Event {
                position: self.frontier.position,
                id,
                topic: None,
                payload: event.payload,
            });
        }
        events
    }

    /// Remembers that `id` is dealt with. False if it already was.
    fn settle(&mut self, id: EventId) -> bool {
        let new = self.settled.insert(id);
        if new {
            self.settled_by_round.back_mut().expect("the window is never empty").push(id);
        }
        new
    }
}
