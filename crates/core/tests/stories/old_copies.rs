//! Logs that are old copies, when nothing in the folder shows it.

use std::time::Duration;

use murmuration_core::vote::{Digest, Memory, Step};
use murmuration_core::wire::{Abdication, Frame, MarkAnswer, Message, Span, Statement};
use murmuration_core::{
    Cause, Date, KeyFate, OwnerCommand, Peer, Phase, Position, Record, Recovery, Refused, Round,
    Status, Ticket, Time,
};

use crate::forgery::tell;
use crate::owner::recover;
use crate::village::{House, Village, identity};

fn status(village: &mut Village, index: usize) -> Status {
    village.with(index, |peer, now| peer.status(now))
}

fn backup(village: &Village, index: usize) -> Vec<Record> {
    village.houses[index].disk.clone()
}

/// The largest minority is away while the rest accept an event. Peer 0 is then cut off, and the others
/// of those go back to the moment when the minority went, so no disk in reach shows a later vote.
/// Returns whether the world then accepted another event in its place.
fn forgets_an_event(mut village: Village, old: usize) -> bool {
    let size = village.houses.len();
    let stayed = size / 2 + 1;
    (stayed..size).for_each(|index| village.cut_power(index));
    village.run(1.0);
    let backups = Vec::from_iter((1..=old).map(|index| (index, backup(&village, index))));
    village.run(1.0);
    assert!(village.accepts(0, "accepted"));
    village.isolate(&Vec::from_iter((0..stayed).filter(|index| !(1..=old).contains(index))));
    backups.into_iter().for_each(|(index, disk)| village.swap_disk(index, disk));
    village.run(1.0);
    (1..=old).for_each(|index| village.start(index, size - 1));
    (stayed..size).for_each(|index| village.start(index, 1));
    village.run(40.0);
    if village.accepts(size - 1, "other") {
        return true;
    }
    village.cut.clear();
    village.settle();
    village.assert_one_world(0..size);
    village.story(size - 1) != ["accepted"]
}

#[test]
fn in_a_small_council_any_old_disks_short_of_a_quorum_wait_for_the_seat_that_remembers() {
    for (size, old) in [(4, 2), (5, 2), (6, 3), (7, 3), (8, 4)] {
        assert!(!forgets_an_event(Village::of(size), old), "{old} of {size}");
    }
}

#[test]
fn an_owner_can_choose_to_bear_one_old_disk_and_not_wait() {
    assert!(!forgets_an_event(Village::bearing_one_rollback(5), 1));
    assert!(forgets_an_event(Village::bearing_one_rollback(5), 2));
}

#[test]
fn in_a_larger_council_several_old_disks_wait_for_those_that_remember() {
    for (size, old) in [(9, 2), (9, 4), (10, 4), (16, 5)] {
        assert!(!forgets_an_event(Village::of(size), old), "{old} of {size}");
    }
}

/// No peer can tell this from a power cut after which one seat of ten stays away.
#[test]
#[should_panic(expected = "old disks lost an event")]
fn known_issue_five_old_disks_of_ten_outvote_the_seat_that_remembers() {
    assert!(!forgets_an_event(Village::of(10), 5), "old disks lost an event");
}

#[test]
fn every_peer_knows_of_trusted_logs_once_more_seats_than_may_lie_have_them() {
    let mut village = Village::of(10);
    // The same seat counts once.
    for (seat, is_known) in [(1, false), (1, false), (2, true)] {
        village.kill(seat);
        village.start(seat, 0);
        village.with(seat, |peer, _| peer.note_trust());
        village.settle();
        assert_eq!(village.with(0, |peer, _| peer.may_reuse_positions()), is_known);
    }
}

/// The host's word is in its hello, which need not be in the first round that it seals.
#[test]
fn a_guest_delivers_no_event_unwarned_before_it_knows_of_its_hosts_trusted_start() {
    for ends_early in [false, true] {
        at_the_first_event_after_a_trusted_host(ends_early, assert_warned_until_it_knows);
    }
}

#[test]
#[should_panic(expected = "it has yet to hear of the trusted start")]
fn known_issue_a_guest_delivers_an_event_before_it_knows_of_its_hosts_trusted_start() {
    at_the_first_event_after_a_trusted_host(false, assert_knows);
}

fn assert_knows(village: &mut Village, guest: usize) {
    let knows = village.with(guest, |peer, _| peer.may_reuse_positions());
    assert!(knows, "it has yet to hear of the trusted start");
}

fn at_the_first_event_after_a_trusted_host(ends_early: bool, check: fn(&mut Village, usize)) {
    let mut village = Village::with_settings(2, |it| {
        (it.followers, it.ends_early) = ([1].into(), Some(ends_early))
    });
    village.houses[1].expired = Some(Vec::new());
    village.cut_power(0);
    village.start(0, 0);
    village.with(0, |peer, _| peer.note_trust());
    village.publish(1, "early").unwrap();
    while village.story(1).is_empty() {
        village.run(0.001);
    }
    check(&mut village, 1);
}

/// From its first event until it knows of a trusted start, each round shows that a restarted seat sealed it.
/// A reader that gives no checksum waits for as long.
fn assert_warned_until_it_knows(village: &mut Village, guest: usize) {
    for _ in 0..20_000 {
        if village.with(guest, |peer, _| peer.may_reuse_positions()) {
            return;
        }
        let blocks = village.houses[guest].disk.iter().filter_map(|record| match record {
            Record::Block(block) => Some(block),
            _ => None,
        });
        let mut since = blocks.skip_while(|block| block.events().is_empty());
        assert!(since.all(|block| block.has_restarted_votes()), "it delivers before it knows");
        village.run(0.001);
    }
    panic!("it never hears of the trusted start");
}

/// A contested round may seal events before that hello.
#[test]
fn nor_before_it_knows_that_one_of_its_hosts_was_trusted() {
    at_the_first_event_after_one_trusted_host_of_two(assert_warned_until_it_knows);
}

/// A reader that gives no checksum then has to wait.
#[test]
#[should_panic(expected = "it has yet to hear of the trusted start")]
fn known_issue_a_guest_delivers_an_event_before_it_knows_that_one_of_its_hosts_was_trusted() {
    at_the_first_event_after_one_trusted_host_of_two(assert_knows);
}

fn at_the_first_event_after_one_trusted_host_of_two(check: fn(&mut Village, usize)) {
    for turn in 0..40 {
        let mut village = Village::with_settings(4, |it| it.followers.extend([2, 3]));
        village.houses[2].expired = Some(Vec::new());
        village.run(0.037 * f64::from(turn));
        (0..2).for_each(|seat| village.cut_power(seat));
        for _ in 0..[0, 3, 10, 60][turn as usize % 4] {
            _ = village.publish(2, "early");
            village.run(0.1);
        }
        village.start(0, 0);
        village.with(0, |peer, _| peer.note_trust());
        village.start(1, 0);
        for ms in 0.. {
            if ms % 50 == 0 {
                _ = village.publish(2, "early");
            }
            village.run(0.001);
            if !village.story(2).is_empty() {
                break;
            }
        }
        check(&mut village, 2);
    }
}

#[test]
fn nine_of_ten_go_on_after_a_power_cut_and_fewer_say_that_they_may_need_more() {
    let mut village = Village::of(10);
    (0..10).for_each(|index| village.cut_power(index));
    (0..5).for_each(|index| village.start(index, 0));
    village.run(20.0);
    let reason = status(&mut village, 0).reason;
    assert!(reason.contains("may need more if their machines have been rebooted"), "{reason}");
    (5..8).for_each(|index| village.start(index, 0));
    village.run(30.0);
    let Status { phase, shortfall, .. } = status(&mut village, 0);
    assert_eq!((phase, shortfall.unwrap().needed), (Phase::Holding, Some(1)));
    village.start(8, 0);
    village.settle();
    assert!(village.accepts(0, "on we go"));
}

#[test]
fn the_liars_that_a_larger_council_bears_cannot_hold_it_after_a_power_cut() {
    let mut village = Village::with_settings(12, |it| it.world.council.liars_percent = 25);
    (0..12).for_each(|index| village.cut_power(index));
    (0..9).for_each(|index| village.start(index, 0));
    village.settle();
    assert!(village.accepts(0, "on we go"));
}

#[test]
fn seven_of_ten_go_on_after_all_were_killed() {
    let mut village = Village::of(10);
    (0..10).for_each(|index| village.kill(index));
    (0..7).for_each(|index| village.start(index, 0));
    village.settle();
    assert!(village.accepts(0, "on we go"));
}

/// No peer can tell this from a power cut at the time of the backups, after which it must go on.
#[test]
#[should_panic(expected = "the event is lost")]
fn known_issue_an_event_is_lost_if_every_disk_that_had_it_goes_back() {
    let mut village = Village::of(3);
    let backups = [0, 1, 2].map(|index| backup(&village, index));
    assert!(village.accepts(0, "accepted"));
    backups.into_iter().enumerate().for_each(|(index, disk)| village.swap_disk(index, disk));
    village.run(1.0);
    (0..3).for_each(|index| village.start(index, 0));
    village.settle();
    assert!(village.story(0) == ["accepted"], "the event is lost");
}

