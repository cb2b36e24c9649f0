//! Newcomers whose world file names the founding.

use murmuration_core::{Cause, CheckpointId, Phase, Record};

use crate::old_tickets::withhold_handovers;
use crate::steps::{BOB, HOST, assert_gets_on, lost_gaps, pass_checkpoint, status};
use crate::village::{Village, identity};

const CAT: usize = 2;

fn read_world_file(village: &mut Village, index: usize) {
    let founding = village.houses[HOST].disk[0].founding().unwrap();
    village.with(index, |peer, _| peer.expect_founding(founding, Some(identity(HOST).id())));
}

fn join(village: &mut Village, via: usize) -> usize {
    let newcomer = village.add(via);
    read_world_file(village, newcomer);
    newcomer
}

/// The liar's log of a world that it has made up with keys of its own. It says that it began with `first`,
/// and starts at a later checkpoint, as an honest log may.
fn made_up_log(liar: usize, first: CheckpointId) -> Vec<Record> {
    let mut forged = Village::with_settings(2, |it| it.counterfeit = true);
    let own = status(&mut forged, BOB).checkpoint.unwrap();
    pass_checkpoint(&mut forged, BOB);
    for index in [HOST, BOB] {
        let mut bytes = Vec::new();
        let disk = &forged.houses[index].disk;
        disk.iter().rfind(|it| matches!(it, Record::Checkpoint(_))).unwrap().encode(&mut bytes);
        let place = bytes.windows(32).position(|it| it == own.hash).unwrap();
        bytes[place..][..32].copy_from_slice(&first.hash);
        forged.swap_disk(index, vec![Record::decode(&bytes).unwrap()]);
    }
    [HOST, BOB].into_iter().for_each(|index| forged.start(index, HOST));
    forged.settle();
    assert!(forged.accepts(liar, "all islands are mine"));
    forged.houses[liar].disk.clone()
}

#[test]
fn a_lone_contact_cannot_pass_off_a_made_up_history_under_the_true_foundings_name() {
    for serves_the_founding in [false, true] {
        let mut village = Village::of(4);
        assert!(village.accepts(HOST, "true"));
        let mut log = made_up_log(BOB, status(&mut village, HOST).checkpoint.unwrap());
        let founding = village.houses[HOST].disk[0].clone();
        assert_eq!(log[0].founding(), founding.founding());
        log.splice(..0, serves_the_founding.then_some(founding));
        village.swap_disk(BOB, log);
        village.start(BOB, BOB);
        let newcomer = join(&mut village, BOB);
        village.cut.extend([HOST, CAT, 3].map(|from| (from, newcomer)));
        village.run(100.0);
        assert_eq!((village.story(newcomer), lost_gaps(&village, newcomer)), (vec![], vec![]));
        assert_ne!(village.phase(newcomer), Phase::Live);

        village.cut.clear();
        village.renew_roots(newcomer, CAT);
        assert_gets_on(&mut village, newcomer, HOST, 30.0);
        assert_eq!(village.story(newcomer), ["true"]);
    }
}

/// What a newcomer delivers that reaches only the liar, while the true world runs.
fn story_from(liar: usize, file_names_the_founding: bool) -> Vec<String> {
    let mut village = Village::of(4);
    assert!(village.accepts(CAT, "true"));
    let founding = village.houses[CAT].disk[0].founding().unwrap();
    let log = made_up_log(liar, status(&mut village, CAT).checkpoint.unwrap());
    village.swap_disk(liar, log);
    village.start(liar, liar);
    let newcomer = village.add(liar);
    if file_names_the_founding {
        village.with(newcomer, |peer, _| peer.expect_founding(founding, Some(identity(HOST).id())));
    } else {
        village.with(newcomer, |peer, _| peer.doubt_lone_contact());
    }
    village.cut.extend((0..4).filter(|&it| it != liar).map(|from| (from, newcomer)));
    village.run(20.0);
    village.story(newcomer)
}

#[test]
#[should_panic(expected = "it delivers a made-up history")]
fn known_issue_a_founder_that_is_a_newcomers_only_contact_can_give_it_a_made_up_history() {
    assert!(story_from(BOB, true).is_empty(), "a contact that is not the founder misled it");
    assert!(story_from(HOST, true).is_empty(), "it delivers a made-up history");
}

#[test]
fn no_lone_contact_can_mislead_a_newcomer_whose_file_is_from_before_the_founding() {
    assert!(story_from(BOB, false).is_empty(), "it delivers a made-up history");
}

