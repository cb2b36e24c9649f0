//! No leave, join, ban or change of the settings should hand a running world to a council that cannot vote.

use std::cell::Cell;
use std::rc::Rc;

use murmuration_core::wire::{Frame, Message};
use murmuration_core::{Amendment, Date, OwnerCommand, Peer, Phase, Revocation};

use crate::owner::{OWNER, enact, members};
use crate::steps::{HOST, status};
use crate::village::{Village, identity};

const NOW: Date = Date(1_000_000);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    StalledDisk,
    DeadDownlink,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Leave,
    Suspend,
    Join,
    Ban,
    BearMoreLiars,
}

fn disable(village: &mut Village, index: usize, fault: Fault) {
    match fault {
        Fault::Crash => village.cut_power(index),
        Fault::StalledDisk => village.houses[index].is_frozen = true,
        Fault::DeadDownlink => village.cut.extend((0..20).map(|from| (from, index))),
    }
}

/// Has a peer publish for so many seconds, and says whether each event was accepted.
fn plays(village: &mut Village, index: usize, seconds: u64) -> bool {
    let start = village.now;
    while village.now.since(start).as_secs() < seconds {
        if !village.accepts(index, "a move") {
            return false;
        }
        village.run(0.3);
    }
    true
}

/// Disables as many seats as the world can spare, and takes the step before they are evicted.
fn assert_goes_on(step: Step) {
    let mut stuck = Vec::new();
    for (size, liars_percent) in [(3, 10), (3, 25), (5, 10), (9, 10)] {
        for fault in [Fault::Crash, Fault::StalledDisk, Fault::DeadDownlink] {
            let mut village =
                Village::with_settings(size, |it| it.world.council.liars_percent = liars_percent);
            village.houses.iter_mut().for_each(|house| house.expired = Some(Vec::new()));
            let quorum = status(&mut village, HOST).council.quorum;
            (quorum..size).for_each(|index| disable(&mut village, index, fault));
            assert!(plays(&mut village, HOST, 4), "{fault:?} alone does no harm");
            let (world, owner) = (village.world.clone(), identity(OWNER));
            let mut settings = village.with(HOST, |peer, _| peer.settings());
            (settings.revision, settings.liars_percent) = (1, 20);
            let mut command = None;
            match step {
                Step::Leave => village.with(1, Peer::leave),
                Step::Suspend => village.with(1, Peer::suspend),
                Step::Join => _ = village.add(HOST),
                Step::Ban => {
                    let ban = Revocation::sign(&world, &owner, identity(1).id(), NOW);
                    command = Some(OwnerCommand::Revoke(ban));
                }
                Step::BearMoreLiars => {
                    command =
                        Some(OwnerCommand::Amend(Amendment::sign(&world, &owner, settings, NOW)))
                }
            }
            command.iter().for_each(|it| enact(&mut village, HOST, it).unwrap());
            let goes_on = plays(&mut village, HOST, 28);
            let is_done = match step {
                Step::Leave | Step::Suspend | Step::Ban => {
                    village.with(HOST, |peer, _| peer.slot_of(identity(1).id()).is_none())
                }
                Step::Join => village.phase(size) == Phase::Live,
                Step::BearMoreLiars => village.with(HOST, |peer, _| peer.settings().revision == 1),
            };
            if !goes_on || !is_done {
                stuck.push((size, liars_percent, fault, goes_on));
            }
        }
    }
    assert!(stuck.is_empty(), "sizes, liars, faults and whether the world went on: {stuck:?}");
}

#[test]
fn a_leave_waits_for_a_council_that_can_vote() {
    assert_goes_on(Step::Leave);
    assert_goes_on(Step::Suspend);
}

#[test]
fn a_ban_waits_for_a_council_that_can_vote() {
    assert_goes_on(Step::Ban);
}

#[test]
fn a_change_of_the_settings_waits_for_a_council_that_can_vote() {
    assert_goes_on(Step::BearMoreLiars);
}

#[test]
fn a_join_waits_for_a_council_that_can_vote() {
    assert_goes_on(Step::Join);
}

#[test]
fn so_does_one_that_comes_before_anyone_has_noticed_a_crash() {
    for seconds in [0.0, 0.5, 1.0] {
        let mut village = Village::of(9);
        village.houses[HOST].expired = Some(Vec::new());
        (5..9).for_each(|index| village.cut_power(index));
        village.run(seconds);
        let newcomer = village.add(HOST);
        assert!(plays(&mut village, HOST, 28), "{}", village.reason(HOST));
        assert_eq!(village.phase(newcomer), Phase::Live);
    }
}

