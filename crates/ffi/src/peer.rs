//! A peer, its stream and its open calls, merged into one queue of items for a frame loop.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use murmuration::{
    Bookmark, Bytes, Coded, CommandError, Delivery, Desync, ErrorCode, Event, Gap, GivenUp,
    KeyFate, Node, Options, OwnerKey, PeerId, Pending, Position, Post, PublishError, Revealed,
    Roll, Showdown, ShowdownError, Snapshot, States, Stopped, Subscription, Timestamp, Topic,
    describe_recovery,
};
use murmuration_game::GameError;
use murmuration_game::shell::Slot;

use crate::boundary::{Failure, block_on};
use crate::types::{Item, Kind, c_text};

/// An item, and what its `data` will point to.
type Filled = (Item, Bytes);

/// The open showdowns that end at one time.
type Showdowns = VecDeque<OpenShowdown>;

struct OpenShowdown {
    tag: u64,
    terms: Showdown,
    value: Option<Vec<u8>>,
    call: Pending<Result<Revealed, ShowdownError>>,
}

/// A running peer.
pub struct Peer {
    /// There always is one. A session replaces it when it repairs the peer.
    node: Mutex<Option<Node>>,
    session: Slot,
    pub(crate) api: Mutex<Option<murmuration_api::Serving>>,
    inbox: Mutex<Inbox>,
    /// The last that was polled.
    roll: Arc<Mutex<Option<Roll>>>,
}

struct Inbox {
    /// The one that `stream`, `states` and `desynced` are of.
    node: Node,
    stream: Subscription,
    states: States,
    /// The place of the last event or snapshot polled.
    applied: Bookmark,
    /// A game with a session was told to go back to this position, and has polled nothing later since.
    gone_back_to: Option<Position>,
    allows_gaps: bool,
    /// The game has answered a lost gap by asking for a snapshot, and got none. So the stream waits there, and does not fail.
    seeks_snapshot: bool,
    /// While this is open, the stream waits.
    snapshot: Option<Pending<Result<Option<Snapshot>, Stopped>>>,
    /// Asked again after each answer about a snapshot.
    desynced: Pending<Result<Desync, Stopped>>,
    /// The times that the game has yet to be woken at.
    wake_ups: BTreeMap<Duration, Showdowns>,
    /// The stream has reached this one, and waits until the `results` of its showdowns are polled.
    woken: Option<Duration>,
    results: VecDeque<Filled>,
    /// The peer stopped before a load or a showdown had its answer, so the stream ends there.
    cut_short: Option<Stopped>,
    /// Each gives its call's outcome, once there is one.
    calls: Vec<Box<dyn FnMut() -> Option<Filled> + Send>>,
    /// The outcomes that have come. A receipt waits here until the stream has reached its event.
    outcomes: VecDeque<Filled>,
    /// Keeps alive what the last item points to.
    lent: Bytes,
}

impl Peer {
    pub(crate) fn start(options: Options, after: Bookmark) -> Result<Self, Failure> {
        let node = Node::start(options).map_err(Failure::failed)?;
        let (snapshot, wake_ups, woken, results, calls, lent) = Default::default();
        let (stream, desynced) = (node.subscribe(after), node.desynced());
        let inbox = Inbox {
            stream,
            states: node.states(),
            node: node.clone(),
            applied: after,
            gone_back_to: None,
            allows_gaps: false,
            seeks_snapshot: false,
            snapshot,
            desynced,
            wake_ups,
            woken,
            results,
            cut_short: None,
            calls,
            outcomes: VecDeque::new(),
            lent,
        };
        Ok(Self {
            node: Some(node).into(),
            session: Slot::default(),
            inbox: Mutex::new(inbox),
            roll: Arc::default(),
            api: Mutex::default(),
        })
    }

    pub(crate) fn node(&self) -> Node {
        self.node.lock().ok().and_then(|it| it.clone()).expect("a peer has a node")
    }

