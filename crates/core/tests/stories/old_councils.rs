//! A founder that turns liar, and seals the rounds of its time alone a second time.

use std::time::Duration;

use murmuration_core::wire::{Frame, Message, Object};
use murmuration_core::{Cause, Gap, Phase, Record, Round};

use crate::forgery::tell;
use crate::old_tickets::issue_ticket;
use crate::steps::{
    STRETCH, assert_gets_on, forget_checkpoints, lost_gaps, recover, run_to, status,
};
use crate::village::{Village, identity};

const LIAR: usize = 0;
/// A follower that went away while the founder was the only seat.
const GUEST: usize = 1;
const HONEST: [usize; 3] = [2, 3, 4];

/// A world that has grown to four seats, and the founder's log from when it had one.
fn grown_world(lasting_contacts: &[usize]) -> (Village, Vec<Record>) {
    let mut village = Village::with_settings(2, |it| _ = it.followers.insert(GUEST));
    village.cut_power(GUEST);
    let old = village.houses[LIAR].disk.clone();
    HONEST.iter().for_each(|_| _ = village.add(LIAR));
    village.settle();
    village.lasting_contacts = lasting_contacts.to_vec();
    assert!(village.accepts(HONEST[0], "true"));
    (village, old)
}

fn is_about_marks(frame: Frame) -> bool {
    matches!(frame, Frame::Message(Message::AskMark(_) | Message::Mark(_)))
}

/// Has the founder go on from that log, as the nearest server. It ignores what would stop an honest fork.
/// Datagrams with a frame that `is_lost` reach nobody.
fn turn_liar((mut village, old): (Village, Vec<Record>), is_lost: fn(Frame) -> bool) -> Village {
    village.isolate(&[LIAR]);
    village.swap_disk(LIAR, old);
    village.start(LIAR, LIAR);
    village.with(LIAR, |peer, _| peer.assume_first_run());
    village.run(0.5);
    assert!(village.accepts(LIAR, "made up"));
    village.run(30.0);
    village.cut.retain(|&(from, to)| from != GUEST && to != GUEST);
    village.far.extend(HONEST.map(|index| (index, Duration::from_millis(30))));
    censor(&mut village, is_lost);
    village
}

fn censor(village: &mut Village, is_lost: fn(Frame) -> bool) {
    village.censor = Some(Box::new(move |_, to, datagram| {
        let stops = |it| matches!(it, Frame::Message(Message::Abdication(_) | Message::Proof(_)));
        Frame::parse(datagram).flatten().any(|it| is_lost(it.clone()) || (to == LIAR && stops(it)))
    }));
}

fn assert_finds_the_true_history(village: &mut Village, index: usize) {
    village.run(25.0);
    assert_eq!(village.story(index), ["true"], "a made-up history");
    assert_eq!(village.phase(index), Phase::Live);
}

#[test]
fn a_lying_founder_that_is_one_of_the_lasting_contacts_is_outvoted() {
    let mut village = turn_liar(grown_world(&[LIAR, 2, 3]), |_| false);
    let newcomer = village.add(LIAR);
    assert_finds_the_true_history(&mut village, newcomer);
}

#[test]
fn a_lying_founder_does_not_mislead_a_newcomer_that_has_a_true_ticket() {
    let mut village = turn_liar(grown_world(&HONEST), |_| false);
    let first = village.with(2, |peer, now| peer.status(now)).checkpoint.unwrap();
    village.trusts.insert(village.houses.len(), first);
    let newcomer = village.add(LIAR);
    assert_finds_the_true_history(&mut village, newcomer);
}

#[test]
fn a_lying_founder_that_alone_retains_the_first_rounds_does_not_mislead_a_newcomer() {
    let (mut village, old) = grown_world(&HONEST);
    village.outlive_retention(2);
    village.houses[LIAR].retains_from = Default::default();
    let mut village = turn_liar((village, old), |_| false);
    let newcomer = village.add(LIAR);
    village.run(30.0);
    assert!(village.accepts(newcomer, "here"));
    village.run(1.0);
    assert!(village.houses[2].events.ends_with(&village.houses[newcomer].events));
    assert!(matches!(village.houses[newcomer].gaps[..], [Gap::Lost { .. }]));
}

/// Both histories have two checkpoints, and the liar's leads to them with no event.
#[test]
fn a_lying_founder_cannot_pass_off_the_true_events_as_a_quiet_stretch() {
    pass_off_as_quiet(Round(0));
}

#[test]
fn nor_can_it_if_the_witnesses_have_forgotten_the_checkpoints_of_that_time() {
    pass_off_as_quiet(Round(2 * 4096 + 1));
}

