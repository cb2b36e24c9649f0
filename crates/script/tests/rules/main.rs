//! JavaScript rules, built from files and run on the engine of members.

mod building;
mod failures;
mod generated;
mod meaning;
mod patches;
mod state;
mod support;
