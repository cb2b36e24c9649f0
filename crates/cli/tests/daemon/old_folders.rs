//! Data directories that earlier commits wrote, through `scripts/store-old-folder`. The files never change.
//!
//! | Log format | 3 | 5 | 6 | 7 | 8 | 9 |
//! |---|---|---|---|---|---|---|
//! | Commit | 1cd41b3 | 1ffac38 | 5cee468 | d3b0cf7 | 97098353 | 01a52e50 |

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::harness::{Peer, World, eventually, payload};
use crate::owner::{accepted, wait_for};

pub const MIGRATE: &str = "migrate --data peer --world world --out new";
pub const SEGMENT: &str = "peer/log/0000000001.seg";

pub fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    let below = |it: PathBuf| {
        if it.is_dir() { files(&it) } else { [(it.clone(), fs::read(it).unwrap())].into() }
    };
    paths.flat_map(below).collect()
}

pub fn stored(format: impl std::fmt::Display) -> World {
    let (world, from) =
        (World::new(), format!("{}/tests/folders/{format}", env!("CARGO_MANIFEST_DIR")));
    for (path, bytes) in files(Path::new(&from)) {
        let to = world.path("").join(path.strip_prefix(&from).unwrap());
        fs::create_dir_all(to.parent().unwrap()).unwrap();
        fs::write(to, bytes).unwrap();
    }
    world
}

/// Checks that a peer serves all that the old release did, and returns how many positions that is.
pub fn assert_same_stream(world: &World, peer: &Peer) -> u64 {
    let text = fs::read_to_string(world.path("stream.jsonl")).unwrap();
    let old = Vec::from_iter(text.lines().map(|it| it.parse::<Value>().unwrap()));
    let new =
        Vec::from_iter(peer.items("after=0").filter(|it| it["reason"] != "late").take(old.len()));
    for (index, item) in old.iter().enumerate() {
        for (field, value) in item.as_object().unwrap() {
            assert_eq!(&new[index][field], value, "{field} of {item}");
        }
    }
    old.len() as u64
}

fn assert_whole(world: &World, peer: &Peer) -> u64 {
    let last = assert_same_stream(world, peer);
    assert_eq!(peer.get("/v1/snapshot").body, format!("the state at {}", last - 1).as_bytes());
    assert_eq!(payload(&peer.items("cursor=game").next().unwrap()), b"after the snapshot");
    last
}

fn migrates(format: u32) {
    let world = stored(format);
    world.fails(
        "run --world world --data peer --listen 127.0.0.1:0 --api 127.0.0.1:0",
        "murmuration migrate",
    );
    let before = files(&world.path("peer"));
    assert!(world.succeeds(MIGRATE).contains("Carried over 6 events"));
    assert_eq!(files(&world.path("peer")), before);
    world.fails(MIGRATE, "exists");
    world.succeeds("log verify --data new");

    fs::copy(world.path("new/world.toml"), world.path("world")).unwrap();
    let founder = world.start("new", "").live();
    let last = assert_whole(&world, &founder);
    founder.call(&format!("PUT /v1/snapshots/{last}"), &[], b"the last state").ok();
    let newcomer = world.join("newcomer", &founder);
    accepted(&newcomer, b"today");
    let next = founder.items(&format!("after={last}")).next().unwrap();
    assert_eq!(next, newcomer.items(&format!("after={last}")).next().unwrap());
    match format {
        6 => assert_eq!(next["joined"], false, "the old guest has left"),
        _ => assert_eq!(
            (&next["position"], &payload(&next)[..]),
            (&(last + 1).into(), &b"today"[..])
        ),
    }
    eventually("it has the snapshot", || {
        (newcomer.get("/v1/snapshot").body == b"the last state").then_some(())
    });
}

