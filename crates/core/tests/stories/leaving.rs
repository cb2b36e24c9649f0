//! A leaver takes nothing with it that those who stay need.

use std::ops::Range;

use murmuration_core::Phase;

use crate::steps::HOST;
use crate::village::Village;

/// The host's last proofs are lost on the way, as any datagram may be. It must not go before the guest has them.
#[test]
fn a_lone_host_that_quits_stays_until_its_successor_has_its_last_rounds() {
    let mut stranded = Vec::new();
    for tenths in 10..100 {
        let mut village = Village::of(1);
        let guest = village.add(HOST);
        village.run(f64::from(tenths) / 10.0);
        village.with(HOST, |peer, now| peer.leave(now));
        let mut dice = fastrand::Rng::with_seed(tenths as u64);
        village.censor = Some(Box::new(move |_, _, _| dice.u8(..100) < 5));
        village.run(20.0);
        village.censor = None;
        village.run(20.0);
        assert!(village.houses[HOST].left, "after {tenths} tenths of a second");
        if !village.accepts(guest, "mine now") {
            println!("{tenths}: {}", village.with(guest, |peer, now| peer.status(now).reason));
            let erased = village.houses[HOST].off_roster;
            village.start(HOST, guest);
            village.run(60.0);
            let mended = village.accepts(guest, "and with the host back");
            println!("    the host's vote key was erased: {erased}; its return mends it: {mended}");
            stranded.push(tenths);
        }
    }
    assert_eq!(stranded, [0; 0], "the guest is stranded if the host quits after so many tenths");
}

/// Some players kill their games. Two seconds later others quit politely. The rest play on, or say why not.
fn some_crash_and_more_quit(size: usize, crash: Range<usize>, quit: Range<usize>) {
    let mut village = Village::on_strong_lines(size, 1, |_| {});
    village.settle();
    assert!(village.accepts(0, "before"));
    crash.for_each(|index| village.cut_power(index));
    village.run(2.0);
    assert!(village.accepts(0, "the crashes alone do no harm"));
    quit.clone().for_each(|index| village.with(index, |peer, now| peer.leave(now)));
    village.run(20.0);
    assert!(quit.clone().all(|index| village.houses[index].left), "the daemon waits 20 s at most");
    village.run(60.0);
    let reason = village.with(0, |peer, now| peer.status(now).reason);
    assert!(village.accepts(0, "after"), "{reason}");
}

/// The control. In a full mesh the leavers first see the silent evicted.
#[test]
fn leavers_of_a_full_mesh_do_not_hand_over_to_the_dead() {
    some_crash_and_more_quit(48, 10..20, 20..48);
}

#[test]
fn leavers_of_a_larger_world_do_not_hand_over_to_the_dead() {
    some_crash_and_more_quit(49, 10..20, 20..49);
}

#[test]
fn the_last_two_players_of_a_larger_world_outlive_two_crashes() {
    some_crash_and_more_quit(70, 2..4, 4..70);
}

/// `docs/proof.md`: "one that quits or dies while it is `joining` costs the world nothing".
fn a_friend_takes_over_after_joiners_died(dead: usize, host_stays_s: f64) {
    let mut village = Village::of(1);
    let joiners = Vec::from_iter((0..dead).map(|_| village.add(0)));
    while village.with(0, |peer, now| peer.status(now).members) <= dead {
        village.run(0.05);
    }
    assert!(joiners.iter().all(|&index| village.phase(index) != Phase::Live));
    joiners.into_iter().for_each(|index| village.cut_power(index));
    let friend = village.add(0);
    village.run(host_stays_s);
    assert!(village.accepts(friend, "with the host"));
    village.with(0, |peer, now| peer.leave(now));
    village.run(60.0);
    let reason = village.with(friend, |peer, now| peer.status(now).reason);
    assert!(village.accepts(friend, "without the host"), "{reason}");
}

/// The control.
#[test]
fn eight_that_die_while_joining_are_never_seated() {
    a_friend_takes_over_after_joiners_died(8, 60.0);
}

#[test]
fn nine_that_die_while_joining_are_never_seated() {
    a_friend_takes_over_after_joiners_died(9, 60.0);
}

#[test]
fn a_host_that_quits_just_after_nine_died_while_joining_does_not_hand_over_to_them() {
    a_friend_takes_over_after_joiners_died(9, 8.0);
}

/// The daemon then exits with 1. The leaver cannot tell this from a cut that struck the others.
#[test]
#[should_panic(expected = "it takes itself to be needed")]
fn known_issue_a_leaver_that_is_cut_off_halfway_does_not_know_that_the_rest_went_on() {
    let mut village = Village::of(4);
    village.with(3, |peer, now| peer.leave(now));
    while !village.with(3, |peer, _| peer.is_dismissed()) {
        village.run(0.001);
    }
    village.isolate(&[3]);
    village.run(10.0);
    assert!(village.accepts(0, "on we go"));
    assert!(!village.with(3, |peer, _| peer.is_needed()), "it takes itself to be needed");
}

/// A leaver's wait for the silent to be evicted runs out while the world holds (journal 8700).
#[test]
#[should_panic(expected = "the leavers have handed the vote to the dead")]
fn known_issue_players_who_quit_during_a_short_outage_halt_a_large_world() {
    let mut village = Village::on_strong_lines(60, 1, |_| {});
    village.settle();
    village.houses[0].expired = Some(Vec::new());
    village.isolate(&Vec::from_iter((0..60).step_by(2)));
    (19..37).for_each(|index| village.cut_power(index));
    village.run(1.0);
    (37..60).for_each(|index| village.with(index, |peer, now| peer.leave(now)));
    village.run(8.0);
    village.cut.clear();
    assert!((0..5).any(|_| (village.run(1.0), village.accepts(0, "the network is back")).1));
    village.run(25.0);
    assert!(village.houses[37..].iter().all(|it| it.left));
    assert!(village.accepts(0, "after"), "the leavers have handed the vote to the dead");
}

/// A follower is started without its vote key, so it cannot vote for its own leave (journal 8700).
#[test]
#[should_panic(expected = "the world holds with both running")]
fn known_issue_a_voter_of_two_that_restarts_as_a_follower_halts_the_world() {
    let goes_on = |follows: bool| {
        let mut village = Village::of(2);
        village.houses[0].expired = Some(Vec::new());
        village.kill(1);
        village.followers.extend(follows.then_some(1));
        village.start(1, 0);
        village.run(120.0);
        village.accepts(0, "after")
    };
    assert!(goes_on(false));
    assert!(goes_on(true), "the world holds with both running");
}