    /// Waits for it to stop or leave, even if its session is repairing it.
    pub(crate) fn end<T>(&self, how: fn(&Node) -> Pending<T>) -> T {
        let ended = block_on(self.session.end_peer(&self.node(), how));
        drop(self.api.lock().map(|mut it| it.take()));
        ended
    }

    pub(crate) fn game(&self, verb: &str, request: &str) -> Result<String, GameError> {
        self.session.call(&self.node, verb, request)
    }

    pub(crate) fn publish(
        &self,
        (topic, payload): (Option<Topic>, &[u8]),
        key: Option<&str>,
        is_key_new: bool,
        tag: u64,
    ) {
        let post = Post { topic, payload: Bytes::copy_from_slice(payload) };
        let call = match key {
            Some(key) if is_key_new => self.node().publish_with_new_key(post, key.as_bytes()),
            Some(key) => self.node().publish_with_key(post, key.as_bytes()),
            None => self.node().publish(post),
        };
        self.expect(call, tag, |outcome| match outcome {
            Ok(receipt) => (Item::placed(Kind::Accepted, receipt.place), Bytes::new()),
            Err(PublishError::Unknown) => at(Kind::Unknown, Position(0)),
            Err(refusal) => refused(refusal),
        });
    }

    pub(crate) fn look_up(&self, key: &str, after: Position, tag: u64) {
        self.expect(self.node().look_up(key.as_bytes(), after), tag, |fate| match fate {
            Ok(KeyFate::Delivered(receipt)) => {
                (Item::placed(Kind::Accepted, receipt.place), Bytes::new())
            }
            Ok(KeyFate::Pending) => at(Kind::Pending, Position(0)),
            Ok(KeyFate::Never) => at(Kind::Never, Position(0)),
            Ok(KeyFate::Unknown) | Err(_) => at(Kind::Unknown, Position(0)),
        });
    }

    pub(crate) fn put_snapshot(&self, position: Position, state: &[u8], tag: u64) {
        let applied = self.inbox().applied;
        let place = match position.cmp(&applied.position) {
            Ordering::Less => Bookmark { position, checksum: None, ..applied },
            Ordering::Equal => applied,
            Ordering::Greater => position.into(),
        };
        let call = self.node().put_snapshot(place, Bytes::copy_from_slice(state));
        self.expect(call, tag, |it| {
            it.map_or_else(refused, |offer| at(Kind::Saved, offer.position))
        });
    }

    pub(crate) fn allow_gaps(&self) {
        let mut inbox = self.inbox();
        inbox.allows_gaps = true;
        inbox.stream.allow_gaps();
    }

    pub(crate) fn wake_at(&self, time: Duration) {
        self.inbox().wake_at(time);
    }

    pub(crate) fn commit_reveal(&self, showdown: &Showdown, value: Option<&[u8]>, tag: u64) {
        let call = self.node().commit_reveal(showdown, value);
        let open = OpenShowdown { tag, terms: showdown.clone(), value: value.map(Vec::from), call };
        self.inbox().wake_at(showdown.reveal_by).push_back(open);
    }

    pub(crate) fn call_roll(&self, tag: u64) {
        let last = self.roll.clone();
        self.expect(self.node().call_roll(), tag, move |outcome| {
            outcome.map_or_else(refused, |roll| {
                let (position, count) = (roll.position.0, roll.missing.len() as u64);
                let summary = describe_recovery(&roll).into();
                *lock(&last) = Some(roll);
                (Item { position, count, ..Item::new(Kind::Roll) }, summary)
            })
        });
    }

    pub(crate) fn recover(&self, owner: &OwnerKey, tag: u64) -> Result<(), Failure> {
        let roll = lock(&self.roll)
            .clone()
            .ok_or_else(|| Failure::new(ErrorCode::BadRequest, "call the roll first"))?;
        self.expect(self.node().recover(owner, &roll), tag, move |outcome| match outcome {
            Ok(()) => at(Kind::Recovered, roll.position),
            Err(CommandError::Unknown) => at(Kind::Unknown, Position(0)),
            Err(refusal) => refused(refusal),
        });
        Ok(())
    }