fn pass_off_as_quiet(forgotten: Round) {
    let (mut village, old) = grown_world(&HONEST);
    village.isolate(&[LIAR]);
    village.swap_disk(LIAR, old);
    village.start(LIAR, LIAR);
    village.with(LIAR, |peer, _| peer.assume_first_run());
    village.run(850.0);
    forget_checkpoints(&mut village, &HONEST, forgotten);
    // At first nobody serves the first rounds, so the step is the faster way.
    censor(&mut village, |frame| {
        let Frame::Message(Message::Fetch(object, ..)) = frame else { return false };
        matches!(object, Object::Sets(from, _) if from.0 < 4096)
    });
    let newcomer = village.add(LIAR);
    village.run(8.0);
    censor(&mut village, |_| false);
    assert_finds_the_true_history(&mut village, newcomer);
}

#[test]
fn a_newcomer_whose_lasting_contacts_fall_silent_delivers_nothing_until_they_are_back() {
    let mut village = turn_liar(grown_world(&HONEST), is_about_marks);
    let newcomer = village.add(LIAR);
    for _ in 0..2 {
        village.run(25.0);
        let cause = village.with(newcomer, |peer, now| peer.status(now)).cause;
        assert_eq!((village.story(newcomer), cause), (vec![], Cause::LastingContactsSilent));
        village.kill(newcomer);
        village.start(newcomer, LIAR);
    }
    censor(&mut village, |_| false);
    assert_finds_the_true_history(&mut village, newcomer);
}

#[test]
fn a_lying_founder_does_not_mislead_a_guest_that_was_away_since_it_was_the_only_seat() {
    let mut village = turn_liar(grown_world(&HONEST), |_| false);
    village.start(GUEST, LIAR);
    assert_finds_the_true_history(&mut village, GUEST);
}

#[test]
fn a_lying_founder_does_not_mislead_a_returning_guest_whose_lasting_contacts_are_silent() {
    let mut village = turn_liar(grown_world(&HONEST), |_| false);
    village.isolate(&HONEST);
    village.start(GUEST, LIAR);
    village.run(10.0);
    village.cut.retain(|&(from, to)| from != GUEST && to != GUEST);
    assert_finds_the_true_history(&mut village, GUEST);
}

/// Such rounds cannot be confirmed, and no witness says that it lacks the first of them.
#[test]
fn a_newcomer_skips_on_when_all_logs_break_off_before_a_mark() {
    let (mut village, _) = grown_world(&HONEST);
    let next = village.pass_checkpoint(2).round;
    village.houses.iter_mut().for_each(|house| house.holes.push(Round(20)..next));
    let newcomer = village.add(2);
    village.assert_skipped_once(newcomer, 2);
}

#[test]
fn contacts_that_disagreed_and_then_went_are_reported_as_silent() {
    let (mut village, _) = grown_world(&[]);
    village.forger = Some(Box::new(|from, _, frame| {
        if let Frame::Message(Message::Checkpoint(_, named)) = frame {
            named.hash[0] ^= from as u8;
        }
    }));
    censor(&mut village, |it| matches!(it, Frame::Message(Message::Testimony(_))));
    village.more_contacts = vec![2];
    let newcomer = village.add(LIAR);
    let cause = |village: &mut Village| {
        village.run(15.0);
        village.with(newcomer, |peer, now| peer.status(now)).cause
    };
    assert_eq!(cause(&mut village), Cause::ContactsDisagree);
    village.cut_power(2);
    assert_eq!(cause(&mut village), Cause::ContactsSilent);
}

#[test]
fn contacts_that_have_not_joined_are_not_said_to_disagree() {
    let (mut village, _) = grown_world(&[]);
    censor(&mut village, is_about_marks);
    let [one, other] = [(); 2].map(|()| village.add(LIAR));
    village.run(2.0);
    village.renew_roots(one, other);
    village.renew_roots(other, one);
    village.run(1.0);
    censor(&mut village, |_| false);
    village.run(30.0);
    assert_eq!(status(&mut village, one).cause, Cause::ContactsSilent);
    village.renew_roots(one, HONEST[0]);
    assert_gets_on(&mut village, one, HONEST[0], 15.0);
    assert_gets_on(&mut village, other, HONEST[0], 15.0);
}

