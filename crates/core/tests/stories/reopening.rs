//! Quitting and coming back: who is needed, and how they find each other.

use std::ops::Range;

use murmuration_core::{Phase, Shortfall};

use crate::owner::call_roll;
use crate::village::{Village, identity};

fn quit(village: &mut Village, peers: Range<usize>, seconds: f64) {
    for index in peers.clone() {
        village.with(index, |peer, now| peer.leave(now));
        village.run(0.2);
    }
    village.run(seconds);
    assert!(village.houses[peers].iter().all(|house| house.left));
}

/// What a peer that has held for a while says.
fn shortfall(village: &mut Village, index: usize) -> (Shortfall, String) {
    village.run(8.0);
    let status = village.with(index, |peer, now| peer.status(now));
    assert_eq!(status.phase, Phase::Holding);
    (status.shortfall.expect("it has called the roll"), status.reason)
}

#[test]
fn friends_who_quit_together_reopen_with_any_grown_quorum_of_them() {
    for absent in 0..4 {
        let mut village = Village::of(4);
        assert!(village.accepts(0, "last night"));
        quit(&mut village, 0..4, 4.0);
        (0..4).filter(|&index| index != absent).for_each(|index| village.start(index, index));
        village.settle();
        assert!(village.accepts((absent + 1) % 4, "tonight"));
        assert_eq!(village.story((absent + 1) % 4), ["last night", "tonight"]);
    }
}

#[test]
fn however_far_apart_friends_quit_each_gets_away_and_all_can_come_back() {
    for step in 0..16 {
        let mut village = Village::of(3);
        for index in 0..3 {
            village.with(index, |peer, now| peer.leave(now));
            village.run(0.15 * f64::from(step));
        }
        village.run(10.0);
        assert!(village.houses.iter().all(|house| house.left), "step {step}");
        (0..3).for_each(|index| village.start(index, index));
        village.settle();
    }
}

#[test]
fn leavers_do_not_strand_the_last_player_with_a_dead_one() {
    for dead_for in [0.0, 1.0, 5.0, 9.0] {
        let mut village = Village::of(4);
        village.run(8.0);
        village.cut_power(3);
        village.run(dead_for);
        quit(&mut village, 0..2, 18.0);
        assert!(village.accepts(2, "alone"), "dead for {dead_for} s");
    }
}

#[test]
fn a_holding_peer_names_who_is_needed_and_is_right() {
    let mut village = Village::of(5);
    (2..5).for_each(|index| village.cut_power(index));
    let (needs, reason) = shortfall(&mut village, 0);
    assert_eq!((needs.needed, needs.needed_if_running), (Some(2), Some(1)));
    for index in 0..5 {
        let name = &identity(index).id().to_string()[..8];
        assert_eq!(reason.contains(name), index >= 2, "{reason}");
    }
    assert!(reason.contains("needs 2 of these to return, or 1 if"), "{reason}");

    village.swap_disk(2, Vec::new());
    village.start(2, 0);
    let (needs, _) = shortfall(&mut village, 0);
    assert_eq!((needs.blank, needs.needed, needs.absent.len()), (1, Some(2), 2));
    village.start(3, 3);
    let (needs, _) = shortfall(&mut village, 0);
    assert_eq!((needs.restarted, needs.needed), (1, Some(1)));
    assert_eq!(needs.absent[0].id, identity(4).id());

    village.rekeyed.insert(4);
    village.start(4, 4);
    let (needs, reason) = shortfall(&mut village, 0);
    assert_eq!((needs.keyless, needs.needed), (1, None));
    assert!(reason.contains("if those keys are lost, it takes the owner's recovery"), "{reason}");
    village.cut_power(4);
    village.rekeyed.clear();
    village.start(4, 4);
    village.settle();
}

#[test]
fn in_a_large_world_a_roll_call_says_who_is_needed() {
    let mut village = Village::bearing_one_rollback(60);
    (25..60).for_each(|index| village.cut_power(index));
    let needs = call_roll(&mut village, 0).shortfall;
    assert_eq!(shortfall(&mut village, 0).0, needs);
    let needed = needs.needed.unwrap();
    (26..25 + needed).for_each(|index| village.start(index, index));
    village.run(20.0);
    assert_eq!(village.phase(0), Phase::Holding);
    village.start(25, 25);
    village.settle();
}

/// The first roll call cannot know that the absent have been rebooted.
#[test]
fn in_a_large_world_a_second_roll_call_says_who_is_needed_beside_rebooted_seats() {
    let mut village = Village::of(50);
    (21..50).for_each(|index| village.cut_power(index));
    let back = 21 + call_roll(&mut village, 0).shortfall.needed.unwrap();
    let (_, reason) = shortfall(&mut village, 0);
    assert!(reason.contains("may need more if their machines have been rebooted"), "{reason}");
    (21..back).for_each(|index| village.start(index, index));
    village.run(10.0);
    let needed = call_roll(&mut village, 0).shortfall.needed.unwrap();
    (back + 1..back + needed).for_each(|index| village.start(index, index));
    village.run(20.0);
    assert_eq!(village.phase(0), Phase::Holding);
    village.start(back, back);
    village.settle();
}

/// Everyone loses power, and all but the `unmoved` come back elsewhere, each with the contact `via`.
fn move_house(size: usize, unmoved: Range<usize>, via: impl Fn(usize) -> usize) {
    let mut village = Village::of(size);
    (0..size).for_each(|index| village.cut_power(index));
    village.moved.extend((0..size).filter(|index| !unmoved.contains(index)));
    (0..size).for_each(|index| village.start(index, via(index)));
    village.settle();
    assert!(village.accepts(size - 1, "together again"));
}

#[test]
fn peers_that_all_moved_meet_at_the_one_address_that_did_not() {
    move_house(6, 2..3, |index| index);
}

#[test]
fn peers_that_all_moved_need_only_a_chain_of_contacts() {
    move_house(6, 0..0, |index| index.saturating_sub(1));
}

#[test]
fn one_contact_reunites_a_world_that_is_too_large_for_everyone_to_be_linked() {
    move_house(100, 0..0, |_| 0);
}

#[test]
fn one_who_has_left_can_be_the_meeting_point() {
    let mut village = Village::of(4);
    quit(&mut village, 0..1, 10.0);
    quit(&mut village, 1..4, 4.0);
    village.moved.extend(1..4);
    (0..4).for_each(|index| village.start(index, index));
    village.settle();
}
