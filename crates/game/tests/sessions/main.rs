//! Sessions on real peers, sockets and disks.

mod accounts;
mod checks;
mod desyncs;
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
mod embedded;
mod exports;
mod faults;
mod patches;
mod play;
mod process;
mod snapshots;
mod support;
mod years;

use test_games::bank;
