//! Wasmtime, the engine of members.
//!
//! It runs inside other people's programs, so it assumes nothing of their signals, stacks, floating-point mode or forks.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use wasmtime::{Caller, Config, Engine, Func, Trap, TypedFunc, WasmBacktrace};

use crate::cache::Cached;
use crate::instrument::layout::Entry;
use crate::{Compiled, Host, Machine, MachineError, Stop, with_default_floats, with_stack};

/// So many modules' compiled code is kept in the process.
const KEPT: usize = 8;
/// Cranelift spills a value into at most 16 bytes, so this is twice what the instrumented stack's slots can need. But
/// it also keeps shared expressions alive across calls, and those have no slot. So [`Code::enlarge`] may add to it.
const FIRST_STACK_BYTES: usize = 1 << 20;
/// What the host may use above the deepest frame of a rule, and all that instrumented code's own orders use.
const HOST_STACK_BYTES: usize = 128 << 10;
/// Cranelift recurses only to a fixed depth.
const COMPILER_STACK_BYTES: usize = 8 << 20;

fn trouble(error: impl std::fmt::Display) -> MachineError {
    MachineError(format!("{error:#}"))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn engine(stack_bytes: usize) -> Result<Engine, MachineError> {
    let mut config = Config::new();
    config
        .max_wasm_stack(stack_bytes)
        .async_stack_size(stack_bytes)
        .wasm_backtrace_max_frames(NonZero::new(12))
        .memory_init_cow(false)
        // A program may block a fault's signal, or give it to a crash reporter. Journal 8402 has the checks' cost.
        .signals_based_traps(false);
    Engine::new(&config).map_err(trouble)
}

/// Compiles instrumented code. Threads that want the same code at once wait for one compilation.
pub(crate) fn compile(code: &[u8]) -> Result<Code, MachineError> {
    type Slot = Arc<Mutex<Option<wasmtime::Module>>>;
    /// A forked process lacks the thread that may hold one of its parent's slots, so the key names the process.
    static RECENT: Mutex<VecDeque<((u32, blake3::Hash), Slot)>> = Mutex::new(VecDeque::new());
    let key = (std::process::id(), blake3::hash(code));
    let slot = {
        let mut recent = lock(&RECENT);
        let known = recent.iter().position(|it| it.0 == key).and_then(|it| recent.remove(it));
        recent.push_front(known.unwrap_or((key, Slot::default())));
        recent.truncate(KEPT);
        recent[0].1.clone()
    };
    let mut slot = lock(&slot);
    let module = match &*slot {
        Some(module) => module,
        None => slot.insert(with_stack(FIRST_STACK_BYTES, || load(code)).map_err(trouble)??),
    };
    Ok(Code(Arc::new(Mutex::new(module.clone()))))
}

fn load(code: &[u8]) -> Result<wasmtime::Module, MachineError> {
    let engine = engine(FIRST_STACK_BYTES)?;
    let cached = Cached::of(&engine, code);
    if let Some(module) = cached.as_ref().and_then(|it| it.load(&engine)) {
        return Ok(module);
    }
    // One core is left to the peer, and the threads end with the work.
    let threads = std::thread::available_parallelism().map_or(1, |it| (it.get() - 1).clamp(1, 8));
    let module = rayon::ThreadPoolBuilder::new()
        .num_threads(threads)
        .thread_name(|_| "rules-compiler".into())
        .stack_size(COMPILER_STACK_BYTES)
        // Cranelift folds constants with the processor's own arithmetic.
        .build_scoped(
            |thread| with_default_floats(|| thread.run()),
            |pool| pool.install(|| wasmtime::Module::new(&engine, code)),
        )
        .map_err(trouble)?
        .map_err(trouble)?;
    // A cache that cannot be written costs only time.
    _ = cached.map(|it| it.store(&module));
    Ok(module)
}

/// Compiled code, in an engine that has as much stack as its frames have needed so far.
#[derive(Clone)]
pub(crate) struct Code(Arc<Mutex<wasmtime::Module>>);

impl Code {
    /// Gives later instances more than the `stack_bytes` that a rule has used up. Every rule nests to a bounded depth,
    /// so some size is enough.
    fn enlarge(&self, stack_bytes: usize) -> Result<(), MachineError> {
        let mut module = lock(&self.0);
        if module.engine().get_max_wasm_stack() <= stack_bytes {
            let larger =
                stack_bytes.checked_mul(4).ok_or_else(|| trouble("it has no stack left"))?;
            let (engine, compiled) = (engine(larger)?, module.serialize().map_err(trouble)?);
            #[expect(unsafe_code, reason = "Wasmtime has just made these bytes")]
            let moved = unsafe { wasmtime::Module::deserialize(&engine, compiled) };
            *module = moved.map_err(trouble)?;
        }
        Ok(())
    }
}

#[derive(Default)]
struct Lent {
    host: Host,
    memory: Option<wasmtime::Memory>,
}

struct Native {
    code: Code,
    store: wasmtime::Store<Lent>,
    enter: TypedFunc<(i32, i64), i64>,
    was_cramped: bool,
}

impl Compiled for Code {
    fn instantiate(&self) -> Result<Box<dyn Machine>, MachineError> {
        let module = lock(&self.0).clone();
        let make = || -> wasmtime::Result<Box<dyn Machine>> {
            let mut store = wasmtime::Store::new(module.engine(), Lent::default());
            let call =
                Func::wrap(&mut store, |mut caller: Caller<Lent>, import, a, b, c, d, e, steps| {
                    let memory =
                        caller.data().memory.expect("instrumented code has no start function");
                    let (mut memory, lent) = memory.data_and_store_mut(&mut caller);
                    lent.host.call(&mut memory, [import, a, b, c, d, e], steps)
                });
            let instance = wasmtime::Instance::new(&mut store, &module, &[call.into()])?;
            store.data_mut().memory = instance.get_memory(&mut store, "memory");
            let enter = instance.get_typed_func(&mut store, "enter")?;
            Ok(Box::new(Native { code: self.clone(), store, enter, was_cramped: false }))
        };
        guarded(HOST_STACK_BYTES, make)?.map_err(trouble)
    }
}

/// The one way into the engine's code.
fn guarded<T: Send>(
    stack_bytes: usize,
    work: impl FnOnce() -> T + Send,
) -> Result<T, MachineError> {
    with_stack(stack_bytes, || {
        #[cfg(unix)]
        keep_signal_stack();
        work()
    })
    .map_err(trouble)
}

/// Wasmtime replaces a thread's stack for signals when it first runs there, although it has no handler.
#[cfg(unix)]
#[expect(unsafe_code, reason = "the thread gets back the very setting that it had")]
fn keep_signal_stack() {
    thread_local!(static IS_DONE: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
    if !IS_DONE.replace(true) {
        let mut own = std::mem::MaybeUninit::uninit();
        if unsafe { libc::sigaltstack(std::ptr::null(), own.as_mut_ptr()) } == 0 {
            Engine::tls_eager_initialize();
            unsafe { libc::sigaltstack(own.as_ptr(), std::ptr::null_mut()) };
        }
    }
}

impl Machine for Native {
    fn enter(&mut self, entry: i32, argument: i64, host: &mut Host) -> Result<i64, Stop> {
        let stack_bytes = self.store.engine().get_max_wasm_stack();
        let needed = HOST_STACK_BYTES + if entry <= Entry::Locate as i32 { stack_bytes } else { 0 };
        std::mem::swap(&mut self.store.data_mut().host, host);
        let result = guarded(needed, || self.enter.call(&mut self.store, (entry, argument)));
        std::mem::swap(&mut self.store.data_mut().host, host);
        result.map_err(Stop::Machine)?.map_err(|error| match error.downcast_ref() {
            Some(
                trap @ (Trap::UnreachableCodeReached
                | Trap::MemoryOutOfBounds
                | Trap::TableOutOfBounds
                | Trap::IndirectCallToNull
                | Trap::BadSignature
                | Trap::IntegerOverflow
                | Trap::IntegerDivisionByZero
                | Trap::BadConversionToInteger),
            ) => {
                let frames = error.downcast_ref().map_or(&[][..], WasmBacktrace::frames);
                Stop::Trap {
                    words: trap.to_string(),
                    functions: frames.iter().map(|it| it.func_index()).collect(),
                }
            }
            Some(trap @ Trap::StackOverflow) => {
                let enlarged = self.code.enlarge(stack_bytes);
                self.was_cramped = enlarged.is_ok();
                Stop::Machine(enlarged.err().unwrap_or_else(|| trouble(trap)))
            }
            _ => Stop::Machine(trouble(error.root_cause())),
        })
    }

    fn was_cramped(&self) -> bool {
        self.was_cramped
    }
}
