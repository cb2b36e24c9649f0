//! Neighbours whose heartbeats give a false clock, head or distance.

use murmuration_core::wire::{Frame, Heartbeat};
use murmuration_core::{Phase, Round};

use crate::village::{Village, identity};

fn host_and_guest() -> Village {
    let mut village = Village::with_settings(2, |village| {
        village.world.voters = vec![identity(0).id()];
        village.followers.insert(1);
    });
    village.houses[0].expired = Some(Vec::new());
    village
}

fn assert_the_host_goes_on(village: &mut Village) {
    village.run(30.0);
    let before = village.with(0, |peer, now| peer.status(now).round);
    let is_accepted = village.accepts(0, "still here");
    village.run(30.0);
    let after = village.with(0, |peer, now| peer.status(now));
    assert!(is_accepted, "round {before}, and 33 s later {}: {:?}", after.round, after.phase);
}

fn assert_publishes_for_a_minute(village: &mut Village) {
    village.houses[0].expired = Some(Vec::new());
    let accepts = |_: &u32| {
        village.run(7.0);
        village.accepts(0, "a trade")
    };
    let accepted = (0..6).filter(accepts).count();
    let status = village.with(0, |peer, now| peer.status(now));
    assert_eq!(accepted, 6, "{:?} in round {}: {}", status.phase, status.round, status.reason);
}

/// The guest's clock stops a window past its head, and it goes on saying that it is on time.
#[test]
fn where_only_the_host_votes_a_guest_that_hears_nothing_cannot_hold_it_up() {
    let mut village = host_and_guest();
    village.cut.insert((0, 1));
    assert_the_host_goes_on(&mut village);
}

#[test]
fn where_only_the_host_votes_a_guest_that_lies_about_its_clock_cannot_hold_it_up() {
    let mut village = host_and_guest();
    village.forger = Some(Box::new(|from, _, frame| {
        if let (1, Frame::Heartbeat(it)) = (from, frame) {
            (it.head, it.clock, it.flags.on_time) = (Round(0), 0, true);
        }
    }));
    assert_the_host_goes_on(&mut village);
}

/// Until its hello is sealed, a voter that has restarted listens to followers too.
#[test]
fn guests_whose_clocks_stand_still_cannot_keep_restarted_voters_from_resuming() {
    for (voters, restarted) in [(1, 1), (2, 1), (3, 3)] {
        let mut village = Village::with_settings(2 * voters, |it| it.followers.extend(voters..6));
        village.forger = Some(Box::new(move |from, _, frame| match frame {
            Frame::Heartbeat(it) if from >= voters => (it.clock, it.flags.on_time) = (0, true),
            _ => {}
        }));
        (0..restarted).for_each(|index| village.cut_power(index));
        (0..restarted).for_each(|index| village.start(index, voters));
        village.run(30.0);
        assert!(village.accepts(0, "again"), "{restarted} of {voters} voters restarted");
    }
}

#[test]
fn where_only_the_host_votes_a_guest_that_lies_about_its_head_cannot_hold_it_up() {
    let mut village = host_and_guest();
    village.forger = Some(Box::new(|from, _, frame| {
        if let (1, Frame::Heartbeat(it)) = (from, frame) {
            (it.head, it.flags.on_time) = (it.head + 1000, false);
        }
    }));
    assert_the_host_goes_on(&mut village);
}

/// The guest answers every heartbeat as if it were 3.9 s away.
#[test]
fn where_only_the_host_votes_a_guest_that_lies_about_its_distance_cannot_hold_it_up() {
    let mut village = host_and_guest();
    village.forger = Some(Box::new(|from, _, frame| {
        if let (1, Frame::Heartbeat(it)) = (from, frame) {
            it.echo = it.echo.map(|quarters| quarters.wrapping_sub(4 * 3900));
        }
    }));
    village.run(20.0);
    assert_publishes_for_a_minute(&mut village);
}

/// No peer stamps a round that a fifth of its neighbours say that they have not opened.
#[test]
fn one_liar_of_four_that_is_borne_cannot_stop_all_publishing_by_understating_its_head() {
    let mut village = Village::with_settings(4, |it| it.world.council.liars_percent = 25);
    village.forger = Some(Box::new(|from, _, frame| {
        if let (3, Frame::Heartbeat(it)) = (from, frame) {
            it.head = Round(0);
        }
    }));
    assert_publishes_for_a_minute(&mut village);
}

#[test]
fn one_of_three_friends_that_hears_nothing_cannot_stop_all_publishing() {
    let mut village = Village::of(3);
    village.cut.extend([(0, 2), (1, 2)]);
    assert_publishes_for_a_minute(&mut village);
}

/// Beyond 48 members a voter's neighbours are a sample of the roster, and so is its private sample.
#[test]
fn sixty_guests_that_lie_about_their_clocks_cannot_stop_three_named_voters() {
    let mut village = Village::with_settings(63, |it| {
        it.world.voters = Vec::from_iter((0..3).map(|it| identity(it).id()));
        it.followers.extend(3..63);
    });
    village.houses[0].expired = Some(Vec::new());
    village.forger = Some(Box::new(|from, _, frame| {
        if let (3.., Frame::Heartbeat(it)) = (from, frame) {
            (it.head, it.clock, it.flags.on_time) = (Round(0), 0, true);
        }
    }));
    village.run(10.0);
    let before = village.with(0, |peer, now| peer.status(now).round);
    let is_accepted = village.accepts(0, "still here");
    village.run(20.0);
    let after = village.with(0, |peer, now| peer.status(now));
    assert_eq!(after.phase, Phase::Live);
    assert!(is_accepted, "round {before}, and 23 s later {}", after.round);
}

/// So many guests of three named voters. All but the last lie in their heartbeats.
fn crowd(guests: usize, lie: fn(usize, &mut Heartbeat)) -> Village {
    let mut village = Village::with_settings(3 + guests, |it| {
        it.world.voters = Vec::from_iter((0..3).map(|it| identity(it).id()));
        it.followers.extend(3..3 + guests);
    });
    village.houses.iter_mut().for_each(|house| house.expired = Some(Vec::new()));
    village.forger = Some(Box::new(move |from, _, frame| match frame {
        Frame::Heartbeat(it) if (3..2 + guests).contains(&from) => lie(from, it),
        _ => {}
    }));
    village.run(10.0);
    village
}

/// Guests that say they are far ahead are a sign of an eclipse, on which a peer takes new neighbours.
#[test]
fn guests_that_say_they_are_ahead_do_not_become_a_voters_private_sample() {
    let mut village = crowd(70, |_, it| it.head = it.head + 1000);
    assert!(village.accepts(0, "still here"), "{:?}", village.phase(0));
}

#[test]
fn guests_that_say_they_are_behind_cannot_keep_an_honest_one_from_publishing() {
    let mut village = crowd(60, |_, it| (it.head, it.clock) = (Round(0), 0));
    assert!(village.accepts(62, "still here"), "{:?}", village.phase(62));
}

#[test]
fn guests_cannot_throttle_a_world_by_saying_that_it_is_flooded() {
    let mut village = crowd(4, |_, it| it.flags.flooded = true);
    assert_eq!(village.with(0, |peer, now| peer.status(now).counters.throttles), 0);
}
