//! Members that have been away or stalled, in worlds that list lasting contacts.

use murmuration_core::Phase;

use crate::village::Village;

/// The cut begins one way, so each seat needs a certificate that only the other has.
#[test]
fn two_seats_go_on_after_a_long_cut() {
    let mut village = Village::of(2).listing(&[0, 1]);
    (0..2).for_each(|index| _ = village.publish(index, "before"));
    village.cut.insert((0, 1));
    village.run(3.0);
    village.isolate(&[0]);
    village.run(35.0);
    village.cut.clear();
    village.run(10.0);
    assert!(village.accepts(0, "on we go"));
}

/// Each knows that it is behind before the other asks, so neither says which council sits.
#[test]
fn lasting_contacts_that_come_back_together_do_not_wait_for_each_other() {
    let village = Village::with_settings(3, |it| it.followers.extend([1, 2]));
    let mut village = village.listing(&[1, 2]);
    (1..3).for_each(|index| village.kill(index));
    village.run(20.0);
    village.cut.extend([(1, 2), (2, 1)]);
    (1..3).for_each(|index| village.start(index, 0));
    village.run(1.0);
    village.cut.clear();
    village.run(30.0);
    assert_eq!([1, 2].map(|index| village.phase(index)), [Phase::Live; 2]);
}

/// The world needs its vote, and the lasting contact goes for good after it has confirmed the replay.
#[test]
fn a_seat_that_has_lost_its_log_is_not_vetted_again_after_a_long_stall() {
    let village = Village::with_settings(5, |it| _ = it.followers.insert(4));
    let mut village = village.listing(&[4]);
    (1..4).for_each(|index| village.kill(index));
    village.swap_disk(3, Vec::new());
    village.start(3, 0);
    village.run(20.0);
    village.kill(4);
    village.run(40.0);
    (1..3).for_each(|index| village.start(index, 0));
    village.run(30.0);
    assert_eq!(village.phase(3), Phase::Live);
}
