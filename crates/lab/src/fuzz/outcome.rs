//! The verdict on one seed.

use super::terms::Excuse;
use crate::check::Breach;

/// How a trial ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// No promise was broken, and afterwards every running peer published steadily and delivered.
    Recovered,
    /// Something went wrong, but the faults had gone beyond the terms of the promises.
    Excused(Excuse),
    /// The world recovered without a newcomer of whose contacts at most half run and have joined. That is a known issue.
    /// In a second run the newcomer was restarted with only the contacts that run, and the world recovered.
    LeftOut {
        /// Whether it also went on without a peer that knew no live address.
        and_stranded: bool,
    },
    /// The world did not recover although it could have.
    Stuck(String),
    /// These promises were broken, for example so.
    Failed(Vec<Breach>, String),
}
