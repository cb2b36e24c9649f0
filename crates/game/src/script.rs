//! Playing with no network: a made-up script, or a world's stored events.

use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::histories::Recovered;
use murmuration_chain::types::{
    Event, EventId, Identity, Offer, PeerId, Position, Timestamp, Topic, World,
};
use murmuration_client::{Delivery, Item, Presence};
use murmuration_module::ModuleId;

use crate::engine::Rescue;
use crate::game::{Game, Progress, offer_of};
use crate::library::{Halt, Library, Load};
use crate::replica::{Note, Replica, Stage};
use crate::terms::Terms;
use crate::{GameError, News, Notice, Outcome, View};

/// A rule may ask for a draw whenever it gets one, and a script must still end.
const MOST_DRAWS_IN_A_ROW: usize = 100;

/// One thing that happens in a made-up world.
#[derive(Clone, Debug)]
pub enum Step {
    /// A player makes a move, which is JSON.
    Play(PeerId, Bytes),
    /// A player joins.
    Join(PeerId),
    /// A player leaves.
    Leave(PeerId),
    /// A player commits to a value in the open showdown of this name, and will reveal it.
    Commit(PeerId, String, Bytes),
    /// World time passes.
    Wait(Duration),
    /// The owner activates this module.
    Activate(Bytes),
}

/// How a script has ended.
#[derive(Debug)]
pub struct Played {
    /// The last state.
    pub view: View,
    /// What became of each move.
    pub outcomes: Vec<Outcome>,
    /// All that a screen would have been told of moves, joins and rules.
    pub news: Vec<News>,
    /// A hash of every state on the way and of which moves were taken. Pin it in a test, to notice when the rules change.
    pub digest: String,
}

/// Gives a module's file, if it is at hand.
type Modules = Box<dyn FnMut(ModuleId) -> Option<Bytes>>;

/// Plays a world's stored events through its rules, from its beginning or from a snapshot.
pub struct Replay {
    world: World,
    recoveries: Vec<Recovered>,
    modules: Modules,
    library: Library,
    topic: Option<Topic>,
    game: Option<Game>,
    time: Duration,
    notes: Vec<Note>,
    /// The activations ahead that take effect before their own positions, and the serial number of the last of any kind.
    rescues: (Vec<Rescue>, u64),
    /// It has this only while the game is just as a position has left it.
    pub(crate) is_snapshot_due: Option<bool>,
}

/// A whole game just after a position, to compare with a peer's snapshot.
pub struct Passed(Game);

impl Passed {
    /// The last position that it includes.
    pub fn position(&self) -> Position {
        self.0.clock.position
    }

    /// Its snapshot, and that one's name unless it is too large. This takes as long as the state is large.
    pub fn snapshot(&self) -> (Bytes, Option<Offer>) {
        let bytes = self.0.encode();
        let offer = offer_of(self.position(), &bytes);
        (bytes, offer)
    }
}

/// What a replay has done with an item.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Advance {
    /// A timer or a rescue came first, so it must be given the item again.
    Fired,
    Applied,
}

impl Replay {
    /// It gives the news of `topic`, or else of all.
    pub fn new(load: Load, world: &World, topic: Option<Topic>, modules: Modules) -> Self {
        let (world, library) = (world.clone(), Library::new(load));
        Self {
            world,
            recoveries: Vec::new(),
            modules,
            library,
            topic,
            game: None,
            time: Duration::ZERO,
            notes: Vec::new(),
            rescues: Default::default(),
            is_snapshot_due: None,
        }
    }

    /// Goes on from a snapshot.
    pub fn restore(&mut self, snapshot: &Bytes) -> Result<(), GameError> {
        let other =
            || GameError::Broken("that snapshot is damaged, or no module has made it".into());
        (self.game, self.time) = (Some(Game::decode(snapshot).ok_or_else(other)?), Duration::ZERO);
        Ok(())
    }

    /// Takes the recoveries that the peer has named since an item was read, before that is applied.
    pub fn follow(&mut self, recoveries: Vec<Recovered>) -> Result<(), GameError> {
        let until_ms = crate::recoveries::agree_until(&self.recoveries, &recoveries);
        if until_ms.zip(self.game.as_ref()).is_some_and(|(ms, game)| game.time_ms > ms) {
            return Err(GameError::NewsLost("the owner's recovery has given up what was replayed"));
        }
        self.recoveries = recoveries;
        Ok(())
    }

