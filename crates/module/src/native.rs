//! Wasmtime, the engine of members.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use wasmtime::{Caller, Config, Engine, Func, Trap, TypedFunc, WasmBacktrace};

use crate::cache::Cached;
use crate::instrument::layout::BASE;
use crate::{Compiled, Host, Machine, MachineError, Stop};

/// So many modules' compiled code is kept in the process.
const KEPT: usize = 8;
/// Cranelift spills a value into at most 16 bytes, so this is twice what the instrumented stack's slots can need.
const STACK_BYTES: usize = 1 << 20;

fn trouble(error: impl std::fmt::Display) -> MachineError {
    MachineError(format!("{error:#}"))
}

static ENGINE: LazyLock<Result<Engine, MachineError>> = LazyLock::new(|| {
    let mut config = Config::new();
    config
        .max_wasm_stack(STACK_BYTES)
        .wasm_backtrace_max_frames(NonZero::new(12))
        .memory_init_cow(false);
    if cfg!(target_pointer_width = "64") {
        // An access needs no check of its own if its offset, which includes `BASE`, is within the guard.
        config.memory_guard_size(2 * u64::from(BASE));
    }
    Engine::new(&config).map_err(trouble)
});

/// Compiles instrumented code. Threads that want the same code at once wait for one compilation.
pub(crate) fn compile(code: &[u8]) -> Result<wasmtime::Module, MachineError> {
    type Slot = Arc<Mutex<Option<wasmtime::Module>>>;
    static RECENT: Mutex<VecDeque<(blake3::Hash, Slot)>> = Mutex::new(VecDeque::new());
    let (hash, engine) = (blake3::hash(code), ENGINE.as_ref().map_err(Clone::clone)?);
    let slot = {
        let mut recent = RECENT.lock().unwrap_or_else(PoisonError::into_inner);
        let known = recent.iter().position(|it| it.0 == hash).and_then(|it| recent.remove(it));
        recent.push_front(known.unwrap_or((hash, Slot::default())));
        recent.truncate(KEPT);
        recent[0].1.clone()
    };
    let mut slot = slot.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(module) = &*slot {
        return Ok(module.clone());
    }
    let cached = Cached::of(engine, code);
    if let Some(module) = cached.as_ref().and_then(|it| it.load(engine)) {
        return Ok(slot.insert(module).clone());
    }
    // One core is left to the peer, and the threads end with the work.
    let threads = std::thread::available_parallelism().map_or(1, |it| (it.get() - 1).clamp(1, 8));
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(threads)
        .thread_name(|_| "rules-compiler".into());
    let module = pool
        .build()
        .map_err(trouble)?
        .install(|| wasmtime::Module::new(engine, code))
        .map_err(trouble)?;
    // A cache that cannot be written costs only time.
    _ = cached.map(|it| it.store(&module));
    Ok(slot.insert(module).clone())
}

#[derive(Default)]
struct Lent {
    host: Host,
    memory: Option<wasmtime::Memory>,
}

struct Native {
    store: wasmtime::Store<Lent>,
    enter: TypedFunc<(i32, i64), i64>,
}

impl Compiled for wasmtime::Module {
    fn instantiate(&self) -> Result<Box<dyn Machine>, MachineError> {
        let mut store = wasmtime::Store::new(self.engine(), Lent::default());
        let call =
            Func::wrap(&mut store, |mut caller: Caller<Lent>, import, a, b, c, d, e, steps| {
                let memory = caller.data().memory.expect("instrumented code has no start function");
                let (mut memory, lent) = memory.data_and_store_mut(&mut caller);
                lent.host.call(&mut memory, [import, a, b, c, d, e], steps)
            });
        let instance =
            wasmtime::Instance::new(&mut store, self, &[call.into()]).map_err(trouble)?;
        store.data_mut().memory = instance.get_memory(&mut store, "memory");
        let enter = instance.get_typed_func(&mut store, "enter").map_err(trouble)?;
        Ok(Box::new(Native { store, enter }))
    }
}

impl Machine for Native {
    fn enter(&mut self, entry: i32, argument: i64, host: &mut Host) -> Result<i64, Stop> {
        std::mem::swap(&mut self.store.data_mut().host, host);
        let result = self.enter.call(&mut self.store, (entry, argument));
        std::mem::swap(&mut self.store.data_mut().host, host);
        result.map_err(|error| match error.downcast_ref() {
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
            _ => Stop::Machine(trouble(error.root_cause())),
        })
    }
}