#[test]
fn leavers_count_the_seats_of_a_drawn_council_and_not_all_voters() {
    let mut village = Village::with_settings(12, |it| {
        (it.world.council.seats, it.world.council.liars_percent) = (8, 0);
    });
    village.run(15.0);
    let seats = Vec::from_iter((0..12).filter(|&it| status(&mut village, it).council.seated));
    seats[5..8].iter().for_each(|&index| village.cut_power(index));
    assert!(plays(&mut village, seats[0], 2));
    seats[3..5].iter().for_each(|&index| village.with(index, Peer::leave));
    assert!(plays(&mut village, seats[0], 20), "{}", village.reason(seats[0]));
    assert!(seats[3..5].iter().all(|&index| village.houses[index].left));
}

#[test]
fn a_friend_whose_disk_has_stalled_plays_on_afterwards_if_all_others_have_quit() {
    let mut village = Village::of(3);
    disable(&mut village, 2, Fault::StalledDisk);
    assert!(plays(&mut village, HOST, 4));
    (0..2).for_each(|index| village.with(index, Peer::leave));
    // They wait for it to sync their last rounds, until their drivers give up.
    village.run(20.0);
    (0..2).for_each(|index| village.cut_power(index));
    village.houses[2].is_frozen = false;
    village.run(15.0);
    assert!(village.accepts(2, "alone"), "{}", village.reason(2));
}

/// Only they have the last rounds, so it must not go on alone.
#[test]
fn a_friend_that_was_deaf_while_all_others_quit_plays_on_once_they_have_been_back() {
    for seconds in [1, 4, 14] {
        let mut village = Village::of(3);
        disable(&mut village, 2, Fault::DeadDownlink);
        assert!(plays(&mut village, HOST, seconds));
        (0..2).for_each(|index| village.with(index, Peer::leave));
        village.run(20.0);
        (0..2).for_each(|index| village.cut_power(index));
        village.cut.clear();
        village.run(15.0);
        assert_eq!(village.phase(2), Phase::Holding);
        (0..2).for_each(|index| village.start(index, 2));
        village.run(30.0);
        assert!(village.accepts(2, "on we go"), "after {seconds} s: {}", village.reason(2));
        village.assert_one_world(0..3);
    }
}

#[test]
fn leavers_do_not_hand_over_to_a_seat_that_has_lost_its_vote_key() {
    for step in 0..24 {
        let mut village = Village::of(3);
        village.run(0.37 * f64::from(step));
        village.kill(2);
        village.rekeyed.insert(2);
        village.start(2, HOST);
        village.run(0.5 * f64::from(step % 4));
        (0..2).for_each(|index| village.with(index, Peer::leave));
        village.run(40.0);
        for index in 0..2 {
            assert!(village.houses[index].left, "step {step}: {}", village.reason(index));
            village.start(index, 2);
        }
        village.run(30.0);
        assert!(village.accepts(2, "on we go"), "step {step}: {}", village.reason(2));
    }
}

#[test]
fn a_newcomer_that_hears_nothing_does_not_hold_the_founders_clock_back() {
    let mut village = Village::of(1);
    village.houses[HOST].expired = Some(Vec::new());
    let guest = village.add(HOST);
    while members(&mut village, HOST) < 2 {
        village.run(0.05);
    }
    village.run(1.5);
    disable(&mut village, guest, Fault::DeadDownlink);
    assert!(plays(&mut village, HOST, 25), "{}", village.reason(HOST));
}

#[test]
fn newcomers_with_different_sponsors_do_not_raise_the_quorum_of_a_world_with_dead_voters() {
    for wait in 0..8 {
        let mut village = Village::of(7);
        village.run(f64::from(wait) * 0.4);
        (4..7).for_each(|index| village.cut_power(index));
        assert!(plays(&mut village, HOST, 1));
        for sponsor in 0..3 {
            let newcomer = village.add(sponsor);
            village.cut.extend((0..4).filter(|&it| it != sponsor).map(|it| (it, newcomer)));
        }
        village.run(1.5);
        village.cut.clear();
        village.run(40.0);
        assert!(village.phase(HOST) == Phase::Live, "the world holds");
    }
}

#[test]
fn a_guest_that_recovered_the_world_gives_its_seat_back_to_the_named_host() {
    let mut village = Village::with_settings(1, |it| it.world.voters = vec![identity(HOST).id()]);
    let guest = village.add(HOST);
    village.run(10.0);
    village.kill(HOST);
    village.run(5.0);
    crate::owner::begin_recovery(&mut village, guest);
    village.run(20.0);
    village.swap_disk(HOST, Vec::new());
    village.start(HOST, guest);
    village.run(40.0);
    assert_eq!(village.phase(HOST), Phase::Live);
    village.kill(guest);
    village.run(30.0);
    assert!(village.phase(HOST) == Phase::Live, "the host holds");
}

