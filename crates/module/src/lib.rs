//! Runs a game's rules, as a metered WebAssembly module, over a Merkle tree.
//!
//! A [`Module`] is a stranger's code. Given the same [`State`] and input, a rule has the same verdict, steps and
//! changes on every machine, or else that machine gives a [`MachineError`] and no outcome.
#![doc = include_str!("../abi.md")]

#[cfg(feature = "wasmtime")]
mod cache;
mod floats;
mod host;
mod instrument;
mod json;
pub mod limits;
mod machine;
mod memory;
mod module;
#[cfg(feature = "wasmtime")]
mod native;
mod outcome;
mod stack;
mod state;
mod store;

pub use floats::with_default_floats;
pub use host::Host;
pub use json::{Shape, Verbatim};
pub use limits::Limits;
pub use machine::{Compiled, Machine, Portable, Stop};
pub use memory::Memory;
pub use module::{Instance, Module, Prepared};
pub use outcome::{
    Declared, Failure, Language, LoadError, MachineError, Manifest, ModuleId, Ran, Showdown, Timer,
    Verdict,
};
pub use stack::with_stack;
pub use state::{Entry, Field, State, Unwritable};
pub use store::{Damaged, Entries, Store};

/// The latest version of the interface between host and module.
pub const ABI: u32 = 2;
/// The custom section whose contents are the input of `init`.
pub const SOURCE_SECTION: &str = "murmuration-source";