/// A village is deterministic, so the peer of its twin is a copy of the same process. No peer in reach
/// has seen a later vote of it, so none can tell this from a pause.
#[test]
#[should_panic(expected = "the event is lost")]
fn known_issue_a_machine_that_is_resumed_with_its_old_memory_loses_an_event() {
    resume_a_seat_from_before_an_event(|_| {});
}

fn tell_of_the_restore(village: &mut Village) {
    village.with(1, |peer, now| peer.handle_restored(now, [7; 32]));
}

#[test]
fn a_machine_whose_hypervisor_tells_of_its_restore_loses_no_event_and_the_world_goes_on() {
    let mut village = resume_a_seat_from_before_an_event(tell_of_the_restore);
    village.cut.clear();
    village.run(30.0);
    assert!((0..3).all(|it| village.accepts(it, "later")));
    village.run(1.0);
    village.assert_one_world(0..3);
}

#[test]
fn nor_does_it_refuse_or_deny_a_delivered_call() {
    resume_with_a_call_that_expires(tell_of_the_restore);
    resume_from_before_a_call(tell_of_the_restore);
}

fn resume_a_seat_from_before_an_event(on_resuming: fn(&mut Village)) -> Village {
    let [mut village, mut earlier] = [3, 3].map(Village::of);
    village.isolate(&[2]);
    assert!(village.accepts(0, "accepted"));
    village.cut_power(1);
    village.run(0.1);
    village.cut.clear();
    village.isolate(&[0]);
    village.houses[1] = std::mem::take(&mut earlier.houses[1]);
    on_resuming(&mut village);
    village.run(10.0);
    village.accepts(2, "other");
    assert!(village.story(2).first().is_none_or(|it| it == "accepted"), "the event is lost");
    village
}

#[test]
fn a_machine_with_its_old_memory_that_is_shown_a_later_vote_of_its_own_waits_for_every_seat() {
    let [mut village, mut earlier] = [3, 3].map(Village::of);
    // So 1 signs these rounds.
    village.isolate(&[0]);
    assert!(village.accepts(1, "seen"));
    village.cut.clear();
    village.run(2.0);
    village.isolate(&[2]);
    assert!(village.accepts(0, "accepted"));
    village.cut_power(1);
    village.run(0.1);
    village.cut.clear();
    village.isolate(&[0]);
    village.houses[1] = std::mem::take(&mut earlier.houses[1]);
    village.run(30.0);
    assert!(!village.accepts(2, "other"));
    village.cut.clear();
    village.settle();
    assert!(village.accepts(1, "on we go"));
    village.assert_one_world(0..3);
    assert_eq!(village.story(1), ["seen", "accepted", "on we go"]);
}

/// Peer 1 is copied with a call that waits. It has that accepted, and is then resumed from the copy.
fn resume_with_an_open_call(clock_jumps: bool, is_cut_off: bool) {
    let [mut village, mut earlier] = [3, 3].map(Village::of);
    let [ticket, _] = [&mut village, &mut earlier].map(|it| it.publish(1, "accepted").unwrap());
    let copied = village.now;
    village.run(6.0);
    assert!(village.houses[1].answers[&ticket].is_some());
    village.houses[1] = std::mem::take(&mut earlier.houses[1]);
    village.houses[1].expired = Some(Vec::new());
    village.houses[1].timer_lag =
        if clock_jumps { Duration::ZERO } else { village.now.since(copied) };
    if is_cut_off {
        village.isolate(&[1]);
    }
    village.run(10.0);
    village.cut.clear();
    village.settle();
    assert_eq!(village.story(1), ["accepted"]);
    assert_eq!(village.houses[1].expired, Some(Vec::new()), "it refused a delivered event");
}

#[test]
fn a_machine_with_its_old_memory_does_not_refuse_a_call_that_it_has_had_accepted() {
    for clock_jumps in [true, false] {
        [false, true]
            .into_iter()
            .for_each(|is_cut_off| resume_with_an_open_call(clock_jumps, is_cut_off));
    }
}

/// Peer 1 follows, so no vote of its own can show it that it is a copy. It is copied with large keyed calls in
/// its queue, and has them accepted while the others publish. Returns the village, the copy, the time of that,
/// and the calls.
fn copy_a_follower(calls: u8) -> (Village, House, Time, Vec<(u8, Ticket)>) {
    let [mut village, mut earlier] =
        [3, 3].map(|size| Village::with_settings(size, |it| _ = it.followers.insert(1)));
    let [taken, _] = [&mut village, &mut earlier].map(|it| {
        it.houses[1].expired = Some(Vec::new());
        Vec::from_iter((0..calls).filter_map(|key| Some((key, call(it, key).ok()?))))
    });
    let copied = village.now;
    for _ in 0..60 {
        [0, 2].repeat(4).into_iter().for_each(|it| _ = village.publish(it, vec![200; 8000]));
        village.run(0.1);
    }
    let is_accepted =
        |it: &(u8, Ticket)| matches!(village.houses[1].answers.get(&it.1), Some(Some(_)));
    let accepted = Vec::from_iter(taken.into_iter().filter(is_accepted));
    assert!(accepted.len() >= calls.min(12).into());
    (village, std::mem::take(&mut earlier.houses[1]), copied, accepted)
}

fn call(village: &mut Village, key: u8) -> Result<Ticket, Refused> {
    village.with(1, |peer, now| peer.broadcast(now, vec![key; 8000].into(), Some(&[key])))
}

fn fate(village: &mut Village, key: u8) -> KeyFate {
    village.with(1, |peer, _| peer.look_up(&[key], Position(0)))
}

/// Runs until peer 1 is live and knows that all these calls were delivered, once each.
fn assert_never_denies(village: &mut Village, accepted: &[(u8, Ticket)]) {
    for _ in 0..1200 {
        village.run(0.01);
        for &(key, _) in accepted {
            assert_ne!(fate(village, key), KeyFate::Never, "it denies call {key}");
        }
        let (last, _) = accepted[accepted.len() - 1];
        assert!(call(village, last).is_ok(), "it refuses a retry");
    }
    village.settle();
    assert_eq!(village.houses[1].expired, Some(Vec::new()));
    for &(key, _) in accepted {
        assert!(matches!(fate(village, key), KeyFate::Delivered(_)));
        assert_eq!(village.houses[0].events.iter().filter(|it| it.payload[0] == key).count(), 1);
    }
    assert!(village.accepts(1, "on we go"));
}

#[test]
fn a_follower_with_its_old_memory_denies_none_of_the_calls_in_its_queue() {
    for (calls, clock_jumps) in [(12, true), (40, true), (40, false)] {
        let (mut village, copy, copied, accepted) = copy_a_follower(calls);
        village.houses[1] = copy;
        if !clock_jumps {
            village.houses[1].timer_lag = village.now.since(copied);
        }
        assert_never_denies(&mut village, &accepted);
    }
}

/// Until it hears from somebody, nothing tells this from a peer that was never copied.
#[test]
#[should_panic(expected = "it refused a delivered event")]
fn known_issue_a_machine_with_its_old_memory_refuses_a_call_that_expires_before_any_sign() {
    resume_with_a_call_that_expires(|_| {});
}

fn resume_with_a_call_that_expires(on_resuming: fn(&mut Village)) {
    let [mut village, mut earlier] = [3, 3].map(Village::of);
    let [ticket, _] = [&mut village, &mut earlier].map(|village| {
        // The call waits, since its neighbours seem to have no room for its round.
        village.forger = Some(Box::new(|_, to, frame| {
            if let (1, Frame::Heartbeat(it)) = (to, frame) {
                (it.head, it.clock) = (it.head - 40, it.clock + 40 * 256);
            }
        }));
        let play = |village: &mut Village| {
            for _ in 0..17 {
                village.publish(0, "move").unwrap();
                village.run(0.1);
            }
        };
        play(village);
        let ticket = village.publish(1, "accepted").unwrap();
        play(village);
        village.forger = None;
        ticket
    });
    let copied = village.now;
    village.run(3.0);
    assert!(village.houses[1].answers[&ticket].is_some());
    village.houses[1] = std::mem::take(&mut earlier.houses[1]);
    village.houses[1].expired = Some(Vec::new());
    village.houses[1].timer_lag = village.now.since(copied);
    village.isolate(&[1]);
    on_resuming(&mut village);
    village.run(3.0);
    assert_eq!(village.houses[1].expired, Some(Vec::new()), "it refused a delivered event");
}

/// Nor does anything tell this from a peer that is cut off, which must answer.
#[test]
#[should_panic(expected = "it denies a delivered call")]
fn known_issue_a_machine_with_its_old_memory_denies_a_call_that_was_made_after_the_copy() {
    resume_from_before_a_call(|_| {});
}

