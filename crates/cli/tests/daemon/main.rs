//! The `murmuration` program from the outside: real processes, sockets and disks.
//!
//! Every HTTP answer that any of these tests gets is also checked against `docs/openapi.yaml`.

#![cfg(unix)]

mod amendments;
mod answers;
mod api;
mod batches;
mod browser;
mod commands;
mod council;
mod crashes;
mod cursors;
mod demo;
mod diff;
mod disks;
mod embedded;
mod friends;
mod games;
mod gaps;
mod harness;
mod keys;
mod load;
mod members;
mod migrations;
mod old_folders;
mod old_worlds;
mod openapi;
mod operating;
mod origins;
mod owner;
mod patches;
mod places;
mod refusals;
mod reopening;
mod repairs;
mod replay;
mod returning;
mod roots;
mod rules;
mod sleeping;
mod snapshots;
mod truths;
