//! A world's whole game: a replica for each of its topics, or else one. It decides when a snapshot is due.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use murmuration_chain::topics::Sections;
use murmuration_chain::types::{self, MEMBERS_PREFIX, Offer, Position, Snapshot, Topic};
use murmuration_client::{Delivery, Item};
use murmuration_module::{Manifest, ModuleId, State, Store};

use crate::envelope::pack;
use crate::library::Halt;
use crate::record::Record;
use crate::replaying::Era;
use crate::replica::{Head, Note, Replica, Stage};
use crate::share::MAX_TOPICS;
use crate::snapshot::{Clock, sections_of};
use crate::terms::Terms;
use crate::timers::TimerId;
use crate::{inherit, millis};

const PREFIX: &[u8] = b"murmuration rules 1\n";
/// A busy world takes its snapshots at multiples of this position.
pub const SNAPSHOT_STEP: u64 = 500;
/// The log between two snapshots takes as much as the state, up to the first of these, or else this part of it. A game
/// replays 2 MiB of small moves in about a second, and writes at most 16 times as much as its log (journal 5600).
const SNAPSHOT_LOG: (u64, u64) = (2 << 20, 16);
/// A slow world takes one after this long, for each MiB of that.
const SNAPSHOT_MS_PER_MIB: u64 = 60_000;
/// A game that has to catch up from this far before the world's newest snapshot loads that, unless it has a cursor.
pub(crate) const FAR_BEHIND: u64 = 50_000;
/// About what the log takes for an event besides its payload.
const EVENT_BYTES: u64 = 64;

/// A clone shares all its replicas.
#[derive(Clone)]
pub(crate) struct Game {
    /// In the order of their topics.
    pub replicas: Vec<Arc<Replica>>,
    pub clock: Clock,
    /// The time of the last position or timer.
    pub time_ms: u64,
    /// Each replica's next timer, and those in order with the replicas' places.
    next_timers: Vec<Option<TimerId>>,
    timers: BTreeSet<(TimerId, usize)>,
    last_snapshot: LastSnapshot,
    /// The replicas in which timers have fired since the last position, as that left them.
    before_timers: BTreeMap<usize, Arc<Replica>>,
}

#[derive(Clone, Copy, Default)]
struct LastSnapshot {
    time_ms: u64,
    bytes: u64,
    log_bytes_since: u64,
}

/// What a game has done with an item.
pub(crate) enum Progress {
    /// It has fired a timer that comes first, and must be given the item again.
    Fired,
    Applied {
        is_snapshot_due: bool,
    },
    /// Nothing, since this is an activation that takes effect at an earlier position.
    Rescue(Terms),
}

/// The topics that a manifest lists, in order, or `None` alone.
pub(crate) fn topics_of(manifest: &Manifest) -> Result<Vec<Option<Topic>>, String> {
    let parse =
        |it: &String| it.parse().map(Some).map_err(|why| format!("the topic {it:?}: {why}"));
    let topics: BTreeSet<_> = manifest.topics.iter().map(parse).collect::<Result<_, _>>()?;
    if topics.len() as u64 > MAX_TOPICS || topics.len() < manifest.topics.len() {
        return Err(format!("a game has at most {MAX_TOPICS} topics, and each once"));
    }
    Ok(if topics.is_empty() { vec![None] } else { topics.into_iter().collect() })
}

/// The name under which a snapshot is sealed, unless it is too large.
pub(crate) fn offer_of(position: Position, bytes: &Bytes) -> Option<Offer> {
    types::Manifest::of(&Snapshot { position, bytes: bytes.clone() }).map(|it| it.offer())
}

/// Whether a game with a module has made this snapshot.
pub fn is_snapshot(bytes: &Bytes) -> bool {
    Game::has_made(bytes)
}

/// What a snapshot holds.
pub struct Contents {
    /// The last position that it includes.
    pub position: Position,
    /// Each topic's state, or else the one, with the hash of that and of all else that peers agree on.
    pub states: Vec<(Option<Topic>, State, [u8; 32])>,
}

impl Contents {
    /// There are none unless a game with a module has made the snapshot.
    pub fn of(snapshot: &Bytes) -> Option<Self> {
        let Game { replicas, clock, .. } = Game::decode(snapshot)?;
        let states = replicas.iter().map(|it| (it.topic.clone(), it.state.clone(), it.hash()));
        Some(Self { position: clock.position, states: states.collect() })
    }
}