fn resume_from_before_a_call(on_resuming: fn(&mut Village)) {
    let [mut village, mut earlier] = [3, 3].map(Village::of);
    call(&mut village, 7).unwrap();
    village.run(2.0);
    assert!(matches!(fate(&mut village, 7), KeyFate::Delivered(_)));
    village.houses[1] = std::mem::take(&mut earlier.houses[1]);
    on_resuming(&mut village);
    assert_ne!(fate(&mut village, 7), KeyFate::Never, "it denies a delivered call");
}

/// Peer 1 takes that for a pause, and signs other parcels for rounds in which it has published.
fn after_a_machine_went_back_by_a_moment(of: fn(usize) -> Village) -> Village {
    let [mut village, mut earlier] = [3, 3].map(of);
    for village in [&mut village, &mut earlier] {
        village.houses[1].expired = Some(Vec::new());
        (0..30).for_each(|key| _ = call(village, key));
    }
    village.run(0.3);
    village.houses[1] = std::mem::take(&mut earlier.houses[1]);
    village
}

#[test]
fn a_machine_that_goes_back_by_a_moment_soon_publishes_again() {
    for of in [Village::of, Village::in_whole_periods] {
        let mut village = after_a_machine_went_back_by_a_moment(of);
        village.run(15.0);
        assert_eq!(village.phase(1), Phase::Live);
        assert!(village.accepts(1, "on we go"), "it is barred");
    }
}

#[test]
#[should_panic(expected = "it is barred")]
fn known_issue_a_machine_that_goes_back_by_a_moment_is_live_and_barred() {
    let mut village = after_a_machine_went_back_by_a_moment(Village::in_whole_periods);
    village.run(4.0);
    for _ in 0..40 {
        let is_live = village.phase(1) == Phase::Live;
        assert!(!is_live || village.accepts(1, "on we go"), "it is barred");
        village.run(0.25);
    }
}

/// A cut looks like a resume, which is no cause to give a call up.
#[test]
fn a_call_that_waits_through_a_cut_does_not_end_as_unknown() {
    let mut village = Village::of(3);
    village.isolate(&[1]);
    village.houses[1].expired = Some(Vec::new());
    // So many that most must wait for a round with room.
    let tickets = Vec::from_iter((0..60).filter_map(|it| {
        village.run(0.01);
        village.publish(1, vec![it; 8000]).ok()
    }));
    village.run(5.0);
    village.cut.clear();
    village.settle();
    village.run(5.0);
    let house = &village.houses[1];
    let refused = house.expired.as_ref().unwrap();
    let is_definite = |it| refused.contains(it) || house.answers[it].is_some();
    assert!(!tickets.is_empty() && tickets.iter().all(is_definite), "{:?}", house.answers);
}

#[test]
fn four_of_five_go_on_after_all_were_killed_however_often() {
    let mut village = Village::of(5);
    village.kill(4);
    for _ in 0..3 {
        (0..4).for_each(|index| village.kill(index));
        (0..4).for_each(|index| village.start(index, 0));
        village.run(0.5);
    }
    village.settle();
    assert!(village.accepts(0, "on we go"));
}

#[test]
fn four_of_five_wait_for_the_last_after_a_power_cut_and_a_restart_does_not_change_that() {
    let mut village = Village::of(5);
    (0..5).for_each(|index| village.cut_power(index));
    for _ in 0..2 {
        (0..4).for_each(|index| village.start(index, 0));
        village.run(30.0);
        let Status { phase, shortfall, .. } = status(&mut village, 0);
        assert_eq!((phase, shortfall.unwrap().needed), (Phase::Holding, Some(1)));
        (0..4).for_each(|index| village.kill(index));
    }
    (0..5).for_each(|index| village.start(index, 0));
    village.settle();
    assert!(village.accepts(0, "on we go"));
}

/// This is the price of bearing old disks: two of the four could have one, and the fifth could know more.
#[test]
#[should_panic(expected = "the world waits")]
fn known_issue_a_grown_quorum_of_rebooted_seats_waits_for_the_last() {
    let mut village = Village::of(5);
    (0..5).for_each(|index| village.cut_power(index));
    (0..4).for_each(|index| village.start(index, 0));
    village.run(90.0);
    assert!(village.accepts(0, "on we go"), "the world waits");
}

#[test]
fn a_holding_peer_says_that_rebooted_seats_may_all_be_needed() {
    let mut village = Village::of(5);
    (2..5).for_each(|index| village.cut_power(index));
    village.run(8.0);
    let reason = status(&mut village, 0).reason;
    assert!(reason.contains("may need them all if their machines have been rebooted"), "{reason}");
}

#[test]
fn a_log_that_goes_back_while_its_machine_stays_up_is_known_for_a_copy() {
    let mut village = Village::of(1);
    let old = backup(&village, 0);
    assert!(village.accepts(0, "accepted"));
    village.kill(0);
    village.houses[0].disk = old;
    village.start(0, 0);
    village.run(30.0);
    assert_eq!(status(&mut village, 0).cause, Cause::FolderIsCopy);
}

#[test]
fn a_seat_that_is_shown_a_vote_which_its_log_lacks_no_longer_vouches_for_an_empty_disk() {
    let mut village = Village::of(3);
    let old = backup(&village, 1);
    village.cut_power(2);
    village.run(3.0);
    // Only 0 and 1 have signed these rounds, of which 2 gets a copy.
    let seen = backup(&village, 0).into_iter().filter(|it| matches!(it, Record::Block(_)));
    let had = village.houses[2].disk.iter().filter(|it| matches!(it, Record::Block(_))).count();
    let seen = Vec::from_iter(seen.skip(had));
    village.houses[2].disk.extend(seen);
    assert!(village.accepts(0, "accepted"));
    village.swap_disk(0, Vec::new());
    village.swap_disk(1, old);
    (0..3).for_each(|index| village.start(index, 2));
    village.run(40.0);
    assert!(!village.accepts(2, "other"));
    assert!(status(&mut village, 1).is_copy);
}

#[test]
fn an_old_disk_that_was_the_only_seat_does_not_take_its_successors_proof_for_a_forgery() {
    let mut village = Village::of(1);
    let old = backup(&village, 0);
    village.add(0);
    village.settle();
    village.with(0, |peer, now| peer.leave(now));
    village.run(20.0);
    village.houses[1].retains_from = Round(u64::MAX);
    village.swap_disk(0, old);
    village.start(0, 1);
    village.run(90.0);
    let Status { phase, counters, .. } = status(&mut village, 0);
    assert_eq!((phase, counters.dropped_forged), (Phase::Holding, 0));
}

#[test]
fn a_call_is_not_refused_once_seats_that_may_have_delivered_it_have_been_rebooted() {
    let mut village = Village::of(3);
    let backups = [0, 1].map(|index| backup(&village, index));
    village.houses[2].expired = Some(Vec::new());
    village.cut.extend([(0, 2), (1, 2)]);
    village.publish(2, "delivered").unwrap();
    village.run(1.0);
    assert_eq!(village.story(0), ["delivered"]);
    backups.into_iter().enumerate().for_each(|(index, disk)| village.swap_disk(index, disk));
    village.run(1.0);
    (0..2).for_each(|index| village.start(index, 1 - index));
    village.run(5.0);
    village.cut.clear();
    // The round is sealed without its parcel, and it hears of no later round in which to stamp another.
    village.forger = Some(Box::new(|_, to, frame| match frame {
        Frame::Heartbeat(it) if to == 2 => it.head = Round(0),
        _ => {}
    }));
    village.run(30.0);
    assert_eq!(village.houses[2].expired, Some(Vec::new()));
}

/// The friends sit in a council that the backup does not know, so they cannot prove to it that they are ahead.
#[test]
fn an_old_disk_that_was_the_only_seat_still_holds_once_the_friends_that_are_ahead_have_gone() {
    let mut village = Village::of(1);
    let old = backup(&village, 0);
    let friend = village.add(0);
    village.settle();
    assert!(village.accepts(friend, "accepted"));
    village.houses[friend].retains_from = Round(u64::MAX);
    village.swap_disk(0, old);
    village.start(0, friend);
    village.run(30.0);
    village.cut_power(friend);
    village.run(180.0);
    assert!(!village.accepts(0, "in its place"));
    assert_eq!(status(&mut village, 0).cause, Cause::FolderIsBehind);
}

/// Such a friend has only what a liar could make up. It has no abdication if the seat went down before it signed one.
#[test]
fn it_holds_for_a_friend_that_cannot_show_its_abdication_too() {
    let mut village = Village::of(1);
    let old = backup(&village, 0);
    let friend = village.add(0);
    village.settle();
    assert!(village.accepts(friend, "accepted"));
    village.houses[friend].retains_from = Round(u64::MAX);
    village.censor = Some(Box::new(|_, _, datagram| {
        Frame::parse(datagram).any(|it| matches!(it, Ok(Frame::Message(Message::Abdication(_)))))
    }));
    village.swap_disk(0, old);
    village.start(0, friend);
    village.run(180.0);
    village.cut_power(friend);
    village.run(180.0);
    assert!(!village.accepts(0, "in its place"));
}