fn opens(format: u32, ledger_version: u32) {
    let world = stored(format);
    world.fails(MIGRATE, "needs no migration");
    // The folder is a copy here, and once a copy is trusted its cursors need checksums.
    let founder = world.start("peer", "");
    let last = assert_whole(&world, &founder);
    let place = &founder.items("cursor=game").next().unwrap()["place"];
    let commit = serde_json::json!({ "place": place, "generation": 0 }).to_string();
    founder.call("PUT /v1/cursors/game", &[], commit.as_bytes()).ok();
    drop(founder);

    let founder = world.start("peer", "--trust-folder");
    let first = founder.status()["checkpoint"].as_str().unwrap().to_owned();
    assert_eq!(founder.status()["ledger_version"], ledger_version);
    let guest = world.start("guest", &format!("--trust-folder --join {}", founder.contact));
    accepted(&guest, b"today");
    wait_for(&founder, "ledger_version", 4);
    assert_same_stream(&world, &founder);
    assert_eq!(founder.get("/v1/snapshot").body, format!("the state at {}", last - 1).as_bytes());
    assert_eq!(payload(&founder.items("cursor=game").next().unwrap()), b"today");
    let retry = eventually("it is sure of its keys", || {
        let key = [("idempotency-key", "last")];
        Some(guest.call("POST /v1/events", &key, b"after the snapshot"))
            .filter(|it| it.status == 200)
    });
    assert_eq!(retry.json()["position"], last);

    let replayer =
        world.start("new", &format!("--join {} --trust {first}", founder.contact)).live();
    assert_same_stream(&world, &replayer);
    assert_eq!(replayer.status()["ledger_version"], 4);
}

#[test]
fn format_3_migrates_whole() {
    migrates(3);
}

#[test]
fn format_5_migrates_whole() {
    migrates(5);
}

#[test]
fn format_6_migrates_whole() {
    migrates(6);
}

#[test]
fn format_7_opens_whole_and_moves_to_todays_ledger() {
    opens(7, 0);
}

#[test]
fn format_8_opens_whole_and_moves_to_todays_ledger() {
    opens(8, 0);
}

#[test]
fn format_9_opens_whole_and_moves_to_todays_ledger() {
    opens(9, 2);
}

#[test]
fn a_migration_refuses_damage_and_another_worlds_file_and_bears_a_torn_tail() {
    let world = stored(6);
    world.succeeds("world new --friends --out other");
    world.fails(
        "migrate --data peer --world other --out new",
        "not the file of this data directory's world",
    );
    for (name, at) in [(SEGMENT, 20_000), ("peer/snapshots/00000000000000000007", 90)] {
        let mut bytes = fs::read(world.path(name)).unwrap();
        bytes[at] ^= 1;
        fs::write(world.path(name), &bytes).unwrap();
        let before = files(&world.path(""));
        world.fails(MIGRATE, "damaged");
        assert_eq!(files(&world.path("")), before);
        bytes[at] ^= 1;
        fs::write(world.path(name), &bytes).unwrap();
    }
    fs::write(world.path(SEGMENT), [fs::read(world.path(SEGMENT)).unwrap(), vec![7; 40]].concat())
        .unwrap();
    assert!(world.succeeds(MIGRATE).contains("through position 8"));
}

/// A migration forgets the keys before it, as ten minutes would.
#[test]
fn a_retry_from_before_all_that_its_peer_remembers_is_unknown_and_makes_no_event() {
    let world = stored(5);
    world.succeeds(MIGRATE);
    fs::copy(world.path("new/world.toml"), world.path("world")).unwrap();
    let peer = world.start("new", "").live();
    let call = |key, after: u64| {
        peer.call(&format!("POST /v1/events?after={after}"), &[("idempotency-key", key)], b"pay")
    };
    let recent = eventually("it is sure of its keys", || {
        Some(call("recent", 6)).filter(|it| it.status == 200).map(|it| it.json())
    });
    assert_eq!(call("recent", 0).ok(), recent);
    call("old", 5).is_error(504, "unknown", "");
    let event =
        |key, after| serde_json::json!({ "payload": "", "idempotency_key": key, "after": after });
    let batch = serde_json::json!({ "events": [event("older", 0), event("next", 6)] });
    let results = peer.call("POST /v1/batch", &[], batch.to_string().as_bytes()).ok();
    assert_eq!([0, 1].map(|it| results["results"][it]["status"].as_u64()), [Some(504), Some(424)]);
    world.fails("publish pay --data new --key oldest --after 0", "not known");
    assert_eq!(peer.publish(b"last").ok()["position"], recent["position"].as_u64().unwrap() + 1);
}

#[test]
fn nor_does_such_a_retry_make_a_move() {
    let world = stored(5);
    fs::remove_dir_all(world.path("peer/snapshots")).unwrap();
    world.succeeds(MIGRATE);
    fs::copy(world.path("new/world.toml"), world.path("world")).unwrap();
    let peer = world.start("new", "").live();
    let game = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/skyreach/skyreach.wasm");
    world.succeeds(&format!("game activate {game} --data new --rescue"));
    let call = |key, after: u64| {
        peer.call(&format!("POST /v1/moves?after={after}"), &[("idempotency-key", key)], b"7")
    };
    eventually("it is sure of its keys", || (call("recent", 6).status == 200).then_some(()));
    call("old", 5).is_error(504, "unknown", "");
}
