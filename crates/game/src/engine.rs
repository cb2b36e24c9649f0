//! Keeps a game in step with a peer. The game's own thread drives it, and it never blocks on the network.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use futures_timer::Delay;
use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt};
use murmuration::{
    Bookmark, Bytes, Cause, Delivery, Desync, Gap, GivenUp, Node, OwnerKey, Pending, Phase,
    Position, Stopped, Subscription, Topic,
};

use crate::context::millis;
use crate::envelope::Body;
use crate::host::{Call, Host};
use crate::news::GOING_BACK;
use crate::outbox::Outbox;
use crate::player::{Player, Secrets};
use crate::record::TimerId;
use crate::replica::{first_version, migration_failed};
use crate::restore::{self, Found, Restarts, Saver};
use crate::sender::{Sender, pass_on_bans};
use crate::signal::Signal;
use crate::tentative::Guesses;
use crate::topics::OtherTopics;
use crate::{GameError, MoveId, News, Wait};

/// A game that is behind works for this long at a time: half a frame at 60 Hz.
pub(crate) const SLICE: Duration = Duration::from_millis(8);

/// How often a game looks at its peer's status, in world time.
const REVIEW_EVERY: Duration = Duration::from_millis(500);

type Progress = Poll<Result<(), GameError>>;

pub(crate) struct Engine {
    pub node: Node,
    pub player: Player,
    pub signal: Arc<Signal>,
    /// It sets this before it stops its peer for a repair. Whoever passes on the new peer clears it.
    pub is_repairing: tokio::sync::watch::Sender<bool>,
    pub restarts: Arc<Restarts>,
    waker: Waker,
    source: Source,
    saver: Saver,
    others: Guesses,
    topics: OtherTopics,
    states: BoxStream<'static, (Phase, Cause)>,
    /// While the peer is live, the position at which the game has caught up.
    goal: Option<Position>,
    /// Why it is fetching a snapshot, if it is.
    fetching: Option<(Wait, String)>,
    /// There is one only while the game is ready.
    sender: Option<Sender>,
    /// Whether the outbox is known to be of this world.
    has_entered: bool,
    pub ended: Option<GameError>,
}

enum Source {
    Restoring(BoxFuture<'static, Result<Found, GameError>>),
    Stream(Box<Reading>),
}

struct Reading {
    stream: Subscription,
    /// The stream's last item, while the timers before it fire.
    held: Option<Delivery>,
    desynced: Pending<Result<Desync, Stopped>>,
    /// The peer's word on a desync counts only once the game's snapshot at this position has been stored.
    disputed: Option<Position>,
    /// The events before the snapshot, while the showdowns that it has no tallies of are counted again.
    earlier: Option<Subscription>,
    /// Whether some of those were lost.
    lacks_tallies: bool,
    /// The showdowns in which the peer reveals the player's bid by itself, even if the game is busy.
    followed: BTreeSet<TimerId>,
    review_at: Duration,
    /// Sealed snapshots up to here need no review.
    compared: Position,
}

fn states_of(node: &Node) -> BoxStream<'static, (Phase, Cause)> {
    stream::unfold(node.states(), |mut it| async { Some((it.next().await?, it)) }).fuse().boxed()
}

impl Engine {
    /// A game with `topics` is played in one of them.
    pub fn new(node: Node, topic: Option<Topic>, topics: Vec<Topic>) -> Result<Self, GameError> {
        let signal = Arc::<Signal>::default();
        let (folder, me) = (&node.options().data_dir, (node.id(), node.certificate()));
        let mut outbox = Outbox::open(folder, node.id(), topic.as_ref())?;
        outbox.enter(&node.world_name(), folder)?;
        let mut secrets = Secrets { lasting: node.commitment_secret(), random: [0; 32] };
        getrandom::fill(&mut secrets.random).expect("the operating system provides random bytes");
        Ok(Self {
            topics: OtherTopics::new(node.world(), topics, &topic),
            player: Player::new((node.world(), topic), me, secrets, outbox),
            source: Source::Restoring(restore::newest(node.clone()).boxed()),
            saver: Saver::default(),
            others: Guesses::default(),
            states: states_of(&node),
            goal: None,
            fetching: None,
            sender: None,
            has_entered: false,
            ended: None,
            is_repairing: Default::default(),
            restarts: Arc::default(),
            waker: signal.clone().into(),
            signal,
            node,
        })
    }

    pub fn position(&self) -> Position {
        self.player.position()
    }

    pub fn version(&self) -> u32 {
        self.player.replica.record.version
    }

