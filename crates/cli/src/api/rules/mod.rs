//! The world's game, which the daemon runs with no screen: moves, the state, news and the owner's patches.

mod calls;
mod feed;
mod news;
mod runner;

pub(super) use calls::{activate, commit, play, state};
pub(super) use news::news;
pub(crate) use runner::{Runner, Screen};
