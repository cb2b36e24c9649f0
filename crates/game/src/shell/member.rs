//! A session on a member, for a shell in Python, Node.js or C#.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use futures_util::future::OptionFuture;
use murmuration::{Node, OwnerKey, Pending, Stopped};
use serde_json::json;
use tokio::sync::watch;

use super::orders::{Remote, Second};
use super::report::Update;
use super::{Opening, Request, Shell, bytes, check_script, parse};
use crate::context::millis;
use crate::engine::Engine;
use crate::restore::Restarts;
use crate::signal::Signal;
use crate::{GameError, MoveId};

/// A place for one session whose game is in a shell.
#[derive(Default)]
pub struct Slot {
    table: Mutex<Option<Table>>,
    signal: Mutex<Option<Arc<Signal>>>,
    is_repairing: Mutex<Option<watch::Sender<bool>>>,
    restarts: Arc<Restarts>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Slot {
    /// Makes a call, and returns its answer. It never waits for the network.
    ///
    /// | Verb | Request | Answer |
    /// |---|---|---|
    /// | `open` | An `Opening` of this module | The player's account, and how many moves are in the outbox |
    /// | `call` | A `Request` of this module | The `Update` of `report.rs`, a move's ID, or true or false |
    /// | `close` | | |
    /// | `check` | The versions and a script | The `outcomes` and the `digest` |
    ///
    /// A session that has repaired its peer puts the new one in `node`. `close` first finishes a repair, which waits for the disk.
    pub fn call(
        &self,
        node: &Mutex<Option<Node>>,
        verb: &str,
        request: &str,
        shell: Shell<'_>,
    ) -> Result<String, GameError> {
        let mut table = self
            .table
            .try_lock()
            .map_err(|_| GameError::bad_request("a rule cannot use the session"))?;
        match verb {
            "check" => check_script(request, shell),
            "open" => {
                let opening: Opening = parse(request)?;
                let (topic, topics) = opening.topics()?;
                let mut engine =
                    Engine::new(lock(node).clone().ok_or(Stopped::Shutdown)?, topic, topics)?;
                engine.restarts = self.restarts.clone();
                let (signal, answer) =
                    (engine.signal.clone(), json!([engine.player.account, engine.unsettled()]));
                *lock(&self.is_repairing) = Some(engine.is_repairing.clone());
                *table = Some(Table { engine, versions: [opening.0, opening.1], second: None });
                *lock(&self.signal) = Some(signal);
                Ok(answer.to_string())
            }
            "call" => {
                let table = table.as_mut().ok_or(Stopped::Shutdown)?;
                let answer = table.call(request, shell);
                let Engine { node: now, ended, is_repairing, .. } = &table.engine;
                let before = lock(node).replace(now.clone());
                if ended.is_some()
                    || before.is_some_and(|it| !std::ptr::eq(it.options(), now.options()))
                {
                    is_repairing.send_replace(false);
                }
                answer
            }
            "close" => {
                table.iter_mut().for_each(|it| it.engine.finish_repair());
                let newest = self.restarts.newest();
                if newest.is_some() {
                    lock(node).clone_from(&newest);
                }
                (*table, *lock(&self.signal), *lock(&self.is_repairing)) = (None, None, None);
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

struct Table {
    engine: Engine,
    versions: [u32; 2],
    second: Second,
}

impl Table {
    fn call(&mut self, request: &str, shell: Shell<'_>) -> Result<String, GameError> {
        let Self { engine, versions, second } = self;
        let host = &mut Remote::new(shell, *versions, second);
        let answer = match parse(request)? {
            Request::Update => {
                let (seen, news) = (engine.signal.count(), engine.update(host)?);
                return Ok(Update::json(
                    &engine.player,
                    (seen, millis(engine.time()), engine.is_ready()),
                    &news,
                ));
            }
            Request::Predict => json!(engine.predict(host)?),
            Request::ShowTentative(is_wanted) => {
                engine.show_tentative(is_wanted);
                json!(true)
            }
            Request::Play(json) => json!(engine.play(bytes(json))?),
            Request::Commit(name, value) => {
                json!(engine.commit(&name, value.get().as_bytes()).map(|()| true)?)
            }
            Request::KeepOutcomes => json!(engine.player.handed_out.take().is_some()),
            Request::Heard(ids) => {
                ids.into_iter().for_each(|it| engine.player.outbox.hear(MoveId(it)));
                engine.player.outbox.write_notes();
                json!(true)
            }
            Request::Activate(path) => {
                json!(
                    engine
                        .activate(host, &OwnerKey::load(&path).map_err(GameError::bad_request)?)?
                )
            }
        };
        Ok(answer.to_string())
    }
}
