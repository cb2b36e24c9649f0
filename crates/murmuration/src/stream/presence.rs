//! Who is in the world: joins and leaves in the stream, and the list of players.

use std::collections::BTreeSet;

use murmuration_core::Block;

use crate::{Node, PeerId, Position, Timestamp, lock};

/// A join or a leave at its place in the order.
///
/// A player's events all lie between its join and its leave, and the two alternate. A player that
/// restarts before the world has evicted it has neither.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Presence {
    /// Its place in the stream.
    pub position: Position,
    /// Its logical time: the start of a round.
    pub timestamp: Timestamp,
    /// The player.
    pub peer: PeerId,
    /// True for a join. False if the player left, was evicted for silence, or was thrown out.
    pub joined: bool,
}

impl Presence {
    pub(crate) fn of(block: &Block) -> impl Iterator<Item = Self> {
        let timestamp = crate::stream::clock::start_of(block.round());
        let numbered = block.presence().iter().zip(1..);
        numbered.map(move |(&(peer, joined), count)| Self {
            position: block.after() + count,
            timestamp,
            peer,
            joined,
        })
    }
}

/// Who is in the world.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Players {
    /// In a world with [`presence`](crate::World::presence), the list is what the joins and leaves up to
    /// here add up to.
    pub position: Position,
    /// Their public keys.
    pub ids: BTreeSet<PeerId>,
}

impl Node {
    /// Who is in the world now, as far as this peer has got. That may be ahead of the game's stream, so
    /// show this list, and let the game's rules go by [`Presence`] alone.
    pub fn players(&self) -> Players {
        let (position, contacts) = lock(&self.state.peer).players().unwrap_or_default();
        Players { position, ids: contacts.iter().map(|it| it.id).collect() }
    }
}
