//! Old and empty disks cost time, and never a right answer.

use murmuration_core::{Phase, Record, Round};

use crate::village::Village;

#[test]
fn one_of_three_friends_restores_a_backup_and_no_accepted_event_is_lost() {
    let mut village = Village::of(3);
    let backup = village.houses[1].disk.clone();
    village.cut_power(2);
    village.run(1.0);
    assert!(village.accepts(0, "accepted"));
    village.isolate(&[0]);
    village.swap_disk(1, backup);
    village.start(1, 2);
    village.start(2, 1);
    village.run(60.0);
    assert!(!village.accepts(2, "other"), "two that restarted are too few to bear a rollback");
    village.cut.clear();
    village.settle();
    village.assert_one_world(0..3);
    assert_eq!(village.story(2), ["accepted"]);
}

#[test]
fn a_peer_whose_disk_stands_still_is_not_live_and_catches_up_afterwards() {
    let mut village = Village::of(5);
    village.houses[4].is_frozen = true;
    assert!(village.accepts(0, "meanwhile"));
    village.run(3.5);
    let status = village.with(4, |peer, now| peer.status(now));
    assert_eq!(status.phase, Phase::Holding, "before the 40 rounds are over");
    assert!(status.reason.contains("disk") && status.rounds_behind >= 30, "{status:?}");
    assert!(village.publish(4, "refused").is_err() && village.story(4).is_empty());
    village.run(30.0);
    village.houses[4].is_frozen = false;
    village.settle();
    assert!(village.accepts(4, "afterwards"));
    assert_eq!(village.story(4), ["meanwhile", "afterwards"]);
}

#[test]
fn an_empty_disk_takes_no_fence_from_the_old_history_that_it_is_replaying() {
    let mut village = Village::of(1);
    assert!(village.accepts(0, "first"));
    village.run(900.0);
    (1..5).for_each(|_| _ = village.add(0));
    village.settle();
    village.isolate(&[0]);
    village.run(8.0);
    village.isolate(&[1]);
    village.run(0.5);
    assert!(village.accepts(3, "accepted"));
    village.run(0.3);
    // Only 2, 3 and 4 know of that. 2 loses its disk, and joins again through the founder.
    village.swap_disk(2, Vec::new());
    village.cut.clear();
    village.isolate(&[3, 4]);
    village.isolate(&[1]);
    village.start(2, 0);
    village.run(5.0);
    village.cut.clear();
    village.isolate(&[3, 4]);
    village.run(30.0);
    assert!(!village.accepts(0, "other"));
    village.cut.clear();
    village.settle();
    village.assert_one_world(0..5);
    assert_eq!(village.story(2), ["first", "accepted"]);
}

#[test]
fn any_number_may_restore_backups_while_a_quorum_of_others_stays_up() {
    let mut village = Village::of(9);
    let backups = Vec::from_iter(village.houses.iter().map(|house| house.disk.clone()));
    assert!(village.accepts(0, "before"));
    for (index, backup) in backups.into_iter().enumerate().skip(5) {
        village.swap_disk(index, if index == 8 { Vec::new() } else { backup });
        village.start(index, 0);
    }
    assert!(village.accepts(1, "meanwhile"));
    village.settle();
    village.assert_one_world(0..9);
    assert_eq!(village.story(8), ["before", "meanwhile"]);
}

#[test]
fn a_connected_quorum_goes_on_whatever_a_dead_peer_had_claimed() {
    for step in 0..20 {
        let mut village = Village::with_settings(3, |it| it.world.council.rollbacks = Some(0));
        village.cut_power(2);
        village.run(3.0 + 0.025 * f64::from(step));
        // 1 stops hearing 0 just before 0 dies, and 2 hears that 0 is ahead.
        village.cut.insert((0, 1));
        village.run(0.6);
        village.start(2, 1);
        village.run(0.07);
        village.cut_power(0);
        village.cut.clear();
        village.settle();
        assert!(village.accepts(1, "on we go"), "step {step}");
    }
}

