//! Seats that come back with old or empty disks. The world may hold, but must give no wrong answer.

use murmuration_core::LedgerVersion;
use murmuration_lab::fuzz::{Excuse, Outcome, old_disks, scenario, trial};
use murmuration_lab::scenario::Scenario;
use murmuration_lab::schedule::{Action, Disk, SECOND, Schedule, Step};
use murmuration_lab::sim::Trace;
use rayon::prelude::*;

use super::file;

/// The world may hold. Seeds are taken whose disks go back to before what the other peers have.
fn assert_no_wrong_answer(name: &str) {
    let is_recent = |it: &Step| matches!(it.action, Action::Start { disk: Disk::RolledBack { by }, .. } if by <= 15 * SECOND);
    let all = (0..).map(|seed| file(name, seed));
    let scenarios = all.filter(|it| !Schedule::new(it).steps.iter().any(is_recent)).take(12);
    let outcome = |it: Scenario| (it.seed, trial(&it, &Trace::default()));
    let is_right =
        |it: &Outcome| matches!(it, Outcome::Recovered | Outcome::Excused(Excuse::NoQuorum));
    let wrong: Vec<_> = scenarios.par_bridge().map(outcome).filter(|it| !is_right(&it.1)).collect();
    assert!(wrong.is_empty(), "{} of 12: {wrong:?}", wrong.len());
}

#[test]
fn a_seat_that_sees_votes_which_its_log_lacks_does_not_go_on_alone() {
    assert_no_wrong_answer("old-disk-shown-up");
}

#[test]
fn a_seat_that_sees_votes_which_its_log_lacks_does_not_go_on_with_an_empty_disk() {
    assert_no_wrong_answer("old-and-empty");
}

#[test]
fn two_old_disks_wait_for_the_seat_that_has_everything() {
    assert_no_wrong_answer("two-old-disks");
}

/// Any change to the core may move this to another seed.
#[test]
fn a_call_that_was_delivered_is_not_refused_after_two_disks_go_back() {
    assert_recovers_or_holds(&Scenario {
        ledger_version: Some(LedgerVersion::V3),
        ..scenario(729_076)
    });
}

/// With the lots of version 4 the three seal a delivered round again. A refusal of its call would have no excuse.
#[test]
#[should_panic(expected = "Excused(Amnesia)")]
fn known_issue_an_event_is_lost_after_both_disks_that_had_it_go_back() {
    assert_recovers_or_holds(&scenario(729_076));
}

fn assert_recovers_or_holds(scenario: &Scenario) {
    let outcome = trial(scenario, &Trace::default());
    assert!(
        matches!(outcome, Outcome::Recovered | Outcome::Excused(Excuse::NoQuorum)),
        "{outcome:?}"
    );
}

/// Four of ten seats find their disks old. A fifth was emptied, and goes back to before it had found its fence.
#[test]
fn a_disk_that_goes_back_to_when_it_was_blank_is_not_counted_as_a_log() {
    let outcome = trial(&old_disks(9_106_026), &Trace::default());
    assert!(
        matches!(outcome, Outcome::Recovered | Outcome::Excused(Excuse::NoQuorum)),
        "{outcome:?}"
    );
}
