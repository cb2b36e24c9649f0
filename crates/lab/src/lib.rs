//! The lab: runs a scenario on simulated or real peers, and judges what they delivered.

pub mod args;
pub mod cheat;
pub mod check;
pub mod council;
pub mod figures;
pub mod fuzz;
pub mod history;
pub mod link;
pub mod misses;
pub mod progress;
pub mod recording;
pub mod report;
pub mod run;
pub mod scenario;
pub mod schedule;
pub mod sim;
pub mod suite;
#[cfg(target_os = "linux")]
pub mod swarm;
pub mod textbook;
pub mod units;

/// A simulation allocates millions of small buffers a second, on every core. It is set here so that the tests have it too.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
