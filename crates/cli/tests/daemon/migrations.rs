//! A migration carries each fact over, says that it is unknown, or refuses.
//!
//! `scripts/store-old-recovery` wrote the folder `6-recovered`. `6-migrated` is what 427adc4f made of the folder `6`.

use std::fs;
use std::process::Command;

use murmuration_core::Record;
use serde_json::{Value, json};

use crate::cursors::commit;
use crate::harness::{Peer, Process, World, eventually, payload};
use crate::old_folders::{MIGRATE, SEGMENT, files, stored};
use crate::owner::accepted;

fn start_migrated(world: &World) -> Peer {
    world.succeeds(MIGRATE);
    fs::copy(world.path("new/world.toml"), world.path("world")).unwrap();
    world.start("new", "").live()
}

#[track_caller]
fn is_refused(world: &World, command: &str, advice: &str) {
    let before = files(&world.path(""));
    world.fails(command, advice);
    assert_eq!(files(&world.path("")), before);
}

/// The places that the founder and a newcomer give the last old position, and the error of each for the other's.
fn swap_places(world: &World, founder: &Peer) -> ([String; 2], Value) {
    let newcomer = world.join("newcomer", founder);
    let last = founder.events(0).find(|it| it["position"] == 8).unwrap();
    let line = format!("PUT /v1/snapshots/{}", last["place"].as_str().unwrap());
    founder.call(&line, &[], b"the last state").ok();
    let places = [founder, &newcomer].map(|peer| {
        let place = || peer.get("/v1/snapshot?at_least=8").headers.remove("murmuration-place");
        eventually("it has the snapshot", place).to_str().unwrap().to_owned()
    });
    let errors = [(founder, &places[1]), (&newcomer, &places[0])]
        .map(|(peer, place)| commit(peer, &json!({ "place": place })).json()["error"].clone());
    (places, json!(errors))
}

#[test]
fn the_last_old_position_has_one_place() {
    let world = stored(6);
    let ([founders, newcomers], errors) = swap_places(&world, &start_migrated(&world));
    assert_eq!((founders, errors), (newcomers, json!([null, null])));
}

#[test]
fn a_world_that_the_last_release_migrated_calls_neither_place_of_that_position_given_up() {
    let world = stored("6-migrated");
    fs::copy(world.path("new/world.toml"), world.path("world")).unwrap();
    let (_, errors) = swap_places(&world, &world.start("new", "--trust-folder").live());
    // The stored folder is a copy. After a trusted start, a peer serves no place that it cannot compare.
    assert_eq!(errors, json!([null, "checksum_needed"]));
}

#[test]
fn a_key_of_the_old_world_is_never_said_to_have_no_event() {
    let world = stored(6);
    let founder = start_migrated(&world);
    accepted(&founder, b"today");
    let fate = |query: &str| founder.get(&format!("/v1/keys/{query}")).ok()["fate"].clone();
    eventually("it can tell", || (fate("unused?after=8") == "never").then_some(()));
    assert_eq!(fate("long?after=2"), "unknown");
}

#[test]
fn nor_in_a_world_that_the_last_release_migrated() {
    let world = stored("6-migrated");
    fs::copy(world.path("new/world.toml"), world.path("world")).unwrap();
    let founder = world.start("new", "--trust-folder").live();
    let fate = |query: &str| founder.get(&format!("/v1/keys/{query}")).ok()["fate"].clone();
    eventually("it can tell", || (fate("unused?after=8") == "never").then_some(()));
    assert_eq!(fate("long?after=2"), "unknown");
}

/// Its newcomers took the checksum from the first checkpoint, where it is that of a block which never was.
#[test]
fn the_place_that_a_newcomer_of_that_release_gave_stands() {
    let world = stored("6-migrated");
    fs::copy(world.path("new/world.toml"), world.path("world")).unwrap();
    let segment = fs::read(world.path("new/log/0000000002.seg")).unwrap();
    // Its frame follows the header and the link, and its body begins with a label.
    let (frame, body) = segment[40 + 16..].split_at(16);
    let body = &body[25..u32::from_le_bytes(*frame.first_chunk().unwrap()) as usize];
    let Ok(Record::Checkpoint(first)) = Record::decode(body) else { panic!("it is no checkpoint") };
    let checksum = u32::from_le_bytes(first.ledger().last_event.unwrap());
    let founder = world.start("new", "--trust-folder").live();
    commit(&founder, &json!({ "position": 8, "checksum": checksum })).ok();
}

