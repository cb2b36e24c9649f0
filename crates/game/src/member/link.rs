//! The engine's link to a member. It polls the peer's futures with the waker of the engine's thread.

use std::collections::{BTreeSet, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt};
use murmuration::{
    Bookmark, Bytes, Cause, Coded, EventId, Gap, GivenUp, Node, PeerId, Pending, Phase, Position,
    Post, Publication, PublishError, Receipt, Snapshot, Stopped, Subscription, Topic,
};
use murmuration_client::{Delivery, Item};
use murmuration_module::ModuleId;

use super::crossing::{Crossing, cross};
use super::lookout::Lookout;
use super::reveals::Reveals;
use super::saver::{Due, Saver, keep, keep_sealed};
use super::signal::Delay;
use super::tentative::Guesses;
use super::{Shared, TICK, repair};
use crate::engine::{Ahead, Dispute, Input, Link, Reached, Rival, Start};
use crate::envelope::{Body, Turn, wrap};
use crate::game::{FAR_BEHIND, Game, offer_of};
use crate::member::saver::ASK_AGAIN;
use crate::prediction::Shown;
use crate::replica::{Note, Replica, Stage};
use crate::{GameError, News, Opening, Wait, lock};

/// The least pause after a call that failed: one round of a usual world.
const RETRY: Duration = Duration::from_millis(100);
/// How often a game looks for bans to pass on.
const BANS_EVERY: Duration = Duration::from_millis(500);
/// About so many members pass on a ban at each try, however large the world is.
const MESSENGERS: u64 = 8;
/// And each passes on so many at most, since a patch can make every past ban news in every topic.
const BANS_AT_ONCE: usize = 16;
/// How many of its snapshots' positions it remembers, which is enough for a long replay.
const POSITIONS_KEPT: usize = 4096;

pub(super) struct Member {
    shared: Arc<Shared>,
    node: Node,
    waker: Waker,
    started: Instant,
    repairs: bool,
    /// Whether the folder has had a session. Its news must then go on from there, and not from the world's snapshot.
    has_played: bool,
    /// It was opened after a cursor, so it replays every event that can be had.
    needs_all_news: bool,
    /// The place before the last lost gap that it has read, and that gap's end.
    gap: Option<(Bookmark, Position)>,
    /// Nobody had a snapshot past a gap, so it waits for events that its peer has skipped.
    replays_gaps: bool,
    /// When to look how far behind it has opened, until it has done so with its peer live.
    shortcut_at: Option<Instant>,
    /// The search for the snapshot that it is far behind. If that has failed, it looks again only once its peer is live.
    far_snapshot: Option<Pending<Result<Option<Snapshot>, Stopped>>>,
    has_missed_shortcut: bool,
    source: Source,
    lookout: Lookout,
    states: BoxStream<'static, (Phase, Cause)>,
    /// While the peer is known to be live, where the game has caught up. Or else why it waits.
    goal: Result<Option<Reached>, (Wait, String)>,
    /// What the game has yet to hear of.
    trouble: Option<Stopped>,
    module: Option<(ModuleId, Pending<Result<Bytes, Stopped>>)>,
    spreading: Option<(ModuleId, Pending<Result<(), murmuration::ModuleError>>)>,
    calls: VecDeque<(u64, Pending<Result<Receipt, PublishError>>)>,
    pause: Option<Delay>,
    saver: Saver,
    /// The player's, once the game knows it.
    topic: Option<Topic>,
    origin: Position,
    /// Where the state was loaded, and each snapshot's position since, newest first.
    snapshots: VecDeque<Position>,
    /// The dispute as of a time.
    dispute: Option<(Instant, Option<Dispute>)>,
    keeping: Option<BoxFuture<'static, Option<News>>>,
    others: Guesses,
    reveals: Reveals,
    bans_at: Duration,
}

