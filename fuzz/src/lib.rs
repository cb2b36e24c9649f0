//! Fuzz targets for everything that decodes bytes from a network, a disk, a snapshot or the API.
//!
//! A target fails by panicking; the fuzzer adds limits on memory and time. Where a checksum, a
//! signature or a handshake would stop random bytes at the door, the target gets past it as an
//! insider could, and mostly edits real data rather than inventing it.
//!
//! `scripts/fuzz` runs a target and renews its corpus. `cargo test` replays each corpus.

#![forbid(unsafe_code)]

mod api;
mod clients;
mod edit;
mod files;
mod formats;
mod log;
mod swarm;
mod transport;

/// Runs the target of this name on one input.
pub fn run(target: &str, input: &[u8]) {
    match target {
        "api" => api::requests(input),
        "clients" => clients::messages(input),
        "files" => files::data_directory(input),
        "frames" => formats::frames(input),
        "log" => log::segments(input),
        "records" => swarm::from_edited_records(input),
        "skyreach" => formats::skyreach(input),
        "text" => formats::text(input),
        "transport" => transport::packets(input),
        _ => panic!("there is no fuzz target {target}; each has a file in fuzz/corpus"),
    }
}
