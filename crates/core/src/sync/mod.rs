//! Brings a peer that is behind up to date, with rounds, checkpoints and snapshots from others.
//!
//! Rounds are fetched from anyone and believed on their proofs. Only a peer that cannot follow the
//! proofs, because it is new or nobody retains its next round, has to trust someone.
//!
//! - [`catchup`] drives that, with [`rounds`] and [`checkpoint`]. [`quiet`] steps over stretches with no events, and
//!   [`bootstrap`] finds peers to ask.
//! - [`rule`] says what it believes. For a skip, [`witnesses`] asks for the word that [`trust`] counts, and
//!   [`advisers`] chooses among the checkpoints that [`descents`] proves. [`vetting`] applies it to a replay.
//!   [`audit`] has lasting contacts that were silent check the result later. [`fellows`] keeps newcomers from waiting for each other.
//! - A peer that is far behind leaps to a recent checkpoint, and [`backfill`] then fetches what lies between. [`canvass`] finds who has that.
//! - [`snapshot`] fetches the game's own state, by a hash that the ledger has sealed. [`comparison`] acts where it seals none.
//!   [`heirs`] asks whether anyone but a leaver has it.
//! - [`fetch`] shares pieces out among servers. Each piece is a [`download`] from a [`server`].

mod advisers;
mod audit;
pub(crate) mod backfill;
pub(crate) mod blobs;
pub(crate) mod bootstrap;
mod canvass;
pub(crate) mod catchup;
mod checkpoint;
pub(crate) mod comparison;
mod descents;
mod download;
mod fellows;
pub(crate) mod fetch;
pub(crate) mod heirs;
pub(crate) mod offers;
mod quiet;
mod rounds;
mod rule;
pub(crate) mod server;
pub(crate) mod snapshot;
#[cfg(test)]
mod tests;
pub(crate) mod trust;
mod vetting;
pub(crate) mod witnesses;
