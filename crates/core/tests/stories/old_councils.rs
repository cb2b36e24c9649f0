//! A founder that turns liar, and seals the rounds of its time alone a second time.

use std::time::Duration;

use murmuration_core::wire::{Frame, Message, Object};
use murmuration_core::{Cause, Gap, Phase, Record, Round};

use crate::village::Village;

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
    let (mut village, old) = grown_world(&HONEST);
    village.isolate(&[LIAR]);
    village.swap_disk(LIAR, old);
    village.start(LIAR, LIAR);
    village.with(LIAR, |peer, _| peer.assume_first_run());
    village.run(850.0);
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
#[should_panic(expected = "a made-up history")]
fn known_issue_a_lying_founder_misleads_a_returning_guest_whose_lasting_contacts_are_silent() {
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
