//! The commands, as people and scripts use them.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;

use crate::harness::{Process, World, eventually};
use crate::openapi;

#[test]
fn plan_sets_its_numbers_beside_the_textbooks_and_says_what_cannot_be_met() {
    let world = World::new();
    let plan: Value =
        serde_json::from_str(&world.succeeds("plan --peers 10000 --dead 0 --json")).unwrap();
    assert_eq!([&plan["textbook"]["fanout"], &plan["textbook"]["ttl"]], [23, 55]);
    assert_eq!(plan["feasible"], true);
    assert_eq!([&plan["council"]["liars"], &plan["council"]["quorum"]], [352, 1201]);
    let survived = |cost: &Value| cost["outage_survived_percent"].as_u64().unwrap();
    let others = plan["other_councils"].as_array().unwrap();
    assert!(survived(&plan["council"]) >= 35 && survived(others.last().unwrap()) < 35);
    assert!(world.succeeds("plan --peers 10000 --seats 64").contains("lose its quorum"));
    assert!(world.succeeds("plan --peers 1").contains("can be met"));
    for harsh in ["--dead 0.3", "--loss 0.5", "--round-trip-ms 900", "--uplink-mbit-s 2"] {
        assert!(world.succeeds(&format!("plan --peers 10000 {harsh}")).contains("CANNOT BE MET"));
    }
    world.fails("plan --peers 10 --loss 5", "0.05 for 5%");
}

#[test]
fn publish_tail_and_status_find_their_peer_from_its_directory() {
    let world = World::new();
    let peer = world.start("a", "--found");
    assert_eq!(world.succeeds("status --data a --wait --contact").trim(), peer.contact);
    assert!(world.succeeds("publish --data a hello").contains("position 1"));
    let receipt = world.run("publish --data a --json", b"\x1b[2J\xff").unwrap();
    assert_eq!(openapi::parse("Receipt", &receipt)["position"], 2);
    assert_eq!(world.run("publish --data a --lines", b"one\n\nthree").unwrap().lines().count(), 3);

    let printed = world.succeeds("tail --data a --count 5");
    let texts: Vec<_> = printed.lines().map(|line| &line[20..]).collect();
    assert_eq!(texts, ["hello", r"\x1b[2J\xff", "one", "", "three"]);
    assert_eq!(
        openapi::parse("Item", &world.succeeds("tail --data a --after 4 -n 1 --json"))["position"],
        5
    );
    assert!(world.succeeds("status --data a").contains("position    5"));
    let by_address =
        world.succeeds(&format!("status --json --api {} --token {}", peer.api, peer.token));
    assert_eq!(openapi::parse("Status", &by_address)["state"], "live");

    let error = world.run("publish --data a --json", &[0; 20_000]).unwrap_err();
    assert_eq!(openapi::parse("Error", &error)["error"], "too_large");
    world.fails(&format!("status --api {} --token wrong", peer.api), "api-token");
    world.fails("status", "--data");
    drop(peer);
    world.fails("status --data a", "murmuration run");
    assert_eq!(
        serde_json::from_str::<Value>(&world.succeeds("log verify --data a --json")).unwrap()["events"],
        5
    );
}

