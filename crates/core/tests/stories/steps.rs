//! Steps that several stories take.

use murmuration_core::{
    CheckpointId, Date, Gap, MAX_PAYLOAD_BYTES, OwnerCommand, Phase, Recovery, Round, Status,
};

use crate::village::{Village, identity};

pub const HOST: usize = 0;
pub const BOB: usize = 1;
/// The rounds between the checkpoints of a quiet world.
pub const STRETCH: u64 = 4096;

pub fn status(village: &mut Village, index: usize) -> Status {
    village.with(index, |peer, now| peer.status(now))
}

/// The owner, whose clock shows `date`, recovers the world at a peer.
pub fn begin_recovery_at(village: &mut Village, index: usize, date: Date) {
    village.with(index, |peer, now| peer.call_roll(now)).unwrap();
    village.run(7.0);
    let roll = village.with(index, |peer, _| peer.roll().expect("it is over").clone());
    let recovery = Recovery::sign(&village.world, &identity(255), &roll, date);
    village.with(index, |peer, now| peer.enact(now, &OwnerCommand::Recovery(recovery))).unwrap();
}

pub fn begin_recovery(village: &mut Village, index: usize) {
    begin_recovery_at(village, index, Date(village.now.0));
}

pub fn recover(village: &mut Village, index: usize) {
    begin_recovery(village, index);
    village.settle();
}

pub fn run_to(village: &mut Village, index: usize, round: u64) {
    while status(village, index).round < Round(round) {
        village.run(0.1);
    }
}

#[track_caller]
pub fn assert_gets_on(village: &mut Village, index: usize, other: usize, seconds: f64) {
    village.run(seconds);
    let (own, others) = (status(village, index), status(village, other));
    assert!(
        own.phase == Phase::Live,
        "after {seconds} s it is {:?} at round {}, and the world is at {}: {}",
        own.phase,
        own.round,
        others.round,
        own.reason
    );
}

pub fn lost_gaps(village: &Village, index: usize) -> Vec<Gap> {
    village.houses[index].gaps.iter().copied().filter(|it| matches!(it, Gap::Lost { .. })).collect()
}

/// Publishes until there is a new checkpoint.
pub fn pass_checkpoint(village: &mut Village, index: usize) -> CheckpointId {
    let old = status(village, index).checkpoint;
    while status(village, index).checkpoint == old {
        _ = village.publish(index, vec![b'x'; MAX_PAYLOAD_BYTES]);
        village.run(0.15);
    }
    village.run(1.0);
    status(village, index).checkpoint.unwrap()
}

/// Has witnesses answer as if their ledgers had dropped the names of the checkpoints between the first and
/// `next`, as that of a world with over 1,024 does.
pub fn forget_checkpoints(village: &mut Village, witnesses: &[usize], next: Round) {
    witnesses.iter().for_each(|&index| village.with(index, |peer, _| peer.forget_marks(next)));
}