/// The founder is no contact of the newcomer's, and is its nearest server once the marks are lost.
fn newcomer_whose_witnesses_are_late(lasting_contacts: &[usize], has_ticket: bool) {
    let mut village = turn_liar(grown_world(lasting_contacts), is_about_marks);
    let first = status(&mut village, 2).checkpoint.unwrap();
    village.trusts.extend(has_ticket.then_some((village.houses.len(), first)));
    village.more_contacts = vec![3, LIAR];
    let newcomer = village.add(2);
    village.run(30.0);
    let silent = [Cause::ContactsSilent, Cause::LastingContactsSilent];
    assert_eq!(village.story(newcomer), [""; 0], "it believed what nobody had confirmed");
    assert_eq!(status(&mut village, newcomer).cause, silent[lasting_contacts.len().min(1)]);
    censor(&mut village, |_| false);
    assert_finds_the_true_history(&mut village, newcomer);
}

#[test]
fn a_newcomer_with_no_lasting_contacts_waits_for_its_contacts_however_late_they_are() {
    newcomer_whose_witnesses_are_late(&[], false);
}

#[test]
fn a_newcomer_with_a_ticket_waits_for_its_witnesses_however_late_they_are() {
    newcomer_whose_witnesses_are_late(&HONEST, true);
}

/// The founder is one of the ticket's three contacts.
#[test]
fn the_contacts_of_a_ticket_stand_in_for_lasting_contacts_that_are_gone() {
    for is_returning in [false, true] {
        let mut village = turn_liar(grown_world(&[9]), |_| false);
        let index = if is_returning { GUEST } else { village.houses.len() };
        let first = status(&mut village, 2).checkpoint.unwrap();
        village.trusts.insert(index, first);
        village.more_contacts = vec![3, LIAR];
        if is_returning {
            village.start(GUEST, 2)
        } else {
            _ = village.add(2)
        }
        assert_finds_the_true_history(&mut village, index);
    }
}

/// What nobody can confirm is not delivered.
#[test]
fn a_newcomer_reports_a_gap_where_its_witnesses_have_neither_marks_nor_logs() {
    let (mut village, old) = grown_world(&HONEST);
    village.outlive_retention(2);
    village.houses[LIAR].retains_from = Default::default();
    let mut village = turn_liar((village, old), |_| false);
    let next = status(&mut village, 2).checkpoint.unwrap().round;
    forget_checkpoints(&mut village, &HONEST, next);
    let newcomer = village.add(LIAR);
    assert_gets_on(&mut village, newcomer, 2, 40.0);
    assert!(village.houses[2].events.ends_with(&village.houses[newcomer].events));
    assert_eq!(lost_gaps(&village, newcomer).len(), 1);
}

/// Each is the other's only witness, and knows that it is behind.
#[test]
fn lasting_contacts_that_come_back_together_do_not_wait_for_each_other() {
    let mut village = Village::with_settings(3, |it| it.followers.extend([1, 2])).listing(&[1, 2]);
    (1..3).for_each(|index| village.cut_power(index));
    village.run(10.0);
    censor(&mut village, is_about_marks);
    (1..3).for_each(|index| village.start(index, index));
    village.run(2.0);
    village.censor = None;
    village.settle();
}

/// The same with three, after an absence so long that each says that it is behind.
#[test]
fn nor_do_they_wait_while_each_says_that_it_is_behind() {
    let village = Village::with_settings(4, |it| it.followers.extend(1..4));
    let mut village = village.listing(&[1, 2, 3]);
    (1..4).for_each(|index| village.cut_power(index));
    assert!(village.accepts(0, "meanwhile"));
    village.run(60.0);
    censor(&mut village, is_about_marks);
    (1..4).for_each(|index| village.start(index, index));
    village.run(2.0);
    village.censor = None;
    village.settle();
    assert_eq!(village.story(3), ["meanwhile"]);
}

/// Its log ends when it is on the roster, and has no seat yet.
#[test]
fn a_voter_that_the_world_needs_does_not_wait_for_lasting_contacts_that_are_gone() {
    let mut village = Village::of(1);
    let voter = village.add(0);
    while status(&mut village, voter).members < 2 {
        village.run(0.001);
    }
    village.run(0.02);
    let old = village.houses[voter].disk.clone();
    village.settle();
    village.swap_disk(voter, old);
    village.run(8.0);
    assert_eq!(village.phase(0), Phase::Holding);
    village.lasting_contacts = vec![9];
    village.start(voter, 0);
    village.settle();
}

#[test]
fn a_guest_comes_back_with_no_new_ticket_after_a_host_that_listed_itself_has_gone() {
    let mut village = Village::with_settings(3, |it| _ = it.followers.insert(GUEST)).listing(&[0]);
    let founding = village.houses[0].disk[0].founding().unwrap();
    village.cut_power(GUEST);
    village.with(0, |peer, now| peer.leave(now));
    village.run(10.0);
    village.start(GUEST, 0);
    village.with(GUEST, |peer, _| peer.expect_founding(founding, Some(identity(0).id())));
    village.settle();
}

