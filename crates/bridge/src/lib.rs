//! A Murmuration peer as other languages see it.
//!
//! The daemon's HTTP API and the packages for Python and Node.js share the JSON defined here, so a
//! new kind of [`Item`] reaches all three at once. The packages embed a peer through
//! [`Bridge::call`] and [`Bridge::game`], their only native functions, so a new call needs no native code in either.
//!
//! ```
//! use murmuration_bridge::Bridge;
//!
//! let (reply, answers) = std::sync::mpsc::channel();
//! Bridge::new()?.call(r#"{"call": "status"}"#, &[], move |answer| reply.send(answer).unwrap());
//! assert!(answers.recv()?.json.contains("not_started"));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![forbid(unsafe_code)]

mod bridge;
mod game;
mod owner;
mod place;
mod problem;
mod reader;
mod request;
mod roll;
mod stream;

pub use bridge::{Answer, Bridge};
pub use game::{PlayersReport, RevealedReport, ShowdownCall};
#[doc(hidden)]
pub use murmuration::forks;
pub use owner::{certify, settings_change};
pub use place::Place;
pub use problem::Problem;
pub use reader::Reader;
pub use request::read_game;
pub use roll::{RollReport, ShortfallReport};
pub use stream::{Accepted, Fate, GapItem, Item, Payload};
