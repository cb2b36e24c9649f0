//! `murmuration game replay`, archives, and the example that fills SQLite.

use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{Peer, Process, World, eventually};

const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/ledger");
const FOR_GOOD: u64 = 1 << 40;

fn plots() -> World {
    let world = World::new();
    ["world", "world.owner-key"].iter().for_each(|it| fs::remove_file(world.path(it)).unwrap());
    fs::copy(format!("{EXAMPLE}/plots.js"), world.path("plots.js")).unwrap();
    world.succeeds("game build plots.js --out plots.wasm");
    world.succeeds("world new --friends --out world --round-ms 50 --game plots.wasm");
    world
}

fn replay(world: &World, flags: &str) -> Vec<Value> {
    let lines = world.succeeds(&format!("game replay --data a {flags}"));
    lines.lines().map(|it| serde_json::from_str(it).unwrap()).collect()
}

fn leases(peer: &Peer, moves: impl Iterator<Item = (u32, String, u64)>) {
    let json = |(plot, owner, ms)| json!(["lease", plot, owner, ms]).to_string().into_bytes();
    peer.publish_all(&Vec::from_iter(moves.map(json)));
}

fn python(world: &World, arguments: &[&str]) -> Command {
    let mut command = Command::new("python3");
    command
        .args(arguments)
        .current_dir(world.path(""))
        .env("MURMURATION", env!("CARGO_BIN_EXE_murmuration"));
    command
}

