//! Brings a peer that is behind up to date, with rounds, checkpoints and snapshots from other peers.
//!
//! A peer fetches rounds from anyone, and believes them because of their proofs. It has to trust someone
//! only if it cannot follow the proofs, because it is new or because nobody retains its next round.
//!
//! - [`catchup`] is the state machine that decides what to fetch. It finds peers with [`bootstrap`], and
//!   checks their rounds with [`rounds`].
//! - A peer skips to a checkpoint that [`quiet`] has proved, or that its witnesses have named. [`trust`]
//!   is the rule for believing witnesses, and [`witnesses`] exchanges the messages.
//! - [`snapshots`] reports and fetches the game's own state.
//! - [`recoveries`] spreads the news that the owner has recovered the world.
//! - [`fetch`] is the one downloader of rounds, checkpoints and snapshots. It runs a [`transfer`] for each
//!   piece, which another peer's [`server`] answers. [`assembly`] checks pieces against their hashes.

mod assembly;
pub(crate) mod bootstrap;
pub(crate) mod catchup;
mod fetch;
mod quiet;
pub(crate) mod recoveries;
pub(crate) mod rounds;
pub(crate) mod server;
pub(crate) mod snapshots;
mod transfer;
pub(crate) mod trust;
pub(crate) mod witnesses;

pub(crate) use self::catchup::Catchup;
pub(crate) use self::recoveries::Recoveries;
pub(crate) use self::rounds::Progress;
pub(crate) use self::server::{Order, Server};
pub(crate) use self::snapshots::GameSnapshots;
pub(crate) use self::trust::Roots;

#[cfg(test)]
mod tests;
