//! Honest peers whose replay waits for their witnesses.

use std::time::Duration;

use murmuration_core::wire::{Frame, Mark, Message};
use murmuration_core::{Position, Round};

use crate::steps::{HOST, STRETCH, assert_gets_on, forget_checkpoints, lost_gaps, run_to, status};
use crate::village::{Village, identity};

/// Two seats, one event, and then a quiet stretch that both logs have dropped.
fn world_with_a_hole() -> Village {
    let mut village = Village::of(2).listing(&[HOST]);
    run_to(&mut village, HOST, STRETCH - 200);
    assert!(village.accepts(HOST, "retained"));
    run_to(&mut village, HOST, 2 * STRETCH + 200);
    let hole = Round(STRETCH + 1)..Round(2 * STRETCH + 1);
    village.houses.iter_mut().for_each(|house| house.holes.push(hole.clone()));
    village
}

fn assert_has_it_all(village: &mut Village, index: usize) {
    village.settle();
    assert_eq!((village.story(index), lost_gaps(village, index)), (village.story(HOST), vec![]));
}

#[test]
fn a_newcomer_whose_disk_hangs_does_not_skip_the_rounds_that_it_holds() {
    let mut village = world_with_a_hole();
    let newcomer = village.add(HOST);
    village.houses[newcomer].is_frozen = true;
    village.run(10.0);
    village.houses[newcomer].is_frozen = false;
    assert_has_it_all(&mut village, newcomer);
}

#[test]
fn a_newcomer_whose_marks_are_late_does_not_skip_the_rounds_that_it_holds() {
    let mut village = world_with_a_hole();
    let until = village.now + Duration::from_secs(6);
    village.censor = Some(Box::new(move |now, _, datagram| {
        let is_mark = |it| matches!(it, Frame::Message(Message::Mark(_)));
        now < until && Frame::parse(datagram).flatten().any(is_mark)
    }));
    let newcomer = village.add(HOST);
    assert_has_it_all(&mut village, newcomer);
}

#[test]
fn a_newcomer_gets_the_events_before_a_hole_whose_checkpoints_its_witness_has_forgotten() {
    let mut village = world_with_a_hole();
    assert!(village.accepts(HOST, "after the hole"));
    forget_checkpoints(&mut village, &[HOST], Round(2 * STRETCH + 1));
    let newcomer = village.add(HOST);
    assert_has_it_all(&mut village, newcomer);
}

/// It was stopped just after it had got its checkpoint, and there is more to replay than it can hold.
fn newcomer_after_a_forgotten_busy_time(witness_retains_it: bool) -> (Village, usize) {
    let small = |it: &mut Village| it.world.capacity_bytes_per_s = 200_000;
    let mut village = Village::with_settings(1, small).listing(&[HOST]);
    let newcomer = village.add(HOST);
    while village.houses[newcomer].disk.is_empty() {
        village.run(0.001);
    }
    village.cut_power(newcomer);
    village.add(HOST);
    village.settle();
    let last = (0..45).map(|_| village.pass_checkpoint(HOST)).last().unwrap();
    forget_checkpoints(&mut village, &[HOST], last.round);
    if !witness_retains_it {
        village.houses[HOST].retains_from = last.round + 1;
    }
    village.start(newcomer, HOST);
    assert_gets_on(&mut village, newcomer, HOST, if witness_retains_it { 90.0 } else { 200.0 });
    (village, newcomer)
}

#[test]
fn a_newcomer_gets_through_a_busy_time_whose_checkpoints_its_witness_has_forgotten() {
    let (village, newcomer) = newcomer_after_a_forgotten_busy_time(true);
    assert_eq!(village.houses[newcomer].events, village.houses[HOST].events);
}

#[test]
fn a_newcomer_skips_a_busy_time_that_its_witness_neither_remembers_nor_retains() {
    let (village, newcomer) = newcomer_after_a_forgotten_busy_time(false);
    assert!(village.houses[HOST].events.ends_with(&village.houses[newcomer].events));
    assert_eq!(lost_gaps(&village, newcomer).len(), 1);
}

/// The world has lost its quorum, and the owner starts a new peer to recover it. A recovery keeps only what
/// the roll call has found.
#[test]
fn a_roll_call_does_not_end_without_the_rounds_that_wait_for_witnesses() {
    let mut village = Village::of(4).listing(&[1]);
    assert!(village.accepts(HOST, "accepted"));
    village.run(1.0);
    (2..4).for_each(|index| village.cut_power(index));
    let caller = village.add(HOST);
    while village.houses[caller].disk.is_empty() {
        village.run(0.001);
    }
    village.cut_power(1);
    village.run(1.0);
    village.with(caller, |peer, now| peer.call_roll(now)).unwrap();
    village.run(10.0);
    let early = village.with(caller, |peer, _| peer.roll().cloned());
    village.start(1, HOST);
    village.run(10.0);
    let roll = early.or_else(|| village.with(caller, |peer, _| peer.roll().cloned()));
    assert_eq!(roll.expect("it ends").position, Position(1));
}