#[test]
fn a_flag_beats_a_variable_and_a_variable_beats_the_file() {
    let world = World::new();
    let settings = r#"
        world = "world"
        data = "from-file"
        found = true
        listen = "127.0.0.1:0"
        api = "127.0.0.1:0"
        allow-host = ["one.lan", "two.lan"]
        log-format = "json"
    "#;
    fs::write(world.path("peer.toml"), settings).unwrap();
    let with_variable = |words| {
        let mut command = world.command(words);
        command.env("MURMURATION_DATA", "from-variable").env("MURMURATION_CONFIG", "peer.toml");
        command
    };
    let unfounded = fs::read(world.path("world")).unwrap();
    for (name, words) in [("from-variable", "run"), ("from-flag", "run --data from-flag")] {
        world.start_with(name, with_variable(words));
        fs::write(world.path("world"), &unfounded).unwrap();
    }
    let peer = world.start_with("from-file", world.command("run --config peer.toml")).live();
    peer.call("GET /v1/status", &[("host", "two.lan")], b"").ok();
    assert!(world.succeeds("--config=peer.toml status").contains(&peer.contact));
    eventually("the state is logged", || {
        let log = fs::read_to_string(&peer.log).unwrap();
        let mut lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        lines.find(|line| serde_json::from_str::<Value>(line).unwrap()["state"] == "live").map(drop)
    });

    for (line, advice) in [
        ("lisen = 1", "`lisen`"),
        ("api = 7701", "`api`"),
        ("data = []", "one value"),
        ("data = '~/a'", "whole path"),
    ] {
        fs::write(world.path("bad.toml"), line).unwrap();
        world.fails("run --config bad.toml", advice);
    }
}

#[test]
fn doctor_passes_a_healthy_peer_and_points_at_an_exposed_secret() {
    let world = World::new();
    let _peer = world.found("a");
    fs::set_permissions(world.path("a/api-token"), fs::Permissions::from_mode(0o644)).unwrap();
    let findings = world.succeeds("doctor --data a --world world");
    assert!(findings.contains("ok       state    live"), "{findings}");
    assert!(findings.contains("chmod 600 a/api-token"), "{findings}");
}

#[test]
fn completions_work_in_bash() {
    let world = World::new();
    let complete = "COMP_WORDS=(murmuration run --ret); COMP_CWORD=2\n\
                    _murmuration murmuration --ret run; echo ${COMPREPLY[@]}";
    fs::write(world.path("script"), world.succeeds("completions bash") + complete).unwrap();
    let output = std::process::Command::new("bash").arg(world.path("script")).output().unwrap();
    assert_eq!(output.stdout, b"--retention-mib\n");
}

#[test]
fn a_command_whose_output_is_closed_does_its_work_and_keeps_its_exit_code() {
    let world = World::new();
    let peer = world.found("a");
    fs::write(world.path("lines"), "move\n".repeat(600)).unwrap();
    let unread = |words| {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let input = fs::File::open(world.path("lines")).unwrap();
        Process(world.command(words).stdin(input).stdout(writer).spawn().unwrap()).wait().success()
    };
    assert!(unread("publish --data a --lines"));
    assert_eq!(peer.status()["position"], 600);
    assert!(unread("tail --data a --cursor r"));
    assert_eq!(peer.get("/v1/cursors/r").status, 404);
    drop(peer);
    fs::write(world.path("a/log/0000000001.seg"), [7; 4096]).unwrap();
    assert!(!unread("doctor --data a --world world"));
}

#[test]
fn status_says_that_no_peer_runs_after_a_first_start_has_failed() {
    let world = World::new();
    drop(world.found("lost"));
    fs::create_dir(world.path("new")).unwrap();
    fs::copy(world.path("lost/identity"), world.path("new/identity")).unwrap();
    world.fails(
        "run --world world --data new --listen 127.0.0.1:0 --api 127.0.0.1:0 --found",
        "founded",
    );
    let said = world.run("status --data new", b"").unwrap_err();
    assert!(said.contains("no peer is running"), "it says that a peer runs: {said}");
}

#[test]
fn a_studios_first_server_is_not_told_to_delete_its_folder() {
    let keys = World::new();
    let world = World::with(&format!("--round-ms 20 --voters {}", keys.succeeds("id --data a")));
    fs::rename(keys.path("a"), world.path("a")).unwrap();
    fs::remove_file(world.path("world.owner-key")).unwrap();
    let mut server = world.found("a");
    server.process.signal("TERM");
    assert!(server.process.wait().success());
    let log = fs::read_to_string(&server.log).unwrap();
    assert!(!log.contains("delete this data directory"), "it advises deleting the new world");
}
