//! The layer for a game in another language, as JSON in both directions.
//!
//! The language's package is a *shell*. It makes [calls](Slot::call), and within those the layer gives it
//! orders, such as to run a rule or to save the state. So a shell only holds states and runs rules on them:
//! every decision is made here. `orders.rs` has the orders, and `report.rs` the news.

mod client;
#[cfg(feature = "member")]
mod member;
mod orders;
mod report;
mod vetting;

use std::collections::BTreeSet;
use std::path::PathBuf;

use bytes::Bytes;
use murmuration_chain::types::{PeerId, Topic};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::json;
use serde_json::value::RawValue;

pub use self::client::ClientSession;
#[cfg(feature = "member")]
pub use self::member::Slot;
use self::orders::Remote;
pub use self::orders::Shell;
use self::report::OutcomeReport;
use crate::GameError;
use crate::check::{Step, check};

/// The activation of all a game's topics must fit in what a peer may publish at once.
const MAX_TOPICS: usize = 1024;

/// What a session is opened with: the game's oldest and newest version and, if it has topics, the player's and all.
#[derive(Deserialize)]
struct Opening(u32, u32, #[serde(default)] Option<String>, #[serde(default)] Vec<String>);

impl Opening {
    fn topics(&self) -> Result<(Option<Topic>, Vec<Topic>), GameError> {
        let Self(.., own, names) = self;
        let topic = |it: &String| {
            it.parse::<Topic>().map_err(|why| GameError::BadRequest(format!("{it:?}: {why}")))
        };
        if names.len() > MAX_TOPICS || BTreeSet::from_iter(names).len() < names.len() {
            return Err(GameError::BadRequest(format!(
                "a game has at most {MAX_TOPICS} topics, and each once"
            )));
        } else if let Some(own) = own.as_ref().filter(|it| !names.contains(it)) {
            return Err(GameError::BadRequest(format!(
                "{own:?} is not among this game's `topics`"
            )));
        }
        Ok((
            own.as_ref().map(topic).transpose()?,
            names.iter().map(topic).collect::<Result<_, _>>()?,
        ))
    }
}

/// One call: `"update"`, or `{"play": ["claim", 7]}`.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Request {
    Update,
    Predict,
    #[cfg_attr(not(feature = "member"), expect(dead_code, reason = "a client has no such moves"))]
    ShowTentative(bool),
    Play(Box<RawValue>),
    Commit(String, Box<RawValue>),
    /// From now on, an outcome stays in the outbox until it is `Heard`, and not just until the next update.
    KeepOutcomes,
    Heard(Vec<u64>),
    /// The path of the owner's key.
    #[cfg_attr(not(feature = "member"), expect(dead_code, reason = "a client has no files"))]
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

fn parse<'a, T: Deserialize<'a>>(json: &'a str) -> Result<T, GameError> {
    serde_json::from_str(json).map_err(GameError::bad_request)
}

/// Checks a game for determinism, given its versions and a script. The shell is left with the last state.
pub fn check_script(request: &str, shell: Shell<'_>) -> Result<String, GameError> {
    let (versions, steps): ([u32; 2], Vec<ScriptStep>) = parse(request)?;
    let steps = steps.into_iter().map(|step| match step {
        ScriptStep::Play(Hex(player), json) => Step::Play(player, bytes(json)),
        ScriptStep::Join(Hex(player)) => Step::Presence(player, true),
        ScriptStep::Leave(Hex(player)) => Step::Presence(player, false),
        ScriptStep::Commit(Hex(player), name, value) => Step::Commit(player, name, bytes(value)),
        ScriptStep::Wait(ms) => Step::Wait(ms),
        ScriptStep::Activate => Step::Activate,
    });
    let checked = check(&mut Remote::new(shell, versions, &mut None), &Vec::from_iter(steps))?;
    let outcomes = Vec::from_iter(checked.outcomes.iter().map(OutcomeReport::from));
    Ok(json!({"outcomes": outcomes, "digest": checked.digest}).to_string())
}