    /// Has a call that returns nothing end in an item.
    pub(crate) fn await_command<T, E>(&self, call: Pending<Result<T, E>>, tag: u64)
    where
        T: Send + 'static,
        E: Coded + Send + 'static,
    {
        self.expect(call, tag, |outcome| match outcome {
            Ok(_) => at(Kind::Enacted, Position(0)),
            Err(error) if error.code() == ErrorCode::Unknown => at(Kind::Unknown, Position(0)),
            Err(refusal) => refused(refusal),
        });
    }

    pub(crate) fn load_snapshot(&self, at_least: Position) {
        self.inbox().snapshot = Some(self.node().snapshot(at_least));
    }

    pub(crate) fn poll(&self) -> Result<Option<Item>, Stopped> {
        let mut inbox = self.inbox();
        // Outcomes come once the stream is drained, so that a frame scans the open calls once and
        // not once for each event; and before its end, so that no call is left unanswered.
        let was_loading = inbox.snapshot.is_some();
        let has_session = || self.session.is_repairing().is_some();
        let next = match self.next_across_repairs(&mut inbox) {
            Err(Stopped::Lost(_)) if inbox.seeks_snapshot => {
                inbox.end_if_stopped();
                inbox.outcome(true).or_else(|| inbox.new_state())
            }
            Ok(next) => next.or_else(|| inbox.outcome(false)).or_else(|| inbox.new_state()),
            // These come only once, and are no end.
            Err(told) if was_loading && (inbox.cut_short.is_none() || has_session()) => {
                return Err(told);
            }
            Err(told @ Stopped::GivenUp(_)) if has_session() => return Err(told),
            Err(stopped) => Some(inbox.outcome(true).or_else(|| inbox.new_state()).ok_or(stopped)?),
        };
        Ok(next.map(|(item, data)| {
            inbox.lent = data;
            let data =
                if inbox.lent.is_empty() { c"".as_ptr().cast() } else { inbox.lent.as_ptr() };
            Item { data, length: inbox.lent.len(), ..item }
        }))
    }

    /// A session gets across a recovery by itself. So beside one, the stream tells of that once and goes on.
    fn next_across_repairs(&self, inbox: &mut Inbox) -> Result<Option<Filled>, Stopped> {
        inbox.follow(self.node());
        let was_loading = inbox.snapshot.is_some();
        let stopped = match inbox.next_in_stream() {
            Err(stopped) if !was_loading => stopped,
            next => return next,
        };
        match (&stopped, self.session.is_repairing()) {
            (&Stopped::GivenUp(GivenUp { stands, needs_repair }), Some(_)) => {
                let stands = stands.min(inbox.applied.position);
                let is_news = inbox.gone_back_to.replace(stands) != Some(stands);
                if !needs_repair {
                    inbox.go_on();
                }
                if is_news { Err(stopped) } else { Ok(None) }
            }
            (_, Some(is_repairing)) if is_repairing || inbox.follow(self.node()) => Ok(None),
            _ => Err(stopped),
        }
    }

    fn expect<T: Send + 'static>(
        &self,
        mut call: Pending<T>,
        tag: u64,
        describe: impl Fn(T) -> Filled + Send + 'static,
    ) {
        self.inbox().calls.push(Box::new(move || {
            let (item, data) = describe(call.try_take()?);
            Some((Item { tag, ..item }, data))
        }));
    }

    fn inbox(&self) -> MutexGuard<'_, Inbox> {
        lock(&self.inbox)
    }
}

impl Inbox {
    fn wake_at(&mut self, time: Duration) -> &mut Showdowns {
        if !self.wake_ups.contains_key(&time) {
            self.stream.wake_at(time);
        }
        self.wake_ups.entry(time).or_default()
    }

