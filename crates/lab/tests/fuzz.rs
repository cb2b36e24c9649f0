//! Random scenarios on the shipped core. To look into one: `murmuration-lab fuzz --seed K --trace`.

mod cases;
mod known;
mod seeds;

use std::sync::LazyLock;

use murmuration_lab::fuzz::{
    Excuse, FIRST_AMBUSH, FIRST_HOME, FIRST_HOSTILE, FIRST_RECOVERY, Lateness, Outcome, scenario,
    timed_trial, trial,
};
use murmuration_lab::scenario::Scenario;
use murmuration_lab::sim::Trace;
use rayon::prelude::*;

/// Seeds that once split: a fence was set from the clocks of neighbours that were themselves behind.
const SPLITS: [u64; 2] = [1519, 2859];

/// This seed once got stuck for want of a meeting point. Its run now ends with a lone seat that has lost
/// its log, where the world must hold, so `regressions/no-meeting-point` pins the bug in its place.
const NOW_HOLDS: u64 = 2_366_858;

/// Seeds that once got stuck. They must recover, with no excuse. They are no more than a sample: a
/// seed's run changes with the core, so these no longer show their bugs. `scenarios/regressions` does.
const ONCE_STUCK: &[u64] = &[
    9, 128, 147, 233, 297, 535, 586, 648, 850, 1021, 1106, 1287, 1797, 2102, 2230, 2551, 2700,
    4254, 4384, 4835, 5439, 2_000_063, 2_000_344, 2_000_677, 2_001_058, 2_001_437, 2_001_452,
    2_209_360, 2_216_662,
];
/// The same, with a lone seat that comes back with an old disk.
const ONCE_STUCK_ALONE: [u64; 2] = [3558, 4057];
/// The same, for want of a meeting point, which lasting contacts now are.
const ONCE_APART: [u64; 4] = [2_311_542, 2_362_646, 2_381_182, 2_399_920];

/// Returns how many of the seeds' worlds recovered.
fn try_all(seeds: impl Iterator<Item = u64> + Send) -> usize {
    try_drawn(scenario, seeds)
}

/// The same, for the worse of two tries: with lasting contacts, and with none, as in a new world's file.
fn try_listed_and_not(seeds: impl Iterator<Item = u64> + Send + Clone) -> usize {
    try_drawn(listed, seeds.clone()).min(try_all(seeds))
}

/// The same. A world that holds for want of a quorum is also tried where a grown quorum must go on.
fn try_both_quorums(seeds: impl Iterator<Item = u64> + Send + Clone) -> usize {
    try_all(seeds.clone()).min(try_listed_with_both_quorums(seeds))
}

fn try_listed_with_both_quorums(seeds: impl Iterator<Item = u64> + Send) -> usize {
    let listed = outcomes(listed, seeds);
    let held = listed.iter().filter(|it| it.1 == Outcome::Excused(Excuse::NoQuorum));
    try_drawn(bearing_one_rollback, held.map(|it| it.0));
    count_recovered(&listed)
}

fn listed(seed: u64) -> Scenario {
    Scenario { lasting_contacts: 3, ..scenario(seed) }
}

/// By default a council may wait for more than a grown quorum after reboots. With this setting it may not.
fn bearing_one_rollback(seed: u64) -> Scenario {
    let mut scenario = listed(seed);
    scenario.world.council.rollbacks = Some(1);
    scenario
}

fn try_drawn(draw: fn(u64) -> Scenario, seeds: impl Iterator<Item = u64> + Send) -> usize {
    count_recovered(&outcomes(draw, seeds))
}

/// Asserts that none has failed or got stuck. A newcomer that is left out must get in with contacts that run.
fn outcomes(
    draw: fn(u64) -> Scenario,
    seeds: impl Iterator<Item = u64> + Send,
) -> Vec<(u64, Outcome)> {
    let outcome = |seed| (seed, trial(&draw(seed), &Trace::default()));
    let outcomes: Vec<_> =
        seeds.filter(|&seed| !known::fails(seed)).par_bridge().map(outcome).collect();
    let failed = |(_, outcome): &&_| matches!(outcome, Outcome::Failed(..) | Outcome::Stuck(_));
    let failures: Vec<_> = outcomes.iter().filter(failed).collect();
    assert!(failures.is_empty(), "{failures:#?}");
    outcomes
}

fn count_recovered(outcomes: &[(u64, Outcome)]) -> usize {
    outcomes.iter().filter(|(_, outcome)| *outcome == Outcome::Recovered).count()
}