#[test]
fn a_peer_at_which_the_owner_recovers_the_world_no_longer_waits_for_its_lasting_contacts() {
    let mut village = Village::of(2).listing(&[0]);
    village.with(1, |peer, now| peer.leave(now));
    village.run(10.0);
    village.cut_power(0);
    village.start(1, 0);
    village.run(10.0);
    assert_eq!(status(&mut village, 1).cause, Cause::LastingContactsSilent);
    recover(&mut village, 1);
    assert!(village.accepts(1, "on we go"));
}

#[test]
fn a_lying_founder_does_not_mislead_a_returning_lasting_contact_while_the_others_are_silent() {
    let mut village = turn_liar(grown_world(&[GUEST, 2, 3]), |_| false);
    village.isolate(&HONEST);
    village.start(GUEST, LIAR);
    village.run(10.0);
    village.cut.retain(|&(from, to)| from != GUEST && to != GUEST);
    assert_finds_the_true_history(&mut village, GUEST);
}

/// With itself they are a majority of the list, and newcomers need them both.
#[test]
fn a_returning_lasting_contact_needs_only_one_of_two_others() {
    let mut village = turn_liar(grown_world(&[GUEST, 2, 9]), |_| false);
    village.start(GUEST, LIAR);
    assert_finds_the_true_history(&mut village, GUEST);
}

/// The third of three seats goes away. The other two keep their logs from then, and go on with those once the
/// world has grown. The lasting contacts are honest, and are out of reach for 10 s if they `are_late`.
fn seat_that_was_away_while_two_turned_liars(is_restarted: bool, are_late: bool) -> Village {
    let mut village = Village::of(3);
    if is_restarted {
        village.kill(2)
    } else {
        village.isolate(&[2])
    }
    let old = [0, 1].map(|index| village.houses[index].disk.clone());
    (3..8).for_each(|_| _ = village.add(0));
    village.isolate(&[2]);
    village.run(40.0);
    village.lasting_contacts = vec![3, 4, 5];
    assert!(village.accepts(3, "true"));
    village.cut.clear();
    village.isolate(&[0, 1]);
    village.cut.extend((0..8).flat_map(|index| [(2, index), (index, 2)]));
    for (index, disk) in old.into_iter().enumerate() {
        village.swap_disk(index, disk);
        village.start(index, index);
        village.with(index, |peer, _| peer.assume_first_run());
    }
    village.run(5.0);
    assert!(village.accepts(0, "made up"));
    village.run(30.0);
    village.far.extend((3..8).map(|index| (index, Duration::from_millis(30))));
    village.censor = Some(Box::new(|_, to, datagram| {
        let stops = |it| matches!(it, Frame::Message(Message::Abdication(_) | Message::Proof(_)));
        to < 2 && Frame::parse(datagram).flatten().any(stops)
    }));
    village.cut.retain(|&(from, to)| (from != 2 && to != 2) || (are_late && from.max(to) > 2));
    if is_restarted {
        village.start(2, 0)
    } else {
        village.renew_roots(2, 0)
    }
    village.run(10.0);
    village.cut.retain(|&(from, to)| from != 2 && to != 2);
    village
}

#[test]
fn two_past_seats_do_not_mislead_a_restarted_third_whose_lasting_contacts_answer() {
    assert_finds_the_true_history(&mut seat_that_was_away_while_two_turned_liars(true, false), 2);
}

#[test]
fn nor_one_that_was_only_cut_off() {
    assert_finds_the_true_history(&mut seat_that_was_away_while_two_turned_liars(false, false), 2);
}

