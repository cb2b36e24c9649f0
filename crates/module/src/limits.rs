//! What a module may be and do. The ABI fixes every number here, since outcomes depend on them.

/// The size of a module's file.
pub const MAX_MODULE_BYTES: usize = 16 << 20;
/// The size of its code and data once instrumented. Chromium starts nothing over 8 MiB on a page's own thread.
pub(crate) const MAX_CODE_BYTES: usize = 8_000_000;
/// Instrumenting makes a function at most 20 times as long, and browsers allow 7,654,321 bytes.
pub(crate) const MAX_FUNCTION_BYTES: usize = 256 << 10;
pub(crate) const MAX_FUNCTIONS: usize = 50_000;
/// Of types, data segments and element segments; a function's locals, operands and open blocks; and a `br_table`'s
/// targets. The least that a browser allows of any of these is 50,000.
pub(crate) const MAX_ITEMS: usize = 10_000;
pub(crate) const MAX_GLOBALS: usize = 1_000;
pub(crate) const MAX_PARAMETERS: usize = 100;
pub(crate) const MAX_RESULTS: usize = 16;
pub(crate) const MAX_TABLE_SLOTS: u64 = 100_000;
/// A compiler's time and memory grow with a function's locals times its branches. This bounds their sum.
pub(crate) const MAX_TANGLE: u64 = 50_000_000;

/// A call takes a slot for each local and operand, and eight more. Twice as many fitted in every engine that was
/// tried, and four times as many did not (journal 4300).
pub(crate) const STACK_SLOTS: i32 = 32_768;
/// The memory that `init` may leave in use.
pub(crate) const IMAGE_BYTES: u32 = 32 << 20;

/// The length of a field's name and a row's together.
pub const MAX_KEY_BYTES: usize = 1_024;
/// The length of a value that a rule writes.
pub const MAX_VALUE_BYTES: usize = 16 << 20;
/// A shorter value takes under half of a rule's steps to read and write back. The dearest, a list of `5e-324` in
/// JavaScript, takes over 70,000 steps a byte (journal 5701).
pub const LARGE_VALUE_BYTES: usize = 2_048;
/// How deeply a value nests. With a screen's own wrapping, it stays under the 128 at which common parsers stop.
pub const MAX_JSON_DEPTH: usize = 100;
/// The entries of a state.
pub const MAX_ENTRIES: usize = 4_000_000;
/// The length of a state's keys and values together. It leaves room for the layer's record in a snapshot of 256 MiB.
pub const MAX_STATE_BYTES: u64 = 192 << 20;
/// The length of a manifest, a timer or one piece of news.
pub const MAX_SAID_BYTES: usize = 1 << 20;
/// Reasons and lines of log are cut to this length.
pub const MAX_WORDS_BYTES: usize = 4_096;
/// Further lines of one rule's log are dropped.
pub const MAX_LOG_LINES: usize = 100;

/// What one rule may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// A step is about one instruction.
    pub steps: u64,
    /// After so many steps it may not make a [large](LARGE_VALUE_BYTES) entry larger. So no entry grows until no rule
    /// has the steps to use it.
    pub growing_steps: u64,
    /// So many of its steps are for reading its input, and do not count towards those.
    pub prepaid_steps: u64,
    /// How far its memory may grow. It is at most that of [`LARGE`](Self::LARGE).
    pub memory_bytes: u32,
    /// The length of all the keys, values, timers and news that it writes.
    pub written_bytes: u64,
    /// The timers that it sets.
    pub timers: usize,
    /// The pieces of news that it tells.
    pub told: usize,
}

impl Limits {
    /// For a move, a timer, a join or a leave.
    pub const RULE: Self = Self {
        steps: 1_000_000_000,
        growing_steps: 500_000_000,
        prepaid_steps: 0,
        memory_bytes: 64 << 20,
        written_bytes: 16 << 20,
        timers: 10_000,
        told: 10_000,
    };

    /// For `start` and `migrate`, which only the owner sets off.
    pub const LARGE: Self = Self {
        steps: 100_000_000_000,
        growing_steps: u64::MAX,
        prepaid_steps: 0,
        memory_bytes: 1 << 30,
        written_bytes: 1 << 30,
        timers: 1_000_000,
        told: 10_000,
    };

    /// [`LARGE_VALUE_BYTES`], or as much less as this rule has fewer steps than others.
    pub fn large_value_bytes(&self) -> usize {
        let usual = Self::RULE.growing_steps;
        (LARGE_VALUE_BYTES as u64 * self.growing_steps.min(usual) / usual) as usize
    }

    pub(crate) const LOCATE: Self = Self { steps: 2_000_000, ..Self::INIT };

    pub(crate) const INIT: Self = Self {
        steps: 2_000_000_000,
        growing_steps: u64::MAX,
        prepaid_steps: 0,
        memory_bytes: IMAGE_BYTES,
        written_bytes: 0,
        timers: 0,
        told: 0,
    };
}

/// Prices in steps, beside the one that each instruction costs. Journal 4300 compares them with the time taken.
pub(crate) mod price {
    /// Entering a function, and one more for every four of its locals.
    pub const CALL: i64 = 4;
    /// `memory.copy` and `memory.fill`, and one more for every eight bytes.
    pub const BULK: i64 = 20;
    /// Each 4 KiB of memory that a rule writes to, since it must be restored.
    pub const DIRTY_PAGE: u64 = 500;
    /// Any call of the host.
    pub const HOST: u64 = 200;
    /// Each byte of a key, of JSON or of words, which the host checks and may hash.
    pub const CHECKED_BYTE: u64 = 8;
    /// Each fork of the store on the way to an entry that is read.
    pub const FORK_READ: u64 = 30;
    /// Each fork on the way to an entry that is written, since it is copied and hashed again.
    pub const FORK_WRITTEN: u64 = 300;
    /// Setting a timer or telling news, which the layer must then keep.
    pub const SAID: u64 = 4_000;
}
