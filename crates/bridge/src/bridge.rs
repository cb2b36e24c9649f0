//! An embedded peer behind one asynchronous call.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use futures_executor::ThreadPool;
use futures_util::future::{BoxFuture, FutureExt, OptionFuture, ready};
use murmuration::{Bytes, Node, OwnerKey, Pending, Phase, Position, Post};
use murmuration_api::{Serving, parse};
use murmuration_game::shell::Slot;
use serde::Serialize;
use serde_json::json;

use crate::request::{Request, bad_request, create_world};
use crate::{Accepted, Fate, Place, PlayersReport, Problem, Reader, RollReport, ShortfallReport};

type Outcome = Result<Answer, Problem>;
type Stream = Arc<futures_util::lock::Mutex<Reader>>;

/// What a call ends in.
#[derive(Debug)]
pub struct Answer {
    /// `{"ok": ...}`, or a [`Problem`].
    pub json: String,
    /// A snapshot's bytes, or else nothing.
    pub data: Bytes,
}

/// A place for one peer, and a thread that waits for its answers. Dropping it stops the peer.
pub struct Bridge {
    node: Arc<Mutex<Option<Node>>>,
    session: Arc<Slot>,
    api: Arc<Mutex<Option<Serving>>>,
    streams: Mutex<HashMap<u64, Stream>>,
    waiter: ThreadPool,
}

impl Bridge {
    /// A bridge with no peer yet. The call `start` gives it one.
    pub fn new() -> std::io::Result<Self> {
        let waiter =
            ThreadPool::builder().pool_size(1).name_prefix("murmuration-bridge").create()?;
        Ok(Self {
            node: Arc::default(),
            session: Arc::default(),
            api: Arc::default(),
            streams: Mutex::default(),
            waiter,
        })
    }

    /// Makes a call, such as `{"call": "publish", "key": "k"}` with the payload as `data`.
    ///
    /// It never blocks, and events are published in the order of their calls. `done` runs exactly
    /// once, on the bridge's thread.
    pub fn call(&self, request: &str, data: &[u8], done: impl FnOnce(Answer) + Send + 'static) {
        let request = serde_json::from_str(request).map_err(bad_request);
        let begun = request.and_then(|request| self.begin(request, Bytes::copy_from_slice(data)));
        let outcome = begun.unwrap_or_else(|problem| ready(Err(problem)).boxed());
        self.waiter.spawn_ok(async move {
            let bug = |_| Err(Problem::new("unknown", "a bug in Murmuration; please report it"));
            let outcome = AssertUnwindSafe(outcome).catch_unwind().await.unwrap_or_else(bug);
            done(outcome.unwrap_or_else(|problem| answer(&problem)));
        });
    }