enum Source {
    Repairing(BoxFuture<'static, Result<Node, GameError>>),
    Searching(BoxFuture<'static, Result<Found, Stopped>>),
    Stream(Box<Subscription>),
    /// It has said that something was given up, and waits for a restart.
    GivenUp,
}

pub(super) fn reached_by(node: &Node) -> Reached {
    // In this order the time is never that of a round whose events the position lacks.
    let time = node.time();
    Reached { position: node.place().position, time }
}

fn states_of(node: &Node) -> BoxStream<'static, (Phase, Cause)> {
    stream::unfold(node.states(), |mut it| async { Some((it.next().await?, it)) }).fuse().boxed()
}

/// The snapshot to begin at, if any, and whether the events of a gap are to be replayed for want of a later one.
type Found = (Option<Snapshot>, bool);

async fn search(
    node: Node,
    start: Start,
    has_played: bool,
    before_gap: Option<Bookmark>,
) -> Result<Found, Stopped> {
    let found = match start {
        Start::Newest => match node.own_snapshot(Position(u64::MAX), false).await? {
            None if !has_played => node.module_snapshot(Position(0)).await?,
            own => own,
        },
        Start::Before(position) => node.own_snapshot(position, false).await?,
        Start::Agreed(position) => node.own_snapshot(position, true).await?,
        Start::AtLeast(position) => match cross(&node, position, before_gap).await? {
            Crossing::Snapshot(found) => Some(found),
            Crossing::Events => return Ok((node.own_snapshot(position, false).await?, true)),
        },
        Start::After(_) => unreachable!("that needs no snapshot"),
    };
    Ok((found, false))
}

impl Member {
    pub fn new(shared: Arc<Shared>, has_played: bool, opening: &Opening) -> Self {
        let node = shared.node();
        Self {
            waker: shared.work.clone().into(),
            started: Instant::now(),
            repairs: !opening.is_daemon,
            has_played,
            needs_all_news: opening.after.is_some(),
            gap: None,
            replays_gaps: false,
            shortcut_at: opening.after.is_none().then(Instant::now),
            far_snapshot: None,
            has_missed_shortcut: false,
            source: Source::Searching(
                search(node.clone(), Start::Newest, has_played, None).boxed(),
            ),
            lookout: Lookout::default(),
            states: states_of(&node),
            goal: Ok(None),
            trouble: None,
            module: None,
            spreading: None,
            calls: VecDeque::new(),
            pause: None,
            saver: Saver::default(),
            topic: None,
            origin: Position(0),
            snapshots: VecDeque::new(),
            dispute: None,
            keeping: None,
            others: Guesses::default(),
            reveals: Reveals::resume(&node),
            bans_at: Duration::ZERO,
            node,
            shared,
        }
    }

    /// Blocks until a repair that is under way has started the peer again. That takes only the disk.
    pub fn close(self) {
        if let Source::Repairing(repair) = self.source {
            match futures_executor::block_on(repair) {
                Ok(node) => *lock(&self.shared.node) = node,
                Err(error) => tracing::warn!(%error, "the peer stays stopped"),
            }
        }
    }

    fn subscribe(&mut self, place: Bookmark) {
        let mut stream = self.node.subscribe(place);
        // The engine goes to a snapshot by itself.
        stream.allow_gaps();
        if self.replays_gaps {
            stream.insist_on_past();
        } else if !self.needs_all_news {
            stream.prefer_snapshots();
        }
        // Wake-ups would come before a lost gap, and so fire every timer of the time that it skips.
        stream.follow_clock();
        self.source = Source::Stream(stream.into());
        self.goal.iter_mut().flatten().for_each(|it| *it = reached_by(&self.node));
    }

    /// A lost gap up to the world's newest snapshot, if the game has opened far behind that and the peer gets it. If
    /// nobody has that snapshot, as after a restore, the log is the only way on.
    fn shortcut(&mut self, cx: &mut Context<'_>) -> Poll<Option<Item>> {
        let Source::Stream(stream) = &self.source else { return Poll::Ready(None) };
        let (after, is_live) = (stream.position(), matches!(self.goal, Ok(Some(_))));
        let is_due = |it| is_live || (it <= Instant::now() && !self.has_missed_shortcut);
        if self.far_snapshot.is_none() && self.shortcut_at.is_some_and(is_due) {
            self.shortcut_at = (!is_live).then(|| Instant::now() + TICK);
            let sealed = self.node.status().sealed_snapshot.map(|it| it.position);
            let far = sealed.filter(|it| it.since(after) > FAR_BEHIND);
            self.far_snapshot = far.map(|it| self.node.read_snapshot(it));
        }
        let Some(search) = &mut self.far_snapshot else { return Poll::Ready(None) };
        let found = std::task::ready!(search.poll_unpin(cx)).unwrap_or_default();
        (self.far_snapshot, self.has_missed_shortcut) = (None, found.is_none());
        Poll::Ready(found.map(|it| {
            let delivery = Delivery::Gap(Gap::Lost { after, through: it.position });
            Item { delivery, time: stream.time(), place: stream.bookmark() }
        }))
    }

