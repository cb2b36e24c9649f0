//! A peer that hears an honest objection does not stay live in a history that a former seat has made up.

use std::time::Duration;

use murmuration_core::wire::{Change, Frame, Message};
use murmuration_core::{Date, Peer, Phase, Record};

use crate::old_tickets::issue_ticket;
use crate::steps::{HOST, assert_gets_on, pass_checkpoint, status};
use crate::village::{Village, identity};

const LONER: usize = 1;
const FRIEND: usize = 2;
const HOLDER: usize = 3;

/// The host has issued a ticket among three friends. One of them was then left alone, and another is coming back.
fn with_a_friend_at_the_door() -> (Village, Vec<Record>) {
    let mut village = Village::of(3);
    village.run(10.0);
    issue_ticket(&mut village, HOST, HOLDER);
    [HOST, FRIEND].into_iter().for_each(|index| village.with(index, Peer::leave));
    village.run(20.0);
    let alone = village.houses[LONER].disk.clone();

    village.start(FRIEND, LONER);
    while status(&mut village, LONER).members < 2 {
        village.run(0.05);
    }
    (village, alone)
}

fn use_the_ticket(village: &mut Village) {
    village.more_contacts = vec![LONER, FRIEND];
    assert_eq!(village.add(HOST), HOLDER);
}

/// Has a peer go on from a log in which it was the only seat, out of the others' hearing.
fn go_on_alone(village: &mut Village, liar: usize, log: Vec<Record>) {
    let end = log.iter().rev().find_map(|it| match it {
        Record::Block(block) => Some(block.round()),
        _ => None,
    });
    village.isolate(&[liar]);
    village.swap_disk(liar, log);
    village.rekeyed.remove(&liar);
    village.houses[liar].handovers.retain(|&round, _| Some(round) <= end);
    village.start(liar, liar);
    village.with(liar, |peer, _| peer.assume_first_run());
    village.censor = Some(Box::new(move |_, to, datagram| {
        let stops = |it| matches!(it, Frame::Message(Message::Abdication(_) | Message::Proof(_)));
        to == liar && Frame::parse(datagram).flatten().any(stops)
    }));
    village.run(15.0);
    assert!(village.accepts(liar, "made up"), "{}", village.reason(liar));
}

#[test]
fn a_ticket_outlasts_a_lone_seat_that_quits_or_suspends_as_a_friend_arrives() {
    for step in 0..12 {
        let (mut village, _) = with_a_friend_at_the_door();
        village.run(0.6 * f64::from(step));
        village.with(LONER, if step % 2 == 0 { Peer::leave } else { Peer::suspend });
        village.run(20.0);
        village.cut_power(LONER);
        village.outlive_retention(FRIEND);
        village.run(5.0);
        use_the_ticket(&mut village);
        village.run(30.0);
        assert_eq!(village.phase(HOLDER), Phase::Live, "step {step}: {}", village.reason(HOLDER));
    }
}

/// The lone seat goes without a handover, and then goes on from its old log, in a history that is the longer one.
/// Within two minutes the friend still waits for that handover, and after that it sits with no proof.
fn with_a_broken_line(seconds: f64, is_past_retention: bool) -> Village {
    let (mut village, alone) = with_a_friend_at_the_door();
    // The first of these that counts comes with the friend's readiness, and skips the rounds for signing.
    while !village.with(LONER, |peer, _| peer.is_dismissed()) {
        village.with(LONER, |peer, now| peer.publish_change(now, Change::LeaveSoon));
        village.run(0.1);
    }
    village.with(LONER, Peer::leave);
    village.run(seconds);
    assert!(village.accepts(FRIEND, "true"));
    village.kill(FRIEND);
    go_on_alone(&mut village, LONER, alone);
    village.run(seconds + 60.0);
    if is_past_retention {
        village.outlive_retention(LONER);
    }
    village.start(FRIEND, FRIEND);
    village.run(10.0);
    village.far.insert(FRIEND, Duration::from_millis(100));
    village
}

#[test]
fn a_former_seat_that_signed_no_handover_does_not_overrule_the_friend_that_it_left_behind() {
    for (seconds, is_long) in [(10.0, false), (10.0, true), (150.0, false), (150.0, true)] {
        let mut village = with_a_broken_line(seconds, is_long);
        use_the_ticket(&mut village);
        village.run(90.0);
        let (story, phase) = (village.story(HOLDER), village.phase(HOLDER));
        let waits = story.is_empty() && phase != Phase::Live;
        assert!(waits || story == ["true"], "after {seconds} s, it is {phase:?}");
    }
}

