//! Sessions on real peers, sockets and disks.

mod bank;
mod checks;
mod faults;
mod patches;
mod play;
mod process;
mod support;
mod years;
