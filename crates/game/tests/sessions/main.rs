//! Sessions on real peers, sockets and disks.

mod accounts;
mod checks;
mod faults;
mod patches;
mod play;
mod process;
mod snapshots;
mod support;
mod years;

use test_games::bank;