#[test]
fn it_remembers_those_friends_when_it_is_restarted_and_goes_on_when_they_serve_it() {
    let mut village = Village::of(1);
    let old = backup(&village, 0);
    let friend = village.add(0);
    village.settle();
    assert!(village.accepts(friend, "accepted"));
    let retained = std::mem::replace(&mut village.houses[friend].retains_from, Round(u64::MAX));
    village.swap_disk(0, old);
    village.start(0, friend);
    village.run(30.0);
    (0..2).for_each(|index| village.cut_power(index));
    village.start(0, friend);
    village.run(90.0);
    assert!(!village.accepts(0, "in its place"));
    village.houses[friend].retains_from = retained;
    village.start(friend, 0);
    village.settle();
    assert!(village.accepts(0, "on we go"));
    assert_eq!(village.story(0), ["accepted", "on we go"]);
}

#[test]
fn a_log_that_goes_back_twice_is_known_for_a_copy_both_times() {
    let mut village = Village::of(1);
    let old = backup(&village, 0);
    assert!(village.accepts(0, "accepted"));
    for _ in 0..2 {
        village.kill(0);
        village.houses[0].disk = old.clone();
        village.start(0, 0);
        village.run(30.0);
        assert_eq!(status(&mut village, 0).cause, Cause::FolderIsCopy);
    }
}

/// Such as a snapshot from before the machine's last reboot.
#[test]
fn a_log_from_before_the_count_of_votes_began_is_known_for_a_copy() {
    let mut village = Village::of(1);
    let old = backup(&village, 0);
    village.cut_power(0);
    village.start(0, 0);
    village.settle();
    assert!(village.accepts(0, "accepted"));
    village.kill(0);
    village.houses[0].disk = old;
    village.start(0, 0);
    village.run(30.0);
    assert_eq!(status(&mut village, 0).cause, Cause::FolderIsCopy);
}

#[test]
fn an_old_log_is_still_known_for_a_copy_after_a_run_that_was_killed_before_it_could_note_that() {
    let mut village = Village::of(1);
    let old = backup(&village, 0);
    assert!(village.accepts(0, "accepted"));
    village.kill(0);
    village.houses[0].disk = old;
    village.start(0, 0);
    village.kill(0);
    village.start(0, 0);
    village.run(30.0);
    assert_eq!(status(&mut village, 0).cause, Cause::FolderIsCopy);
}

/// The founder goes back to when it was alone, and is away until its two friends have evicted it. It is
/// given nobody to ask.
fn evicted_founder_with_an_old_disk() -> Village {
    evicted_founder_that_was_alone_for(0.0)
}

/// The same, if its friends came so many seconds after the backup.
fn evicted_founder_that_was_alone_for(seconds: f64) -> Village {
    let mut village = Village::of(1);
    let old = backup(&village, 0);
    village.run(seconds);
    (0..2).for_each(|_| _ = village.add(0));
    village.settle();
    village.run(15.0);
    assert!(village.accepts(1, "accepted"));
    village.swap_disk(0, old);
    village.run(40.0);
    assert_eq!(status(&mut village, 1).members, 2);
    village
}

#[test]
fn friends_call_an_evicted_founder_before_its_old_disk_can_go_on_alone() {
    let mut village = evicted_founder_with_an_old_disk();
    village.start(0, 0);
    village.settle();
    assert!(village.accepts(0, "on we go"));
    assert_eq!(village.story(0), ["accepted", "on we go"]);
}

/// Peers 1 and 2 take the world over from its founder, so neither was ever the only seat. They go back to
/// then, and are away until the `friends` that came later have evicted them, or have long waited for them.
fn heirs_with_old_disks(friends: usize) -> Village {
    let mut village = Village::of(3);
    village.with(0, |peer, now| peer.leave(now));
    village.run(20.0);
    assert_eq!(status(&mut village, 1).council.seats, 2);
    let backups = [1, 2].map(|index| (index, backup(&village, index)));
    (0..friends).for_each(|_| _ = village.add(1));
    village.run(30.0);
    assert!(village.accepts(3, "accepted"));
    backups.into_iter().for_each(|(index, disk)| village.swap_disk(index, disk));
    village.run(40.0);
    assert_eq!(status(&mut village, 3).members, 3);
    village
}

fn start_heirs(village: &mut Village) {
    village.start(1, 2);
    village.start(2, 1);
}

#[test]
fn two_evicted_seats_that_go_back_to_their_own_council_catch_up_with_their_running_friends() {
    let mut village = heirs_with_old_disks(3);
    start_heirs(&mut village);
    village.run(120.0);
    assert!(village.accepts(1, "on we go"));
    assert_eq!(village.story(1), ["accepted", "on we go"], "two worlds go on");
    village.assert_one_world(1..6);
}

#[test]
fn two_seats_that_have_gone_on_with_old_disks_stop_when_their_friends_get_through() {
    // Three friends have evicted them, and one waits for them.
    for (friends, apart_s) in [(3, 8.0), (3, 120.0), (1, 120.0)] {
        let mut village = heirs_with_old_disks(friends);
        village.isolate(&[1, 2]);
        start_heirs(&mut village);
        village.run(apart_s);
        assert!(village.accepts(1, "in its place"), "nothing can tell them yet");
        village.cut.clear();
        village.run(3.0);
        let phases = [1, 2].map(|index| village.phase(index));
        assert_eq!(phases, [Phase::Diverged; 2], "{friends} friends, {apart_s} s");
        // The two are a quorum of a lone friend's council too, so their proofs may stop it.
        assert!(friends == 1 || village.phase(3) == Phase::Live);
    }
}

#[test]
fn a_stop_as_diverged_outlasts_restarts_and_gives_no_receipt() {
    let mut village = evicted_founder_with_an_old_disk();
    village.isolate(&[0]);
    village.start(0, 0);
    village.run(8.0);
    let call = |peer: &mut Peer, now| peer.broadcast(now, "in its place".into(), Some(b"key"));
    village.with(0, call).unwrap();
    village.run(2.0);
    assert_eq!(village.story(0), ["in its place"]);
    village.cut.clear();
    village.run(3.0);
    village.isolate(&[0]);
    for _ in 0..2 {
        village.cut_power(0);
        village.start(0, 0);
        assert_eq!(village.phase(0), Phase::Diverged);
        village.run(10.0);
        assert_eq!(village.with(0, |peer, _| peer.look_up(b"key", Position(0))), KeyFate::Unknown);
        let ticket = village.with(0, call).unwrap();
        assert_eq!(village.houses[0].answers[&ticket], None);
    }
    // It does what its status advises.
    village.cut.clear();
    village.swap_disk(0, Vec::new());
    village.start(0, 1);
    village.settle();
    assert!(village.accepts(0, "on we go"));
    assert_eq!(village.story(0), ["accepted", "on we go"]);
}

/// Has the owner recover the world from a peer's history.
fn recover_at(village: &mut Village, index: usize) {
    village.with(index, |peer, now| peer.call_roll(now)).unwrap();
    village.run(7.0);
    let roll = village.with(index, |peer, _| peer.roll().unwrap().clone());
    let recovery = Recovery::sign(&village.world, &identity(255), &roll, Date(1));
    village.with(index, |peer, now| peer.enact(now, &OwnerCommand::Recovery(recovery))).unwrap();
}

#[test]
fn the_owner_can_go_on_from_a_trusted_folder_when_every_peer_has_stopped_as_diverged() {
    let mut village = heirs_with_old_disks(1);
    village.isolate(&[1, 2]);
    start_heirs(&mut village);
    village.run(120.0);
    village.cut.clear();
    // Their proofs stop the friend before its word stops them.
    village.censor = Some(Box::new(|_, _, datagram| {
        let stops = |it| matches!(it, Frame::Message(Message::Abdication(_) | Message::Rival(_)));
        Frame::parse(datagram).flatten().any(stops)
    }));
    village.run(5.0);
    assert_eq!([1, 3].map(|index| village.phase(index)), [Phase::Live, Phase::Diverged]);
    village.censor = None;
    village.run(3.0);
    village.kill(3);
    village.start(3, 1);
    assert_eq!([1, 2, 3].map(|index| village.phase(index)), [Phase::Diverged; 3]);
    village.kill(3);
    village.houses[3].disk.push(Record::copied(false));
    village.start(3, 1);
    village.run(5.0);
    recover_at(&mut village, 3);
    village.run(20.0);
    assert!(village.accepts(3, "on we go"));
    assert_eq!(village.story(3), ["accepted", "on we go"]);
}

