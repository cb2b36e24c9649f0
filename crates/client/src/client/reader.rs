//! What the two ways of reading a world have in common: the whole stream, and some topics.

use bytes::Bytes;
use murmuration_chain::ledger::Ledger;
use murmuration_chain::types::{Position, Time};

use super::connections::Needs;
use super::cursor::Cursor;
use super::inbox::Inbox;
use super::outbox::Outbox;
use super::trust::Trust;
use super::{SealedSections, Start};
use crate::ConnectionId;
use crate::client::trouble::Trouble;
use crate::wire::{Reply, Standing};

/// The parts that a reader is lent.
pub(super) struct Hands {
    pub now: Time,
    pub trust: Trust,
    pub cursor: Cursor,
    pub inbox: Inbox,
    pub outbox: Outbox,
    /// The last snapshot that it has had, which the next download builds on.
    pub older: Option<Bytes>,
}

pub(super) trait Reader: Send {
    /// Whether the cursor's place is the game's: one that it gave, or that it has been handed.
    fn has_place(&self) -> bool;

    fn ledger(&self) -> Option<&Ledger>;

    fn sealed_sections(&mut self, _after: Position) -> Option<SealedSections> {
        None
    }

    /// Drops all that it has fetched. The cursor is the caller's to reset.
    fn restart(&mut self, start: Start);

    fn needs(&self) -> Needs;

    /// Whether it is about to start from its gateway's snapshot, or from the beginning if that has none.
    fn seeks_snapshot(&self) -> bool {
        false
    }

    /// Drops the rounds that it has followed, to start from a checkpoint again.
    fn rewind(&mut self);

    /// Another gateway serves it now.
    fn on_move(&mut self, standing: &Standing);

    /// Decides where to go on from, if that is open. It loses events only if no other gateway can help.
    fn choose(
        &mut self,
        hands: &mut Hands,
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