#[test]
fn nor_does_it_if_that_friend_is_heard_only_later() {
    for is_long in [false, true] {
        let mut village = with_a_broken_line(10.0, is_long);
        use_the_ticket(&mut village);
        village.cut.insert((FRIEND, HOLDER));
        village.run(40.0);
        assert_eq!(village.phase(HOLDER), Phase::Live);
        village.cut.remove(&(FRIEND, HOLDER));
        village.run(120.0);
        assert_eq!(village.phase(HOLDER), Phase::Diverged, "{is_long}");
    }
}

#[test]
fn lying_contacts_do_not_stop_a_newcomer_for_which_the_tickets_issuer_has_vouched() {
    let mut village = Village::of(3);
    let world = village.world.id();
    village.forger = Some(Box::new(move |from, _, frame| {
        if let (LONER | FRIEND, Frame::Message(Message::Mark(answer))) = (from, frame) {
            answer.mark.hash = [0; 32];
            answer.signature = identity(from).sign(&answer.statement(&world));
        }
    }));
    issue_ticket(&mut village, HOST, HOLDER);
    use_the_ticket(&mut village);
    village.cut.extend([(LONER, HOLDER), (FRIEND, HOLDER)]);
    village.run(8.0);
    village.cut.clear();
    village.run(120.0);
    assert!(village.accepts(HOLDER, "on we go"));
}

/// The founder goes on from its time alone, and issues a ticket whose checkpoint is of that history.
fn with_a_false_ticket(is_longer: bool, silent_s: f64) -> (Village, usize) {
    let mut village = Village::of(1);
    let alone = village.houses[HOST].disk.clone();
    (1..4).for_each(|_| _ = village.add(HOST));
    village.settle();
    village.with(HOST, Peer::leave);
    village.run(if is_longer { 10.0 } else { 60.0 });
    go_on_alone(&mut village, HOST, alone);
    (1..4).filter(|_| is_longer).for_each(|index| village.kill(index));
    pass_checkpoint(&mut village, HOST);
    village.run(300.0);
    pass_checkpoint(&mut village, HOST);
    (1..4).filter(|_| is_longer).for_each(|index| village.start(index, 1));
    village.run(15.0);
    issue_ticket(&mut village, HOST, 4);
    let newest = status(&mut village, HOST).checkpoint.unwrap();
    village.trusts.insert(4, newest);
    village.lasting_contacts = vec![1, 2, 3];
    let holder = village.add(HOST);
    village.cut.extend((1..4).map(|index| (index, holder)));
    village.run(silent_s);
    village.cut.retain(|&(_, to)| to != holder);
    (village, holder)
}

#[test]
fn lasting_contacts_are_asked_about_the_checkpoint_of_a_ticket() {
    for (is_longer, silent_s) in [(false, 0.0), (false, 15.0), (true, 0.0), (true, 15.0)] {
        let (mut village, holder) = with_a_false_ticket(is_longer, silent_s);
        village.run(45.0);
        assert!(village.accepts(1, "true"));
        village.run(1.0);
        let is_true = village.story(holder).last().is_some_and(|it| it == "true");
        let phase = village.phase(holder);
        assert!(is_true || phase == Phase::Diverged, "{is_longer}, {silent_s} s: {phase:?}");
    }
}

#[test]
fn a_restart_does_not_end_that_asking() {
    for after_a_checkpoint in [false, true] {
        let (mut village, holder) = with_a_false_ticket(false, 0.0);
        village.cut.extend((1..4).map(|index| (index, holder)));
        village.run(30.0);
        if after_a_checkpoint {
            pass_checkpoint(&mut village, HOST);
        }
        village.kill(holder);
        village.start(holder, HOST);
        village.cut.retain(|&(_, to)| to != holder);
        village.run(45.0);
        assert_eq!(village.phase(holder), Phase::Diverged);
    }
}

