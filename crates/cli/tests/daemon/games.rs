//! World time, presence, rules, showdowns and the tentative stream over HTTP.

use serde_json::json;

use crate::harness::{World, eventually};
use crate::openapi;

#[test]
fn a_stream_tells_who_is_here_and_the_time_while_nobody_publishes() {
    let world = World::with("--round-ms 20 --presence --rules chess-2");
    world.fails("run --world world --data a --found --rules chess-1", "chess-2");
    let a = world.start("a", "--found --rules chess-2").live();
    let b = world.join("b", &a);
    let [id_a, id_b] = [&a, &b].map(|peer| &peer.contact[..64]);
    assert_eq!(b.publish(b"e4").ok()["position"], 3);
    assert_eq!(b.status()["rules"], "chess-2");

    let items = b.items("after=0&clock=true").filter(|item| item["type"] != "gap");
    let items = Vec::from_iter(items.take(5));
    let told =
        |index: usize| [&items[index]["type"], &items[index]["peer"], &items[index]["joined"]];
    assert_eq!(
        json!([told(0), told(1)]),
        json!([["presence", id_a, true], ["presence", id_b, true]])
    );
    assert_eq!(json!([told(2)[0], told(3)[0], told(4)[0]]), json!(["event", "time", "time"]));
    assert!(items.is_sorted_by_key(|item| item["time_ms"].as_u64().unwrap()));
    let ids = [id_a.min(id_b), id_a.max(id_b)];
    assert_eq!(b.get("/v1/players").ok(), json!({ "position": 3, "ids": ids }));
    assert!(world.succeeds("tail --data b --after 0 -n 1").contains("(joined)"));
}

#[test]
fn a_showdown_has_one_result_at_a_bidder_and_at_an_onlooker() {
    let world = World::with("--round-ms 20");
    let a = world.found("a");
    let b = world.join("b", &a);
    let now = a.status()["time_ms"].as_u64().unwrap();
    let terms = json!({ "name": "lot", "after": 0, "commit_by_ms": now + 3000, "reveal_by_ms": now + 30_000 });
    let call = |peer: &crate::harness::Peer, field: &str, value| {
        let mut body = terms.clone();
        body[field] = value;
        peer.call("POST /v1/showdowns", &[], body.to_string().as_bytes())
    };
    let result = call(&a, "value", json!("NzA=")).ok();
    assert_eq!(result["values"], json!({ &a.contact[..64]: "NzA=" }));
    assert_eq!(call(&b, "players", json!([])).ok(), result);

    call(&a, "value", json!("A".repeat(1400))).is_error(413, "too_large", "1000");
    call(&a, "reveal_by_ms", json!(now)).is_error(400, "bad_request", "later");
    call(&a, "players", json!(["ann"])).is_error(400, "bad_request", "players");
}

#[test]
fn a_bid_is_shown_while_no_quorum_can_seal_it_and_is_then_confirmed() {
    let world = World::new();
    let a = world.found("a");
    let b = world.join("b", &a);
    let guesses = a.lines_of("/v1/tentative", &[]).map(|it| openapi::parse("TentativeItem", &it));
    let mut guesses = guesses.filter(|item| item["type"] != "heartbeat");
    let query = format!("/v1/tentative?access_token={}", a.token);
    let mut server_sent =
        a.lines_of(&query, &[("accept", "text/event-stream"), ("authorization", "")]);

    b.process.signal("STOP");
    let (first, receipt) = std::thread::scope(|scope| {
        let call = scope.spawn(|| a.publish(b"bid 70").ok());
        let first = guesses.next().unwrap();
        assert_eq!(json!([first["type"], first["payload"]]), json!(["likely", "YmlkIDcw"]));
        assert_eq!(a.status()["position"], 0);
        b.process.signal("CONT");
        (first, call.join().unwrap())
    });
    // The friend may have seen the bid too late for its round, and then it comes under a new ID.
    let outcome = guesses.next().unwrap();
    if first["id"] == receipt["id"] {
        assert_eq!(outcome, json!({ "type": "confirmed", "id": first["id"], "position": 1 }));
    } else {
        assert_eq!(outcome, json!({ "type": "withdrawn", "id": first["id"] }));
    }
    assert!(server_sent.any(|line| line == "event: likely"));

    let printed = std::thread::scope(|scope| {
        let tail = scope.spawn(|| world.succeeds("tail --data b --tentative -n 1"));
        eventually("tail has a confirmed guess", || {
            a.publish(b"bid 80");
            tail.is_finished().then_some(())
        });
        tail.join().unwrap()
    });
    let last = printed.lines().last().unwrap();
    assert!(printed.contains("bid 80") && last.starts_with("confirmed"), "{printed}");
}
