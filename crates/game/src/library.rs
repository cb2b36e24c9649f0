//! The modules that a game has loaded, and how one rule is called.

use std::collections::BTreeMap;

use murmuration_chain::types::{PeerId, Position, Topic};
use murmuration_module::{
    Instance, Limits, LoadError, MachineError, Module, ModuleId, Ran, State, Verbatim, Verdict,
};
use serde_json::value::RawValue;

use crate::vetting::vetted;

/// Validates, compiles and initialises a module's file, with this machine's engine.
pub type Load = fn(&[u8]) -> Result<Module, LoadError>;

#[cfg(test)]
thread_local! {
    /// The steps of all the rules that this thread has run.
    pub(crate) static STEPS_RUN: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
    /// A module that this thread's machine cannot run.
    pub(crate) static BROKEN: std::cell::Cell<Option<ModuleId>> = const { std::cell::Cell::new(None) };
}

/// Why a game cannot take its next step.
#[derive(Debug)]
pub(crate) enum Halt {
    /// It can once the library has this module. Nothing has changed.
    Needs(ModuleId),
    /// It cannot on this machine, for this reason. The step may be half done.
    Stuck(String),
}

impl From<MachineError> for Halt {
    fn from(error: MachineError) -> Self {
        Self::Stuck(error.to_string())
    }
}

/// Which rule to run.
#[derive(Clone, Copy)]
pub(crate) enum Rule<'a> {
    Start,
    /// Bytes from any peer, which should be a move's JSON.
    Move(&'a [u8]),
    /// Its JSON, and the result of its showdown.
    Timer(&'a [u8], Option<&'a RawValue>),
    /// A commitment in the showdown of this name, which takes deposits.
    Committed(&'a str),
    Joined,
    Left,
    Migrate {
        from: u32,
        /// The fields that the last rules declared, and have since deleted.
        deleted: &'a [String],
        /// A native game's state.
        inherited: Option<&'a bytes::Bytes>,
    },
    /// It only loads the state, or this entry, and writes it back.
    #[cfg(feature = "member")]
    TryOut(Option<&'a murmuration_module::Entry>),
}

/// All that a rule is told besides its state.
pub(crate) struct Call<'a> {
    pub rule: Rule<'a>,
    /// Its key and its account.
    pub player: Option<(PeerId, &'a str)>,
    pub time_ms: u64,
    pub position: Position,
    pub topic: Option<&'a Topic>,
}

impl Call<'_> {
    /// The module's input, unless a move or a timer is no JSON that every language reads alike.
    fn input(&self, abi: u32) -> Option<Vec<u8>> {
        let from;
        let (name, call, revealed) = match self.rule {
            Rule::Start => ("start", None, None),
            Rule::Move(json) => ("move", Some(vetted(json)?.get()), None),
            Rule::Timer(json, revealed) if abi == 1 => {
                ("timer", Some(serde_json::from_slice::<&RawValue>(json).ok()?.get()), revealed)
            }
            Rule::Timer(json, revealed) => ("timer", Some(str::from_utf8(json).ok()?), revealed),
            Rule::Committed(name) => {
                from = serde_json::value::to_raw_value(name).ok()?;
                ("committed", Some(from.get()), None)
            }
            Rule::Joined => ("joined", None, None),
            Rule::Left => ("left", None, None),
            Rule::Migrate { from: version, deleted, .. } => {
                let mut call = serde_json::json!({ "from": version });
                if !deleted.is_empty() {
                    call["deleted"] = deleted.into();
                }
                from = serde_json::value::to_raw_value(&call).ok()?;
                ("migrate", Some(from.get()), None)
            }
            #[cfg(feature = "member")]
            Rule::TryOut(entry) => {
                from = serde_json::value::to_raw_value(&entry).ok()?;
                ("try out", Some(from.get()), None)
            }
        };
        let (key, account) =
            self.player.map_or((String::new(), ""), |it| (hex::encode(it.0.0), it.1));
        let topic = self.topic.map(Topic::to_string);
        let input = (
            name,
            call.map(Verbatim),
            account,
            key,
            self.time_ms,
            self.position.0,
            topic,
            revealed,
        );
        serde_json::to_vec(&input).ok()
    }

    pub fn run(
        &self,
        rules: &mut Instance,
        state: &mut State,
        limits: Limits,
    ) -> Result<Ran, MachineError> {
        let Some(input) = self.input(rules.module().manifest().abi) else {
            let (timers, told, log) = Default::default();
            return Ok(Ran { verdict: Verdict::Malformed, steps: 0, timers, told, log });
        };
        let inherited =
            if let Rule::Migrate { inherited, .. } = self.rule { inherited.cloned() } else { None };
        let ran = rules.run_inheriting(state, &input, limits, inherited)?;
        #[cfg(test)]
        {
            STEPS_RUN.set(STEPS_RUN.get() + ran.steps);
            if BROKEN.get() == Some(rules.module().id()) {
                return Err(MachineError("a test has broken it".into()));
            }
        }
        Ok(ran)
    }
}

pub(crate) struct Library {
    load: Load,
    modules: BTreeMap<ModuleId, Result<Instance, LoadError>>,
}

impl Library {
    pub fn new(load: Load) -> Self {
        Self { load, modules: BTreeMap::new() }
    }

    /// Compiles a module, which can take seconds.
    pub fn add(&mut self, file: &[u8]) -> ModuleId {
        let id = ModuleId::of(file);
        if !self.modules.get(&id).is_some_and(Result::is_ok) {
            self.modules.insert(id, (self.load)(file).map(|it| it.instance()));
        }
        id
    }

    /// The module, or else why every machine refuses it.
    pub fn judge(&mut self, id: ModuleId) -> Result<Result<&mut Instance, String>, Halt> {
        match self.modules.get_mut(&id).ok_or(Halt::Needs(id))? {
            Ok(rules) => Ok(Ok(rules)),
            Err(error @ LoadError::Invalid(_)) => Ok(Err(error.to_string())),
            Err(error) => Err(Halt::Stuck(error.to_string())),
        }
    }

    pub fn get(&mut self, id: ModuleId) -> Result<&mut Instance, Halt> {
        self.judge(id)?.map_err(Halt::Stuck)
    }

    pub fn has(&self, id: ModuleId) -> bool {
        self.modules.contains_key(&id)
    }

    pub fn retain(&mut self, is_needed: impl Fn(ModuleId) -> bool) {
        self.modules.retain(|id, _| is_needed(*id));
    }
}
