//! The swarm on real processes. Nothing here depends on how fast the machine is.

#![cfg(target_os = "linux")]

use std::fs;
use std::io::Write;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use murmuration_lab::history::{Entry, History, millis};
use murmuration_lab::schedule::SECOND;
use rustix::process::{Pid, Signal, geteuid, kill_process};
use serde_json::Value;

/// Every way to stop and to come back, and every fault that the lab's own peer can have.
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

/// Every fault that can strike the shipped program, on a network where no round trip is under 300 ms.
const FAR_AND_ROUGH: &str = r#"
name = "far-and-rough"
peers = 7
seconds = 30
calm_s = 15
load.rate = 20
churn.per_minute = 0
network = { regions = [{ name = "far", share = 1 }], round_trips_ms = [[300]] }
fault = [
  { name = "alone", at_s = 1, for_s = 3, on.busiest = 1, do = "isolate" },
  { name = "crash", at_s = 6, for_s = 1, on.random = 1, do.stop = { how = "crash" } },
  { name = "old", at_s = 12, for_s = 1, on.random = 1, do.stop = { how = "crash", disk = "rolled_back" } },
  { name = "new", at_s = 18, for_s = 1, on.random = 1, do.stop = { how = "leave", disk = "empty", new_address = true } },
  { name = "pause", at_s = 24, for_s = 1, on.random = 1, do = "pause" },
  { name = "narrow", at_s = 26, for_s = 2, on.random = 1, do.link = { up_mbit_s = 0.1, loss = 0.2 } },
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

/// Enough seats to vote through hubs, in rounds that are long enough for two cores to hold them all.
const MANY_SEATS: &str = r#"
name = "many-seats"
peers = 72
seconds = 25
calm_s = 20
world.round_ms = 500
load.rate = 20
churn.per_minute = 0
fault = [{ name = "crash", at_s = 8, for_s = 3, on.random = 4, do.stop = { how = "crash" } }]

[[pass]]
at_most = { lost_gaps = 0 }
"#;

/// Lifts the two standing limits that a busy machine can exceed.
const UNTIMED: &str = "[[pass]]\nat_most = { world_stopped_ms = 60000, hung_calls = 1000 }\n";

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

/// A test that lacks something is skipped, but never in CI.
fn have(what: &str, present: bool) -> bool {
    assert!(present || std::env::var("CI").as_deref() != Ok("true"), "this test needs {what}");
    if !present {
        // The test runner hides what `eprintln!` writes.
        let _ = writeln!(std::io::stderr(), "skipped a test that needs {what}");
    }
    present
}

fn have_namespaces() -> bool {
    let mut trial = Command::new("unshare");
    trial.args((!geteuid().is_root()).then_some("--map-root-user"));
    let trial = trial.args(["--net", "ip", "tuntap", "add", "mode", "tun"]).output();
    have("network namespaces, TUN devices and iproute2", trial.is_ok_and(|it| it.status.success()))
}

/// `cargo test --workspace` builds it beside the lab. Before `--test swarm` alone, run `cargo build`,
/// or this finds an old one.
fn shipped_program() -> Option<PathBuf> {
    let program = Path::new(env!("CARGO_BIN_EXE_murmuration-lab")).with_file_name("murmuration");
    have("the program from `cargo build`", program.exists()).then_some(program)
}

fn folder_with(scenario: &str) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("scenario.toml"), format!("{scenario}\n{UNTIMED}")).unwrap();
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
fn real_clients_read_and_publish_through_the_router() {
    if !have_namespaces() {
        return;
    }
    let clients = "clients = { per_member = 0, sample = 6, topics = 4 }";
    let folder = folder_with(&format!("{CALM}{clients}"));
    let run = "swarm scenario.toml --history history --report report.json";
    assert!(lab(folder.path(), run).0.wait().unwrap().success());
    assert!(assert_sound(folder.path())["clients"]["sample_pairs"].as_u64() > Some(0));
    let history = History::load(&[folder.path().join("history")]).unwrap();
    let members = Vec::from_iter(history.streams.iter().flat_map(|it| it.ids.clone()));
    assert!(history.events.iter().any(|it| !members.contains(&it.id.broadcaster)));
}

#[test]
fn real_peers_with_a_module_have_one_hash_through_a_crash() {
    if !have_namespaces() {
        return;
    }
    let crash = r#"fault = [{ name = "crash", at_s = 5, for_s = 1, on.random = 1, do.stop = { how = "crash" } }]"#;
    let folder = folder_with(&format!("{CALM}{crash}"));
    let rules = concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/swarm-game.js");
    fs::write(folder.path().join("game"), murmuration_script::build(rules).unwrap()).unwrap();
    let run = "swarm scenario.toml --game game --report report.json";
    assert!(lab(folder.path(), run).0.wait().unwrap().success());
    let report = assert_sound(folder.path()).to_string();
    assert!(report.contains("moves and refused 0;") && !report.contains("; 0 hashes"));
}

#[test]
fn real_peers_keep_one_world_through_every_kind_of_fault() {
    if !have_namespaces() {
        return;
    }
    let folder = folder_with(ROUGH);
    let mut harness =
        lab(folder.path(), "swarm scenario.toml --history history --report report.json");
    assert!(harness.0.wait().unwrap().success());
    assert_sound(folder.path());
    let history = History::load(&[folder.path().join("history")]).unwrap();
    assert_eq!(starts(&history).iter().sum::<usize>(), 7 + 4);
}