#[test]
fn small_worlds_stay_safe_through_any_faults_and_then_recover() {
    let seeds = (0..).filter(|&seed| scenario(seed).peers <= 12).take(200);
    let recovered = try_both_quorums(seeds);
    assert!(recovered >= 150, "only {recovered} recovered: the rest were excused");
}

#[test]
fn small_worlds_recover_when_newcomers_have_old_tickets() {
    let with_tickets = |seed| {
        let mut scenario = scenario(seed);
        scenario.churn.stale_contacts = 2;
        scenario
    };
    let seeds = (150..).filter(|&seed| scenario(seed).peers <= 8).take(50);
    let recovered = try_drawn(with_tickets, seeds);
    assert!(recovered >= 37, "only {recovered} recovered: the rest were excused");
}

#[test]
fn several_faults_in_one_second_do_not_split_a_vote() {
    let seeds = FIRST_AMBUSH..FIRST_AMBUSH + 150;
    let recovered = try_both_quorums(seeds);
    assert!(recovered >= 140, "only {recovered} recovered: the rest were excused");
}

#[test]
fn several_faults_in_one_second_do_not_split_or_stop_a_world_that_bears_one_rollback() {
    let recovered = try_drawn(bearing_one_rollback, FIRST_AMBUSH..FIRST_AMBUSH + 45);
    assert!(recovered >= 42, "only {recovered} recovered: the rest were excused");
}

#[test]
fn small_worlds_in_homes_stay_safe_and_recover() {
    let seeds = (FIRST_HOME..).filter(|&seed| scenario(seed).peers <= 12).take(100);
    let recovered = try_listed_with_both_quorums(seeds);
    assert!(recovered >= 80, "only {recovered} recovered: the rest were excused");
}

/// The same worlds as a new world's file has them.
#[test]
fn newcomers_to_homes_with_no_lasting_contacts_need_no_help() {
    let seeds = (FIRST_HOME..).filter(|&seed| scenario(seed).peers <= 12).take(100);
    let outcomes = outcomes(scenario, seeds);
    let is_left_out = |it: &(u64, Outcome)| matches!(it.1, Outcome::LeftOut { .. });
    assert!(!outcomes.iter().any(is_left_out), "newcomers were left out");
}

#[test]
fn a_hostile_network_and_cheaters_neither_split_a_world_nor_stop_it_for_good() {
    let recovered =
        try_both_quorums((FIRST_HOSTILE..).filter(|&seed| scenario(seed).peers <= 24).take(300));
    assert!(recovered >= 270, "only {recovered} recovered: the rest were excused");
}

/// Skyreach's own settings, in a world that forgets in seconds what a real one forgets in an hour.
#[test]
fn a_long_absence_and_an_old_list_of_contacts_work_with_and_without_lasting_contacts() {
    let text = "peers = 16\nseed = 3\nseconds = 30\ncalm_s = 0\nchurn.per_minute = 0\n\
        churn.stale_contacts = 4\nload = { rate = 100, payloads = [{ share = 1, bytes = [900, 900] }] }\n";
    let absence =
        "[[fault]]\nname = 'away'\nat_s = 1\nfor_s = 28\non.random = 1\ndo.stop.how = 'crash'";
    let arrival = "[[fault]]\nname = 'late'\nat_s = 28\ndo.join = 2";
    for fault in [absence, arrival] {
        let listed = Scenario::parse(&format!("lasting_contacts = 3\n{text}{fault}")).unwrap();
        assert_eq!(trial(&listed, &Trace::default()), Outcome::Recovered);
        let unlisted = Scenario { lasting_contacts: 0, ..listed };
        assert_eq!(trial(&unlisted, &Trace::default()), Outcome::Recovered);
    }
}

/// `scripts/plant-bugs` shows that each file with an `unfix` line there fails on these seeds without its fix.
#[test]
fn pinned_regressions_pass_on_twelve_seeds_each() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/regressions");
    let files = std::fs::read_dir(folder).unwrap();
    let files = Vec::from_iter(files.map(|entry| Scenario::load(&entry.unwrap().path()).unwrap()));
    assert!(!files.is_empty());
    for file in files {
        // A file with no pass conditions is a trial of the fuzzer's, and must recover with no excuse.
        let run = if file.pass.is_empty() { known::of_trial } else { known::of_sim };
        let run = |seed| (seed, known::listed_and_not(run, Scenario { seed, ..file.clone() }));
        let runs = (0..12).into_par_iter().map(run);
        let failures: Vec<_> = runs.filter(|(_, found)| !found.is_empty()).collect();
        // An open bug may account for a few seeds, but not for as many as fail without the fix.
        let name = format!("regressions/{}", file.name);
        let are_known = failures.iter().all(|(_, found)| known::sometimes_fails(&name, found));
        assert!(are_known && failures.len() <= 3, "{name}, by seed: {failures:?}");
    }
}

