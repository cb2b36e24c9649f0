//! Sessions on real peers, sockets and disks.

mod accounts;
mod bank;
mod checks;
mod faults;
mod patches;
mod play;
mod process;
mod snapshots;
mod states;
mod support;
mod years;