    /// Takes the peer's word that what was read does not stand, or that it has stopped.
    fn on_stopped(&mut self, stopped: Stopped) -> Result<Option<Input>, GameError> {
        match stopped {
            Stopped::GivenUp(GivenUp { needs_repair: true, .. })
                if self.repairs && self.node.status().phase != Phase::Stopped =>
            {
                self.shared.is_repairing.send_replace(true);
                let stored = OptionFuture::from(std::mem::take(&mut self.saver).storing);
                let repair = repair::repair(self.node.clone(), self.shared.restarts.clone());
                self.source = Source::Repairing(stored.then(|_| repair).boxed());
                (self.states, self.goal) = (stream::pending().boxed(), Ok(None));
                (self.module, self.keeping, self.trouble) = (None, None, None);
            }
            Stopped::GivenUp(GivenUp { needs_repair: false, .. })
            | Stopped::UnknownHistory(_)
            | Stopped::ChecksumNeeded(_) => self.source = Source::GivenUp,
            stopped => return Err(stopped.into()),
        }
        Ok(Some(Input::GivenUp))
    }

    /// The dispute that the peer knows of, or else one over a snapshot that the peer was never given.
    fn find_dispute(&self, game: &Game) -> Option<Dispute> {
        let status = self.node.status();
        let has_passed = |position| {
            self.snapshots
                .back()
                .is_some_and(|oldest| (*oldest..=game.clock.position).contains(&position))
        };
        // The positions of snapshots follow from the state, so a game that had none due there has drifted.
        let unseen = status.sealed_snapshot.filter(|sealed| {
            (has_passed(sealed.position) && !self.snapshots.contains(&sealed.position))
                || self
                    .saver
                    .unsaved
                    .iter()
                    .any(|it| it.position == sealed.position && it != sealed)
        });
        let (rival, is_sealed) =
            status.desync.map(|it| (it.sealed, it.is_settled)).or(unseen.zip(Some(true)))?;
        Some(Dispute {
            position: rival.position,
            time_ms: None,
            rival: Rival::Snapshot(rival),
            is_sealed,
        })
    }

    /// Shows the games any ban that they need.
    fn pass_on_bans(&self, game: &Game) {
        let bans = self.node.bans();
        let dice = || getrandom::u64().expect("the operating system provides random bytes");
        if bans.is_empty() || dice() % self.node.status().members.max(1) as u64 > MESSENGERS {
            return;
        }
        let pairs = game.replicas.iter().flat_map(|it| bans.iter().map(move |ban| (it, ban)));
        for (replica, ban) in pairs.filter(|(it, ban)| it.needs(ban)).take(BANS_AT_ONCE) {
            self.node.insist_on(replica.topic.clone(), wrap(Turn::ANY, &Body::Ban((*ban).into())));
        }
    }
}

impl Link for Member {
    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn restart(&mut self, start: Start) {
        self.shortcut_at.take_if(|_| !matches!(start, Start::AtLeast(_)));
        self.far_snapshot = None;
        let pause = match (&self.source, start) {
            (Source::Repairing(_), _) => return,
            (_, Start::After(place)) => return self.subscribe(place),
            (Source::GivenUp, _) => Some(Delay::new(ASK_AGAIN)),
            _ => None,
        };
        // A snapshot of the state that is being left must not be stored after the search has begun.
        let stored = OptionFuture::from(std::mem::take(&mut self.saver).storing);
        let gap = self.gap.take().filter(|it| matches!(start, Start::AtLeast(end) if end == it.1));
        let search = search(self.node.clone(), start, self.has_played, gap.map(|it| it.0));
        self.source =
            Source::Searching(stored.then(|_| OptionFuture::from(pause)).then(|_| search).boxed());
        (self.keeping, self.lookout) = (None, Lookout::default());
    }

    fn look_ahead(&mut self, at_least: Position) -> Ahead {
        self.lookout.poll(&mut Context::from_waker(&self.waker), &self.node, at_least)
    }

