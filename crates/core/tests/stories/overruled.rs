//! A recovery, and peers of the history that it gave up.

use std::cell::RefCell;
use std::rc::Rc;

use murmuration_core::wire::{Frame, Message};
use murmuration_core::{Cause, Date, OwnerCommand, Peer, Phase, Position, Record, Recovery};

use crate::steps::{BOB, HOST, assert_gets_on, begin_recovery, begin_recovery_at, recover, status};
use crate::village::{Village, identity};

#[test]
fn a_host_that_has_recovered_restarts_although_a_friend_played_longer_in_the_old_history() {
    let mut village = Village::of(2);
    village.with(HOST, Peer::leave);
    village.run(10.0);
    assert!(village.accepts(BOB, "island 7 is Bob's"));
    village.run(600.0);
    village.cut_power(BOB);

    village.start(HOST, BOB);
    recover(&mut village, HOST);
    assert!(village.accepts(HOST, "island 7 is Ann's"));
    village.cut_power(HOST);

    // The next evening Bob starts first. He is told at once, and switches off.
    village.start(BOB, HOST);
    village.run(5.0);
    village.start(HOST, BOB);
    village.run(20.0);
    assert_eq!(status(&mut village, BOB).cause, Cause::GivenUp);
    village.cut_power(BOB);
    assert_gets_on(&mut village, HOST, HOST, 600.0);
}

#[test]
fn a_host_that_has_recovered_from_a_backup_is_not_held_by_its_own_proof_from_the_old_history() {
    let mut village = Village::with_settings(2, |it| _ = it.followers.insert(BOB));
    let mut backup = village.houses[HOST].disk.clone();
    backup.push(Record::copied(true));
    let kept = Rc::new(RefCell::new(Vec::new()));
    let last = kept.clone();
    village.forger = Some(Box::new(move |from, _, frame| {
        if from == HOST && matches!(frame, Frame::Message(Message::Proof(_))) {
            last.borrow_mut().clear();
            frame.write(&mut last.borrow_mut());
        }
    }));
    village.run(120.0);
    village.forger = None;
    village.cut_power(BOB);
    village.swap_disk(HOST, backup);
    village.start(HOST, BOB);
    recover(&mut village, HOST);
    village.cut_power(HOST);
    village.start(HOST, BOB);
    assert!(!kept.borrow().is_empty());
    village.inject(BOB, HOST, &kept.borrow());
    assert_gets_on(&mut village, HOST, HOST, 30.0);
}

#[test]
fn a_peer_that_knows_that_an_event_was_given_up_does_not_accept_it_again() {
    let mut village = Village::of(3);
    village.isolate(&[HOST]);
    let call = |village: &mut Village| {
        village.with(BOB, |peer, now| peer.broadcast(now, "island 7".into(), Some(b"key")))
    };
    call(&mut village).unwrap();
    village.run(2.0);
    // It crashes before its game has read the answer.
    (1..3).for_each(|index| village.cut_power(index));
    village.cut.clear();
    recover(&mut village, HOST);
    village.start(BOB, HOST);
    village.run(5.0);
    assert_eq!(status(&mut village, BOB).stands_through, Some(Position(0)));

    let retry = call(&mut village);
    village.run(1.0);
    let receipt = retry.ok().and_then(|it| village.houses[BOB].answers[&it]);
    assert_eq!(receipt.map(|it| it.position), None, "the world has {:?}", village.story(HOST));
}

#[test]
fn a_roll_call_ends_although_a_peer_that_was_overruled_is_far_ahead() {
    let mut village = Village::of(2);
    village.with(HOST, Peer::leave);
    village.run(1200.0);
    village.cut_power(BOB);
    village.start(HOST, BOB);
    recover(&mut village, HOST);
    village.start(BOB, HOST);
    village.run(5.0);
    assert_eq!(status(&mut village, BOB).cause, Cause::GivenUp);
    village.with(HOST, |peer, now| peer.call_roll(now)).unwrap();
    village.run(600.0);
    assert!(village.with(HOST, |peer, _| peer.roll().is_some()), "no answer in ten minutes");
}

/// While the host is off, Cat joins and Bob quits. In every ticket the host is the lasting contact.
fn only_a_later_guest_is_left(lasting_contacts: &[usize]) -> (Village, usize) {
    let mut village = Village::of(2).listing(lasting_contacts);
    village.with(HOST, Peer::leave);
    village.run(10.0);
    let ticket = status(&mut village, BOB).checkpoint.unwrap();
    village.trusts.insert(2, ticket);
    let cat = village.add(BOB);
    village.settle();
    village.with(BOB, Peer::leave);
    village.run(10.0);
    (village, cat)
}

#[test]
fn a_lasting_contact_that_returns_is_found_by_the_guest_who_lists_it() {
    let (mut village, cat) = only_a_later_guest_is_left(&[HOST]);
    village.start(HOST, HOST);
    assert_gets_on(&mut village, HOST, cat, 600.0);
}

