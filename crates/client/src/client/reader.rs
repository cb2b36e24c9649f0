//! What the two ways of reading a world have in common: the whole stream, and some topics.

use murmuration_chain::ledger::Ledger;
use murmuration_chain::types::Malformed;

use super::connections::Needs;
use super::cursor::Cursor;
use super::inbox::Inbox;
use super::outbox::Outbox;
use super::trust::Trust;
use super::{Ended, Fault, Start};
use crate::ConnectionId;
use crate::wire::{Reply, Standing};

/// The parts that a reader is lent.
pub(super) struct Hands {
    pub trust: Trust,
    pub inbox: Inbox,
    pub outbox: Outbox,
}

pub(super) trait Reader: Send {
    /// Its place, once it has one of its own or has handed anything out.
    fn cursor(&self) -> Option<&Cursor>;

    fn ledger(&self) -> Option<&Ledger>;

    fn restart(&mut self, start: Start);

    fn needs(&self) -> Needs;

    /// Drops whatever it has of a history that the owner has given up.
    fn on_recovery(&mut self, trust: &mut Trust);

    /// Another gateway serves it now.
    fn on_move(&mut self, standing: &Standing);

    /// Decides where to go on from, if that is open. It loses events only if no other gateway can help.
    fn choose(
        &mut self,
        trust: &Trust,
        standing: &Standing,
        is_last_hope: bool,
    ) -> Result<(), Trouble>;

    /// Takes what a gateway has sent. Returns whether it was an object that it needed.
    fn take(
        &mut self,
        hands: &mut Hands,
        from: ConnectionId,
        reply: Reply,
    ) -> Result<bool, Trouble>;

    /// Checks a slice of what waits, and hands out what that proves.
    fn work(&mut self, hands: &mut Hands) -> Result<(), Trouble>;
}

/// Why a part cannot go on as it was.
pub(super) enum Trouble {
    /// The gateway at hand has failed.
    Gateway(Fault),
    /// This one has sent a false round.
    Liar(ConnectionId),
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
