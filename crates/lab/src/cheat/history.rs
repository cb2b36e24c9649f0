//! The past that cheaters serve. Each piece of it is well formed, and they all serve the same.

use std::sync::Arc;

use bytes::Bytes;
use murmuration_core::wire::{Change, Chunk, Message, Object};
use murmuration_core::{
    Bearings, Block, CheckpointId, Manifest, Peer, PeerId, Position, Record, Snapshot, Time,
};

use super::Cheater;
use crate::scenario::Cheat;

pub const FALSE_STATE: Bytes = Bytes::from_static(b"the cheaters own every island");
/// How far a lying contact's fork runs ahead of where the world stopped.
const FORK_ROUNDS: u64 = 40;

impl Cheater {
    /// When a member asks the way, a lying contact makes up a history in which nothing has happened
    /// since its own head. Empty rounds need no publisher's signature.
    pub(super) fn fork_for(&mut self, now: Time, from: PeerId, message: &Message) {
        if self.does(Cheat::LyingContact)
            && matches!(message, Message::AskBootstrap(_))
            && self.peer.slot_of(from).is_some()
            && !self.plot.members.contains(&from)
            && !std::mem::replace(&mut self.forked, true)
        {
            self.peer.forge_rounds(now, FORK_ROUNDS);
        }
    }

    /// What the peer inside is told that its log holds, when another asks for it.
    pub(super) fn falsify(&mut self, records: Vec<Record>) -> Vec<Record> {
        if !self.does(Cheat::FalseHistory) && !self.forked {
            return records;
        }
        let rewrite = |record| match record {
            // One round in sixteen is enough, and the rest look right.
            Record::Block(block) if block.round().0.is_multiple_of(16) => {
                let gift = Block::of_payloads(block.round(), block.after(), &[b"all my gold"]);
                Record::Block(Arc::new(gift))
            }
            Record::Checkpoint(_) => self.plot.false_log.get().map_or(record, |log| log[0].clone()),
            other => other,
        };
        records.into_iter().map(rewrite).collect()
    }

    fn false_checkpoint(&self) -> Option<CheckpointId> {
        let Record::Checkpoint(checkpoint) = self.plot.false_log.get()?.first()? else {
            return None;
        };
        Peer::name_of(checkpoint)
    }

    pub(super) fn lie_in_message(&mut self, message: &mut Message) {
        match message {
            // It names nobody who could contradict it.
            Message::Bootstrap(info) if self.forked => {
                info.peers.clear();
                self.count(Cheat::LyingContact);
            }
            // It offers a world of cheaters to start from.
            Message::Checkpoint(_, named) if self.forked || self.does(Cheat::FalseHistory) => {
                *named = self.false_checkpoint().unwrap_or(*named);
                self.count(if self.forked { Cheat::LyingContact } else { Cheat::FalseHistory });
            }
            // It claims to have every piece of the sealed snapshot.
            &mut Message::Missing(object @ Object::Snapshot(..))
                if self.does(Cheat::FalseHistory) =>
            {
                let version = blake3::hash(&FALSE_STATE).as_bytes().as_chunks().0[0];
                *message = Message::Chunk(Chunk {
                    object,
                    version,
                    index: 0,
                    count: 1,
                    bytes: FALSE_STATE,
                });
                self.count(Cheat::FalseHistory);
            }
            Message::Chunk(_) if self.does(Cheat::FalseHistory) => {
                self.count(Cheat::FalseHistory);
            }
            Message::List(list) if self.does(Cheat::LieVotes) => {
                list.entries.truncate(list.entries.len() / 2);
                self.count(Cheat::LieVotes);
            }
            _ => {}
        }
    }

    /// Reports a false state in every round, seated or not. For 64 rounds it is at the position of the
    /// honest games' last snapshot, and for the next 64 at a later one that no honest game contradicts.
    pub(super) fn report_false_snapshot(&mut self, bearings: Bearings) {
        let (every, now) = (self.plot.snapshot_every, bearings.position.0);
        if self.does(Cheat::FalseHistory) && every > 0 {
            let at = now - now % every + bearings.round.0 / 64 % 2;
            let state = Snapshot { position: Position(at), bytes: FALSE_STATE };
            let report = Change::Snapshot(Manifest::of(&state).map(|it| it.offer()));
            self.peer.publish_change(self.now, report);
            self.count(Cheat::FalseHistory);
        }
    }
}