/// The third seat was rebooted before it was cut off. The two seal those rounds again without it.
#[test]
fn two_past_seats_do_not_stop_a_third_with_a_second_proof_while_it_rechecks() {
    let mut village = Village::of(3);
    (0..3).for_each(|index| village.cut_power(index));
    let old = [0, 1].map(|index| village.houses[index].disk.clone());
    let first = old[0].iter().filter(|it| matches!(it, Record::Block(_))).count();
    (0..3).for_each(|index| village.start(index, 0));
    village.settle();
    (3..8).for_each(|_| _ = village.add(0));
    village.isolate(&[2]);
    village.run(40.0);
    assert!(village.accepts(3, "true"));
    village.isolate(&[0, 1]);
    for (index, disk) in old.into_iter().enumerate() {
        village.swap_disk(index, disk);
        village.start(index, index);
        village.with(index, |peer, _| peer.assume_first_run());
    }
    village.run(10.0);
    village.lasting_contacts = vec![3, 4, 5];
    village.renew_roots(2, 0);
    village.cut.retain(|&(from, to)| from.min(to) < 2);
    let proofs = village.houses[0].disk.iter().filter_map(|record| match record {
        Record::Block(block) if block.round().0 > first as u64 => block.proof(),
        _ => None,
    });
    // Each has its own allowance.
    for (proof, from) in Vec::from_iter(proofs).into_iter().zip([0, 1].repeat(4)) {
        tell(&mut village, from, 2, &Frame::Message(Message::Rival(proof)));
    }
    assert_ne!(village.phase(2), Phase::Diverged);
    assert_finds_the_true_history(&mut village, 2);
}

/// It cannot tell them from lasting contacts that are gone, in a world that holds for its vote.
#[test]
#[should_panic(expected = "a made-up history")]
fn known_issue_two_past_seats_mislead_a_third_whose_lasting_contacts_are_late() {
    assert_finds_the_true_history(&mut seat_that_was_away_while_two_turned_liars(true, true), 2);
}

/// It knows of no other peer.
#[test]
#[should_panic(expected = "a made-up history")]
fn known_issue_a_lying_founder_misleads_a_returning_guest_that_has_no_lasting_contacts() {
    let mut village = turn_liar(grown_world(&[]), |_| false);
    village.start(GUEST, LIAR);
    assert_finds_the_true_history(&mut village, GUEST);
}

/// Two of three lasting contacts leave for good. The third and another voter quit too, and are started again.
fn players_that_quit_after_most_lasting_contacts() -> Village {
    let mut village = Village::of(6).listing(&[0, 1, 2]);
    for index in [0, 1, 2, 5] {
        village.with(index, |peer, now| peer.leave(now));
        village.run(10.0);
    }
    assert!(village.accepts(3, "true"));
    [2, 5].into_iter().for_each(|index| village.start(index, 3));
    village.run(30.0);
    village
}

/// They cannot tell this from the story in which two past seats lie, and the lasting contacts are only late.
#[test]
#[should_panic(expected = "[LastingContactsSilent, LastingContactsSilent]")]
fn known_issue_players_that_have_quit_come_back_while_most_lasting_contacts_are_gone() {
    let mut village = players_that_quit_after_most_lasting_contacts();
    assert_eq!([2, 5].map(|index| status(&mut village, index).cause), [Cause::Publishing; 2]);
}

#[test]
#[should_panic(expected = "[LastingContactsSilent, Publishing]")]
fn known_issue_players_that_have_quit_come_back_once_silent_contacts_have_had_a_minute_to_object() {
    let mut village = players_that_quit_after_most_lasting_contacts();
    village.run(45.0);
    assert_eq!([2, 5].map(|index| status(&mut village, index).cause), [Cause::Publishing; 2]);
}

#[test]
fn a_fresh_ticket_or_a_new_list_brings_such_players_back() {
    for has_ticket in [true, false] {
        let mut village = players_that_quit_after_most_lasting_contacts();
        for index in [2, 5] {
            match has_ticket {
                true => issue_ticket(&mut village, 3, index),
                false => village.lasting_contacts = vec![2, 3, 4],
            }
            village.renew_roots(index, 3);
        }
        village.settle();
        assert_eq!([2, 5].map(|index| village.story(index)), [["true"]; 2]);
    }
}

/// The same log: it has seen lasting contacts 3 and 4 leave, and then left a council of two. Those two seats
/// lie. The lasting contacts have come back since, and are out of reach for 30 s.
#[test]
fn the_seats_that_a_player_left_behind_do_not_mislead_it_while_lasting_contacts_are_late() {
    // The third lasting contact is the player itself, or one of the liars.
    for third in [2, 0] {
        let mut village = Village::of(5);
        for index in [3, 4, 2] {
            village.with(index, |peer, now| peer.leave(now));
            village.run(10.0);
        }
        let old = [0, 1].map(|index| village.houses[index].disk.clone());
        (3..5).for_each(|index| village.start(index, 0));
        (5..8).for_each(|_| _ = village.add(0));
        village.settle();
        assert!(village.accepts(3, "true"));
        village.isolate(&[0, 1]);
        for (index, disk) in old.into_iter().enumerate() {
            village.swap_disk(index, disk);
            village.start(index, index);
            village.with(index, |peer, _| peer.assume_first_run());
        }
        village.run(5.0);
        assert!(village.accepts(0, "made up"));
        village.run(30.0);
        village.cut.retain(|&(from, to)| from != 2 && to != 2);
        village.cut.extend((3..8).flat_map(|index| [(2, index), (index, 2)]));
        village.censor = Some(Box::new(|_, to, datagram| {
            let stops = |it| matches!(it, Frame::Message(Message::Abdication(_)));
            to < 2 && Frame::parse(datagram).flatten().any(stops)
        }));
        village.lasting_contacts = vec![third, 3, 4];
        village.start(2, 0);
        village.run(30.0);
        assert_eq!(village.story(2), [""; 0], "a made-up history");
        assert_eq!(status(&mut village, 2).cause, Cause::LastingContactsSilent);
        village.cut.retain(|&(from, to)| from != 2 && to != 2);
        assert_finds_the_true_history(&mut village, 2);
    }
}

