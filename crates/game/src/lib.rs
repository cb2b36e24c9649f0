//! A multiplayer game from its rules alone. `docs/rules.md` is the guide.
//!
//! A world names a module of rules, and a session does the rest: it applies every player's moves in the world's
//! order, runs timers, takes and fetches snapshots, and gets across gaps and recoveries. Its own player's moves
//! happen exactly once, even through a crash.
//!
//! | Module | Job |
//! |---|---|
//! | `game`, `replica`, `record`, `turns`, `timers`, `bids`, `draws`, `accounts`, `allowance`, `activation`, `envelope` | What every peer computes alike from the stream |
//! | `library`, `inherit` | Calling a module's rules, and reading what native rules stored |
//! | `engine` | Keeping a game in step with a member or a client, without I/O |
//! | `player`, `outbox` | The player's moves, on the disk and on their way |
//! | `screen`, `prediction` | What the program sees |
//! | `member`, `client` | The engine's two links. A member's has a thread of its own |
//! | [`shell`] | A session as JSON, for other languages |
//! | `typed` | A session and a script with a game's own Rust types |
//! | `script`, `chronicle`, `line` | Playing with no network, and a world's past as lines |

#![forbid(unsafe_code)]

mod accounts;
mod activation;
mod allowance;
mod bids;
mod chronicle;
mod client;
mod draws;
mod engine;
mod envelope;
mod error;
mod fitness;
mod game;
mod inherit;
mod library;
mod line;
#[cfg(feature = "member")]
mod mandate;
#[cfg(feature = "member")]
mod member;
mod news;
mod outbox;
mod player;
mod prediction;
mod record;
mod recoveries;
mod replaying;
mod replica;
mod screen;
mod script;
mod share;
pub mod shell;
mod snapshot;
mod terms;
#[cfg(all(test, feature = "member"))]
mod tests;
mod timers;
#[cfg(feature = "member")]
mod trial;
mod turns;
#[cfg(feature = "member")]
mod typed;
mod vetting;
mod view;

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

pub use activation::activated_module;
pub use chronicle::{Chronicle, LineCursor, Point};
pub use error::GameError;
pub use game::{Contents, SNAPSHOT_STEP, is_snapshot};
pub use library::Load;
pub use line::Line;
#[cfg(feature = "member")]
#[doc(hidden)]
pub use mandate::{Mandate, PARTLY_TAKEN};
#[cfg(feature = "member")]
pub use member::{Activation, JsonSession};
#[cfg(feature = "member")]
#[doc(hidden)]
pub use member::{Onlooker, Retelling, Sight};
pub use murmuration_module::{Entry, Field, Manifest, Module, ModuleId, State};
#[cfg(feature = "member")]
pub use murmuration_rules::{Context, Illegal, Patch, Patched, Rules, Table, Versions};
pub use news::{Cursor, MoveId, News, Notice, Outcome, Wait};
#[cfg(feature = "member")]
#[doc(hidden)]
pub use outbox::Outcomes;
#[doc(hidden)]
pub use replaying::try_again;
pub use screen::Opening;
pub use script::{Passed, Played, Replay, Step, run_script};
#[cfg(feature = "member")]
pub use typed::{Checked, Script, Session, player};
pub use view::View;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/rust-rules.md")]
struct Guide;

fn millis(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}

fn bytes_of(json: Box<serde_json::value::RawValue>) -> bytes::Bytes {
    String::from(Box::<str>::from(json)).into()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
