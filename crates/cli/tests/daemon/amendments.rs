//! Changes of the settings, bans in an open world, and the token that can only read.

use std::fs;

use serde_json::json;

use crate::harness::{World, eventually};
use crate::owner::{accepted, assert_stops, certify, wait_for};

const SET: &str = "world set --world world --data a";

#[test]
fn settings_change_by_command_and_over_http_and_unfit_ones_are_refused() {
    let world = World::new();
    let a = world.found("a");
    world.fails(SET, "name a setting");
    world.fails(&format!("{SET} --seats 5"), "would lose its quorum too easily");
    world.fails(&format!("{SET} --capacity-bytes-per-s 5"), "at least");
    world.fails(&format!("{SET} --certified"), "this peer has no certificate");
    assert!(world.succeeds(&format!("{SET} --seats 512 --rollbacks 2")).contains("seats = 512"));

    let owner_key = fs::read_to_string(world.path("world.owner-key")).unwrap();
    let post = |settings, key: &str| {
        let body = json!({ "settings": settings, "owner_key": key }).to_string();
        a.call("POST /v1/settings", &[], body.as_bytes())
    };
    post(json!({ "round_ms": 50 }), &owner_key).is_error(400, "bad_request", "round_ms");
    post(json!({ "seats": 600 }), &"07".repeat(32)).is_error(400, "bad_request", "not signed by");
    let changed = post(json!({ "liars_percent": 5, "rollbacks": null }), &owner_key).ok();
    assert_eq!(
        [&changed["revision"], &changed["seats"], &changed["rollbacks"]],
        [&json!(2), &json!(512), &json!(null)]
    );

    drop(a);
    let a = world.start("a", "").live();
    assert_eq!(a.get("/v1/settings").ok(), changed);
    assert!(world.succeeds("world settings --data a").contains("liars_percent = 5"));
}

#[test]
fn the_longest_list_of_lasting_contacts_is_sealed_and_reaches_the_world_file() {
    let world = World::new();
    let a = world.found("a");
    let list = |count| Vec::from_iter((1..=count).map(|it| format!("{it:064x}@{}", a.listen())));
    world.fails(&format!("{SET} --lasting-contacts {}", list(12).join(",")), "list fewer");
    world.succeeds(&format!("{SET} --lasting-contacts {}", list(11).join(",")));
    let listed = || world.succeeds("world contacts --world world");
    eventually("the file has them", || listed().starts_with(&list(11).join("\n")).then_some(()));
}

#[test]
fn an_open_world_bans_a_player_and_later_turns_away_all_who_have_no_certificate() {
    let world = World::new();
    certify(&world, "a");
    let a = world.found("a");
    let [b, c] = world.join_all(["b", "c"], &a);
    let owner_key = fs::read_to_string(world.path("world.owner-key")).unwrap();
    let ban = json!({ "player": world.succeeds("id --data c").trim(), "owner_key": owner_key });
    assert_eq!(b.call("POST /v1/bans", &[], ban.to_string().as_bytes()).status, 204);
    assert_stops(c, "banned");
    wait_for(&a, "members", 2);

    world.succeeds(&format!("{SET} --certified"));
    assert_stops(
        world.start("d", &format!("--join {}", a.contact)),
        "only players with a certificate",
    );
    accepted(&b, b"it has a day");
    certify(&world, "c");
    accepted(&world.join("c", &b), b"back");
}

#[test]
fn the_read_token_reads_and_can_neither_publish_nor_get_the_ticket() {
    let world = World::new();
    let mut a = world.found("a");
    accepted(&a, b"seen");
    a.token = fs::read_to_string(world.path("a/api-read-token")).unwrap();
    assert_eq!(a.events(0).next().unwrap()["position"], a.status()["position"]);
    for line in [
        "POST /v1/events",
        "POST /v1/batch",
        "GET /v1/ticket",
        "GET /v1/socket",
        "POST /v1/roots",
        "PUT /v1/snapshots/1",
        "DELETE /v1/cursors/game",
    ] {
        a.call(line, &[], b"").is_error(403, "forbidden", "can only read");
    }
    let in_query = format!("GET /v1/socket?access_token={}", a.token);
    a.call(&in_query, &[("authorization", "")], b"").is_error(403, "forbidden", "can only read");
}
