//! Sessions on real peers, sockets and disks.

mod accounts;
mod checks;
mod desyncs;
mod exports;
mod faults;
mod patches;
mod play;
mod process;
mod snapshots;
mod support;
mod years;

use test_games::bank;
