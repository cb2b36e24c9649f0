//! The engine's link to a client. It has no I/O, so it runs in a browser.

mod audit;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::histories::Recovered;
use murmuration_chain::types::{Gap, Offer, Phase, Position, Post, Ticket, Time};
use murmuration_client::{self as client, Bookmark, Client, Ended, Item, Output, Reading};
use murmuration_module::ModuleId;

use self::audit::Audit;
use crate::engine::{Dispute, Input, Link, Reached, Rival, Start};
use crate::game::{FAR_BEHIND, Game, offer_of};
use crate::replica::Stage;
use crate::{GameError, Wait};

/// The pause after a call that failed. The client has tried for a while already.
const RETRY: Duration = Duration::from_secs(1);
/// The world seals a snapshot within seconds, so this many of the game's own are enough to compare.
const SNAPSHOTS_KEPT: usize = 16;

/// What the link keeps between calls. The client must have been started at a snapshot of position 0, and nobody
/// else may read it.
#[derive(Default)]
pub(crate) struct Memory {
    /// Unless it has been given an origin, the next item shows that the world has no snapshot.
    has_origin: bool,
    /// The position of the game, if that may skip to a snapshot when it is far behind.
    may_skip_after: Option<Position>,
    needs_all_news: bool,
    queue: VecDeque<Input>,
    /// The last snapshot that it was given, or has found to be the world's.
    agreed: Option<(Bookmark, Bytes)>,
    /// The game at each of its last snapshots, which is encoded only once the world has sealed one there.
    own: VecDeque<(Bookmark, Game)>,
    /// Sealed snapshots up to here need no comparing.
    compared: Position,
    /// A game of one topic has this, and takes no snapshots.
    audit: Option<Audit>,
    dispute: Option<Dispute>,
    calls: BTreeMap<Ticket, u64>,
    /// The least number of the events that may not have been accepted.
    failed: Option<u64>,
    send_at: Time,
    ended: Option<Ended>,
}

pub(crate) struct Visitor<'a> {
    pub client: &'a mut Client,
    pub now: Time,
    pub memory: &'a mut Memory,
    /// Its last read in this call found nothing.
    pub is_drained: bool,
}

impl Memory {
    pub fn new(has_one_topic: bool, needs_all_news: bool) -> Self {
        Self { audit: has_one_topic.then(Audit::default), needs_all_news, ..Self::default() }
    }

    /// Takes each of the client's outputs.
    pub fn on_output(&mut self, now: Time, output: &Output) {
        match *output {
            Output::Accepted(ticket, _) => drop(self.calls.remove(&ticket)),
            Output::Refused(ticket, _) | Output::Unknown(ticket)
                if self.calls.contains_key(&ticket) =>
            {
                self.failed =
                    std::mem::take(&mut self.calls).into_values().chain(self.failed).min();
                self.send_at = now + RETRY;
            }
            Output::Ended(ended) => self.ended = Some(ended),
            _ => {}
        }
    }
}

impl Visitor<'_> {
    /// A lost gap, if its client is catching up and the gateway's snapshot is far ahead.
    fn shortcut(&mut self) -> Option<Item> {
        let after = self.memory.may_skip_after?;
        (self.client.offered_snapshot()?.since(after) > FAR_BEHIND).then_some(())?;
        let client::Status { phase, place, time, .. } = self.client.status();
        // That is only the gateway's word, so any later snapshot must do.
        let delivery = client::Delivery::Gap(Gap::Lost { after, through: after + 1 });
        (phase == Phase::CatchingUp).then_some(Item { delivery, place, time })
    }

    /// Compares the game with the newest sealed snapshot that it has passed.
    fn compare(&mut self, game: &Game) -> Option<Dispute> {
        let memory = &mut *self.memory;
        let is_new =
            |it: &&Offer| memory.compared < it.position && it.position <= game.clock.position;
        let sealed = *self.client.sealed_snapshots().iter().rfind(is_new)?;
        let position = sealed.position;
        memory.compared = position;
        while memory.own.pop_front_if(|it| it.0.position < position).is_some() {}
        let own =
            memory.own.pop_front_if(|it| it.0.position == position).map(|it| (it.0, it.1.encode()));
        if own.as_ref().is_some_and(|it| offer_of(position, &it.1) == Some(sealed)) {
            memory.agreed = own;
            return None;
        }
        Some(Dispute { position, time_ms: None, rival: Rival::Snapshot(sealed), is_sealed: true })
    }
}