    /// Looks at an item before any is applied. A replay that will pass the base of a rescue must foresee every item up to that rescue.
    pub fn foresee(&mut self, item: &Item) {
        let (rescues, serial) = &mut self.rescues;
        let last = self.game.iter().map(Game::activation).fold(*serial, u64::max);
        let Delivery::Event(event) = &item.delivery else { return };
        let Some(terms) = Terms::in_event(&self.world, (&event.payload, item.place.history), last)
        else {
            return;
        };
        *serial = terms.serial;
        Rescue::of(terms, event.position).into_iter().for_each(|it| it.join(rescues));
    }

    /// Where the earliest rescue that it has foreseen takes effect. It cannot go on from a later snapshot.
    pub fn first_rescue(&self) -> Option<Position> {
        self.rescues.0.first().map(|it| it.base.position)
    }

    fn with<T>(
        &mut self,
        mut work: impl FnMut(&mut Option<Game>, &mut Stage) -> Result<T, Halt>,
    ) -> Result<T, GameError> {
        loop {
            let Self { world, recoveries, library, topic, notes, game, .. } = self;
            match work(
                game,
                &mut Stage { world, recoveries, topic: topic.as_ref(), library, notes },
            ) {
                Ok(done) => return Ok(done),
                Err(Halt::Stuck(words)) => return Err(GameError::Broken(words)),
                Err(Halt::Needs(id)) => {
                    let file = (self.modules)(id).filter(|it| ModuleId::of(it) == id);
                    self.library.add(&file.ok_or_else(|| {
                        GameError::Broken(format!("the module {id} is not at hand"))
                    })?);
                }
            }
        }
    }

    fn begin(&mut self, module: ModuleId) -> Result<(), GameError> {
        let begun = self.with(|_, stage| Game::begin(stage, module, None, None))?;
        self.game = Some(begun.map_err(GameError::Broken)?);
        Ok(())
    }

    /// Begins the world's game, unless it has one from a snapshot. Returns whether it has begun one.
    fn begin_world(&mut self) -> Result<bool, GameError> {
        if self.game.is_some() {
            return Ok(false);
        }
        let rescue = self.rescues.0.first().filter(|it| it.base.position == Position(0)).copied();
        let founding = self.world.module().map(ModuleId);
        let none = || {
            GameError::Broken("this world began with no module, so it can be replayed only from a snapshot that a module has made".into())
        };
        let rescued = rescue
            .map(|it| self.with(|_, stage| Game::begin(stage, it.terms.module(), None, None)));
        match rescued.transpose()? {
            Some(Ok(game)) => self.game = Some(game),
            // A rescue that fails to start changes nothing.
            _ => self.begin(founding.ok_or_else(none)?)?,
        }
        rescue
            .zip(self.game.as_mut())
            .into_iter()
            .for_each(|(it, game)| it.note_beginning(game, &self.world));
        Ok(true)
    }

    /// The same, and it takes the rules' first topic if it was given none.
    pub(crate) fn open(&mut self) -> Result<bool, GameError> {
        let has_begun = self.begin_world()?;
        let module = self.game.as_ref().expect("it has begun").replicas[0].module();
        let rescue =
            self.rescues.0.first().filter(|it| it.base.position == self.position()).copied();
        let has_chosen = match (self.choose_topic(module), rescue) {
            // The snapshot's own module may be the one that nobody has.
            (Err(GameError::Broken(_)), Some(it)) => self.choose_topic(it.terms.module())?,
            (chosen, _) => chosen?,
        };
        if has_begun && has_chosen {
            // It has told the news of every topic.
            (self.game, self.notes) = (None, Vec::new());
            self.begin_world()?;
        }
        Ok(has_begun)
    }

    /// Refuses a topic that the rules lack. With none it takes their first, and returns whether there is one.
    fn choose_topic(&mut self, module: ModuleId) -> Result<bool, GameError> {
        let topics = self
            .with(|_, stage| Ok(stage.library.get(module)?.module().manifest().topics.clone()))?;
        match &self.topic {
            None => {
                self.topic = topics.first().and_then(|it| it.parse().ok());
                Ok(self.topic.is_some())
            }
            Some(it) if topics.contains(&it.to_string()) => Ok(false),
            Some(it) => Err(GameError::BadRequest(format!(
                "{:?} is not among this game's `topics`",
                it.to_string()
            ))),
        }
    }

