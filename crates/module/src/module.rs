//! Loading a module, and running its rules.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;

use crate::instrument::layout::{CEILING_BYTES, Entry, WASM_PAGE, Why};
use crate::instrument::{glance_at, instrument};
use crate::limits::{IMAGE_BYTES, MAX_KEY_BYTES, price};
use crate::state::is_field_name;
use crate::{
    ABI, Compiled, Failure, Host, Limits, LoadError, Machine, MachineError, Manifest, ModuleId,
    Ran, State, Stop, Verdict,
};

/// A module that is valid and instrumented, and is yet to be compiled.
pub struct Prepared {
    id: ModuleId,
    code: Vec<u8>,
    source: Bytes,
    names: BTreeMap<u32, String>,
}

impl Prepared {
    /// Validates and instruments a module's file. It gives no error but [`LoadError::Invalid`].
    pub fn new(file: &[u8]) -> Result<Self, LoadError> {
        let it = instrument(file).map_err(|it| LoadError::Invalid(it.0))?;
        Ok(Self {
            id: ModuleId::of(file),
            code: it.code,
            source: it.source.into(),
            names: it.names,
        })
    }

    /// Refuses at once a file that is too large, or no WebAssembly at all.
    pub fn glance_at(file: &[u8]) -> Result<(), LoadError> {
        glance_at(file).map_err(|it| LoadError::Invalid(it.0))
    }

    /// The WebAssembly for an engine to compile. Modules that differ only in their source have the same.
    pub fn code(&self) -> &[u8] {
        &self.code
    }
}

/// A module that is ready to run. A clone shares it.
#[derive(Clone)]
pub struct Module {
    program: Arc<Program>,
    manifest: Arc<Manifest>,
}

struct Program {
    id: ModuleId,
    compiled: Box<dyn Compiled>,
    source: Bytes,
    names: BTreeMap<u32, String>,
}

impl Module {
    /// Validates, instruments and compiles a module's file, and runs its `init`. That can take seconds, unless this
    /// machine has compiled the same code before.
    #[cfg(feature = "wasmtime")]
    pub fn load(file: &[u8]) -> Result<Self, LoadError> {
        let prepared = Prepared::new(file)?;
        let compiled = crate::native::compile(prepared.code())?;
        Self::new(prepared, compiled)
    }

    /// Fails, since this build has no engine.
    #[cfg(not(feature = "wasmtime"))]
    pub fn load(_: &[u8]) -> Result<Self, LoadError> {
        let advice = "this program was built without games; build it with the default features";
        Err(MachineError(advice.into()).into())
    }

    /// Runs the `init` of a module that any engine has compiled.
    pub fn new(prepared: Prepared, compiled: impl Compiled + 'static) -> Result<Self, LoadError> {
        let Prepared { id, source, names, .. } = prepared;
        let program = Program { id, compiled: Box::new(compiled), source, names };
        let manifest = program.start()?.1;
        check_abi(&manifest)?;
        let manifest = read_manifest(&manifest).map_err(LoadError::Invalid)?;
        Ok(Self { program: program.into(), manifest: manifest.into() })
    }

    /// Its name.
    pub fn id(&self) -> ModuleId {
        self.program.id
    }

    /// What it says of itself.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Its custom section `murmuration-source`.
    pub fn source(&self) -> &[u8] {
        &self.program.source
    }

    /// Something to run rules with. It takes its memory when it first does.
    pub fn instance(&self) -> Instance {
        Instance { module: self.clone(), machine: None }
    }
}

impl std::fmt::Debug for Module {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Module({}, version {})", self.id(), self.manifest.version)
    }
}

/// A later release may run what this one cannot, so it is this machine that fails, and the module is not refused.
fn check_abi(manifest: &str) -> Result<(), MachineError> {
    let manifest = serde_json::from_str::<serde_json::Value>(manifest).unwrap_or_default();
    match manifest["abi"].as_u64().filter(|it| *it > ABI.into()) {
        Some(abi) => Err(MachineError(format!(
            "they are built for ABI {abi}, and this release has ABI {ABI}, so update it"
        ))),
        None => Ok(()),
    }
}