fn output_of(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn an_export_that_is_killed_at_random_has_each_line_once_and_knows_who_owned_a_plot() {
    let (world, script) = (plots(), format!("{EXAMPLE}/ledger.py"));
    let (mut peer, mut rng) =
        (world.start("a", "--found --archive").live(), fastrand::Rng::with_seed(1));
    let export = || python(&world, &[&script, "export", "db", "a"]);
    leases(&peer, [(1000, "ann".into(), 500)].into_iter());
    for round in 0..8 {
        leases(&peer, (0..400).map(|it| (rng.u32(..300), format!("player {it}"), rng.u64(1..600))));
        let size = || fs::metadata(world.path("db")).map_or(0, |it| it.len());
        let (before, mut exporter) =
            (size(), Process(export().stderr(Stdio::null()).spawn().unwrap()));
        eventually("it has stored lines", || {
            (size() > before || exporter.0.try_wait().unwrap().is_some()).then_some(())
        });
        std::thread::sleep(Duration::from_micros(rng.u64(..5_000)));
        if round % 4 == 1 {
            drop(peer);
            peer = world.found("a");
        }
    }
    eventually("every lease has run out", || {
        let land = peer.get("/v1/state?path=land");
        (land.status == 200 && land.json()["position"] == 3201 && land.json()["value"] == json!({}))
            .then_some(())
    });
    leases(&peer, [(1000, "bob".into(), FOR_GOOD)].into_iter());
    output_of(export());

    let dump = "import sqlite3; [print(it, end='') for it, in sqlite3.connect('db').execute('SELECT line FROM lines ORDER BY rowid')]";
    assert!(output_of(python(&world, &["-c", dump])) == world.succeeds("game replay --data a"));
    let all = replay(&world, "");
    let moves = all.iter().filter(|it| it["type"] == "move");
    assert!(moves.clone().map(|it| it["position"].as_u64().unwrap()).eq(1..=3202));
    let times = Vec::from_iter(moves.map(|it| it["time_ms"].as_f64().unwrap()));
    let owner = |ms: f64| {
        output_of(python(&world, &[&script, "owner", "db", "1000", &(ms / 3.6e6).to_string()]))
    };
    let since_ann = times[3201] - times[0];
    assert_eq!(
        [0.0, since_ann - 250.0, since_ann + 1.0].map(owner),
        ["bob\n", "ann\n", "nobody\n"]
    );
}

#[test]
fn an_archive_shows_any_state_through_a_patch_and_keeps_its_log_after_a_plain_start() {
    let world = plots();
    let peer = world.start("a", "--found --archive --retention-mib 1").live();
    let lease =
        |plots: std::ops::Range<u32>| plots.map(|it| (it % 100, "x".repeat(1000), FOR_GOOD));
    leases(&peer, lease(0..600));
    let state_at = |position: u64| {
        eventually("its game has caught up", || {
            Some(peer.get("/v1/state"))
                .filter(|it| it.status == 200 && it.json()["position"] == position)
        })
        .json()
    };
    let early = state_at(600);
    let archived = eventually("a snapshot is archived", || {
        let name = |it: &fs::DirEntry| it.file_name().to_str()?.parse::<u64>().ok();
        fs::read_dir(world.path("a/archive")).ok()?.flatten().find(|it| name(it).is_some())
    });
    let patched = fs::read_to_string(world.path("plots.js"))
        .unwrap()
        .replace("land = {};", "land = {}; tax = 5;");
    fs::write(world.path("plots.js"), patched).unwrap();
    world.succeeds("game build plots.js --out patch.wasm");
    world.succeeds("game activate patch.wasm --data a");
    drop(peer);
    world.fails("game replay --data a", "no peer is running");

    let peer = world.start("a", "--retention-mib 1").live();
    (0..8).for_each(|_| leases(&peer, lease(0..500)));
    let found = replay(&world, "--state --through 600").remove(0);
    assert!(found["hash"] == early["hash"] && found["value"] == early["value"]);
    let patch =
        replay(&world, &format!("--after {} --through 601", found["cursor"].as_str().unwrap()));
    assert_eq!(
        Vec::from_iter(patch.iter().map(|it| (&it["type"], &it["value"]))),
        [(&json!("patched"), &json!(1)), (&json!("changed"), &json!(5))]
    );
    assert_eq!(replay(&world, "--state tax")[0]["value"], 5);
    assert_eq!(replay(&world, "--after 1 --through 2").len(), 2);
    fs::write(archived.path(), "damaged\n").unwrap();
    assert_eq!(replay(&world, "--state --through 600")[0], found);

    for (flags, advice) in [
        ("--after 9999", "has reached only"),
        ("--after 5 --through 4", "before it begins"),
        ("--after 5/1/00000000", "no such cursor"),
        (&format!("--through {}/1/00000000", peer.status()["position"]), "yet to reach"),
        ("--after yesterday", "give a position"),
        ("--state land/x", "has nothing at"),
        ("--topic north", "topics"),
    ] {
        world.fails(&format!("game replay --data a {flags}"), advice);
    }
}

#[test]
fn an_archive_fetches_the_modules_of_events_that_a_later_search_brings() {
    let world = plots();
    let host = world.start("a", "--found").playing();
    let source = fs::read_to_string(world.path("plots.js")).unwrap();
    for tax in 1..=2 {
        world.build("patch", &source.replace("land = {};", &format!("land = {{}}; tax = {tax};")));
        world.orders("game activate patch.wasm --data a");
    }
    let archive = world.start("b", &format!("--archive --join {}", host.contact)).playing();
    let modules = || Vec::from_iter(fs::read_dir(world.path("b/modules")).unwrap().flatten());
    while !world.path("b/log/0000000003.seg").exists() {
        leases(&host, (0..500).map(|it| (it % 100, "x".repeat(1000), FOR_GOOD)));
    }
    eventually("it has a snapshot", || archive.status()["snapshots"].get(2).map(drop));
    assert_eq!(modules().len(), 3);
    drop((archive, host));

    // The activations are in the segment that is lost, and their only holder is away.
    fs::remove_file(world.path("b/log/0000000001.seg")).unwrap();
    modules().iter().for_each(|it| fs::remove_file(it.path()).unwrap());
    let archive = world.start("b", "");
    let first = |peer: &Peer| peer.items("after=0").next().unwrap();
    assert!(first(&archive)["position"] != 1);
    let _host = world.start("a", &format!("--join {}", archive.contact)).live();
    eventually("it has the events", || (first(&archive)["position"] == 1).then_some(()));
    eventually("it has every module", || (modules().len() == 3).then_some(()));
}

#[test]
fn a_replay_has_the_draws_that_joins_ask_for_and_agrees_with_the_snapshots() {
    const PURSES: &str = r#"import { Game } from "murmuration-peer";
        export default class extends Game {
          static moves = { pass: [] };
          purses = {};
          pass() {}
          joined(ctx) { ctx.draw("fill", ctx.account); }
          fill(ctx, account) { this.purses[account] = ctx.random(); }
        }"#;
    let world = World::with_rules(PURSES, "--friends --presence");
    let peer = world.found("a").playing();
    let guest = world.join("b", &peer).playing();
    let purses = eventually("both have purses", || {
        Some(guest.state("path=purses").ok()["value"].take())
            .filter(|it| it.as_object().unwrap().len() == 2)
    });
    peer.publish_all(&vec![br#"["pass"]"#.to_vec(); 500]);
    eventually("it has a snapshot", || peer.status()["snapshots"].get(0).map(drop));
    let lines = replay(&world, "");
    assert_eq!(lines.iter().rfind(|it| it["type"] == "changed").unwrap()["value"], purses);
}

#[test]
fn a_replay_fails_at_a_snapshot_with_another_state() {
    let world = plots();
    let peer = world.start("a", "--found --archive").live();
    let lease = |plots: std::ops::Range<u32>| plots.map(|it| (it % 9, "ann".into(), FOR_GOOD));
    leases(&peer, lease(0..500));
    let archived = world.path(&format!("a/archive/{:020}", 500));
    let file = eventually("a snapshot is archived", || fs::read(&archived).ok());
    leases(&peer, lease(0..600));
    eventually("it has the next", || peer.status()["snapshots"].get(1).map(drop));
    assert!(replay(&world, "").len() > 1100);

    // The archive is given that state for the position before it, too.
    let (place, bytes) = murmuration_cli::Archive::unpack(&file.into()).unwrap();
    let earlier = peer.events(498).next().unwrap()["place"].take();
    assert_eq!(place.position.0, 500);
    let head = format!("{} {}\n", earlier.as_str().unwrap(), blake3::hash(&bytes));
    fs::write(world.path(&format!("a/archive/{:020}", 499)), [head.as_bytes(), &bytes].concat())
        .unwrap();
    world.fails("game replay --data a", "another state at position 499");
}
