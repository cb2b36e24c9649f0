//! Modules from text, and a second engine that shares no compiler with the first.

use murmuration_module::*;

pub const IMPORTS: &str = r#"
    (import "murmuration" "input" (func $input (param i32 i32) (result i32)))
    (import "murmuration" "get" (func $get (param i32 i32 i32 i32) (result i32)))
    (import "murmuration" "put" (func $put (param i32 i32 i32 i32)))
    (import "murmuration" "delete" (func $delete (param i32 i32)))
    (import "murmuration" "next" (func $next (param i32 i32 i32 i32 i32) (result i32)))
    (import "murmuration" "fields" (func $fields (param i32 i32) (result i32)))
    (import "murmuration" "count" (func $count (param i32 i32) (result i32)))
    (import "murmuration" "inherited" (func $inherited (param i32 i32 i32) (result i32)))
    (import "murmuration" "say" (func $say (param i32 i32 i32)))"#;

pub const MANIFEST: &str = r#"{"abi":1,"version":1}"#;

/// Turns each `«text»` into the address and length of that text, and adds the data. A `¦` stands for a zero byte.
pub fn assemble(parts: &str) -> Vec<u8> {
    let (mut code, mut data) = (String::new(), Vec::new());
    for (index, part) in parts.split(['«', '»']).enumerate() {
        if index % 2 == 0 {
            code += part;
        } else {
            let part = part.replace('¦', "\0");
            code += &format!("(i32.const {}) (i32.const {})", 32_768 + data.len(), part.len());
            data.extend(part.bytes());
        }
    }
    let data = String::from_iter(data.iter().map(|it| format!("\\{it:02x}")));
    wat::parse_str(format!(r#"(module {code} (data (i32.const 32768) "{data}"))"#)).unwrap()
}

/// A module with this body for its `rule`, and any other parts. `$answer` refuses with what a call has put at 0.
pub fn file(rule: &str, more: &str) -> Vec<u8> {
    assemble(&format!(
        r#"{IMPORTS} (memory 2) {more}
        (func $answer (param i32)
            (if (i32.lt_s (local.get 0) (i32.const 0)) (then (call $say (i32.const 1) «none») return))
            (call $say (i32.const 1) (i32.const 0) (local.get 0)))
        (func (export "init") (call $say (i32.const 0) «{MANIFEST}»))
        (func $rule (export "rule") {rule})"#
    ))
}

/// Runs a rule twice in each engine, and gives what they agree on.
pub fn run_with(file: &[u8], state: &mut State, input: &[u8], limits: Limits) -> Ran {
    let mut all = Vec::new();
    for module in [interpreted(file).unwrap(), Module::load(file).unwrap()] {
        let mut instance = module.instance();
        for _ in 0..2 {
            let mut state = state.clone();
            all.push((instance.run(&mut state, input, limits).unwrap(), state));
        }
    }
    for (ran, after) in &all {
        assert_eq!(summary(ran, after), summary(&all[0].0, &all[0].1));
        assert!(ran.verdict == Verdict::Taken || after.store().is_same(state.store()));
    }
    let ran;
    (ran, *state) = all.pop().unwrap();
    ran
}

/// It has a twentieth of a rule's steps, since the second engine is slow.
pub fn run(rule: &str, more: &str, state: &mut State) -> Ran {
    run_with(&file(rule, more), state, b"[7]", Limits { steps: 50_000_000, ..Limits::RULE })
}

/// All that must be the same on every machine.
pub fn summary(ran: &Ran, state: &State) -> String {
    let verdict = match &ran.verdict {
        Verdict::Failed(failure, _) => format!("{failure:?}"),
        other => format!("{other:?}"),
    };
    format!(
        "{verdict} {} {} {:?} {:?}",
        ran.steps,
        hex::encode(&state.root()[..8]),
        ran.timers,
        ran.told
    )
}

pub fn failure(ran: Ran) -> (Failure, String) {
    let Verdict::Failed(failure, words) = ran.verdict else { panic!("{ran:?}") };
    (failure, words)
}

pub fn interpreter() -> wasmi::Engine {
    wasmi::Engine::new(
        wasmi::Config::default().set_max_recursion_depth(1 << 20).set_max_stack_height(64 << 20),
    )
}

pub fn interpreted(file: &[u8]) -> Result<Module, LoadError> {
    let prepared = Prepared::new(file)?;
    let compiled = Wasmi(wasmi::Module::new(&interpreter(), prepared.code()).unwrap());
    Module::new(prepared, compiled)
}

pub struct Wasmi(pub wasmi::Module);

struct Running(wasmi::Store<Host>, wasmi::TypedFunc<(i32, i64), i64>);

impl Compiled for Wasmi {
    fn instantiate(&self) -> Result<Box<dyn Machine>, MachineError> {
        let mut store = wasmi::Store::new(self.0.engine(), Host::default());
        let call = wasmi::Func::wrap(
            &mut store,
            |mut caller: wasmi::Caller<Host>, import, a, b, c, d, e, steps| {
                let memory = caller.get_export("memory").unwrap().into_memory().unwrap();
                let (mut memory, host) = memory.data_and_store_mut(&mut caller);
                host.call(&mut memory, [import, a, b, c, d, e], steps)
            },
        );
        let instance = wasmi::Instance::new(&mut store, &self.0, &[call.into()]).unwrap();
        let enter = instance.get_typed_func(&store, "enter").unwrap();
        Ok(Box::new(Running(store, enter)))
    }
}

impl Machine for Running {
    fn enter(&mut self, entry: i32, argument: i64, host: &mut Host) -> Result<i64, Stop> {
        std::mem::swap(self.0.data_mut(), host);
        let result = self.1.call(&mut self.0, (entry, argument));
        std::mem::swap(self.0.data_mut(), host);
        result.map_err(|error| match error.as_trap_code() {
            None | Some(wasmi::TrapCode::StackOverflow) => {
                Stop::Machine(MachineError(error.to_string()))
            }
            Some(_) => Stop::Trap { words: error.to_string(), functions: Vec::new() },
        })
    }
}