/// One blank seat and one doubtful would be a quorum of two.
#[test]
fn a_seat_that_has_seen_its_word_that_its_council_ended_does_not_vote_in_it_even_after_a_restart() {
    let mut village = heirs_with_old_disks(3);
    let round = backup(&village, 1).iter().filter(|it| matches!(it, Record::Block(_))).count();
    (3..6).for_each(|index| village.houses[index].retains_from = Round(u64::MAX));
    village.start(1, 2);
    village.run(2.0);
    village.isolate(&[1, 2]);
    village.cut_power(1);
    start_heirs(&mut village);
    village.run(30.0);
    let held = status(&mut village, 1);
    assert_eq!((held.cause, held.round), (Cause::FolderIsBehind, Round(round as u64)));
    assert!(held.shortfall.is_none() && !held.reason.contains("recover"), "{}", held.reason);

    // The friends may be gone for good.
    village.kill(1);
    village.houses[1].disk.push(Record::copied(false));
    village.start(1, 2);
    village.run(20.0);
    assert!(village.accepts(1, "at the player's word"));
}

/// Has the founder go on alone with its old disk while it is cut off, and then heals the cut.
fn a_second_history_ends(mut village: Village, alone_s: f64) {
    village.isolate(&[0]);
    village.start(0, 0);
    village.run(alone_s);
    assert!(village.accepts(0, "in its place"), "nothing can tell it yet");
    village.cut.clear();
    village.run(3.0);
    assert_eq!(village.phase(0), Phase::Diverged);
    assert_eq!(village.story(1), ["accepted"]);
}

#[test]
fn an_old_disk_that_has_gone_on_alone_stops_when_the_friends_who_evicted_it_call() {
    a_second_history_ends(evicted_founder_with_an_old_disk(), 8.0);
    a_second_history_ends(evicted_founder_with_an_old_disk(), 120.0);
}

#[test]
fn an_old_disk_that_has_gone_on_alone_stops_when_it_meets_a_friend_who_waits_for_it() {
    let mut village = Village::of(1);
    let old = backup(&village, 0);
    village.add(0);
    village.settle();
    village.run(15.0);
    assert!(village.accepts(1, "accepted"));
    village.swap_disk(0, old);
    a_second_history_ends(village, 120.0);
}

/// What a peer has signed and sealed in this log, as a liar would show it.
fn words(village: &Village, index: usize) -> Vec<Vec<u8>> {
    let blocks = village.houses[index].disk.iter().filter_map(|record| match record {
        Record::Block(block) => Some(block.abdications()),
        _ => None,
    });
    let datagram = |word: Abdication| {
        let mut bytes = Vec::new();
        Frame::Message(Message::Abdication(word.into())).write(&mut bytes);
        bytes
    };
    let words = Vec::from_iter(blocks.flatten().map(datagram));
    assert!(!words.is_empty());
    words
}

/// Runs, while peer 1's key shows the founder those words at every turn.
fn run_with_words(village: &mut Village, words: &[Vec<u8>], seconds: u32) {
    for _ in 0..20 * seconds {
        words.iter().for_each(|word| village.inject(1, 0, word));
        village.run(0.05);
    }
}

fn assert_founder_is_unmoved(village: &mut Village, words: &[Vec<u8>]) {
    run_with_words(village, words, 25);
    assert!(!status(village, 0).is_copy);
    assert!(village.accepts(0, "on we go"), "{}", status(village, 0).reason);
}

#[test]
fn a_founder_that_is_alone_again_is_not_stopped_by_its_word_that_it_once_was_not() {
    let mut village = Village::of(1);
    village.add(0);
    village.settle();
    village.run(15.0);
    let with_the_founder = backup(&village, 1);
    village.with(1, |peer, now| peer.leave(now));
    village.run(20.0);
    assert_eq!(status(&mut village, 0).members, 1);
    // The friend now waits for the founder.
    village.houses[0].retains_from = Round(u64::MAX);
    village.swap_disk(1, with_the_founder);
    village.start(1, 0);
    village.cut.insert((0, 1));
    let words = words(&village, 0);
    run_with_words(&mut village, &words, 20);
    village.cut_power(0);
    village.start(0, 0);
    assert_founder_is_unmoved(&mut village, &words);
}

/// The founder is alone, has peer 1 for a friend and, if that `leaves`, is alone again. It then forks with a
/// backup from its first time alone, and seats peer 2 there after `apart_s`. Returns its true log, and its words.
fn founder_that_has_signed_in_a_fork(
    leaves: bool,
    apart_s: f64,
) -> (Village, Vec<Record>, Vec<Vec<u8>>) {
    let mut village = Village::of(1);
    let old = backup(&village, 0);
    village.run(40.0);
    village.add(0);
    village.settle();
    assert!(village.accepts(1, "accepted"));
    if leaves {
        village.with(1, |peer, now| peer.leave(now));
    }
    village.run(20.0);
    let (log, mut all) = (backup(&village, 0), words(&village, 0));
    village.cut_power(1);
    village.swap_disk(0, old);
    village.start(0, 0);
    village.run(apart_s);
    village.add(0);
    village.settle();
    village.run(5.0);
    all.extend(words(&village, 0));
    village.cut_power(2);
    (village, log, all)
}

#[test]
fn a_true_log_that_is_put_back_is_not_stopped_by_what_its_key_signed_in_a_fork() {
    let (mut village, log, words) = founder_that_has_signed_in_a_fork(true, 120.0);
    village.swap_disk(0, log);
    village.start(0, 0);
    assert_founder_is_unmoved(&mut village, &words);
}

#[test]
fn a_peer_that_rejoins_with_no_log_is_not_stopped_by_what_it_signed_in_either_history() {
    let (mut village, _, words) = founder_that_has_signed_in_a_fork(false, 8.0);
    village.swap_disk(0, Vec::new());
    village.start(1, 0);
    village.start(0, 1);
    // It stops partway through the rounds in which it was alone, past the one that ended those in the fork.
    village.houses[1].holes.push(Round(380)..Round(u64::MAX));
    run_with_words(&mut village, &words[words.len() - 1..], 5);
    village.cut_power(0);
    village.start(0, 1);
    run_with_words(&mut village, &words, 5);
    assert!((300..380).contains(&status(&mut village, 0).round.0));
    village.houses[1].holes.clear();
    assert_founder_is_unmoved(&mut village, &words);
    assert_eq!(village.story(0), ["accepted", "on we go"]);
}

#[test]
fn a_founder_whose_disk_lags_as_its_time_alone_ends_signs_nothing_that_a_power_cut_takes_back() {
    let mut village = Village::of(1);
    village.add(0);
    village.settle();
    village.run(5.0);
    (0..3).for_each(|_| _ = village.add(0));
    village.settle();
    // The other four go on without its votes, and end the council of five.
    village.houses[0].is_frozen = true;
    village.with(4, |peer, now| peer.leave(now));
    village.run(8.0);
    village.cut_power(0);
    village.houses[0].is_frozen = false;
    let words = words(&village, 1);
    village.start(0, 1);
    for word in &words {
        village.inject(1, 0, word);
    }
    assert!(!status(&mut village, 0).is_copy);
    assert_founder_is_unmoved(&mut village, &words);
}

#[test]
fn a_recovery_from_a_backup_is_not_stopped_by_the_word_that_the_backups_council_has_ended() {
    let mut village = Village::of(1);
    let old = backup(&village, 0);
    village.add(0);
    village.settle();
    village.run(15.0);
    let words = words(&village, 0);
    village.cut_power(1);
    village.swap_disk(0, old);
    village.start(0, 0);
    run_with_words(&mut village, &words, 5);
    assert_eq!(status(&mut village, 0).cause, Cause::FolderIsBehind);
    recover_at(&mut village, 0);
    assert_founder_is_unmoved(&mut village, &words);
}

/// Returns whether the fork goes on once it has been reached.
fn fork_with_new_seats_goes_on(is_restarted: bool) -> bool {
    let mut village = evicted_founder_with_an_old_disk();
    village.isolate(&[0]);
    village.start(0, 0);
    village.run(8.0);
    let friend = village.add(0);
    village.isolate(&[1, 2]);
    village.settle();
    if is_restarted {
        village.kill(0);
        village.start(0, friend);
    }
    village.cut.clear();
    village.run(60.0);
    assert!(village.accepts(1, "on we go"));
    assert!(!village.reason(1).contains("split in two"));
    assert!(!is_restarted || village.reason(0).contains("split in two"), "nobody is told");
    village.accepts(friend, "in its place")
}

#[test]
fn a_fork_that_has_changed_its_seats_before_it_is_reached_stops() {
    assert!(!fork_with_new_seats_goes_on(false), "two worlds go on");
}

/// Its word names the council that it has left behind, and it cannot be told from a true log that is put back.
#[test]
#[should_panic(expected = "two worlds go on")]
fn known_issue_a_fork_that_has_changed_its_seats_and_been_restarted_goes_on() {
    assert!(!fork_with_new_seats_goes_on(true), "two worlds go on");
}

/// The first nine are off, and have their disks from before thirteen friends came and evicted them.
fn nine_with_old_disks() -> Village {
    nine_with_disks_from_after(None, |_| {})
}