    /// The world's time, as far as the state has got.
    pub fn time(&self) -> Duration {
        let applied = Duration::from_millis(self.player.replica.record.time_ms);
        match &self.source {
            Source::Stream(it) if it.held.is_none() => applied.max(it.stream.time()),
            _ => applied,
        }
    }

    pub fn is_ready(&self) -> bool {
        self.sender.is_some()
    }

    pub fn unsettled(&self) -> usize {
        self.player.outbox.moves.len()
    }

    pub fn show_tentative(&mut self, is_wanted: bool) {
        let replica = &mut self.player.replica;
        self.others.want(is_wanted && replica.topic.is_none(), &mut replica.news);
        self.player.prediction.expire();
        self.waker.wake_by_ref();
    }

    pub fn play(&mut self, json: Bytes) -> Result<MoveId, GameError> {
        self.post(|player| player.play(json))
    }

    /// Tries the migration on a copy first, since one that fails would stop every game.
    pub fn activate(&mut self, host: &mut dyn Host, owner: &OwnerKey) -> Result<MoveId, GameError> {
        if owner.identity().id() != self.node.world().owner {
            return Err(GameError::bad_request("that is not the key of this world's owner"));
        } else if !self.is_ready() {
            return Err(GameError::bad_request("wait until the game is ready, and then activate"));
        }
        let newest = *host.versions().end();
        self.player.prediction.expire();
        host.rebase(self.version())?;
        for version in self.version() + 1..=newest {
            if let Some(why) =
                host.guess(&mut self.player.replica.occasion(None), &Call::Migrate)?
            {
                return Err(migration_failed(version, &why));
            }
        }
        let body = Body::activation(self.node.world(), &owner.identity(), newest);
        self.post(|player| player.outbox.push(body))
    }

    fn post(
        &mut self,
        push: impl FnOnce(&mut Player) -> Result<MoveId, GameError>,
    ) -> Result<MoveId, GameError> {
        self.ended.clone().map_or(Ok(()), Err)?;
        let id = push(&mut self.player)?;
        if let Some(sender) = &mut self.sender {
            sender.poll(&mut Context::from_waker(&self.waker), &self.node, &mut self.player);
        }
        Ok(id)
    }

    pub fn commit(&mut self, name: &str, value: &[u8]) -> Result<(), GameError> {
        self.ended.clone().map_or(Ok(()), Err)?;
        self.player.commit(name, value, self.node.time())?;
        self.send_showdown_events();
        Ok(())
    }

    fn send_showdown_events(&mut self) {
        let time = self.time();
        let Source::Stream(reading) = &mut self.source else { return };
        for event in self.player.take_showdown_events(time) {
            self.node.insist_on(self.player.replica.topic.clone(), event);
        }
        let Player { replica, outbox, .. } = &self.player;
        reading.followed.retain(|it| replica.record.bids.contains_key(it));
        for (&id, bids) in &replica.record.bids {
            if outbox.commitments.contains_key(&bids.tally.id) && reading.followed.insert(id) {
                let events = (replica.topic.clone(), replica.start_of(id));
                drop(self.node.commit_reveal_in(events, &bids.tally.terms, None));
            }
        }
    }

    /// Brings the host's second state up to date. It returns false if the final state will do.
    pub fn predict(&mut self, host: &mut dyn Host) -> Result<bool, GameError> {
        let (time, others) = (self.time(), self.others.in_turn(&self.player.replica.record));
        self.player.predict(host, others.into_iter(), time)
    }

    /// The news of one slice of work. An error waits until the news before it has been taken.
    pub fn update(&mut self, host: &mut dyn Host) -> Result<Vec<News>, GameError> {
        let (mut all, deadline) = (Vec::new(), Instant::now() + SLICE);
        self.player.acknowledge();
        loop {
            match self.step(host, deadline) {
                Ok(Some(news)) => all.push(news),
                Ok(None) => return Ok(all),
                Err(error) if all.is_empty() => return Err(error),
                Err(_) => {
                    self.waker.wake_by_ref();
                    return Ok(all);
                }
            }
        }
    }

