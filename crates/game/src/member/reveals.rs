//! Has the peer reveal the player's sealed bids by itself, so that none waits for a game that is busy or starting.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use murmuration::{Node, Position, Topic, write_whole};
use murmuration_client::showdown::Showdown;

use crate::envelope::pack;
use crate::game::Game;
use crate::lock;
use crate::player::Player;
use crate::replica::Replica;

const PREFIX: &[u8] = b"murmuration showdowns 1\n";

/// By their IDs: the topic, a position before the player's commitment, and the terms.
type Showdowns = BTreeMap<[u8; 32], ((Option<Topic>, Position), Showdown)>;

pub(super) struct Reveals {
    /// The commitments in the outbox at the last look.
    seen: BTreeSet<[u8; 32]>,
    /// They are stored for the next session. If that fails, its game reveals them once it is ready.
    open: Showdowns,
    path: PathBuf,
}

impl Reveals {
    /// Goes on with those that the last session has left open.
    pub fn resume(node: &Node) -> Self {
        let path = node.options().data_dir.join("showdowns");
        let file = std::fs::read(&path).unwrap_or_default();
        let stored = file.strip_prefix(PREFIX).and_then(|it| postcard::from_bytes(it).ok());
        let mut open: Showdowns = stored.unwrap_or_default();
        open.retain(|_, it| it.1.reveal_by > node.time());
        for (id, (after, terms)) in &open {
            drop(node.commit_reveal_in(after.clone(), (*id, terms), None));
        }
        Self { seen: open.keys().copied().collect(), open, path }
    }

    /// Follows each showdown to which the player has committed since the last call.
    pub fn follow(&mut self, node: &Node, player: &Player, game: &Game, replica: &Replica) {
        let Replica { record, topic, .. } = replica;
        let ids = BTreeSet::from_iter(lock(&player.outbox).commitments.keys().copied());
        let known = self.open.len();
        for bids in ids.difference(&self.seen).flat_map(|it| record.showdowns(it)) {
            // One whose commitment has had its turn would have to read old events, and the game can reveal that.
            if bids.awaits(record, player.id, &player.account) {
                let (after, terms) =
                    ((topic.clone(), game.clock.position), bids.whole_terms(record));
                drop(node.commit_reveal_in(after.clone(), (bids.id, &terms), None));
                self.open.insert(bids.id, (after, terms));
            }
        }
        self.seen = ids;
        if self.open.len() > known {
            self.open.retain(|_, it| it.1.reveal_by > node.time());
            if let Err(error) = write_whole(&self.path, &[PREFIX, &pack(&self.open)].concat(), true)
            {
                tracing::warn!(%error, "after a restart, a sealed bid may be revealed late");
            }
        }
    }
}