#[test]
fn two_friends_go_on_after_one_has_lost_its_log() {
    let mut village = Village::of(2);
    assert!(village.accepts(0, "accepted"));
    village.run(2.0);
    village.swap_disk(1, Vec::new());
    village.start(1, 0);
    village.settle();
    assert!(village.accepts(1, "again"));
    assert_eq!(village.story(1), ["accepted", "again"]);
}

#[test]
fn beyond_the_bound_a_conflicting_proof_stops_a_peer_and_names_who_signed_both() {
    let mut village = Village::with_settings(3, |it| it.world.council.rollbacks = Some(0));
    village.cut_power(2);
    let backup = village.houses[1].disk.clone();
    assert!(village.accepts(0, "one way"));
    village.run(0.2);
    village.isolate(&[0]);
    village.swap_disk(1, backup);
    village.start(1, 2);
    village.start(2, 1);
    let head =
        |village: &mut Village, index| village.with(index, |peer, now| peer.status(now).round);
    while head(&mut village, 2) < head(&mut village, 0) {
        village.run(0.1);
    }
    village.cut.clear();
    village.run(20.0);
    assert_eq!(village.phase(0), Phase::Diverged);
}

/// What a driver makes of a log that it recognises as a copy.
fn recognised(mut log: Vec<Record>) -> Vec<Record> {
    log.push(Record::copied(true));
    log
}

#[test]
fn a_recognised_backup_loses_nothing_in_a_world_that_bears_no_rollback_however_often_it_restarts() {
    let mut village = Village::with_settings(3, |it| it.world.council.rollbacks = Some(0));
    village.cut_power(2);
    let backup = recognised(village.houses[1].disk.clone());
    assert!(village.accepts(0, "one way"));
    village.isolate(&[0]);
    village.swap_disk(1, backup);
    village.start(2, 1);
    for _ in 0..3 {
        village.cut_power(1);
        village.start(1, 2);
        village.run(20.0);
        assert!(!village.accepts(2, "other"));
    }
    village.cut.clear();
    village.settle();
    village.assert_one_world(0..3);
    assert_eq!(village.story(1).last().unwrap(), "one way");
    // It has found its fence, so its log counts again.
    (0..2).for_each(|index| village.cut_power(index));
    village.start(1, 2);
    village.settle();
    assert!(village.accepts(1, "on we go"));
}

#[test]
fn a_lone_host_with_a_copied_folder_holds_until_it_is_told_to_trust_it() {
    let mut village = Village::of(1);
    assert!(village.accepts(0, "before"));
    village.cut_power(0);
    village.houses[0].disk.push(Record::copied(true));
    village.start(0, 0);
    village.run(60.0);
    let status = village.with(0, |peer, now| peer.status(now));
    assert!(
        status.phase == Phase::Holding && status.cause == murmuration_core::Cause::FolderIsCopy
    );
    village.cut_power(0);
    village.houses[0].disk.push(Record::copied(false));
    village.start(0, 0);
    village.settle();
    assert!(village.accepts(0, "after"));
    assert_eq!(village.story(0), ["before", "after"]);
}

#[test]
fn one_of_two_friends_moves_to_a_new_machine_with_nothing_to_do() {
    let mut village = Village::of(2);
    (0..2).for_each(|index| village.cut_power(index));
    village.houses[1].disk.push(Record::copied(true));
    (0..2).for_each(|index| village.start(index, 0));
    village.settle();
    assert!(village.accepts(1, "moved"));
}

#[test]
fn a_lone_host_goes_on_against_a_claim_that_nobody_proves_only_when_it_is_told_to() {
    let mut village = Village::with_settings(2, |it| _ = it.followers.insert(1));
    let backup = village.houses[0].disk.clone();
    village.run(10.0);
    // The follower is ahead, and serves none of it.
    village.houses[1].retains_from = Round(u64::MAX);
    village.swap_disk(0, backup);
    village.start(0, 1);
    village.run(120.0);
    let status = village.with(0, |peer, now| peer.status(now));
    assert!(
        status.phase == Phase::Holding && status.cause == murmuration_core::Cause::FolderIsBehind,
        "{status:?}"
    );
    village.cut_power(0);
    village.houses[0].disk.push(Record::copied(false));
    village.start(0, 1);
    village.run(20.0);
    assert!(village.accepts(0, "on we go"));
}