    /// Turns to the peer that a session has started again. Returns whether that is news.
    fn follow(&mut self, node: Node) -> bool {
        let is_news = !std::ptr::eq(self.node.options(), node.options());
        if is_news {
            (self.states, self.node) = (node.states(), node);
            self.go_on();
        }
        is_news
    }

    /// Goes on in the history that stands. Each open showdown is counted again there, unless its opening was given up.
    fn go_on(&mut self) {
        self.subscribe();
        for showdowns in self.wake_ups.values_mut() {
            showdowns.retain_mut(|open| {
                let given_up = self.gone_back_to.filter(|&stands| open.terms.after > stands);
                if let Some(stands) = given_up {
                    let (item, data) =
                        refused(Stopped::GivenUp(GivenUp { stands, needs_repair: false }));
                    self.outcomes.push_back((Item { tag: open.tag, ..item }, data));
                } else {
                    open.call = self.node.commit_reveal(&open.terms, open.value.as_deref());
                }
                given_up.is_none()
            });
        }
    }

    fn subscribe(&mut self) {
        self.stream = match self.gone_back_to {
            // The game has no checksum for that position, but the peer has just said that it stands.
            Some(stands) => self.node.read_on(stands),
            None => self.node.subscribe(self.applied),
        };
        if self.allows_gaps {
            self.stream.allow_gaps();
        }
        (self.applied, self.desynced, self.woken, self.cut_short) =
            (self.stream.bookmark(), self.node.desynced(), None, None);
        self.wake_ups.keys().for_each(|&time| self.stream.wake_at(time));
    }

    fn next_in_stream(&mut self) -> Result<Option<Filled>, Stopped> {
        let Some(snapshot) = &mut self.snapshot else { return self.next_delivery() };
        let Some(answer) = snapshot.try_take() else { return Ok(None) };
        self.snapshot = None;
        let has_polled_a_gap =
            self.stream.position() > self.applied.position || self.seeks_snapshot;
        // Even after a failure the stream starts again, so that nothing behind a gap is applied.
        let item = answer.map(|found| match found {
            Some(snapshot) => {
                (self.applied, self.wake_ups, self.results) =
                    (snapshot.bookmark(), BTreeMap::new(), VecDeque::new());
                self.gone_back_to = None;
                (Item::placed(Kind::Snapshot, self.applied), snapshot.bytes)
            }
            None => at(Kind::NoSnapshot, Position(0)),
        });
        self.seeks_snapshot =
            has_polled_a_gap && !matches!(item, Ok((Item { kind: Kind::Snapshot, .. }, _)));
        self.subscribe();
        item.map(Some).inspect_err(|_| self.end_if_stopped())
    }

    fn end_if_stopped(&mut self) {
        self.cut_short = self.node.stopped().try_take();
    }

    fn next_delivery(&mut self) -> Result<Option<Filled>, Stopped> {
        if let Some(stopped) = &self.cut_short {
            return Err(stopped.clone());
        } else if let Some(time) = self.woken {
            return self.next_at_wake_up(time);
        } else if let Some(Ok(desync)) = self.desynced.try_take() {
            return Ok(Some(at(Kind::Desync, desync.own.position)));
        }
        let Some(delivery) = self.stream.try_next()? else { return Ok(None) };
        let place = self.stream.bookmark();
        let (history, time_ms) = (place.history.unwrap_or_default().0, millis(self.stream.time()));
        let mut applied = |kind, timestamp: Timestamp, peer: PeerId| {
            (self.applied, self.gone_back_to, self.seeks_snapshot) = (place, None, false);
            let (timestamp, broadcaster) = (timestamp.0, peer.0);
            Item { time_ms, timestamp, broadcaster, ..Item::placed(kind, place) }
        };
        let item = match delivery {
            Delivery::Event(Event { id, topic, payload, .. }) => {
                let topic = c_text(topic.as_ref().map_or("", Topic::as_str));
                let item = Item { topic, ..applied(Kind::Event, id.timestamp, id.broadcaster) };
                return Ok(Some((item, payload)));
            }
            Delivery::Presence(it) => {
                applied(if it.joined { Kind::Joined } else { Kind::Left }, it.timestamp, it.peer)
            }
            Delivery::Time(time) => {
                self.woken = Some(time);
                return self.next_at_wake_up(time);
            }
            Delivery::Gap(Gap::Late { count, .. }) => {
                Item { history, count, ..Item::new(Kind::LateGap) }
            }
            Delivery::Gap(Gap::Lost { after, through }) => {
                Item { count: through.since(after), ..Item::placed(Kind::LostGap, place) }
            }
        };
        Ok(Some((item, Bytes::new())))
    }