/// The same, with disks from just after something has happened.
fn nine_with_disks_from_after(ends_early: Option<bool>, something: fn(&mut Village)) -> Village {
    let mut village = Village::on_strong_lines(9, 7, |it| it.ends_early = ends_early);
    village.settle();
    something(&mut village);
    let backups = Vec::from_iter((0..9).map(|index| backup(&village, index)));
    (0..13).for_each(|_| _ = village.add(0));
    village.settle();
    backups.into_iter().enumerate().for_each(|(index, disk)| village.swap_disk(index, disk));
    village.run(25.0);
    assert!(village.accepts(9, "accepted"));
    village
}

/// The world remembers no council of over eight, but calls those who were last to go.
#[test]
fn nine_seats_that_go_back_do_not_go_on_beside_their_later_friends() {
    let mut village = nine_with_old_disks();
    (0..9).for_each(|index| village.start(index, 0));
    village.run(20.0);
    village.accepts(0, "in its place");
    assert!(village.story(0).first().is_none_or(|it| it == "accepted"), "two worlds go on");
}

/// They have their friends' rounds in time, and hold those back while they wait for the lasting contact.
#[test]
fn nine_seats_do_not_seal_anew_the_rounds_that_they_hold_for_a_silent_witness() {
    let mut village = nine_with_old_disks();
    village.lasting_contacts = vec![60];
    (0..9).for_each(|index| village.start(index, 0));
    village.run(20.0);
    assert_eq!(Vec::from_iter((0..9).map(|index| village.phase(index))), [Phase::Live; 9]);
    village.assert_one_world(0..22);
}

/// Has friend 9, who is a lasting contact, change each of its answers about marks.
fn lie_about_marks(village: &mut Village, change: fn(&mut MarkAnswer)) {
    let world = village.world.id();
    village.forger = Some(Box::new(move |from, _, frame| {
        if let (9, Frame::Message(Message::Mark(answer))) = (from, frame) {
            change(answer);
            answer.signature = identity(from).sign(&answer.statement(&world));
        }
    }));
}

/// The other two lasting contacts are gone, so the nine drop their friends' rounds after 3 s.
fn nine_whose_only_witness_denies_their_rounds() -> Village {
    let mut village = nine_with_old_disks();
    village.lasting_contacts = vec![9, 60, 61];
    lie_about_marks(&mut village, |it| it.mark.hash[0] ^= 1);
    (0..9).for_each(|index| village.start(index, 0));
    village
}

#[test]
fn nor_rounds_that_they_have_dropped_and_must_fetch_again() {
    let mut village = nine_whose_only_witness_denies_their_rounds();
    village.run(20.0);
    assert_eq!(Vec::from_iter((0..9).map(|index| village.phase(index))), [Phase::Live; 9]);
    village.assert_one_world(0..22);
}

/// Their logs have their votes in the first of those rounds, so its proof does not show them to be old.
#[test]
fn nor_the_rest_of_those_once_they_have_fetched_the_first_again() {
    let mut village = nine_with_disks_from_after(Some(false), |village| {
        _ = village.publish(0, "early");
        village.run(0.32);
    });
    village.lasting_contacts = vec![9, 60, 61];
    lie_about_marks(&mut village, |it| it.mark.hash[0] ^= 1);
    (0..9).for_each(|index| village.start(index, 0));
    village.run(2.5);
    let first = status(&mut village, 0).round + 1;
    village.houses[9..].iter_mut().for_each(|it| it.holes.push(first + 1..Round(u64::MAX)));
    village.run(3.0);
    for index in 0..9 {
        let Status { round, is_copy, .. } = status(&mut village, index);
        assert_eq!((round, is_copy), (first, false), "the story has lost its point");
    }
    village.isolate(&Vec::from_iter(0..9));
    village.run(15.0);
    village.houses.iter_mut().for_each(|it| it.holes.clear());
    village.cut.clear();
    village.run(10.0);
    assert_eq!(Vec::from_iter((0..9).map(|index| village.phase(index))), [Phase::Live; 9]);
    assert!((0..9).all(|index| village.story(index) == ["accepted"]));
    village.assert_one_world(9..22);
}

/// To the nine, this may be a liar that alone had a proof, and has shown it once.
#[test]
fn rounds_that_nobody_serves_again_hold_rebooted_seats_until_somebody_does() {
    let mut village = nine_whose_only_witness_denies_their_rounds();
    village.run(2.5);
    let head = status(&mut village, 0).round;
    village.isolate(&Vec::from_iter(0..9));
    for is_rebooted_again in [false, true] {
        for index in (0..9).filter(|_| is_rebooted_again) {
            village.cut_power(index);
            village.start(index, 0);
        }
        village.run(120.0);
        for index in 0..9 {
            let Status { round, phase, cause, .. } = status(&mut village, index);
            assert_eq!((round, phase, cause), (head, Phase::Holding, Cause::FolderIsBehind));
        }
    }
    village.cut.clear();
    village.run(60.0);
    assert_eq!(Vec::from_iter((0..9).map(|index| village.phase(index))), [Phase::Live; 9]);
    assert!((0..9).all(|index| village.story(index) == ["accepted"]));
    village.assert_one_world(0..22);
}

#[test]
fn or_until_the_owner_recovers_the_world() {
    let mut village = nine_whose_only_witness_denies_their_rounds();
    village.run(2.5);
    (9..22).for_each(|index| village.cut_power(index));
    village.run(40.0);
    assert_eq!(village.phase(0), Phase::Holding);
    recover(&mut village, 0);
    assert!(village.accepts(0, "in its place"), "it is held for ever");
}

#[test]
fn seats_that_are_paused_while_they_hold_rounds_do_not_vote_in_them_when_they_wake() {
    let mut village = nine_with_old_disks();
    village.lasting_contacts = vec![9];
    lie_about_marks(&mut village, |it| (it.mark.round, it.settled) = (Round(0), None));
    (0..9).for_each(|index| village.start(index, 0));
    village.run(8.0);
    let sealed = status(&mut village, 9).round;
    assert!(status(&mut village, 0).round < sealed);
    let paused = Vec::from_iter(village.houses[..9].iter_mut().map(|it| it.peer.take()));
    village.run(31.0);
    village.houses.iter_mut().zip(paused).for_each(|(house, peer)| house.peer = peer);
    village.forger = Some(Box::new(move |from, _, frame| {
        if let (..9, Frame::Message(Message::Sum { sum: vote, .. })) = (from, frame) {
            assert!(vote.statement.round > sealed, "a second vote in a round that it holds");
        }
    }));
    village.run(10.0);
    assert_eq!(Vec::from_iter((0..9).map(|index| village.phase(index))), [Phase::Live; 9]);
    village.assert_one_world(0..22);
}

#[test]
fn seats_that_are_paused_again_and_again_do_not_seal_their_rounds_anew() {
    let mut village = nine_whose_only_witness_denies_their_rounds();
    village.run(2.5);
    let head = status(&mut village, 0).round;
    village.isolate(&Vec::from_iter(0..9));
    for _ in 0..20 {
        let paused = Vec::from_iter(village.houses[..9].iter_mut().map(|it| it.peer.take()));
        village.run(2.0);
        village.houses.iter_mut().zip(paused).for_each(|(house, peer)| house.peer = peer);
        village.run(0.02);
    }
    village.run(5.0);
    assert_eq!(status(&mut village, 0).round, head, "they have sealed those rounds anew");
}

#[test]
fn seats_that_drop_their_rounds_after_a_pause_do_not_seal_them_anew() {
    let mut village = nine_whose_only_witness_denies_their_rounds();
    village.run(2.5);
    let head = status(&mut village, 0).round;
    let paused = Vec::from_iter(village.houses[..9].iter_mut().map(|it| it.peer.take()));
    village.run(31.0);
    village.houses.iter_mut().zip(paused).for_each(|(house, peer)| house.peer = peer);
    village.isolate(&Vec::from_iter(0..9));
    village.run(5.0);
    assert_eq!(status(&mut village, 0).round, head, "they have sealed those rounds anew");
}

/// Eight recheck for 20 s, and get their friends' rounds after 4 s. No friend reaches the ninth, which starts so
/// many seconds after them, until the eight have caught up.
fn nine_of_which_one_is_out_of_reach(ninth_after_s: f64) -> Village {
    let mut village = nine_with_old_disks();
    village.lasting_contacts = vec![9];
    lie_about_marks(&mut village, |it| (it.mark.round, it.settled) = (Round(0), None));
    village.cut.extend((9..22).flat_map(|friend| [(8, friend), (friend, 8)]));
    let served_from = village.now + Duration::from_secs(4);
    village.censor = Some(Box::new(move |now, _, datagram| {
        let is_piece = |it| matches!(it, Frame::Message(Message::Chunk(_)));
        now < served_from && Frame::parse(datagram).flatten().any(is_piece)
    }));
    (0..8).for_each(|index| village.start(index, 0));
    village.run(ninth_after_s);
    village.start(8, 0);
    village.run(25.0 - ninth_after_s);
    village.cut.clear();
    village.run(15.0);
    village
}

