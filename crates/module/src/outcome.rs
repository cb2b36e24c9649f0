//! What a module says of itself, and what comes of a rule.

use serde::{Deserialize, Serialize};

/// A module's name: the BLAKE3 hash of its file. As text and as JSON it is in hexadecimal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ModuleId(#[serde(with = "hex")] pub [u8; 32]);

impl ModuleId {
    /// The name of the module with this file.
    pub fn of(file: &[u8]) -> Self {
        Self(blake3::hash(file).into())
    }
}

impl std::fmt::Display for ModuleId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl std::fmt::Debug for ModuleId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "ModuleId({self})")
    }
}

/// What a module's `init` says of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The version of the interface between host and module.
    pub abi: u32,
    /// The version of the rules.
    pub version: u32,
    /// The fields that have an entry for each row.
    #[serde(default)]
    pub tables: Vec<String>,
    /// The game's topics.
    #[serde(default)]
    pub topics: Vec<String>,
    /// The kinds of each move's arguments, by the move's name, if the module's language lists them.
    #[serde(default)]
    pub moves: Option<serde_json::Map<String, serde_json::Value>>,
    /// The language of the native rules whose stored game it goes on from, if it says so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stored_by: Option<Language>,
    /// Under ABI 1 this is empty, whatever the module says.
    #[serde(skip)]
    pub declared: Declared,
}

/// What a manifest says from ABI 2 on, if its language can delete or hide a field.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct Declared {
    /// The fields that have initial values.
    pub fields: Vec<String>,
    /// The methods, getters and setters that a stored field of the same name would hide.
    pub methods: Vec<String>,
    /// A hash of the migration's source, if the rules have their own.
    pub migration: Option<String>,
}

/// A language whose native rules stored their state as JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Language {
    /// Node.js, and pages.
    Node,
    /// Python.
    Python,
    /// C#.
    CSharp,
}

/// What came of a rule. Every machine gets the same, but for the words of a failure.
#[derive(Clone, Debug)]
pub struct Ran {
    /// Unless the rule was taken, the state is as it was, and there are no timers or news.
    pub verdict: Verdict,
    /// The steps that it took, which are at most its limit.
    pub steps: u64,
    /// The timers that it set, in order.
    pub timers: Vec<Timer>,
    /// The JSON of the news that it told, in order.
    pub told: Vec<String>,
    /// Its lines of log, whatever the verdict.
    pub log: Vec<String>,
}

/// How a rule ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Its changes stand.
    Taken,
    /// The rules refused, for this reason.
    Refused(String),
    /// The call is none that the rules know.
    Malformed,
    /// The words name the cause and the place. They may differ between machines, so they must never be stored.
    Failed(Failure, String),
}

/// Why a rule failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The module said so, as after a panic or an exception.
    Said,
    /// An instruction trapped.
    Trap,
    /// It used up its steps.
    Steps,
    /// Its calls nested too deeply.
    Stack,
    /// It asked for too much memory.
    Memory,
    /// It asked the host for something that is not allowed, or for too much.
    BadCall,
}

/// A timer that a rule has set.
#[derive(Clone, Debug)]
pub struct Timer {
    /// The delay in world time.
    pub after_ms: u64,
    /// The showdown that it opens.
    pub showdown: Option<Showdown>,
    /// Whether it has no delay and no showdown, and waits for a random seed instead.
    pub draw: bool,
    /// The timer's own JSON.
    pub call: String,
}

/// The terms of a showdown, as its rule chose them.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Showdown {
    /// What players commit to it by.
    pub name: String,
    /// The time from the last commitment to the timer.
    pub reveal_ms: u64,
    /// The keys of those who may take part. With none, anyone may.
    #[serde(default, deserialize_with = "keys")]
    pub players: Vec<[u8; 32]>,
    /// Whether the rule `committed` must take each commitment.
    #[serde(default)]
    pub deposit: bool,
}

fn keys<'a, D: serde::Deserializer<'a>>(input: D) -> Result<Vec<[u8; 32]>, D::Error> {
    #[derive(Deserialize)]
    struct Key(#[serde(with = "hex")] [u8; 32]);
    Ok(Vec::<Key>::deserialize(input)?.into_iter().map(|it| it.0).collect())
}

/// This machine cannot run a rule, as when it is out of memory. Others may, so it is never the rule's outcome.
/// The state is as it was.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this machine cannot run the game's rules: {0}")]
pub struct MachineError(pub String);

/// Why a module was not loaded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LoadError {
    /// Every machine finds this alike, though its words may differ.
    #[error("that is not a module of rules: {0}")]
    Invalid(String),
    /// Another machine may load it.
    #[error(transparent)]
    Machine(#[from] MachineError),
}
