//! The open rounds: what a peer has for each of them, and how a seat votes in it.
//!
//! - [`replica`] joins the ledger, the clock and the [`window`] of open rounds.
//! - [`round`] takes one round from its end until the peer has its proof and its set of parcels.
//! - [`pool`] holds a round's parcels, and [`repair`] fetches the missing parcels of a set, which
//!   another peer describes in a [`list`].
//! - [`draft`] is how the hubs of a large council agree on which parcels came in time.
//! - [`seat`] has one council member's votes and timers in one round, and [`timing`] sets the
//!   timeouts.
//! - [`suggestion`] proposes a set for a later attempt, if the seats disagreed in the first
//!   attempt.
//! - [`tentative`] guesses at what the open rounds will hold, for games that ask.

pub(crate) mod draft;
pub(crate) mod list;
mod pool;
mod repair;
mod replica;
mod round;
pub(crate) mod seat;
pub(crate) mod suggestion;
mod tentative;
mod timing;
mod window;

pub(crate) use self::draft::Share;
pub(crate) use self::pool::{Novelty, Standing};
pub use self::replica::Replica;
pub(crate) use self::round::Outlook;
pub(crate) use self::seat::Cast;
pub(crate) use self::suggestion::{attempt_of, suggesters};
pub(crate) use self::tentative::Guesses;
pub(crate) use self::window::Window;