/// All three seats are needed after a power cut. The only lasting contact is gone, or confirms nothing.
#[test]
fn lasting_contacts_delay_restarted_seats_and_cannot_hold_them() {
    for (lasting_contact, most_s) in [(9, 8.0), (3, 25.0)] {
        let village = Village::with_settings(4, |it| _ = it.followers.insert(3));
        let mut village = village.listing(&[lasting_contact]);
        let world = village.world.id();
        village.forger = Some(Box::new(move |from, _, frame| {
            if let Frame::Message(Message::Mark(answer)) = frame {
                (answer.mark.round, answer.settled) = (Round(0), Some(Round(1 << 30)));
                answer.signature = identity(from).sign(&answer.statement(&world));
            }
        }));
        (0..3).for_each(|index| village.cut_power(index));
        (0..3).for_each(|index| village.start(index, 0));
        let began = village.now;
        while village.phase(0) != Phase::Live {
            village.run(0.1);
            assert!(village.now.since(began).as_secs_f64() < most_s, "{lasting_contact}");
        }
        println!("{lasting_contact}: live after {:?}", village.now.since(began));
        assert!(village.accepts(0, "on we go"));
    }
}

/// Most of the ticket's contacts are gone, or are guests that confirm nothing.
#[test]
fn the_issuer_of_a_ticket_is_witness_enough() {
    for is_gone in [true, false] {
        let mut village = Village::of(5);
        assert!(village.accepts(2, "true"));
        village.more_contacts = if is_gone { vec![8, 9] } else { vec![3, 4] };
        let (world, first) = (village.world.id(), status(&mut village, 2).checkpoint.unwrap());
        village.forger = Some(Box::new(move |from, _, frame| {
            if let Frame::Message(Message::Mark(answer)) = frame
                && from > 2
            {
                answer.mark.round = Round(0);
                answer.signature = identity(from).sign(&answer.statement(&world));
            }
        }));
        village.trusts.insert(5, first);
        let newcomer = village.add(2);
        assert_gets_on(&mut village, newcomer, 2, 30.0);
        assert_eq!(village.story(newcomer), ["true"]);
    }
}

/// It could as well have put a false checkpoint in the ticket.
#[test]
#[should_panic(expected = "a made-up history")]
fn known_issue_a_lying_founder_that_issued_the_ticket_misleads_while_lasting_contacts_are_silent() {
    let mut village = turn_liar(grown_world(&HONEST), |_| false);
    let (newcomer, first) = (village.houses.len(), status(&mut village, 2).checkpoint.unwrap());
    village.trusts.insert(newcomer, first);
    village.add(LIAR);
    village.isolate(&HONEST);
    village.run(10.0);
    village.cut.retain(|&(from, to)| from != newcomer && to != newcomer);
    assert_finds_the_true_history(&mut village, newcomer);
}

#[test]
fn two_silent_machines_do_not_keep_the_holder_of_a_ticket_out() {
    let mut village = Village::of(5);
    assert!(village.accepts(2, "true"));
    issue_ticket(&mut village, 1, 5);
    (0..2).for_each(|index| village.cut_power(index));
    village.run(30.0);
    village.more_contacts = vec![0, 2, 3];
    let newcomer = village.add(1);
    assert_gets_on(&mut village, newcomer, 2, 15.0);
    assert_eq!(village.story(newcomer), ["true"]);
}

