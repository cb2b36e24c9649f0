//! The member's end of its gateway.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use murmuration_chain::topics::SignedHead;
use murmuration_client::gateway::Stats;
use murmuration_core::Block;
use tokio::sync::mpsc;

use crate::Address;
use crate::net::Locator;

/// What the member's driver hands its gateway.
pub(crate) enum News {
    Block(Arc<Block>),
    SignedHead(Arc<SignedHead>),
}

/// What a gateway shares with the member's driver and handles.
pub(crate) struct Handle {
    pub news: mpsc::Sender<News>,
    /// Where it listens on the machine's own network.
    pub own: SocketAddr,
    /// Present if the machine's address in that can change.
    pub locator: Option<Locator>,
    /// What it was told to give out, and else the port that the router has opened.
    pub told: Option<Address>,
    pub opened: Mutex<Option<SocketAddr>>,
    pub stats: Mutex<Stats>,
}
