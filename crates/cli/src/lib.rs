//! The daemon behind `murmuration run`, and a client for its HTTP API.
//!
//! A program that builds its own [`murmuration::Node`] can serve the same API over it:
//!
//! ```no_run
//! # async fn example(args: murmuration_cli::RunArgs) -> anyhow::Result<()> {
//! let daemon = murmuration_cli::Daemon::bind(&args.peer).await?;
//! let node = murmuration::Node::spawn(args.options()?).await?;
//! daemon.serve(node, axum::Router::new()).await
//! # }
//! ```

mod advice;
mod api;
mod archive;
mod arrivals;
mod client;
mod daemon;
mod data_dir;
mod messages;
mod proof;
mod server;
mod settings;
mod signals;
mod worker;

pub use advice::remedy;
pub use archive::Archive;
pub use client::{Client, ClientError, Items};
pub use daemon::{Daemon, init_logging};
pub use data_dir::{Addresses, check_tokens};
pub use messages::{
    Accepted, Answer, CouncilReport, Cursor, DesyncReport, Fate, GameReport, GapItem, Item,
    LinkReport, MAX_BATCH_EVENTS, Outcome, Payload, Place, Problem, Publication, Report,
    RollReport, ShortfallReport, SnapshotProgress, SnapshotReport, Turn, Unfetched, state_path,
};
pub use settings::{LogFormat, PeerArgs, RunArgs};
#[doc(hidden)]
pub use signals::Signals;
