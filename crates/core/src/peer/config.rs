//! What a peer is started with.

use std::net::SocketAddr;

use crate::chain::gate::Barred;
use crate::sync::trust::Roots;
use crate::types::{Cause, Identity, Round, World};

/// A peer's settings.
#[derive(Clone)]
pub struct Config {
    /// The world that it belongs to.
    pub world: World,
    /// Its key.
    pub identity: Identity,
    /// Where it listens.
    pub addr: SocketAddr,
    /// A relay that reaches it when `addr` does not.
    pub relay: Option<SocketAddr>,
    /// Whom it joins through, and whom it believes about a checkpoint. May be empty on a restart.
    pub roots: Roots,
    /// Whether it starts the world. Ignored when it recovers a log.
    pub found: bool,
    /// Whether its key is known never to have run before, so that no call of its can be a retry.
    pub never_ran: bool,
}

/// Why a peer cannot start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoverError {
    /// There is no log, no contact, and no order to found the world.
    #[error(
        "a new peer needs a way in; give it a ticket or a contact to join through, or have it found the world"
    )]
    NoWayIn,
    /// The founder has no vote key.
    #[error(
        "a world's first peer is its whole council, so it cannot be one that only follows; if voters are named, name it too"
    )]
    FounderMustSit,
    /// The world's settings are out of range.
    #[error("this world file cannot be used: {0}")]
    BadSettings(&'static str),
    /// The log was written in another world.
    #[error("this data belongs to another world; pass its world file, or use a new data directory")]
    WrongWorld,
    /// The log's records contradict each other.
    #[error(
        "the log is damaged ({0}); first copy the data directory, which may hold the world's only history; if a running peer \
         has that history, move the `log` folder out of the data directory, keep the rest, and start the peer with a contact \
         to join through; otherwise restore a backup"
    )]
    Damaged(&'static str),
    /// This round of the log is intact, and this release computes another result from it than the one that is stored.
    #[error(
        "round {} of the log is intact, but this program replays it to another result than the one that wrote it; leave \
         the data directory as it is, since it may hold the world's only history, run the release that wrote it, and \
         please report this", .0.0
    )]
    ReplaysDifferently(Round),
    /// A later release has written rounds of a version that this one does not know.
    #[error("{}", Cause::TooOld)]
    TooOld,
    /// The world would not let this peer in.
    #[error(transparent)]
    Barred(#[from] Barred),
}
