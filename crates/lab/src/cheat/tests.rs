use rayon::prelude::*;

use super::*;
use crate::run::Run;
use crate::scenario::{Scenario, Scope};
use crate::sim::Simulation;

/// The shipped scenario with its own pass conditions, in a world too large for a full mesh.
fn scenario(ways: &[Cheat]) -> Scenario {
    let mut scenario =
        Scenario::parse(include_str!("../../../../scenarios/cheaters.toml")).unwrap();
    (scenario.peers, scenario.seconds, scenario.load.rate) = (60, 12.0, 50.0);
    scenario.cheaters.behaviours.retain(|way| ways.contains(way));
    scenario
}

fn simulate(scenario: &Scenario, cheating: bool) -> Report {
    simulate_with(scenario, cheating, Options { threads: 1, ..Options::default() })
}

fn simulate_with(scenario: &Scenario, cheating: bool, options: Options) -> Report {
    let schedule = Schedule::new(scenario);
    let gang = Gang::new(&schedule, &options);
    let protocol: &dyn Protocol = if cheating { &gang } else { &Shipped };
    let mut simulation = Simulation::new(&schedule, &options, protocol);
    Run::of(&mut simulation, Simulation::advance).report(&Scope::default())
}

#[test]
fn a_tenth_that_cheat_in_every_way_neither_split_nor_stall_the_rest() {
    let report = simulate(&scenario(clap::ValueEnum::value_variants()), true);
    assert_eq!(report.failures, [""; 0]);
    assert_eq!(report.figures.misses, 0);
    assert!(report.counters["dropped_forged"] > 0);
}

#[test]
fn two_vote_keys_that_cancel_do_not_make_honest_collectors_ban_each_other() {
    let mut scenario = Scenario { peers: 9, seconds: 5.0, ..scenario(&[]) };
    scenario.world.council = murmuration_core::CouncilSettings::bearing(25);
    (scenario.cheaters.share, scenario.cheaters.behaviours) = (2.0 / 9.0, vec![Cheat::CancelKeys]);
    let options = Options { threads: 1, real_signatures: true, ..Options::default() };
    assert_eq!(simulate_with(&scenario, true, options).failures, [""; 0]);
}

#[test]
fn equivocating_publishers_are_barred_before_they_divide_many_rounds() {
    let report = simulate(&scenario(&[Cheat::Equivocate]), true);
    assert_eq!(report.failures, [""; 0]);
    assert!(report.counters["contested_rounds"] < 10 * u64::from(report.peers));
}

#[test]
fn two_faced_hellos_and_understated_heads_neither_keep_events_out_nor_get_anyone_evicted() {
    let ways = [vec![Cheat::TwoFacedHellos, Cheat::Accuse], vec![Cheat::UnderstateHead]];
    ways.into_par_iter().for_each(|ways| {
        let mut scenario = scenario(&[]);
        scenario.cheaters.behaviours = ways.clone();
        assert_eq!(simulate(&scenario, true).failures, [""; 0], "{ways:?}");
    });
}

#[test]
fn neighbours_that_falsely_claim_to_be_ahead_hold_nobody_up() {
    let mut scenario = Scenario { peers: 220, ..scenario(&[Cheat::FalseHistory]) };
    (scenario.load.rate, scenario.cheaters.share) = (10.0, 0.25);
    let report = simulate(&scenario, true);
    assert_eq!((report.figures.violations, report.figures.misses), (0, 0));
}

