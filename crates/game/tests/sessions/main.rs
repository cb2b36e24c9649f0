//! Sessions on real peers, sockets and disks.

mod bank;
mod checks;
mod faults;
mod patches;
mod play;
mod support;
mod years;
