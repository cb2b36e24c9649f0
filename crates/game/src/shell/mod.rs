//! A session for another language, as JSON in both directions.
//!
//! The language's package is a *shell*. It makes calls, and every decision is made here.
//!
//! | Verb | Request | Answer |
//! |---|---|---|
//! | `open` | `{"topic": NAME, "after": CURSOR}`, both optional | `[account, unsettled]` |
//! | `call` | A call, as below | Its answer |
//! | `close` | | `null`. Reads go on answering from the last state |
//! | `script` | `{"module": PATH, "topic": NAME, "steps": [..]}`, with steps such as `{"play": [KEY, MOVE]}`, `{"join": KEY}`, `{"leave": KEY}`, `{"commit": [KEY, NAME, VALUE]}`, `{"wait": MS}` and `{"activate": PATH}` | `{"outcomes", "news", "state", "digest"}` |
//!
//! | Call | Answer |
//! |---|---|
//! | `"update"` | `{"seen", "position", "time_ms", "is_ready", "unsettled", "version", "cursor", "news"}`. It says that the last update's news was handled |
//! | `{"play": MOVE}` | The move's ID |
//! | `"flush"` | `true`, once a member's moves are synced |
//! | `{"commit": [NAME, VALUE]}`, `{"show_tentative": BOOL}` | Whether it did anything |
//! | `{"activate": {"owner_key": PATH, "module": PATH, "rescue": BOOL, "accept": [NAME]}}` | An ID, which is settled as a move's is |
//! | `"keep_outcomes"`, `{"heard": [ID]}` | After the first, an outcome stays in the outbox until it is heard |
//! | `{"hold": CURSOR or null}` | For a shell that queues news across updates: how far the program has handled it |
//! | `"manifest"`, `"hash"` | The module's manifest with its `module`, or null; the final state's hash |
//! | `"predict"` | `{"entries"}`: those of the predicted state that differ from the last such call's, or null if any may |
//! | `{"fields": {}}` | `{"land": "table", "turn": "plain"}` |
//! | `{"get": {"path": [..]}}` | `{"value": JSON}`, or `{}` |
//! | `{"rows": {"field", "after", "limit"}}` | `[[ROW, JSON]]` |
//! | `{"count": {"field"}}` | A number |
//!
//! The last four read the predicted state if they have `"predicted": true`. `report.rs` has the news.

mod client;
#[cfg(feature = "member")]
mod member;
mod reads;
mod report;

use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::types::{PeerId, Topic};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

pub use self::client::ClientSession;
#[cfg(feature = "member")]
pub use self::member::Slot;
use self::reads::Read;
use self::report::OutcomeReport;
use crate::screen::Screen;
use crate::{GameError, Load, MoveId, Notice, Opening, Step, bytes_of, lock, run_script};

fn topic(name: Option<String>) -> Result<Option<Topic>, GameError> {
    name.map(|it| it.parse().map_err(|why| GameError::BadRequest(format!("{it:?}: {why}"))))
        .transpose()
}

fn opening(request: &str) -> Result<Opening, GameError> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Written {
        topic: Option<String>,
        after: Option<String>,
    }
    let written: Written = parse(request)?;
    Ok(Opening {
        topic: topic(written.topic)?,
        after: written.after.map(|it| it.parse()).transpose()?,
        is_daemon: false,
    })
}

/// One call: `"update"`, or `{"play": ["claim", 7]}`.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(
    not(feature = "member"),
    expect(dead_code, reason = "a client has neither files nor tentative moves")
)]
enum Request {
    Update,
    Flush,
    Play(Box<RawValue>),
    Commit(String, Box<RawValue>),
    ShowTentative(bool),
    Activate {
        owner_key: PathBuf,
        module: PathBuf,
        #[serde(default)]
        rescue: bool,
        #[serde(default)]
        accept: Vec<String>,
    },
    KeepOutcomes,
    Heard(Vec<u64>),
    Hold(Option<String>),
    Manifest,
    Hash,
    Predict,
    Fields(Read),
    Get(Read),
    Rows(Read),
    Count(Read),
}