/// The logs break off in the middle of a term of a past council.
#[test]
fn a_newcomer_gets_the_retained_rounds_that_no_mark_follows() {
    let mut village = Village::of(2).listing(&[HOST]);
    let mark = status(&mut village, HOST).round.0.next_multiple_of(32);
    run_to(&mut village, HOST, mark);
    assert!(village.accepts(HOST, "retained"));
    village.add(HOST);
    village.settle();
    let hole = Round(mark + 30)..village.pass_checkpoint(HOST).round;
    village.houses.iter_mut().for_each(|house| house.holes.push(hole.clone()));
    let newcomer = village.add(HOST);
    village.settle();
    assert!(village.story(newcomer).contains(&"retained".into()), "a retained event is missing");
}

/// One of three lasting contacts names only the first mark, and another's marks come late.
fn newcomer_with_late_marks_and(liar: Option<usize>) -> (Village, usize) {
    let mut village = Village::of(4).listing(&[0, 1, 2]);
    run_to(&mut village, HOST, STRETCH - 200);
    assert!(village.accepts(HOST, "retained"));
    run_to(&mut village, HOST, 2 * STRETCH + 200);
    let hole = Round(STRETCH + 1)..Round(2 * STRETCH + 1);
    village.houses.iter_mut().for_each(|house| house.holes.push(hole.clone()));
    let (world, until) = (village.world.id(), village.now + Duration::from_secs(6));
    village.forger = Some(Box::new(move |_, _, frame| {
        if let Frame::Message(Message::Mark(answer)) = frame
            && let Some(liar) = liar.map(identity).filter(|it| it.id() == answer.question.witness)
        {
            answer.mark = Mark { round: Round(0), ..answer.mark };
            answer.signature = liar.sign(&answer.statement(&world));
        }
    }));
    let late = identity(2).id();
    village.censor = Some(Box::new(move |now, _, datagram| {
        let is_late =
            |it| matches!(it, Frame::Message(Message::Mark(it)) if it.question.witness == late);
        now < until && Frame::parse(datagram).flatten().any(is_late)
    }));
    let newcomer = village.add(HOST);
    village.settle();
    (village, newcomer)
}

#[test]
fn one_late_witness_of_three_costs_no_event() {
    let (village, newcomer) = newcomer_with_late_marks_and(None);
    assert_eq!(village.story(newcomer), ["retained"]);
}

#[test]
fn one_lying_and_one_late_witness_of_three_cost_no_event() {
    let (village, newcomer) = newcomer_with_late_marks_and(Some(1));
    let gaps = lost_gaps(&village, newcomer);
    assert_eq!(village.story(newcomer), ["retained"], "a retained event is missing: {gaps:?}");
}

/// Only peer 2 of those that are left has the last event. The roll is called at a new peer, while its
/// witness's marks are late or after that.
fn roll_at_a_new_peer(is_early: bool) -> (Village, usize) {
    let mut village = Village::of(7).listing(&[1]);
    assert!(village.accepts(HOST, "first"));
    village.run(1.0);
    village.isolate(&[1, 3]);
    village.run(0.5);
    assert!(village.accepts(2, "accepted"));
    [0, 4, 5, 6].into_iter().for_each(|index| village.cut_power(index));
    village.cut.retain(|&(from, to)| (from == 2 || to == 2) && from < 7 && to < 7);
    let until = village.now + Duration::from_secs(8);
    village.censor = Some(Box::new(move |now, _, datagram| {
        let is_mark = |it| matches!(it, Frame::Message(Message::Mark(_)));
        now < until && Frame::parse(datagram).flatten().any(is_mark)
    }));
    village.cut_power(2);
    let caller = village.add(1);
    village.run(if is_early { 2.0 } else { 12.0 });
    village.start(2, 1);
    village.run(0.5);
    village.with(caller, |peer, now| peer.call_roll(now)).unwrap();
    let until = village.now + Duration::from_secs(30);
    while village.with(caller, |peer, _| peer.roll().is_none()) && village.now < until {
        village.run(0.001);
    }
    (village, caller)
}

fn assert_roll_is_whole((mut village, caller): (Village, usize)) {
    let roll = village.with(caller, |peer, _| peer.roll().cloned()).expect("it ends");
    let found = (roll.position, roll.survivors.len(), roll.missing.len());
    assert_eq!(found, (Position(2), 3, 4), "running members were not asked");
}

#[test]
fn a_roll_call_after_the_witnesses_have_answered_asks_every_member() {
    assert_roll_is_whole(roll_at_a_new_peer(false));
}

#[test]
fn a_roll_call_that_waited_for_witnesses_asks_the_members_that_the_replay_brought() {
    assert_roll_is_whole(roll_at_a_new_peer(true));
}