    /// The replica of its topic, once it is open.
    pub(crate) fn own(&self) -> &Replica {
        self.game
            .as_ref()
            .and_then(|it| it.replica(self.topic.as_ref()))
            .expect("its topic was checked")
    }

    pub(crate) fn position(&self) -> Position {
        self.game.as_ref().map_or(Position(0), |it| it.clock.position)
    }

    pub(crate) fn passed(&self) -> Option<Passed> {
        let game = self.game.as_ref().filter(|it| it.clock.position >= it.clock.rescued_at);
        self.is_snapshot_due.and(game).cloned().map(Passed)
    }

    /// Fires one timer, or takes a rescue that is due, or else applies the item.
    pub(crate) fn advance(&mut self, item: &Item) -> Result<Advance, GameError> {
        self.time = item.time;
        let game = self.game.as_ref().expect("it has begun");
        let rescue = self.rescues.0.iter().find(|it| it.terms.serial > game.activation());
        let due = rescue
            .filter(|it| game.has_reached((it.base.position, Some(it.base.time_ms)), Some(item)))
            .copied();
        let (position, mut is_due) = (game.clock.position, None);
        let advance = self.with(|game, stage| {
            let game = game.as_mut().expect("it has begun");
            Ok(match due {
                Some(it) if game.fire(stage, it.base.time_ms)? => Some(Advance::Fired),
                Some(it) => it.apply(game, stage).map(|()| Some(Advance::Fired))?,
                None => match game.step(stage, item)? {
                    Progress::Fired => Some(Advance::Fired),
                    Progress::Applied { is_snapshot_due } => {
                        is_due = (game.clock.position > position).then_some(is_snapshot_due);
                        Some(Advance::Applied)
                    }
                    Progress::Rescue(_) => None,
                },
            })
        })?;
        self.is_snapshot_due = is_due;
        advance.ok_or_else(|| GameError::Broken(format!("the owner's rescue at position {} has replaced earlier outcomes, so replay those again", item.place.position)))
    }

    fn step(&mut self, item: &Item) -> Result<(), GameError> {
        while self.advance(item)? != Advance::Applied {}
        Ok(())
    }

    /// Takes the stream's next item, which is no lost gap, and returns the news of it and of the timers before it.
    pub fn apply(&mut self, item: &Item) -> Result<Vec<Notice>, GameError> {
        self.begin_world()?;
        self.step(item)?;
        Ok(self.take_news().collect())
    }

    pub(crate) fn take_news(&mut self) -> impl Iterator<Item = Notice> {
        self.notes.drain(..).filter_map(|it| {
            if let Note::News(news, cursor) = it { Some(Notice { news, cursor }) } else { None }
        })
    }

    /// The snapshot of the last item, if that had a position.
    pub fn snapshot(&self) -> Option<Bytes> {
        self.game.as_ref().map(Game::encode)
    }

    /// The state as far as it has got.
    pub fn view(&mut self) -> View {
        let Some(game) = &self.game else { return View::default() };
        let replica = game.replica(self.topic.as_ref()).or(game.replicas.first()).cloned();
        let module = replica
            .as_ref()
            .and_then(|it| Some(self.library.get(it.module()).ok()?.module().clone()));
        View {
            is_level: true,
            before_timers: game.before_timers(self.topic.as_ref()),
            replica,
            module,
            position: game.clock.position,
            rescued_at: game.clock.rescued_at,
            time: self.time.max(Duration::from_millis(game.time_ms)),
        }
    }
}

/// Plays a script on a module. Each step has the allowances of an idle world. It fails if the start or a migration does.
pub fn run_script(
    load: Load,
    module: &[u8],
    topic: Option<Topic>,
    steps: &[Step],
) -> Result<Played, GameError> {
    let owner = Identity::from_secret([7; 32]);
    let mut replay = Replay::new(load, &World::new(owner.id()), topic, Box::new(|_| None));
    let id = replay.library.add(module);
    replay.choose_topic(id)?;
    replay.begin(id)?;
    let (mut run, mut digest) =
        (Run { replay, owner, openings: Vec::new() }, blake3::Hasher::new());
    let (mut outcomes, mut news) = (Vec::new(), Vec::new());
    for step in [None].into_iter().chain(steps.iter().map(Some)) {
        match step {
            Some(step) => run.take(step)?,
            None => run.draw()?,
        }
        for notice in run.replay.take_news() {
            if let News::Move { outcome, .. } = &notice.news {
                digest.update(&[u8::from(*outcome == Outcome::Taken)]);
                outcomes.push(outcome.clone());
            }
            news.push(notice.news);
        }
        digest.update(&run.replay.view().state().root());
    }
    Ok(Played { view: run.replay.view(), outcomes, news, digest: digest.finalize().to_string() })
}