/// The liar's history goes past the ticket's mark, or ends before it.
#[test]
fn the_mark_of_a_ticket_keeps_a_lying_founder_out_when_nobody_else_answers() {
    for age in [0.0, 200.0] {
        let (mut village, old) = grown_world(&[]);
        village.run(age);
        issue_ticket(&mut village, 2, 5);
        let mut village = turn_liar((village, old), |_| false);
        village.more_contacts = vec![3, LIAR];
        let newcomer = village.add(2);
        village.isolate(&HONEST);
        village.run(30.0);
        assert_eq!(village.story(newcomer), [""; 0], "it believed what nobody had confirmed");
        village.cut.retain(|&(from, to)| from != newcomer && to != newcomer);
        village.run(20.0);
        assert_finds_the_true_history(&mut village, newcomer);
    }
}

/// Its witnesses serve history, and confirm nothing. Peer 4 is not one of them.
#[test]
fn the_mark_of_a_ticket_keeps_a_lying_founder_out_when_no_witness_answers() {
    for age in [0.0, 200.0] {
        let (mut village, old) = grown_world(&[]);
        village.run(age);
        issue_ticket(&mut village, 2, 5);
        let mut village = turn_liar((village, old), is_about_marks);
        village.more_contacts = vec![3, LIAR];
        let newcomer = village.add(2);
        village.isolate(&HONEST);
        village.run(30.0);
        assert_eq!(village.story(newcomer), [""; 0], "it believed what nobody had confirmed");
        village.cut.retain(|&(from, to)| from != newcomer && to != newcomer);
        censor(&mut village, |_| false);
        village.forger = Some(Box::new(|from, _, frame| {
            if from != 4 && matches!(frame, Frame::Message(Message::Mark(_))) {
                *frame = Frame::Have(Round(0), Vec::new());
            }
        }));
        village.run(20.0);
        assert_finds_the_true_history(&mut village, newcomer);
    }
}

/// Honest peers serve history, and none of them confirms anything.
#[test]
#[should_panic(expected = "left: []")]
fn known_issue_the_mark_of_a_ticket_lets_a_newcomer_in_when_nobody_confirms_it() {
    for age in [0.0, 200.0] {
        let (mut village, old) = grown_world(&[]);
        village.run(age);
        issue_ticket(&mut village, 2, 5);
        let mut village = turn_liar((village, old), is_about_marks);
        village.more_contacts = vec![3, LIAR];
        let newcomer = village.add(2);
        village.isolate(&HONEST);
        village.run(30.0);
        assert_eq!(village.story(newcomer), [""; 0], "it believed what nobody had confirmed");
        village.cut.retain(|&(from, to)| from != newcomer && to != newcomer);
        village.run(20.0);
        assert_finds_the_true_history(&mut village, newcomer);
    }
}

/// The liar's history then has the ticket's mark too.
#[test]
fn a_mark_from_the_founders_time_alone_does_not_end_the_wait() {
    let mut village = Village::with_settings(2, |it| _ = it.followers.insert(GUEST));
    issue_ticket(&mut village, GUEST, 5);
    village.run(1.0);
    village.cut_power(GUEST);
    let old = village.houses[LIAR].disk.clone();
    HONEST.iter().for_each(|_| _ = village.add(LIAR));
    village.settle();
    assert!(village.accepts(HONEST[0], "true"));
    let mut village = turn_liar((village, old), |_| false);
    village.more_contacts = vec![LIAR];
    let newcomer = village.add(GUEST);
    village.run(40.0);
    assert_eq!(village.story(newcomer), [""; 0], "it believed what nobody had confirmed");
    censor(&mut village, |_| false);
    village.renew_roots(newcomer, HONEST[0]);
    assert_finds_the_true_history(&mut village, newcomer);
}

/// Its `way-back` has a checkpoint and some members, of which the founder is the first.
#[test]
fn a_guest_that_has_lost_its_log_does_not_take_its_first_contact_for_an_issuer() {
    let mut village = turn_liar(grown_world(&HONEST), |_| false);
    let founding = village.houses[2].disk[0].founding().unwrap();
    let noted = status(&mut village, 2).checkpoint.unwrap();
    village.swap_disk(GUEST, Vec::new());
    village.trusts.insert(GUEST, noted);
    village.more_contacts = vec![2, 3];
    village.isolate(&HONEST);
    village.start(GUEST, LIAR);
    village.with(GUEST, |peer, _| {
        peer.expect_founding(founding, Some(identity(LIAR).id()));
        peer.recall_checkpoint(noted);
    });
    village.run(10.0);
    village.cut.retain(|&(from, to)| from != GUEST && to != GUEST);
    assert_finds_the_true_history(&mut village, GUEST);
}