#[test]
fn a_history_that_was_given_up_is_refused() {
    let command = "migrate --data overruled --world world --out new";
    is_refused(&stored("6-recovered"), command, "given up its events after position 3");
}

#[test]
fn a_reader_of_events_that_were_given_up_is_told_so_and_the_others_resume() {
    let world = stored("6-recovered");
    let founder = start_migrated(&world);
    for start in ["cursor=game", "after=6"] {
        let refusal = founder.get(&format!("/v1/events?{start}")).json();
        assert_eq!(json!([refusal["error"], refusal["stands"]]), json!(["given_up", 3]));
    }
    let mut kept = founder.items("cursor=early").filter(|it| it["type"] == "event");
    assert_eq!(payload(&kept.next().unwrap()), b"stands");
    assert_eq!(founder.items("cursor=late").next().unwrap()["joined"], false);
}

#[test]
fn a_cursor_past_the_end_of_the_log_skips_no_event_of_the_new_world() {
    let world = stored(5);
    fs::write(world.path("peer/cursors.json"), r#"{"game": 7}"#).unwrap();
    let founder = start_migrated(&world);
    accepted(&founder, b"today");
    assert_eq!(founder.get("/v1/events?cursor=game").json()["stands"], 6);
}

#[test]
fn players_whose_joins_have_left_the_log_are_announced_as_having_left() {
    let world = stored("6-recovered");
    let segments = files(&world.path("peer/log"));
    segments.keys().rev().skip(1).for_each(|it| fs::remove_file(it).unwrap());
    let founder = start_migrated(&world);
    accepted(&founder, b"today");
    let news = founder.items("cursor=late").filter(|it| it["type"] != "gap");
    let news = Vec::from_iter(news.take_while(|it| it["type"] == "presence"));
    let [left] = &news[..] else { panic!("{news:?}") };
    assert!(left["joined"] == false && left["peer"] != founder.contact[..64], "{left}");
}

#[test]
fn a_last_segment_that_is_damaged_cut_short_or_gone_is_refused() {
    let world = stored("6-recovered");
    let (last, whole) = files(&world.path("peer/log")).pop_last().unwrap();
    for length in [0, 20, whole.len() / 2] {
        fs::write(&last, &whole[..length]).unwrap();
        is_refused(&world, MIGRATE, "has a part missing");
    }
    fs::remove_file(&last).unwrap();
    is_refused(&world, MIGRATE, "has a part missing");
    fs::remove_file(world.path("peer/stamp")).unwrap();
    for byte in 0..20 {
        let mut bytes = whole.clone();
        bytes[byte] ^= 1;
        fs::write(&last, bytes).unwrap();
        is_refused(&world, MIGRATE, "damaged");
    }
}

#[test]
fn the_directory_of_a_peer_that_may_not_vote_is_refused() {
    let command = "migrate --data guest --world world --out new";
    is_refused(&stored("6-host-votes"), command, "the directory of a voter");
}

#[test]
fn an_interrupted_migration_leaves_nothing_behind() {
    let world = stored(6);
    let names = || fs::read_dir(world.path("")).unwrap().count();
    let (before, doubts) = (names(), world.path("peer/stream"));
    let contents = fs::read(&doubts).unwrap();
    // The migration waits at this file, with its draft begun.
    fs::remove_file(&doubts).unwrap();
    assert!(Command::new("mkfifo").arg(&doubts).status().unwrap().success());
    let mut migration = Process(world.command(MIGRATE).spawn().unwrap());
    eventually("there is a draft", || (names() > before).then_some(()));
    migration.signal("INT");
    std::thread::sleep(std::time::Duration::from_secs(1));
    std::thread::spawn(|| fs::write(doubts, contents));
    assert!(!migration.wait().success());
    assert_eq!(names(), before);
    assert!(world.path(SEGMENT).exists());
}
