//! What interrupts the reading of a world.

use murmuration_chain::types::Malformed;

use crate::ConnectionId;
use crate::client::{Ended, Fault};

/// Why a part cannot go on as it was.
pub(super) enum Trouble {
    /// The gateway at hand has failed.
    Gateway(Fault),
    /// This one has sent a false round.
    Liar(ConnectionId),
    /// A reader of topics cannot tell whether its place stands.
    NeedsWholeStream,
    End(Ended),
}

impl From<Fault> for Trouble {
    fn from(fault: Fault) -> Self {
        Self::Gateway(fault)
    }
}

impl From<Malformed> for Trouble {
    fn from(_: Malformed) -> Self {
        Self::Gateway(Fault::Lied)
    }
}

impl From<Ended> for Trouble {
    fn from(ended: Ended) -> Self {
        Self::End(ended)
    }
}
