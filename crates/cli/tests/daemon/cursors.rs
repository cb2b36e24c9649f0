//! A commit is a compare-and-set: no cursor skips events, goes back by accident, or outlives its deletion.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::harness::{Answer, Peer, Process, World, eventually, payloads};
use crate::owner::{accepted, wait_for};

pub fn commit(peer: &Peer, body: &Value) -> Answer {
    commit_to(peer, "r", body)
}

/// Commits in the cursor's present generation, unless the body names one.
pub fn commit_to(peer: &Peer, name: &str, body: &Value) -> Answer {
    let (path, mut body) = (format!("/v1/cursors/{name}"), body.clone());
    if body["generation"].is_null() {
        body["generation"] = peer.get(&path).json()["generation"].take();
    }
    peer.call(&format!("PUT {path}"), &[], body.to_string().as_bytes())
}

fn stored(peer: &Peer) -> Value {
    peer.get("/v1/cursors/r").json()
}

fn delete(peer: &Peer) {
    assert_eq!(peer.call("DELETE /v1/cursors/r", &[], b"").status, 204);
}

fn start_over(peer: &Peer, event: &Value) -> Answer {
    commit(peer, &json!({ "place": event["place"], "generation": stored(peer)["generation"] }))
}

fn host_of_three_events(world: &World) -> (Peer, Vec<Value>) {
    let peer = world.found("a");
    peer.publish_all(&payloads(3, 1));
    let events = peer.events(0).take(3).collect();
    (peer, events)
}

/// The peers "o" and "x" share position 1. Then "x" goes on to 4 in one history, and "o" to 4 in a later
/// one, of which "x" has not heard. Gives "o", which runs, and the events of "x", which does not.
pub fn split(world: &World) -> (Peer, Vec<Value>) {
    let go_on_alone = |peer: &Peer, name: &str| {
        wait_for(peer, "state", "holding");
        world.succeeds(&format!("world recover --world world --data {name} --yes"));
        (2..=4).for_each(|position| accepted(peer, format!("{name}{position}").as_bytes()));
    };
    let o = world.found("o");
    let x = world.join("x", &o);
    accepted(&x, b"both");
    wait_for(&o, "position", 1);
    drop(o);
    go_on_alone(&x, "x");
    let lost = x.events(0).take(4).collect();
    drop(x);
    let o = world.start("o", "");
    go_on_alone(&o, "o");
    (o, lost)
}

#[test]
fn a_cursor_in_a_history_that_its_peer_has_not_heard_of_neither_skips_nor_goes_back() {
    let world = World::new();
    let (o, lost) = split(&world);
    let kept = o.events(0).nth(2).unwrap();
    drop(o);
    let x = world.start("x", "").live();
    let unsummed = json!({ "position": 3, "history": kept["history"] });
    for place in [&kept, &unsummed] {
        commit(&x, place).is_error(409, "unknown_history", "has not heard");
    }
    assert_eq!(stored(&x)["error"], "not_found");
    drop(x);

    // An earlier release took such commits, and wrote this.
    let summed = json!({ "position": 3, "history": kept["history"], "checksum": kept["checksum"] });
    for place in [summed, unsummed] {
        let file = json!({ "@world": "", "r": place }).to_string();
        std::fs::write(world.path("x/cursors.json"), file).unwrap();
        let x = world.start("x", "").live();
        commit(&x, &lost[0]).is_error(409, "unknown_history", "delete the cursor");
        assert_eq!(stored(&x)["position"], 3);
        delete(&x);
        assert_eq!(start_over(&x, &lost[0]).ok()["position"], 1);
    }
}

#[test]
fn a_commit_with_the_checksum_of_other_events_leaves_the_cursor_as_it_is() {
    let world = World::new();
    let (peer, events) = host_of_three_events(&world);
    let good = commit(&peer, &events[1]).ok();
    for position in 1..=3 {
        let checksum = events[position - 1]["checksum"].as_u64().unwrap() ^ 2;
        let stale = json!({ "position": position, "history": 0, "checksum": checksum });
        commit(&peer, &stale).is_error(409, "given_up", "cannot vouch");
    }
    // Nor does one with no checksum take the cursor's away.
    assert_eq!(commit(&peer, &json!({ "position": 2, "checksum": 0 })).ok(), good);
    assert_eq!(stored(&peer), good);
}

