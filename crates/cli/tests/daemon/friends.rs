//! `host` and `join`, on loopback. `scripts/friends` tries them behind routers.

use std::fs::{self, File};

use serde_json::Value;

use crate::harness::{World, eventually, payload};
use crate::openapi;

const HOST: &str = "host --json --round-ms 20 --listen 127.0.0.1:0 --api 127.0.0.1:0";

#[test]
fn a_friend_needs_only_what_the_host_printed_and_is_told_when_the_host_is_gone() {
    let world = World::new();
    let mut command = world.command(HOST);
    command.stdout(File::create(world.path("printed")).unwrap());
    let host = world.start_with("murmuration-host", command).live();
    let printed: Value = serde_json::from_slice(&fs::read(world.path("printed")).unwrap()).unwrap();
    assert_eq!(printed["reach"], "this_machine");
    host.publish(b"welcome").ok();

    let ticket = printed["ticket"].as_str().unwrap();
    world.fails(&format!("join {}", &ticket[..100]), "copy the whole of it");
    let id = fs::read_to_string(world.path("murmuration-host/world-id")).unwrap();
    let data = format!("murmuration-{}", &id[..8]);
    let join = |how: &str| world.command(&format!("join {how} --listen 127.0.0.1:0"));
    let mut guest = world.start_with(&data, join(ticket)).seated();
    assert_eq!(payload(&guest.events(0).next().unwrap()), b"welcome");
    assert!(guest.get("/v1/ticket").ok()["ticket"].as_str().unwrap().starts_with("murm1"));
    let fresh = world.succeeds("status --ticket --data murmuration-host");
    world.succeeds(&format!("roots --data {data} --ticket {fresh}"));
    let other = world.start_with("other", world.command(&format!("{HOST} --data other"))).live();
    let foreign = world.succeeds("status --ticket --data other");
    world.fails(&format!("roots --data {data} --ticket {foreign}"), "for another world");
    drop(other);
    let error = world.run(HOST, b"").unwrap_err();
    assert!(error.contains(r#""error":"directory_in_use""#), "{error}");

    guest.process.signal("TERM");
    assert!(guest.process.wait().success());
    let guest = world.start_with(&data, join(&format!("--data {data}"))).seated();
    let mut lines = guest.lines("after=1", &[]).map(|line| openapi::parse("Item", &line));
    drop(host);
    eventually("the stream says why", || lines.next().filter(|it| it["cause"] == "outnumbered"));
}

/// That is how `roots --ticket` sends it. With no mark, the ticket would be of no use once its issuer has gone.
#[test]
fn the_roots_of_a_ticket_keep_its_mark_as_json() {
    let world = World::new();
    let _ann = world.found("ann");
    let ticket: murmuration::Ticket = world.succeeds("status --ticket --data ann").parse().unwrap();
    let sent = serde_json::to_string(&ticket.roots()).unwrap();
    let got: murmuration::NewRoots = serde_json::from_str(&sent).unwrap();
    assert_eq!(got.mark, Some(ticket.mark.unwrap()));
}

#[test]
fn a_seat_whose_world_holds_stops_cleanly() {
    let world = World::new();
    let mut ann = world.found("ann");
    drop(world.join("bob", &ann));
    ann.process.signal("TERM");
    assert!(ann.process.wait().success());
    assert!(world.path("ann/vote-key").exists());
}

/// With its only segment moved away, a lone host would have no history at all.
#[test]
fn a_host_whose_only_segment_is_damaged_gets_advice_that_it_can_follow() {
    follow_the_advice_after_damage(false);
}

/// A trusted start begins a segment, and writes no checkpoint.
#[test]
fn so_does_a_host_that_was_moved_and_whose_first_segment_is_damaged() {
    follow_the_advice_after_damage(true);
}

fn follow_the_advice_after_damage(was_moved: bool) {
    let world = World::new();
    let trusting = || world.command(&format!("{HOST} --trust-folder"));
    let host = world.start_with("murmuration-host", world.command(HOST)).live();
    for event in ["kept", "this one rots", "lost"] {
        host.publish(event.as_bytes()).ok();
    }
    drop(host);
    if was_moved {
        world.start_with("murmuration-host", trusting()).live();
    }
    let segment = world.path("murmuration-host/log/0000000001.seg");
    let mut bytes = fs::read(&segment).unwrap();
    let rotten = bytes.windows(13).position(|it| it == b"this one rots").unwrap();
    bytes[rotten] ^= 1;
    fs::write(&segment, &bytes).unwrap();

    let error = world.run(HOST, b"").unwrap_err();
    assert!(error.contains("cut the file off at that byte"), "{error}");
    if was_moved {
        assert!(error.contains("as with the first segment"), "{error}");
        fs::remove_file(world.path("murmuration-host/log/0000000002.seg")).unwrap();
    }
    // `host` has no --join.
    assert!(error.contains("`murmuration join TICKET`"), "{error}");
    let offset = error.split("at byte ").nth(1).and_then(|it| it.split(' ').next()).unwrap();
    fs::write(&segment, &bytes[..offset.parse().unwrap()]).unwrap();
    let host = world.start_with("murmuration-host", trusting()).live();
    assert_eq!(payload(&host.events(0).next().unwrap()), b"kept");
    host.publish(b"next").ok();
}
