//! A multiplayer game from its state and rules alone. `docs/game-layer.md` is the guide.
//!
//! A game implements [`Rules`], and a [`Session`] does the rest: it applies every player's moves in the
//! world's order, runs timers, takes and fetches snapshots, and gets across gaps, desyncs and recoveries.
//! Its own player's moves happen exactly once, even through a crash.
//!
//! | Module | Job |
//! |---|---|
//! | `envelope`, `turns`, `bids`, `accounts`, `record`, `replica` | What every peer computes alike from the stream |
//! | `outbox`, `sender` | The player's moves, on the disk and on their way |
//! | `player` | One player's side of a game, on a member or on a client |
//! | `engine`, `restore` | Keeping that in step with a member |
//! | `topics` | The copies of a game that a member runs for its other topics |
//! | `client` | Keeping it in step with a client, without I/O |
//! | `tentative`, `prediction` | Showing moves before they are final |
//! | `host` | All that those ask of a game, in any language |
//! | `rules`, `native`, `saving`, `probe`, `session` | A game in Rust |
//! | [`shell`] | A game in another language |
//! | `check` | The check for determinism |

#![forbid(unsafe_code)]

mod accounts;
mod audit;
mod bids;
mod check;
mod client;
mod context;
#[cfg(feature = "member")]
mod engine;
mod envelope;
mod error;
mod fingerprint;
mod host;
mod native;
mod news;
mod outbox;
mod player;
mod prediction;
mod record;
mod replica;
#[cfg(feature = "member")]
mod restore;
mod rules;
mod saving;
#[cfg(feature = "member")]
mod sender;
#[cfg(feature = "member")]
mod session;
mod shallow;
pub mod shell;
#[cfg(feature = "member")]
mod signal;
#[cfg(feature = "member")]
mod tentative;
#[cfg(test)]
mod tests;
#[cfg(feature = "member")]
mod topics;
mod turns;

pub use check::{Checked, Script, check_determinism, player};
pub use context::{Context, Illegal};
pub use error::GameError;
pub use news::{MoveId, News, Outcome, Wait};
pub use record::SNAPSHOT_STEP;
pub use rules::{Patch, Patched, Rules, Versions};
#[cfg(feature = "member")]
pub use session::Session;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/game-layer.md")]
struct Guide;
