//! A running world moves to the next version of the protocol, by agreement in the order.
//!
//! The builds here differ only in what they declare. `crates/cli/tests/daemon/updating.rs` has two real ones.

use murmuration_core::wire::{BootstrapInfo, Frame, Message};
use murmuration_core::{Cause, Contact, PeerId, Phase, Refused, Round};

use crate::village::Village;

/// Restarts a peer with a build that is so many versions newer.
fn install(village: &mut Village, index: usize, newer: u16) {
    village.cut_power(index);
    village.newer.insert(index, newer);
    village.start(index, usize::from(index == 0));
}

fn update_in_turn(village: &mut Village, peers: impl Iterator<Item = usize>) {
    for index in peers {
        install(village, index, 1);
        village.run(8.0);
    }
}

fn version(village: &mut Village, index: usize) -> u16 {
    village.with(index, |peer, _| peer.version())
}

fn state(village: &mut Village, index: usize) -> (Phase, Cause) {
    village.with(index, |peer, now| peer.state(now))
}

#[test]
fn a_world_moves_on_without_a_pause_once_four_in_five_are_ready_and_the_rest_are_told() {
    let mut village = Village::of(10);
    update_in_turn(&mut village, 0..7);
    village.run(20.0);
    let status = village.with(9, |peer, now| peer.status(now));
    assert_eq!((status.version, status.updated_voters, status.phase), (1, 7, Phase::Live));

    install(&mut village, 7, 1);
    for _ in 0..60 {
        let called = village.now;
        assert!(village.accepts(0, "move"));
        assert!(village.now.since(called).as_millis() < 400);
        village.run(0.1);
    }
    assert_eq!(version(&mut village, 0), 2);
    assert_eq!(village.with(0, |peer, now| peer.status(now).council.seats), 8);
    for old in [8, 9] {
        assert_eq!(state(&mut village, old), (Phase::TooOld, Cause::WorldUpdated));
        assert_eq!(village.publish(old, "no"), Err(Refused::NotLive(Phase::TooOld)));
        assert!((1..60).contains(&village.story(old).len()));
    }
    assert_eq!(village.story(8), village.story(9));

    // With the new build, a peer resumes where it was.
    village.cut_power(8);
    install(&mut village, 9, 1);
    village.settle();
    assert!(village.accepts(9, "back"));
    village.run(1.0);
    assert_eq!((village.story(9), &village.houses[9].gaps), (village.story(0), &Vec::new()));
    village.assert_one_world((0..8).chain([9]));
}

#[test]
fn liars_can_neither_force_an_update_nor_stop_the_world_by_vanishing_at_one() {
    let mut village = Village::of(20);
    (0..2).for_each(|liar| install(&mut village, 2 + liar, 1000));
    village.run(30.0);
    assert_eq!((version(&mut village, 0), village.phase(0)), (1, Phase::Live));

    // With the liars' word just enough are ready. The liars go as soon as the update is agreed.
    update_in_turn(&mut village, (0..2).chain(4..15));
    assert_eq!(version(&mut village, 0), 1);
    install(&mut village, 15, 1);
    while village.with(0, |peer, now| peer.status(now).members) == 20 {
        assert!(village.accepts(0, "before"));
    }
    (2..4).for_each(|liar| village.cut_power(liar));
    (0..100).for_each(|_| assert!(village.accepts(0, "after")));
    assert_eq!(version(&mut village, 0), 2);
    village.assert_one_world((0..2).chain(4..20));
}

#[test]
fn two_friends_update_one_after_the_other_and_either_can_change_its_mind_until_then() {
    let mut village = Village::of(2);
    update_in_turn(&mut village, 0..1);
    install(&mut village, 0, 0);
    village.run(8.0);
    update_in_turn(&mut village, 1..2);
    village.run(20.0);
    assert!(village.accepts(0, "old"));
    assert_eq!([0, 1].map(|index| version(&mut village, index)), [1, 1]);

    update_in_turn(&mut village, 0..1);
    village.run(8.0);
    assert_eq!([0, 1].map(|index| version(&mut village, index)), [2, 2]);
    assert!(village.accepts(1, "new"));
    village.assert_one_world(0..2);
}

#[test]
fn an_old_peer_that_comes_back_or_is_new_is_told_even_if_it_understands_nothing_else() {
    for understands in [true, false] {
        let mut village = Village::of(5);
        village.cut_power(4);
        update_in_turn(&mut village, 0..4);
        village.run(10.0);
        assert_eq!(version(&mut village, 0), 2);
        village.censor = Some(Box::new(move |_, to, datagram| {
            let is_answer = |it| matches!(it, Ok(Frame::Message(Message::Bootstrap(_))));
            to >= 4 && !understands && !Frame::parse(datagram).any(is_answer)
        }));
        village.start(4, 0);
        let newcomer = village.add(0);
        village.run(10.0);
        let cause = if understands { Cause::WorldUpdated } else { Cause::WorldSaidToBeUpdated };
        assert_eq!([4, newcomer].map(|it| state(&mut village, it)), [(Phase::TooOld, cause); 2]);
        assert!(village.accepts(0, "on we go"));
    }
}

#[test]
fn a_false_word_that_the_world_was_updated_stops_nobody() {
    let mut village = Village::of(3);
    village.forger = Some(Box::new(|_, _, frame| {
        if let Frame::Message(Message::Bootstrap(info)) = frame {
            info.version = 9;
        }
    }));
    village.add(0);
    village.settle();
    village.isolate(&[3]);
    village.run(5.0);
    village.cut.clear();
    village.settle();
    assert!(village.accepts(3, "still here"));
}

/// Every later version must write these two messages just so.
#[test]
fn the_question_and_the_answer_that_tell_a_peer_that_it_is_too_old_never_change() {
    let contact = Contact { id: PeerId([7; 32]), addr: ([10, 0, 0, 1], 9).into(), relay: None };
    let answer = BootstrapInfo { version: 2, head: Some(Round(5)), peers: vec![contact] };
    let written = [Message::AskBootstrap(contact), Message::Bootstrap(answer)].map(|message| {
        let mut bytes = Vec::new();
        Frame::Message(message).write(&mut bytes);
        bytes
    });
    let contact = [&[7; 32][..], &[0, 10, 0, 0, 1, 9, 0]].concat();
    assert_eq!(written[0], [&[4, 40, 0][..], &contact].concat());
    assert_eq!(written[1], [&[4, 44, 1, 2, 1, 5, 1][..], &contact].concat());
}

#[test]
fn a_world_with_hubs_and_followers_keeps_a_quorum_when_a_fifth_is_left_behind() {
    let mut village = Village::on_strong_lines(120, 1, |village| {
        village.world.council.seats = 90;
        village.newer.extend((0..96).map(|index| (index, 1)));
    });
    village.run(2.0);
    assert_eq!(version(&mut village, 0), 1);
    (0..40).for_each(|index| assert!(village.accepts(index, "move")));
    village.run(1.0);
    assert!((0..96).all(|index| version(&mut village, index) == 2));
    assert!((96..120).all(|index| village.phase(index) == Phase::TooOld));
    assert_eq!(village.story(95).len(), 40);
    village.assert_one_world(0..120);
}
