//! The orders that a shell carries out. Each is a JSON array, and `COPY` is 0 for the final state and 1 for the second.
//!
//! | Order | The shell | And answers |
//! |---|---|---|
//! | `["load", COPY, VERSION, STATE]` | Replaces that state, with a new one if `STATE` is null | Nothing |
//! | `["save"]` | | The final state as JSON |
//! | `["run", COPY, RULE, CALL, CONTEXT]` | Runs a rule, and undoes it if it throws | Nothing, or a [`Ran`] |
//! | `["guess", 1, RULE, CALL, CONTEXT]` | The same, and remembers how to undo it | The same |
//! | `["undo"]` | Undoes all guesses | Nothing |
//!
//! In a game with topics, a member's other topics have the copies from 2 on, by their places among the game's topics.
//! A client uses that of its own topic for its [audit](crate::audit). `["save", COPY]` asks for one of those.
//!
//! `CALL` is the JSON of a move or a timer, or else null. `CONTEXT` is `[account, player, now, position, revealed]`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use murmuration_chain::types::PeerId;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::vetting::vetted;
use super::{Hex, bytes};
use crate::GameError;
use crate::context::{Wish, millis};
use crate::host::{Call, Host, Occasion, Refusal};

/// Carries out one order. An error ends the session.
pub type Shell<'a> = &'a mut dyn FnMut(&str) -> Result<String, String>;

/// A second state that lacks this many rules is dropped. It is half a minute of a full world.
const MAX_LAG: usize = 65_536;

/// The rules that the second state lacks, each as the end of an order. There are none if it must be loaded anew.
pub(super) type Second = Option<Vec<String>>;

pub(super) struct Remote<'a, 'b> {
    shell: Shell<'b>,
    versions: [u32; 2],
    second: &'a mut Second,
    /// The final state that it has turned to.
    copy: usize,
}

/// How a rule ended, unless it succeeded and asked for nothing.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Ran {
    Asked { timers: Vec<(Wish, Box<RawValue>)>, told: Vec<Box<RawValue>> },
    Illegal(String),
    Malformed,
    Failed(String),
}

#[derive(Serialize)]
struct RevealedReport<'a> {
    values: BTreeMap<&'a str, &'a RawValue>,
    withheld: Vec<&'a str>,
    seed: Option<Hex>,
}

/// A value that is not JSON counts as withheld. The seed is written in hex, as a key is.
fn report_revealed(at: &Occasion) -> Option<RevealedReport<'_>> {
    let (it, account) = (at.revealed.as_ref()?, |key| at.accounts[key].as_str());
    let values = BTreeMap::from_iter(
        it.values.iter().filter_map(|(key, json)| Some((account(key), vetted(json)?))),
    );
    let unreadable = it.values.keys().filter(|key| vetted(&it.values[key]).is_none());
    let withheld = it.withheld.iter().chain(unreadable).map(account).collect();
    Some(RevealedReport { values, withheld, seed: it.seed.map(PeerId).map(Hex) })
}

/// The end of an order to run a rule, unless the call is malformed.
fn describe(at: &Occasion, call: &Call) -> Option<String> {
    let (rule, json) = match call {
        Call::Move(json) => ("move", Some(vetted(json)?)),
        Call::Timer(json) => ("timer", Some(serde_json::from_slice(json).ok()?)),
        Call::Start => ("start", None),
        Call::Joined => ("joined", None),
        Call::Left => ("left", None),
        Call::Migrate => ("migrate", None),
    };
    let revealed = report_revealed(at);
    let context = (&at.account, Hex(at.player), millis(at.now), at.position, revealed);
    Some(
        serde_json::to_string(&(rule, json, context)).expect("an order is plain data").split_off(1),
    )
}

impl<'a, 'b> Remote<'a, 'b> {
    pub fn new(shell: Shell<'b>, versions: [u32; 2], second: &'a mut Second) -> Self {
        Self { shell, versions, second, copy: 0 }
    }

    fn order(&mut self, doing: &str, order: &str) -> Result<String, GameError> {
        (self.shell)(order).map_err(|error| GameError::Broken(format!("cannot {doing}: {error}")))
    }

    fn load_copy(
        &mut self,
        copy: usize,
        version: u32,
        saved: Option<&[u8]>,
    ) -> Result<(), GameError> {
        let other = |_| {
            GameError::Broken("cannot load a state that a game in another language saved".into())
        };
        let state: &RawValue = serde_json::from_slice(saved.unwrap_or(b"null")).map_err(other)?;
        self.order("load its state", &format!(r#"["load",{copy},{version},{state}]"#)).map(drop)
    }

    fn run_rule(
        &mut self,
        start: &str,
        end: &str,
        at: &mut Occasion,
    ) -> Result<Option<Refusal>, GameError> {
        let answer = self.order("go on", &[start, end].concat())?;
        if answer.is_empty() {
            return Ok(None);
        }
        let garbled = |error| GameError::Broken(format!("gave a rule's result wrongly: {error}"));
        Ok(match serde_json::from_str(&answer).map_err(garbled)? {
            Ran::Asked { timers, told } => {
                at.timers.extend(timers.into_iter().map(|(wish, json)| (wish, bytes(json))));
                at.told = told;
                None
            }
            Ran::Illegal(reason) => Some(Refusal::Illegal(reason)),
            Ran::Malformed => Some(Refusal::Malformed),
            Ran::Failed(words) => Some(Refusal::Failed(words)),
        })
    }
}

impl Host for Remote<'_, '_> {
    fn versions(&self) -> RangeInclusive<u32> {
        self.versions[0]..=self.versions[1]
    }

    fn turn_to(&mut self, place: Option<usize>) {
        self.copy = place.map_or(0, |it| it + 2);
    }

    fn load(&mut self, version: u32, saved: Option<&[u8]>) -> Result<(), GameError> {
        *self.second = None;
        self.load_copy(self.copy, version, saved)
    }

    fn save(&mut self) -> Result<Vec<u8>, GameError> {
        let copy = if self.copy > 0 { format!(",{}", self.copy) } else { String::new() };
        self.order("save its state", &format!(r#"["save"{copy}]"#)).map(String::into_bytes)
    }

    fn run(&mut self, at: &mut Occasion, call: &Call) -> Result<Option<Refusal>, GameError> {
        let Some(end) = describe(at, call) else { return Ok(Some(Refusal::Malformed)) };
        let refusal = self.run_rule(&format!(r#"["run",{},"#, self.copy), &end, at)?;
        self.second.take_if(|lag| lag.len() >= MAX_LAG);
        if let (Some(lag), None, 0) = (&mut self.second, &refusal, self.copy) {
            lag.push(end);
        }
        Ok(refusal)
    }

    fn rebase(&mut self, version: u32) -> Result<(), GameError> {
        match self.second.take() {
            Some(lag) => {
                self.order("go on", r#"["undo"]"#)?;
                for end in lag {
                    self.order("go on", &[r#"["run",1,"#, &end].concat())?;
                }
            }
            None => {
                let saved = self.save()?;
                self.load_copy(1, version, Some(&saved))?;
            }
        }
        *self.second = Some(Vec::new());
        Ok(())
    }

    fn guess(&mut self, at: &mut Occasion, call: &Call) -> Result<Option<Refusal>, GameError> {
        let Some(end) = describe(at, call) else { return Ok(Some(Refusal::Malformed)) };
        self.run_rule(r#"["guess",1,"#, &end, at)
    }

    fn follows_cheaply(&self) -> bool {
        true
    }
}