    fn read(&mut self) -> Result<Option<Input>, GameError> {
        let waker = self.waker.clone();
        let cx = &mut Context::from_waker(&waker);
        match self.shortcut(cx) {
            Poll::Ready(Some(gap)) => return Ok(Some(Input::Item(gap))),
            Poll::Pending if self.trouble.is_none() => return Ok(None),
            _ => {}
        }
        let polled = match &mut self.source {
            _ if self.trouble.is_some() => {
                Poll::Ready(Err(self.trouble.take().expect("it was just seen")))
            }
            Source::Stream(stream) => {
                let before = stream.bookmark();
                let delivery = pin!(Subscription::next(stream)).poll(cx);
                delivery.map_ok(|delivery| {
                    if let Delivery::Gap(Gap::Lost { through, .. }) = delivery {
                        self.gap = Some((before, through));
                    }
                    Input::Item(Item { delivery, time: stream.time(), place: stream.bookmark() })
                })
            }
            Source::Searching(search) => search.poll_unpin(cx).map_ok(|(found, replays_gaps)| {
                self.replays_gaps |= replays_gaps;
                let place = found.as_ref().map(Snapshot::bookmark).unwrap_or_default();
                Input::Origin(place, found.map(|it| it.bytes))
            }),
            Source::Repairing(repair) => {
                let Poll::Ready(repaired) = repair.poll_unpin(cx) else { return Ok(None) };
                self.source = Source::GivenUp;
                self.node = repaired?;
                (self.states, *lock(&self.shared.node)) =
                    (states_of(&self.node), self.node.clone());
                self.source =
                    Source::Searching(search(self.node.clone(), Start::Newest, true, None).boxed());
                self.shared.news.notify();
                return self.read();
            }
            Source::GivenUp => Poll::Pending,
        };
        match polled {
            Poll::Pending => Ok(None),
            Poll::Ready(Err(stopped)) => self.on_stopped(stopped),
            Poll::Ready(Ok(input)) => {
                if let Input::Origin(place, _) = input {
                    (self.origin, self.has_played, self.dispute) = (place.position, true, None);
                    self.subscribe(place);
                }
                Ok(Some(input))
            }
        }
    }

    fn recoveries(&self) -> Vec<murmuration::Recovered> {
        self.node.recoveries()
    }

    fn waits(&mut self) -> Result<Option<(Wait, String)>, GameError> {
        while let Poll::Ready(Some((phase, _))) =
            self.states.poll_next_unpin(&mut Context::from_waker(&self.waker))
        {
            self.goal = match phase {
                Phase::Live => Ok(Some(reached_by(&self.node))),
                Phase::Holding => Err((Wait::Holding, self.node.status().reason)),
                Phase::Joining | Phase::CatchingUp => {
                    Err((Wait::Joining, self.node.status().reason))
                }
                Phase::Diverged => {
                    let stands = self.node.status().stands_through.ok_or(Stopped::Diverged)?;
                    self.trouble = Some(GivenUp { stands, needs_repair: true }.into());
                    Ok(None)
                }
                _ => Ok(None),
            };
        }
        Ok(self.goal.clone().err())
    }

    fn has_caught_up(&self, reached: Reached, _: bool) -> bool {
        matches!(self.goal, Ok(Some(goal)) if goal <= reached)
    }

    fn has_spread(&mut self, offer: murmuration_chain::types::BlobOffer) -> bool {
        let id = ModuleId(offer.hash);
        self.spreading.take_if(|it| it.0 != id);
        let begin = || (id, self.node.spread_offer(offer));
        let outcome = self.spreading.get_or_insert_with(begin).1.try_take();
        self.spreading.take_if(|_| outcome.is_some());
        outcome.is_some_and(|it| it.is_ok())
    }

    fn is_publishing(&self, number: u64) -> bool {
        self.calls.iter().any(|it| it.0 == number)
    }

    fn ledger_version(&self) -> murmuration::LedgerVersion {
        self.node.status().ledger_version
    }

    fn module(&mut self, id: ModuleId) -> Result<Option<Bytes>, GameError> {
        self.module.take_if(|it| it.0 != id);
        let (_, fetch) = self.module.get_or_insert_with(|| (id, self.node.fetch_module(id.0)));
        let Poll::Ready(file) = fetch.poll_unpin(&mut Context::from_waker(&self.waker)) else {
            return Ok(None);
        };
        self.module = None;
        Ok(Some(file?))
    }

    fn may_publish(&mut self) -> Result<bool, Vec<u64>> {
        let cx = &mut Context::from_waker(&self.waker);
        while let Some((_, call)) = self.calls.front_mut() {
            match call.poll_unpin(cx) {
                Poll::Ready(Ok(_)) => drop(self.calls.pop_front()),
                Poll::Ready(Err(error)) => {
                    self.pause =
                        Some(Delay::new(error.retry_after().unwrap_or_default().max(RETRY)));
                    self.waker.wake_by_ref();
                    return Err(self.calls.drain(..).map(|it| it.0).collect());
                }
                Poll::Pending => break,
            }
        }
        self.pause.take_if(|it| it.poll_unpin(cx).is_ready());
        Ok(self.pause.is_none())
    }

    /// It needs no idempotency keys, since the replicas ignore a move that comes twice or too early.
    fn publish(&mut self, events: Vec<(u64, Post)>) {
        let publication = |(number, Post { topic, payload })| {
            (number, Publication { topic, payload, ..Publication::default() })
        };
        let (numbers, events): (Vec<u64>, Vec<_>) = events.into_iter().map(publication).unzip();
        if !numbers.is_empty() {
            self.calls.extend(numbers.into_iter().zip(self.node.publish_batch(events, Vec::new())));
            self.waker.wake_by_ref();
        }
    }

