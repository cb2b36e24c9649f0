//! What a peer is started with.

use std::net::SocketAddr;

use crate::chain::{Barred, Shared};
use crate::sync::Roots;
use crate::types::{Identity, World};

/// A peer's settings.
#[derive(Clone)]
pub struct Config {
    /// The world that the peer belongs to.
    pub world: World,
    /// The peer's secret keys, and its permit if the world needs one.
    pub identity: Identity,
    /// The address that the peer listens on.
    pub addr: SocketAddr,
    /// A relay through which the peer can be reached when `addr` does not work.
    pub relay: Option<SocketAddr>,
    /// The contacts that the peer joins through, and whom it trusts to name a checkpoint. This may
    /// be empty on a restart.
    pub roots: Roots,
    /// Whether the peer founds the world. This is ignored if the peer has a log.
    pub found: bool,
    /// Whether this identity is known never to have run before, so that no call can be a retry of
    /// one from an earlier run.
    pub never_ran: bool,
    /// The newest version of the protocol that the peer speaks. Outside tests that is
    /// [`VERSION`](crate::params::VERSION).
    pub speaks: u16,
    /// A cache of costly results, which the peers of a simulation share. A player's peer has the
    /// default, and shares nothing.
    pub shared: Shared,
}

/// Why a peer cannot start. Each variant's doc comment is also its error message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, displaydoc::Display, thiserror::Error)]
pub enum RecoverError {
    /// a new peer needs a way in; give it a ticket or a contact to join through, or have it found the world
    NoWayIn,
    /// a world's first peer is its whole council, so it cannot be one that only follows
    FounderMustSit,
    /// this world file cannot be used: {0}
    BadSettings(&'static str),
    /// this data belongs to another world; pass its world file, or use a new data directory
    WrongWorld,
    /// the world has moved to a newer version of the protocol; update the program
    TooOld,
    /// the log is damaged ({0}); move the `log` folder out of the data directory, keep the rest, and start the peer with a contact to join through
    Damaged(&'static str),
    /// {0}
    Barred(Barred),
}