#[test]
fn a_commit_counts_only_in_its_generation_even_after_a_restart() {
    let world = World::new();
    let (peer, _) = host_of_three_events(&world);
    let at = |position: u64, cursor: &Value| json!({ "position": position, "generation": cursor["generation"] });
    let first = stored(&peer);
    (0..2).for_each(|_| assert_eq!(commit(&peer, &at(2, &first)).ok()["position"], 2));
    commit(&peer, &at(1, &first)).is_error(409, "cursor_moved", "at 2 already");
    delete(&peer);
    drop(peer);
    let peer = world.start("a", "").live();
    commit(&peer, &at(3, &first)).is_error(409, "cursor_moved", "deleted");
    commit(&peer, &at(1, &stored(&peer))).ok();
    commit(&peer, &at(3, &first)).is_error(409, "cursor_moved", "deleted");
    assert_eq!(stored(&peer)["position"], 1);
}

#[test]
fn a_slow_commit_does_not_bring_a_deleted_cursor_back() {
    let world = World::new();
    let (peer, _) = host_of_three_events(&world);
    let (body, mut link) =
        (r#"{"position": 3, "generation": 0}"#, TcpStream::connect(&peer.api).unwrap());
    let head = format!(
        "PUT /v1/cursors/r HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {}\r\n\
         Connection: close\r\nExpect: 100-continue\r\nContent-Length: {}\r\n\r\n",
        peer.token.trim(),
        body.len()
    );
    link.write_all(head.as_bytes()).unwrap();
    link.peek(&mut [0]).unwrap();
    delete(&peer);
    link.write_all(body.as_bytes()).unwrap();
    let mut answer = String::new();
    link.read_to_string(&mut answer).unwrap();
    assert!(answer.contains("cursor_moved"), "{answer}");
    assert_eq!(stored(&peer)["error"], "not_found");
}

#[test]
fn tail_stops_when_its_cursor_is_deleted() {
    let world = World::new();
    let (peer, _) = host_of_three_events(&world);
    let mut command = world.command("tail --data a --cursor r");
    let mut tail = Process(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
    eventually("it has committed", || (stored(&peer)["position"] == 3).then_some(()));
    delete(&peer);
    peer.publish(b"next").ok();
    assert!(!tail.wait().success());
    let error = BufReader::new(tail.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(error.contains("deleted"), "{error}");
    assert_eq!(stored(&peer)["error"], "not_found");
}

#[test]
fn a_checksum_of_zero_is_none() {
    let world = World::new();
    let (peer, events) = host_of_three_events(&world);
    assert_eq!(peer.items("after=1&history=0&checksum=0").next().unwrap(), events[1]);
}

#[test]
fn a_commit_that_names_no_generation_is_refused() {
    let world = World::new();
    let (peer, events) = host_of_three_events(&world);
    let is_refused = || {
        let answer = peer.call("PUT /v1/cursors/r", &[], events[2].to_string().as_bytes());
        answer.is_error(400, "bad_request", "`generation`");
    };
    is_refused();
    commit(&peer, &events[1]).ok();
    delete(&peer);
    is_refused();
    assert_eq!(stored(&peer)["error"], "not_found");
    assert_eq!(start_over(&peer, &events[0]).ok()["position"], 1);
    // It may have been sent before the cursor was deleted and made again.
    is_refused();
    assert_eq!(stored(&peer)["position"], 1);
}

#[test]
fn deleting_other_cursors_never_moves_a_new_one() {
    let world = World::new();
    let (peer, _) = host_of_three_events(&world);
    let delete_other = |it| peer.call(&format!("DELETE /v1/cursors/match-{it}"), &[], b"").status;
    assert!((0..260).all(|it| delete_other(it) == 204));
    let generation = stored(&peer)["generation"].clone();
    assert!((260..270).all(|it| delete_other(it) == 204));
    for position in 1..=2 {
        commit(&peer, &json!({ "position": position, "generation": generation })).ok();
    }
}

#[test]
fn tail_commits_what_it_printed_while_its_peer_was_down() {
    let world = World::new();
    let peer = world.found("a");
    // The one line is longer than a pipe holds, so `tail` waits in the middle of it.
    peer.publish_all(&[vec![0; 16 << 10]]);
    let mut command = world.command("tail --data a --cursor r -n 1");
    let mut tail = Process(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut printed = tail.0.stdout.take().unwrap();
    printed.read_exact(&mut [0]).unwrap();
    drop(peer);
    BufReader::new(&mut printed).read_line(&mut String::new()).unwrap();
    let peer = world.start("a", "");
    assert!(tail.wait().success());
    assert_eq!(stored(&peer)["position"], 1);
}
