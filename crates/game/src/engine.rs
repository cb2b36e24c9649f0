//! Keeps a game in step with a peer. The game's own thread drives it, and it never blocks on the network.

use std::collections::BTreeMap;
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
    Position, Revealed, ShowdownError, Stopped, Subscription, Topic,
};

use crate::context::millis;
use crate::envelope::Body;
use crate::host::{Call, Host};
use crate::news::GOING_BACK;
use crate::outbox::Outbox;
use crate::player::Player;
use crate::record::TimerId;
use crate::replica::{first_version, migration_failed};
use crate::restore::{self, Found, Saver};
use crate::sender::Sender;
use crate::signal::Signal;
use crate::tentative::Guesses;
use crate::topics::OtherTopics;
use crate::{GameError, MoveId, News, Wait};

/// A game that is behind works for this long at a time: half a frame at 60 Hz.
pub(crate) const SLICE: Duration = Duration::from_millis(8);

type Progress = Poll<Result<(), GameError>>;

pub(crate) struct Engine {
    pub node: Node,
    pub player: Player,
    pub signal: Arc<Signal>,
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
    ended: Option<GameError>,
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
    showdowns: BTreeMap<(TimerId, Option<Topic>), Following>,
}

type Following = Pending<Result<Revealed, ShowdownError>>;

fn states_of(node: &Node) -> BoxStream<'static, (Phase, Cause)> {
    stream::unfold(node.states(), |mut it| async { Some((it.next().await?, it)) }).fuse().boxed()
}

