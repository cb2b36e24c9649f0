//! A Murmuration *client*, and the *gateway* through which a member serves it. `docs/clients.md` is the guide.
//!
//! A client is not on the roster. It gets sealed rounds from a gateway, checks them as a member would, and so sees
//! the same events at the same places. It trusts no gateway, and moves to another if its own dies, lies or stalls.
//!
//! Nothing here opens a socket, reads a clock or draws entropy, so the same code runs in a browser, in a native
//! program and in the simulator. Each side asks its driver for reliable streams of bytes.
//!
//! | Module | Job |
//! |---|---|
//! | `client` | [`Client`]: choosing gateways, finding a start, and checking rounds |
//! | [`gateway`] | [`Gateway`]: serving many strangers within a budget |
//! | [`wire`] | What the two send |
//! | `link`, `address`, `tls` | What a client joins with |
//! | `stream` | Items, times and places, which members derive with the same code |

#![forbid(unsafe_code)]

mod address;
mod client;
pub mod gateway;
mod link;
#[doc(hidden)]
pub mod showdown;
#[doc(hidden)]
pub mod stream;
#[doc(hidden)]
pub mod ticket;
mod tls;
pub mod wire;

pub use address::{Address, BadAddress};
pub use client::{
    Client, Config, Ended, Fault, Item, NotTaken, Output, Reading, Receipt, SealedSections, Start,
    Status,
};
pub use gateway::Gateway;
pub use link::{Link, LinkError, Pass};
pub use stream::bookmark::{BadPlace, Bookmark};
pub use stream::{Delivery, Presence};
pub use ticket::TicketError;
pub use tls::TlsKey;

/// Names one connection at one end. No number is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);