    /// The results of the showdowns that end at `time`, in the order of their calls, and then the wake-up.
    fn next_at_wake_up(&mut self, time: Duration) -> Result<Option<Filled>, Stopped> {
        while let Some(open) = self.wake_ups.entry(time).or_default().front_mut() {
            let (tag, Some(result)) = (open.tag, open.call.try_take()) else { return Ok(None) };
            self.wake_ups.entry(time).or_default().pop_front();
            if matches!(result, Err(ShowdownError::Stopped(_))) {
                self.end_if_stopped();
            }
            self.cut_short.clone().map_or(Ok(()), Err)?;
            let tagged = |(item, data)| (Item { tag, ..item }, data);
            self.results.extend(describe_showdown(result).into_iter().map(tagged));
        }
        Ok(self.results.pop_front().or_else(|| {
            self.wake_ups.remove(&time);
            self.woken = None;
            let place = c_text(&self.stream.bookmark().to_string());
            Some((Item { time_ms: millis(time), place, ..Item::new(Kind::Time) }, Bytes::new()))
        }))
    }

    fn new_state(&mut self) -> Option<Filled> {
        let (phase, cause) = self.states.try_next()?;
        Some((
            Item { state: phase.into(), cause, ..Item::new(Kind::State) },
            cause.to_string().into(),
        ))
    }

    fn outcome(&mut self, has_ended: bool) -> Option<Filled> {
        let reached = if has_ended { u64::MAX } else { self.stream.position().0 };
        let is_due =
            |(it, _): &Filled| !matches!(it.kind, Kind::Accepted) || it.position <= reached;
        if !self.outcomes.iter().any(is_due) {
            self.calls.retain_mut(|call| call().map(|it| self.outcomes.push_back(it)).is_none());
        }
        self.outcomes.remove(self.outcomes.iter().position(is_due)?)
    }
}

fn describe_showdown(result: Result<Revealed, ShowdownError>) -> Vec<Filled> {
    let about = |kind, player: PeerId| Item { broadcaster: player.0, ..Item::new(kind) };
    match result {
        Ok(Revealed { values, withheld, seed }) => {
            let values = values.into_iter().map(|(id, value)| (about(Kind::Revealed, id), value));
            let withheld = withheld.into_iter().map(|id| (about(Kind::Withheld, id), Bytes::new()));
            let end = (Item::new(Kind::ShowdownEnded), seed.into_iter().flatten().collect());
            values.chain(withheld).chain([end]).collect()
        }
        Err(ShowdownError::Lost(through)) => vec![at(Kind::ShowdownLost, through)],
        Err(error) => vec![refused(error)],
    }
}

fn millis(time: Duration) -> u64 {
    time.as_millis() as u64
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a peer is freed after a panic")
}

fn at(kind: Kind, position: Position) -> Filled {
    (Item { position: position.0, ..Item::new(kind) }, Bytes::new())
}

fn refused(why: impl Coded) -> Filled {
    let retry_after_ms =
        why.retry_after().map_or(0, |it| it.as_micros().div_ceil(1000).max(1) as u32);
    (Item { error: why.code(), retry_after_ms, ..Item::new(Kind::Refused) }, why.to_string().into())
}
