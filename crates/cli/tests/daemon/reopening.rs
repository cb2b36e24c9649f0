//! Friends quit, move and come back, or do not.

use std::time::Duration;
use std::{fs, thread};

use serde_json::json;

use crate::harness::{Peer, World, eventually};
use crate::owner::{accepted, story, wait_for};

/// Stops peers politely, all at once.
fn quit<const N: usize>(mut peers: [Peer; N]) {
    peers.iter().for_each(|peer| peer.process.signal("TERM"));
    for peer in &mut peers {
        assert!(peer.process.wait().success());
        assert!(!fs::read_to_string(&peer.log).unwrap().contains("gave up"));
    }
}

#[test]
fn friends_quit_in_turn_and_the_owner_recovers_from_the_folder_of_the_first() {
    let world = World::new();
    let a = world.found("a");
    let [b, c] = world.join_all(["b", "c"], &a);
    let last = c.contact.clone();
    for (peer, event) in [(a, "first"), (b, "second"), (c, "third")] {
        accepted(&peer, event.as_bytes());
        quit([peer]);
    }
    assert!(!world.path("a/vote-key").exists());

    // The second has more history, which the first fetches by itself.
    let (a, b) = (world.start("a", ""), world.start("b", ""));
    let is_needed = || (a.status()["shortfall"]["absent"] == json!([last])).then_some(());
    eventually("the last one out is named", is_needed);
    let status = world.succeeds("status --data a");
    assert!(status.contains(&format!("needs 1 of these to return: {:.8} at", last)), "{status}");
    world.fails("doctor --data a", &format!("Absent: {last}"));
    world.fails("doctor --data a", "world recover");

    let output = world.succeeds("world recover --world world --data a --yes");
    for words in ["off the roster", "any event after position 2", "Recovered after position 2."] {
        assert!(output.contains(words), "{output}");
    }
    accepted(&b, b"instead");
    assert_eq!(story(&a, 3), [&b"first"[..], b"second", b"instead"]);

    // The last one out is a quorum by itself, but hears of the recovery before it goes on alone.
    let c = world.start("c", "");
    wait_for(&c, "state", "diverged");
    assert!(c.status()["reason"].as_str().unwrap().contains("`murmuration repair`"));
    drop(c);
    fs::rename(world.path("c/log"), world.path("c/old-log")).unwrap();
    assert_eq!(story(&world.join("c", &a), 3), story(&a, 3));
}

#[test]
fn a_game_asks_whether_to_go_on_without_bob() {
    let world = World::new();
    let ann = world.found("ann");
    let bob = world.join("bob", &ann);
    let recover = |roll: &serde_json::Value, key: &str| {
        ann.call(
            "POST /v1/recovery",
            &[],
            json!({ "roll": roll, "owner_key": key }).to_string().as_bytes(),
        )
    };
    let key = fs::read_to_string(world.path("world.owner-key")).unwrap();
    let roll = ann.call("POST /v1/roll-call", &[], b"").ok();
    recover(&roll, &key).is_error(409, "not_holding", "nothing was changed");

    accepted(&bob, b"kept");
    wait_for(&ann, "position", 1);
    let contact = bob.contact.clone();
    drop(bob);
    wait_for(&ann, "state", "holding");
    let roll = ann.call("POST /v1/roll-call", &[], b"").ok();
    assert_eq!((&roll["missing"], &roll["position"]), (&json!([contact]), &json!(1)));
    recover(&roll, "please").is_error(400, "bad_request", "64 hex digits");
    recover(&roll, &"07".repeat(32)).is_error(
        400,
        "bad_request",
        "not signed by this world's owner",
    );
    assert_eq!(recover(&roll, &key).status, 204);
    accepted(&ann, b"alone");
    assert_eq!(story(&ann, 2), [&b"kept"[..], b"alone"]);
}

#[test]
fn friends_quit_together_and_any_three_of_four_meet_again_at_new_addresses() {
    let world = World::new();
    let a = world.found("a");
    let [b, c, d] = world.join_all(["b", "c", "d"], &a);
    accepted(&d, b"last night");
    quit([a, b, c, d]);

    // Each is told of one other at most.
    let d = world.start("d", "--listen 127.0.0.4:0");
    let b = world.start("b", &format!("--listen 127.0.0.2:0 --join {}", d.contact));
    let c = world.start("c", &format!("--listen 127.0.0.3:0 --join {}", b.contact));
    accepted(&c, b"tonight");
    assert_eq!(story(&d, 2), [&b"last night"[..], b"tonight"]);
}

#[test]
fn two_who_leave_do_not_strand_the_last_player_with_a_dead_one() {
    let world = World::new();
    let a = world.found("a");
    let [b, c, dead] = world.join_all(["b", "c", "d"], &a);
    drop(dead);
    quit([a, b]);
    accepted(&c, b"alone");
}

#[test]
fn guests_that_quit_or_are_killed_while_they_join_leave_a_lone_host_running() {
    let world = World::with("--round-ms 100");
    let host = world.found("host");
    for (name, signal, after_ms) in [("a", "TERM", 200), ("b", "KILL", 200), ("c", "KILL", 2000)] {
        let mut guest = world.start(name, &format!("--join {}", host.contact));
        thread::sleep(Duration::from_millis(after_ms));
        guest.process.signal(signal);
        guest.process.wait();
    }
    // A seat that any of them had got would have begun within 64 rounds.
    let round = || host.status()["round"].as_u64().unwrap();
    let later = round() + 3 * 32;
    eventually("the world goes on", || (round() > later).then_some(()));
    accepted(&host, b"alone");
}