#[test]
fn a_guest_hears_of_a_recovery_that_its_lasting_contact_has_made() {
    a_guest_hears_of_the_hosts_recovery(&[HOST]);
}

#[test]
fn a_guest_hears_of_a_recovery_that_a_former_member_has_made() {
    a_guest_hears_of_the_hosts_recovery(&[]);
}

fn a_guest_hears_of_the_hosts_recovery(lasting_contacts: &[usize]) {
    let (mut village, cat) = only_a_later_guest_is_left(lasting_contacts);
    village.isolate(&[HOST]);
    village.start(HOST, HOST);
    recover(&mut village, HOST);
    assert!(village.accepts(HOST, "island 7 is Ann's"));
    village.cut.clear();
    village.run(3600.0);
    assert!(!village.accepts(cat, "island 7 is Cat's"), "an hour later there are two worlds");
}

#[test]
fn two_recoveries_have_two_names_although_an_earlier_one_was_dated_ahead() {
    let mut village = Village::of(2);
    // One recovery is signed on a machine whose clock is a year ahead. All later ones are dated rightly.
    village.cut_power(BOB);
    let next_year = Date(village.now.0 + 365 * 86_400_000);
    begin_recovery_at(&mut village, HOST, next_year);
    village.start(BOB, HOST);
    village.settle();

    // During a cut, the owner goes on without Bob, and then thinks better of it.
    village.isolate(&[HOST]);
    for (index, event) in [(HOST, "island 7 is Ann's"), (BOB, "island 7 is Bob's")] {
        begin_recovery(&mut village, index);
        village.run(20.0);
        assert!(village.accepts(index, event));
    }
    village.cut.clear();
    village.run(300.0);
    let [ann, bob] = [HOST, BOB].map(|index| status(&mut village, index));
    assert!(
        ann.cause == Cause::GivenUp && ann.history != bob.history,
        "the host is {:?} in history {} with {:?}, and Bob is {:?} in history {} with {:?}",
        ann.phase,
        ann.history,
        village.story(HOST),
        bob.phase,
        bob.history,
        village.story(BOB)
    );
}

#[test]
fn a_live_peer_does_not_give_up_on_a_call_while_the_other_survivor_follows_the_recovery() {
    let mut village = Village::of(5);
    village.isolate(&[HOST, BOB]);
    village.houses[HOST].expired = Some(Vec::new());
    let ticket = village.publish(HOST, "open since before the recovery").unwrap();
    begin_recovery(&mut village, HOST);
    village.censor = Some(Box::new(|_, to, _| to == BOB));
    village.run(2.5);
    village.censor = None;
    village.run(5.0);
    let answer = village.houses[HOST].answers.get(&ticket);
    assert!(matches!(answer, Some(Some(_))), "it ended as {answer:?}");
}

#[test]
fn two_recoveries_that_are_signed_at_one_instant_have_two_names() {
    let mut village = Village::of(2);
    village.isolate(&[HOST]);
    let date = Date(village.now.0);
    [HOST, BOB].into_iter().for_each(|index| begin_recovery_at(&mut village, index, date));
    village.run(20.0);
    let [ann, bob] = [HOST, BOB].map(|index| status(&mut village, index).history);
    assert!(ann.0 > 0, "the host has recovered");
    assert_ne!(ann, bob, "two recoveries have one name");
    village.cut.clear();
    village.run(60.0);
    let (loser, winner) = if ann < bob { (HOST, BOB) } else { (BOB, HOST) };
    assert_eq!(status(&mut village, loser).cause, Cause::GivenUp);
    assert!(village.accepts(winner, "one world"));
}

#[test]
fn one_side_stops_if_two_recoveries_get_one_name_all_the_same() {
    let mut village = Village::of(2);
    village.isolate(&[HOST]);
    for index in [HOST, BOB] {
        village.with(index, |peer, now| peer.call_roll(now)).unwrap();
    }
    village.run(7.0);
    let rolls = [HOST, BOB].map(|it| village.with(it, |peer, _| peer.roll().unwrap().clone()));
    let owner = identity(255);
    let sign = |date| rolls.each_ref().map(|it| Recovery::sign(&village.world, &owner, it, date));
    let twins = (1..).map(Date).map(sign).find(|[a, b]| a.history() == b.history()).unwrap();
    for (index, recovery) in [HOST, BOB].into_iter().zip(twins.map(OwnerCommand::Recovery)) {
        village.with(index, |peer, now| peer.enact(now, &recovery)).unwrap();
    }
    village.run(20.0);
    village.cut.clear();
    village.run(60.0);
    let phases = [HOST, BOB].map(|it| village.phase(it));
    assert!(phases.contains(&Phase::Live) && phases.contains(&Phase::Diverged), "{phases:?}");
    let stopped = if phases[0] == Phase::Diverged { HOST } else { BOB };
    village.isolate(&[stopped]);
    village.cut_power(stopped);
    village.start(stopped, stopped);
    village.run(10.0);
    assert_eq!(village.phase(stopped), Phase::Diverged, "a restart has undone the stop");
}