impl Stage<'_> {
    /// Works on a replica. Unless it is the player's, its notes are dropped, but for what came of an activation.
    fn on<T>(
        &mut self,
        replica: &mut Arc<Replica>,
        work: impl FnOnce(&mut Replica, &mut Self) -> T,
    ) -> T {
        let (replica, before) = (Arc::make_mut(replica), self.notes.len());
        let result = work(replica, self);
        if self.topic.is_some() && replica.topic.as_ref() != self.topic {
            self.notes.extract_if(before.., |it| !matches!(it, Note::Activated(..))).for_each(drop);
        }
        result
    }
}

impl Game {
    fn new(replicas: Vec<Arc<Replica>>, clock: Clock) -> Self {
        let (last_snapshot, timers, before_timers) = Default::default();
        let next_timers = vec![None; replicas.len()];
        let mut game = Self {
            replicas,
            clock,
            time_ms: clock.time_ms,
            next_timers,
            timers,
            last_snapshot,
            before_timers,
        };
        (0..game.replicas.len()).for_each(|it| game.note_timers(it));
        game.note_snapshot();
        game
    }

    /// The game at the world's beginning or, from a snapshot of `native` rules, at that. With `only`, it has no other
    /// topic. The inner error is one that every machine finds.
    pub fn begin(
        stage: &mut Stage,
        module: ModuleId,
        native: Option<&Bytes>,
        only: Option<&Topic>,
    ) -> Result<Result<Self, String>, Halt> {
        let manifest = stage.library.judge(module)?.map(|it| it.module().manifest().clone());
        let first = manifest.and_then(|manifest| {
            let topics = topics_of(&manifest)?
                .into_iter()
                .filter(|it| only.is_none() || it.as_ref() == only);
            let blank = topics.map(|it| Replica::new(it, module, &manifest));
            match native {
                Some(snapshot) => inherit::read(snapshot, blank.collect(), &manifest),
                None => Ok((Clock::default(), blank.map(|it| (it, None)).collect())),
            }
        });
        let (clock, first) = match first {
            Ok(first) => first,
            Err(why) => return Ok(Err(why)),
        };
        let (mut replicas, before) = (Vec::new(), stage.notes.len());
        for (replica, bytes) in first {
            let mut replica = Arc::new(replica);
            let begun = stage.on(&mut replica, |it, stage| match native {
                Some(_) => it.migrate(stage, module, &crate::State::default(), bytes.as_ref()),
                None => it.start(stage),
            });
            if !matches!(begun, Ok(Ok(()))) {
                stage.notes.truncate(before);
            }
            if let Err(why) = begun? {
                return Ok(Err(why));
            }
            replicas.push(replica);
        }
        Ok(Ok(Self::new(replicas, clock)))
    }

    pub fn replica(&self, topic: Option<&Topic>) -> Option<&Arc<Replica>> {
        self.place_of(topic).map(|it| &self.replicas[it])
    }

    /// A replica as the last position left it, if timers have fired in it since.
    pub fn before_timers(&self, topic: Option<&Topic>) -> Option<Arc<Replica>> {
        self.before_timers.get(&self.place_of(topic)?).cloned()
    }

    /// A game with no topics takes every event.
    pub fn place_of(&self, topic: Option<&Topic>) -> Option<usize> {
        let found = self.replicas.binary_search_by_key(&topic, |it| it.topic.as_ref()).ok();
        found.or(self.replicas.first()?.topic.is_none().then_some(0))
    }

    /// The serial number of the last activation in any topic.
    pub fn activation(&self) -> u64 {
        self.replicas.iter().map(|it| it.head.activation).max().unwrap_or_default()
    }