fn read_manifest(json: &str) -> Result<Manifest, String> {
    let invalid = |it| format!("its manifest is not valid: {it}");
    let mut manifest: Manifest = serde_json::from_str(json).map_err(invalid)?;
    match manifest.abi {
        0 => return Err("there is no ABI 0".into()),
        1 => {}
        _ => manifest.declared = serde_json::from_str(json).map_err(invalid)?,
    }
    for (what, names) in [("tables", &manifest.tables), ("topics", &manifest.topics)] {
        let fit = names.iter().filter(|it| is_field_name(it) && it.len() <= MAX_KEY_BYTES);
        if names.len() > 1_024 || fit.collect::<BTreeSet<_>>().len() < names.len() {
            return Err(format!(
                "it may have up to 1,024 {what}, each with its own name of 1 to {MAX_KEY_BYTES} bytes"
            ));
        }
    }
    Ok(manifest)
}

/// Has instrumented code do something of its own, which cannot trap.
fn order(machine: &mut dyn Machine, entry: Entry, argument: i64) -> Result<i64, MachineError> {
    machine.enter(entry as i32, argument, &mut Host::default()).map_err(|stop| match stop {
        Stop::Trap { words, .. } => MachineError(words),
        Stop::Machine(error) => error,
    })
}

impl Program {
    /// A new machine as `init` leaves it, and the manifest.
    fn start(&self) -> Result<(Box<dyn Machine>, String), LoadError> {
        let mut machine = self.compiled.instantiate()?;
        let mut host = Host::new(None, self.source.clone(), Limits::INIT);
        match self.run(&mut *machine, Entry::Init, &mut host) {
            Err(_) if machine.was_cramped() => {
                drop(machine);
                return self.start();
            }
            ran => ran?,
        };
        let why = match (host.verdict, host.manifest) {
            (Verdict::Failed(_, words) | Verdict::Refused(words), _) => {
                format!("it failed to start: {words}")
            }
            (Verdict::Malformed, _) | (_, None) => "its `init` gave no manifest".into(),
            (_, Some(manifest)) if order(&mut *machine, Entry::Keep, 0)? != 0 => {
                return Ok((machine, manifest));
            }
            _ => format!(
                "its `init` writes beyond the first {} MiB of its memory",
                IMAGE_BYTES >> 20
            ),
        };
        Err(LoadError::Invalid(why))
    }

    /// Runs one of the module's exports, leaves the verdict in `host`, and gives the steps that it took.
    fn run(
        &self,
        machine: &mut dyn Machine,
        entry: Entry,
        host: &mut Host,
    ) -> Result<u64, MachineError> {
        let limit = host.left.steps.min(Limits::LARGE.steps);
        let memory_bytes = host.left.memory_bytes.min(CEILING_BYTES);
        order(machine, Entry::Allow, (memory_bytes / WASM_PAGE).into())?;
        let taken = |status: i64| (limit as i64 - (status >> 3)) as u64;
        let (trap, functions) = match machine.enter(entry as i32, limit as i64, host) {
            Ok(status) => return Ok(taken(status)),
            Err(Stop::Machine(error)) => return Err(error),
            Err(Stop::Trap { words, functions }) => (words, functions),
        };
        let status = order(machine, Entry::Status, 0)?;
        let halt = host.halt.take();
        let mut steps = taken(status) + halt.as_ref().map_or(0, |it| it.1);
        let (failure, words) = match (Why::of(status), halt) {
            (Why::MachineFull, _) => return Err(MachineError("it has no memory left".into())),
            (_, Some((halt, _))) if halt.failure != Failure::Steps => (halt.failure, halt.words),
            (_, halt) if halt.is_some() || steps > limit => (Failure::Steps, out_of_steps(limit)),
            (Why::Stack, _) => (Failure::Stack, "its calls nest too deeply".into()),
            (Why::Memory, _) => {
                (Failure::Memory, format!("it needs over {} MiB of memory", memory_bytes >> 20))
            }
            (Why::Halted, _) => (Failure::Trap, "it aborted".into()),
            (Why::None, _) => {
                // The count was in a local of the function that trapped, and is lost.
                steps = limit;
                (Failure::Trap, format!("it trapped ({trap})"))
            }
        };
        if !matches!(host.verdict, Verdict::Failed(..)) && entry != Entry::Locate {
            let burden = host.burden().filter(|_| failure == Failure::Steps).unwrap_or_default();
            let words = words + &self.place(machine, &functions)? + &burden;
            host.verdict = Verdict::Failed(failure, words);
        }
        Ok(steps)
    }

