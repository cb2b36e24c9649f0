//! Where instrumented code keeps its own things.
//!
//! ```text
//! MARKS       a byte for each page, set when it is written
//! IMAGE       the module's memory as `init` left it
//! BASE        the module's own memory
//! ```
//!
//! Every address that the module uses has `BASE` added without wrapping, so it can reach neither marks nor image.
//! It has [`FLOOR_BYTES`] from the start, whatever `memory.size` says. So an ordinary rule never makes the engine's
//! memory grow, which nothing could undo, and an instance that is used again cannot be told from a new one.

use crate::limits::{IMAGE_BYTES, Limits};

/// The unit in which WebAssembly's memory grows.
pub(crate) const WASM_PAGE: u32 = 1 << 16;
/// The unit in which memory is marked and restored.
pub(crate) const PAGE: u32 = 1 << 12;
pub(crate) const FLOOR_BYTES: u32 = Limits::RULE.memory_bytes;
pub(crate) const CEILING_BYTES: u32 = Limits::LARGE.memory_bytes;

pub(crate) const MARKS: u32 = 0;
pub(crate) const IMAGE: u32 = MARKS + CEILING_BYTES / PAGE;
pub(crate) const BASE: u32 = IMAGE + IMAGE_BYTES + WASM_PAGE;

/// What the export `enter` does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Entry {
    /// These three run the module's export of that name with so many steps, and give a [`Status`](Self::Status).
    Init,
    Rule,
    Locate,
    /// Gives eight times the steps that are left, plus a [`Why`].
    Status,
    /// Sets the number of WebAssembly's pages that memory may grow to.
    Allow,
    /// Makes the present memory and globals the image. Gives 0 if too much memory was written.
    Keep,
    /// Restores them. Gives twice the number of marked pages, plus 1 if the engine's memory has grown.
    Reset,
}

/// Why the code trapped on purpose.
#[derive(Clone, Copy)]
pub(crate) enum Why {
    /// It did not, or else it has no steps left.
    None,
    /// The module's own `unreachable`, or the host's wish.
    Halted,
    Stack,
    Memory,
    /// The engine refused memory that the limits allow.
    MachineFull,
}

impl Why {
    pub fn of(status: i64) -> Self {
        [Self::None, Self::Halted, Self::Stack, Self::Memory, Self::MachineFull]
            [status as usize & 7]
    }
}

/// The indices of what is added after the module's own functions and globals.
#[derive(Clone, Copy)]
pub(super) struct Indices {
    pub fill: u32,
    pub copy: u32,
    pub grow: u32,
    pub reset: u32,
    pub keep: u32,
    pub enter: u32,
    /// The steps that are left. A running function has them in a local, and stores them here when it calls or ends.
    pub steps: u32,
    /// The slots of the stack that the callers have taken.
    pub depth: u32,
    pub why: u32,
    pub allowed_pages: u32,
    /// What `memory.size` gives.
    pub pages: u32,
    /// The first of the copies of those globals that are restored.
    pub kept: u32,
}

impl Indices {
    pub fn after(functions: u32, globals: u32) -> Self {
        let [fill, copy, grow, reset, keep, enter] =
            std::array::from_fn(|it| shifted(functions) + it as u32);
        let [steps, depth, why, allowed_pages, pages, kept] =
            std::array::from_fn(|it| globals + it as u32);
        Self { fill, copy, grow, reset, keep, enter, steps, depth, why, allowed_pages, pages, kept }
    }
}

/// The one import comes first, and each of the module's imports becomes a function that calls it.
pub(super) fn shifted(function: u32) -> u32 {
    function + 1
}
