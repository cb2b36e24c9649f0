//! The swarm on real processes. Nothing here depends on how fast the machine is.

#![cfg(target_os = "linux")]

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use murmuration_lab::history::{Entry, History};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// Every way to stop and to come back, and every fault that a peer's wrappers inject.
const ROUGH: &str = r#"
name = "rough"
peers = 7
seconds = 24
calm_s = 10
load = { rate = 10, retried = 0.1 }
churn.per_minute = 0
fault = [
  { name = "torn", at_s = 1, for_s = 1, on.random = 1, do.stop = { how = "power_loss" } },
  { name = "old", at_s = 4, for_s = 1, on.random = 1, do.stop = { how = "crash", disk = "rolled_back" } },
  { name = "new", at_s = 7, for_s = 1, on.random = 1, do.stop = { how = "leave", disk = "empty", new_address = true } },
  { name = "full", at_s = 10, for_s = 2, on.random = 1, do = "full_disk" },
  { name = "slow", at_s = 13, for_s = 2, on.random = 1, do.slow_disk_ms = 200 },
  { name = "pause", at_s = 15, for_s = 1, on.random = 1, do = "pause" },
  { name = "alone", at_s = 17, for_s = 1, on.random = 1, do = "isolate" },
  { name = "fast", at_s = 19, for_s = 1, on.random = 1, do.timer_speed = 1.5 },
  { name = "ahead", at_s = 20, on.random = 1, do.jump_clock.ahead_s = 60 },
  { name = "deaf", at_s = 21, for_s = 2, on.random = 1, do = "stop_reading" },
]
"#;

const CALM: &str = r#"
name = "calm"
peers = 4
seconds = 20
calm_s = 10
load.rate = 10
churn.per_minute = 0
"#;

/// Kills its harness if the test fails first.
struct Harness(Child);

impl Drop for Harness {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Runs the lab in `folder`, which takes its temporary files too.
fn lab(folder: &Path, arguments: &str) -> Harness {
    let mut command = Command::new(env!("CARGO_BIN_EXE_murmuration-lab"));
    command.current_dir(folder).env("TMPDIR", folder).args(arguments.split_whitespace());
    Harness(command.stdin(Stdio::null()).spawn().unwrap())
}

fn folder_with(scenario: &str) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("scenario.toml"), scenario).unwrap();
    folder
}

fn wait_until(what: &str, done: impl Fn() -> bool) {
    let began = Instant::now();
    while !done() {
        assert!(began.elapsed() < Duration::from_secs(180), "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn assert_sound(folder: &Path) -> Value {
    let report: Value =
        serde_json::from_slice(&fs::read(folder.join("report.json")).unwrap()).unwrap();
    assert_eq!((&report["violations"], &report["worlds"]), (&0.into(), &1.into()));
    assert!(report["accepted_calls"].as_u64() > Some(0));
    assert!(report["upload"]["mean_ratio"].as_f64() > Some(1.0));
    report
}

fn starts(history: &History) -> Vec<usize> {
    let started = |entry: &&Entry| matches!(entry, Entry::Started { .. });
    history.streams.iter().map(|stream| stream.entries.iter().filter(started).count()).collect()
}

/// How many processes have the folder on their command line.
fn processes_in(folder: &Path) -> usize {
    let read = |entry: fs::DirEntry| fs::read_to_string(entry.path().join("cmdline")).ok();
    let lines = fs::read_dir("/proc").unwrap().flatten().filter_map(read);
    lines.filter(|line| line.contains(folder.to_str().unwrap())).count()
}

#[test]
fn real_peers_keep_one_world_through_every_kind_of_fault() {
    let folder = folder_with(ROUGH);
    let mut harness =
        lab(folder.path(), "swarm scenario.toml --history history --report report.json");
    assert!(harness.0.wait().unwrap().success());
    assert_sound(folder.path());
    let history = History::load(&[folder.path().join("history")]).unwrap();
    assert_eq!(starts(&history).iter().sum::<usize>(), 7 + 4);
}

#[test]
fn nothing_outlives_a_harness_that_is_interrupted_or_killed() {
    for signal in [Signal::INT, Signal::KILL] {
        let folder = folder_with(CALM);
        let mut harness = lab(folder.path(), "swarm scenario.toml");
        wait_until("peers run", || processes_in(folder.path()) > 2);
        kill_process(Pid::from_child(&harness.0), signal).unwrap();
        assert!(!harness.0.wait().unwrap().success());
        wait_until("they are gone", || processes_in(folder.path()) == 0);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1, "only the scenario is left");
    }
}

#[test]
fn two_machines_share_a_run_and_one_resumes_after_its_harness_is_killed() {
    let folder = folder_with(CALM);
    let folder = folder.path();
    // Like the harnesses, this reads the wall clock once, since it may leap.
    let (wall, began) = (SystemTime::UNIX_EPOCH.elapsed().unwrap(), Instant::now());
    let now_s = || (wall + began.elapsed()).as_secs();
    let [first, second] =
        [1, 2].map(|n| Ipv4Addr::from_bits(127 << 24 | n << 22 | std::process::id()));
    let start = now_s() + 20;
    let share = |machine| {
        let run = format!("swarm scenario.toml --hosts {first},{second} --start-at {start}");
        lab(
            folder,
            &format!("{run} --machine {machine} --dir {machine} --history {machine}.history"),
        )
    };
    let (mut survivor, victim) = (share(0), share(1));
    wait_until("the load is on", || now_s() >= start + 5);
    drop(victim);
    let outage = format!("--outage down:1:{}..{}", start + 5, now_s() + 1);
    assert!(share(1).0.wait().unwrap().success());
    assert!(survivor.0.wait().unwrap().success());

    let check = format!("check 0.history 1.history {outage} --report report.json");
    assert!(lab(folder, &check).0.wait().unwrap().success());
    assert_eq!(assert_sound(folder)["machines"].as_array().unwrap().len(), 2);
    let history = History::load(&[folder.join("0.history"), folder.join("1.history")]).unwrap();
    assert_eq!(starts(&history), [1, 2, 1, 2]);
}
