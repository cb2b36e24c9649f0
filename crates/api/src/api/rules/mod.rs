//! The world's game, which the daemon runs with no screen, or else the program that has the peer: moves, the state, news and the owner's patches.

mod calls;
mod entries;
mod feed;
mod news;
mod onlooker;
mod runner;

pub(super) use calls::{activate, commit, play, state};
pub(super) use entries::entries;
pub(super) use news::news;
pub(crate) use runner::Runner;
pub use runner::Screen;
