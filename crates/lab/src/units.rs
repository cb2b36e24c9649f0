//! The units and the limits that scenarios, schedules and histories all use.

/// Microseconds on the harness's clock, from when the initial peers have formed their world.
pub type Micros = u64;
/// Milliseconds on the harness's clock. Histories are kept at this resolution.
pub type Millis = u32;
/// A peer's number in a run: an index into a schedule's peers.
pub type PeerIx = u32;

/// One second on the harness's clock.
pub const SECOND: Micros = 1_000_000;
/// The promise: a call is answered, and an accepted event delivered, within this many rounds.
pub const DEADLINE_ROUNDS: u32 = 40;
/// The time in which a newcomer must be able to publish. Every peer that was away gets the same.
pub const GRACE: Micros = 10 * SECOND;
/// The least that a call's payload takes: four bytes of number and four of noise.
pub const MIN_PAYLOAD_BYTES: u32 = 8;