/// All nine vote before the rounds come, but only the ninth delivers what they seal. Nobody calls it.
#[test]
fn a_seat_that_is_left_alone_in_a_fork_stops_when_it_is_served_the_true_rounds() {
    let mut village = nine_of_which_one_is_out_of_reach(0.0);
    assert_eq!(village.phase(8), Phase::Diverged, "it is never told");
    village.assert_one_world((0..22).filter(|&index| index != 8));
}

#[test]
fn seats_that_have_begun_to_vote_anew_break_off_when_they_hold_those_rounds() {
    let mut village = nine_of_which_one_is_out_of_reach(10.0);
    assert_eq!(Vec::from_iter((0..9).map(|index| village.phase(index))), [Phase::Live; 9]);
    village.assert_one_world(0..22);
}

/// Both seats go back to when a third was about to sit: one is rebooted, and the other is resumed with its
/// memory, so it says that it waits. The friends reach only the first, and its abdication is lost.
#[test]
fn one_of_two_seats_does_not_seal_anew_the_rounds_that_it_holds_because_the_other_waits() {
    let [mut village, mut earlier] = [2, 2].map(Village::of);
    for village in [&mut village, &mut earlier] {
        village.add(0);
        while status(village, 0).members < 3 {
            village.run(0.01);
        }
        village.run(7.0);
    }
    let (old, copied) = (backup(&village, 0), village.now);
    assert!(village.accepts(0, "accepted"));
    (3..6).for_each(|_| _ = village.add(0));
    village.settle();
    village.swap_disk(0, old);
    village.cut_power(1);
    village.run(25.0);
    village.lasting_contacts = vec![60];
    village.censor = Some(Box::new(|_, _, datagram| {
        Frame::parse(datagram)
            .flatten()
            .any(|it| matches!(it, Frame::Message(Message::Abdication(_))))
    }));
    village.start(0, 2);
    village.run(1.5);
    village.cut.extend((2..6).flat_map(|friend| [(1, friend), (friend, 1)]));
    village.houses[1] = std::mem::take(&mut earlier.houses[1]);
    village.houses[1].expired = Some(Vec::new());
    village.houses[1].timer_lag = village.now.since(copied);
    _ = village.publish(1, "in its place");
    village.run(20.0);
    village.assert_one_world(0..6);
}

/// Has the nine go on by themselves, does something `meanwhile`, and heals the cut.
fn assert_a_fork_of_nine_stops(meanwhile: fn(&mut Village)) {
    let mut village = nine_with_old_disks();
    village.isolate(&Vec::from_iter(0..9));
    (0..9).for_each(|index| village.start(index, 0));
    village.run(20.0);
    assert!(village.accepts(0, "in its place"), "nothing can tell them yet");
    meanwhile(&mut village);
    village.cut.clear();
    village.run(10.0);
    assert!(village.accepts(9, "on we go"));
    assert!((0..9).all(|index| village.phase(index) == Phase::Diverged), "two worlds go on");
}

#[test]
fn nine_seats_that_have_gone_on_with_old_disks_stop_when_their_friends_get_through() {
    assert_a_fork_of_nine_stops(|_| {});
}

/// Their friends hold nothing that the nine have signed, so they can say only what any liar could.
#[test]
#[should_panic(expected = "two worlds go on")]
fn known_issue_a_fork_of_nine_goes_on_if_no_log_has_the_rounds_where_it_began() {
    assert_a_fork_of_nine_stops(|village| {
        village.houses[9..].iter_mut().for_each(|house| house.retains_from = Round(u64::MAX))
    });
}

/// Both seats go back to long before the owner recovered the world at a guest, whose log no longer reaches
/// that far. Neither has signed that their council has ended.
fn pair_with_disks_from_before_a_recovery() -> Village {
    let mut village = Village::of(2);
    let backups = [0, 1].map(|index| (index, backup(&village, index)));
    village.run(100.0);
    village.add(0);
    while village.phase(2) != Phase::Live {
        village.run(0.01);
    }
    backups.into_iter().for_each(|(index, disk)| village.swap_disk(index, disk));
    recover_at(&mut village, 2);
    village.run(20.0);
    assert!(village.accepts(2, "accepted"));
    village.houses[2].retains_from = Round(u64::MAX);
    village
}

#[test]
fn seats_that_hear_of_a_later_recovery_do_not_vote_with_their_old_disks() {
    let mut village = pair_with_disks_from_before_a_recovery();
    let round = backup(&village, 0).iter().filter(|it| matches!(it, Record::Block(_))).count();
    (0..2).for_each(|index| village.start(index, 1 - index));
    village.run(30.0);
    assert_eq!(status(&mut village, 0).round, Round(round as u64), "it has sealed rounds anew");
}

#[test]
fn a_fork_that_hears_of_a_later_recovery_stops_before_it_reaches_that_round() {
    let mut village = pair_with_disks_from_before_a_recovery();
    village.isolate(&[0, 1]);
    (0..2).for_each(|index| village.start(index, 1 - index));
    village.run(10.0);
    assert!(village.accepts(0, "in its place"), "nothing can tell them yet");
    village.cut.clear();
    village.run(10.0);
    assert!(!village.accepts(0, "and another"), "two worlds go on");
    assert_eq!((village.phase(0), village.story(0).len()), (Phase::Diverged, 1));
}

/// Its later parcels are in the rounds before the recovery, and it hears of that before it has those.
#[test]
fn a_follower_with_its_old_memory_is_not_stopped_by_a_later_recovery() {
    let [mut village, mut earlier] =
        [3, 3].map(|size| Village::with_settings(size, |it| _ = it.followers.insert(1)));
    village.run(10.0);
    assert!(village.accepts(1, "accepted"));
    village.run(5.0);
    [1, 2].into_iter().for_each(|index| village.cut_power(index));
    village.run(5.0);
    recover_at(&mut village, 0);
    village.run(10.0);
    village.houses[1] = std::mem::take(&mut earlier.houses[1]);
    village.run(30.0);
    assert_eq!((village.phase(1), village.story(1)), (Phase::Live, vec!["accepted".into()]));
}

/// A guest has followed a fork for so long, and had so many events. Then its player gives it a ticket of the
/// true world, which has had one event, and no longer has the rounds that the guest asks for.
/// The founder's council ended there about `alone_s` after the place where the fork began.
fn assert_guest_of_a_fork_does_not_skip(seconds: f64, events: usize, alone_s: f64) {
    let mut village = evicted_founder_that_was_alone_for(alone_s);
    village.isolate(&[0]);
    village.start(0, 0);
    village.run(8.0);
    village.followers.insert(3);
    let guest = village.add(0);
    village.isolate(&[1, 2]);
    village.settle();
    (0..events).for_each(|_| assert!(village.accepts(guest, "in its place")));
    village.run(seconds);
    village.cut_power(0);
    village.cut.clear();
    village.kill(guest);
    let passed = status(&mut village, 1).checkpoint;
    while status(&mut village, 1).checkpoint == passed {
        village.run(10.0);
    }
    let checkpoint = status(&mut village, 1).checkpoint.unwrap();
    (1..3).for_each(|index| village.houses[index].retains_from = checkpoint.round + 1);
    village.trusts.insert(guest, checkpoint);
    village.start(guest, 1);
    village.run(40.0);
    assert_eq!(village.phase(guest), Phase::Diverged, "it has had events of two histories");
}

#[test]
fn a_guest_of_a_fork_does_not_skip_back_to_positions_that_it_has_had() {
    for alone_s in [0.0, 60.0] {
        assert_guest_of_a_fork_does_not_skip(1.0, 2, alone_s);
    }
}

#[test]
fn nor_to_a_history_with_another_checkpoint_than_one_that_it_has_passed() {
    for alone_s in [0.0, 500.0] {
        assert_guest_of_a_fork_does_not_skip(420.0, 1, alone_s);
    }
}

#[test]
fn nor_to_one_in_which_its_council_had_ended_by_then() {
    assert_guest_of_a_fork_does_not_skip(1.0, 1, 0.0);
}

#[test]
fn nor_to_one_with_another_event_at_its_own_last_position() {
    assert_guest_of_a_fork_does_not_skip(1.0, 1, 60.0);
}

/// It shows the true proofs, its own vote for another set, and the true signatures under that set.
#[test]
fn a_liar_cannot_stop_rebooted_seats_with_what_it_signs_or_has_seen() {
    let mut village = Village::of(3);
    (0..3).for_each(|index| village.cut_power(index));
    let old = backup(&village, 1);
    let first = old.iter().filter(|it| matches!(it, Record::Block(_))).count();
    (0..3).for_each(|index| village.start(index, 0));
    village.settle();
    village.run(5.0);
    // The liar opens those rounds again.
    village.isolate(&[1]);
    village.swap_disk(1, old);
    village.start(1, 0);
    let proofs = backup(&village, 0).into_iter().filter_map(|record| match record {
        Record::Block(block) if block.round().0 > first as u64 => block.proof(),
        _ => None,
    });
    for proof in Vec::from_iter(proofs.take(32)) {
        let statement = Statement { digest: Digest([7; 32]), span: Span::ONE, ..proof.statement };
        let own = village.with(1, |peer, _| peer.sign_vote(statement, Memory::Sure)).unwrap();
        let mut altered = (*proof).clone();
        altered.statement = statement;
        for rival in [proof, own.into(), altered.into()] {
            tell(&mut village, 1, 0, &Frame::Message(Message::Rival(rival)));
            village.run(0.25);
        }
    }
    assert!(village.accepts(0, "on we go"));
}

