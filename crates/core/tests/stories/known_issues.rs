//! Open faults that no other story shows.

use std::time::Duration;

use murmuration_core::Phase;

use crate::crowds::Crowd;
use crate::owner::recover;
use crate::village::Village;

fn uplink_bytes_per_s(village: &mut Village, index: usize) -> u64 {
    village.with(index, |peer, now| peer.status(now).uplink_bytes_per_s)
}

/// The daemon repairs it unasked only if no reader has been told the time (journal 1863).
#[test]
#[should_panic(expected = "it has stopped with no event lost")]
fn known_issue_a_peer_that_sealed_only_empty_rounds_past_a_recovery_stops() {
    let mut village = Village::of(3);
    assert!(village.accepts(1, "before"));
    village.run(1.0);
    village.isolate(&[0]);
    village.run(4.0);
    [1, 2].into_iter().for_each(|it| village.cut_power(it));
    recover(&mut village, 0);
    village.cut.clear();
    village.start(2, 0);
    village.run(30.0);
    assert_eq!([0, 2].map(|it| village.story(it)), [["before"]; 2]);
    assert!(village.phase(2) == Phase::Live, "it has stopped with no event lost");
}

/// Without certificates, nothing tells one player's keys from many players' (journal 294).
#[test]
#[should_panic(expected = "one player has stopped the world")]
fn known_issue_one_holder_of_the_invite_seats_enough_voters_to_stop_the_world() {
    let mut village = Village::of(4);
    let own = [(); 5].map(|()| village.add(0));
    village.settle();
    assert!(village.accepts(0, "before"));
    own.into_iter().for_each(|it| village.cut_power(it));
    village.run(120.0);
    assert!(village.accepts(0, "after"), "one player has stopped the world");
}

/// Peer 2 runs two copies of itself while the host and its friend cannot reach each other. A village is deterministic, so
/// each of two is one side of that run. Returns whether the host, and whether the friend, has gone on.
fn sides_that_go_on(named: &[usize]) -> [bool; 2] {
    [(0, 1), (1, 0)].map(|(honest, other)| {
        let mut village = crate::namings::hosted(named, 3);
        village.isolate(&[other]);
        village.run(1.0);
        village.accepts(honest, "on this side")
    })
}

/// Each side is also a run in which one of three has crashed (journal 9607).
#[test]
#[should_panic(expected = "one guest has split the world")]
fn known_issue_one_guest_of_three_splits_a_world_that_outlives_its_host() {
    assert_ne!(sides_that_go_on(&[]), [true, true], "one guest has split the world");
}

#[test]
fn no_guest_splits_a_world_that_does_not() {
    assert_eq!(sides_that_go_on(&[0]), [true, false]);
}

/// It trusts its neighbours' reports until it has had trouble (journal 1440).
#[test]
#[should_panic(expected = "followers have cut its rate")]
fn known_issue_followers_that_report_losses_cut_another_followers_rate() {
    let mut crowd = Crowd::around(2, 0);
    (0..700).for_each(|_| crowd.step(0..3, |_| {}));
    let before = uplink_bytes_per_s(&mut crowd.village, 2);
    let rates = (0..1500).map(|_| {
        _ = crowd.village.publish(2, vec![0; 2000]);
        crowd.step(0..3, |it| {
            (it.uplink, it.mean_uplink, it.flags.listening) = (1, 1, true);
            (it.missed, it.sent) = (it.number.wrapping_mul(5), it.sent.wrapping_mul(3))
        });
        uplink_bytes_per_s(&mut crowd.village, 2)
    });
    let least = rates.min().unwrap();
    assert!(least > before / 2, "followers have cut its rate to {least} bytes a second");
}

/// That friend could have sealed rounds alone, so only the owner can decide to go on (journal 1284).
#[test]
#[should_panic(expected = "they wait for the last one out")]
fn known_issue_friends_cannot_reopen_a_world_while_the_last_one_out_stays_away() {
    let mut village = Village::of(4);
    for index in 0..4 {
        village.with(index, |peer, now| peer.leave(now));
        village.run(20.0);
        assert!(village.houses[index].left);
    }
    (0..3).for_each(|it| village.start(it, (it + 1) % 3));
    village.run(120.0);
    let has_reopened = village.phase(0) == Phase::Live;
    village.start(3, 0);
    village.settle();
    assert!(has_reopened, "they wait for the last one out");
}

/// A seat is blank for two terms after the checkpoint that it skips to, and only sealed rounds end that (journal 369).
#[test]
#[should_panic(expected = "the world holds with every seat running")]
fn known_issue_seats_that_are_given_a_young_checkpoint_hold_the_world() {
    let goes_on = |skips: bool| {
        let mut village = Village::of(3);
        // A quiet world has its first checkpoint after 4,096 rounds, and one seat just misses that.
        while village.with(0, |peer, now| peer.status(now).round.0) < 4064 {
            village.run(0.1);
        }
        village.kill(1);
        assert!(village.accepts(0, "missed"));
        village.run(4.0);
        village.swap_disk(2, Vec::new());
        let young = village.with(0, |peer, now| peer.status(now).checkpoint.unwrap());
        assert_eq!(young.round.0, 4096);
        village.kill(0);
        village.start(0, 1);
        if skips {
            village.houses[0].retains_from = young.round + 1;
            village.trusts.extend([(1, young), (2, young)]);
        }
        [1, 2].into_iter().for_each(|it| village.start(it, 0));
        village.run(120.0);
        village.accepts(0, "after")
    };
    assert!(goes_on(false));
    assert!(goes_on(true), "the world holds with every seat running");
}

/// Jitter passes for a queue in a short train of probes (journal 1442).
#[test]
#[should_panic(expected = "jitter has cut a rate")]
fn known_issue_jitter_makes_a_peer_take_its_uplink_for_slow() {
    let [steady, jittery] = [0, 45].map(|jitter_ms| {
        let (mut village, mut least) = (Village::of(4), u64::MAX);
        village.houses.iter_mut().for_each(|it| it.expired = Some(Vec::new()));
        village.run(30.0);
        for ms in 0..300_000_u32 {
            for (index, &lot) in (0..4).zip(blake3::hash(&ms.to_le_bytes()).as_bytes()) {
                village.far.insert(index, Duration::from_millis(jitter_ms) * lot.into() / 255);
            }
            village.run(0.001);
            if ms % 100 == 0 {
                (0..4).for_each(|it| _ = village.publish(it, vec![0; 2000]));
                least = (0..4).map(|it| uplink_bytes_per_s(&mut village, it)).fold(least, u64::min);
            }
        }
        least
    });
    assert!(
        jittery > steady / 2,
        "jitter has cut a rate from {steady} to {jittery} bytes a second"
    );
}