    /// Has every topic take an activation now.
    pub fn activate(&mut self, stage: &mut Stage, terms: Terms) -> Result<(), Halt> {
        _ = stage.library.judge(terms.module())?;
        let time_ms = self.clock.time_ms;
        self.before_timers.clear();
        for place in 0..self.replicas.len() {
            stage.on(&mut self.replicas[place], |it, stage| {
                it.enter_history(
                    stage,
                    time_ms,
                    terms.base.map_or(it.head.position, |it| it.position),
                );
                it.head.time_ms = time_ms;
                let (module, abi) = (it.module(), it.record.abi());
                it.activate(stage, terms)?;
                if terms.base.is_some() && it.module() != module {
                    it.begin_replay(
                        terms.serial,
                        if abi >= 2 { Era::Marked } else { Era::Unmarked },
                    );
                }
                Ok::<_, Halt>(())
            })?;
            self.note_timers(place);
        }
        Ok(())
    }

    /// Notes an activation whose event is at a later position, whatever has come of it.
    pub fn note_rescue(&mut self, serial: u64, position: Position) {
        self.replicas.iter_mut().for_each(|it| Arc::make_mut(it).head.activation = serial);
        self.clock.rescued_at = position;
    }

    /// Whether it has had all events up to a position at this time, given the item that comes `next`. A game of one
    /// topic may never be shown that position.
    pub fn has_reached(
        &self,
        (position, time_ms): (Position, Option<u64>),
        next: Option<&Item>,
    ) -> bool {
        let is_later = |it: &Item| {
            it.place.position > position || time_ms.is_some_and(|at| millis(it.time) > at)
        };
        self.clock.position >= position || next.is_some_and(is_later)
    }

    /// Fires the next timer, if that comes before whatever happens at `time_ms`.
    pub fn fire(&mut self, stage: &mut Stage, time_ms: u64) -> Result<bool, Halt> {
        let Some(&(id, place)) = self.timers.first().filter(|it| it.0.0 <= time_ms) else {
            return Ok(false);
        };
        stage.library.get(self.replicas[place].module())?;
        self.time_ms = self.time_ms.max(id.0);
        self.before_timers.entry(place).or_insert_with(|| self.replicas[place].clone());
        stage.on(&mut self.replicas[place], |it, stage| {
            it.enter_history(stage, id.0, it.head.position);
            it.fire(stage, id)
        })?;
        self.note_timers(place);
        Ok(true)
    }

    /// Grants the wishes of a script, which has no dealers. Returns whether there were any.
    pub fn pretend_to_draw(&mut self, stage: &mut Stage) -> Result<bool, Halt> {
        let mut has_drawn = false;
        for place in 0..self.replicas.len() {
            has_drawn |= stage.on(&mut self.replicas[place], Replica::pretend_to_draw)?;
            self.note_timers(place);
        }
        Ok(has_drawn)
    }

    /// Call this when a replica's timers may have changed.
    fn note_timers(&mut self, place: usize) {
        let next = self.replicas[place].record.next_timer();
        let last = std::mem::replace(&mut self.next_timers[place], next);
        last.into_iter().for_each(|it| _ = self.timers.remove(&(it, place)));
        self.timers.extend(next.zip(Some(place)));
    }