/// Its world file is from before the founding. Or its player has since given it a checkpoint, and no contact.
#[test]
fn nor_does_it_with_an_early_world_file_or_another_checkpoint() {
    for is_file_early in [true, false] {
        let mut village = turn_liar(grown_world(&HONEST), |_| false);
        let founding = village.houses[2].disk[0].founding().unwrap();
        let mut noted = status(&mut village, 2).checkpoint.unwrap();
        let given = noted;
        noted.hash[0] ^= u8::from(!is_file_early);
        village.swap_disk(GUEST, Vec::new());
        village.trusts.insert(GUEST, noted);
        village.more_contacts = vec![2, 3];
        village.isolate(&HONEST);
        village.start(GUEST, LIAR);
        village.with(GUEST, |peer, _| {
            if !is_file_early {
                peer.expect_founding(founding, Some(identity(LIAR).id()));
            }
            peer.recall_checkpoint(noted);
        });
        village.trusts.insert(GUEST, given);
        village.renew_roots(GUEST, LIAR);
        village.run(10.0);
        village.cut.retain(|&(from, to)| from != GUEST && to != GUEST);
        assert_finds_the_true_history(&mut village, GUEST);
    }
}

#[test]
fn a_guest_that_has_lost_its_log_believes_a_first_contact_that_its_player_gives_it() {
    let (mut village, _) = grown_world(&[9]);
    let noted = status(&mut village, 2).checkpoint.unwrap();
    village.swap_disk(GUEST, Vec::new());
    village.trusts.insert(GUEST, noted);
    village.more_contacts = vec![7, 8];
    village.start(GUEST, 6);
    village.with(GUEST, |peer, _| peer.recall_checkpoint(noted));
    village.renew_roots(GUEST, 2);
    assert_finds_the_true_history(&mut village, GUEST);
}

/// The founder is the ticket's second contact.
#[test]
fn a_guest_that_comes_back_with_its_own_ticket_takes_nobody_else_for_its_issuer() {
    for is_given_later in [false, true] {
        let mut village = turn_liar(grown_world(&HONEST), |_| false);
        village.isolate(&HONEST);
        if is_given_later {
            village.start(GUEST, LIAR);
        }
        let first = status(&mut village, 2).checkpoint.unwrap();
        village.trusts.insert(GUEST, first);
        village.more_contacts = vec![LIAR, 2, 3];
        match is_given_later {
            true => village.renew_roots(GUEST, GUEST),
            false => village.start(GUEST, GUEST),
        }
        village.run(10.0);
        village.cut.retain(|&(from, to)| from != GUEST && to != GUEST);
        assert_finds_the_true_history(&mut village, GUEST);
    }
}

/// The ticket's issuer leaves, and the founder goes on from its second time alone.
fn mislead_after_the_ticket(lasting_contacts: &[usize]) {
    let mut village = Village::of(2);
    issue_ticket(&mut village, GUEST, 5);
    village.with(GUEST, |peer, now| peer.leave(now));
    village.run(10.0);
    let old = village.houses[LIAR].disk.clone();
    HONEST.iter().for_each(|_| _ = village.add(LIAR));
    village.settle();
    village.lasting_contacts = lasting_contacts.to_vec();
    assert!(village.accepts(HONEST[0], "true"));
    let mut village = turn_liar((village, old), |_| false);
    village.more_contacts = vec![LIAR];
    let newcomer = village.add(GUEST);
    village.isolate(&HONEST);
    village.run(30.0);
    assert_eq!(village.story(newcomer), [""; 0], "it believed what nobody had confirmed");
}

#[test]
fn a_mark_does_not_end_the_wait_for_lasting_contacts_that_the_owner_has_listed() {
    mislead_after_the_ticket(&HONEST);
}

/// Nothing tells this from a world in which all others have left for good.
#[test]
#[should_panic(expected = "made up")]
fn known_issue_a_seat_that_was_alone_since_the_ticket_misleads_while_nobody_else_answers() {
    mislead_after_the_ticket(&[]);
}

#[test]
fn a_ticket_works_with_one_contact_left_although_logs_have_a_hole_before_its_mark() {
    let mut village = Village::of(3);
    run_to(&mut village, 2, 2 * STRETCH + 200);
    let hole = Round(STRETCH + 1)..Round(2 * STRETCH + 1);
    village.houses.iter_mut().for_each(|house| house.holes.push(hole.clone()));
    issue_ticket(&mut village, 1, 3);
    for index in 0..2 {
        village.with(index, |peer, now| peer.leave(now));
        village.run(10.0);
    }
    village.more_contacts = vec![0, 2];
    let newcomer = village.add(1);
    assert_gets_on(&mut village, newcomer, 2, 60.0);
}
