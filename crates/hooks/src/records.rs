//! Records that no running peer would write.

use std::sync::Arc;

use murmuration_core::internals::{Ledger, NoteKind, Votes};
use murmuration_core::wire::{Line, Slot, VoteKey};
use murmuration_core::{
    Block, Checkpoint, CheckpointId, Contact, Event, Note, Position, Record, Round, World,
};

/// One of the members that a test's world is founded with, and the line that the roster lists for it.
pub type Founder = (Contact, VoteKey, Line);

/// Makes one log for each member of a world that is founded with them all. Their lines are declared, as
/// they would be in a world that has run for a while. The members start as if after a power cut, and are
/// live some 60 rounds later.
pub fn genesis(world: &World, members: &[Founder], seed: [u8; 32]) -> Vec<Vec<Record>> {
    let keys = Vec::from_iter(members.iter().map(|(contact, key, _)| (*contact, key.clone())));
    let mut ledger = Ledger::founded(world, &keys, &seed);
    let roster = Arc::make_mut(&mut ledger.roster);
    (0..).zip(members).for_each(|(slot, &(.., line))| roster.set_line(Slot(slot), line));
    let council = ledger.succession.draw(roster, ledger.chain);
    ledger.terms.iter_mut().for_each(|term| term.council = council.clone());
    ledger.base = ledger.fingerprint();
    vec![vec![Record::Checkpoint(Arc::new(Checkpoint::bare(Arc::new(ledger))))]; members.len()]
}

/// A block of any events at all, for other protocols and for planted bugs. No parcels are behind these
/// events, so they do not survive encoding.
pub fn block_of(round: Round, after: Position, events: Vec<Event>) -> Block {
    let mut block = Block::empty(round, after);
    block.unpacked = (events.into(), Arc::default()).into();
    block
}

/// A note that holds the parcels of `block`.
pub fn note_holding(block: &Block) -> Note {
    let ((voter, certificates), sets) = (Default::default(), vec![block.set.clone()]);
    Note(NoteKind::Votes(Votes { round: block.round(), voter, sets, certificates }))
}

/// The same checkpoint at another position.
pub fn moved_to(checkpoint: &Checkpoint, position: Position) -> Checkpoint {
    let mut moved = checkpoint.clone();
    Arc::make_mut(&mut moved.ledger).position = position;
    moved
}

/// The part of a checkpoint that is still read once a later one follows it.
pub fn superseded(checkpoint: &Checkpoint) -> Checkpoint {
    let mut rest = Checkpoint::bare(checkpoint.ledger.clone());
    (rest.notes, rest.lost) = (Vec::new(), checkpoint.lost);
    rest
}

/// The name by which peers ask for a checkpoint.
pub fn name_of(checkpoint: &Checkpoint) -> Option<CheckpointId> {
    checkpoint.ledger.own_id()
}
