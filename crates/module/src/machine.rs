//! All that differs between wasmtime and a browser's engine.
//!
//! Instrumented code has one import and two exports, whatever the module had:
//!
//! | Name | Is |
//! |---|---|
//! | Import `host.call` | `(i32, i32, i32, i32, i32, i32, i64) -> i64`. Pass it to [`Host::call`], which never throws |
//! | Export `enter` | `(i32, i64) -> i64`, for [`Machine::enter`] |
//! | Export `memory` | For [`Memory`]. It may grow during a call |

use crate::{Host, MachineError};

/// `Send` and `Sync`, except in WebAssembly, where a browser's objects are neither.
#[cfg(not(target_family = "wasm"))]
pub trait Portable: Send + Sync {}
#[cfg(not(target_family = "wasm"))]
impl<T: Send + Sync> Portable for T {}

/// `Send` and `Sync`, except in WebAssembly, where a browser's objects are neither.
#[cfg(target_family = "wasm")]
pub trait Portable {}
#[cfg(target_family = "wasm")]
impl<T> Portable for T {}

/// What an engine has compiled from [`Prepared::code`](crate::Prepared::code).
pub trait Compiled: Portable {
    /// Makes a new instance of it.
    fn instantiate(&self) -> Result<Box<dyn Machine>, MachineError>;
}

/// An engine's instance of instrumented code.
pub trait Machine: Portable {
    /// Calls the export `enter`, and has `host` answer the import meanwhile. `Host` has a default, so it can be
    /// swapped into wherever the import finds it, and back.
    fn enter(&mut self, entry: i32, argument: i64, host: &mut Host) -> Result<i64, Stop>;

    /// Whether it stopped for lack of the engine's own stack, of which a new instance has more.
    fn was_cramped(&self) -> bool {
        false
    }
}

/// Why [`Machine::enter`] did not return.
#[derive(Clone, Debug)]
pub enum Stop {
    /// A trap that WebAssembly's specification demands, and so every engine makes. In a browser that is a
    /// `WebAssembly.RuntimeError`.
    Trap {
        /// The engine's words for it.
        words: String,
        /// The indices of the functions that were running, innermost first, as far as the engine tells.
        functions: Vec<u32>,
    },
    /// Anything else, such as the engine's own stack running out.
    Machine(MachineError),
}