impl Link for Visitor<'_> {
    fn now(&self) -> Duration {
        self.now.since(Time(0))
    }

    fn restart(&mut self, start: Start) {
        let memory = &mut *self.memory;
        memory.queue.clear();
        (memory.has_origin, memory.may_skip_after) = (true, None);
        let start = match start {
            Start::After(place) => client::Start::After(place),
            Start::Before(position) | Start::Agreed(position) => {
                let (place, bytes) =
                    memory.agreed.clone().filter(|it| it.0.position < position).unzip();
                memory.queue.push_back(Input::Origin(place.unwrap_or_default(), bytes));
                client::Start::After(place.unwrap_or_default())
            }
            Start::Newest | Start::AtLeast(_) => {
                memory.agreed.take().into_iter().for_each(|it| self.client.build_on(it.1));
                (memory.has_origin, memory.dispute) = (false, None);
                client::Start::Snapshot(if let Start::AtLeast(position) = start {
                    position
                } else {
                    Position(0)
                })
            }
        };
        self.client.restart(self.now, start);
    }

    fn read(&mut self) -> Result<Option<Input>, GameError> {
        if let Some(gap) = self.shortcut() {
            self.memory.may_skip_after = None;
            return Ok(Some(Input::Item(gap)));
        }
        let memory = &mut *self.memory;
        match memory.ended.take() {
            Some(Ended::GivenUp(_)) => return Ok(Some(Input::GivenUp)),
            // A topic's snapshot has no checksum, so only a gateway's fresh word shows that its run still stands.
            Some(Ended::ChecksumNeeded(position)) => {
                let client::Status { place, time, .. } = self.client.status();
                let delivery =
                    client::Delivery::Gap(Gap::Lost { after: position, through: position });
                return Ok(Some(Input::Item(Item { delivery, place, time })));
            }
            Some(ended) => return Err(GameError::Client(ended)),
            None if !memory.queue.is_empty() => return Ok(memory.queue.pop_front()),
            None => {}
        }
        let reading = self.client.read(self.now);
        self.is_drained = reading.is_none();
        let Some(reading) = reading else { return Ok(None) };
        let is_gap =
            matches!(reading, Reading::Item(Item { delivery: client::Delivery::Gap(_), .. }));
        let needs_origin = !is_gap && !std::mem::replace(&mut memory.has_origin, true);
        Ok(Some(match reading {
            Reading::Snapshot { place, bytes, .. } => {
                memory.agreed = Some((place, bytes.clone()));
                Input::Origin(place, Some(bytes))
            }
            Reading::Item(item) if !needs_origin => Input::Item(item),
            Reading::Item(item) => {
                memory.queue.push_back(Input::Item(item));
                Input::Origin(Bookmark::default(), None)
            }
        }))
    }

    fn recoveries(&self) -> Vec<Recovered> {
        self.client.recoveries()
    }

    fn waits(&mut self) -> Result<Option<(Wait, String)>, GameError> {
        let status = self.client.status();
        let why = if status.phase == Phase::Holding { Wait::Holding } else { Wait::Joining };
        match self.memory.ended {
            None => Ok((status.phase != Phase::Live).then_some((why, status.reason))),
            Some(Ended::GivenUp(_) | Ended::ChecksumNeeded(_)) => Ok(None),
            Some(ended) => Err(GameError::Client(ended)),
        }
    }

    fn has_caught_up(&self, _: Reached, is_idle: bool) -> bool {
        is_idle && self.client.status().phase == Phase::Live
    }

    fn module(&mut self, id: ModuleId) -> Result<Option<Bytes>, GameError> {
        Ok(self.client.fetch_module(self.now, id.0))
    }

    fn may_publish(&mut self) -> Result<bool, Vec<u64>> {
        self.memory.failed.take().map_or(Ok(self.now >= self.memory.send_at), |it| Err(vec![it]))
    }

    fn publish(&mut self, events: Vec<(u64, Post)>) {
        let mut events = events.into_iter();
        while let Some((number, post)) = events.next() {
            match self.client.publish(self.now, post, None) {
                Ok(ticket) => drop(self.memory.calls.insert(ticket, number)),
                Err(_) => self.memory.failed = events.by_ref().map(|it| it.0).chain([number]).min(),
            }
        }
    }

    fn note(&mut self, game: &Game, item: Option<&Item>, snapshot: Option<u64>) {
        let memory = &mut *self.memory;
        let may_skip = memory.audit.is_none() && !memory.needs_all_news;
        memory.may_skip_after = may_skip.then_some(game.clock.position);
        match (&mut memory.audit, item) {
            (Some(audit), _) => audit.note(game, item),
            (None, None) => (memory.own, memory.compared) = (VecDeque::new(), game.clock.position),
            (None, Some(item)) if snapshot.is_some() => {
                if memory.own.len() >= SNAPSHOTS_KEPT {
                    memory.compared =
                        memory.own.pop_front().map_or(memory.compared, |it| it.0.position);
                }
                memory.own.push_back((item.place, game.clone()));
            }
            _ => {}
        }
    }

    fn dispute(&mut self, stage: &mut Stage, game: &Game) -> Option<Dispute> {
        // A rescue ends a dispute, and the game must be compared again.
        self.memory.dispute.take_if(|it| it.position < game.clock.rescued_at);
        if self.memory.dispute.is_none() {
            let found = match &mut self.memory.audit {
                Some(audit) if self.is_drained => audit.compare(self.client, stage, game),
                Some(_) => None,
                None => self.compare(game),
            };
            self.memory.dispute = found.filter(|it| it.position >= game.clock.rescued_at);
        }
        self.memory.dispute
    }

    fn settle(&mut self, dispute: Dispute, place: Bookmark, game: &Game) -> Result<(), String> {
        let own = match dispute.rival {
            Rival::Snapshot(_) => offer_of(place.position, &game.encode()).map(Rival::Snapshot),
            Rival::Replica(_) => game.replicas.first().map(|it| Rival::Replica(it.hash())),
        };
        self.memory.dispute.take_if(|_| own == Some(dispute.rival)).map(drop).ok_or_else(|| {
            "Computed again it still differs. A new session takes the world's state instead".into()
        })
    }
}
