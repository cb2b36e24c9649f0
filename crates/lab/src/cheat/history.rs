//! The past that cheaters serve. Each piece of it is well formed, and they all serve the same.

use std::sync::Arc;

use bytes::Bytes;
use murmuration_core::wire::{
    Change, Chunk, Header, Item, Message, Object, Parcel, ParcelId, Slot,
};
use murmuration_core::{
    Block, CheckpointId, Identity, Manifest, PeerId, Position, Record, Snapshot, Time,
};
use murmuration_hooks::{Hooks, name_of};

use super::Cheater;
use crate::inspect::{Bearings, Inspect};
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
            (0..FORK_ROUNDS).for_each(|_| self.peer.forge_round(now));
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
                Record::Block(Arc::new(gift(&block)))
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
        name_of(checkpoint)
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
                let (length, bytes) = (FALSE_STATE.len() as u32, FALSE_STATE);
                *message = Message::Chunk(Chunk { object, index: 0, length, bytes });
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

/// A block to put in the place of a true one. It has one event, which a made-up publisher has signed.
fn gift(block: &Block) -> Block {
    let (name, mut items) = (ParcelId { slot: Slot(0), index: 0 }, Vec::new());
    Item::Event(b"all my gold", None).write(&mut items);
    let header = Header { round: block.round(), name, sequence: 0, fraction: 0 };
    let parcel = Parcel::sign(&[0; 32], &Identity::from_secret([7; 32]), header, &items);
    Block::empty(block.round(), block.after()).with_parcels([(Arc::new(parcel), true)])
}