struct Run {
    replay: Replay,
    owner: Identity,
    /// The keys that players will reveal, and when.
    openings: Vec<(Duration, PeerId, Bytes)>,
}

impl Run {
    fn deliver(
        &mut self,
        time: Duration,
        delivery: impl FnOnce(Position, Option<Topic>) -> Delivery,
    ) -> Result<(), GameError> {
        let game = self.replay.game.as_mut().expect("it has begun");
        game.replicas.iter_mut().for_each(|it| std::sync::Arc::make_mut(it).head.pools.fill());
        let position = game.clock.position + 1;
        let delivery = delivery(position, self.replay.topic.clone());
        let item = Item { delivery, time, place: position.into() };
        while self.replay.advance(&item)? != Advance::Applied {
            self.draw()?;
        }
        self.draw()
    }

    /// Draws take no time here, and are the same in every run.
    fn draw(&mut self) -> Result<(), GameError> {
        for _ in 0..MOST_DRAWS_IN_A_ROW {
            if !self
                .replay
                .with(|game, stage| game.as_mut().expect("it has begun").pretend_to_draw(stage))?
            {
                break;
            }
        }
        Ok(())
    }

    fn publish(
        &mut self,
        time: Duration,
        broadcaster: PeerId,
        payload: Bytes,
    ) -> Result<(), GameError> {
        let id = EventId { timestamp: Timestamp(0), broadcaster, sequence: 0 };
        self.deliver(time, |position, topic| {
            Delivery::Event(Event { position, id, topic, payload })
        })
    }

    /// Lets time pass. Each key is revealed as soon as its showdown takes no more commitments.
    fn wait(&mut self, until: Duration) -> Result<(), GameError> {
        self.openings.sort_by_key(|it| it.0);
        for (time, player, key) in Vec::from_iter(self.openings.extract_if(.., |it| it.0 <= until))
        {
            self.publish(time, player, key)?;
        }
        self.deliver(until, |_, _| Delivery::Time(until))
    }

    fn take(&mut self, step: &Step) -> Result<(), GameError> {
        let (now, timestamp) = (self.replay.time, Timestamp(0));
        match step {
            Step::Play(player, json) => self.publish(now, *player, json.clone()),
            Step::Join(peer) | Step::Leave(peer) => {
                let (peer, joined) = (*peer, matches!(step, Step::Join(_)));
                self.deliver(now, |position, _| {
                    Delivery::Presence(Presence { position, timestamp, peer, joined })
                })
            }
            Step::Commit(player, name, value) => {
                let record = |run: &mut Self| {
                    run.replay.view().replica.expect("it has begun").record.clone()
                };
                let bids = record(self).showdown_named(name, now)?;
                bids.terms.check(Some(value)).map_err(GameError::bad_request)?;
                let commitment = bids
                    .tally(&record(self), *player)
                    .commitment(*player, &player.0, [0; 16], value);
                self.publish(now, *player, commitment)?;
                let key = bids.tally(&record(self), *player).opening(*player, &player.0);
                self.openings.extend(key.map(|it| (bids.terms.commit_by, *player, it)));
                Ok(())
            }
            Step::Wait(time) => self.wait(now.saturating_add(*time)),
            Step::Activate(module) => {
                let serial = self.replay.game.as_ref().map_or(0, Game::activation) + 1;
                let terms = Terms { serial, module: self.replay.library.add(module).0, base: None };
                self.publish(now, self.owner.id(), terms.sign(&self.replay.world, &self.owner))?;
                let refusal = self.replay.notes.iter().find_map(|it| match it {
                    Note::Activated(_, Outcome::Illegal(why)) => {
                        Some(GameError::Broken(why.clone()))
                    }
                    _ => None,
                });
                refusal.map_or(Ok(()), Err)
            }
        }
    }
}
