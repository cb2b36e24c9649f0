//! The scenario files that ship with the project.

use std::path::Path;
use std::process::Command;

use murmuration_lab::scenario::{Fault, Scenario, Scope};
use murmuration_lab::schedule::{SECOND, Schedule};

fn shipped() -> Vec<Scenario> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: &Path| {
        let scenario = Scenario::parse(&std::fs::read_to_string(path).unwrap())
            .unwrap_or_else(|error| panic!("{}: {error}", path.display()));
        assert_eq!(path.file_stem().unwrap(), scenario.name.as_str());
        scenario
    };
    paths.filter(|path| path.is_file()).map(|path| read(&path)).collect()
}

#[test]
fn the_defaults_are_the_reference_workload() {
    let skyreach = shipped().into_iter().find(|scenario| scenario.name == "skyreach").unwrap();
    let defaults = Scenario::default();
    assert_eq!(Scenario { seconds: defaults.seconds, pass: Vec::new(), ..skyreach }, defaults);
}

/// A scenario whose faults excused everyone would pass whatever the peers did.
#[test]
fn every_scenario_holds_most_peers_to_account_and_demands_progress() {
    for (scenario, peers) in shipped().iter().flat_map(|s| [(s, 100), (s, 1000)]) {
        let schedule = Schedule::new(&Scenario { peers, ..scenario.clone() });
        let lives = schedule.lives();
        let healthy_at = |at| lives.iter().filter(|life| life.healthy_through(at..at)).count();
        let seconds = || schedule.load.clone().step_by(SECOND as usize);
        let judged = seconds().filter(|&at| healthy_at(at) > 0).count();
        assert!(judged * 2 > seconds().count(), "{} at {peers}", scenario.name);
        assert!(healthy_at(schedule.end) * 2 > peers as usize, "{} at {peers}", scenario.name);
    }
}

#[test]
fn the_survivors_of_a_quarter_lost_are_not_excused() {
    for scenario in shipped().iter().filter(|s| ["partitions", "mass-crash"].contains(&&*s.name)) {
        for (peers, seed) in [100, 1000].into_iter().flat_map(|n| (1..=10).map(move |k| (n, k))) {
            let schedule = Schedule::new(&Scenario { peers, seed, ..scenario.clone() });
            let start = schedule.marks[0].span.start;
            let lives = schedule.lives();
            let judged =
                lives.iter().filter(|life| life.healthy_through(start..start + 11 * SECOND));
            assert!(judged.count() * 3 > peers as usize * 2, "{} {peers} {seed}", scenario.name);
        }
    }
}

#[test]
fn the_documented_example_and_faults_are_valid() {
    let guide = include_str!("../../../docs/lab.md");
    let example = guide.split("```toml").nth(1).unwrap().split("```").next().unwrap();
    Schedule::new(&Scenario::parse(example).unwrap());
    let rows = guide.lines().filter_map(|line| line.strip_prefix("| `do"));
    for row in rows.filter(|row| row.starts_with(['.', ' '])) {
        let action = row.split('`').next().unwrap();
        let text = format!("peers = 9\n[[fault]]\nname = 'x'\nat_s = 1\non.random = 2\ndo{action}");
        Schedule::new(&Scenario::parse(&text).unwrap()).lives();
    }
}

#[test]
fn a_shorter_run_keeps_its_faults_apart_and_leaves_time_to_judge_the_recovery() {
    let end_s = |fault: &Fault| fault.at_s + fault.span_s().unwrap_or(0.0);
    for long in shipped() {
        let mut short = long.clone();
        short.resize((long.seconds / 3.0).max(25.0));
        let faults = || long.faults.iter().zip(&short.faults);
        for ((a, short_a), (b, short_b)) in faults().flat_map(|a| faults().map(move |b| (a, b))) {
            let apart = end_s(short_a) <= short_b.at_s + 1e-9;
            assert!(apart || end_s(a) > b.at_s, "{}: {} and {}", long.name, a.name, b.name);
        }
        for Scope { after, wait_s, .. } in short.pass.iter().map(|pass| &pass.scope) {
            let faults = short.faults.iter().filter(|fault| Some(&fault.name) == after.as_ref());
            let from_s = faults.map(end_s).fold(0.0, f64::max) + wait_s.unwrap_or(0.0);
            assert!(from_s < short.seconds, "{}", long.name);
        }
    }
}

#[test]
fn a_fault_with_room_keeps_its_duration_in_a_shorter_run() {
    let mut flood = shipped().into_iter().find(|scenario| scenario.name == "flood").unwrap();
    flood.resize(24.0);
    assert_eq!((flood.faults[0].at_s, flood.faults[0].for_s), (9.0, Some(10.0)));
}

#[test]
fn the_suite_fails_on_any_failure_that_is_not_listed_and_on_a_listed_one_that_passes() {
    let folder = tempfile::tempdir().unwrap();
    let head = "peers = 300\nseconds = 2\nload.rate = 20\nchurn.per_minute = 0\n[[pass]]\n";
    for (name, limits) in [("good", "misses = 0"), ("bad", "calls = 1, owed_pairs = 1")] {
        let text = format!("name = '{name}'\n{head}at_most = {{ {limits} }}");
        std::fs::write(folder.path().join(format!("{name}.toml")), text).unwrap();
    }
    let suite = |known: &str| {
        std::fs::write(folder.path().join("known"), known).unwrap();
        let output = Command::new(env!("CARGO_BIN_EXE_murmuration-lab"))
            .args(["suite", ".", "--max-peers=4", "--seed=5", "--threads=2", "--expect=known"])
            .current_dir(&folder)
            .output()
            .unwrap();
        (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
    };
    let (code, table) = suite("");
    let command = "sim ./bad.toml --peers 4 --rate 20 --seconds 2 --seed 5";
    assert!(code == 1 && table.contains(command), "{table}");
    assert_eq!(suite("bad calls owed_pairs # a comment").0, 0);
    assert_eq!(suite("bad calls").0, 1);
    assert_eq!(suite("bad calls owed_pairs\ngood misses").0, 1);
    assert_eq!(suite("bad calls owed_pairs misses").0, 1);
    assert_ne!(suite("bad calls owed_pairs\ngone misses").0, 0);
}

#[test]
fn the_suite_can_run_each_scenario_with_lasting_contacts_too() {
    let folder = tempfile::tempdir().unwrap();
    let text = "name = 'bad'\npeers = 4\nseconds = 2\nload.rate = 20\n[[pass]]\nat_most.calls = 1";
    std::fs::write(folder.path().join("bad.toml"), text).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_murmuration-lab"))
        .args(["suite", ".", "--seed=5", "--threads=2", "--also-lasting-contacts=3"])
        .current_dir(&folder)
        .output()
        .unwrap();
    let table = String::from_utf8(output.stdout).unwrap();
    assert!(table.contains("--seed 5 --lasting-contacts 3") && table.contains("2 of 2"), "{table}");
}
