//! A peer's status, as its public HTTP API gives it.

use murmuration_core::{Phase, Position};
use serde::Deserialize;

/// What the harness reads of `/v1/status`.
#[derive(Deserialize)]
pub struct Status {
    /// What the peer is doing.
    pub state: Phase,
    /// Why.
    pub reason: String,
    /// The last position that it delivered.
    pub position: Position,
    /// Its counts since it started.
    pub totals: Totals,
    /// The council of the next round.
    pub council: Council,
    /// The game that it runs, if the world has a module.
    pub game: Option<Game>,
}

/// What the harness reads of a peer's game.
#[derive(Deserialize)]
pub struct Game {
    /// `ready`, or why not.
    pub state: String,
    /// The same for people.
    pub reason: String,
    /// The last position that its state includes.
    pub position: Position,
    /// The hash of that state.
    pub hash: Option<String>,
}

/// What the harness reads of a peer's council.
#[derive(Deserialize)]
pub struct Council {
    /// Whether the peer sits on it.
    pub seated: bool,
}

/// What the harness reads of a peer's counts.
#[derive(Deserialize)]
pub struct Totals {
    /// What its socket sent, with all headers.
    pub sent_bytes: u64,
    /// How often it synced its log.
    pub log_syncs: u64,
    /// How long that took.
    pub log_sync_us: u64,
    /// The parcels that it admitted as a hub.
    pub admitted_parcels: u64,
}