    /// Fires one timer, or else applies the item.
    pub fn step(&mut self, stage: &mut Stage, item: &Item) -> Result<Progress, Halt> {
        let time_ms = millis(item.time);
        if self.fire(stage, time_ms)? {
            return Ok(Progress::Fired);
        }
        let (position, timestamp, topic, payload) = match &item.delivery {
            Delivery::Event(it) => (it.position, it.id.timestamp, it.topic.as_ref(), &it.payload),
            Delivery::Presence(it) => (it.position, it.timestamp, None, &Bytes::new()),
            _ => return Ok(Progress::Applied { is_snapshot_due: false }),
        };
        let mut is_patched = false;
        if let Some(place) = self.place_of(topic) {
            let terms = Terms::in_event(
                stage.world,
                (payload, item.place.history),
                self.replicas[place].head.activation,
            );
            if let Some(terms) =
                terms.filter(|it| it.base.is_some() && it.serial > self.activation())
            {
                return Ok(Progress::Rescue(terms));
            }
            let (replica, terms) =
                (&mut self.replicas[place], terms.filter(|it| it.base.is_none()));
            stage.library.get(replica.module())?;
            terms.map(|it| stage.library.judge(it.module())).transpose()?;
            let (timers_set, is_dealers) =
                (replica.head.timers_set, payload.starts_with(MEMBERS_PREFIX));
            stage.on(replica, |it, stage| {
                it.enter_history(stage, time_ms, position);
                it.pass(position, time_ms, item.place.history);
                match (&item.delivery, terms) {
                    (_, Some(terms)) => {
                        it.end_replay(stage.world, payload);
                        it.activate(stage, terms)?
                    }
                    (Delivery::Event(event), _) if is_dealers => it.dealers_event(stage, event)?,
                    (Delivery::Event(event), _) => it.event(stage, event)?,
                    (Delivery::Presence(presence), _) => {
                        it.presence(stage, presence.peer, presence.joined)?
                    }
                    _ => unreachable!("no other item has a position"),
                }
                if it.head.timers_set != timers_set {
                    it.deal_in_round(stage.world, timestamp);
                }
                Ok::<_, Halt>(())
            })?;
            // A share can put a wish in the backlog.
            if is_dealers || replica.head.timers_set != timers_set {
                self.note_timers(place);
            }
            is_patched = terms.is_some_and(|terms| {
                self.replicas.iter().all(|it| it.head.activation == terms.serial)
            });
        }
        (self.clock.position, self.clock.time_ms, self.time_ms) = (position, time_ms, time_ms);
        self.before_timers.clear();
        self.last_snapshot.log_bytes_since += EVENT_BYTES + payload.len() as u64;
        // With a snapshot of the new version, newcomers need the old module no more.
        let is_snapshot_due = position == self.clock.rescued_at
            || (position > self.clock.rescued_at && (is_patched || self.is_snapshot_due()));
        if is_snapshot_due {
            self.note_snapshot();
        }
        Ok(Progress::Applied { is_snapshot_due })
    }

    /// A snapshot is due once the log has grown in proportion to the last one. So snapshots cost each move
    /// about the same, however large the state is.
    fn is_snapshot_due(&self) -> bool {
        let LastSnapshot { time_ms, bytes, log_bytes_since } = self.last_snapshot;
        let bytes = bytes.min(SNAPSHOT_LOG.0).max(bytes / SNAPSHOT_LOG.1);
        (self.clock.position.0.is_multiple_of(SNAPSHOT_STEP) && log_bytes_since >= bytes)
            || self.clock.time_ms.saturating_sub(time_ms)
                >= SNAPSHOT_MS_PER_MIB * (bytes >> 20).max(1)
    }

    fn note_snapshot(&mut self) {
        let bytes: u64 =
            self.replicas.iter().map(|it| it.record.0.bytes() + it.state.store().bytes()).sum();
        // Rounded up, so that a game that has drifted a little still takes its snapshots where the others do.
        let bytes = bytes.next_power_of_two();
        self.last_snapshot =
            LastSnapshot { time_ms: self.clock.time_ms, bytes, log_bytes_since: 0 };
    }

    /// Its snapshot. This takes as long as the state is large, so a member does it on another thread.
    pub fn encode(&self) -> Bytes {
        let section = |it: &Replica| {
            let (record, state) = (it.record.0.encode(), it.state.encode());
            Bytes::from(
                [PREFIX, &pack(&(self.clock, &it.head, record.len())), &record, &state].concat(),
            )
        };
        match &self.replicas[..] {
            [only] if only.topic.is_none() => section(only),
            all => {
                let topics = all.iter().filter_map(|it| Some((it.topic.clone()?, section(it))));
                Sections { topics: topics.collect(), rest: Bytes::new() }.join()
            }
        }
    }

    /// Whether a game with a module has made this snapshot, and not one with native rules or another program.
    pub fn has_made(snapshot: &Bytes) -> bool {
        sections_of(snapshot).iter().all(|it| it.1.starts_with(PREFIX))
    }

    pub fn decode(snapshot: &Bytes) -> Option<Self> {
        let (mut clock, mut replicas) = (Clock::default(), Vec::new());
        for (topic, section) in sections_of(snapshot) {
            let (head, length, rest): (Head, usize, _);
            ((clock, head, length), rest) =
                postcard::take_from_bytes(section.strip_prefix(PREFIX)?).ok()?;
            let (record, state) = rest.split_at_checked(length)?;
            let (record, state) = (Record(Store::decode(record).ok()?), State::decode(state).ok()?);
            head.pools.is_sound().then_some(())?;
            replicas.push(Arc::new(Replica { topic, head, record, state }));
        }
        Some(Self::new(replicas, clock))
    }
}
