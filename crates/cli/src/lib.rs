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

mod archive;
mod daemon;
mod settings;
mod signals;

pub use archive::Archive;
pub use daemon::{Daemon, init_logging};
pub use murmuration_api::{
    Accepted, Addresses, Answer, Client, ClientError, CouncilReport, Cursor, DesyncReport, Fate,
    GameReport, GapItem, Item, Items, LinkReport, MAX_BATCH_EVENTS, Outcome, Payload, Place,
    Problem, Publication, Report, RollReport, ShortfallReport, SnapshotProgress, SnapshotReport,
    Turn, Unfetched, check_cursors, check_tokens, remedy, state_path,
};
pub use settings::{LogFormat, PeerArgs, RunArgs};
#[doc(hidden)]
pub use signals::Signals;
