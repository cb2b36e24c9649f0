//! The topics of a game that a member's player is not in. The member runs them all the same, for the world's snapshots.
//!
//! Each topic is a copy of the game by itself, so a client can run one from that topic's events and section alone.

use std::collections::{BTreeMap, BTreeSet};

use murmuration::{Bytes, Delivery, Sections, Topic, World};

use crate::GameError;
use crate::host::Host;
use crate::record::{Record, TimerId};
use crate::replica::{Replica, other_topics};

#[derive(Default)]
pub(crate) struct OtherTopics {
    /// Each with its place among the game's topics.
    replicas: BTreeMap<Topic, (usize, Replica)>,
    /// It counts the whole stream, to say when a snapshot is due. Its version is the oldest of any topic.
    clock: Record,
    /// Each topic's next timer.
    timers: BTreeSet<(TimerId, Topic)>,
}

impl OtherTopics {
    pub fn new(world: &World, all: Vec<Topic>, own: &Option<Topic>) -> Self {
        let others = all.into_iter().zip(0..).filter(|(it, _)| Some(it) != own.as_ref());
        let replica = |(topic, place): (Topic, _)| {
            (topic.clone(), (place, Replica { topic: Some(topic), ..Replica::new(world.clone()) }))
        };
        Self { replicas: others.map(replica).collect(), ..Self::default() }
    }

    pub fn names(&self) -> Vec<Topic> {
        self.replicas.keys().cloned().collect()
    }

    pub fn replicas(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.replicas.values_mut().map(|it| &mut it.1)
    }

    /// Works on one topic's replica, with the host turned to its state. The player gets no news of it.
    fn with<T>(
        &mut self,
        host: &mut dyn Host,
        topic: &Topic,
        work: impl FnOnce(&mut Replica, &mut dyn Host) -> Result<T, GameError>,
    ) -> Result<T, GameError> {
        let (place, replica) = self.replicas.get_mut(topic).expect("the caller has found it");
        let next = |it: &Replica| it.due(u64::MAX).map(|id| (id, topic.clone()));
        next(replica).iter().for_each(|it| _ = self.timers.remove(it));
        replica.passed = self.clock.position;
        let result = replica.aside(host, *place, work);
        self.timers.extend(next(replica));
        result
    }

    pub fn begin(&mut self, host: &mut dyn Host, version: u32) -> Result<(), GameError> {
        self.clock = Record::new(version);
        self.names()
            .iter()
            .try_for_each(|it| self.with(host, it, |it, host| it.begin(host, version)))
    }

    /// Loads a snapshot in which the player's own topic has been found.
    pub fn restore(&mut self, host: &mut dyn Host, snapshot: &Bytes) -> Result<(), GameError> {
        let Sections { topics, rest } = Sections::split(snapshot);
        if topics.len() != self.replicas.len() + 1 {
            return Err(other_topics());
        }
        self.clock = Record::restore(&rest)?.0;
        self.clock.count_from(snapshot);
        self.names().iter().try_for_each(|topic| {
            let section = topics.get(topic).ok_or_else(other_topics)?;
            self.with(host, topic, |it, host| it.restore_section(host, section))
        })
    }

    /// The next timer of any topic, if it comes before whatever happens at `time_ms`.
    pub fn due(&self, time_ms: u64) -> Option<(TimerId, Topic)> {
        self.timers.first().filter(|(id, _)| id.0 <= time_ms).cloned()
    }

    pub fn fire(&mut self, host: &mut dyn Host, topic: &Topic) -> Result<(), GameError> {
        self.with(host, topic, |it, host| it.fire(host))
    }

    /// Takes an item that the player's `own` replica has had. Returns the snapshot of its position, if one is due.
    pub fn apply(
        &mut self,
        host: &mut dyn Host,
        own: &mut Replica,
        time_ms: u64,
        delivery: &Delivery,
    ) -> Result<Option<Bytes>, GameError> {
        match delivery {
            Delivery::Event(event) => {
                self.clock.pass(event.position, time_ms, event.payload.len());
                if let Some(topic) =
                    event.topic.as_ref().filter(|it| self.replicas.contains_key(it))
                {
                    self.with(host, topic, |it, host| it.event(host, time_ms, event))?;
                }
            }
            Delivery::Presence(it) => self.clock.pass(it.position, time_ms, 0),
            Delivery::Time(_) | Delivery::Gap(_) => return Ok(None),
        }
        let versions =
            self.replicas.values().map(|it| it.1.record.version).chain([own.record.version]);
        let is_patched = versions.clone().all(|it| it > self.clock.version);
        if !is_patched && !self.clock.is_snapshot_due() {
            return Ok(None);
        }
        self.clock.version = versions.min().expect("it has its own");
        let mut sections = Sections { rest: self.clock.encode().into(), ..Sections::default() };
        sections.topics.extend(own.topic.clone().zip(Some(own.section(host)?)));
        for topic in self.names() {
            let section = self.with(host, &topic, |it, host| it.section(host))?;
            sections.topics.insert(topic, section);
        }
        let snapshot = sections.join();
        self.clock.count_from(&snapshot);
        Ok(Some(snapshot))
    }
}