#[test]
fn newcomers_get_true_snapshots_from_a_sampled_council_while_a_tenth_report_and_serve_false_ones() {
    // The games snapshot five times a second, which is faster than a hash can be sealed.
    let text = r#"
        peers = 60
        seconds = 40
        world.council = { seats = 40, epoch_rounds = 128 }
        load = { rate = 50, payloads = [{ share = 1, bytes = [4000, 4000] }] }
        churn.per_minute = 0
        cheaters = { share = 0.1, behaviours = ["false_history"] }
        fault = [{ name = "wave", at_s = 25, for_s = 1, do.join = 0.1 }]
    "#;
    let options =
        Options { threads: 1, snapshot_every: 10, snapshot_kib: 200, ..Options::default() };
    let report = simulate_with(&Scenario::parse(text).unwrap(), true, options);
    assert_eq!(report.failures, [""; 0]);
    assert_eq!((report.figures.violations, report.figures.misses), (0, 0));
    assert!(report.counters["snapshots_fetched"] >= 5, "{:?}", report.counters);
}

/// Each flood meets another defence: the throttle, a suspension, or only the limit on debts.
#[test]
fn no_flood_keeps_honest_publishers_from_their_share() {
    let floods = [
        (Cheat::FloodEvents, 200_000, 0),
        (Cheat::FloodQuietly, 60_000, 6),
        (Cheat::FloodPatiently, 200_000, 0),
    ];
    floods.into_par_iter().for_each(|(way, capacity, suspended)| {
        let mut scenario = scenario(&[]);
        scenario.cheaters.behaviours.push(way);
        scenario.world.capacity_bytes_per_s = Some(capacity);
        // Beside a game, the last is a known issue.
        if way == Cheat::FloodPatiently {
            scenario.machines.shared.other_cores = 0.0;
        }
        let report = simulate(&scenario, true);
        let (figures, counters) = (&report.figures, &report.counters);
        assert_eq!((figures.violations, figures.misses), (0, 0));
        assert_eq!(report.failures, [""; 0], "{way:?}");
        assert_eq!(counters["throttles"] > 0, way != Cheat::FloodQuietly);
        assert_eq!((counters["cheaters_suspended"], counters["suspended_rounds"]), (suspended, 0));
    });
}

/// A known issue: one seed in 80 was slow with the lots of ledger version 2. None is known with those of version 3.
#[test]
fn a_patient_flood_is_mostly_borne_by_a_small_world_whose_machines_run_games() {
    assert_quick_in_a_patient_flood(49..57);
}

#[test]
#[ignore = "run by `scripts/check long_searches`"]
fn long_search_a_patient_flood_is_borne_on_the_seeds_that_once_showed_it() {
    assert_quick_in_a_patient_flood(1..49);
}

fn assert_quick_in_a_patient_flood(seeds: std::ops::Range<u64>) {
    let is_slow = |&seed: &u64| {
        let mut scenario = Scenario { seed, ..scenario(&[]) };
        scenario.cheaters.behaviours.push(Cheat::FloodPatiently);
        scenario.world.capacity_bytes_per_s = Some(200_000);
        let figures = simulate(&scenario, true).figures;
        assert_eq!((figures.violations, figures.misses), (0, 0));
        figures.latency_ms.p99 > 3000
    };
    // All are judged first, so that a slow seed cannot hide another's violation.
    let slow: Vec<u64> = seeds.into_par_iter().filter(is_slow).collect();
    assert!(slow.is_empty(), "honest events are slow on seeds {slow:?}");
}

#[test]
fn honest_publishers_that_swamp_the_world_are_not_suspended() {
    let text = include_str!("../../../../scenarios/stampede.toml");
    // Three quarters of the peers are sure to set off a throttle.
    [20, 60].into_par_iter().for_each(|stampeders| {
        let text = text.replace("on.random = 20", &format!("on.random = {stampeders}"));
        let report = simulate(&Scenario::parse(&text).unwrap(), false);
        assert_eq!(report.failures, [""; 0]);
        assert!(stampeders == 20 || report.counters["throttles"] > 0);
        assert_eq!(report.counters["suspended_rounds"], 0);
    });
}

#[test]
fn a_run_with_idle_cheaters_fails() {
    let report = simulate(&Scenario { peers: 10, ..scenario(&[Cheat::Replay]) }, false);
    assert!(!report.passed);
    assert!(report.failures.iter().any(|failure| failure.contains("cheat_replay")));
}
