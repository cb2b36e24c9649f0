//! World time, presence, rules and showdowns over HTTP.

use serde_json::json;

use crate::harness::World;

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
