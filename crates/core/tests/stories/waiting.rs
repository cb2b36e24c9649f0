//! How long a player waits: for a first event after a restart, and to be gone after quitting.

use murmuration_core::Phase;

use crate::village::Village;

/// Runs until something holds, and returns how many seconds that took.
fn seconds_until(village: &mut Village, holds: impl Fn(&mut Village) -> bool) -> f64 {
    let steps = (0..2000).take_while(|_| {
        let waits = !holds(village);
        village.run(if waits { 0.01 } else { 0.0 });
        waits
    });
    steps.count() as f64 / 100.0
}

/// The least and the most that a story takes in a quiet village, over eight moments in a term.
fn range(size: usize, story: impl Fn(&mut Village) -> f64) -> (f64, f64) {
    let times = (0..8).map(|moment| {
        let mut village = Village::of(size);
        village.run(4.0 + 0.43 * f64::from(moment));
        story(&mut village)
    });
    times.fold((f64::MAX, 0.0), |(least, most), time| (least.min(time), most.max(time)))
}

/// How long a peer takes from now to be live and have an event accepted.
fn seconds_to_first_event(village: &mut Village, index: usize) -> f64 {
    let until_live = seconds_until(village, |it| it.phase(index) == Phase::Live);
    let ticket = village.with(index, |peer, now| peer.broadcast(now, "back".into(), Some(b"key")));
    let ticket = ticket.expect("it is live");
    until_live
        + seconds_until(village, |it| {
            matches!(it.houses[index].answers.get(&ticket), Some(Some(_)))
        })
}

/// Asserts that a peer which is away for so long has an event accepted within 4 s of its start.
fn assert_quick_restart(sizes: &[usize], seconds_away: f64) {
    let restart = |village: &mut Village| {
        village.cut_power(0);
        village.run(seconds_away);
        village.start(0, 0);
        seconds_to_first_event(village, 0)
    };
    let times = Vec::from_iter(sizes.iter().map(|&size| (size, range(size, restart))));
    println!("{times:.2?}");
    assert!(times.iter().all(|(_, (_, most))| *most <= 4.0), "{times:.2?}");
}

#[test]
fn a_restarted_peer_has_its_first_event_accepted_within_four_seconds() {
    assert_quick_restart(&[1, 2, 3, 8], 1.0);
}

/// The others have sealed only one batch more, but their clocks have left the restarted peer's window.
#[test]
fn a_restarted_peer_does_not_say_hello_in_a_round_that_is_over() {
    assert_quick_restart(&[3, 8], 2.6);
}

#[test]
fn one_of_two_friends_is_gone_within_three_seconds_of_quitting() {
    for (leaver, stayer) in [(0, 1), (1, 0)] {
        let (least, most) = range(2, |village| {
            village.with(leaver, |peer, now| peer.leave(now));
            let seconds = seconds_until(village, |it| it.houses[leaver].left);
            assert!(village.houses[leaver].off_roster && village.accepts(stayer, "alone"));
            seconds
        });
        println!("{least:.2} to {most:.2} s");
        assert!(most <= 3.0, "{least:.2} to {most:.2} s");
    }
}

#[test]
fn one_of_three_or_more_that_quits_can_be_killed_after_two_seconds() {
    for size in [3, 4, 8] {
        range(size, |village| {
            village.with(0, |peer, now| peer.leave(now));
            village.run(2.0);
            village.cut_power(0);
            assert_eq!(village.with(1, |peer, now| peer.status(now)).members, size - 1);
            for _ in 0..20 {
                assert!(village.accepts(1, "still here"), "of {size}");
                village.run(0.3);
            }
            0.0
        });
    }
}

#[test]
fn a_peer_that_lost_its_log_has_an_event_accepted_within_five_seconds_of_fetching_it() {
    let restart = |village: &mut Village| {
        assert!(village.accepts(1, "before"));
        village.swap_disk(1, Vec::new());
        village.run(1.0);
        let head = |it: &mut Village, index| it.with(index, |peer, now| peer.status(now)).round;
        let missed = head(village, 0);
        village.start(1, 0);
        assert!(seconds_until(village, |it| head(it, 1) >= missed) < 0.5);
        seconds_to_first_event(village, 1)
    };
    let times = [2, 3, 8].map(|size| (size, range(size, restart)));
    println!("{times:.2?}");
    assert!(times.iter().all(|(_, (_, most))| *most <= 5.0), "{times:.2?}");
}