/// Makes the calls that are the same on a member and on a client, besides reads.
fn keep_books(screen: &mut Screen, request: Request) -> Result<String, GameError> {
    match request {
        Request::Flush => lock(&screen.desk.player.outbox).flush()?,
        Request::KeepOutcomes => screen.handed_out = None,
        Request::Heard(ids) => {
            let mut outbox = lock(&screen.desk.player.outbox);
            ids.into_iter().for_each(|it| outbox.hear(MoveId(it)));
            outbox.write_notes();
        }
        Request::Hold(cursor) => {
            lock(&screen.desk.tray).held = cursor.map(|it| it.parse()).transpose()?
        }
        _ => unreachable!("the caller has dealt with any other"),
    }
    Ok("true".into())
}

/// A move's bytes, unless the rules list their moves and none fits it.
fn checked_move(screen: &Screen, json: Box<RawValue>) -> Result<Bytes, GameError> {
    // A game that is catching up may be on earlier rules than the move will meet.
    let manifest = screen.view.manifest().filter(|_| screen.is_ready);
    let Some(moves) = manifest.and_then(|it| it.moves.as_ref()) else { return Ok(bytes_of(json)) };
    let fits = |(kind, value): (&Value, &Value)| match kind.as_str() {
        Some("integer") => {
            value.as_f64().is_some_and(|it| it.fract() == 0.0 && it.abs() < 2f64.powi(53))
        }
        Some("number") => value.is_number(),
        Some("string") => value.is_string(),
        Some("boolean") => value.is_boolean(),
        _ => true,
    };
    let call: Vec<Value> = serde_json::from_str(json.get()).unwrap_or_default();
    let kinds = call.first().and_then(|name| moves.get(name.as_str()?)?.as_array());
    if kinds.is_some_and(|it| it.len() + 1 == call.len() && it.iter().zip(&call[1..]).all(fits)) {
        return Ok(bytes_of(json));
    }
    let known = kinds.map_or_else(
        || format!("its moves are {}", json!(Vec::from_iter(moves.keys()))),
        |it| format!("that one takes {}", json!(it)),
    );
    Err(GameError::BadRequest(format!("no move of this game fits {:.200}; {known}", json.get())))
}

/// A script, whose modules are named by `M`.
#[derive(Deserialize)]
struct Script<M> {
    module: M,
    topic: Option<String>,
    steps: Vec<ScriptStep<M>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ScriptStep<M> {
    Play(String, Box<RawValue>),
    Join(String),
    Leave(String),
    Commit(String, String, Box<RawValue>),
    Wait(u64),
    Activate(M),
}

fn parse<'a, T: Deserialize<'a>>(json: &'a str) -> Result<T, GameError> {
    serde_json::from_str(json).map_err(GameError::bad_request)
}

/// The verb `script` for a page, which names each module by its index.
pub fn run(load: Load, request: &str, modules: &[Bytes]) -> Result<String, GameError> {
    play_script(load, parse(request)?, |index: usize| {
        modules
            .get(index)
            .cloned()
            .ok_or_else(|| GameError::bad_request("no module has that index"))
    })
}

fn play_script<M>(
    load: Load,
    script: Script<M>,
    file: impl Fn(M) -> Result<Bytes, GameError>,
) -> Result<String, GameError> {
    let key = |text: String| text.parse::<PeerId>().map_err(GameError::bad_request);
    let step = |step| {
        Ok(match step {
            ScriptStep::Play(player, json) => Step::Play(key(player)?, bytes_of(json)),
            ScriptStep::Join(player) => Step::Join(key(player)?),
            ScriptStep::Leave(player) => Step::Leave(key(player)?),
            ScriptStep::Commit(player, name, value) => {
                Step::Commit(key(player)?, name, bytes_of(value))
            }
            ScriptStep::Wait(ms) => Step::Wait(Duration::from_millis(ms)),
            ScriptStep::Activate(module) => Step::Activate(file(module)?),
        })
    };
    let steps = script.steps.into_iter().map(step).collect::<Result<Vec<_>, GameError>>()?;
    let played = run_script(load, &file(script.module)?, topic(script.topic)?, &steps)?;
    let outcomes = json!(Vec::from_iter(played.outcomes.iter().map(OutcomeReport::from)));
    let news = report::to_json(&Vec::from_iter(
        played.news.into_iter().map(|news| Notice { news, cursor: None }),
    ));
    let state = played.view.state().value_at(&[""; 0]).unwrap_or_default();
    Ok(format!(
        r#"{{"outcomes":{outcomes},"news":{news},"state":{state},"digest":"{}"}}"#,
        played.digest
    ))
}
