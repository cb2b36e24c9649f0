//! Worlds that move from one version of the ledger to the next while they run.

use murmuration_core::wire::Line;
use murmuration_core::{Cause, Gap, LedgerVersion, MAX_PAYLOAD_BYTES, Peer};

use crate::village::Village;

fn version(village: &mut Village, index: usize) -> LedgerVersion {
    village.with(index, |peer, now| peer.status(now).ledger_version)
}

/// Publishes enough for a checkpoint.
pub fn pass_a_checkpoint(village: &mut Village) {
    for _ in 0..40 {
        village.publish(0, vec![b'x'; MAX_PAYLOAD_BYTES]).unwrap();
        village.run(0.3);
    }
}

#[test]
fn a_world_of_version_0_moves_on_by_itself_and_a_newcomer_replays_both_versions() {
    let mut village = Village::founded((LedgerVersion::V0, Line::Weak), 4, 0, |_| {});
    assert_eq!(version(&mut village, 0), LedgerVersion::V0);
    village.run(1.0);
    assert!(village.accepts(1, "before"));
    // The next version is fixed by now, and has not begun.
    village.run(3.0);
    village.kill(2);
    village.start(2, 0);
    assert_eq!(version(&mut village, 2), LedgerVersion::V0);
    village.settle();
    let founding = village.with(0, |peer, now| peer.status(now).checkpoint).unwrap();
    pass_a_checkpoint(&mut village);
    village.kill(3);
    village.start(3, 0);
    village.trusts.insert(4, founding);
    village.add(0);
    village.settle();
    assert!(village.accepts(4, "after"));
    assert_eq!(village.story(4)[0], "before");
    village.assert_one_world(0..5);
    (0..5).for_each(|it| assert_eq!(version(&mut village, it), LedgerVersion::NEWEST));
}

fn update(village: &mut Village, index: usize) {
    village.kill(index);
    village.updated.insert(index);
    village.start(index, 0);
}

fn is_too_old(village: &mut Village, index: usize) -> bool {
    village.with(index, |peer, now| peer.status(now).cause) == Cause::TooOld
}

#[test]
fn an_update_rolls_with_no_stop_and_the_last_old_peer_is_told_and_goes_on_once_it_is_updated() {
    let mut village = Village::of(5);
    for index in 0..4 {
        assert_eq!(version(&mut village, 0), LedgerVersion::NEWEST);
        update(&mut village, index);
        for _ in 0..30 {
            let called = village.now;
            assert!(village.accepts((index + 1) % 4, "a trade"));
            assert!(village.now.since(called).as_millis() < 1000);
            village.run(0.3);
        }
    }
    assert_eq!(version(&mut village, 0), LedgerVersion::NEXT);
    assert!(is_too_old(&mut village, 4) && village.publish(4, "no").is_err());
    let events = &village.houses[0].events;
    assert!(events[119].position.0 > 120, "the old rules would have given other positions");
    village.assert_one_world(0..5);

    village.kill(4);
    village.start(4, 0);
    assert!(is_too_old(&mut village, 4));
    update(&mut village, 4);
    village.settle();
    assert_eq!(village.houses[4].events, village.houses[0].events);
}

#[test]
fn an_old_peer_that_comes_later_is_told_whether_it_replays_or_takes_a_checkpoint() {
    let mut village = Village::of(4);
    village.cut_power(3);
    village.run(30.0);
    (0..3).for_each(|index| update(&mut village, index));
    village.settle();
    village.run(10.0);
    pass_a_checkpoint(&mut village);
    let latest = village.with(0, |peer, now| peer.status(now).checkpoint).unwrap();
    village.trusts.insert(4, latest);
    village.start(3, 0);
    village.add(0);
    village.run(15.0);
    for index in [3, 4] {
        assert!(is_too_old(&mut village, index), "peer {index}");
        assert!(village.story(index).is_empty());
        assert!(!village.houses[index].gaps.iter().any(|it| matches!(it, Gap::Lost { .. })));
    }
}

#[test]
fn a_leave_that_moves_the_world_on_still_ends_cleanly() {
    for (size, old) in [(2, 1), (3, 1), (4, 1), (6, 2)] {
        let mut village = Village::of(size);
        for index in old..size {
            update(&mut village, index);
            village.settle();
        }
        village.run(20.0);
        assert_eq!(version(&mut village, 0), LedgerVersion::NEWEST);
        village.with(0, Peer::leave);
        village.run(20.0);
        assert!(village.houses[0].left && village.houses[0].off_roster, "of {size}");
        assert_eq!(version(&mut village, old), LedgerVersion::NEXT);
        village.run(20.0);
        assert!(village.accepts(old, "on we go"));
    }
}