    /// Works until there is news. With none, the signal will tell when to call again, which is at once if
    /// the deadline has cut the work short.
    pub fn step(
        &mut self,
        host: &mut dyn Host,
        deadline: Instant,
    ) -> Result<Option<News>, GameError> {
        let waker = self.waker.clone();
        loop {
            if let Some(news) = self.player.take_news() {
                return Ok(Some(news));
            }
            self.ended.clone().map_or(Ok(()), Err)?;
            if Instant::now() > deadline {
                waker.wake_by_ref();
                return Ok(None);
            }
            // Within a tokio task, the peer's channels would seem empty once that task's budget is spent.
            let work =
                tokio::task::unconstrained(std::future::poll_fn(|cx| self.advance(cx, host)));
            let progress = pin!(work).poll(&mut Context::from_waker(&waker));
            match progress {
                Poll::Ready(Ok(())) => {}
                Poll::Ready(Err(error)) => self.recover_from(error),
                Poll::Pending => {
                    self.player.outbox.write_notes();
                    return Ok(self.player.take_news());
                }
            }
        }
    }

    fn advance(&mut self, cx: &mut Context<'_>, host: &mut dyn Host) -> Progress {
        self.follow_peer(cx)?;
        ready!(self.saver.poll(cx, &self.node, &mut self.player.replica.news))?;
        match &mut self.source {
            Source::Restoring(restoring) => {
                let found = ready!(restoring.poll_unpin(cx))?;
                self.resume(host, found)?
            }
            Source::Stream(it) if it.earlier.is_some() => ready!(self.read_earlier(cx))?,
            Source::Stream(_) => ready!(self.read(cx, host))?,
        }
        // The game may not call again for a while, and the world waits for its snapshot's hash.
        _ = self.saver.poll(cx, &self.node, &mut self.player.replica.news)?;
        if self.position() > Position(0) {
            self.enter_world()?;
            self.player.settle();
        }
        Poll::Ready(Ok(()))
    }

    /// Call this once the peer knows its world's founding.
    fn enter_world(&mut self) -> Result<(), GameError> {
        if !std::mem::replace(&mut self.has_entered, true) {
            self.player.prediction.expire();
            self.player.outbox.enter(&self.node.world_name(), &self.node.options().data_dir)?;
        }
        Ok(())
    }

    /// Learns the ledger's version, and whether the game has passed a sealed snapshot that it did not take.
    fn review(&mut self) -> Result<(), GameError> {
        let Source::Stream(reading) = &mut self.source else { return Ok(()) };
        let status = self.node.status();
        reading.review_at = reading.stream.time() + REVIEW_EVERY;
        if status.phase == Phase::Live {
            self.player.ledger_version = status.ledger_version;
        }
        if let Some(position) = status.sealed_snapshot.map(|it| it.position)
            && position > reading.compared
            && self.player.has_skipped(position)
        {
            // No state is empty. So the peer finds a desync, keeps it through a restart, and drops what followed.
            self.saver.queue.push_back((position.into(), Bytes::new()));
            (reading.compared, reading.disputed) = (position, Some(position));
        }
        let replicas = self.topics.replicas().chain([&mut self.player.replica]);
        pass_on_bans(&self.node, status.members, replicas.map(|it| &*it));
        status.sealed_snapshot.map_or(Ok(()), |it| self.saver.compare(it))
    }

    /// Sends moves, and shows the others', while the peer is live and the game has caught up with it.
    fn follow_peer(&mut self, cx: &mut Context<'_>) -> Result<(), GameError> {
        while let Poll::Ready(Some((phase, _))) = self.states.poll_next_unpin(cx) {
            let was_waiting = self.goal.is_none();
            self.goal = (phase == Phase::Live).then(|| self.node.place().position);
            match phase {
                Phase::Holding => self.wait(Wait::Holding, self.node.status().reason),
                Phase::Joining | Phase::CatchingUp => {
                    self.wait(Wait::Joining, self.node.status().reason)
                }
                Phase::Live if was_waiting && let Some((why, words)) = self.fetching.clone() => {
                    self.wait(why, words)
                }
                Phase::Diverged => {
                    let stands = self.node.status().stands_through.ok_or(Stopped::Diverged)?;
                    return Err(Stopped::from(GivenUp { stands, needs_repair: true }).into());
                }
                _ => {}
            }
        }
        let has_caught_up = self.goal.is_some_and(|goal| goal <= self.position());
        if has_caught_up && !self.is_ready() && self.is_reading_on() {
            self.review()?;
            if self.is_reading_on() {
                self.enter_world()?;
                self.player.settle();
                self.player.become_ready();
                let topic = self.player.replica.topic.clone();
                self.sender = Some(Sender::new(topic, self.topics.names()));
            }
        }
        if let Some(sender) = &mut self.sender {
            self.player.check_account()?;
            sender.poll(cx, &self.node, &mut self.player);
            self.others.poll(cx, &self.node, &mut self.player.replica);
            self.send_showdown_events();
        }
        if self
            .others
            .withdraw(self.is_ready().then(|| self.position()), &mut self.player.replica.news)
        {
            self.player.prediction.expire();
        }
        Ok(())
    }