/// A guest has recovered a world whose named voters have all crashed. Returns that guest too.
fn recovered_at_a_guest(named: usize) -> (Village, usize) {
    let mut village = Village::with_settings(named, |it| {
        it.world.voters = (0..named).map(|index| identity(index).id()).collect();
    });
    let guest = village.add(HOST);
    village.run(10.0);
    village.houses.iter_mut().for_each(|house| house.expired = Some(Vec::new()));
    (0..named).for_each(|index| village.kill(index));
    village.run(5.0);
    crate::owner::begin_recovery(&mut village, guest);
    village.run(20.0);
    (village, guest)
}

#[test]
fn that_guest_plays_on_with_no_gap_and_can_recover_the_world_again() {
    for named in [1, 3] {
        let (mut village, guest) = recovered_at_a_guest(named);
        for _ in 0..2 {
            assert!(plays(&mut village, guest, 10), "it keeps its seat while it is alone");
            for index in 0..named {
                village.swap_disk(index, Vec::new());
                village.start(index, guest);
            }
            let mut accepted = 0;
            for _ in 0..100 {
                accepted += usize::from(village.accepts(guest, "meanwhile"));
                village.run(0.3);
            }
            assert!(village.accepts(guest, "a guest again") && village.accepts(HOST, "the host"));
            village.run(1.0);
            assert_eq!(status(&mut village, guest).council.seats, named);
            let story = village.story(guest);
            let new = story.iter().rev().take_while(|it| *it != "a move");
            assert_eq!(new.count(), accepted + 2);
            assert!(village.houses[guest].gaps.is_empty());
            village.assert_one_world(0..named + 1);
            (0..named).for_each(|index| village.kill(index));
            village.run(5.0);
            crate::owner::begin_recovery(&mut village, guest);
            village.run(20.0);
        }
    }
}

#[test]
fn that_guest_may_be_restarted_at_any_point_of_the_handover() {
    for seconds in 1..20 {
        let (mut village, guest) = recovered_at_a_guest(1);
        village.swap_disk(HOST, Vec::new());
        village.start(HOST, guest);
        village.run(f64::from(seconds));
        village.cut_power(guest);
        village.run(2.0);
        village.start(guest, HOST);
        village.run(40.0);
        assert!(village.accepts(guest, "back"), "after {seconds} s: {}", village.reason(guest));
        assert!(!status(&mut village, guest).council.seated, "after {seconds} s");
        village.assert_one_world(0..2);
    }
}

#[test]
fn a_brief_hold_does_not_use_up_a_sponsors_wait_for_the_dead() {
    for wait in 0..3 {
        let mut village = Village::of(9);
        village.run(f64::from(wait) * 0.17);
        let first = village.add(HOST);
        village.cut.extend((1..9).map(|it| (it, first)));
        village.run(2.0);
        village.cut.clear();
        village.run(6.0);
        village.with(first, Peer::leave);
        village.run(14.0);
        (5..9).for_each(|index| village.cut_power(index));
        village.run(0.5);
        let second = village.add(HOST);
        village.cut.extend((1..9).map(|it| (it, second)));
        village.run(8.0);
        village.cut_power(second);
        village.run(40.0);
        assert_eq!(village.phase(HOST), Phase::Live, "{}", village.reason(HOST));
    }
}

#[test]
fn nor_does_a_hold_whose_application_is_dropped_or_sealed_through_another_sponsor() {
    for has_other_sponsor in [false, true] {
        let mut village = Village::of(9);
        let first = village.add(HOST);
        let applies = Rc::new(Cell::new(false));
        let seen = applies.clone();
        village.forger = Some(Box::new(move |from, _, frame| {
            let is_it = from == first && matches!(frame, Frame::Message(Message::Apply(_)));
            seen.set(seen.get() || is_it);
        }));
        village.cut.extend((1..9).map(|it| (it, first)));
        // The host does not hear four seats from just before the application until it has dropped that.
        village.cut.extend((5..9).map(|it| (it, HOST)));
        while !applies.get() {
            village.run(0.01);
        }
        village.run(0.1);
        village.cut.retain(|it| it.1 == HOST);
        village.isolate(&[first]);
        village.run(1.5);
        village.cut.clear();
        if has_other_sponsor {
            village.cut.extend([(HOST, first), (first, HOST)]);
            village.run(6.0);
            assert_eq!(members(&mut village, HOST), 10);
            village.cut.clear();
            village.with(first, Peer::leave);
        } else {
            village.cut_power(first);
            village.run(6.0);
        }
        village.run(13.0);
        assert_eq!(members(&mut village, HOST), 9);
        (5..9).for_each(|index| village.cut_power(index));
        village.run(0.5);
        let second = village.add(HOST);
        village.cut.extend((1..9).map(|it| (it, second)));
        village.run(8.0);
        village.cut_power(second);
        village.run(40.0);
        assert_eq!(village.phase(HOST), Phase::Live, "another sponsor: {has_other_sponsor}");
    }
}