impl Engine {
    /// A game with `topics` is played in one of them.
    pub fn new(node: Node, topic: Option<Topic>, topics: Vec<Topic>) -> Result<Self, GameError> {
        let signal = Arc::<Signal>::default();
        let outbox = Outbox::open(&node.options().data_dir, node.id(), topic.as_ref())?;
        Ok(Self {
            topics: OtherTopics::new(node.world(), topics, &topic),
            player: Player::new((node.world(), topic), node.id(), node.account_proof(), outbox)?,
            source: Source::Restoring(restore::newest(node.clone()).boxed()),
            saver: Saver::default(),
            others: Guesses::default(),
            states: states_of(&node),
            goal: None,
            fetching: None,
            sender: None,
            ended: None,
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
        self.others.want(is_wanted && self.player.replica.topic.is_none());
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
            sender.poll(&mut Context::from_waker(&self.waker), &self.node, &mut self.player.outbox);
        }
        Ok(id)
    }

    pub fn commit(&mut self, name: &str, value: &[u8]) -> Result<(), GameError> {
        let showdown = self.player.terms_for(name, value, self.node.time())?;
        drop(self.node.commit_reveal_in(showdown.events, &showdown.terms, Some(value)));
        Ok(())
    }

    /// Brings the host's second state up to date. It returns false if the final state will do.
    pub fn predict(&mut self, host: &mut dyn Host) -> Result<bool, GameError> {
        let (time, others) = (self.time(), self.others.in_turn(&self.player.replica.record));
        self.player.predict(host, others.into_iter(), time)
    }

    /// The news of one slice of work. An error waits until the news before it has been taken.
    pub fn update(&mut self, host: &mut dyn Host) -> Result<Vec<News>, GameError> {
        let (mut all, deadline) = (Vec::new(), Instant::now() + SLICE);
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
            if let Some(news) = self.player.replica.news.pop_front() {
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
                    self.player.outbox.note_settled();
                    return Ok(self.player.replica.news.pop_front());
                }
            }
        }
    }

    fn advance(&mut self, cx: &mut Context<'_>, host: &mut dyn Host) -> Progress {
        self.follow_peer(cx)?;
        ready!(self.saver.poll(cx, &self.node));
        match &mut self.source {
            Source::Restoring(restoring) => {
                let found = ready!(restoring.poll_unpin(cx))?;
                self.resume(host, found)?
            }
            Source::Stream(_) => ready!(self.read(cx, host))?,
        }
        // The game may not call again for a while, and the world waits for its snapshot's hash.
        _ = self.saver.poll(cx, &self.node);
        self.player.settle();
        Poll::Ready(Ok(()))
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
        if has_caught_up && !self.is_ready() && matches!(self.source, Source::Stream(_)) {
            self.player.become_ready(self.node.time())?;
            self.sender = Some(Sender::new(self.player.replica.topic.clone(), self.topics.names()));
        }
        if let Some(sender) = &mut self.sender {
            sender.poll(cx, &self.node, &mut self.player.outbox);
            self.others.poll(cx, &self.node, &mut self.player.replica);
        }
        if self
            .others
            .withdraw(self.is_ready().then(|| self.position()), &mut self.player.replica.news)
        {
            self.player.prediction.expire();
        }
        Ok(())
    }

    /// Fires one timer, or else applies one item of the stream.
    fn read(&mut self, cx: &mut Context<'_>, host: &mut dyn Host) -> Progress {
        let Source::Stream(reading) = &mut self.source else {
            unreachable!("the caller has looked")
        };
        let replica = &mut self.player.replica;
        for it in replica.take_opened().into_iter().chain(self.topics.opened.drain(..)) {
            let name = (it.id, it.events.0.clone());
            reading.showdowns.insert(name, self.node.commit_reveal_in(it.events, &it.terms, None));
        }
        if let Poll::Ready(desync) = reading.desynced.poll_unpin(cx) {
            let desync = desync?;
            return self.fetch(Wait::Desync, desync.to_string(), desync.own.position);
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
        let own = replica.due(time_ms).map(|it| (it, replica.topic.clone()));
        if let Some(id) = own.or_else(|| self.topics.due(time_ms).map(|it| (it.0, Some(it.1)))) {
            let revealed = match reading.showdowns.get_mut(&id) {
                None => None,
                Some(result) => match ready!(result.poll_unpin(cx)) {
                    Ok(revealed) => Some(revealed),
                    Err(ShowdownError::Lost(through)) => return self.cross_gap(through),
                    Err(ShowdownError::Stopped(stopped)) => Err(stopped)?,
                    Err(error) => Err(GameError::bad_request(error))?,
                },
            };
            reading.showdowns.remove(&id);
            if let Some(other) = id.1.filter(|it| Some(it) != replica.topic.as_ref()) {
                return Poll::Ready(self.topics.fire(host, &other, revealed));
            }
            replica.fire(host, revealed)?;
            self.player.prediction.expire();
        } else {
            let delivery = reading.held.take().expect("it was just read");
            let mut snapshot = self.player.apply(host, time_ms, &delivery)?;
            if self.player.replica.topic.is_some() {
                snapshot = self.topics.apply(host, &mut self.player.replica, time_ms, &delivery)?;
            }
            if let Delivery::Event(event) = delivery {
                self.others.confirm(event.id, &mut self.player.replica.news);
            }
            self.saver.queue.extend(snapshot.map(|it| (reading.stream.bookmark(), it)));
        }
        Poll::Ready(Ok(()))
    }

    fn resume(&mut self, host: &mut dyn Host, found: Found) -> Result<(), GameError> {
        self.fetching = None;
        let (replica, topics) = (&mut self.player.replica, &mut self.topics);
        let (place, loaded) = match found {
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
        let reading = Reading { stream, held: None, desynced, showdowns: BTreeMap::new() };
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
                self.restore(restore::repair(node));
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
        let stored = OptionFuture::from(std::mem::take(&mut self.saver).storing);
        self.source = Source::Restoring(stored.then(|_| search).boxed());
    }

    fn wait(&mut self, why: Wait, words: String) {
        self.sender = None;
        self.player.replica.news.push_back(News::Waiting(why, words));
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        if self.player.replica.news.is_empty() {
            self.player.outbox.note_settled();
        }
        self.waker.wake_by_ref();
    }
}
