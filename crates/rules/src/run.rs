//! One rule, from the host's input to its effects. It only reads the store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use crate::fields::{self, Source, Write};
use crate::rules::Saved;
use crate::{Context, PeerId, Position, Revealed, Rules, Versions, inherited, json};

/// What a rule that has succeeded does.
#[derive(Debug, Default)]
pub struct Effects {
    /// The changes of the store, in order.
    pub writes: Vec<Write>,
    /// Each timer that it sets, as JSON.
    pub timers: Vec<Vec<u8>>,
    /// What it tells the screen, as JSON.
    pub told: Vec<Vec<u8>>,
}

/// Why a rule does nothing.
#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The rules refuse the move.
    Illegal(String),
    /// It is no move or timer of this game.
    Malformed,
    /// The state or a timer cannot be loaded or stored.
    Failed(String),
}

/// The rule, its argument, the account, its key, the time, the position, the topic and a showdown's result.
type Input<'a> =
    (&'a str, IgnoredAny, String, Option<&'a str>, u64, u64, Option<String>, Option<Shown>);

/// A showdown's result, by account.
#[derive(Deserialize)]
struct Shown {
    /// In hex.
    bytes: BTreeMap<String, String>,
    withheld: Vec<String>,
    seed: Option<PeerId>,
    keys: BTreeMap<String, PeerId>,
}

#[derive(Deserialize)]
struct Migration {
    from: u32,
}

#[derive(Serialize)]
struct Manifest {
    abi: u32,
    version: u32,
    tables: Vec<&'static str>,
    topics: &'static [&'static str],
    moves: (),
}

/// What a module says of itself.
pub fn manifest<G: Versions>() -> Result<Vec<u8>, String> {
    let tables = fields::tables(&G::Newest::default()).map_err(unstorable)?;
    let (version, topics) = (*G::ALL.end(), G::Newest::TOPICS);
    json::write(&Manifest { abi: 2, version, tables, topics, moves: () })
        .map_err(|it| it.to_string())
}

fn unstorable(why: String) -> String {
    format!("the state cannot be stored: {why}")
}

fn unloadable(why: String) -> String {
    format!("the state cannot be loaded: {why}")
}

impl From<String> for Refusal {
    fn from(why: String) -> Self {
        Self::Failed(why)
    }
}

impl Effects {
    /// Takes what a rule has asked for.
    pub(crate) fn add<T: Serialize + DeserializeOwned>(
        &mut self,
        ctx: Context<T>,
    ) -> Result<(), String> {
        for (wish, timer) in ctx.timers {
            let unfit = |why| format!("JSON cannot carry a timer: {why}");
            let wish = json::write(&wish).map_err(unfit)?;
            let timer = json::write_exactly(&timer).map_err(unfit)?;
            self.timers.push([b"[", &wish[..], b",", &timer, b"]"].concat());
        }
        self.told.extend(ctx.told);
        Ok(())
    }
}

impl Shown {
    fn give_to<T>(self, ctx: &mut Context<T>) {
        let key = |account: &String| self.keys[account];
        let bytes = |text| hex::decode(text).expect("the host writes hex").into();
        ctx.revealed = Some(Revealed {
            values: self.bytes.iter().map(|(account, text)| (key(account), bytes(text))).collect(),
            withheld: self.withheld.iter().map(key).collect(),
            seed: self.seed.map(|it| it.0),
        });
        ctx.accounts = self.keys.into_iter().map(|(account, key)| (key, account)).collect();
    }
}

/// The second item of a rule's input. `RawValue` would refuse one key, which a player can choose.
fn call_in(input: &[u8]) -> Option<&str> {
    let rest = &input[input.iter().position(|it| *it == b',')? + 1..];
    let mut values = serde_json::Deserializer::from_slice(rest).into_iter::<IgnoredAny>();
    values.next()?.ok()?;
    str::from_utf8(rest[..values.byte_offset()].trim_ascii()).ok()
}

/// Runs the rule that `input` names. `inherited` is asked for a stored native game's state, in a migration.
pub fn run<G: Versions>(
    input: &[u8],
    store: &Arc<dyn Source>,
    inherited: impl FnOnce() -> Option<Vec<u8>>,
) -> Result<Effects, Refusal> {
    let (rule, IgnoredAny, account, player, now_ms, position, topic, shown): Input =
        serde_json::from_slice(input).map_err(|_| Refusal::Malformed)?;
    let call = call_in(input).ok_or(Refusal::Malformed)?;
    let mut ctx = Context::new(None, Duration::from_millis(now_ms), Position(position));
    (ctx.account, ctx.topic, ctx.player) =
        (account, topic, player.and_then(|it| it.parse().ok()).unwrap_or(ctx.player));
    if let Some(shown) = shown {
        shown.give_to(&mut ctx);
    }

    let mut effects = Effects::default();
    let mut state: G::Newest = match rule {
        "start" => Default::default(),
        "migrate" => {
            let Migration { from } = json::read(call.as_bytes()).or(Err(Refusal::Malformed))?;
            ctx.lend(|at| migrate::<G>(from, store, inherited(), at, &mut effects)).0?
        }
        _ => fields::load(store, false).map_err(unloadable)?,
    };
    match rule {
        "move" => {
            let action = json::read(call.as_bytes()).or(Err(Refusal::Malformed))?;
            state.check(&ctx, &action).map_err(|it| Refusal::Illegal(it.0))?;
            state.apply(&mut ctx, action);
        }
        "timer" => state.timer(&mut ctx, inherited::timer(call).ok_or(Refusal::Malformed)?),
        "committed" => {
            let name: String = json::read(call.as_bytes()).or(Err(Refusal::Malformed))?;
            state.committed(&mut ctx, &name).map_err(|it| Refusal::Illegal(it.0))?;
        }
        "start" => state.start(&mut ctx),
        "joined" => state.joined(&mut ctx),
        "left" => state.left(&mut ctx),
        _ => {}
    }
    effects.writes = fields::save(&state, &**store).map_err(unstorable)?;
    effects.add(ctx)?;
    // The host resets the memory, which is quicker than freeing it.
    if cfg!(target_arch = "wasm32") {
        std::mem::forget(state);
    }
    Ok(effects)
}

fn migrate<G: Versions>(
    from: u32,
    store: &Arc<dyn Source>,
    inherited: Option<Vec<u8>>,
    at: &Context,
    effects: &mut Effects,
) -> Result<G::Newest, String> {
    const ADVICE: &str =
        "to change the state's fields, implement `Patch` and export `Patched<Old, New>`";
    let old = match &inherited {
        Some(bytes) => G::load(from, Saved::Inherited(bytes))?,
        None if from == *G::ALL.end() && store.fields().is_empty() => return Ok(Default::default()),
        None => G::read(from, store).map_err(|why| format!("{}; {ADVICE}", unloadable(why)))?,
    };
    if let (Some(same), None) = (old.newest(), inherited) {
        let kept = fields::names(same)?;
        if let Some(lost) = store.fields().iter().find(|it| !kept.contains(&it.as_str())) {
            return Err(format!("the field `{lost}` would be lost; {ADVICE}"));
        }
    }
    old.upgrade(at, effects)
}
