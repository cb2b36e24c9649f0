//! The layer for a game in another language, as JSON in both directions.
//!
//! The language's package is a *shell*. It makes [calls](Slot::call), and within those the layer gives it
//! orders, such as to run a rule or to save the state. So a shell only holds states and runs rules on them:
//! every decision is made here. `orders.rs` has the orders, and `report.rs` the news.

mod orders;
mod report;
mod vetting;

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use futures_util::future::OptionFuture;
use murmuration::{Bytes, Node, OwnerKey, PeerId, Stopped};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::json;
use serde_json::value::RawValue;

pub use self::orders::Shell;
use self::orders::{Remote, Second};
use self::report::{OutcomeReport, Update};
use crate::GameError;
use crate::check::{Step, check};
use crate::context::millis;
use crate::engine::Engine;
use crate::signal::Signal;

/// One call: `"update"`, or `{"play": ["claim", 7]}`.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Request {
    Update,
    Predict,
    ShowTentative(bool),
    Play(Box<RawValue>),
    Commit(String, Box<RawValue>),
    /// The path of the owner's key.
    Activate(PathBuf),
}

/// One step of a script, such as `{"play": [PLAYER, ["claim", 7]]}`.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ScriptStep {
    Play(Hex, Box<RawValue>),
    Join(Hex),
    Leave(Hex),
    Commit(Hex, String, Box<RawValue>),
    Wait(u64),
    Activate,
}

/// A key as scripts write it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Hex(PeerId);

impl Serialize for Hex {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(&self.0)
    }
}

impl<'a> Deserialize<'a> for Hex {
    fn deserialize<D: Deserializer<'a>>(input: D) -> Result<Self, D::Error> {
        String::deserialize(input)?.parse().map(Self).map_err(de::Error::custom)
    }
}

fn bytes(json: Box<RawValue>) -> Bytes {
    String::from(Box::<str>::from(json)).into()
}

/// A place for one session whose game is in a shell.
#[derive(Default)]
pub struct Slot {
    table: Mutex<Option<Table>>,
    signal: Mutex<Option<Arc<Signal>>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn parse<'a, T: Deserialize<'a>>(json: &'a str) -> Result<T, GameError> {
    serde_json::from_str(json).map_err(GameError::bad_request)
}

impl Slot {
    /// Makes a call, and returns its answer. It never waits for the network.
    ///
    /// | Verb | Request | Answer |
    /// |---|---|---|
    /// | `open` | The game's oldest and newest version | The player's account, and how many moves are in the outbox |
    /// | `call` | A `Request` of this file | The `Update` of `report.rs`, a move's ID, or true or false |
    /// | `close` | | |
    /// | `check` | The versions and a script | The `outcomes` and the `digest` |
    ///
    /// A session that has repaired its peer puts the new one in `node`.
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
            "check" => check_script(parse(request)?, shell),
            "open" => {
                let engine = Engine::new(lock(node).clone().ok_or(Stopped::Shutdown)?)?;
                let (signal, answer) =
                    (engine.signal.clone(), json!([engine.account, engine.unsettled()]));
                *table = Some(Table { engine, versions: parse(request)?, second: None });
                *lock(&self.signal) = Some(signal);
                Ok(answer.to_string())
            }
            "call" => {
                let table = table.as_mut().ok_or(Stopped::Shutdown)?;
                let answer = table.call(request, shell);
                *lock(node) = Some(table.engine.node.clone());
                answer
            }
            "close" => {
                (*table, *lock(&self.signal)) = (None, None);
                Ok("null".into())
            }
            _ => Err(GameError::BadRequest(format!("a game has no call `{verb}`"))),
        }
    }

    /// Ends once the session has work that the update which gave `seen` may have missed, or is closed.
    pub fn changed(&self, seen: u64) -> impl Future<Output = Option<()>> + use<> {
        OptionFuture::from(lock(&self.signal).as_ref().map(|it| it.changed(seen)))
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
        let host = &mut Remote { shell, versions: *versions, second };
        let answer = match parse(request)? {
            Request::Update => {
                let (seen, news) = (engine.signal.count(), engine.update(host)?);
                let update = Update {
                    seen,
                    position: engine.position().0,
                    time_ms: millis(engine.time()),
                    is_ready: engine.is_ready(),
                    unsettled: engine.unsettled(),
                    news: news.iter().map(Into::into).collect(),
                };
                return Ok(serde_json::to_string(&update).expect("news is plain data"));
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

/// The shell is left with the last state.
fn check_script(
    (versions, steps): ([u32; 2], Vec<ScriptStep>),
    shell: Shell<'_>,
) -> Result<String, GameError> {
    let steps = steps.into_iter().map(|step| match step {
        ScriptStep::Play(Hex(player), json) => Step::Play(player, bytes(json)),
        ScriptStep::Join(Hex(player)) => Step::Presence(player, true),
        ScriptStep::Leave(Hex(player)) => Step::Presence(player, false),
        ScriptStep::Commit(Hex(player), name, value) => Step::Commit(player, name, bytes(value)),
        ScriptStep::Wait(ms) => Step::Wait(ms),
        ScriptStep::Activate => Step::Activate,
    });
    let checked =
        check(&mut Remote { shell, versions, second: &mut None }, &Vec::from_iter(steps))?;
    let outcomes = Vec::from_iter(checked.outcomes.iter().map(OutcomeReport::from));
    Ok(json!({"outcomes": outcomes, "digest": checked.digest}).to_string())
}