#[test]
fn the_shipped_program_keeps_one_world_with_the_faults_below_quic() {
    let Some(program) = shipped_program().filter(|_| have_namespaces()) else { return };
    let folder = folder_with(FAR_AND_ROUGH);
    std::os::unix::fs::symlink(program, folder.path().join("shipped")).unwrap();
    let run = "swarm scenario.toml --program shipped --history history --report report.json";
    assert!(lab(folder.path(), run).0.wait().unwrap().success());
    assert_sound(folder.path());
    let history = History::load(&[folder.path().join("history")]).unwrap();
    assert_eq!(starts(&history).iter().sum::<usize>(), 7 + 3);

    // The delay and the cut were real: no call beat a round trip, or got out of the isolated peer.
    let cut = &history.plan.marks.iter().find(|mark| mark.name == "alone").unwrap().span;
    let (cut, alone) = (millis(cut.start) + 1..millis(cut.end), history.plan.groups["alone"][0]);
    let mut calls_in_the_cut = 0;
    for call in history.calls.values() {
        let cut_off = call.peer == alone && cut.contains(&call.scheduled);
        let earliest = (call.made + 300).max(if cut_off { cut.end } else { 0 });
        assert!(call.accepted.is_none_or(|(at, _)| at >= earliest), "{call:?}");
        calls_in_the_cut += usize::from(cut_off);
    }
    assert!(calls_in_the_cut > 0);

    // The router's count of upload is about the peers' own, which misses a crashed one's last second.
    let load = history.plan.load.start / SECOND..history.plan.load.end / SECOND;
    let seconds = history.streams.iter().flat_map(|stream| (0..).zip(&stream.uploads));
    let routed: u64 = seconds.filter(|(at, _)| load.contains(at)).map(|(_, sent)| sent.bytes).sum();
    let ratio = routed as f64 / history.runner.usage[0].socket_bytes as f64;
    assert!((0.85..1.15).contains(&ratio), "{ratio}");
}

/// The harness judges order, skipped events and resuming, and that every accepted event is delivered.
#[test]
fn the_shipped_program_keeps_its_promises_with_hubs_and_over_64_seats() {
    let Some(program) = shipped_program().filter(|_| have_namespaces()) else { return };
    let folder = folder_with(MANY_SEATS);
    let folder = folder.path();
    std::os::unix::fs::symlink(program, folder.join("shipped")).unwrap();
    let run = "swarm scenario.toml --program shipped --genesis --dir run \
        --history history --report report.json";
    let mut harness = lab(folder, run);

    // The peers' APIs are in the harness's namespace.
    let status = || {
        let mut command = Command::new("nsenter");
        command.current_dir(folder).args(["--net", "--target", &harness.0.id().to_string()]);
        command.args(["--user", "--preserve-credentials"].iter().filter(|_| !geteuid().is_root()));
        command.args("./shipped status --json --data run/data/peer-0".split(' '));
        serde_json::from_slice::<Value>(&command.output().unwrap().stdout).unwrap_or_default()
    };
    wait_until("over 64 seats vote through hubs", || {
        let status = status();
        status["council"]["seats"].as_u64() > Some(64)
            && status["totals"]["drafts_prevoted"].as_u64() > Some(0)
    });

    assert!(harness.0.wait().unwrap().success());
    assert!(assert_sound(folder)["owed_pairs"].as_u64() > Some(0));
    let history = History::load(&[folder.join("history")]).unwrap();
    assert_eq!(starts(&history).iter().sum::<usize>(), 72 + 4);
}

#[test]
fn the_shipped_program_runs_on_the_real_network_with_each_region_on_its_own_machine() {
    let Some(program) = shipped_program() else { return };
    let regions = r#"[{ name = "east", share = 0.75 }, { name = "west", share = 0.25 }]"#;
    let network = format!("network = {{ regions = {regions}, round_trips_ms = [[0, 0], [0, 0]] }}");
    let folder = folder_with(&format!("{CALM}{network}"));
    let folder = folder.path();
    std::os::unix::fs::symlink(program, folder.join("shipped")).unwrap();
    let [east, west] =
        [1, 2].map(|n| Ipv4Addr::from_bits(127 << 24 | n << 22 | std::process::id()));
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 15;
    let run = format!(
        "swarm scenario.toml --program shipped --network outside --first-port 11000 \
         --hosts east={east},west={west} --start-at {start}"
    );
    let share = |m| lab(folder, &format!("{run} --machine {m} --dir {m} --history {m}.history"));
    for mut machine in [share(0), share(1)] {
        assert!(machine.0.wait().unwrap().success());
    }
    assert!(
        lab(folder, "check 0.history 1.history --report report.json").0.wait().unwrap().success()
    );
    assert_sound(folder);
    let west = History::load(&[folder.join("1.history")]).unwrap();
    let ran: Vec<_> = (0..).zip(starts(&west)).filter(|run| run.1 > 0).map(|run| run.0).collect();
    assert_eq!(ran, west.plan.groups["west"]);
}

#[test]
fn a_fault_that_cannot_be_injected_is_refused() {
    let folder = folder_with(ROUGH);
    for options in ["--program scenario.toml", "--network outside"] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_murmuration-lab"));
        command.current_dir(&folder).args(["swarm", "scenario.toml"]).args(options.split(' '));
        let complaint = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert!(complaint.starts_with("error: the fault "), "{complaint}");
    }
}

#[test]
fn nothing_outlives_a_harness_that_is_interrupted_or_killed() {
    if !have_namespaces() {
        return;
    }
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
    if !have_namespaces() {
        return;
    }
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