    /// Whether it has a whole state, which is in no doubt.
    fn is_reading_on(&self) -> bool {
        matches!(&self.source, Source::Stream(it) if it.earlier.is_none() && it.disputed.is_none())
    }

    /// Counts one of the events before the snapshot.
    fn read_earlier(&mut self, cx: &mut Context<'_>) -> Progress {
        let Source::Stream(reading) = &mut self.source else {
            unreachable!("the caller has looked")
        };
        let (stream, end) =
            (reading.earlier.as_mut().expect("and at this"), self.player.position());
        let delivery = ready!(pin!(Subscription::next(stream)).poll(cx))?;
        let replicas = self.topics.replicas().chain([&mut self.player.replica]);
        match delivery {
            Delivery::Event(event) => replicas.for_each(|it| it.count(&event, stream.time())),
            Delivery::Gap(Gap::Lost { through, .. }) => {
                replicas.for_each(|it| it.lose(through));
                reading.lacks_tallies = true;
            }
            _ => {}
        }
        reading.earlier.take_if(|it| it.position() >= end);
        Poll::Ready(Ok(()))
    }

    /// Fires one timer, or else applies one item of the stream.
    fn read(&mut self, cx: &mut Context<'_>, host: &mut dyn Host) -> Progress {
        let Source::Stream(reading) = &mut self.source else {
            unreachable!("the caller has looked")
        };
        let replica = &mut self.player.replica;
        if reading.disputed.is_some_and(|it| it <= replica.passed) {
            if self.saver.storing.is_some() {
                return Poll::Pending;
            } else if let Some(desync) = self.node.status().desync {
                return self.mend(desync);
            }
            (reading.disputed, reading.desynced) = (None, self.node.desynced());
            return Poll::Ready(Ok(()));
        } else if reading.disputed.is_none()
            && let Poll::Ready(desync) = reading.desynced.poll_unpin(cx)
        {
            let desync = desync?;
            return self.mend(desync);
        }
        if reading.held.is_none() {
            let next = pin!(Subscription::next(&mut reading.stream)).poll(cx);
            reading.held = match ready!(next)? {
                Delivery::Gap(Gap::Lost { through, .. }) => return self.cross_gap(through),
                Delivery::Gap(Gap::Late { .. }) => return Poll::Ready(Ok(())),
                delivery => Some(delivery),
            };
        }
        let time_ms = millis(reading.stream.time());
        let event = if let Some(Delivery::Event(it)) = &reading.held { Some(it) } else { None };
        if reading.lacks_tallies
            && self
                .topics
                .replicas()
                .chain([&mut *replica])
                .any(|it| it.needs_snapshot(time_ms, event))
        {
            return self.cross_gap(self.position() + 1);
        } else if replica.due(time_ms).is_some() {
            replica.fire(host)?;
            self.player.prediction.expire();
        } else if let Some((_, topic)) = self.topics.due(time_ms) {
            self.topics.fire(host, &topic)?;
        } else {
            let delivery = reading.held.take().expect("it was just read");
            let mut snapshot = self.player.apply(host, time_ms, &delivery)?;
            if self.player.replica.topic.is_some() {
                snapshot = self.topics.apply(host, &mut self.player.replica, time_ms, &delivery)?;
            }
            if let Delivery::Event(event) = delivery {
                self.others.confirm(event.id, &mut self.player.replica.news);
            }
            if let Some(bytes) = snapshot {
                self.player.note_snapshot();
                self.saver.queue.push_back((reading.stream.bookmark(), bytes));
            }
            if self.sender.is_some() && reading.stream.time() >= reading.review_at {
                self.review()?;
            }
        }
        Poll::Ready(Ok(()))
    }

