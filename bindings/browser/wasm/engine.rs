//! The browser's engine, for a game's module. `src/engine.ts` supplies these calls.
//!
//! The module is validated and instrumented here, and its calls are answered here, by the same code as in a member.

#![expect(unsafe_code, reason = "an export needs a fixed name, and imports a declaration")]

use std::cell::RefCell;
use std::mem;

use murmuration_module::{
    Compiled, Host, LoadError, Machine, MachineError, Memory, Module, Prepared, Stop,
};

use crate::buffer::take_input;

#[link(wasm_import_module = "engine")]
unsafe extern "C" {
    safe fn compile(code: *const u8, length: usize) -> u32;
    safe fn instantiate(module: u32) -> u32;
    safe fn forget(handle: u32);
    safe fn enter(guest: u32, entry: i32, argument: i64) -> i64;
    /// How the last `enter` ended: 0 if it returned, 1 if it trapped, and 2 if the engine failed.
    safe fn ending() -> u32;
    safe fn size(guest: u32) -> usize;
    fn read(guest: u32, at: usize, into: *mut u8, length: usize);
    safe fn write(guest: u32, at: usize, from: *const u8, length: usize);
}

thread_local! {
    /// The instance that is running, and who answers it.
    static RUNNING: RefCell<(Guest, Host)> = RefCell::default();
}

/// A compiled module or an instance, which JavaScript holds.
struct Handle(u32);

#[derive(Default)]
struct Guest(u32);

pub fn load(file: &[u8]) -> Result<Module, LoadError> {
    let prepared = Prepared::new(file)?;
    let compiled = Handle::new(compile(prepared.code().as_ptr(), prepared.code().len()))?;
    Module::new(prepared, compiled)
}

/// What JavaScript has said of the last failure.
fn words() -> String {
    String::from_utf8_lossy(&take_input()).into()
}

impl Handle {
    fn new(handle: u32) -> Result<Self, MachineError> {
        if handle == 0 { Err(MachineError(words())) } else { Ok(Self(handle)) }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        forget(self.0);
    }
}

impl Compiled for Handle {
    fn instantiate(&self) -> Result<Box<dyn Machine>, MachineError> {
        Ok(Box::new(Self::new(instantiate(self.0))?))
    }
}

impl Machine for Handle {
    fn enter(&mut self, entry: i32, argument: i64, host: &mut Host) -> Result<i64, Stop> {
        RUNNING.set((Guest(self.0), mem::take(host)));
        let result = enter(self.0, entry, argument);
        // If our own code has trapped within `answer`, as when the page is out of memory, this is still borrowed. That
        // trap must not pass for the rule's, and nothing here can be trusted after it, so the panic is wanted.
        *host = RUNNING.take().1;
        match ending() {
            0 => Ok(result),
            1 => Err(Stop::Trap { words: words(), functions: Vec::new() }),
            _ => Err(Stop::Machine(MachineError(words()))),
        }
    }
}

/// The import of instrumented code.
#[unsafe(no_mangle)]
extern "C" fn answer(import: i32, a: i32, b: i32, c: i32, d: i32, e: i32, steps: i64) -> i64 {
    RUNNING.with_borrow_mut(|(guest, host)| host.call(guest, [import, a, b, c, d, e], steps))
}

impl Memory for Guest {
    fn size(&self) -> usize {
        size(self.0)
    }

    fn read(&self, at: usize, into: &mut [u8]) {
        // SAFETY: JavaScript writes only within `into`.
        unsafe { read(self.0, at, into.as_mut_ptr(), into.len()) }
    }

    fn write(&mut self, at: usize, bytes: &[u8]) {
        write(self.0, at, bytes.as_ptr(), bytes.len());
    }
}
