//! Two games that 82cbe12b played, through `scripts/store-old-worlds`, which tells their story. The archive never changes.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::harness::{Peer, World, eventually};
use crate::old_folders::assert_same_stream;
use crate::owner::wait_for;

fn stored(name: &str) -> World {
    let (world, archive) =
        (World::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/folders/82cbe12b.tar.xz"));
    let words = ["-xJf", archive, "--no-same-owner", "--strip-components=1", name];
    assert!(
        Command::new("tar").args(words).current_dir(world.path("")).status().unwrap().success()
    );
    world
}

fn read(world: &World, name: &str) -> Vec<Value> {
    fs::read_to_string(world.path(name)).unwrap().lines().map(|it| it.parse().unwrap()).collect()
}

/// Checks that a peer has the old stream, and that its rules make the old states of that.
fn assert_same_past(world: &World, name: &str, peer: &Peer) {
    assert_same_stream(world, peer);
    let last = read(world, "stream.jsonl").pop().unwrap();
    for old in read(world, "states.jsonl") {
        let topic = old["topic"].as_str().filter(|it| !it.is_empty());
        let topic = topic.map_or(String::new(), |it| format!("--topic {it}"));
        let through = last["place"].as_str().unwrap();
        let words = format!("game replay --data {name} --through {through} --state {topic}");
        let new = world.succeeds(&words).parse::<Value>().unwrap();
        assert_eq!((&new["value"], &new["hash"]), (&old["value"], &old["hash"]), "{words}");
    }
}

fn goes_on(name: &str) {
    let world = stored(name);
    assert_eq!(world.start("peer", "").status()["ledger_version"], 3);

    let host = world.start("peer", "--trust-folder").live();
    let first = host.status()["checkpoint"].as_str().unwrap().to_owned();
    assert!(first.contains(":0000"), "the replay is to begin at the founding: {first}");
    wait_for(&host, "ledger_version", 4);
    // Its game has gone on from the stored snapshot, and nobody has published since.
    let old = &read(&world, "hash.json")[0];
    let state = eventually("its game answers", || {
        Some(host.get("/v1/state")).filter(|it| it.status == 200).map(|it| it.json())
    });
    assert_eq!((&state["position"], &state["hash"]), (&old["position"], &old["hash"]));
    assert_same_past(&world, "peer", &host);
    let flags = format!("--archive --join {} --trust {first}", host.contact);
    let replayer = world.start("new", &flags).live();
    assert_same_past(&world, "new", &replayer);
    let answer = replayer.call("POST /v1/moves", &[], br#"["dig", 1]"#).ok();
    assert_eq!(answer["reason"], "taken");
}

#[test]
fn a_game_with_a_rejoin_a_new_voter_a_patch_and_a_recovery_replays_as_it_ran() {
    goes_on("guild");
}

#[test]
fn so_does_one_with_six_topics() {
    goes_on("isles");
}