#[test]
fn a_short_history_needs_neither_the_founder_nor_a_wait() {
    let mut village = Village::of(4);
    assert!(village.accepts(BOB, "true"));
    village.cut_power(HOST);
    let newcomer = join(&mut village, BOB);
    village.run(2.0);
    assert_eq!(village.story(newcomer), ["true"]);
}

/// A world of four with so many events that newcomers are advised to skip.
fn with_a_long_history() -> Village {
    let mut village = Village::of(4);
    (0..5).for_each(|_| _ = pass_checkpoint(&mut village, BOB));
    village
}

#[test]
fn a_newcomer_skips_on_the_word_of_its_lone_contact_and_the_founder() {
    let mut village = with_a_long_history();
    for via in [HOST, BOB] {
        let newcomer = join(&mut village, via);
        // Bob must carry the question.
        village.cut.extend((via == BOB).then_some((HOST, newcomer)));
        village.run(3.0);
        assert_eq!(lost_gaps(&village, newcomer).len(), 1);
        village.cut.clear();
        village.settle();
    }
}

#[test]
fn with_neither_the_founder_nor_handovers_a_newcomer_replays_from_the_founding() {
    let mut village = with_a_long_history();
    withhold_handovers(&mut village);
    village.cut_power(HOST);
    let newcomer = join(&mut village, BOB);
    assert_gets_on(&mut village, newcomer, BOB, 40.0);
    assert_eq!(village.houses[newcomer].events, village.houses[BOB].events);
}

#[test]
fn without_the_founder_a_member_that_lost_its_log_starts_where_handovers_lead_or_else_at_the_founding()
 {
    for is_served in [true, false] {
        let mut village = Village::of(5);
        let noted = (0..5).map(|_| pass_checkpoint(&mut village, BOB)).last().unwrap();
        if is_served {
            village.houses.iter_mut().for_each(|house| house.retains_from = noted.round + 1);
        } else {
            withhold_handovers(&mut village);
        }
        village.cut_power(HOST);
        village.swap_disk(CAT, Vec::new());
        village.start(CAT, BOB);
        read_world_file(&mut village, CAT);
        village.with(CAT, |peer, _| peer.recall_checkpoint(noted));
        assert_gets_on(&mut village, CAT, BOB, 40.0);
        assert_eq!(lost_gaps(&village, CAT).len(), usize::from(is_served));
    }
}

#[test]
fn a_newcomer_with_one_contact_joins_past_retention_while_the_founder_is_away() {
    assert!(!needs_a_second_contact(|_| {}));
}

#[test]
fn with_no_handovers_it_asks_for_a_second_contact() {
    assert!(needs_a_second_contact(withhold_handovers));
}

fn needs_a_second_contact(prepare: fn(&mut Village)) -> bool {
    let mut village = Village::of(4);
    village.outlive_retention(BOB);
    village.cut_power(HOST);
    prepare(&mut village);
    let newcomer = join(&mut village, BOB);
    village.run(10.0);
    let waits = (0..20).all(|_| {
        village.run(0.3);
        status(&mut village, newcomer).cause == Cause::LoneContact
    });
    village.more_contacts = vec![CAT];
    village.renew_roots(newcomer, BOB);
    assert_gets_on(&mut village, newcomer, BOB, 15.0);
    waits
}

/// A replay from the founding proves only that the founder's key led there.
#[test]
fn a_founder_cannot_lead_a_newcomer_into_a_second_history_while_the_lasting_contacts_are_silent() {
    let mut village = Village::of(1);
    let alone = village.houses[HOST].disk.clone();
    (0..3).for_each(|_| _ = village.add(HOST));
    village.settle();
    assert!(village.accepts(BOB, "true"));
    let mut village = village.listing(&[1, 2, 3]);
    (1..=3).for_each(|index| village.cut_power(index));
    village.swap_disk(HOST, alone);
    village.run(2.0);
    village.start(HOST, HOST);
    village.run(10.0);
    assert!(village.accepts(HOST, "all islands are mine"));
    let newcomer = join(&mut village, HOST);
    village.run(60.0);
    assert!(village.story(newcomer).is_empty());
    assert_eq!(status(&mut village, newcomer).cause, Cause::LastingContactsSilent);
}

#[test]
fn the_watermark_shows_a_log_from_before_its_founders_first_vote_to_be_old() {
    let mut village = Village::of(1);
    assert!(village.accepts(0, "accepted"));
    village.kill(0);
    village.houses[0].disk.truncate(1);
    village.start(0, 0);
    assert!(village.with(0, |peer, now| peer.status(now).is_copy), "it passes for the latest");
}
