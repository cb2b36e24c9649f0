//! A session on a member, for a shell in Python, Node.js, C# or C.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use futures_util::future::OptionFuture;
use murmuration::{ModuleSource, Node, OwnerKey, Pending, Stopped};
use murmuration_module::{Module, State};
use serde_json::json;
use tokio::sync::watch;

use super::report::update;
use super::{Request, checked_move, keep_books, opening, parse, play_script};
use crate::member::{Restarts, Signal};
use crate::{Activation, GameError, JsonSession, Mandate, View, lock};

/// A place for one session whose screen is in a shell.
#[derive(Default)]
pub struct Slot {
    table: Mutex<Table>,
    signal: Mutex<Option<Arc<Signal>>>,
    is_repairing: Mutex<Option<watch::Sender<bool>>>,
    restarts: Arc<Restarts>,
}

#[derive(Default)]
struct Table {
    session: Option<JsonSession>,
    /// The last view of a session that has been closed.
    left: View,
    drawn: Option<State>,
}

fn read_module(path: PathBuf) -> Result<bytes::Bytes, GameError> {
    ModuleSource::from(path).read().map_err(GameError::bad_request)
}

impl Slot {
    /// Takes one of [the verbs](super), and returns its answer. It never waits for the network.
    ///
    /// A session that has repaired its peer puts the new one in `node`. `close` first finishes a repair, which waits for the disk.
    pub fn call(
        &self,
        node: &Mutex<Option<Node>>,
        verb: &str,
        request: &str,
    ) -> Result<String, GameError> {
        match verb {
            "script" => play_script(Module::load, parse(request)?, read_module),
            "open" => {
                let (opening, mut table) = (opening(request)?, lock(&self.table));
                let node = lock(node).clone().ok_or(Stopped::Shutdown)?;
                let session = JsonSession::start(node, opening, false, self.restarts.clone())?;
                let answer = json!([session.account(), session.unsettled()]);
                *lock(&self.is_repairing) = Some(session.shared.is_repairing.clone());
                *lock(&self.signal) = Some(session.shared.news.clone());
                *table = Table { session: Some(session), ..Table::default() };
                Ok(answer.to_string())
            }
            "call" => {
                let mut table = lock(&self.table);
                let answer = table.call(parse(request)?);
                if let Some(session) = &table.session {
                    let now = session.node();
                    let is_new = lock(node)
                        .replace(now.clone())
                        .is_some_and(|it| !std::ptr::eq(it.options(), now.options()));
                    if is_new || session.screen.check_open().is_err() {
                        session.shared.is_repairing.send_replace(false);
                    }
                }
                answer
            }
            "close" => {
                let mut table = lock(&self.table);
                if let Some(session) = table.session.take() {
                    table.left = session.view().clone();
                }
                let newest = self.restarts.newest();
                if newest.is_some() {
                    lock(node).clone_from(&newest);
                }
                (*lock(&self.signal), *lock(&self.is_repairing)) = (None, None);
                Ok("null".into())
            }
            _ => Err(GameError::BadRequest(format!("a game has no call `{verb}`"))),
        }
    }

    /// Ends once the session has work that the update which gave `seen` may have missed, or is closed.
    pub fn changed(&self, seen: u64) -> impl Future<Output = Option<()>> + use<> {
        OptionFuture::from(lock(&self.signal).as_ref().map(|it| it.changed(seen)))
    }

    /// Has the peer stop or leave, by calling `end` at once, and keeps the session from starting it again.
    ///
    /// If a repair is just beginning the next run, the future blocks for the disk, and then ends that run too.
    pub fn end_peer<T>(
        &self,
        node: &Node,
        end: fn(&Node) -> Pending<T>,
    ) -> impl Future<Output = T> + use<T> {
        self.restarts.forbid();
        let (ending, restarts) = (end(node), self.restarts.clone());
        let is_repairing = lock(&self.is_repairing).clone();
        async move {
            let ended = ending.await;
            let newest = restarts.newest().clone();
            let ended = OptionFuture::from(newest.as_ref().map(end)).await.unwrap_or(ended);
            if let Some(is_repairing) = is_repairing {
                is_repairing.send_replace(false);
            }
            ended
        }
    }

    /// Whether the session has stopped its peer, to start it again. It is `None` without a session.
    pub fn is_repairing(&self) -> Option<bool> {
        lock(&self.is_repairing).as_ref().map(|it| *it.borrow())
    }

    /// Ends once no repair is under way.
    pub fn repaired(&self) -> impl Future<Output = ()> + use<> {
        let is_repairing = lock(&self.is_repairing).as_ref().map(watch::Sender::subscribe);
        async move {
            if let Some(mut is_repairing) = is_repairing {
                _ = is_repairing.wait_for(|it| !it).await;
            }
        }
    }
}

impl Table {
    fn call(&mut self, request: Request) -> Result<String, GameError> {
        let Self { session, left, drawn } = self;
        if request.reads_predicted() != Some(false) {
            session.iter().try_for_each(JsonSession::check_process)?;
        }
        if let Some(is_predicted) = request.reads_predicted() {
            let predicted =
                session.as_mut().filter(|_| is_predicted).map(|it| it.predicted().clone());
            let view = session.as_ref().map_or(&*left, JsonSession::view);
            return Ok(request.read(view, predicted.as_ref().unwrap_or(view.state()), drawn));
        }
        let session = session.as_mut().ok_or(Stopped::Shutdown)?;
        let answer = match request {
            Request::Update => {
                let (seen, news) = (session.shared.news.count(), session.notices()?);
                return Ok(update(&session.screen, seen, &news));
            }
            Request::ShowTentative(is_wanted) => {
                session.show_tentative(is_wanted);
                json!(true)
            }
            Request::Play(json) => {
                json!(session.play(checked_move(&session.screen, json)?)?)
            }
            Request::Commit(name, value) => {
                json!(session.commit(&name, value.get().as_bytes()).map(|()| true)?)
            }
            Request::Activate { owner_key, module, rescue, accept } => {
                let owner = OwnerKey::load(&owner_key).map_err(GameError::bad_request)?;
                let activation = Activation { module: read_module(module)?, rescue };
                json!(session.activate_as(Mandate::of_key(&owner), activation, accept)?)
            }
            request => return keep_books(&mut session.screen, request),
        };
        Ok(answer.to_string())
    }
}