    fn note(&mut self, game: &Game, item: Option<&Item>, snapshot: Option<u64>) {
        let position = game.clock.position;
        match item.zip(snapshot) {
            Some((item, told)) => {
                let corrects = (position == game.clock.rescued_at).then_some(self.origin);
                self.saver.push(Due { place: item.place, game: game.clone(), told, corrects });
                self.snapshots.truncate(POSITIONS_KEPT - 1);
                self.snapshots.push_front(position);
            }
            None if item.is_none() => (self.snapshots, self.dispute) = ([position].into(), None),
            None => {}
        }
    }

    fn dispute(&mut self, _: &mut Stage, game: &Game) -> Option<Dispute> {
        if self.dispute.is_none_or(|it| it.0.elapsed() >= TICK) {
            self.dispute = Some((Instant::now(), self.find_dispute(game)));
        }
        self.dispute?.1
    }

    fn settle(&mut self, dispute: Dispute, place: Bookmark, game: &Game) -> Result<(), String> {
        let (bytes, folder) = (game.encode(), self.node.options().data_dir.join("desync"));
        if offer_of(place.position, &bytes).map(Rival::Snapshot) == Some(dispute.rival) {
            return match futures_executor::block_on(self.node.correct_snapshot(
                self.origin,
                place,
                bytes,
            )) {
                Err(error) if self.node.status().desync.is_some() => {
                    Err(format!("It now agrees, but {error}"))
                }
                _ => Ok(()),
            };
        }
        keep(&folder, place.position, "own", &bytes)
            .map_err(|it| format!("It differs again, and cannot be kept: {it}"))?;
        self.keeping = dispute
            .is_sealed
            .then(|| keep_sealed(self.node.clone(), folder.clone(), game.clone()).boxed());
        Err(format!("Computed again it still differs, and is kept in {}", folder.display()))
    }

    fn dealers_seed(&self) -> Option<[u8; 32]> {
        let own = (self.node.commitment_secret(), self.node.world_name());
        Some(blake3::derive_key("murmuration dealer", &crate::envelope::pack(&own)))
    }

    fn members(&self) -> usize {
        self.node.status().members
    }

    fn roster(&self) -> BTreeSet<PeerId> {
        self.node.players().ids
    }

    fn naming(&self) -> Option<murmuration::Naming> {
        self.node.voters().naming
    }

    fn is_given_up(&self, place: Bookmark) -> bool {
        matches!(self.node.check(place), Err(Stopped::GivenUp(_)))
    }

    fn enter(&mut self, topic: Option<&Topic>, is_default: bool) -> Result<(), GameError> {
        let (folder, mut outbox) =
            (&self.node.options().data_dir, lock(&self.shared.desk.player.outbox));
        self.topic = topic.cloned();
        self.node.note_module_game();
        outbox.enter(&self.node.world_name(), folder)?;
        let other_name = topic.filter(|_| self.shared.topic.is_none());
        if is_default { outbox.absorb(folder, self.node.id(), other_name) } else { Ok(()) }
    }

    fn tend(&mut self, ready: Option<(&Game, &Replica)>, news: &mut Vec<News>) -> bool {
        let (waker, desk) = (self.waker.clone(), self.shared.desk.clone());
        let cx = &mut Context::from_waker(&waker);
        self.saver.poll(
            cx,
            &self.node,
            |it| it.is_handled(&lock(&desk.tray), self.topic.as_ref()),
            news,
        );
        if let Some(Poll::Ready(said)) = self.keeping.as_mut().map(|it| it.poll_unpin(cx)) {
            self.keeping = None;
            news.extend(said);
        }
        let before = news.len();
        self.others.want(lock(&desk.tray).wants_tentative && self.topic.is_none(), news);
        self.others.withdraw(ready.map(|it| it.0.clock.position), news);
        let has_withdrawn = news.len() > before;
        if let Some((game, replica)) = ready {
            self.others.poll(cx, &self.node, (game.clock.position, &replica.record), news);
            self.reveals.follow(&self.node, &desk.player, game, replica);
            if self.now() >= self.bans_at {
                self.bans_at = self.now() + BANS_EVERY;
                self.pass_on_bans(game);
            }
        }
        has_withdrawn
    }

    fn confirm(&mut self, event: EventId, notes: &mut Vec<Note>) -> bool {
        self.others.confirm(event, notes)
    }

    fn shown(&self, replica: &Replica) -> Vec<Shown> {
        self.others.in_turn(&replica.record)
    }
}
