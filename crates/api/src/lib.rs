//! The HTTP API, the metrics and the status page of a peer, as `docs/openapi.yaml` describes them, and a client.
//!
//! The daemon serves them, and so can any program with a peer of its own:
//!
//! ```no_run
//! # fn example(node: murmuration::Node) -> Result<(), murmuration_api::ServeError> {
//! let serving = murmuration_api::serve(&node, murmuration_api::Access::default())?;
//! println!("{}", serving.page_url());
//! # Ok(()) }
//! ```
//!
//! The packages for other languages share the API's JSON, so a new kind of [`Item`] reaches them all at once.

mod access;
mod advice;
mod api;
mod arrivals;
mod client;
mod data_dir;
mod embedded;
mod json;
mod messages;
mod proof;
mod server;
mod worker;

pub use access::{Access, origin};
pub use advice::remedy;
pub use api::check_cursors;
pub use client::{Client, ClientError, Items};
pub use data_dir::{Addresses, check_tokens};
pub use embedded::{ServeError, Serving, serve};
pub use json::game::{PlayersReport, RevealedReport, ShowdownCall};
pub use json::members::{MemberReport, MembersReport, SaidReport, VotersReport};
pub use json::parts::parts_of;
pub use json::place::Place;
pub use json::problem::{Problem, bad_request, parse};
pub use json::reader::Reader;
pub use json::roll::{RollReport, ShortfallReport};
pub use json::stream::{Accepted, Delivered, Fate, GapItem, Item, Payload};
pub use messages::{
    Answer, CouncilReport, Cursor, DesyncReport, GameReport, LinkReport, MAX_BATCH_EVENTS, Outcome,
    Publication, Report, SnapshotProgress, SnapshotReport, Turn, Unfetched, state_path,
};

/// What the daemon is made of.
#[doc(hidden)]
pub mod parts {
    pub use crate::api::{Api, Game, Screen};
    pub use crate::server::Server;
}
