//! Only members that have shown that they can vote get seats, and leavers hand over only to those.

use murmuration_core::wire::{Frame, Header};
use murmuration_core::{Gap, Phase};

use crate::village::Village;

const HOST: usize = 0;

fn quit(village: &mut Village, index: usize) {
    village.with(index, |peer, now| peer.leave(now));
}

#[test]
fn a_guest_that_quits_at_any_moment_leaves_a_lone_host_running() {
    for tenths in (1..12).chain((12..120).step_by(3)) {
        let mut village = Village::of(1);
        let guest = village.add(HOST);
        village.run(f64::from(tenths) / 10.0);
        quit(&mut village, guest);
        village.run(30.0);
        assert!(village.houses[guest].left, "after {tenths} tenths of a second");
        assert!(village.accepts(HOST, "alone again"), "after {tenths} tenths of a second");
    }
}

#[test]
fn guests_that_are_killed_while_they_join_leave_a_lone_host_running() {
    for guests in [1, 11] {
        for tenths in (1..).step_by(2) {
            let mut village = Village::of(1);
            let guests = Vec::from_iter((0..guests).map(|_| village.add(HOST)));
            village.run(f64::from(tenths) / 10.0);
            if guests.iter().any(|&guest| village.phase(guest) == Phase::Live) {
                assert!(tenths > 30, "a join takes a window");
                break;
            }
            guests.into_iter().for_each(|guest| village.cut_power(guest));
            village.run(15.0);
            assert!(village.accepts(HOST, "still here"), "after {tenths} tenths of a second");
        }
    }
}

#[test]
fn a_host_that_quits_while_its_guest_joins_hands_the_world_over() {
    for tenths in (10..100).step_by(7) {
        let mut village = Village::of(1);
        let guest = village.add(HOST);
        village.run(f64::from(tenths) / 10.0);
        quit(&mut village, HOST);
        village.run(20.0);
        assert!(village.houses[HOST].left, "after {tenths} tenths of a second");
        assert!(village.accepts(guest, "mine now"), "after {tenths} tenths of a second");
    }
}

/// The log is lost before the others quit, while they listen, or after their leaves are sealed.
#[test]
fn two_of_three_quit_while_the_third_loses_its_log() {
    for (phase, lost_after) in (0..8).flat_map(|it| [-1.0, 0.0, 1.0, 2.0].map(|s| (it, s))) {
        let mut village = Village::of(3);
        village.run(0.4 * f64::from(phase));
        let lose_the_log = |village: &mut Village| {
            village.swap_disk(2, Vec::new());
            village.start(2, HOST);
        };
        if lost_after < 0.0 {
            lose_the_log(&mut village);
            village.run(-lost_after);
        }
        (0..2).for_each(|index| quit(&mut village, index));
        if lost_after >= 0.0 {
            village.run(lost_after);
            lose_the_log(&mut village);
        }
        village.run(25.0);
        assert!(village.houses[..2].iter().all(|house| house.left), "{phase}, {lost_after} s");
        assert!(village.accepts(2, "alone"), "{phase}, {lost_after} s");
    }
}

/// The third is heard all along, but nothing that it publishes gets through, so it finds no fence.
#[test]
fn leavers_wait_for_a_member_that_cannot_vote_yet() {
    let mut village = Village::of(3);
    village.swap_disk(2, Vec::new());
    village.start(2, HOST);
    village.censor = Some(Box::new(|_, _, datagram| {
        let is_hello = |parcel| !Header::peek(parcel).unwrap().name.is_ordinary();
        Frame::parse(datagram)
            .any(|it| matches!(it, Ok(Frame::Ball(_, parcel)) if is_hello(parcel)))
    }));
    (0..2).for_each(|index| quit(&mut village, index));
    village.run(10.0);
    village.censor = None;
    village.run(25.0);
    assert!(village.houses[..2].iter().all(|house| house.left));
    assert!(village.accepts(2, "alone"));
}

