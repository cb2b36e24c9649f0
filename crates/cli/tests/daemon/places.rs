//! One opaque place on all that a reader gets, and bare positions only where they can mean one event.

use serde_json::{Value, json};

use crate::cursors::{commit, split};
use crate::harness::{Peer, World, payload};

fn text(place: &Value) -> &str {
    place.as_str().unwrap()
}

fn next_after(peer: &Peer, place: &str) -> Vec<u8> {
    payload(&peer.items(&format!("after={place}")).find(|it| it["reason"] != "late").unwrap())
}

#[test]
fn a_bare_position_does_not_cross_histories_and_a_place_works_on_every_route() {
    let world = World::new();
    let (o, lost) = split(&world);
    let refuses = |place: &str, code: &str| {
        o.get(&format!("/v1/events?after={place}")).is_error(409, code, "");
        o.get(&format!("/v1/socket?after={place}")).is_error(409, code, "");
        o.call("GET /v1/events", &[("last-event-id", place)], b"").is_error(409, code, "");
        o.call(&format!("PUT /v1/snapshots/{place}"), &[], b"state").is_error(409, code, "");
        commit(&o, &json!({ "place": place })).is_error(409, code, "");
        assert!(world.run(&format!("tail --data o -n 1 --after {place}"), b"").is_err());
    };
    let kept = Vec::from_iter(o.events(0).take(4));
    refuses("2", "checksum_needed");
    refuses(text(&lost[1]["place"]), "given_up");
    commit(&o, &json!({ "position": 2 })).is_error(409, "checksum_needed", "whole place");

    // Up to the branch, both histories have the same events.
    for place in ["1", text(&lost[0]["place"])] {
        assert_eq!(next_after(&o, place), b"o2");
    }
    let place = &kept[1]["place"];
    assert_eq!(next_after(&o, text(place)), b"o3");
    assert!(world.succeeds(&format!("tail --data o -n 1 --after {}", text(place))).contains("o3"));
    assert_eq!(&commit(&o, &json!({ "place": place })).ok()["place"], place);
    o.call(&format!("PUT /v1/snapshots/{}", text(place)), &[], b"state").ok();
    assert_eq!(o.get("/v1/snapshot").headers["murmuration-place"], text(place));
    refuses("2", "checksum_needed");

    assert_eq!(o.status()["place"], kept[3]["place"]);
    let receipt = o.publish(b"o5").ok();
    assert_eq!(
        o.items(&format!("after={}", text(&kept[3]["place"]))).next().unwrap()["place"],
        receipt["place"]
    );
}

#[test]
fn what_is_no_place_or_contradicts_itself_is_a_bad_request() {
    let world = World::new();
    let peer = world.found("a");
    let place = peer.publish(b"first").ok()["place"].clone();
    let is_bad =
        |line: &str, advice| peer.call(line, &[], b"").is_error(400, "bad_request", advice);
    is_bad("GET /v1/events?after=1@", "just as it came");
    is_bad("PUT /v1/snapshots/soon", "just as it came");
    is_bad(&format!("GET /v1/events?after={}&history=7", text(&place)), "give it alone");
    for (body, advice) in
        [(json!({}), "`place`"), (json!({ "place": place, "position": 0 }), "alone")]
    {
        commit(&peer, &body).is_error(400, "bad_request", advice);
    }
}

#[test]
fn a_time_has_a_place_which_no_earlier_event_can_follow() {
    let world = World::new();
    let peer = world.found("a");
    let early = peer.items("after=0&clock=true").next().unwrap();
    peer.publish(b"a bid").ok();
    let event = peer.items(&format!("after={}", early["place"].as_str().unwrap())).next().unwrap();
    assert_eq!(early["place"], format!("0@0~{}", early["time_ms"]));
    // As if the world had gone back from a later time.
    let time_ms = event["time_ms"].as_u64().unwrap();
    assert_eq!(peer.items(&format!("after=0@0~{time_ms}")).next().unwrap(), event);
    let end = peer.items(&format!("after=0@0~{}", time_ms + 1)).next().unwrap();
    assert_eq!([&end["reason"], &end["stands"]], [&serde_json::json!("given_up"), &0.into()]);
}

#[test]
fn a_cursor_keeps_the_time_of_its_place_across_a_restart() {
    let world = World::new();
    let peer = world.found("a");
    peer.publish(b"a bid").ok();
    let time_ms = peer.events(0).next().unwrap()["time_ms"].as_u64().unwrap();
    // As if the world had gone back from a later time.
    let place = format!("0@0~{}", time_ms + 1);
    assert_eq!(commit(&peer, &serde_json::json!({ "place": place })).ok()["place"], place);
    drop(peer);
    let peer = world.start("a", "").live();
    assert_eq!(peer.items("cursor=r").next().unwrap()["reason"], "given_up");
    commit(&peer, &serde_json::json!({ "place": "0@0" })).ok();
    assert_eq!(peer.items("cursor=r").next().unwrap()["position"], 1);
}
