//! A peer, its stream and its open calls, merged into one queue of items for a frame loop.

use std::fmt::Display;
use std::sync::{Arc, Mutex, MutexGuard};

use murmuration::{
    Bookmark, Bytes, CommandError, Delivery, Gap, KeyFate, Node, Options, OwnerKey, Pending,
    Position, PublishError, Roll, Snapshot, Stopped, Subscription, describe_recovery,
};

use crate::boundary::Failure;
use crate::types::{Item, Kind};

/// An item, and what its `data` will point to.
type Filled = (Item, Bytes);

/// A running peer.
pub struct Peer {
    pub(crate) node: Node,
    inbox: Mutex<Inbox>,
    /// The last that was polled.
    roll: Arc<Mutex<Option<Roll>>>,
}

struct Inbox {
    stream: Subscription,
    /// The place of the last event or snapshot polled.
    applied: Bookmark,
    /// While this is open, the stream waits.
    snapshot: Option<Pending<Result<Option<Snapshot>, Stopped>>>,
    /// Each gives its call's outcome, once there is one.
    calls: Vec<Box<dyn FnMut() -> Option<Filled> + Send>>,
    /// Keeps alive what the last item points to.
    lent: Bytes,
}

impl Peer {
    pub(crate) fn start(options: Options, after: Bookmark) -> Result<Self, Failure> {
        let node = Node::start(options).map_err(Failure::failed)?;
        let (snapshot, calls, lent) = Default::default();
        let inbox = Inbox { stream: node.subscribe(after), applied: after, snapshot, calls, lent };
        Ok(Self { node, inbox: Mutex::new(inbox), roll: Arc::default() })
    }

    pub(crate) fn publish(&self, payload: &[u8], key: Option<&str>, is_key_new: bool, tag: u64) {
        let payload = Bytes::copy_from_slice(payload);
        let call = match key {
            Some(key) if is_key_new => self.node.publish_with_new_key(payload, key.as_bytes()),
            Some(key) => self.node.publish_with_key(payload, key.as_bytes()),
            None => self.node.publish(payload),
        };
        self.expect(call, tag, |outcome| match outcome {
            Ok(receipt) => at(Kind::Accepted, receipt.position),
            Err(PublishError::Unknown) => at(Kind::Unknown, Position(0)),
            Err(refusal) => refused(refusal),
        });
    }

    pub(crate) fn look_up(&self, key: &str, after: Position, tag: u64) {
        self.expect(self.node.look_up(key.as_bytes(), after), tag, |fate| match fate {
            Ok(KeyFate::Delivered(receipt)) => at(Kind::Accepted, receipt.position),
            Ok(KeyFate::Pending) => at(Kind::Pending, Position(0)),
            Ok(KeyFate::Never) => at(Kind::Never, Position(0)),
            Ok(KeyFate::Unknown) | Err(_) => at(Kind::Unknown, Position(0)),
        });
    }

    pub(crate) fn put_snapshot(&self, position: Position, state: &[u8], tag: u64) {
        let call = self.node.put_snapshot(position, Bytes::copy_from_slice(state));
        self.expect(call, tag, |it| {
            it.map_or_else(refused, |offer| at(Kind::Saved, offer.position))
        });
    }

    pub(crate) fn call_roll(&self, tag: u64) {
        let last = self.roll.clone();
        self.expect(self.node.call_roll(), tag, move |outcome| {
            outcome.map_or_else(refused, |roll| {
                let (position, count) = (roll.position.0, roll.missing.len() as u64);
                let summary = describe_recovery(&roll).into();
                *lock(&last) = Some(roll);
                (Item { position, count, ..Item::new(Kind::Roll) }, summary)
            })
        });
    }

    pub(crate) fn recover(&self, owner: &OwnerKey, tag: u64) -> Result<(), Failure> {
        let roll =
            lock(&self.roll).clone().ok_or_else(|| Failure::failed("call the roll first"))?;
        self.expect(self.node.recover(owner, &roll), tag, move |outcome| match outcome {
            Ok(()) => at(Kind::Recovered, roll.position),
            Err(CommandError::Unknown) => at(Kind::Unknown, Position(0)),
            Err(refusal) => refused(refusal),
        });
        Ok(())
    }

    pub(crate) fn load_snapshot(&self, at_least: Position) {
        self.inbox().snapshot = Some(self.node.snapshot(at_least));
    }

    pub(crate) fn poll(&self) -> Result<Option<Item>, Stopped> {
        let mut inbox = self.inbox();
        // Outcomes come once the stream is drained, so that a frame scans the open calls once and
        // not once for each event; and before its end, so that no call is left unanswered.
        let next = match inbox.next_in_stream(&self.node) {
            Ok(next) => next.or_else(|| inbox.outcome()),
            Err(stopped) => Some(inbox.outcome().ok_or(stopped)?),
        };
        Ok(next.map(|(item, data)| {
            inbox.lent = data;
            let data =
                if inbox.lent.is_empty() { c"".as_ptr().cast() } else { inbox.lent.as_ptr() };
            Item { data, length: inbox.lent.len(), ..item }
        }))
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
    fn next_in_stream(&mut self, node: &Node) -> Result<Option<Filled>, Stopped> {
        let Some(snapshot) = &mut self.snapshot else {
            return Ok(self.stream.try_next()?.map(|delivery| self.describe(delivery)));
        };
        let Some(answer) = snapshot.try_take() else { return Ok(None) };
        self.snapshot = None;
        let found = answer?;
        self.applied = found.as_ref().map_or(self.applied, |snapshot| snapshot.position.into());
        self.stream = node.subscribe(self.applied);
        Ok(Some(match found {
            Some(snapshot) => (at(Kind::Snapshot, snapshot.position).0, snapshot.bytes),
            None => at(Kind::NoSnapshot, Position(0)),
        }))
    }

    fn describe(&mut self, delivery: Delivery) -> Filled {
        let history = self.stream.bookmark().history.unwrap_or_default().0;
        let (kind, position, count) = match delivery {
            Delivery::Event(event) => {
                self.applied = self.stream.bookmark();
                let (timestamp, broadcaster) = (event.id.timestamp.0, event.id.broadcaster.0);
                let (item, _) = at(Kind::Event, event.position);
                return (Item { history, timestamp, broadcaster, ..item }, event.payload);
            }
            Delivery::Gap(Gap::Late { count, .. }) => (Kind::LateGap, 0, count),
            Delivery::Gap(Gap::Lost { after, through }) => {
                (Kind::LostGap, through.0, through.since(after))
            }
        };
        (Item { position, history, count, ..Item::new(kind) }, Bytes::new())
    }

    fn outcome(&mut self) -> Option<Filled> {
        let mut calls = self.calls.iter_mut().enumerate();
        let (index, outcome) = calls.find_map(|(index, call)| Some((index, call()?)))?;
        drop(self.calls.remove(index));
        Some(outcome)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a peer is freed after a panic")
}

fn at(kind: Kind, position: Position) -> Filled {
    (Item { position: position.0, ..Item::new(kind) }, Bytes::new())
}

fn refused(why: impl Display) -> Filled {
    (Item::new(Kind::Refused), why.to_string().into())
}
