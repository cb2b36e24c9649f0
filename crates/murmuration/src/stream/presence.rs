//! The list of players.

use std::collections::BTreeSet;

use crate::{Node, PeerId, Position, lock};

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
    /// show this list, and let the game's rules go by [`Presence`](crate::Presence) alone.
    pub fn players(&self) -> Players {
        let (position, contacts) = lock(&self.state.peer).players().unwrap_or_default();
        Players { position, ids: contacts.iter().map(|it| it.id).collect() }
    }
}
