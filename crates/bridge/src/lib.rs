//! A Murmuration peer as other languages see it.
//!
//! The packages for Python and Node.js speak the JSON of the HTTP API. They embed a peer through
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
mod owner;
mod request;

pub use bridge::{Answer, Bridge};
#[doc(hidden)]
pub use murmuration::forks;
pub use murmuration_api::{
    Accepted, Fate, GapItem, Item, Payload, Place, PlayersReport, Problem, Reader, RevealedReport,
    RollReport, ShortfallReport, ShowdownCall,
};
pub use owner::{certify, settings_change};
pub use request::{read_game, try_out};
