//! A Murmuration peer to embed in a game: every event, at every peer, in one order.
//!
//! A [`Node`] drives the protocol core with a network transport and a durable log, on threads of
//! its own. Nothing here needs an async runtime: every answer is a [`Pending`] that can be awaited,
//! waited for, or polled once a frame.
//!
//! ```
//! use std::time::Duration;
//! use murmuration::{Delivery, Node, Options, Position, WorldFile};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let data_dir = tempfile::tempdir()?;
//! let (world, _owner_key) = WorldFile::generate();
//! let mut options = Options::new(world, data_dir.path());
//! options.listen = "127.0.0.1:0".parse()?;
//! options.found = true; // every later peer sets `options.join` instead
//! let node = Node::start(options)?;
//! node.live().wait()?;
//!
//! let mut events = node.subscribe(Position(0));
//! let receipt = node.publish("sell 3 ore").wait()?;
//! let Some(Delivery::Event(event)) = events.next_timeout(Duration::from_secs(60))? else {
//!     panic!("a new world has no gaps");
//! };
//! assert_eq!(event.id, receipt.id);
//! node.stop().wait();
//! # Ok(()) }
//! ```

#![forbid(unsafe_code)]

mod calls;
mod clients;
mod code;
mod companions;
mod date;
mod disk;
mod driver;
mod error;
mod first_uses;
#[doc(hidden)]
pub mod forks;
mod game_files;
#[cfg(feature = "lab")]
pub mod lab;
mod lingering;
mod log;
#[doc(hidden)]
pub mod logging;
mod members;
mod migrate;
mod module_search;
mod module_signs;
mod module_source;
mod modules;
mod net;
mod next_run;
mod node;
mod options;
mod order;
mod pending;
mod publishing;
mod rest;
mod runtime;
mod sealed_snapshots;
pub mod seam;
mod showdown;
mod snapshot_turns;
mod snapshots;
mod start;
mod states;
mod stream;
mod whereabouts;
mod world;

pub use bytes::Bytes;
pub use murmuration_client::gateway::Stats as GatewayStats;
pub use murmuration_client::showdown::{
    BadTerms, MAX_SHOWDOWN_VALUE_BYTES, Revealed, SHOWDOWN_PREFIX, Showdown,
};
pub use murmuration_client::{
    Address, BadPlace, Bookmark, Delivery, Link, LinkError, Presence, Receipt, TicketError,
};
#[doc(hidden)]
pub use murmuration_core::Recovered;
pub use murmuration_core::topics::Sections;
pub use murmuration_core::{
    AccountProof, Barred, Cause, Certificate, CheckpointId, ClientEvent, Contact, CouncilSettings,
    CouncilStatus, Counters, Date, Desync, Event, EventId, Gap, HistoryId, LedgerVersion,
    LinkStatus, MAX_ACCOUNT_BYTES, MAX_CERTIFICATE_LIFE, MAX_PAYLOAD_BYTES, MAX_SNAPSHOT_BYTES,
    MAX_TOPIC_BYTES, Mark, Offer, OwnerCommand, ParseError, PeerId, Phase, Position, Post, Refused,
    Rejected, Roll, Round, Settings, Shortfall, Signature, Status, Survivor, Tentative, Timestamp,
    Topic, Validity, Void, World,
};
pub use murmuration_core::{
    Answer, Duty, Line, Listed, MAX_LISTED, MAX_NAMED_VOTERS, Naming, Page, Standing, Voters,
};
pub use murmuration_core::{GameProfile, GameState, Profile};
pub use murmuration_core::{Histogram, Role, RoundState, Source, Stage, Stages, Wait};

pub use calls::KeyFate;
pub use calls::Publication;
pub use clients::native::Client;
pub use code::{Coded, ErrorCode};
pub use disk::data_dir::{peer_id, verify_log};
pub use disk::module_store::{has_modules, stored_module};
pub use disk::repair::{Repaired, repair};
pub use disk::secret_file::write_secret;
#[doc(hidden)]
pub use disk::snapshot_store::stored_snapshot;
pub use disk::start::{check_folder, check_start};
#[doc(hidden)]
pub use disk::{
    data_dir::HAS_CURSOR, data_dir::HAS_GAME, folder_lock::is_in_use,
    secret_file::create_private_dir, secret_file::link_target, secret_file::write_whole,
    start::ARCHIVE,
};
pub use error::ModuleError;
pub use error::{CommandError, FileError, GivenUp, LogError, PublishError, StartError, Stopped};
pub use log::{LogStats, LogSummary};
pub use members::Members;
pub use migrate::{Migrated, migrate};
pub use module_source::{MAX_MODULE_BYTES, ModuleSource};
pub use net::reach::Reach;
pub use node::{Node, Stats};
pub use options::Options;
pub use pending::Pending;
pub use rest::SuspendError;
#[doc(hidden)]
#[doc(hidden)]
pub use runtime::block_sigpipe;
pub use runtime::runtime;
pub use seam::WireStats;
pub use showdown::ShowdownError;
pub use snapshots::{Snapshot, SnapshotError, SnapshotUpload};
pub use states::States;
pub use stream::presence::Players;
pub use stream::subscription::Subscription;
pub use world::amending::{ChangeError, MIN_BYTES_PER_S, SettingsChange};
pub use world::contact::NamedContact;
pub use world::new_roots::NewRoots;
pub use world::owner::{describe_recovery, lacks_named_voters};
pub use world::settings::{WorldSettings, parse_voters};
pub use world::ticket::{Ticket, WORLD_FILE};
pub use world::world_file::{OwnerKey, WorldFile};

/// What a [`Client`] is started with, and what it gives.
pub mod client {
    pub use murmuration_chain::topics::Topics;
    pub use murmuration_client::{Config, Ended, Fault, Item, NotTaken, Reading, Start, Status};
    pub use murmuration_core::Identity;

    pub use crate::clients::dial::Transports;
}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/clients.md")]
struct ClientsGuide;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/events.md")]
struct EventsGuide;

#[cfg(doctest)]
#[doc = include_str!("../../../README.md")]
struct Readme;

/// This release, with what decides whether it can meet another's peers and open its logs.
pub fn version() -> String {
    let (release, link, log) = (env!("CARGO_PKG_VERSION"), net::own_version(), log::FORMAT);
    let ledger = LedgerVersion::NEWEST.0;
    format!(
        "{release} (link protocol murmuration/{link}, ledger version {ledger}, log format {log})"
    )
}

/// Locks a mutex whose contents stay readable even if a holder panicked.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

/// Bytes from the operating system's secure generator.
fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system provides random bytes");
    bytes
}
