//! A recovery gives up nothing that a peer within reach has, unless the owner names that peer.

use murmuration_core::wire::{Frame, Message};
use murmuration_core::{Barred, MAX_PAYLOAD_BYTES, Phase, Rejected, Roll, Round};

use crate::owner::{OWNER, enact, recovery_by};
use crate::steps::status;
use crate::village::{Village, identity};

/// Calls the roll at peer 0, and waits for no longer than the manual says.
fn roll_without(village: &mut Village, ignored: &[usize]) -> Roll {
    let ignored = Vec::from_iter(ignored.iter().map(|&it| identity(it).id()));
    village.with(0, |peer, now| peer.call_roll_without(now, &ignored)).unwrap();
    let roll = (0..500).find_map(|_| {
        village.run(0.1);
        village.with(0, |peer, _| peer.roll().cloned())
    });
    roll.expect("the roll call ends")
}

fn recover_from(village: &mut Village, roll: &Roll) -> Result<(), Rejected> {
    enact(village, 0, &recovery_by(village, OWNER, roll))
}

#[test]
fn an_old_roll_does_not_recover_a_world_that_the_peer_has_heard_to_be_running() {
    let mut village = Village::of(4);
    village.isolate(&[0]);
    let roll = roll_without(&mut village, &[]);
    assert!(village.accepts(1, "accepted"));
    village.houses.iter_mut().for_each(|house| house.fails_reads = true);
    village.run(20.0);
    village.cut.clear();
    while status(&mut village, 0).rounds_behind == 0 {
        village.run(0.01);
    }
    assert_eq!(status(&mut village, 0).round, roll.head);
    assert!(recover_from(&mut village, &roll).is_err());
    village.houses.iter_mut().for_each(|house| house.fails_reads = false);
    village.settle();
    assert_eq!(village.story(0), ["accepted"]);
}

#[test]
fn a_roll_is_void_once_one_of_the_missing_is_back() {
    let mut village = Village::of(5);
    (1..5).for_each(|index| village.isolate(&[index]));
    village.run(5.0);
    let roll = roll_without(&mut village, &[]);
    village.cut.retain(|&(from, to)| from + to != 1);
    village.run(5.0);
    assert_eq!(recover_from(&mut village, &roll), Err(Rejected::PeerBack(identity(1).id())));
    let roll = roll_without(&mut village, &[]);
    assert_eq!(recover_from(&mut village, &roll), Ok(()));
}

/// Peer 0 has left, the others have gone on, and only peer 1 has survived that.
fn with_one_survivor(lasting_contacts: &[usize]) -> Village {
    let mut village = Village::of(4).listing(lasting_contacts);
    village.with(0, |peer, now| peer.leave(now));
    village.run(12.0);
    for _ in 0..100 {
        village.publish(1, vec![b'x'; MAX_PAYLOAD_BYTES]).unwrap();
        village.run(0.3);
    }
    village.run(2.0);
    (2..4).for_each(|index| village.cut_power(index));
    village.run(5.0);
    village
}

fn assert_a_prompt_recovery_keeps_all(mut village: Village) {
    village.start(0, 0);
    village.run(1.0);
    let roll = roll_without(&mut village, &[]);
    assert_eq!(roll.position, status(&mut village, 1).position);
    assert_eq!(recover_from(&mut village, &roll), Ok(()));
    village.settle();
    assert!(village.accepts(1, "on we go"));
}

#[test]
fn a_roll_call_waits_for_a_skip_to_the_survivors_history() {
    let mut village = with_one_survivor(&[]);
    village.houses[1].retains_from = Round(300);
    assert_a_prompt_recovery_keeps_all(village);
}

#[test]
fn a_recovery_keeps_the_rounds_that_wait_for_dead_lasting_contacts() {
    assert_a_prompt_recovery_keeps_all(with_one_survivor(&[2, 3]));
}

#[test]
fn a_history_that_cannot_be_fetched_is_given_up_only_if_its_holder_is_named() {
    let mut village = with_one_survivor(&[]);
    village.houses[1].fails_reads = true;
    village.start(0, 0);
    let roll = roll_without(&mut village, &[]);
    assert_eq!(recover_from(&mut village, &roll), Err(Rejected::PeerAhead(identity(1).id())));
    let roll = roll_without(&mut village, &[1]);
    assert_eq!((roll.survivors.len(), recover_from(&mut village, &roll)), (0, Ok(())));
}

#[test]
fn a_liar_that_claims_a_longer_history_cannot_prevent_a_recovery() {
    let mut village = Village::of(5);
    (2..5).for_each(|index| village.cut_power(index));
    village.forger = Some(Box::new(|from, _, frame| match frame {
        Frame::Heartbeat(it) if from == 1 => it.head = it.head + 1000,
        Frame::Message(Message::Present(it)) if from == 1 => it.head = it.head + 1000,
        _ => {}
    }));
    village.run(5.0);
    let roll = roll_without(&mut village, &[1]);
    assert_eq!(recover_from(&mut village, &roll), Ok(()));
}