    /// Where a trap happened: what the module's `locate` says, or else the names of the running functions.
    fn place(&self, machine: &mut dyn Machine, functions: &[u32]) -> Result<String, MachineError> {
        let mut host = Host::new(None, Bytes::new(), Limits::LOCATE);
        self.run(machine, Entry::Locate, &mut host)?;
        if let Verdict::Failed(_, place) = host.verdict {
            return Ok(format!(" {place}"));
        }
        let names = functions.iter().filter_map(|it| self.names.get(it));
        let mut names: Vec<_> = names
            .map(|it| format!("{:.200}", format!("{:#}", rustc_demangle::demangle(it))))
            .collect();
        names.dedup();
        Ok(if names.is_empty() {
            String::new()
        } else {
            format!(" in {}", names.join(", called by "))
        })
    }
}

fn out_of_steps(limit: u64) -> String {
    format!("it ran out of its {limit} steps")
}

/// Runs a module's rules, one at a time. Each starts from the memory that `init` left, so it does not matter which
/// instance runs which.
pub struct Instance {
    module: Module,
    machine: Option<Box<dyn Machine>>,
}

impl Instance {
    /// The module that it runs.
    pub fn module(&self) -> &Module {
        &self.module
    }

    /// Runs a rule. The state changes only if the rule is taken.
    pub fn run(
        &mut self,
        state: &mut State,
        input: &[u8],
        limits: Limits,
    ) -> Result<Ran, MachineError> {
        self.run_inheriting(state, input, limits, None)
    }

    /// Runs a rule that can read the bytes of a state that native Rust rules stored.
    pub fn run_inheriting(
        &mut self,
        state: &mut State,
        input: &[u8],
        limits: Limits,
        inherited: Option<Bytes>,
    ) -> Result<Ran, MachineError> {
        let program = &self.module.program;
        // After any error the machine is dropped, since its memory may be in any state.
        let mut machine =
            match self.machine.take().map_or_else(|| program.start().map(|it| it.0), Ok) {
                Ok(machine) => machine,
                Err(LoadError::Machine(error)) => return Err(error),
                Err(LoadError::Invalid(why)) => {
                    return Err(MachineError(format!("they started before, but now {why}")));
                }
            };
        let mut host = Host {
            inherited: inherited.clone(),
            is_abi_1: self.module.manifest().abi == 1,
            ..Host::new(Some(state.clone()), Bytes::copy_from_slice(input), limits)
        };
        let steps = match program.run(&mut *machine, Entry::Rule, &mut host) {
            Err(_) if machine.was_cramped() => {
                drop((machine, host));
                return self.run_inheriting(state, input, limits, inherited);
            }
            steps => steps?,
        };
        let reset = order(&mut *machine, Entry::Reset, 0)? as u64;
        self.machine = (reset & 1 == 0).then_some(machine);

        let Host { mut verdict, mut timers, mut told, log, .. } = host;
        let steps = steps + (reset >> 1) * price::DIRTY_PAGE;
        if steps > limits.steps && !matches!(verdict, Verdict::Failed(..)) {
            verdict = Verdict::Failed(Failure::Steps, out_of_steps(limits.steps));
        }
        let is_judged = verdict == Verdict::Taken && !host.is_abi_1;
        if let Some(why) =
            host.state.as_ref().filter(|_| is_judged).and_then(|it| it.outgrows(state))
        {
            verdict = Verdict::Failed(Failure::BadCall, why);
        }
        match host.state {
            Some(changed) if verdict == Verdict::Taken => *state = changed,
            _ => (timers, told) = Default::default(),
        }
        Ok(Ran { verdict, steps: steps.min(limits.steps), timers, told, log })
    }
}