    fn resume(&mut self, host: &mut dyn Host, found: Found) -> Result<(), GameError> {
        self.fetching = None;
        let (replica, topics) = (&mut self.player.replica, &mut self.topics);
        let (place, loaded) = match found {
            // It stands for a desync, which the peer had no time to note.
            Found::Snapshot(it) if it.bytes.is_empty() => {
                _ = self.cross_gap(it.position + 1);
                return Ok(());
            }
            Found::Snapshot(it) => {
                let loaded = replica.restore(host, &it.bytes).and_then(|()| {
                    replica.topic.iter().try_for_each(|_| topics.restore(host, &it.bytes))
                });
                (it.bookmark(), loaded)
            }
            Found::Beginning => {
                let version = first_version(self.node.world());
                (
                    Bookmark::default(),
                    replica.begin(host, version).and_then(|()| topics.begin(host, version)),
                )
            }
            Found::Peer(node) => {
                (self.states, self.node) = (states_of(&node), node.clone());
                self.restore(restore::newest(node));
                return Ok(());
            }
        };
        if let Err(GameError::NeedsOlderRules(version)) = loaded {
            self.restore(restore::skip_version(self.node.clone(), place.position, version));
            return Ok(());
        }
        loaded?;
        self.player.check_loaded(place.position)?;
        let (mut stream, desynced) = (self.node.subscribe(place), self.node.desynced());
        // Wake-ups would come before a lost gap, and so fire every timer of the time that it skips.
        stream.follow_clock();
        let replicas = self.topics.replicas().chain([&mut self.player.replica]);
        let (uncounted, status) =
            (replicas.filter_map(|it| it.uncounted()).min(), self.node.status());
        let reading = Reading {
            stream,
            held: None,
            desynced,
            // The split is from an earlier session, and the game may have been mended since.
            disputed: status.desync.filter(|it| !it.is_settled).map(|it| it.own.position),
            earlier: uncounted.map(|it| self.node.read_again(it)),
            lacks_tallies: false,
            followed: BTreeSet::new(),
            review_at: Duration::ZERO,
            // A seat's game is given no snapshot that was sealed on other members' word alone, since it overrules them.
            compared: match status.sealed_snapshot {
                Some(sealed) if place.position == Position(0) => sealed.position,
                _ => place.position,
            },
        };
        self.source = Source::Stream(Box::new(reading));
        self.goal = self.goal.map(|_| self.node.place().position);
        self.player.prediction.expire();
        Ok(())
    }

    fn recover_from(&mut self, error: GameError) {
        let node = self.node.clone();
        match error {
            GameError::Stopped(Stopped::GivenUp(GivenUp { needs_repair: true, .. }))
                if node.status().phase != Phase::Stopped =>
            {
                (self.states, self.goal) = (stream::pending().boxed(), None);
                self.wait(Wait::Recovery, GOING_BACK.into());
                self.is_repairing.send_replace(true);
                self.restore(restore::repair(node, self.restarts.clone()));
            }
            GameError::Stopped(
                Stopped::GivenUp(GivenUp { needs_repair: false, .. })
                | Stopped::UnknownHistory(_)
                | Stopped::ChecksumNeeded(_),
            ) => {
                self.wait(Wait::Recovery, GOING_BACK.into());
                self.restore(Delay::new(restore::ASK_AGAIN).then(|()| restore::newest(node)));
            }
            error => (self.ended, self.sender) = (Some(error), None),
        }
    }

    /// Blocks until a repair that is under way has started the peer again. That takes only the disk.
    pub fn finish_repair(&mut self) {
        let is_repairing = *self.is_repairing.borrow();
        if let (true, Source::Restoring(repair)) = (is_repairing, &mut self.source) {
            _ = futures_executor::block_on(repair)
                .inspect_err(|error| tracing::warn!(%error, "the peer stays stopped"));
        }
    }

    fn mend(&mut self, desync: Desync) -> Progress {
        let mut words = desync.to_string();
        if !self.player.replica.record.is_second_edition {
            words += ". If the players have different releases of the game, update them all";
        }
        self.fetch(Wait::Desync, words, desync.own.position)
    }

    fn cross_gap(&mut self, through: Position) -> Progress {
        self.fetch(Wait::Gap, format!("fetching a snapshot from position {through} on"), through)
    }

    fn fetch(&mut self, why: Wait, words: String, at_least: Position) -> Progress {
        self.fetching = Some((why, words.clone()));
        self.wait(why, words);
        self.restore(restore::fetch(self.node.clone(), at_least));
        Poll::Ready(Ok(()))
    }

    /// A snapshot of the state that is being left must not be stored after the search has begun.
    fn restore(&mut self, search: impl Future<Output = Result<Found, GameError>> + Send + 'static) {
        let stored = OptionFuture::from(std::mem::take(&mut self.saver).storing.map(|it| it.1));
        self.source = Source::Restoring(stored.then(|_| search).boxed());
    }

    fn wait(&mut self, why: Wait, words: String) {
        self.sender = None;
        self.player.replica.news.push_back(News::Waiting(why, words));
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.player.acknowledge();
        }
        self.player.outbox.write_notes();
        self.waker.wake_by_ref();
    }
}