#[test]
fn a_guest_that_knows_its_one_lasting_contact_to_be_the_owners_waits_for_that() {
    let mut village = with_a_broken_line(10.0, false);
    let founding = village.with(FRIEND, |peer, _| peer.founding()).unwrap();
    let owner = village.world.owner;
    village.lasting_contacts = vec![FRIEND];
    use_the_ticket(&mut village);
    village.with(HOLDER, |peer, _| {
        peer.expect_founding(founding, Some(owner));
        peer.expect_lasting_contacts();
    });
    village.cut.insert((FRIEND, HOLDER));
    village.run(40.0);
    assert!(village.story(HOLDER).is_empty());
    village.cut.remove(&(FRIEND, HOLDER));
    village.run(60.0);
    assert_eq!(village.story(HOLDER), ["true"]);
}

/// The control shows that only the wall clock tells it.
#[test]
fn a_member_whose_timer_stood_still_while_it_slept_asks_its_lasting_contact() {
    for has_wall_clock in [true, false] {
        let mut village = Village::with_settings(3, |it| it.followers.extend([1, 2])).listing(&[1]);
        let (sleeper, asleep) = (village.houses[2].peer.take(), village.now);
        let alone = village.houses[HOST].disk.clone();
        let voter = village.add(HOST);
        village.settle();
        village.with(HOST, Peer::leave);
        village.run(20.0);
        assert!(village.accepts(voter, "true"));
        go_on_alone(&mut village, HOST, alone);
        village.cut.retain(|&(from, to)| from != 2 && to != 2);
        village.far.extend([1, voter].map(|index| (index, Duration::from_millis(400))));
        (village.houses[2].peer, village.houses[2].timer_lag) =
            (sleeper, village.now.since(asleep));
        if has_wall_clock {
            village.with(2, |peer, _| peer.set_date(Date(1_050_000)));
        }
        village.run(30.0);
        assert_eq!(village.story(2) == ["true"], has_wall_clock, "{:?}", village.story(2));
    }
}

#[test]
fn a_friend_that_is_cut_off_and_only_behind_keeps_no_newcomer_out() {
    for is_past_retention in [false, true] {
        let mut village = Village::of(4);
        village.run(10.0);
        issue_ticket(&mut village, HOST, 4);
        village.isolate(&[3]);
        village.run(30.0);
        village.with(HOST, Peer::leave);
        village.run(15.0);
        if is_past_retention {
            village.outlive_retention(1);
        }
        (village.lasting_contacts, village.more_contacts) = (vec![HOST], vec![1, 2, 3]);
        let holder = village.add(HOST);
        assert_gets_on(&mut village, holder, 1, 45.0);
    }
}

#[test]
fn nor_does_one_that_answers_a_returning_member_once_and_then_dies() {
    for step in 1..=4 {
        let mut village = Village::of(6);
        village.run(10.0);
        village.cut_power(5);
        village.run(30.0);
        village.outlive_retention(HOST);
        village.run(5.0);
        village.forger = Some(Box::new(|from, _, frame| {
            if let (4, Frame::Message(Message::Checkpoint(..) | Message::Chunk(_))) = (from, &frame)
            {
                *frame = Frame::Message(Message::AskNeighbours);
            }
        }));
        village.start(5, 4);
        village.run(1.5 * f64::from(step));
        village.cut_power(4);
        assert_gets_on(&mut village, 5, HOST, 90.0);
    }
}

/// A lasting contact signs that it leaves at every restart, so a liar can show those signatures.
#[test]
fn lasting_contacts_that_once_left_and_are_away_for_half_a_minute_are_waited_for() {
    let mut village = Village::of(4);
    village.run(10.0);
    issue_ticket(&mut village, 0, 6);
    (0..3).for_each(|index| village.with(index, Peer::leave));
    village.run(30.0);
    let alone = village.houses[3].disk.clone();
    (0..3).for_each(|index| village.start(index, 3));
    village.run(30.0);
    assert!(village.accepts(0, "true"));
    go_on_alone(&mut village, 3, alone);
    village.followers.extend([4, 5]);
    assert_eq!([village.add(3), village.add(3)], [4, 5]);
    village.cut.clear();
    village.cut.extend((0..3).flat_map(|it| (3..7).flat_map(move |far| [(it, far), (far, it)])));
    village.run(30.0);

    (village.lasting_contacts, village.more_contacts) = (vec![0, 1, 2], vec![1, 2, 3, 4, 5]);
    let holder = village.add(0);
    village.run(30.0);
    assert_eq!(village.story(holder), [""; 0]);
    village.cut.retain(|&(from, to)| from != holder && to != holder);
    village.run(60.0);
    assert_eq!(village.story(holder), village.story(0));
}
