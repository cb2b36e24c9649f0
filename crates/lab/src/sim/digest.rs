//! One number for all that the peers of a run did, so that two builds can be compared.

use std::fmt;
use std::hash::{Hash, Hasher};

use murmuration_core::{Output, Record, Status};
use rustc_hash::FxHasher;

use crate::schedule::Micros;

/// A running hash of outputs and of their times. It is the same on any number of threads, and is
/// no defence against a forger.
#[derive(Clone, Default)]
pub struct Digest(FxHasher);

impl Digest {
    /// Adds something that a peer asks of its driver.
    pub(super) fn add_output(&mut self, now: Micros, output: &Output) {
        (now, std::mem::discriminant(output)).hash(&mut self.0);
        match output {
            Output::Send { to, route, datagram } => {
                (to, route.map(|it| (it.addr, it.relay)), datagram).hash(&mut self.0)
            }
            Output::Append(record) => self.add_record(record),
            Output::Deliver(block) => self.add_record(&Record::Block(block.clone())),
            Output::Snapshot(found) => found.as_ref().map(|it| &it.bytes).hash(&mut self.0),
            small => self.add_text(small),
        }
    }

    /// Adds what a peer says of itself.
    pub(super) fn add_status(&mut self, status: &Status) {
        self.add_text(status);
    }

    /// Adds all that another has had.
    pub fn add(&mut self, other: &Self) {
        self.0.write_u64(other.0.finish());
    }

    fn add_record(&mut self, record: &Record) {
        record.summary().hash(&mut self.0);
    }

    fn add_text(&mut self, value: &impl fmt::Debug) {
        format!("{value:?}").hash(&mut self.0);
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:016x}", self.0.finish())
    }
}