#[test]
fn a_newcomer_that_restarts_again_and_again_has_a_log_that_counts_once_it_sits() {
    let mut village = Village::of(1);
    let guest = village.add(HOST);
    for _ in 0..20 {
        village.run(0.45);
        village.cut_power(guest);
        village.start(guest, HOST);
    }
    village.settle();
    village.swap_disk(HOST, Vec::new());
    village.start(HOST, guest);
    village.settle();
    assert!(village.accepts(HOST, "from the guest's log"));
}

#[test]
fn a_live_newcomer_says_that_it_has_no_seat_yet() {
    let mut village = Village::of(1);
    let guest = village.add(HOST);
    let mut seen = Vec::new();
    for _ in 0..150 {
        village.run(0.1);
        let status = village.with(guest, |peer, now| peer.status(now));
        let waits = status.reason.contains("waiting for its seat");
        seen.extend((status.phase == Phase::Live).then_some((waits, status.council.seated)));
    }
    seen.dedup();
    assert_eq!(seen, [(true, false), (false, true)]);
}

/// The third was evicted, and skips to a checkpoint on its return. The others quit at any moment of that.
#[test]
fn two_of_three_quit_while_the_third_skips_to_a_checkpoint() {
    for tenths in (0..90).step_by(12) {
        let mut village = Village::of(3).listing(&[HOST]);
        village.cut_power(2);
        village.run(20.0);
        let checkpoint = |village: &mut Village| {
            village.with(HOST, |peer, now| peer.status(now)).checkpoint.expect("it has one").round
        };
        let first = checkpoint(&mut village);
        while checkpoint(&mut village) == first {
            village.publish(HOST, vec![0; 4000]).ok();
            village.run(0.1);
        }
        let last = checkpoint(&mut village);
        village.houses[..2].iter_mut().for_each(|house| house.retains_from = last + 1);
        village.start(2, HOST);
        let has_skipped = (0..100).any(|_| {
            village.run(0.1);
            matches!(village.houses[2].gaps[..], [Gap::Lost { .. }])
        });
        assert!(has_skipped, "{:?}", village.with(2, |peer, now| peer.status(now)));
        village.run(f64::from(tenths) / 10.0);
        (0..2).for_each(|index| quit(&mut village, index));
        village.run(30.0);
        assert!(village.houses[..2].iter().all(|house| house.left), "after {tenths} tenths");
        assert!(village.accepts(2, "alone"), "after {tenths} tenths of a second");
    }
}

#[test]
fn every_status_of_one_round_names_one_council_and_one_count_of_members() {
    let mut village = Village::of(4);
    village.followers.insert(4);
    let follower = village.add(0);
    village.settle();
    village.with(3, |peer, now| peer.leave(now));
    let mut seen = std::collections::BTreeMap::new();
    for step in 0..20_000 {
        if step == 10_000 {
            village.cut_power(follower);
            village.swap_disk(follower, Vec::new());
            village.start(follower, 0);
        }
        village.run(0.001);
        for index in [0, follower] {
            let status = village.with(index, |peer, now| peer.status(now));
            let said = (status.council.seats, status.members);
            if status.round.0 > 0 {
                assert_eq!(*seen.entry(status.round).or_insert(said), said, "{}", status.round);
            }
        }
    }
}

/// A council bears the liars among all voters, and over 48 no sponsor asks whether its quorum runs (journal 8700).
#[test]
#[should_panic(expected = "the newcomers have raised the quorum past the living")]
fn known_issue_a_wave_of_newcomers_halts_a_large_world_that_has_just_lost_many() {
    let mut village = Village::on_strong_lines(49, 1, |_| {});
    village.settle();
    village.houses[0].expired = Some(Vec::new());
    let status = |it: &mut Village| it.with(0, |peer, now| peer.status(now));
    while status(&mut village).round.0 % 32 > 2 {
        village.run(0.01);
    }
    (28..49).for_each(|index| village.cut_power(index));
    (0..60).for_each(|it| _ = village.add(it % 28));
    assert!(village.accepts(0, "the crashes alone do no harm"));
    village.run(15.0);
    let is_halted = !village.accepts(0, "after") && status(&mut village).council.quorum > 28;
    assert!(!is_halted, "the newcomers have raised the quorum past the living");
}