    /// Makes a call of the game layer: `open`, `call`, `close` or `script`. The answer is `{"ok": ...}`, or a [`Problem`].
    pub fn game(&self, verb: &str, request: &str) -> String {
        match self.session.call(&self.node, verb, request) {
            Ok(json) => format!(r#"{{"ok":{json}}}"#),
            Err(error) => answer(&Problem::from(error)).json,
        }
    }

    /// Hands a request to the peer at once, and returns the wait for its outcome.
    fn begin(&self, request: Request, data: Bytes) -> Result<BoxFuture<'static, Outcome>, Problem> {
        let not_started = || Problem::new("not_started", "start the peer first");
        let node = lock(&self.node).clone().ok_or_else(not_started);
        Ok(match request {
            Request::CreateWorld { path, settings } => {
                async move { ok(create_world(&path, settings)?) }.boxed()
            }
            Request::Repair { data_dir } => {
                async move { ok(murmuration::repair(&data_dir).map_err(Problem::of)?) }.boxed()
            }
            Request::Start { options } => {
                let place = self.node.clone();
                async move {
                    let node = Node::start(options.options()?).map_err(Problem::of)?;
                    let id = node.id().to_string();
                    match &mut *lock(&place) {
                        Some(_) => Err(bad_request("this peer was started before"))?,
                        free => *free = Some(node),
                    }
                    ok(id)
                }
                .boxed()
            }
            Request::Status => ready(status(&node?)).boxed(),
            Request::Live => node?.live().map(|live| ok(live?)).boxed(),
            Request::NextState { last } => {
                let (mut states, place) = (node?.states(), self.node.clone());
                let mut session = Some(Arc::downgrade(&self.session));
                async move {
                    while let Some((state, cause)) = states.next().await {
                        if let Some(session) = session.take_if(|_| state == Phase::Stopped) {
                            OptionFuture::from(session.upgrade().map(|it| it.repaired())).await;
                            states = lock(&place).as_ref().map_or(states, Node::states);
                        } else if Some((state, cause)) != last {
                            return ok(json!({"state": state, "cause": cause, "reason": cause.to_string()}));
                        }
                    }
                    ok(())
                }
                .boxed()
            }
            Request::ServeApi { address } => {
                let (node, access, place) = (node?, parse("address", &address)?, self.api.clone());
                async move {
                    let serving = murmuration_api::serve(&node, access).map_err(Problem::of)?;
                    ok(lock(&place).insert(serving).page_url())
                }
                .boxed()
            }
            Request::Link => ready(ok(node?.link().map(|it| it.to_string()))).boxed(),
            Request::Ticket => ready(ok(node?.ticket().to_string())).boxed(),
            Request::Publish { key, is_key_new, topic, after } => {
                let (node, post) = (node?, Post { topic, payload: data });
                after.into_iter().for_each(|it| node.recall_key(key.as_bytes(), Position(it)));
                let call = match is_key_new {
                    true => node.publish_with_new_key(post, key.as_bytes()),
                    false => node.publish_with_key(post, key.as_bytes()),
                };
                let explained = move |error| Problem::of_call(&node, error, Some(key.as_bytes()));
                call.map(|it| ok(Accepted::from(it.map_err(explained)?))).boxed()
            }
            Request::LookUp { key, after } => {
                node?.look_up(key.as_bytes(), Position(after)).map(|it| ok(Fate::from(it?))).boxed()
            }
            Request::Read { stream, after, history, checksum, allow_gaps } => {
                let node = node?;
                let after = after.with(history, checksum)?;
                let open =
                    || Arc::new(Reader::new(&node, after, true).allowing_gaps(allow_gaps).into());
                let reader = self.streams().entry(stream).or_insert_with(open).clone();
                async move { ok(reader.lock().await.next_items().await?) }.boxed()
            }
            Request::Forget { stream } => {
                ready(ok(self.streams().remove(&stream).map(drop))).boxed()
            }
            Request::PutSnapshot { place, history, checksum } => {
                let place = place.with(history, checksum)?;
                node?.put_snapshot(place, data).map(|it| ok(it.map(drop)?)).boxed()
            }
            Request::Snapshot { at_least } => {
                let call = node?.snapshot(Position(at_least));
                async move {
                    let Some(found) = call.await? else { return ok(()) };
                    let (place, checksum) = (Place(found.bookmark()), found.checksum);
                    let about =
                        json!({"position": found.position, "place": place, "checksum": checksum});
                    Ok(Answer { data: found.bytes, ..ok(about)? })
                }
                .boxed()
            }
            Request::Players => ready(ok(PlayersReport::from(node?.players()))).boxed(),
            Request::CommitReveal { showdown } => showdown.begin(&node?)?.map(|it| ok(it?)).boxed(),
            Request::SetRoots { roots } => {
                node?.set_roots(roots);
                ready(ok(())).boxed()
            }
            Request::Owner { order } => order.begin(node).map(|it| ok(it?)).boxed(),
            Request::CallRoll => node?.call_roll().map(|it| ok(RollReport::from(&it?))).boxed(),
            Request::Recover { roll, owner_key } => {
                let node = node?;
                let roll = roll.parse().ok_or_else(|| bad_request("pass the roll as it came"))?;
                async move {
                    let key = OwnerKey::load(&owner_key).map_err(Problem::of)?;
                    ok(node.recover(&key, &roll).await?)
                }
                .boxed()
            }
            Request::GameChanged { seen } => self.session.changed(seen).map(ok).boxed(),
            Request::Suspend => node?.suspend().map(|it| ok(it?)).boxed(),
            Request::Resume => {
                node?.resume();
                ready(ok(())).boxed()
            }
            Request::Leave => self.end(&node?, Node::leave).map(|left| ok(left?)).boxed(),
            Request::Stop => self.end(&node?, Node::stop).map(ok).boxed(),
            Request::Stopped => {
                let (mut node, place) = (node?, self.node.clone());
                let session = Arc::downgrade(&self.session);
                async move {
                    loop {
                        let why = node.stopped().await;
                        OptionFuture::from(session.upgrade().map(|it| it.repaired())).await;
                        match lock(&place).clone() {
                            Some(now) if !std::ptr::eq(now.options(), node.options()) => node = now,
                            _ => return ok(why.to_string()),
                        }
                    }
                }
                .boxed()
            }
        })
    }

    /// Has the peer stop or leave, and then frees the API's port.
    fn end<T>(
        &self,
        node: &Node,
        how: fn(&Node) -> Pending<T>,
    ) -> impl Future<Output = T> + use<T> {
        let api = self.api.clone();
        self.session.end_peer(node, how).inspect(move |_| drop(lock(&api).take()))
    }

    fn streams(&self) -> MutexGuard<'_, HashMap<u64, Stream>> {
        lock(&self.streams)
    }
}

impl Drop for Bridge {
    fn drop(&mut self) {
        // Calls that are still open hold handles, which would keep the peer running.
        drop(lock(&self.node).as_ref().map(Node::stop));
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn status(node: &Node) -> Outcome {
    let (status, place) = (node.status(), node.place());
    ok(json!({
        "state": status.phase,
        "cause": status.cause,
        "reason": status.reason,
        "reach": node.reach(),
        "reach_reason": node.reach().to_string(),
        "contact": status.contact.to_string(),
        "is_copy": status.is_copy,
        "members": status.members,
        "shortfall": status.shortfall.as_ref().map(ShortfallReport::from),
        "position": place.position,
        "place": Place(place),
        "time_ms": node.time().as_millis() as u64,
        "rules": node.world().rules_name(),
        "history": status.history.0,
        "stands_through": status.stands_through,
        "checkpoint": status.checkpoint.map(|id| id.to_string()),
    }))
}

fn ok<T: Serialize>(ok: T) -> Outcome {
    #[derive(Serialize)]
    struct Success<T> {
        ok: T,
    }
    Ok(answer(&Success { ok }))
}

fn answer(body: &impl Serialize) -> Answer {
    let json = serde_json::to_string(body).expect("an answer is plain data");
    Answer { json, data: Bytes::new() }
}