#[test]
fn however_often_the_owner_recovers_a_world_it_ends_as_one_and_tells_all_who_lost_events() {
    let seeds = (FIRST_RECOVERY..).filter(|&seed| scenario(seed).peers <= 8).take(100);
    assert_eq!(try_listed_and_not(seeds), 100);
}

#[test]
fn a_world_resumes_when_every_peer_returns_at_a_new_address() {
    let text = "peers = 13\nseconds = 5\ncalm_s = 0\nload.rate = 10\nchurn.per_minute = 0\n\
        [[fault]]\nname = 'move'\nat_s = 1\nfor_s = 1\n\
        do.stop = { how = 'power_loss', new_address = true }";
    for lasting_contacts in [0, 3] {
        let scenario = Scenario { lasting_contacts, ..Scenario::parse(text).unwrap() };
        assert_eq!(trial(&scenario, &Trace::default()), Outcome::Recovered);
    }
}

/// One of two loses its log, and the other's disk is rolled back, which is beyond the bound.
#[test]
fn a_world_that_has_forgotten_its_votes_still_keeps_one_order() {
    for scenario in [scenario(286), listed(286)] {
        let outcome = trial(&scenario, &Trace::default());
        assert!(
            matches!(outcome, Outcome::Recovered | Outcome::Excused(Excuse::Amnesia)),
            "{outcome:?}"
        );
    }
}

#[test]
fn seeds_that_found_bugs_pass() {
    try_listed_and_not(SPLITS.into_iter());
    assert_eq!(trial(&scenario(NOW_HOLDS), &Trace::default()), Outcome::Excused(Excuse::NoQuorum));
    let recovered =
        try_listed_and_not(ONCE_STUCK.iter().copied()) + try_drawn(listed, ONCE_APART.into_iter());
    assert_eq!(recovered, ONCE_STUCK.len() + ONCE_APART.len(), "some were excused");
}

#[test]
fn a_lone_seat_that_finds_its_disk_old_goes_on_only_if_the_owner_has_chosen_to_bear_that() {
    for seed in ONCE_STUCK_ALONE {
        for lasting_contacts in [0, 3] {
            let outcome = |it| trial(&Scenario { lasting_contacts, ..it }, &Trace::default());
            assert_eq!(outcome(bearing_one_rollback(seed)), Outcome::Recovered, "{seed}");
            let safe = [Outcome::Recovered, Outcome::Excused(Excuse::NoQuorum)];
            assert!(safe.contains(&outcome(scenario(seed))), "{seed}");
        }
    }
}

/// The first of these has rounds of 20 ms, and a video call on a slow line.
#[test]
#[should_panic(expected = "healthy peers waited over 40 rounds")]
fn known_issue_some_random_worlds_recover_but_miss_deadlines_on_the_way() {
    let run = |&seed: &u64| (seed, timed_trial(&scenario(seed), &Trace::default()));
    let runs: Vec<_> = [5_720_039, 893_055, 891_942, 891_724].par_iter().map(run).collect();
    for (seed, (outcome, _)) in &runs {
        assert!(!matches!(outcome, Outcome::Failed(..) | Outcome::Stuck(_)), "{seed}: {outcome:?}");
    }
    for (seed, (_, late)) in runs {
        assert_eq!(late, Lateness::default(), "{seed}: healthy peers waited over 40 rounds");
    }
}

/// 273 newcomers in homes join a lone seat within a second.
static CROWD: LazyLock<(Outcome, Lateness)> =
    LazyLock::new(|| timed_trial(&listed(5_091_021), &Trace::default()));

#[test]
fn a_world_of_274_in_homes_recovers() {
    assert_eq!(CROWD.0, Outcome::Recovered);
}

#[test]
#[should_panic(expected = "calls hang")]
fn known_issue_calls_hang_while_hundreds_of_newcomers_fetch_from_a_lone_seat() {
    assert_eq!(CROWD.1.hung_calls, 0, "calls hang");
}

#[test]
fn one_batch_draws_from_every_family_and_names_each_seed_that_it_gives_up() {
    let output = std::process::Command::new(env!("CARGO_BIN_EXE_murmuration-lab"))
        .args(["fuzz", "--every-family", "--from=7", "--seeds=8", "--give-up-s=0", "--threads=1"])
        .output()
        .unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    for first in [0, FIRST_AMBUSH, FIRST_HOSTILE, FIRST_RECOVERY, FIRST_HOME] {
        assert!(said.contains(&format!("--seed {} --trace", first + 7)), "{said}");
    }
    assert_eq!(output.status.code(), Some(1));
}