/// The founder is one seat of ten, and all the newcomer's roots are honest.
#[test]
fn a_founder_that_turns_liar_does_not_stop_a_newcomer_that_replays_its_time_alone() {
    let mut village = Village::with_settings(0, |_| {});
    village.add(0);
    // It could sign these at any later time too, while it has its vote key.
    let lies = [(); 10].map(|()| {
        village.run(2.0);
        let (step, digest, anchor) = (Step::Precommit, Digest([7; 32]), Default::default());
        let round = status(&mut village, 0).round + 10;
        let lie = Statement { round, span: Span::ONE, attempt: 0, step, digest, anchor };
        let lie = village.with(0, |peer, _| peer.sign_vote(lie, Memory::Sure)).unwrap();
        Frame::Message(Message::Proof(lie.into()))
    });
    (1..10).for_each(|_| _ = village.add(0));
    village.settle();
    let mut village = village.listing(&[1, 2, 3]);
    let newcomer = village.add(1);
    for _ in 0..300 {
        lies.iter().for_each(|lie| tell(&mut village, 0, newcomer, lie));
        village.run(0.01);
    }
    village.cut_power(0);
    village.kill(newcomer);
    village.start(newcomer, 1);
    village.run(20.0);
    let restarted = village.phase(newcomer);
    village.kill(newcomer);
    village.houses[newcomer].disk.push(Record::copied(false));
    village.start(newcomer, 1);
    village.run(20.0);
    assert!(village.accepts(newcomer, "its log was true"));
    assert_ne!(restarted, Phase::Diverged, "a restart does not help");
}

/// Has a liar, who is the `victim`'s only root, lead it into a made-up history. There it was a seat of a council
/// that had the name which this seed gives, and has ended. Returns what it signs there.
fn words_of_a_misled_peer(victim: usize, seed: u8) -> Vec<Vec<u8>> {
    let mut village = Village::on_strong_lines(victim + 1, seed, |_| {});
    village.swap_disk(victim, Vec::new());
    village.run(30.0);
    village.followers.insert(victim);
    village.start(victim, 1);
    village.run(60.0);
    words(&village, victim)
}

/// The liar gives its council the name of the true one, which any member knows.
#[test]
fn a_guest_that_was_once_misled_is_not_stopped_in_the_true_world_by_what_it_signed() {
    const GUEST: usize = 4;
    let words = words_of_a_misled_peer(GUEST, 7);
    let mut village = Village::on_strong_lines(4, 7, |it| _ = it.followers.insert(GUEST));
    village.add(0);
    village.settle();
    assert!(village.accepts(GUEST, "in the true world"));
    words.iter().for_each(|word| village.inject(1, GUEST, word));
    village.run(1.0);
    village.kill(GUEST);
    village.start(GUEST, 0);
    assert_ne!(village.phase(GUEST), Phase::Diverged, "it is stopped for good");
}

/// The lasting contacts are honest and in reach, and the true world has ten seats.
#[test]
fn a_founder_that_turns_liar_does_not_mislead_a_newcomer_that_has_lasting_contacts() {
    let mut village = Village::with_settings(0, |_| {});
    village.add(0);
    village.run(0.01);
    let old = backup(&village, 0);
    village.settle();
    (1..10).for_each(|_| _ = village.add(0));
    village.settle();
    let mut village = village.listing(&[1, 2, 3]);
    assert!(village.accepts(1, "true"));
    village.isolate(&[0]);
    village.swap_disk(0, old);
    village.start(0, 0);
    village.with(0, |peer, _| peer.assume_first_run());
    village.run(0.5);
    assert!(village.accepts(0, "made up"));
    village.run(30.0);
    // The liar is the newcomer's contact, and its nearest server.
    village.far.extend((1..10).map(|index| (index, Duration::from_millis(30))));
    // It ignores what would stop an honest fork.
    village.censor = Some(Box::new(|_, to, datagram| {
        let stops = |it| matches!(it, Frame::Message(Message::Abdication(_) | Message::Proof(_)));
        to == 0 && Frame::parse(datagram).flatten().any(stops)
    }));
    let newcomer = village.add(0);
    village.run(30.0);
    assert_eq!(village.phase(newcomer), Phase::Live);
    assert_eq!(village.story(newcomer), ["true"], "a made-up history");
}

#[test]
#[should_panic(expected = "it is stopped for good")]
fn known_issue_a_seat_that_was_once_misled_is_stopped_in_the_true_world_by_what_it_signed() {
    const SEAT: usize = 3;
    let words = words_of_a_misled_peer(SEAT, 7);
    let mut village = Village::on_strong_lines(4, 7, |_| {});
    village.settle();
    assert!(village.accepts(SEAT, "in the true world"));
    words.iter().for_each(|word| village.inject(1, SEAT, word));
    village.run(1.0);
    assert_ne!(village.phase(SEAT), Phase::Diverged, "it is stopped for good");
}

/// Kills the only seat, gives it another log, and returns whether it then knows that for a copy.
fn knows_for_a_copy(village: &mut Village, log: Vec<Record>) -> bool {
    village.kill(0);
    village.houses[0].disk = log;
    village.start(0, 0);
    village.run(30.0);
    status(village, 0).cause == Cause::FolderIsCopy
}

/// The machine stays up from the restore of the older log until the newer one is put back.
#[test]
fn a_newer_log_that_is_put_back_is_known_for_a_copy_however_many_reboots_lie_between_the_two() {
    let known = [0, 1, 3].map(|reboots| {
        let mut village = Village::of(1);
        let older = backup(&village, 0);
        for _ in 0..reboots {
            village.cut_power(0);
            village.start(0, 0);
            village.settle();
        }
        assert!(village.accepts(0, "given up"));
        let newer = backup(&village, 0);
        village.kill(0);
        village.houses[0].disk = [older, vec![Record::copied(false)]].concat();
        village.start(0, 0);
        village.settle();
        assert!(village.accepts(0, "accepted"));
        knows_for_a_copy(&mut village, newer)
    });
    assert_eq!(known, [true; 3]);
}

#[test]
fn a_log_of_another_run_from_the_same_backup_is_known_for_a_copy() {
    let mut village = Village::of(1);
    let old = backup(&village, 0);
    let [other, _] = ["given up", "accepted"].map(|event| {
        village.swap_disk(0, old.clone());
        village.start(0, 0);
        village.settle();
        assert!(village.accepts(0, event));
        backup(&village, 0)
    });
    assert!(knows_for_a_copy(&mut village, other));
}

/// The wrong log is started after a reboot, and is stopped before it has voted.
#[test]
fn a_short_run_of_an_old_log_does_not_blind_the_watermark() {
    let mut village = Village::of(1);
    let oldest = backup(&village, 0);
    for _ in 0..3 {
        village.cut_power(0);
        village.start(0, 0);
        village.settle();
    }
    let old = backup(&village, 0);
    village.swap_disk(0, oldest);
    village.start(0, 0);
    assert!(!knows_for_a_copy(&mut village, old.clone()));
    assert!(village.accepts(0, "accepted"));
    assert!(knows_for_a_copy(&mut village, old));
}

/// Two machines stay up, and the only seat's disk goes from one to the other. Its first run casts no vote.
#[test]
fn a_sound_log_that_moves_between_two_machines_is_not_taken_for_a_copy() {
    let mut village = Village::of(1);
    village.cut_power(0);
    village.start(0, 0);
    let mut idle_machine = None;
    for _ in 0..4 {
        village.kill(0);
        std::mem::swap(&mut village.houses[0].watermark, &mut idle_machine);
        village.start(0, 0);
        village.run(30.0);
        assert_ne!(status(&mut village, 0).cause, Cause::FolderIsCopy);
        assert!(village.accepts(0, "accepted"));
    }
}

/// It is started once with no log at all, before a backup is put in.
#[test]
fn a_short_run_with_no_log_does_not_blind_the_watermark() {
    let mut village = Village::of(1);
    let old = backup(&village, 0);
    assert!(village.accepts(0, "accepted"));
    village.kill(0);
    village.houses[0].disk.clear();
    village.start(0, 1);
    village.run(1.0);
    assert!(knows_for_a_copy(&mut village, old));
}

#[test]
fn a_founders_log_from_before_its_first_vote_is_known_for_a_copy() {
    let mut village = Village::of(1);
    assert!(village.accepts(0, "accepted"));
    village.kill(0);
    village.houses[0].disk.truncate(1);
    village.start(0, 0);
    village.run(10.0);
    assert!(village.publish(0, "in its place").is_err());
}