#[test]
fn some_of_up_to_eight_friends_are_gone_within_three_seconds_and_world_time_does_not_jump() {
    assert_gone_quickly(&[(2, 1), (3, 1), (4, 1), (4, 2), (5, 3), (8, 1), (8, 6)]);
}

/// A game that is killed before then stops the world.
#[test]
#[should_panic(expected = "they are slow to go")]
fn known_issue_all_but_one_of_three_or_more_take_over_three_seconds_to_quit() {
    assert_gone_quickly(&[(3, 2), (5, 4), (8, 7)]);
}

fn assert_gone_quickly(sizes_and_leavers: &[(usize, usize)]) {
    for &(size, leavers) in sizes_and_leavers {
        let (least, most) = range(size, |village| {
            let time = |it: &mut Village| it.with(size - 1, |peer, _| peer.world_time());
            assert!(village.accepts(size - 1, "before"));
            let (before, began) = (time(village), village.now);
            (0..leavers).for_each(|index| village.with(index, |peer, now| peer.leave(now)));
            let seconds =
                seconds_until(village, |it| it.houses[..leavers].iter().all(|it| it.left));
            assert!(village.houses[..leavers].iter().all(|it| it.off_roster));
            assert!(village.accepts(size - 1, "after"));
            let lag =
                village.now.since(began).as_secs_f64() - (time(village) - before) as f64 / 10.0;
            assert!((-0.2..1.5).contains(&lag), "{leavers} of {size}: world time lost {lag} s");
            village.assert_one_world(leavers..size);
            seconds
        });
        println!("{leavers} of {size}: {least:.2} to {most:.2} s");
        assert!(most <= 3.0, "they are slow to go");
    }
}

#[test]
#[should_panic(expected = "the world has stopped")]
fn known_issue_guests_that_are_live_but_not_yet_seated_cannot_go_on_without_the_founder() {
    let mut village = Village::of(1);
    let guests = [0, 0].map(|via| village.add(via));
    for guest in guests {
        seconds_until(&mut village, |it| it.phase(guest) == Phase::Live);
    }
    village.cut_power(0);
    village.run(60.0);
    assert!(village.accepts(guests[0], "on we go"), "the world has stopped");
}

#[test]
fn where_only_the_host_votes_no_guest_can_hold_it_up_and_one_that_quits_is_soon_gone() {
    let mut village = Village::with_settings(4, |village| {
        village.world.voters = vec![crate::village::identity(0).id()];
        village.followers.extend(1..4);
    });
    // This one has a vote key, which it holds back. Another asks for a vote all the same.
    let modest = village.add(0);
    let (greedy, head) =
        (crate::village::identity(9), village.with(0, |it, now| it.status(now).round));
    let rules = (&village.world.id(), murmuration_core::Scheme::Insecure);
    let contact = murmuration_core::Contact::unresolved(greedy.id());
    let application = murmuration_core::wire::Application::new(rules, &greedy, contact, head, 0);
    let join = murmuration_core::wire::Change::Join(application.into());
    village.with(1, |peer, now| peer.publish_change(now, join));
    village.run(20.0);
    assert_eq!(village.with(0, |peer, _| peer.slot_of(greedy.id())), None);
    assert_eq!(village.phase(modest), Phase::Live);
    assert_eq!(village.with(0, |peer, now| peer.status(now)).council.seats, 1);

    village.with(1, |peer, now| peer.leave(now));
    let seconds = seconds_until(&mut village, |it| it.houses[1].left);
    println!("{seconds:.2} s");
    assert!(seconds <= 3.0, "{seconds:.2} s");
    (2..5).for_each(|index| village.cut_power(index));
    assert!(village.accepts(0, "still here"));
}
