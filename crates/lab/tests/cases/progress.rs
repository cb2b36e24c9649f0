//! Worlds in which every running peer must get its events in.

use murmuration_lab::fuzz::{Outcome, old_disks, scenario, trial};
use murmuration_lab::run::simulate;
use murmuration_lab::scenario::{Scenario, Scope};
use murmuration_lab::sim::{Options, Trace};
use rayon::prelude::*;

use super::file;
use crate::seeds::each_seed;

fn assert_passes(name: &str) {
    let failures = |seed| {
        let run = simulate(&file(name, seed), &Options { threads: 1, ..Options::default() });
        run.unwrap().report(&Scope::default()).failures
    };
    let failures: Vec<_> = (1..=4).into_par_iter().flat_map(failures).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

fn assert_recover(scenarios: Vec<Scenario>) {
    let outcome = |it: &Scenario| (it.seed, trial(it, &Trace::default()));
    let failed: Vec<_> =
        scenarios.par_iter().map(outcome).filter(|it| it.1 != Outcome::Recovered).collect();
    // This message names no outcome, so that no known issue can hide a breach.
    let broken = failed.iter().filter(|it| matches!(it.1, Outcome::Failed(..)));
    let broken = Vec::from_iter(broken.inspect(|it| println!("{it:?}")).map(|it| it.0));
    assert!(broken.is_empty(), "a promise was broken on seeds {broken:?}");
    assert!(failed.is_empty(), "{} of {}: {failed:?}", failed.len(), scenarios.len());
}

#[test]
fn a_publisher_that_offers_more_than_its_limit_gets_its_limit() {
    assert_passes("void-for-ever");
}

#[test]
fn a_player_far_from_all_the_others_can_publish() {
    assert_passes("far-player");
}

/// Any change to the core may move this to another seed. `sync::tests` pins the cause.
#[test]
fn a_peer_gets_its_next_round_from_a_log_with_a_hole() {
    assert_recover(vec![scenario(4_610_415)]);
}

#[test]
fn a_slow_relay_does_not_stop_twelve_friends() {
    assert_recover((0..6).map(|seed| file("slow-relay", seed)).collect());
}

#[test]
fn far_friends_can_publish_in_a_world_with_one_relay() {
    assert_recover((0..8).map(|seed| file("far-friends-one-relay", seed)).collect());
}

#[test]
fn three_dozen_far_friends_can_play_with_one_relay() {
    let world = |seed| Scenario { peers: 36, ..file("far-friends-one-relay", seed) };
    assert_recover((0..6).map(world).collect());
}

#[test]
fn two_lasting_contacts_that_were_away_together_come_back() {
    assert_recover([0, 3, 6].map(|seed| file("two-lasting-contacts-behind", seed)).into());
}

/// The retention is shorter than the two terms in which a seat that has skipped is blank.
#[test]
fn five_seats_go_on_when_two_have_skipped_and_one_has_lost_its_log() {
    assert_recover([0, 3, 6, 9, 12].map(|seed| file("two-skip-one-wiped", seed)).into());
}

#[test]
fn nor_does_a_slow_relay_stop_sixteen() {
    each_seed(0..6, |seed| {
        assert_recover(vec![Scenario { peers: 16, ..file("slow-relay", seed) }]);
    });
}

/// It takes luck, so the search goes on past the first six seeds, of which two at most may be stuck.
#[test]
#[should_panic(expected = "twenty friends are stuck")]
fn known_issue_twenty_friends_with_one_slow_relay_cannot_all_publish() {
    let is_stuck = |&seed: &u64| {
        let outcome = trial(&Scenario { peers: 20, ..file("slow-relay", seed) }, &Trace::default());
        assert!(matches!(outcome, Outcome::Recovered | Outcome::Stuck(_)), "{seed}: {outcome:?}");
        outcome != Outcome::Recovered
    };
    let stuck = (0..6).into_par_iter().filter(is_stuck).count();
    assert!(stuck <= 2, "it has become worse: {stuck} of six");
    let has_none = stuck == 0 && (6..100).into_par_iter().find_any(is_stuck).is_none();
    assert!(has_none, "twenty friends are stuck");
}

/// Each publishes five events in two seconds, which is more than the relay's line can hand to all the others.
#[test]
#[should_panic(expected = "Stuck")]
fn known_issue_thirty_friends_with_one_slow_relay_cannot_all_publish() {
    assert_recover(vec![Scenario { peers: 30, ..file("slow-relay", 0) }]);
}

#[test]
fn a_seat_whose_line_cannot_carry_its_votes_comes_to_publish_steadily() {
    each_seed(1..12, |seed| assert_recover(vec![file("weak-seat", seed)]));
}

#[test]
fn a_seat_on_the_slowest_line_publishes_among_42_with_short_rounds() {
    let mut world = Scenario { peers: 42, seconds: 12.0, ..file("weak-seat", 1) };
    let [fibre, weak] = &mut world.network.links[..] else { unreachable!() };
    (fibre.share, weak.share, weak.up_mbit_s) = (0.976, 0.024, 1.0);
    let run = simulate(&world, &Options { threads: 1, ..Options::default() }).unwrap();
    // It takes the first seconds of the load to find out how slow its line is.
    let scope = Scope { group: Some("weak".into()), from_s: Some(4.0), ..Scope::default() };
    let figures = run.report(&scope).figures;
    assert!(figures.accepted_share == 1.0 && figures.hung_calls == 0, "{figures:?}");
}

/// Each newcomer's contacts are behind NAT, and had no relay when it was given them.
#[test]
fn a_newcomer_joins_through_contacts_that_had_no_relay() {
    assert_recover([5_931_766, 5_931_087].map(scenario).into());
}

/// Five newcomers are restarted, each with contacts of which at most the founder has joined.
#[test]
fn newcomers_join_whose_contacts_lead_only_to_the_founder() {
    assert_recover(vec![scenario(5_771_382)]);
}

/// Its only other contact is behind NAT, and has no relay yet.
#[test]
fn a_newcomer_joins_that_starts_as_one_of_its_contacts_stops() {
    assert_recover(vec![scenario(5_771_500)]);
}

/// Any change to the core may take their causes away, which journal 2750 gives.
#[test]
fn other_worlds_that_were_once_stuck_recover() {
    assert_recover([5_771_537, 4_771_668].map(scenario).into());
}

/// Its seats admit only a trickle (journal 748), so some never have five calls in a row accepted. Journal 6860 has this
/// seed and the next two, which any change to the core may move.
#[test]
#[should_panic(expected = "published: 63 live at")]
fn known_issue_a_world_whose_votes_leave_only_a_trickle_keeps_refusing_calls() {
    assert_recover(vec![scenario(5_771_644)]);
}

/// The founder runs and has links to all seven, but none of them names it.
#[test]
#[should_panic(expected = "1 published: 7 holding at")]
fn known_issue_newcomers_that_were_restarted_with_only_each_other_as_contacts_never_join() {
    assert_recover(vec![scenario(630_905)]);
}

/// Of its four contacts, two are down and one is leaving.
#[test]
#[should_panic(expected = "33 published: 1 joining at rounds 0..=0")]
fn known_issue_a_newcomer_to_a_world_in_homes_reaches_none_of_its_contacts() {
    assert_recover(vec![scenario(5_630_801)]);
}

/// In the first, ten newcomers wait. In the others, one of two seats has lost its log, and names only newcomers.
#[test]
#[should_panic(expected = "Stuck")]
fn known_issue_peers_join_whose_contacts_are_mostly_each_other() {
    let mut worlds = [1_380_097, 1_420_613, 1_420_835].map(old_disks);
    worlds[1..].iter_mut().for_each(|it| it.churn.stale_contacts = 2);
    assert_recover(worlds.into());
}

/// Two of four seats leave as four newcomers arrive. Those are restarted with only liars for contacts.
#[test]
#[should_panic(expected = "a newcomer has stopped")]
fn known_issue_a_newcomer_whose_contacts_all_lie_stops_as_diverged() {
    match trial(&scenario(2_782_017), &Trace::default()) {
        Outcome::Failed(kinds, why) if kinds.len() == 1 && why.contains("diverged") => {
            panic!("a newcomer has stopped")
        }
        outcome => assert!(!matches!(outcome, Outcome::Failed(..)), "{outcome:?}"),
    }
}