#[test]
fn a_suspect_that_returns_to_a_world_with_no_quorum_says_who_is_needed() {
    for seconds in 7..12 {
        let mut village = Village::of(3);
        village.cut_power(0);
        village.run(seconds.into());
        village.cut_power(1);
        village.start(0, 0);
        village.run(30.0);
        let status = status(&mut village, 0);
        assert_eq!(status.phase, Phase::Holding, "after {seconds} s");
        assert!(status.shortfall.unwrap().absent.iter().any(|it| it.id == identity(1).id()));
    }
}

#[test]
fn a_seat_that_comes_back_as_a_follower_is_told_to_vote_again() {
    let mut village = Village::of(2);
    village.cut_power(1);
    village.followers.insert(1);
    village.start(1, 1);
    village.run(10.0);
    assert!((0..2).all(|index| village.reason(index).contains("without follow-only")));
}

#[test]
fn a_peer_that_is_turned_away_says_so_and_neither_advises_nor_takes_a_recovery() {
    let mut village = Village::of(3);
    village.isolate(&[0]);
    village.run(5.0);
    village.with(0, |peer, now| peer.handle_refusal(now, identity(1).id(), Some(Barred::Revoked)));
    let roll = roll_without(&mut village, &[]);
    let reason = village.reason(0);
    assert!(reason.contains("turns it away") && !reason.contains("recovery"), "{reason}");
    assert_eq!(recover_from(&mut village, &roll), Err(Rejected::PeerRefuses(identity(1).id())));
}

/// Peer 3 joins after peer 0 has crashed, accepts an event, and outlives the others. Says whether a recovery at 0 keeps that.
fn keeps_what_a_stranger_has(prepare: impl FnOnce(&mut Village)) -> bool {
    let mut village = Village::of(3);
    village.cut_power(0);
    village.run(30.0);
    village.more_contacts = vec![2];
    let stranger = village.add(1);
    village.run(20.0);
    assert!(village.accepts(stranger, "accepted"));
    (1..3).for_each(|index| village.cut_power(index));
    village.run(40.0);
    village.more_contacts.clear();
    prepare(&mut village);
    village.start(0, 0);
    village.run(2.0);
    roll_without(&mut village, &[]).position == status(&mut village, stranger).position
}

/// Its other calls go to only some of the former members, by lot.
#[test]
fn a_stranger_that_calls_the_roll_is_asked_in_turn() {
    assert!(keeps_what_a_stranger_has(|village| {
        village.forger = Some(Box::new(|_, to, frame| {
            if let (0, Frame::Message(it @ Message::AskBootstrap(_))) = (to, frame) {
                *it = Message::AskNeighbours;
            }
        }));
    }));
}

/// The folder is no longer among the last who left, so the survivor calls it only to tell of the recovery that dismissed it.
#[test]
fn so_is_a_stranger_that_tells_of_a_recovery() {
    let mut village = Village::of(3);
    [0, 2].into_iter().for_each(|index| village.cut_power(index));
    crate::owner::recover(&mut village, 1);
    let survivor = village.add(1);
    village.run(20.0);
    assert!(village.accepts(survivor, "a move"));
    village.cut_power(1);
    let mut is_asked = false;
    village.forger = Some(Box::new(move |from, to, frame| {
        is_asked |=
            (from, to) == (0, survivor) && matches!(frame, Frame::Message(Message::CallRoll));
        if to == 0 && !is_asked && !matches!(frame, Frame::Message(Message::Recovery(_))) {
            *frame = Frame::Message(Message::AskRecovery(Default::default()));
        }
    }));
    village.start(0, 1);
    village.run(60.0);
    village.with(0, |peer, now| peer.call_roll(now)).unwrap();
    village.run(50.0);
    let roll = village.with(0, |peer, _| peer.roll().expect("it is over").clone());
    assert_eq!(roll.survivors.len(), 1, "the survivor is not asked");
}

#[test]
#[should_panic(expected = "the survivor is not found")]
fn known_issue_a_roll_call_misses_a_survivor_if_neither_has_the_others_address() {
    let is_kept = keeps_what_a_stranger_has(|village| _ = village.moved.insert(0));
    assert!(is_kept, "the survivor is not found");
}

#[test]
fn a_survivor_calls_a_folder_that_is_no_longer_among_the_last_eight_who_left() {
    let mut village = Village::of(3);
    village.cut_power(0);
    village.run(30.0);
    village.more_contacts = vec![2];
    let survivor = village.add(1);
    village.run(20.0);
    for _ in 0..10 {
        village.with(survivor, |peer, _| peer.call_possible_recoverers(Phase::Live));
        let guest = village.add(1);
        village.run(10.0);
        village.with(guest, |peer, now| peer.leave(now));
        village.run(15.0);
    }
    let called = village.with(survivor, |peer, _| peer.call_possible_recoverers(Phase::Live));
    assert!(
        called.iter().all(|it| it.id != identity(0).id()),
        "its ledger has forgotten the folder"
    );
    assert!(village.accepts(survivor, "accepted"));
    (1..3).for_each(|index| village.cut_power(index));
    village.run(40.0);
    village.more_contacts.clear();
    village.start(0, 0);
    village.run(2.0);
    assert_eq!(roll_without(&mut village, &[]).position, status(&mut village, survivor).position);
}
